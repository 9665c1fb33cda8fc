package io.nomadtree.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * One exclusive SQLite connection with cached statements and unchecked errors. A transaction is
 * synced to disk before it returns. Not thread-safe.
 */
final class SqliteDatabase implements AutoCloseable {
  interface RowParser<T> {
    T parse(ResultSet row) throws SQLException, IOException;
  }

  private static final int CACHE_KIBIBYTES = 8 << 10;
  private static final int MAX_IDLE_LOG_BYTES = 8 << 20;
  private static final int ROWS_PER_INSERT = 50;

  private final Path file;
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  /** Whether the log could not be trimmed. It takes many times the space of the rows in it. */
  private boolean isTrimDue;

  /** Whether the log on the disk can end with a commit that has failed. */
  private boolean hasCommitInDoubt;

  private Runnable readCheck = () -> {};
  private @Nullable HiddenNodes hiddenNodes;

  SqliteDatabase(Path file) {
    this(file, "WAL");
  }

  private SqliteDatabase(Path file, String journalMode) {
    this.file = file;
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(0);
    config.setGetGeneratedKeys(false);
    try {
      connection = config.createConnection("jdbc:sqlite:" + file.toUri());
    } catch (SQLException e) {
      throw createException(e);
    }
    try {
      // The lock is held until close, and the operating system releases it after a crash.
      setPragma("locking_mode = EXCLUSIVE");
      setPragma("journal_mode = " + journalMode);
      setPragma("synchronous = FULL");
      // On macOS, a plain fsync leaves the data in the drive's volatile cache.
      setPragma("fullfsync = ON");
      setPragma("cache_size = -" + CACHE_KIBIBYTES);
      setPragma("journal_size_limit = " + MAX_IDLE_LOG_BYTES);
    } catch (StoreException e) {
      close();
      throw e;
    }
  }

  /** Opens a new file without a log. The caller deletes it unless its transaction commits. */
  static SqliteDatabase createUnlogged(Path file) {
    return new SqliteDatabase(file, "OFF");
  }

  /**
   * SQLite reports a failed read as damage. {@code check} throws if the disk fails for now, so that
   * no repair discards intact rows.
   */
  void setReadCheck(Runnable check) {
    readCheck = check;
  }

  /** Moves the committed pages of the log into the database, and frees the log's disk space. */
  void trimLog() {
    setPragma("wal_checkpoint(TRUNCATE)");
    isTrimDue = false;
    hasCommitInDoubt = false;
  }

  /** Rewrites the file without its free space, and empties the log. */
  void purgeFile() {
    try {
      update("VACUUM");
    } finally {
      trimLog();
    }
    // SQLite does not sync the truncation. It holds no lock on this file, which a close would drop.
    Path log = file.resolveSibling(file.getFileName() + "-wal");
    if (!Files.notExists(log)) {
      StoreFiles.syncFile(log, StandardOpenOption.WRITE);
    }
  }

  boolean hasCommitInDoubt() {
    return hasCommitInDoubt;
  }

  void setPragma(String assignment) {
    try (PreparedStatement statement = connection.prepareStatement("PRAGMA " + assignment)) {
      statement.execute();
    } catch (SQLException e) {
      throw createException(e);
    }
  }

  void runTransaction(Runnable body) {
    if (isTrimDue) {
      trimLog();
    }
    update("BEGIN IMMEDIATE");
    try {
      body.run();
      commitTransaction();
    } catch (RuntimeException | Error e) {
      try {
        update("ROLLBACK");
      } catch (StoreException rollbackFailure) {
        // SQLite has already rolled back after some errors, such as a full disk.
        e.addSuppressed(rollbackFailure);
      }
      try {
        // The log keeps the size that the transaction gave it, until a later commit resets it.
        trimLog();
      } catch (StoreException trimFailure) {
        isTrimDue = trimFailure.getKind() == StoreException.Kind.NO_SPACE;
        e.addSuppressed(trimFailure);
        tryOverwriteFailedCommit(e);
      }
      throw e;
    }
  }

  private void commitTransaction() {
    try {
      update("COMMIT");
      hasCommitInDoubt = false;
    } catch (StoreException e) {
      // SQLITE_FULL reports a write that has left the commit incomplete.
      hasCommitInDoubt |=
          !(e.getCause() instanceof SQLiteException cause
              && cause.getResultCode() == SQLiteErrorCode.SQLITE_FULL);
      throw e;
    }
  }

  /**
   * A commit whose sync has failed is in the log, and the next open would apply it. A write that
   * changes nothing takes its place there, even if its own sync fails.
   */
  private void tryOverwriteFailedCommit(Throwable failure) {
    try {
      setPragma("user_version = " + query("PRAGMA user_version", row -> row.getInt(1)).get(0));
      hasCommitInDoubt = false;
    } catch (StoreException e) {
      failure.addSuppressed(e);
    }
  }

  void update(String sql, @Nullable Object... parameters) {
    try {
      bind(sql, parameters).executeUpdate();
    } catch (SQLException e) {
      throw discardStatement(sql, e);
    }
  }

  <T> void updateAll(String sql, List<T> rows, Function<T, @Nullable Object[]> toParameters) {
    if (rows.isEmpty()) {
      return;
    }
    try {
      for (T row : rows) {
        bind(sql, toParameters.apply(row)).addBatch();
      }
      prepare(sql).executeBatch();
    } catch (SQLException e) {
      throw discardStatement(sql, e);
    }
  }

