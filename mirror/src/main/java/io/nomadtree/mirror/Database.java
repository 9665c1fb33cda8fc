package io.nomadtree.mirror;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One connection to PostgreSQL. Each parameter is an array of texts. Not thread-safe. */
final class Database implements AutoCloseable {
  static final String OWN_TABLE_PREFIX = "nomadtree_";

  /** Comparing bytes is several times as fast as comparing by a locale. */
  static final String ID_TYPE = "text COLLATE \"C\"";

  /**
   * Lost connections, rollbacks, exhausted resources, shutdowns, a read-only standby, and the
   * timeouts of an idle transaction and of a lock.
   */
  private static final List<String> TRANSIENT_STATES =
      List.of("08", "40", "53", "57", "25006", "25P03", "55P03");

  private final Connection connection;
  private final String schema;

  Database(DatabaseAddress address) throws SQLException {
    schema = address.getSchema();
    connection = address.openConnection();
    connection.setAutoCommit(false);
  }

  /** Returns whether a new connection can succeed where {@code failure} has occurred. */
  static boolean isTransient(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    return TRANSIENT_STATES.stream().anyMatch(state::startsWith);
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

  void execute(String statement) throws SQLException {
    execute(statement, List.of());
  }

  void execute(String statement, List<? extends Collection<? extends @Nullable String>> arrays)
      throws SQLException {
    try (PreparedStatement prepared = prepareStatement(statement, arrays)) {
      prepared.execute();
    }
  }

  List<@Nullable String[]> queryRows(
      String query, List<? extends Collection<? extends @Nullable String>> arrays)
      throws SQLException {
    List<@Nullable String[]> rows = new ArrayList<>();
    try (PreparedStatement prepared = prepareStatement(query, arrays);
        ResultSet result = prepared.executeQuery()) {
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

  /** Returns whether {@code condition} is true. */
  boolean evaluateCondition(String condition) throws SQLException {
    return Stream.of(queryRows("SELECT " + condition, List.of()).getFirst()).anyMatch("t"::equals);
  }

  /** The connection can do nothing else until the result is finished. */
  CopyWriter beginCopy(String qualifiedTable, List<String> columnNames) throws SQLException {
    String columns = columnNames.stream().map(Database::quote).collect(Collectors.joining(", "));
    return new CopyWriter(
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY %s (%s) FROM STDIN".formatted(qualifiedTable, columns)));
  }

  private PreparedStatement prepareStatement(
      String statement, List<? extends Collection<? extends @Nullable String>> arrays)
      throws SQLException {
    PreparedStatement prepared = connection.prepareStatement(statement);
    for (int index = 0; index < arrays.size(); index++) {
      prepared.setArray(
          index + 1, connection.createArrayOf("text", arrays.get(index).toArray(new String[0])));
    }
    return prepared;
  }

  void commit() throws SQLException {
    connection.commit();
  }

  /** Rolls back what is not committed. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
