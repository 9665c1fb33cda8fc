package io.nomadtree.client.query;

import io.nomadtree.client.FieldValues;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Searches, sorts and pages a list of nodes. Immutable: each method returns a copy. */
public final class ChildQuery {
  /** Stands for the node's name where a query takes a field. */
  public static final String NODE_NAME = "";

  private static final int DEFAULT_LIMIT = 100;
  private static final Pattern CURSOR = Pattern.compile("[0-4][^\0]*\0[0-9a-f]{40}");

  private final String sortField;
  private @Nullable List<String> searchFields;
  private String searchText = "";
  boolean isDescending;
  private @Nullable String minKey;
  private @Nullable String maxKey;
  private KeyRange range = KeyRange.of(null, null);
  int limit = DEFAULT_LIMIT;
  private @Nullable String cursor;

  private ChildQuery(String sortField) {
    this.sortField = sortField;
  }

  /** Returns a query for the first 100 children. Equal values are ordered by node ID. */
  public static ChildQuery orderBy(String field) {
    return new ChildQuery(field);
  }

  public ChildQuery descending() {
    return copyWith(copy -> copy.isDescending = true);
  }

  /** Sets an inclusive bound on the sort field, which also leaves out values of other types. */
  public ChildQuery min(@Nullable Object value) {
    return copyWith(copy -> copy.minKey = SortKeys.toSortKey(FieldValues.toValue(value)));
  }

  /** As {@link #min}, for the upper bound. */
  public ChildQuery max(@Nullable Object value) {
    return copyWith(copy -> copy.maxKey = SortKeys.toSortKey(FieldValues.toValue(value)));
  }

  /**
   * Requires each word of {@code text} to occur in one of {@code fields}, whatever the case and
   * accents. Without {@code fields}, it searches the sort field.
   */
  public ChildQuery search(String text, String... fields) {
    return copyWith(
        copy -> {
          copy.searchText = text;
          copy.searchFields = fields.length == 0 ? null : Arrays.asList(fields.clone());
        });
  }

  /** Sets the most nodes on a page. */
  public ChildQuery limit(int count) {
    check(count > 0, "limit " + count + " is not an integer from 1");
    return copyWith(copy -> copy.limit = count);
  }

  /** Continues after the page whose {@link ChildPage#next} is given. Null is the first page. */
  public ChildQuery after(@Nullable String next) {
    check(
        next == null || CURSOR.matcher(next).matches(),
        "after \"" + next + "\" is not the next of a page");
    return copyWith(copy -> copy.cursor = next);
  }

  /** Returns the fields of the index that serves it: the sort field, then the search fields. */
  public List<String> listIndexFields() {
    List<String> fields = new ArrayList<>();
    fields.add(sortField);
    fields.addAll(searchFields != null ? searchFields : Arrays.asList(sortField));
    return fields;
  }

  /** Returns the folded words of the search. */
  List<String> listWords() {
    return SortKeys.listSearchWords(searchText);
  }

  /** Returns the inclusive bound on the positions of the page. */
  String getLowerBound() {
    String bound = range.lower();
    return cursor != null && !isDescending && cursor.compareTo(bound) >= 0 ? cursor + '\0' : bound;
  }

  /** Returns the exclusive bound. */
  String getUpperBound() {
    String bound = range.upper();
    return cursor != null && isDescending && cursor.compareTo(bound) < 0 ? cursor : bound;
  }

  private ChildQuery copyWith(Consumer<ChildQuery> change) {
    ChildQuery copy = new ChildQuery(sortField);
    copy.searchFields = searchFields;
    copy.searchText = searchText;
    copy.isDescending = isDescending;
    copy.minKey = minKey;
    copy.maxKey = maxKey;
    copy.limit = limit;
    copy.cursor = cursor;
    change.accept(copy);
    copy.range = KeyRange.of(copy.minKey, copy.maxKey);
    return copy;
  }

  static void check(boolean isValid, String message) {
    if (!isValid) {
      throw new NomadtreeException(ErrorCode.MALFORMED, message);
    }
  }
}
