package io.nomadtree.client.store;

import java.util.List;

/** Adds checksums to the values that formats 1 and 2 stored. */
final class ChecksumMigration {
  private static final int ROWS_PER_TRANSACTION = 1000;

  private ChecksumMigration() {}

  /** Stops at a damaged page or on a full disk. A later call continues. */
  static void tryMigrateColumn(
      SqliteDatabase database, String table, String keyColumn, String valueColumn) {
    try {
      List<Object> keys =
          database.query(
              "SELECT "
                  + keyColumn
                  + " FROM "
                  + table
                  + " WHERE substr("
                  + valueColumn
                  + ", 1, 1) != x'FF'",
              row -> row.getObject(1));
      for (int start = 0; start < keys.size(); start += ROWS_PER_TRANSACTION) {
        List<Object> batch =
            keys.subList(start, Math.min(start + ROWS_PER_TRANSACTION, keys.size()));
        database.runTransaction(
            () -> batch.forEach(key -> migrateValue(database, table, keyColumn, valueColumn, key)));
        database.trimLog();
      }
    } catch (StoreException e) {
      if (e.getKind() == StoreException.Kind.OTHER) {
        throw e;
      }
    }
  }

  private static void migrateValue(
      SqliteDatabase database, String table, String keyColumn, String valueColumn, Object key) {
    String condition = " WHERE " + keyColumn + " = ?";
    byte[] value =
        database.queryFirst(
            "SELECT " + valueColumn + " FROM " + table + condition, row -> row.getBytes(1), key);
    if (value != null && value.length > 0 && !Checksums.hasChecksum(value)) {
      long checksumKey = key instanceof Number number ? number.longValue() : Checksums.NO_KEY;
      database.update(
          "UPDATE " + table + " SET " + valueColumn + " = ?" + condition,
          Checksums.encodeValue(checksumKey, value),
          key);
    }
  }
}
