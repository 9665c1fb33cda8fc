package io.nomadtree.mirror;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** One connection to PostgreSQL. Each parameter is an array of texts. Not thread-safe. */
final class Database implements AutoCloseable {
  static final String OWN_TABLE_PREFIX = "nomadtree_";

  /** Comparing bytes is several times as fast as comparing by a locale. */
  static final String ID_TYPE = "text COLLATE \"C\"";

  private static final String LOCK_TIMEOUT_STATE = "55P03";
  private static final String DEADLOCK_STATE = "40P01";

  /**
   * Lost connections, rollbacks, exhausted resources, shutdowns, a read-only standby, and the
   * timeouts of an idle transaction and of a lock.
   */
  private static final List<String> TRANSIENT_STATES =
      List.of("08", "40", "53", "57", "25006", "25P03", LOCK_TIMEOUT_STATE);

  /** Data exceptions, and exceeded limits such as that of an index's entry. */
  private static final List<String> REJECTION_STATES = List.of("22", "54");

  private static final Duration CALL_CHECK_INTERVAL = Duration.ofSeconds(30);

  interface Statements {
    void execute() throws SQLException;
  }

  private final Connection connection;
  private final String schema;
  private final Consumer<String> problemListener;
  private final ConnectionWatchdog watchdog;

  Database(DatabaseAddress address, Consumer<String> problemListener) throws SQLException {
    this.problemListener = problemListener;
    schema = address.getSchema();
    connection = address.openConnection();
    connection.setAutoCommit(false);
    watchdog = new ConnectionWatchdog(address, connection, CALL_CHECK_INTERVAL);
  }

  /** Returns whether a new connection can succeed where {@code failure} has occurred. */
  static boolean isTransient(SQLException failure) {
    return hasState(failure, TRANSIENT_STATES);
  }

  private static boolean hasState(SQLException failure, List<String> prefixes) {
    return prefixes.stream().anyMatch(String.valueOf(failure.getSQLState())::startsWith);
  }

  /** {@code name} has passed {@link Mapping#checkIdentifier}. */
  static String quote(String name) {
    return '"' + name + '"';
  }

  String getSchema() {
    return schema;
  }

  String qualifyName(String tableName) {
    return quote(schema) + "." + quote(tableName);
  }

  String getLinksTable() {
    return qualifyName(OWN_TABLE_PREFIX + "links");
  }

  /** It has the {@code source_values} that a user's index rejects in their row. */
  String getSourceValuesTable() {
    return qualifyName(OWN_TABLE_PREFIX + "source_values");
  }

  void execute(String statement) throws SQLException {
    execute(statement, List.of());
  }

  void execute(String statement, List<? extends Collection<? extends @Nullable String>> arrays)
      throws SQLException {
    try (PreparedStatement prepared = prepareStatement(statement, arrays)) {
      watchdog.runCall(prepared::execute);
    }
  }

  List<@Nullable String[]> queryRows(
      String query, List<? extends Collection<? extends @Nullable String>> arrays)
      throws SQLException {
    List<@Nullable String[]> rows = new ArrayList<>();
    try (PreparedStatement prepared = prepareStatement(query, arrays);
        ResultSet result = watchdog.runCall(prepared::executeQuery)) {
      int columnCount = result.getMetaData().getColumnCount();
      while (result.next()) {
        @Nullable String[] cells = new String[columnCount];
        for (int index = 0; index < columnCount; index++) {
          cells[index] = result.getString(index + 1);
        }
        rows.add(cells);
      }
    }
    return rows;
  }

  /**
   * Returns false, and undoes the {@code statements}, if PostgreSQL rejects one of their values.
   */
  boolean tryValues(Statements statements) throws SQLException {
    return tryStatements(statements, REJECTION_STATES);
  }

  /**
   * Runs {@code statements}, which exclude readers until the commit, once none uses their tables.
   * Those of {@code qualifiedTables} that do not exist are ignored.
   */
  void alterTables(Collection<String> qualifiedTables, List<String> statements)
      throws SQLException, InterruptedException {
    if (statements.isEmpty()) {
      return;
    }
    List<String> tables = new ArrayList<>();
    String query = "SELECT name FROM unnest(?) name WHERE to_regclass(name) IS NOT NULL";
    queryRows(query, List.of(qualifiedTables))
        .forEach(cells -> tables.add(Objects.requireNonNull(cells[0])));
    AlterationTimeout timeout = new AlterationTimeout(this, List.copyOf(tables));
    while (true) {
      String script =
          "SET LOCAL lock_timeout = %d; %s %s; SET LOCAL lock_timeout TO DEFAULT"
              .formatted(
                  timeout.getDuration().toMillis(),
                  tables.stream().map("LOCK %s;"::formatted).collect(Collectors.joining()),
                  String.join("; ", statements));
      if (tryStatements(() -> execute(script), List.of(LOCK_TIMEOUT_STATE, DEADLOCK_STATE))) {
        return;
      }
      problemListener.accept("waiting until no query uses the tables that it must alter");
      timeout.recordFailure();
      // A join that locks the tables in another order blocks each attempt.
      Collections.shuffle(tables);
      Thread.sleep(timeout.getDuration());
    }
  }

  private boolean tryStatements(Statements statements, List<String> failureStates)
      throws SQLException {
    execute("SAVEPOINT attempt");
    try {
      statements.execute();
    } catch (SQLException e) {
      if (!hasState(e, failureStates)) {
        throw e;
      }
      execute("ROLLBACK TO attempt; RELEASE attempt");
      return false;
    }
    execute("RELEASE attempt");
    return true;
  }

  /** Returns whether {@code condition} is true. */
  boolean evaluateCondition(String condition) throws SQLException {
    return Stream.of(queryRows("SELECT " + condition, List.of()).getFirst()).anyMatch("t"::equals);
  }

  /** The connection can do nothing else until the result is finished. */
  CopyWriter beginCopy(String qualifiedTable, List<String> columnNames) throws SQLException {
    String columns = columnNames.stream().map(Database::quote).collect(Collectors.joining(", "));
    String statement =
        watchdog.addTags("COPY %s (%s) FROM STDIN".formatted(qualifiedTable, columns));
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    return new CopyWriter(watchdog.runCall(() -> copies.copyIn(statement)), watchdog);
  }

  private PreparedStatement prepareStatement(
      String statement, List<? extends Collection<? extends @Nullable String>> arrays)
      throws SQLException {
    PreparedStatement prepared = connection.prepareStatement(watchdog.addTags(statement));
    for (int index = 0; index < arrays.size(); index++) {
      prepared.setArray(
          index + 1, connection.createArrayOf("text", arrays.get(index).toArray(new String[0])));
    }
    return prepared;
  }

  void commit() throws SQLException {
    watchdog.runStatements(connection::commit);
  }

  /** Rolls back what is not committed. */
  @Override
  public void close() throws SQLException {
    try (watchdog) {
      watchdog.runStatements(connection::close);
    }
  }
}
