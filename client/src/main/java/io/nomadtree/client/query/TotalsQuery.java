package io.nomadtree.client.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Filters, groups, counts and sums nodes. Immutable: each method returns a copy. */
public final class TotalsQuery {
  /** Counts all nodes, in one group. */
  public static final TotalsQuery COUNT = new TotalsQuery();

  record GroupField(String field, int prefixLength) {}

  record Sum(String name, List<String> factors) {}

  final List<FieldCondition> conditions = new ArrayList<>();
  final List<GroupField> groupFields = new ArrayList<>();
  final List<Sum> sums = new ArrayList<>();
  List<String> words = List.of();
  List<String> searchFields = List.of();

  private TotalsQuery() {}

  /** Adds a condition. A node must meet all. */
  public TotalsQuery where(FieldCondition condition) {
    return copyWith(copy -> copy.conditions.add(condition));
  }

  /** As {@link ChildQuery#search}. Without {@code fields}, it searches the node's name. */
  public TotalsQuery search(String text, String... fields) {
    return copyWith(
        copy -> {
          copy.words = SortKeys.listSearchWords(text);
          copy.searchFields = fields.length == 0 ? List.of(ChildQuery.NODE_NAME) : List.of(fields);
        });
  }

  /** Adds a field to the key of the groups. */
  public TotalsQuery groupBy(String field) {
    return groupBy(field, Integer.MAX_VALUE);
  }

  /** Keeps {@code prefixLength} code points of a text, such as 7 for the month of an ISO date. */
  public TotalsQuery groupBy(String field, int prefixLength) {
    ChildQuery.check(
        prefixLength > 0, "prefixLength " + prefixLength + " is not an integer from 1");
    return copyWith(copy -> copy.groupFields.add(new GroupField(field, prefixLength)));
  }

  /** Adds a sum called {@code name}, over each node's product of {@code fields}. */
  public TotalsQuery sum(String name, String... fields) {
    ChildQuery.check(fields.length > 0, "sum \"" + name + "\" has no field");
    ChildQuery.check(
        sums.stream().noneMatch(sum -> sum.name().equals(name)),
        "sum \"" + name + "\" is defined twice");
    return copyWith(copy -> copy.sums.add(new Sum(name, List.of(fields))));
  }

  /** Returns the group fields, then the factors of each sum, then the search fields. */
  List<String> listFields() {
    List<String> fields = new ArrayList<>();
    groupFields.forEach(groupField -> fields.add(groupField.field()));
    sums.forEach(sum -> fields.addAll(sum.factors()));
    fields.addAll(searchFields);
    return fields;
  }

  /** Returns all that decides its result, as nested lists. */
  List<?> listKeyParts() {
    List<Object> parts = new ArrayList<>(List.of(conditions, words, searchFields));
    groupFields.forEach(each -> parts.add(List.of(each.field(), each.prefixLength())));
    sums.forEach(sum -> parts.add(List.of(sum.name(), sum.factors())));
    return parts;
  }

  private TotalsQuery copyWith(Consumer<TotalsQuery> change) {
    TotalsQuery copy = new TotalsQuery();
    copy.conditions.addAll(conditions);
    copy.groupFields.addAll(groupFields);
    copy.sums.addAll(sums);
    copy.words = words;
    copy.searchFields = searchFields;
    change.accept(copy);
    return copy;
  }
}
