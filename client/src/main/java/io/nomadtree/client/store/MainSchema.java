package io.nomadtree.client.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The format of a {@link SqliteStore}'s main database, and what outlasts damage to its state. */
final class MainSchema {
  private static final int FORMAT_VERSION = 4;

  /** It has the tables of the current format, whose replicas can also hold snapshots of queries. */
  private static final int FIRST_CHECKED_VERSION = 3;

  /** An empty file that tells a lost database from a new one. */
  private static final String MARKER_NAME = "created";

  /** A second copy of the metadata that neither the outbox nor a download can supply again. */
  private static final SqliteTable IDENTITY = new SqliteTable("identity", "state BLOB NOT NULL");

  /** In the order of their creation. */
  private static final List<SqliteTable> TABLES =
      List.of(
          StateRow.TABLE,
          IDENTITY,
          SqliteOutbox.ENTRIES,
          SqliteOutbox.VERDICTS,
          ReplicaFiles.TABLE);

  private final Path directory;
  private final SqliteDatabase main;
  private final IdentityFile identityFile;
  private @Nullable DeviceState storedIdentity;

  MainSchema(Path directory, SqliteDatabase main) {
    this.directory = directory;
    this.main = main;
    identityFile = new IdentityFile(directory);
  }

  /**
   * Opens {@code file}. If its first page is damaged, it has no tables until they are recovered.
   */
  static SqliteDatabase openDatabase(Path file) {
    try {
      SqliteDatabase database = new SqliteDatabase(file);
      try {
        checkFirstPage(database);
        return database;
      } catch (RuntimeException e) {
        database.close();
        throw e;
      }
    } catch (StoreException e) {
      if (!SqliteDatabase.canBeHeaderDamage(e) || !file.toFile().canWrite()) {
        throw e;
      }
      try (SqlitePages pages = new SqlitePages(file)) {
        if (!file.resolveSibling(MARKER_NAME).toFile().exists()
            && new RecoveredRows(pages).isEmpty()) {
          // It can be another program's file.
          throw e;
        }
        pages.resetFirstPage(FORMAT_VERSION);
      }
    }
    try {
      return new SqliteDatabase(file);
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.DAMAGED) {
        throw e;
      }
      try (SqlitePages pages = new SqlitePages(file)) {
        pages.moveToCopy(FORMAT_VERSION);
      }
    }
    return new SqliteDatabase(file);
  }

  private static void checkFirstPage(SqliteDatabase database) {
    int version = readVersion(database);
    // Each format from 3 on stores its version twice, which tells a newer one from a changed byte.
    int versionCopy = database.query("PRAGMA application_id", row -> row.getInt(1)).get(0);
    boolean hasKnownCopy = versionCopy >= FIRST_CHECKED_VERSION && versionCopy <= FORMAT_VERSION;
    if ((version < 0 || version > FORMAT_VERSION) && !hasKnownCopy) {
      return;
    }
    // The check of the schema's table includes the list of free pages.
    if ((hasKnownCopy && version != versionCopy)
        || database.query("PRAGMA auto_vacuum", row -> row.getInt(1)).get(0) != 0
        || !database.isIntact("sqlite_schema")
        || (version >= FIRST_CHECKED_VERSION
            && !TABLES.stream().allMatch(table -> table.isDefined(database)))) {
      throw new StoreException(StoreException.Kind.DAMAGED, "the first page is damaged", null);
    }
    if (StateRow.TABLE.exists(database)) {
      // It changes no page, and fails if the header forbids writes.
      database.update("DELETE FROM state WHERE 0");
    }
  }

  private static int readVersion(SqliteDatabase database) {
    return database.query("PRAGMA user_version", row -> row.getInt(1)).get(0);
  }

  /**
   * If the schema is lost, creates the tables with the rows in {@code pages}, in one transaction.
   * Returns whether it did.
   */
  boolean recoverLostTables(SqlitePages pages, SqliteOutbox outbox, ReplicaFiles replicas) {
    if (readVersion(main) != FORMAT_VERSION || StateRow.TABLE.exists(main)) {
      return false;
    }
    RecoveredRows rows = new RecoveredRows(pages);
    StateRow stateRow = rows.findStateRow();
    DeviceState identity = rows.findIdentity();
    main.runTransaction(
        () -> {
          TABLES.forEach(table -> table.createIfAbsent(main));
          outbox.writeEntries(rows.listEntries());
          replicas.recordNumber(rows.getReplicaNumber());
          if (stateRow != null) {
            stateRow.write(main);
          } else if (identity != null) {
            writeIdentity(identity);
          }
        });
    return true;
  }

  /** Creates or upgrades the tables, and returns whether a former database was lost. */
  boolean upgradeFormat(ReplicaFiles replicas) {
    int version = readVersion(main);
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
            // A later format without tables is in a repair, which recovers their rows next.
            if (version < FIRST_CHECKED_VERSION) {
              createTables(version, replicas);
            }
            main.setPragma("user_version = " + FORMAT_VERSION);
            main.setPragma("application_id = " + FORMAT_VERSION);
          });
    }
    return version == 0
        && (hasFileWithPrefix(MARKER_NAME) || hasFileWithPrefix(ReplicaFiles.PREFIX));
  }

  private void createTables(int formerVersion, ReplicaFiles replicas) {
    boolean hasReplicaTable = ReplicaFiles.TABLE.exists(main);
    TABLES.forEach(table -> table.createIfAbsent(main));
    if (!hasReplicaTable) {
      replicas.recordNumber(formerVersion == 0 ? ReplicaFiles.NO_FILE : ReplicaFiles.MAIN_FILE);
    }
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
        main.queryFirstIntact("SELECT state FROM identity", row -> parseIdentity(row.getBytes(1)));
    if (storedIdentity != null) {
      identityFile.tryWrite(storedIdentity);
    }
    return storedIdentity;
  }

  /** Returns the identity from outside the database, or null if that is missing or damaged. */
  @Nullable DeviceState findIdentityCopy() {
    return identityFile.findIdentity();
  }

  static DeviceState parseIdentity(byte[] value) throws IOException {
    return DeviceState.parseFrom(Checksums.decodeValue(Checksums.NO_KEY, value));
  }

  private void writeIdentity(DeviceState identity) {
    main.update(
        "INSERT OR REPLACE INTO identity (rowid, state) VALUES (1, ?)",
        (Object) Checksums.encodeValue(Checksums.NO_KEY, identity.toByteArray()));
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
            writeIdentity(identity);
          }
        });
    storedIdentity = identity;
    identityFile.tryWrite(identity);
  }

  boolean hasFileWithPrefix(String prefix) {
    String[] names = directory.toFile().list((parent, name) -> name.startsWith(prefix));
    if (names == null) {
      throw new StoreException("cannot list store directory " + directory, null);
    }
    return names.length > 0;
  }
}
