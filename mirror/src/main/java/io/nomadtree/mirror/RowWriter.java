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
 * node that can have rows below it, so it leads from a node to those rows and back.
 */
record RowWriter(Database database, Row.ConversionListener listener) {
  private record NewRow(Position position, Row row) {}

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
    List<NewRow> newRows = new ArrayList<>();
    Map<String, Row> updatedRows = new LinkedHashMap<>();
    changesById.forEach(
        (id, change) -> {
          Row row = storedRows.get(id);
          if (row == null && change.position() != null) {
            row = new Row(table);
            newRows.add(new NewRow(change.position(), row));
          } else if (row != null && !change.writes().isEmpty()) {
            updatedRows.put(id, row);
          } else {
            return;
          }
          if (change.fields() != null) {
            row.setFields(change.fields(), listener);
          }
          for (Row.FieldWrite write : change.writes()) {
            row.applyWrite(write, listener);
          }
        });
    updateRows(table, updatedRows);
    insertRows(table, newRows, knownParents);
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

  private void insertRows(
      Table table, List<NewRow> rows, Map<String, @Nullable String> knownParents)
      throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    loadAncestors(table, rows, knownParents);
    int valueCount = table.listValueColumns().size();
    CopyWriter copy =
        database.beginCopy(
            database.qualifyName(table.name()),
            table.listSqlColumns().stream().map(Table.SqlColumn::name).toList());
    for (NewRow row : rows) {
      Position position = row.position;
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
        copy.appendCell(row.row.getCell(index));
      }
      copy.endRow();
    }
    copy.finish();
  }

  /** Adds the links up to the first placeholder to {@code knownParents}, with a query a level. */
  private void loadAncestors(
      Table table, List<NewRow> rows, Map<String, @Nullable String> knownParents)
      throws SQLException {
    if (table.placeholders().isEmpty()) {
      return;
    }
    int topDepth = table.placeholders().getFirst().depth();
    while (true) {
      Set<String> missingIds = new HashSet<>();
      for (NewRow row : rows) {
        String id = row.position.parent();
        for (int depth = row.position.names().size() - 1; id != null && depth > topDepth; depth--) {
          if (!knownParents.containsKey(id)) {
            missingIds.add(id);
          }
          id = knownParents.get(id);
        }
      }
      if (missingIds.isEmpty()) {
        return;
      }
      missingIds.forEach(id -> knownParents.put(id, null));
      String query =
          "SELECT id, parent_id FROM %s WHERE id = ANY (?)".formatted(database.getLinksTable());
      for (@Nullable String[] link : database.queryRows(query, List.of(missingIds))) {
        knownParents.put(Objects.requireNonNull(link[0]), link[1]);
      }
    }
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

  void deleteSubtrees(List<Table> tables, Collection<String> topIds) throws SQLException {
    if (topIds.isEmpty()) {
      return;
    }
    String links = database.getLinksTable();
    for (Table table : tables) {
      database.execute(
          "DELETE FROM %s WHERE id = ANY (?)".formatted(database.qualifyName(table.name())),
          List.of(topIds));
    }
    List<String> parentIds = deleteLinks("DELETE FROM " + links + " WHERE id = ANY (?)", topIds);
    while (!parentIds.isEmpty()) {
      for (Table table : tables) {
        database.execute(
            "DELETE FROM %s WHERE parent_id = ANY (?)"
                .formatted(database.qualifyName(table.name())),
            List.of(parentIds));
      }
      parentIds = deleteLinks("DELETE FROM " + links + " WHERE parent_id = ANY (?)", parentIds);
    }
  }

  /** Returns the IDs of the deleted links. */
  private List<String> deleteLinks(String statement, Collection<String> ids) throws SQLException {
    return database.queryRows(statement + " RETURNING id", List.of(ids)).stream()
        .map(cells -> Objects.requireNonNull(cells[0]))
        .toList();
  }
}
