package io.nomadtree.client.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The format of a {@link SqliteStore}'s main database, and what outlasts damage to its state. */
final class MainSchema {
  private static final int FORMAT_VERSION = 3;

  /** An empty file that tells a lost database from a new one. */
  private static final String MARKER_NAME = "created";

  /** A second copy of the metadata that neither the outbox nor a download can supply again. */
  private static final SqliteTable IDENTITY = new SqliteTable("identity", "state BLOB NOT NULL");

  private final Path directory;
  private final SqliteDatabase main;
  private @Nullable DeviceState storedIdentity;

  MainSchema(Path directory, SqliteDatabase main) {
    this.directory = directory;
    this.main = main;
  }

  /** Creates or upgrades the tables, and returns whether a former database was lost. */
  boolean upgradeFormat(SqliteOutbox outbox, ReplicaFiles replicas) {
    int version = main.query("PRAGMA user_version", row -> row.getInt(1)).get(0);
    if (version < 0 || version > FORMAT_VERSION) {
      throw new StoreException(
          "store "
              + directory
              + " has format version "
              + version
              + "; this SDK reads versions 1 to "
              + FORMAT_VERSION,
          null);
    }
    if (version < FORMAT_VERSION) {
      main.runTransaction(
          () -> {
            StateRow.TABLE.createIfAbsent(main);
            IDENTITY.createIfAbsent(main);
            outbox.createTables();
            if (!ReplicaFiles.TABLE.exists(main)) {
              ReplicaFiles.TABLE.createIfAbsent(main);
              replicas.recordNumber(version == 0 ? ReplicaFiles.NO_FILE : ReplicaFiles.MAIN_FILE);
            }
            main.setPragma("user_version = " + FORMAT_VERSION);
          });
    }
    return version == 0
        && (hasFileWithPrefix(MARKER_NAME) || hasFileWithPrefix(ReplicaFiles.PREFIX));
  }

  void rebuildDamagedTables() {
    StateRow.TABLE.rebuildIfDamaged(main, 0);
    IDENTITY.rebuildIfDamaged(main, 1);
    ReplicaFiles.TABLE.rebuildIfDamaged(main, 1);
  }

  void createMarker() {
    try {
      directory.resolve(MARKER_NAME).toFile().createNewFile();
    } catch (IOException e) {
      // A store must open on a full disk. The next open tries again.
    }
  }

  /** Returns null if it is missing or damaged. */
  @Nullable DeviceState loadIdentity() {
    storedIdentity =
        main.queryFirstIntact(
            "SELECT state FROM identity",
            row -> DeviceState.parseFrom(Checksums.decodeValue(Checksums.NO_KEY, row.getBytes(1))));
    return storedIdentity;
  }

  /** Runs {@code changes} and stores {@code row} with its identity, in one transaction. */
  void commitState(StateRow row, Runnable changes) {
    DeviceState identity =
        DeviceState.newBuilder()
            .setHomeKey(row.state().getHomeKey())
            .setSubject(row.state().getSubject())
            .setLastSubject(row.state().getLastSubject())
            .addAllSubscriptions(row.state().getSubscriptionsList())
            .build();
    row.commit(
        main,
        () -> {
          changes.run();
          if (!Objects.equals(identity, storedIdentity)) {
            main.update(
                "INSERT OR REPLACE INTO identity (rowid, state) VALUES (1, ?)",
                (Object) Checksums.encodeValue(Checksums.NO_KEY, identity.toByteArray()));
          }
        });
    storedIdentity = identity;
  }

  boolean hasFileWithPrefix(String prefix) {
    String[] names = directory.toFile().list((parent, name) -> name.startsWith(prefix));
    return names != null && names.length > 0;
  }
}
