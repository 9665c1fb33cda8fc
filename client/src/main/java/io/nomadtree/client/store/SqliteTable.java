package io.nomadtree.client.store;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table with integer keys, which can be rebuilt from the rows that damage has left readable. */
record SqliteTable(String name, String columnDefinitions) {
  boolean exists(SqliteDatabase database) {
    return !database.query("SELECT 1 FROM sqlite_schema WHERE name = ?", row -> 1, name).isEmpty();
  }

  /** Returns whether the schema has this table, with these columns. */
  boolean isDefined(SqliteDatabase database) {
    String definition = "CREATE TABLE " + name + " (" + columnDefinitions + ")";
    return !database
        .query("SELECT 1 FROM sqlite_schema WHERE sql = ?", row -> 1, definition)
        .isEmpty();
  }

  void createIfAbsent(SqliteDatabase database) {
    database.update("CREATE TABLE IF NOT EXISTS " + name + " (" + columnDefinitions + ")");
  }

  /**
   * If a page is damaged, keeps only the readable rows with keys from 1 to {@code lastKey}, and
   * returns true.
   */
  boolean rebuildIfDamaged(SqliteDatabase database, long lastKey) {
    return rebuildIfDamaged(database, lastKey, List::of);
  }

  /** Also keeps the rows from {@code rowRecovery}, unless readable ones have their keys. */
  boolean rebuildIfDamaged(
      SqliteDatabase database, long lastKey, Supplier<List<@Nullable Object[]>> rowRecovery) {
    if (database.isIntact(name)) {
      return false;
    }
    // SQLite rejects further writes in a transaction that has read a damaged page.
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (long key = 1; key <= lastKey; key++) {
      @Nullable Object[] row =
          database.queryFirstIntact(
              "SELECT * FROM " + name + " WHERE rowid = ?", SqliteTable::readColumns, key);
      if (row != null) {
        rows.add(row);
      }
    }
    rows.addAll(rowRecovery.get());
    database.replaceTables(
        List.of(name),
        () -> {
          createIfAbsent(database);
          for (@Nullable Object[] row : rows) {
            String parameters = String.join(", ", Collections.nCopies(row.length, "?"));
            database.update("INSERT OR IGNORE INTO " + name + " VALUES (" + parameters + ")", row);
          }
        });
    return true;
  }

  private static @Nullable Object[] readColumns(ResultSet row) throws SQLException {
    @Nullable Object[] columns = new Object[row.getMetaData().getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = row.getObject(index + 1);
    }
    return columns;
  }
}
