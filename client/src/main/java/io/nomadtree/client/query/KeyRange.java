package io.nomadtree.client.query;

import org.jspecify.annotations.Nullable;

/**
 * The sort keys from {@code lower} up to but without {@code upper}. It also bounds the positions
 * that have those keys, because U+0001 follows their separator.
 */
record KeyRange(String lower, String upper) {
  /** The bounds are inclusive, and leave out values of other types. */
  static KeyRange of(@Nullable String minKey, @Nullable String maxKey) {
    ChildQuery.check(
        minKey == null || maxKey == null || minKey.charAt(0) == maxKey.charAt(0),
        "min and max have different types");
    char nextType = minKey != null ? (char) (minKey.charAt(0) + 1) : '9';
    return new KeyRange(
        minKey != null ? minKey : maxKey != null ? maxKey.substring(0, 1) : "",
        maxKey != null ? maxKey + '\1' : String.valueOf(nextType));
  }

  boolean containsKey(String key) {
    return key.compareTo(lower) >= 0 && key.compareTo(upper) < 0;
  }
}