  /**
   * As {@link #updateAll}, for an insert that is {@code prefix} followed by {@code rowTemplate}. A
   * statement with many rows opens the table and its indexes once for all of them.
   */
  <T> void insertAll(
      String prefix,
      String rowTemplate,
      List<T> rows,
      Function<T, @Nullable Object[]> toParameters) {
    List<List<T>> groups = new ArrayList<>();
    int index = 0;
    for (; index + ROWS_PER_INSERT <= rows.size(); index += ROWS_PER_INSERT) {
      groups.add(rows.subList(index, index + ROWS_PER_INSERT));
    }
    updateAll(
        prefix + String.join(",", Collections.nCopies(ROWS_PER_INSERT, rowTemplate)),
        groups,
        group -> {
          List<@Nullable Object> parameters = new ArrayList<>();
          group.forEach(row -> Collections.addAll(parameters, toParameters.apply(row)));
          return parameters.toArray();
        });
    updateAll(prefix + rowTemplate, rows.subList(index, rows.size()), toParameters);
  }

  <T> List<T> query(String sql, RowParser<T> parser, Object... parameters) {
    try (ResultSet rows = bind(sql, parameters).executeQuery()) {
      List<T> results = new ArrayList<>();
      while (rows.next()) {
        results.add(parser.parse(rows));
      }
      return results;
    } catch (SQLException | IOException e) {
      throw discardStatement(sql, e);
    }
  }

  <T> @Nullable T queryFirst(String sql, RowParser<T> parser, Object... parameters) {
    List<T> results = query(sql, parser, parameters);
    return results.isEmpty() ? null : results.get(0);
  }

  /** As {@link #queryFirst}, but it returns null if a row or a page on its path is damaged. */
  <T> @Nullable T queryFirstIntact(String sql, RowParser<T> parser, Object... parameters) {
    List<T> results = queryIntact(sql, parser, parameters);
    return results == null || results.isEmpty() ? null : results.get(0);
  }

  /** As {@link #query}, but it returns null if the query meets damage. */
  <T> @Nullable List<T> queryIntact(String sql, RowParser<T> parser, Object... parameters) {
    return readIntact(() -> query(sql, parser, parameters));
  }

  /** Reads all pages of {@code table} and its indexes, and returns whether they are consistent. */
  boolean isIntact(String table) {
    String sql = "PRAGMA integrity_check(" + table + ")";
    return readIntact(() -> "ok".equals(queryFirst(sql, row -> row.getString(1))) ? table : null)
        != null;
  }

  /** The first call on this connection reads all pages of the table {@code nodes}. */
  HiddenNodes getHiddenNodes() {
    if (hiddenNodes == null) {
      hiddenNodes = HiddenNodes.find(this);
    }
    return hiddenNodes;
  }

  /** Returns null if {@code read} meets damage or returns null, twice, on a disk that works. */
  private <T> @Nullable T readIntact(Supplier<@Nullable T> read) {
    for (int attempt = 0; attempt < 2; attempt++) {
      try {
        T result = read.get();
        if (result != null) {
          return result;
        }
      } catch (StoreException e) {
        if (e.getKind() != StoreException.Kind.DAMAGED) {
          throw e;
        }
      }
      readCheck.run();
    }
    return null;
  }

  /**
   * Removes {@code tables} from the schema and runs {@code createTables}, in one transaction. DROP
   * TABLE and DELETE would fail on a damaged page. Only a VACUUM frees the former pages.
   */
  void replaceTables(List<String> tables, Runnable createTables) {
    setPragma("writable_schema = ON");
    try {
      runTransaction(
          () -> {
            tables.forEach(table -> update("DELETE FROM sqlite_schema WHERE tbl_name = ?", table));
            setPragma("writable_schema = RESET");
            createTables.run();
          });
    } finally {
      setPragma("writable_schema = RESET");
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw createException(e);
    }
  }

  private PreparedStatement bind(String sql, @Nullable Object[] parameters) throws SQLException {
    PreparedStatement statement = prepare(sql);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  private PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /** The driver finalizes a statement after most errors, so the cached one is unusable. */
  private StoreException discardStatement(String sql, Exception cause) {
    PreparedStatement statement = statements.remove(sql);
    try {
      if (statement != null) {
        statement.close();
      }
    } catch (SQLException closeFailure) {
      cause.addSuppressed(closeFailure);
    }
    return createException(cause);
  }

  private StoreException createException(Exception cause) {
    boolean isLocked =
        cause instanceof SQLException e && e.getErrorCode() == SQLiteErrorCode.SQLITE_BUSY.code;
    String problem =
        isLocked ? "is already open in another process or Device" : "failed: " + cause.getMessage();
    return new StoreException(classifyFailure(cause), "store " + file + " " + problem, cause);
  }

  private static StoreException.Kind classifyFailure(Exception cause) {
    if (!(cause instanceof SQLiteException e)) {
      // A row parser throws IOException.
      return cause instanceof IOException ? StoreException.Kind.DAMAGED : StoreException.Kind.OTHER;
    }
    if (e.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_READ
        || e.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_CORRUPTFS) {
      return StoreException.Kind.DAMAGED;
    }
    return switch (SQLiteErrorCode.getErrorCode(e.getErrorCode())) {
      case SQLITE_CORRUPT, SQLITE_NOTADB -> StoreException.Kind.DAMAGED;
      // An exceeded disk quota, and a lack of space that only a sync reports, are I/O errors.
      case SQLITE_FULL, SQLITE_IOERR, SQLITE_CANTOPEN -> StoreException.Kind.NO_SPACE;
      default -> StoreException.Kind.OTHER;
    };
  }

  /** A damaged header can also declare an unknown format, or one that SQLite may only read. */
  static boolean canBeHeaderDamage(StoreException failure) {
    return failure.getKind() == StoreException.Kind.DAMAGED
        || (failure.getCause() instanceof SQLiteException e
            && (e.getResultCode() == SQLiteErrorCode.SQLITE_ERROR
                || e.getResultCode() == SQLiteErrorCode.SQLITE_READONLY));
  }
}
