package io.nomadtree.mirror;

import io.nomadtree.mirror.Changes.Position;
import io.nomadtree.mirror.Changes.RowChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The statements for a batch of {@link Changes}. The table of <em>links</em> has the parent of each
 * node that has no row, but can have rows below it. So the column {@code parent_id} of all tables
 * together leads from a node to those rows and back.
 */
record RowWriter(Database database, Mapping mapping, Row.ConversionListener listener) {
  /** None of the links exists. */
  void insertLinks(Map<String, @Nullable String> parentsById) throws SQLException {
    if (!parentsById.isEmpty()) {
      CopyWriter copy = database.beginCopy(database.getLinksTable(), List.of("id", "parent_id"));
      for (Map.Entry<String, @Nullable String> link : parentsById.entrySet()) {
        copy.beginRow(link.getKey());
        copy.appendCell(link.getValue());
        copy.endRow();
      }
      copy.finish();
    }
  }

  void ensureLinks(Map<String, @Nullable String> parentsById) throws SQLException {
    if (!parentsById.isEmpty()) {
      database.execute(
          "INSERT INTO %s SELECT * FROM unnest(?, ?) ON CONFLICT DO NOTHING"
              .formatted(database.getLinksTable()),
          List.of(parentsById.keySet(), parentsById.values()));
    }
  }

  /** {@code knownParents} caches links. */
  void writeRows(
      Table table, Map<String, RowChange> changesById, Map<String, @Nullable String> knownParents)
      throws SQLException {
    Map<String, Row> storedRows =
        loadRows(
            table,
            changesById.keySet().stream()
                .filter(id -> Objects.requireNonNull(changesById.get(id)).fields() == null)
                .toList());
    List<RowChange> insertions = new ArrayList<>();
    Map<String, Row> updatedRows = new LinkedHashMap<>();
    changesById.forEach(
        (id, change) -> {
          Row row = storedRows.get(id);
          if (row == null && change.position() != null) {
            insertions.add(change);
          } else if (row != null && !change.writes().isEmpty()) {
            updatedRows.put(id, applyChange(change, row));
          }
        });
    updateRows(table, updatedRows);
    insertRows(table, insertions, knownParents);
  }

  private Row applyChange(RowChange change, Row row) {
    if (change.fields() != null) {
      row.setFields(change.fields(), listener);
    }
    for (Row.FieldWrite write : change.writes()) {
      row.applyWrite(write, listener);
    }
    return row;
  }

  private Map<String, Row> loadRows(Table table, List<String> ids) throws SQLException {
    Map<String, Row> rowsById = new HashMap<>();
    if (!ids.isEmpty()) {
      String columns =
          table.listValueColumns().stream()
              .map(column -> Database.quote(column.name()) + "::text")
              .collect(Collectors.joining(", "));
      String query =
          "SELECT %s, id FROM %s WHERE id = ANY (?)"
              .formatted(columns, database.qualifyName(table.name()));
      for (@Nullable String[] cells : database.queryRows(query, List.of(ids))) {
        rowsById.put(Objects.requireNonNull(cells[cells.length - 1]), new Row(table, cells));
      }
    }
    return rowsById;
  }

  private void updateRows(Table table, Map<String, Row> rowsById) throws SQLException {
    if (rowsById.isEmpty()) {
      return;
    }
    List<Table.SqlColumn> columns = table.listValueColumns();
    List<Collection<? extends @Nullable String>> arrays = new ArrayList<>();
    arrays.add(rowsById.keySet());
    List<String> assignments = new ArrayList<>();
    StringBuilder aliases = new StringBuilder("id");
    for (int index = 0; index < columns.size(); index++) {
      List<@Nullable String> cells = new ArrayList<>();
      for (Row row : rowsById.values()) {
        cells.add(row.getCell(index));
      }
      arrays.add(cells);
      Table.SqlColumn column = columns.get(index);
      assignments.add(
          "%s = source.c%d::%s".formatted(Database.quote(column.name()), index, column.type()));
      aliases.append(", c").append(index);
    }
    database.execute(
        "UPDATE %s target SET %s FROM unnest(?%s) source (%s) WHERE target.id = source.id"
            .formatted(
                database.qualifyName(table.name()),
                String.join(", ", assignments),
                ", ?".repeat(columns.size()),
                aliases),
        arrays);
  }

