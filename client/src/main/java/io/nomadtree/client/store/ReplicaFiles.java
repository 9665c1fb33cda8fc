package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The database that holds the nodes of a {@link SqliteStore}. Each download of the whole scope
 * makes a new file, which replaces a damaged one too. The main database records the current file's
 * number. A store of format 1 keeps its nodes in the main database until then.
 */
final class ReplicaFiles implements AutoCloseable {
  static final long NO_FILE = 0;
  static final long MAIN_FILE = -1;

  private static final String PREFIX = "replica-";

  private final Path directory;
  private final SqliteDatabase main;
  private long number = NO_FILE;
  private @Nullable SqliteDatabase database;

  ReplicaFiles(Path directory, SqliteDatabase main) {
    this.directory = directory;
    this.main = main;
  }

  static void createTable(SqliteDatabase main, long number) {
    main.update("CREATE TABLE replica (number INTEGER NOT NULL)");
    main.update("INSERT INTO replica VALUES (?)", number);
  }

  /** Opens the recorded file, and returns whether there is none, or it is present and readable. */
  boolean load() {
    long recordedNumber = main.query("SELECT number FROM replica", row -> row.getLong(1)).get(0);
    boolean isIntact = true;
    try {
      isIntact = recordedNumber <= NO_FILE || Files.exists(getFile(recordedNumber));
      select(isIntact ? recordedNumber : NO_FILE);
      if (database != null) {
        StateRow.read(database);
      }
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.DAMAGED) {
        throw e;
      }
      select(NO_FILE);
      isIntact = false;
    }
    return isIntact;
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
            StateRow.createTable(created);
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
    main.update("UPDATE replica SET number = ?", newNumber);
  }

  void select(long newNumber) {
    close();
    number = newNumber;
    if (number != NO_FILE) {
      database = number == MAIN_FILE ? main : new SqliteDatabase(getFile(number));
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
    // DROP TABLE and DELETE fail on a damaged page. The empty table marks the erasure as
    // unfinished.
    main.setPragma("writable_schema = ON");
    try {
      main.runTransaction(
          () -> {
            main.update(
                "DELETE FROM sqlite_schema WHERE tbl_name IN "
                    + "('nodes', 'staged_chunks', 'child_indexes', 'index_changes')");
            main.setPragma("writable_schema = RESET");
            main.update("CREATE TABLE staged_chunks (id INTEGER PRIMARY KEY)");
          });
    } finally {
      main.setPragma("writable_schema = RESET");
    }
    main.update("VACUUM");
    main.trimLog();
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
