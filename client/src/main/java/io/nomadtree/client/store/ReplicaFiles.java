package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The database that holds the nodes of a {@link SqliteStore}. Each download of the whole scope
 * makes a new file, which replaces a damaged one too. The main database records the current file's
 * number. A store of format 1 keeps its nodes in the main database until then.
 */
final class ReplicaFiles implements AutoCloseable {
  static final long NO_FILE = 0;
  static final long MAIN_FILE = -1;

  static final SqliteTable TABLE = new SqliteTable("replica", "number INTEGER NOT NULL");
  static final String PREFIX = "replica-";
  private static final int MIN_COMPACTED_PAGE_COUNT = 256;

  private final Path directory;
  private final SqliteDatabase main;
  private long number = NO_FILE;
  private @Nullable SqliteDatabase database;
  private @Nullable Path unreadableFile;

  ReplicaFiles(Path directory, SqliteDatabase main) {
    this.directory = directory;
    this.main = main;
  }

  /**
   * Opens the recorded file, and returns its copy of the metadata. It returns null, and selects no
   * file, if there is none or it is unreadable.
   */
  @Nullable StateRow load() {
    Long recordedNumber = main.queryFirst("SELECT number FROM replica", row -> row.getLong(1));
    StateRow row = null;
    try {
      if (recordedNumber != null
          && (recordedNumber == MAIN_FILE || Files.exists(getFile(recordedNumber)))) {
        select(recordedNumber);
      }
      row = database == null ? null : StateRow.find(database);
    } catch (StoreException e) {
      if (!isDamage(e)) {
        throw e;
      }
    }
    if (row == null) {
      select(NO_FILE);
      unreadableFile = recordedNumber == null ? null : getFile(recordedNumber);
    }
    return row;
  }

  /** Damage to the header or the schema can cause a generic error, such as an unknown column. */
  static boolean isDamage(StoreException failure) {
    return failure.getKind() != StoreException.Kind.NO_SPACE;
  }

  /** Returns null if the replica is empty. */
  @Nullable SqliteDatabase findDatabase() {
    return database;
  }

  /** Writes the file {@code row.revision()}. The current one stays as it is. */
  void createFile(StateRow row, List<ByteString> chunks) {
    deleteOtherFiles();
    try (SqliteDatabase created = SqliteDatabase.createUnlogged(getFile(row.revision()))) {
      SqliteReplica replica = new SqliteReplica(created);
      row.commit(
          created,
          () -> {
            StateRow.TABLE.createIfAbsent(created);
            replica.createTable();
            replica.applyChunks(chunks, /* clearsReplica= */ true);
          });
      created.setPragma("journal_mode = WAL");
    }
    StoreFiles.syncDirectory(directory);
  }

  /**
   * Records the file {@code newNumber}. The caller has begun a transaction in the main database.
   */
  void recordNumber(long newNumber) {
    main.update("INSERT OR REPLACE INTO replica (rowid, number) VALUES (1, ?)", newNumber);
  }

  void select(long newNumber) {
    close();
    number = newNumber;
    if (number != NO_FILE) {
      database = number == MAIN_FILE ? main : new SqliteDatabase(getFile(number));
    }
  }

  /** Returns whether the recorded file exists, but {@link #load} could not read it. */
  boolean hasUnreadableFile() {
    return unreadableFile != null && Files.exists(unreadableFile);
  }

  /** Returns whether the nodes are in a file that is deleted with them. */
  boolean hasOwnFile() {
    return database != null && number != MAIN_FILE;
  }

  /** Returns whether most pages of the current file are unused, as after a large removal. */
  boolean isSparse() {
    if (database == null || number == MAIN_FILE) {
      return false;
    }
    long freePageCount = database.query("PRAGMA freelist_count", row -> row.getLong(1)).get(0);
    return freePageCount >= MIN_COMPACTED_PAGE_COUNT
        && 2 * freePageCount > database.query("PRAGMA page_count", row -> row.getLong(1)).get(0);
  }

  /** Returns the unused pages of the current file to the file system. */
  void compact() {
    SqliteDatabase current = Objects.requireNonNull(database);
    try {
      current.update("VACUUM");
    } finally {
      current.trimLog();
    }
  }

  void deleteOtherFiles() {
    String currentName = getFile(number).getFileName().toString();
    StoreFiles.deleteFiles(
        directory, name -> name.startsWith(PREFIX) && !name.startsWith(currentName));
  }

  /** Rewrites the main database without the downloaded data of format 1, once that is obsolete. */
  void eraseFromMainFile() {
    if (number == MAIN_FILE
        || main.query("SELECT 1 FROM sqlite_schema WHERE name = 'staged_chunks'", row -> 1)
            .isEmpty()) {
      return;
    }
    // The empty table marks the erasure as unfinished.
    main.replaceTables(
        List.of("nodes", "staged_chunks", "child_indexes", "index_changes"),
        () -> {
          main.update("CREATE TABLE staged_chunks (id INTEGER PRIMARY KEY)");
          recordNumber(number);
        });
    main.purgeFile();
    main.update("DROP TABLE staged_chunks");
  }

  @Override
  public void close() {
    SqliteDatabase current = database;
    database = null;
    if (current != null && number != MAIN_FILE) {
      current.close();
    }
  }

  private Path getFile(long fileNumber) {
    return directory.resolve(PREFIX + fileNumber + ".sqlite");
  }
}
