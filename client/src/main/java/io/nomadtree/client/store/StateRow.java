package io.nomadtree.client.store;

/**
 * The copy of the metadata that each database of a {@link SqliteStore} has. A write changes one
 * database together with its copy, so the copy with the highest revision is the store's.
 */
record StateRow(long revision, DeviceState state) {
  static void createTable(SqliteDatabase database) {
    database.update("CREATE TABLE state (id INTEGER PRIMARY KEY, state BLOB NOT NULL)");
  }

  static StateRow read(SqliteDatabase database) {
    StateRow row =
        database.queryFirst(
            "SELECT id, state FROM state",
            result -> new StateRow(result.getLong(1), DeviceState.parseFrom(result.getBytes(2))));
    return row != null ? row : new StateRow(0, DeviceState.getDefaultInstance());
  }

  StateRow createNext(DeviceState newState) {
    return new StateRow(revision + 1, newState);
  }

  /** Runs {@code changes} and stores this row, in one transaction. */
  void commit(SqliteDatabase database, Runnable changes) {
    database.runTransaction(
        () -> {
          changes.run();
          database.update("DELETE FROM state WHERE id >= 0");
          database.update("INSERT INTO state VALUES (?, ?)", revision, state.toByteArray());
        });
  }
}
