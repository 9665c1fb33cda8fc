package io.nomadtree.mirror;

import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a mirror, and its one row of state, which changes in the transaction of the rows.
 */
record Schema(Database database) {
  private static final String STATE_TABLE = Database.OWN_TABLE_PREFIX + "mirror";
  private static final int SAMPLE_NODE_COUNT = 5;

  /** A following mirror renews its state every 15 s. */
  private static final int TAKEOVER_SECONDS = 60;

  /**
   * The rows equal the tree at {@code timestamp}, and the feed continues at {@code cursor}.
   *
   * @param clusterId null if release 0.4.0 has copied the snapshot, until this one has written
   * @param epoch that of the cluster when the snapshot was copied
   */
  record State(
      String mappingDocument,
      String cursor,
      String timestamp,
      @Nullable String clusterId,
      String epoch) {
    List<Table> parseTables() throws IOException {
      byte[] document = mappingDocument.getBytes(StandardCharsets.UTF_8);
      return Mapping.parseDocument(Json.parse(document)).getTables();
    }
  }

  /**
   * Returns whether another mirror keeps the tables current. That only saves work: a pooler can
   * give this lock to two mirrors, or keep it for one that has ended.
   */
  boolean hasOtherWriter() throws SQLException {
    // The server must notice a mirror whose machine has failed, or its transaction stays for hours.
    database.execute(
        "SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4");
    boolean hasWriter = !tryLockSession() && !canTakeOver();
    database.commit();
    return hasWriter;
  }

  /** Takes both locks of the session. The second shows that their holder compares the cursor. */
  private boolean tryLockSession() throws SQLException {
    boolean isLocked =
        database.evaluateCondition(
            "pg_try_advisory_lock(hashtext('%s'))".formatted(getStateTable()));
    if (isLocked) {
      database.execute("SELECT pg_advisory_lock(hashtext('%s'), 1)".formatted(getStateTable()));
    }
    return isLocked;
  }

  /**
   * Returns whether the holder of the session's locks is late, and would notice another writer. A
   * mirror of release 0.4.0 would apply the same events again, and has only the first lock.
   */
  private boolean canTakeOver() throws SQLException {
    return !database.evaluateCondition(
            "pg_try_advisory_xact_lock_shared(hashtext('%s'), 1)".formatted(getStateTable()))
        && !(hasStateTable()
            && database.evaluateCondition(
                "updated_at > clock_timestamp() - interval '%d s' FROM %s"
                    .formatted(TAKEOVER_SECONDS, getStateTable())));
  }

  /**
   * Begins a transaction that excludes those of all other mirrors, and returns the state in it.
   * That is null before the first copy has committed.
   */
  @Nullable State lockState() throws SQLException {
    database.execute(
        // A later snapshot than that of the first statement must show the former holder's commit.
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED;"
            // All statements go by keys, but the statistics of a growing table are outdated.
            + " SET LOCAL enable_seqscan = off; SET LOCAL jit = off;"
            + " SELECT pg_advisory_xact_lock(hashtext('%s'), 0)".formatted(getStateTable()));
    if (!hasStateTable()) {
      return null;
    }
    // Release 0.4.0 has created the table without cluster_id.
    @Nullable String[] cells =
        database
            .queryRows(
                "SELECT mapping, cursor, timestamp, to_json(state) ->> 'cluster_id', epoch FROM %s state"
                    .formatted(getStateTable()),
                List.of())
            .getFirst();
    return new State(
        Objects.requireNonNull(cells[0]),
        Objects.requireNonNull(cells[1]),
        Objects.requireNonNull(cells[2]),
        cells[3],
        Objects.requireNonNull(cells[4]));
  }

  /** After the wait for an advisory lock, to_regclass can answer from an outdated cache. */
  private boolean hasStateTable() throws SQLException {
    return database.evaluateCondition(
        "EXISTS (SELECT FROM pg_tables WHERE schemaname = '%s' AND tablename = '%s')"
            .formatted(database.getSchema(), STATE_TABLE));
  }

