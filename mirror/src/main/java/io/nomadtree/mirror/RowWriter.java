package io.nomadtree.mirror;

import io.nomadtree.mirror.Changes.Position;
import io.nomadtree.mirror.Changes.RowChange;
import io.nomadtree.mirror.TableRows.NewRow;
import io.nomadtree.mirror.TableRows.StoredRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The statements for a batch of {@link Changes}. The table of <em>links</em> has the parent of each
 * node that has no row, but can have rows below it. So the column {@code parent_id} of all tables
 * together leads from a node to those rows and back.
 *
 * @param columnNames maps a table and the name of its column in the mapping to the present name
 */
record RowWriter(
    Database database,
    Mapping mapping,
    BiFunction<Table, String, String> columnNames,
    Row.ConversionListener listener) {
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
    TableRows rows = getRows(table);
    Set<String> storedIds = new HashSet<>();
    rows.loadRows(
        changesById.keySet().stream()
            .filter(id -> Objects.requireNonNull(changesById.get(id)).fields() == null)
            .toList(),
        batch -> {
          List<StoredRow> updatedRows = new ArrayList<>();
          for (StoredRow stored : batch) {
            storedIds.add(stored.id());
            RowChange change = Objects.requireNonNull(changesById.get(stored.id()));
            if (!change.writes().isEmpty()) {
              applyChange(change, stored.row());
              updatedRows.add(stored);
            }
          }
          rows.updateRows(updatedRows);
        });
    List<RowChange> insertions = new ArrayList<>();
    changesById.forEach(
        (id, change) -> {
          if (change.position() != null && !storedIds.contains(id)) {
            insertions.add(change);
          }
        });
    loadAncestors(table, insertions, knownParents);
    rows.insertRows(insertions, insertion -> createRow(table, insertion, knownParents));
  }

  /** Writes the rows again whose {@code source_values} release 0.4.0 has given a U+0000. */
  void encodeSourceValues() throws SQLException {
    for (Table table : mapping.getTables()) {
      String query =
          "SELECT id FROM %s WHERE strpos(source_values::text, chr(92) || 'u0000') > 0"
              .formatted(database.qualifyName(table.name()));
      TableRows rows = getRows(table);
      rows.loadRows(
          database.queryRows(query, List.of()).stream()
              .map(cells -> Objects.requireNonNull(cells[0]))
              .toList(),
          rows::updateRows);
    }
  }

  private TableRows getRows(Table table) {
    return new TableRows(database, table, column -> columnNames.apply(table, column), listener);
  }

  private void applyChange(RowChange change, Row row) {
    if (change.fields() != null) {
      row.setFields(change.fields(), listener);
    }
    for (Row.FieldWrite write : change.writes()) {
      row.applyWrite(write, listener);
    }
  }

  private NewRow createRow(
      Table table, RowChange insertion, Map<String, @Nullable String> knownParents) {
    Position position = Objects.requireNonNull(insertion.position());
    List<@Nullable String> cells = new ArrayList<>();
    cells.add(position.parent());
    cells.add(position.name());
    for (Table.Placeholder placeholder : table.placeholders()) {
      String id = findAncestor(position, placeholder.depth(), knownParents);
      String name = position.names().get(placeholder.depth() - 1);
      cells.add(name.startsWith("(") && name.equals("(" + id + ")") ? null : name);
      cells.add(id);
    }
    Row row = new Row(table);
    applyChange(insertion, row);
    return new NewRow(position.id(), cells, row);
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
    database.execute(template.formatted(database.getSourceValuesTable()), List.of(ids));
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
