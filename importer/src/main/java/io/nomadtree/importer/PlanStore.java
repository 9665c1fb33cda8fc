package io.nomadtree.importer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.runtime.NativeLibraries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteJDBCLoader;

/**
 * The plan of one run, in temporary SQLite tables, so that memory does not grow with the input.
 * SQLite unlinks their file on creation: nothing outlives the process. Only {@link #takeBatch} is
 * thread-safe.
 */
final class PlanStore implements AutoCloseable {
  private static final String LIBRARY_DIRECTORY_PROPERTY = "org.sqlite.tmpdir";

  private static final String SCHEMA =
      """
      PRAGMA temp_store = FILE;
      PRAGMA temp.page_size = 16384;
      PRAGMA temp.journal_mode = OFF;
      PRAGMA temp.cache_size = -65536;
      CREATE TEMP TABLE nodes (scope, name, id, draft, depth, hash,
        PRIMARY KEY (scope, name)) WITHOUT ROWID;
      CREATE TEMP TABLE deferred (id, draft, field, type, key, pinned, pinned_at, location, is_late);
      CREATE TEMP TABLE deferred_rows (type, key, table_index, rule_index, cells, location, blocked);
      CREATE INDEX rows_by_parent ON deferred_rows (type, key);
      CREATE INDEX rows_by_state ON deferred_rows (blocked);
      CREATE TEMP TABLE batches (wave, batch UNIQUE, location, content, PRIMARY KEY (wave, batch));
      BEGIN
      """;

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final int maxBufferedNodeCount;

  /** The keys that are not in the table. */
  private final Map<NodeKey, PlannedNode> bufferedNodes = new HashMap<>();

  /** The keys that are in the table, or null while it is empty. */
  private @Nullable Cache<NodeKey, PlannedNode> storedNodes;

  private boolean hasDeferredRows;

