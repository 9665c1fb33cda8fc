package io.nomadtree.client.query;

import io.nomadtree.client.FieldValues;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A filter on one field. It compares as a query sorts, so it ignores case and accents. The values
 * are those that a transaction can set, and null is the absent value. Immutable.
 */
public final class FieldCondition {
  final String field;
  private final List<KeyRange> ranges;
  private final boolean isNegated;

  private FieldCondition(String field, List<KeyRange> ranges, boolean isNegated) {
    this.field = field;
    this.ranges = ranges;
    this.isNegated = isNegated;
  }

  public static FieldCondition equalTo(String field, @Nullable Object value) {
    return between(field, value, value);
  }

  public static FieldCondition oneOf(String field, List<? extends @Nullable Object> values) {
    List<KeyRange> ranges = new ArrayList<>();
    values.forEach(value -> ranges.add(KeyRange.of(toKey(value), toKey(value))));
    return new FieldCondition(field, ranges, false);
  }

  public static FieldCondition noneOf(String field, List<? extends @Nullable Object> values) {
    return new FieldCondition(field, oneOf(field, values).ranges, true);
  }

  /** The bounds are inclusive, and have one type. */
  public static FieldCondition between(String field, @Nullable Object min, @Nullable Object max) {
    return ofRange(field, KeyRange.of(toKey(min), toKey(max)));
  }

  /** It leaves out values of other types. */
  public static FieldCondition atLeast(String field, @Nullable Object min) {
    return ofRange(field, KeyRange.of(toKey(min), null));
  }

  /** It leaves out values of other types. */
  public static FieldCondition atMost(String field, @Nullable Object max) {
    return ofRange(field, KeyRange.of(null, toKey(max)));
  }

  public static FieldCondition startingWith(String field, String prefix) {
    return ofRange(field, new KeyRange(toKey(prefix), toKey(prefix) + Character.MAX_VALUE));
  }

  boolean acceptsValue(Value value) {
    String key = SortKeys.toSortKey(value);
    for (KeyRange range : ranges) {
      if (range.containsKey(key)) {
        return !isNegated;
      }
    }
    return isNegated;
  }

  /** Returns all that decides its result, as nested lists of texts and booleans. */
  List<?> listKeyParts() {
    List<Object> parts = new ArrayList<>(List.of(field, isNegated));
    ranges.forEach(range -> parts.add(List.of(range.lower(), range.upper())));
    return parts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FieldCondition condition
        && field.equals(condition.field)
        && ranges.equals(condition.ranges)
        && isNegated == condition.isNegated;
  }

  @Override
  public int hashCode() {
    return Objects.hash(field, ranges, isNegated);
  }

  private static FieldCondition ofRange(String field, KeyRange range) {
    return new FieldCondition(field, List.of(range), false);
  }

  private static String toKey(@Nullable Object value) {
    return SortKeys.toSortKey(FieldValues.toValue(value));
  }
}
