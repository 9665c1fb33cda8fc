package io.nomadtree.mirror;

import io.nomadtree.core.NodeNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link Mapping}.
 *
 * @param pattern the names of its path, with "*" for each placeholder, without a last "**"
 * @param isRecursive whether the path ends with "**"
 */
record Table(
    String name,
    List<String> pattern,
    boolean isRecursive,
    List<Placeholder> placeholders,
    List<Column> columns) {
  static final String ANY_NAME = "*";

  /** A node on the path, whose name and ID have a column each. A child of the root has depth 1. */
  record Placeholder(String name, int depth) {}

  record Column(String name, String field, ColumnType type) {}

  record SqlColumn(String name, String type) {
    /** Ignores the collation. */
    boolean hasType(@Nullable String typeName) {
      return (type + " ").startsWith(typeName + " ");
    }
  }

  /** Returns whether the node at {@code names} has a row. */
  boolean matchesPath(List<String> names) {
    return (isRecursive ? names.size() >= pattern.size() : names.size() == pattern.size())
        && startsAlike(names);
  }

  /** Returns whether a descendant of the node at {@code names} can have a row. */
  boolean canMatchBelow(List<String> names) {
    return (isRecursive || names.size() < pattern.size()) && startsAlike(names);
  }

  private boolean startsAlike(List<String> names) {
    for (int level = Math.min(names.size(), pattern.size()) - 1; level >= 0; level--) {
      String expected = pattern.get(level);
      if (!expected.equals(ANY_NAME) && !NodeNames.selectsName(expected, names.get(level))) {
        return false;
      }
    }
    return true;
  }

  /** Returns all columns, in the order in which {@link TableRows} writes a new row. */
  List<SqlColumn> listSqlColumns() {
    List<SqlColumn> all = new ArrayList<>();
    all.add(new SqlColumn("id", Database.ID_TYPE));
    all.add(new SqlColumn("parent_id", Database.ID_TYPE));
    all.add(new SqlColumn("node_name", "text"));
    for (Placeholder placeholder : placeholders) {
      all.add(new SqlColumn(placeholder.name, "text"));
      all.add(new SqlColumn(placeholder.name + "_id", Database.ID_TYPE));
    }
    all.addAll(listValueColumns());
    return all;
  }

  /** Returns the columns of a {@link Row}. */
  List<SqlColumn> listValueColumns() {
    List<SqlColumn> all = new ArrayList<>();
    columns.forEach(column -> all.add(new SqlColumn(column.name, column.type.getSqlName())));
    all.add(new SqlColumn("source_values", "json"));
    return all;
  }
}
