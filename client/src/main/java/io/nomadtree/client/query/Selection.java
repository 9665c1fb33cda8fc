package io.nomadtree.client.query;

import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.PathPatterns;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Which nodes a query matches, and the row of values that it reads for each. A row is filled from
 * the root down, so a condition on an ancestor's field spares the scan of its subtree. The root has
 * level 0.
 */
final class Selection {
  private static final String PARENT_PREFIX = "../";
  private static final String SELF_PREFIX = "./";

  private record Column(int level, String field) {}

  /** The names before a last "**". */
  private final List<String> names;

  private final boolean isRecursive;

  /** Those of the requested fields, and then one for each condition. */
  private final List<Column> columns = new ArrayList<>();

  private final List<FieldCondition> conditions;

  Selection(String pattern, List<String> fields, List<FieldCondition> conditions) {
    List<String> parsed = PathPatterns.parse(pattern);
    isRecursive = parsed.contains("**");
    names = parsed.subList(0, parsed.size() - (isRecursive ? 1 : 0));
    this.conditions = conditions;
    fields.forEach(field -> columns.add(parseColumn(pattern, field)));
    conditions.forEach(condition -> columns.add(parseColumn(pattern, condition.field)));
  }

  Value[] createEmptyRow() {
    Value[] row = new Value[columns.size()];
    Arrays.fill(row, Value.getDefaultInstance());
    return row;
  }

  /** Returns a copy of {@code parentRow} with the values of {@code node}. */
  Value[] extendRow(Value[] parentRow, int level, QuerySource.Node node) {
    Value[] row = parentRow.clone();
    for (int i = 0; i < row.length; i++) {
      if (isColumnAt(i, level)) {
        String field = columns.get(i).field();
        row[i] =
            field.equals(ChildQuery.NODE_NAME)
                ? Values.ofText(node.getName())
                : node.getValue(field);
      }
    }
    return row;
  }

  boolean isMatch(int level, Value[] row) {
    return level >= names.size() && meetsConditions(level, row);
  }

  boolean canHaveMatchBelow(int level, Value[] row) {
    return level < names.size() ? meetsConditions(level, row) : isRecursive;
  }

  boolean acceptsChildName(int level, String name) {
    return acceptsAnyChild(level) || NodeNames.selectsName(names.get(level), name);
  }

  /** Returns the children that the pattern accepts below a node at {@code level}. */
  <N extends QuerySource.Node> List<N> listChildren(QuerySource<N> source, N parent, int level) {
    if (acceptsAnyChild(level)) {
      return source.getChildren(parent);
    }
    String name = names.get(level);
    List<N> children = new ArrayList<>(source.listNamedChildren(parent, name));
    String normalized = NodeNames.selectSpelling(name, spelling -> false);
    if (!normalized.equals(name)) {
      children.addAll(source.listNamedChildren(parent, normalized));
    }
    return children;
  }

  private boolean acceptsAnyChild(int level) {
    return level >= names.size() || names.get(level).equals("*");
  }

  private boolean isColumnAt(int index, int level) {
    return columns.get(index).level() == Math.min(level, names.size());
  }

  private boolean meetsConditions(int level, Value[] row) {
    int firstIndex = row.length - conditions.size();
    for (int i = firstIndex; i < row.length; i++) {
      if (isColumnAt(i, level) && !conditions.get(i - firstIndex).acceptsValue(row[i])) {
        return false;
      }
    }
    return true;
  }

  private Column parseColumn(String pattern, String reference) {
    int level = names.size();
    String field = reference;
    for (; field.startsWith(PARENT_PREFIX); level--) {
      field = field.substring(PARENT_PREFIX.length());
    }
    ChildQuery.check(
        level >= 0, "field \"" + reference + "\" is above the root for pattern " + pattern);
    ChildQuery.check(
        !isRecursive || level == names.size(),
        "field \"" + reference + "\" is an ancestor's, which needs a pattern without **");
    return new Column(
        level, field.startsWith(SELF_PREFIX) ? field.substring(SELF_PREFIX.length()) : field);
  }
}
