package io.nomadtree.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the tables the columns of a mapping, around the copy of a snapshot. It alters them in
 * place, so views, indexes and privileges stay. An alteration excludes readers until its commit, so
 * columns are added in a transaction before the copy, and dropped at its very end.
 */
final class TableReplacement {
  /**
   * Of the column that gets the cells of a changed type during the copy. No mapping has a space.
   */
  private static final String STAGING_PREFIX = "pending ";

  /** {@code table} is qualified. */
  private record Alteration(String table, String statement) {}

  private final Database database;
  private final List<Table> keptTables = new ArrayList<>();
  private final List<Table> newTables = new ArrayList<>();
  private final List<Alteration> additions = new ArrayList<>();
  private final List<Alteration> removals = new ArrayList<>();
  private final List<Alteration> renames = new ArrayList<>();
  private final Map<Table, Map<String, String>> stagingNamesByTable = new HashMap<>();

  /** Reads the catalog, under the lock of the state. */
  TableReplacement(Database database, List<Table> formerTables, List<Table> tables)
      throws SQLException {
    this.database = database;
    Map<String, Table> formerByName = new HashMap<>();
    formerTables.forEach(table -> formerByName.put(table.name(), table));
    for (Table table : tables) {
      Table former = formerByName.remove(table.name());
      Map<String, String> typesByColumn = former == null ? Map.of() : readColumnTypes(table);
      if (former == null || typesByColumn.isEmpty()) {
        newTables.add(table);
      } else {
        keptTables.add(table);
        planColumns(former, table, typesByColumn);
      }
    }
    formerByName.keySet().stream()
        .map(database::qualifyName)
        .forEach(name -> removals.add(new Alteration(name, "DROP TABLE IF EXISTS " + name)));
  }

  /** Returns an empty map if the table does not exist. */
  private Map<String, String> readColumnTypes(Table table) throws SQLException {
    String query =
        """
        SELECT attname, replace(atttypid::regtype::text, 'timestamp with time zone', 'timestamptz')
        FROM pg_attribute WHERE attrelid = to_regclass('%s') AND attnum > 0 AND NOT attisdropped
        """
            .formatted(database.qualifyName(table.name()));
    Map<String, String> typesByColumn = new HashMap<>();
    for (@Nullable String[] cells : database.queryRows(query, List.of())) {
      typesByColumn.put(Objects.requireNonNull(cells[0]), Objects.requireNonNull(cells[1]));
    }
    return typesByColumn;
  }

  private void planColumns(Table former, Table table, Map<String, String> typesByColumn) {
    Set<String> obsoleteNames = new HashSet<>();
    former.listSqlColumns().forEach(column -> obsoleteNames.add(column.name()));
    // An interrupted copy can have left some.
    typesByColumn.keySet().stream()
        .filter(name -> name.startsWith(STAGING_PREFIX))
        .forEach(obsoleteNames::add);
    for (Table.SqlColumn column : table.listSqlColumns()) {
      String name = column.name();
      if (typesByColumn.containsKey(name) && !column.hasType(typesByColumn.get(name))) {
        obsoleteNames.add(name);
        name = STAGING_PREFIX + name;
        stagingNamesByTable.computeIfAbsent(table, _ -> new HashMap<>()).put(column.name(), name);
        renames.add(
            createAlteration(
                table,
                "RENAME %s TO %s".formatted(Database.quote(name), Database.quote(column.name()))));
      }
      obsoleteNames.remove(name);
      if (!column.hasType(typesByColumn.get(name))) {
        additions.add(
            createAlteration(
                table,
                "DROP IF EXISTS %1$s, ADD %1$s %2$s"
                    .formatted(Database.quote(name), column.type())));
      }
    }
    obsoleteNames.forEach(
        name -> removals.add(createAlteration(table, "DROP IF EXISTS " + Database.quote(name))));
  }

  private Alteration createAlteration(Table table, String action) {
    String name = database.qualifyName(table.name());
    return new Alteration(name, "ALTER TABLE " + name + " " + action);
  }

  private static List<String> listTables(List<Alteration> alterations) {
    return alterations.stream().map(Alteration::table).distinct().toList();
  }

  private static List<String> listStatements(List<Alteration> alterations) {
    return alterations.stream().map(Alteration::statement).toList();
  }

  /**
   * Returns whether it has added columns. The caller must then commit, and start with a new
   * instance. Throws if a view needs what the copy would have to drop.
   */
  boolean addColumns() throws SQLException, InterruptedException {
    if (!removals.isEmpty()) {
      database.execute("SAVEPOINT rehearsal");
      database.alterTables(listTables(removals), listStatements(removals));
      database.execute("ROLLBACK TO rehearsal");
    }
    database.alterTables(listTables(additions), listStatements(additions));
    return !additions.isEmpty();
  }

  /** Leaves all tables of the mapping, and the mirror's own of the nodes, without a row. */
  void clearTables() throws SQLException {
    // Unlike TRUNCATE, this lets readers see the former rows until the copy commits.
    database.execute("DELETE FROM " + database.getLinksTable());
    database.execute("DELETE FROM " + database.getSourceValuesTable());
    for (Table table : keptTables) {
      database.execute("DELETE FROM " + database.qualifyName(table.name()));
    }
    for (Table table : newTables) {
      new Schema(database)
          .createNodeTable(
              database.qualifyName(table.name()),
              table.listSqlColumns().stream()
                  .map(column -> Database.quote(column.name()) + " " + column.type())
                  .collect(Collectors.joining(", ")));
    }
  }

  /** Returns the name that {@code column} has until {@link #removeFormerColumns}. */
  String getColumnName(Table table, String column) {
    return stagingNamesByTable.getOrDefault(table, Map.of()).getOrDefault(column, column);
  }

  /** Also drops the former tables. Commit directly after it. */
  void removeFormerColumns() throws SQLException, InterruptedException {
    List<Alteration> alterations = new ArrayList<>(removals);
    alterations.addAll(renames);
    database.alterTables(listTables(alterations), listStatements(alterations));
  }
}
