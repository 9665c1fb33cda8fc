package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.ForkRecord;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Optional;

/** A state machine's store, with the position of the last entry that it includes. */
final class StateStore {
  private static final byte[] APPLIED_POSITION_KEY = {0};

  private static final byte[] CONFIGURATION_KEY = {0, 1};
  private static final byte[] FORK_KEY = {0, 2};

  // Releases before 0.4.0 have used the key {0, 3}.

  /** A snapshot has all keys but the applied position, which its receiver writes last. */
  static final byte[] FIRST_SNAPSHOT_KEY = CONFIGURATION_KEY;

  private final StorageEngine engine;
  private final String name;
  private final KeyValueStore store;
  private LogPosition appliedPosition;

  StateStore(StorageEngine engine, String name) {
    this.engine = engine;
    this.name = name;
    store = engine.openStore(name);
    try {
      appliedPosition = readAppliedPosition();
    } catch (CorruptionException e) {
      store.close();
      throw e;
    }
  }

  String getName() {
    return name;
  }

  KeyValueStore getStore() {
    return store;
  }

  LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  long getAppliedIndex() {
    return appliedPosition.getIndex();
  }

  /** Writes {@code batch} together with the position that it advances the store to. */
  void write(WriteBatch batch, LogPosition position) {
    batch.put(APPLIED_POSITION_KEY, position.toByteArray());
    store.write(batch);
    appliedPosition = position;
  }

  static void addConfiguration(WriteBatch batch, GroupConfiguration configuration) {
    batch.put(CONFIGURATION_KEY, configuration.toByteArray());
  }

  static void addFork(WriteBatch batch, ForkRecord fork) {
    batch.put(FORK_KEY, fork.toByteArray());
  }

  Optional<GroupConfiguration> readConfiguration() {
    return Records.read(store::get, CONFIGURATION_KEY, GroupConfiguration.parser());
  }

  Optional<ForkRecord> readFork() {
    return Records.read(store::get, FORK_KEY, ForkRecord.parser());
  }

  void copyTo(String targetName) {
    engine.copyStore(name, targetName);
  }

  /** Returns whether any thread has found corruption in the store. */
  boolean isCorrupt() {
    try {
      readAppliedPosition();
      return false;
    } catch (CorruptionException e) {
      return true;
    }
  }

  void delete() {
    store.close();
    engine.deleteStore(name);
  }

  void quarantine() {
    store.close();
    engine.quarantineStore(name);
  }

  private LogPosition readAppliedPosition() {
    return Records.read(store::get, APPLIED_POSITION_KEY, LogPosition.parser())
        .orElse(LogPositions.START);
  }
}