  /**
   * Gives the state table of release 0.4.0 today's form. Returns whether it has altered it, which
   * excludes readers until the commit.
   */
  boolean upgradeStateTable() throws SQLException, InterruptedException {
    String isCurrent =
        """
        EXISTS (SELECT FROM pg_class JOIN pg_attribute ON attrelid = oid
          WHERE oid = '%s'::regclass AND relreplident = 'f' AND attname = 'cluster_id')
        """
            .formatted(getStateTable());
    if (database.evaluateCondition(isCurrent)) {
      return false;
    }
    database.alterTables(
        List.of(getStateTable()),
        List.of(
            "ALTER TABLE %s ADD IF NOT EXISTS cluster_id text, REPLICA IDENTITY FULL"
                .formatted(getStateTable())));
    return true;
  }

  /** Commits the transaction. {@code commitTime} is null if it has applied no event. */
  void commitState(State state, @Nullable String commitTime) throws SQLException {
    database.execute(
        """
        UPDATE %s SET cursor = a[1], timestamp = a[2], cluster_id = a[3], epoch = a[4], mapping = a[6],
          updated_at = clock_timestamp(), last_commit_at = coalesce(a[5]::timestamptz, last_commit_at)
        FROM (SELECT ?) source (a)
        """
            .formatted(getStateTable()),
        List.of(
            Arrays.<@Nullable String>asList(
                state.cursor,
                state.timestamp,
                state.clusterId,
                state.epoch,
                commitTime,
                state.mappingDocument)));
    database.commit();
  }

  /** Creates the schema with the tables that no mapping names. */
  void createOwnTables(Mapping mapping) throws SQLException, IOException {
    String encoding = database.queryRows("SHOW server_encoding", List.of()).getFirst()[0];
    // SQL_ASCII stores the bytes of UTF-8 as they are.
    if (!"UTF8".equals(encoding) && !"SQL_ASCII".equals(encoding)) {
      throw new IOException(
          "the database has the encoding %s, which lacks most characters; expected UTF8"
              .formatted(encoding));
    }
    String schema = Database.quote(database.getSchema());
    // IF NOT EXISTS would need the right to create schemas even if it exists.
    if (database.evaluateCondition("to_regnamespace('%s') IS NULL".formatted(schema))) {
      database.execute("CREATE SCHEMA " + schema);
    }
    database.execute(
        """
        CREATE TABLE %s (mapping text NOT NULL, cursor text, timestamp text, epoch text,
          last_commit_at timestamptz, updated_at timestamptz, cluster_id text)
        """
            .formatted(getStateTable()));
    // A table without a key needs it for its updates once a publication has all tables.
    database.execute("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(getStateTable()));
    database.execute(
        "INSERT INTO %s (mapping) SELECT unnest(?)".formatted(getStateTable()),
        List.of(List.of(mapping.getDocument())));
    createNodeTable(
        database.getLinksTable(),
        "id %s, parent_id %s".formatted(Database.ID_TYPE, Database.ID_TYPE));
    ensureSourceValuesTable();
  }

  /** Release 0.4.0 has not created it. */
  void ensureSourceValuesTable() throws SQLException {
    String name = database.getSourceValuesTable();
    if (database.evaluateCondition("to_regclass('%s') IS NULL".formatted(name))) {
      database.execute(
          "CREATE TABLE %s (id %2$s, parent_id %2$s, table_name text, source_values json, PRIMARY KEY (id, table_name))"
              .formatted(name, Database.ID_TYPE));
      database.execute("CREATE INDEX ON %s (parent_id)".formatted(name));
    }
  }

  void createNodeTable(String name, String columns) throws SQLException {
    database.execute("CREATE TABLE %s (%s, PRIMARY KEY (id))".formatted(name, columns));
    database.execute("CREATE INDEX ON %s (parent_id)".formatted(name));
  }

  /** Returns the IDs of a few of the mirrored nodes. */
  List<String> listSampleIds(Mapping mapping) throws SQLException {
    String query =
        mapping.getTables().stream()
            .map(
                table ->
                    "(SELECT id FROM %s ORDER BY id DESC LIMIT %d)"
                        .formatted(database.qualifyName(table.name()), SAMPLE_NODE_COUNT))
            .collect(Collectors.joining(" UNION "));
    return database.queryRows(query, List.of()).stream()
        .map(cells -> Objects.requireNonNull(cells[0]))
        .toList();
  }

  private String getStateTable() {
    return database.qualifyName(STATE_TABLE);
  }
}