  /** It converts the values while PostgreSQL inserts the earlier rows. */
  private void insertRows(
      Table table, List<RowChange> insertions, Map<String, @Nullable String> knownParents)
      throws SQLException {
    if (insertions.isEmpty()) {
      return;
    }
    loadAncestors(table, insertions, knownParents);
    int valueCount = table.listValueColumns().size();
    CopyWriter copy =
        database.beginCopy(
            database.qualifyName(table.name()),
            table.listSqlColumns().stream().map(Table.SqlColumn::name).toList());
    for (RowChange insertion : insertions) {
      Position position = Objects.requireNonNull(insertion.position());
      Row row = applyChange(insertion, new Row(table));
      copy.beginRow(position.id());
      copy.appendCell(position.parent());
      copy.appendCell(position.name());
      for (Table.Placeholder placeholder : table.placeholders()) {
        String id = findAncestor(position, placeholder.depth(), knownParents);
        String name = position.names().get(placeholder.depth() - 1);
        copy.appendCell(name.startsWith("(") && name.equals("(" + id + ")") ? null : name);
        copy.appendCell(id);
      }
      for (int index = 0; index < valueCount; index++) {
        copy.appendCell(row.getCell(index));
      }
      copy.endRow();
    }
    copy.finish();
  }

  /** Adds the parents up to the first placeholder to {@code knownParents}, a level at a time. */
  private void loadAncestors(
      Table table, List<RowChange> insertions, Map<String, @Nullable String> knownParents)
      throws SQLException {
    if (table.placeholders().isEmpty()) {
      return;
    }
    int topDepth = table.placeholders().getFirst().depth();
    Map<String, Set<String>> missingIdsByTable = new HashMap<>();
    do {
      missingIdsByTable.clear();
      for (RowChange insertion : insertions) {
        Position position = Objects.requireNonNull(insertion.position());
        String id = position.parent();
        for (int depth = position.names().size() - 1; id != null && depth > topDepth; depth--) {
          if (!knownParents.containsKey(id)) {
            missingIdsByTable
                .computeIfAbsent(
                    selectTable(position.names().subList(0, depth)), _ -> new HashSet<>())
                .add(id);
          }
          id = knownParents.get(id);
        }
      }
      for (Map.Entry<String, Set<String>> missing : missingIdsByTable.entrySet()) {
        missing.getValue().forEach(id -> knownParents.put(id, null));
        String query =
            "SELECT id, parent_id FROM %s WHERE id = ANY (?)".formatted(missing.getKey());
        for (@Nullable String[] cells : database.queryRows(query, List.of(missing.getValue()))) {
          knownParents.put(Objects.requireNonNull(cells[0]), cells[1]);
        }
      }
    } while (!missingIdsByTable.isEmpty());
  }

  /** Returns the qualified name of a table that has the parent of the node at {@code names}. */
  private String selectTable(List<String> names) {
    Table table = mapping.findTable(names);
    return table == null ? database.getLinksTable() : database.qualifyName(table.name());
  }

  private static @Nullable String findAncestor(
      Position position, int ancestorDepth, Map<String, @Nullable String> knownParents) {
    if (ancestorDepth == position.names().size()) {
      return position.id();
    }
    String id = position.parent();
    for (int depth = position.names().size() - 1; id != null && depth > ancestorDepth; depth--) {
      id = knownParents.get(id);
    }
    return id;
  }

  void deleteSubtrees(Set<String> topIds) throws SQLException {
    for (Set<String> ids = deleteNodes("id", topIds); !ids.isEmpty(); ) {
      ids = deleteNodes("parent_id", ids);
    }
  }

  /**
   * Deletes the rows and links that have one of {@code ids} in {@code column}. Returns the IDs of
   * those that can have rows below them.
   */
  private Set<String> deleteNodes(String column, Set<String> ids) throws SQLException {
    Set<String> parentIds = new HashSet<>();
    if (ids.isEmpty()) {
      return parentIds;
    }
    String template = "DELETE FROM %s WHERE " + column + " = ANY (?)";
    List<String> parentTables = new ArrayList<>(List.of(database.getLinksTable()));
    for (Table table : mapping.getTables()) {
      String name = database.qualifyName(table.name());
      if (mapping.canHaveRowsBelow(table)) {
        parentTables.add(name);
      } else {
        database.execute(template.formatted(name), List.of(ids));
      }
    }
    for (String name : parentTables) {
      for (@Nullable String[] cells :
          database.queryRows(template.formatted(name) + " RETURNING id", List.of(ids))) {
        parentIds.add(Objects.requireNonNull(cells[0]));
      }
    }
    return parentIds;
  }
}
