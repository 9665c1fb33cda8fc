package io.nomadtree.client.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The copy of the metadata that each database of a {@link SqliteStore} has. A write changes one
 * database together with its copy, so the copy with the highest revision is the store's.
 */
record StateRow(long revision, DeviceState state, OutboxEnd outboxEnd) {
  static final SqliteTable TABLE =
      new SqliteTable("state", "id INTEGER PRIMARY KEY, state BLOB NOT NULL");
  static final StateRow INITIAL =
      new StateRow(0, DeviceState.getDefaultInstance(), OutboxEnd.getDefaultInstance());

  /** The {@code unverified_sequence} of a store without checksums, until its outbox is loaded. */
  static final long UNKNOWN_SEQUENCE = -1;

  /** Returns null if the row is missing or damaged. */
  static @Nullable StateRow find(SqliteDatabase database) {
    return TABLE.exists(database)
        ? database.queryFirstIntact(
            "SELECT id, state FROM state", row -> parseValue(row.getLong(1), row.getBytes(2)))
        : null;
  }

  StateRow createNext(DeviceState newState) {
    return new StateRow(revision + 1, newState, outboxEnd);
  }

  StateRow withState(DeviceState newState) {
    return new StateRow(revision, newState, outboxEnd);
  }

  /** Returns this row with the later one of its outbox end and {@code end}. */
  StateRow advanceOutboxEnd(OutboxEnd end) {
    return end.getSequence() < outboxEnd.getSequence() ? this : new StateRow(revision, state, end);
  }

  /** Runs {@code changes} and stores this row, in one transaction. */
  void commit(SqliteDatabase database, Runnable changes) {
    database.runTransaction(
        () -> {
          changes.run();
          write(database);
        });
  }

  /** The caller has begun a transaction. */
  void write(SqliteDatabase database) {
    StoredState stored = StoredState.newBuilder().setDevice(state).setOutboxEnd(outboxEnd).build();
    database.update("DELETE FROM state WHERE id >= 0");
    database.update(
        "INSERT INTO state VALUES (?, ?)",
        revision,
        Checksums.encodeValue(revision, stored.toByteArray()));
  }

  static StateRow parseValue(long revision, byte[] value) throws IOException {
    byte[] content = Checksums.decodeValue(revision, value);
    if (!Checksums.hasChecksum(value)) {
      DeviceState state =
          DeviceState.parseFrom(content).toBuilder()
              .setUnverifiedSequence(UNKNOWN_SEQUENCE)
              .build();
      return new StateRow(revision, state, INITIAL.outboxEnd);
    }
    StoredState stored = StoredState.parseFrom(content);
    return new StateRow(revision, stored.getDevice(), stored.getOutboxEnd());
  }
}