  /** Keys go to the table only when there are more than {@code maxBufferedNodeCount}. */
  PlanStore(int maxBufferedNodeCount) throws SQLException {
    this.maxBufferedNodeCount = maxBufferedNodeCount;
    loadSqlite();
    connection = DriverManager.getConnection("jdbc:sqlite::memory:");
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(SCHEMA);
    }
  }

  private static synchronized void loadSqlite() {
    if (System.getProperty(LIBRARY_DIRECTORY_PROPERTY) == null) {
      NativeLibraries.loadLibrary(
          "SQLite",
          directory -> {
            System.setProperty(LIBRARY_DIRECTORY_PROPERTY, directory);
            SQLiteJDBCLoader.initialize();
          });
    }
  }

  @Nullable PlannedNode findNode(NodeKey key) {
    PlannedNode node = bufferedNodes.get(key);
    return node != null || storedNodes == null ? node : storedNodes.get(key, this::loadNode);
  }

  void addNode(NodeKey key, PlannedNode node) {
    bufferedNodes.put(key, node);
    if (bufferedNodes.size() > maxBufferedNodeCount) {
      bufferedNodes.forEach(this::storeNode);
      bufferedNodes.clear();
      if (storedNodes == null) {
        storedNodes =
            Caffeine.newBuilder().maximumSize(maxBufferedNodeCount).executor(Runnable::run).build();
      }
    }
  }

  private void storeNode(NodeKey key, PlannedNode node) {
    update(
        "INSERT INTO nodes VALUES (?, ?, ?, ?, ?, ?)",
        key.type(),
        key.value(),
        node.existingId().toByteArray(),
        node.index(),
        node.depth(),
        node.contentHash());
  }

  void addDeferredReference(DeferredReference deferred) {
    NodeContent.KeyReference reference = deferred.reference();
    update(
        "INSERT INTO deferred VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
        deferred.source().existingId().toByteArray(),
        deferred.source().index(),
        reference.field(),
        reference.target().type(),
        reference.target().value(),
        reference.pinned(),
        reference.pinnedTimestamp(),
        deferred.location(),
        deferred.isLate());
  }

  void forEachDeferredReference(Consumer<DeferredReference> action) {
    try (ResultSet rows = prepare("SELECT * FROM deferred ORDER BY rowid").executeQuery()) {
      while (rows.next()) {
        NodeKey target = new NodeKey(rows.getString("type"), rows.getString("key"));
        action.accept(
            new DeferredReference(
                readNode(rows, 0, 0),
                new NodeContent.KeyReference(
                    rows.getString("field"),
                    target,
                    rows.getBoolean("pinned"),
                    rows.getLong("pinned_at")),
                rows.getString("location"),
                rows.getBoolean("is_late")));
      }
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  void addDeferredRow(DeferredRow row) {
    hasDeferredRows = true;
    Node.Builder cells = Node.newBuilder();
    row.cells().forEach((column, value) -> cells.addFields(NodeContent.createField(column, value)));
    update(
        "INSERT INTO deferred_rows VALUES (?, ?, ?, ?, ?, ?, TRUE)",
        row.parent().type(),
        row.parent().value(),
        row.tableIndex(),
        row.ruleIndex(),
        cells.build().toByteArray(),
        row.location());
  }

  void unblockDeferredRows(NodeKey parent) {
    if (hasDeferredRows) {
      update(
          "UPDATE deferred_rows SET blocked = FALSE WHERE type = ? AND key = ?",
          parent.type(),
          parent.value());
    }
  }

  /** Removes and returns the first unblocked row, or else the first blocked one, or else null. */
  @Nullable DeferredRow takeDeferredRow() {
    String sql =
        """
        DELETE FROM deferred_rows
        WHERE rowid = (SELECT rowid FROM deferred_rows ORDER BY blocked, rowid LIMIT 1)
        RETURNING *
        """;
    try (ResultSet rows = prepare(sql).executeQuery()) {
      return rows.next()
          ? new DeferredRow(
              new NodeKey(rows.getString("type"), rows.getString("key")),
              rows.getInt("table_index"),
              rows.getInt("rule_index"),
              Node.parseFrom(rows.getBytes("cells")).getFieldsList().stream()
                  .collect(Collectors.toMap(Field::getName, Field::getValue)),
              rows.getString("location"))
          : null;
    } catch (SQLException | IOException e) {
      throw createFailure(e);
    }
  }

  void addBatch(int wave, long batchIndex, StoredBatch batch) {
    update(
        "INSERT INTO batches VALUES (?, ?, ?, ?)",
        wave,
        batchIndex,
        batch.location(),
        batch.transaction().toByteArray());
  }

  /** Removes and returns the first batch of {@code wave}, or returns null if it has no more. */
  synchronized @Nullable StoredBatch takeBatch(int wave) throws IOException {
    String sql =
        """
        DELETE FROM batches
        WHERE rowid = (SELECT rowid FROM batches WHERE wave = ? ORDER BY batch LIMIT 1)
        RETURNING location, content
        """;
    try (ResultSet rows = prepare(sql, wave).executeQuery()) {
      return rows.next()
          ? new StoredBatch(rows.getString(1), Transaction.parseFrom(rows.getBytes(2)))
          : null;
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private @Nullable PlannedNode loadNode(NodeKey key) {
    String sql = "SELECT * FROM nodes WHERE scope = ? AND name = ?";
    try (ResultSet rows = prepare(sql, key.type(), key.value()).executeQuery()) {
      return rows.next() ? readNode(rows, rows.getInt("depth"), rows.getLong("hash")) : null;
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  private static PlannedNode readNode(ResultSet rows, int depth, long hash) throws SQLException {
    NodeId id = NodeId.read(ByteBuffer.wrap(rows.getBytes("id")));
    return new PlannedNode(id, rows.getLong("draft"), depth, hash);
  }

  /** Returns the number of rows that changed. */
  int update(String sql, Object... parameters) {
    try {
      return prepare(sql, parameters).executeUpdate();
    } catch (SQLException e) {
      throw createFailure(e);
    }
  }

  /** Returns the first row of a query, or null. */
  <T> @Nullable T findRow(String sql, RowReader<T> reader, Object... parameters) {
    try (ResultSet rows = prepare(sql, parameters).executeQuery()) {
      return rows.next() ? reader.readRow(rows) : null;
    } catch (SQLException | IOException e) {
      throw createFailure(e);
    }
  }

  /** {@code action} must not run the same {@code sql}. */
  <T> void forEachRow(String sql, RowReader<T> reader, Consumer<T> action, Object... parameters) {
    try (ResultSet rows = prepare(sql, parameters).executeQuery()) {
      while (rows.next()) {
        action.accept(reader.readRow(rows));
      }
    } catch (SQLException | IOException e) {
      throw createFailure(e);
    }
  }

  private PreparedStatement prepare(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  private static IllegalStateException createFailure(Exception cause) {
    return new IllegalStateException(
        "the temporary file in SQLITE_TMPDIR or TMPDIR failed: " + cause.getMessage(), cause);
  }

  /** Converts the current row of a result. */
  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException, IOException;
  }

  /**
   * A reference of the row at {@code location}. It becomes a {@link DraftStore.Link} once all keys
   * are defined.
   */
  record DeferredReference(
      PlannedNode source, NodeContent.KeyReference reference, String location, boolean isLate) {}

  /** A row whose entry {@code ruleIndex} of "nodes" needs a {@code parent} that was not defined. */
  record DeferredRow(
      NodeKey parent, int tableIndex, int ruleIndex, Map<String, Value> cells, String location) {}

  /** A transaction without its base, and the location of its first row. */
  record StoredBatch(String location, Transaction transaction) {}
}
