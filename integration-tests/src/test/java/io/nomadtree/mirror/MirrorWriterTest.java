package io.nomadtree.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.integration.mirror.PostgresServer;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The mirror's side of a real PostgreSQL, without a cluster. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class MirrorWriterTest {
  private static final String MAPPING =
      "{'tables':{'orders':{'path':'/{account}/*','columns':{'note':'text','count':'numeric'}}}}";

  @TempDir private static Path databaseDirectory;
  private static PostgresServer postgres;
  private static DatabaseAddress address;
  private static Mapping mapping;

  @BeforeAll
  static void startPostgres() throws Exception {
    postgres = new PostgresServer(databaseDirectory);
    address = new DatabaseAddress(postgres.getUrl(), "nomadtree");
    mapping = Mapping.parseDocument(Json.parse(encodeJson(MAPPING)));
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    postgres.kill();
  }

  @Test
  void writesWideRowsInBatchesOfBoundedSize() throws Exception {
    String note = "n".repeat(1 << 20);
    int rowCount = 2 * Changes.MAX_BATCH_BYTES / note.length() + 1;
    try (Database database = new Database(address, _ -> {})) {
      Changes changes = createTables(database);
      for (int index = 0; index < rowCount; index++) {
        changes.createNode(
            new Changes.Position("id" + index, "acme", null, List.of("acme", "order")),
            Json.createObject().put("note", note));
      }

      assertThat(queryText(database, "count(*) >= " + (rowCount - 1))).isEqualTo("t");

      for (int index = 0; index < rowCount; index++) {
        changes.writeField(
            "id" + index,
            List.of("acme", "order"),
            new Row.FieldWrite(OperationKind.ADD, "count", IntNode.valueOf(1)));
      }
      changes.flush();

      assertThat(queryText(database, "sum(count * length(note))"))
          .isEqualTo(Long.toString((long) rowCount * note.length()));
    }
  }

  @Test
  void followsMovesBetweenWhichAnErasureHasRewrittenAName(@TempDir Path directory)
      throws Exception {
    String move =
        "{'timestamp':'%s','effects':[{'op':'move','node':'order','previousPath':'%s','path':'%s'}]}";
    String page =
        "{'cursor':'3','hasMore':false,'clusterId':'1','epoch':'1','events':[%s,%s]}"
            .formatted(
                move.formatted("1", "/west/4711", "/ann/4711"),
                move.formatted("2", "/(ann)/4711", "/zenith/4711"));
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/v1/nodes",
        exchange -> {
          String parent = exchange.getRequestURI().getQuery().contains("at=1") ? "ann" : "zenith";
          String reply =
              "{'timestamp':'2','nodes':[{'id':'order','parent':'%s','name':'4711','fields':{}}]}"
                  .formatted(parent);
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(encodeJson(reply));
          exchange.close();
        });
    node.start();
    List<String> urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    JsonClient client = new JsonClient(new ClusterEndpoint(urls, tokenFile, null));
    try (Database database = new Database(address, _ -> {})) {
      Changes changes = createTables(database);
      EventApplier applier =
          new EventApplier(mapping, changes, new SubtreeCopier(client, mapping, changes));

      for (FeedPage.Event event :
          FeedPage.parse(new ByteArrayInputStream(encodeJson(page)), _ -> {}).events()) {
        applier.applyEvent(event);
      }
      applier.finishBatch();

      assertThat(queryText(database, "string_agg(account, ',')")).isEqualTo("zenith");
    } finally {
      node.stop(0);
    }
  }

  @Test
  void continuesTablesInAnEncodingThatLacksACharacter() throws Exception {
    postgres.queryRows("CREATE DATABASE western ENCODING 'WIN1252' TEMPLATE template0");
    String url = postgres.getUrl().replaceFirst("postgres$", "western");
    try (Database database = new Database(new DatabaseAddress(url, "public"), _ -> {})) {
      Schema schema = new Schema(database);
      assertThatThrownBy(() -> schema.createOwnTables(mapping)).hasMessageContaining("WIN1252");
      // Release 0.4.0 has created its tables in any encoding.
      schema.createNodeTable(database.getLinksTable(), "id text, parent_id text");
      schema.ensureSourceValuesTable();
      Changes changes = createMappedTables(database);

      changes.createNode(
          new Changes.Position("id", "parent", "\u0141ukasz", List.of("acme", "\u0141ukasz")),
          Json.createObject().put("note", "\u0141").put("count", 1));
      changes.flush();

      assertThat(queryText(database, "concat_ws('|', node_name, note, count, source_values)"))
          .isEqualTo("?ukasz|1|{\"note\":\"\\u0141\"}");
    }
  }

  @Test
  void keepsAValueThatAnIndexOnTheSourceValuesRejects() throws Exception {
    String text =
        new Random(1)
            .ints(10_000, 'a', 'z')
            .mapToObj(Character::toString)
            .collect(joining("", "z", ""));
    List<String> names = List.of("acme", "order");
    try (Database database = new Database(address, _ -> {})) {
      Changes changes = createTables(database);
      database.execute("CREATE INDEX ON nomadtree.orders (note)");
      database.execute("CREATE INDEX ON nomadtree.orders ((source_values ->> 'note'))");
      String row = "concat_ws('|', note, count, source_values)";
      changes.createNode(
          new Changes.Position("id", "acme", null, names),
          Json.createObject().put("note", text).put("count", 1));
      changes.flush();
      assertThat(queryText(database, row)).isEqualTo("1");

      Row.FieldWrite maximum = new Row.FieldWrite(OperationKind.MAX, "note", TextNode.valueOf("b"));
      changes.writeField("id", names, maximum);
      changes.writeField(
          "id", names, new Row.FieldWrite(OperationKind.ADD, "count", IntNode.valueOf(1)));
      changes.flush();
      assertThat(queryText(database, row)).isEqualTo("2");

      changes.writeField(
          "id", names, new Row.FieldWrite(OperationKind.SET, "note", TextNode.valueOf("a")));
      changes.flush();
      changes.writeField("id", names, maximum);
      changes.flush();
      assertThat(queryText(database, row)).isEqualTo("b|2");

      changes.writeField(
          "id", names, new Row.FieldWrite(OperationKind.SET, "note", TextNode.valueOf(text)));
      changes.flush();
      String hasValue = "EXISTS (SELECT FROM nomadtree.nomadtree_source_values)";
      assertThat(database.evaluateCondition(hasValue)).isTrue();
      RowWriter writer = new RowWriter(database, mapping, (_, column) -> column, (_, _) -> {});
      writer.ensureLinks(Map.of("acme", "root"));
      writer.deleteSubtrees(Set.of("acme"));
      assertThat(database.evaluateCondition(hasValue)).isFalse();
    }
  }

  @Test
  void escalatesTheLockTimeoutOnlyIfTheQueriesOverlap() throws Exception {
    postgres.queryRows("CREATE SCHEMA overlap; CREATE TABLE overlap.items (id text)");
    try (Database database =
            new Database(new DatabaseAddress(postgres.getUrl(), "overlap"), _ -> {});
        Connection first = postgres.openConnection();
        Connection second = postgres.openConnection()) {
      AlterationTimeout timeout = new AlterationTimeout(database, List.of("overlap.items"));
      Duration initial = timeout.getDuration();
      beginQuery(first);
      timeout.recordFailure();
      beginQuery(second);
      timeout.recordFailure();
      assertThat(timeout.getDuration()).isEqualTo(initial);

      first.commit();
      timeout.recordFailure();
      assertThat(timeout.getDuration()).isEqualTo(initial.multipliedBy(2));
    }
  }

  @Test
  void altersATableWhoseQueriesAlwaysOverlap() throws Exception {
    postgres.queryRows("CREATE SCHEMA busy; CREATE TABLE busy.items AS SELECT 1 AS id");
    AtomicBoolean isAltered = new AtomicBoolean();
    try (ExecutorService readers = Executors.newFixedThreadPool(10);
        Database database = new Database(new DatabaseAddress(postgres.getUrl(), "busy"), _ -> {})) {
      // A new query starts every 0.2 s, and runs for 0.7 s.
      Future<?> starter =
          readers.submit(
              () -> {
                while (!isAltered.get()) {
                  var _ =
                      readers.submit(
                          () -> postgres.queryRows("SELECT pg_sleep(0.7) FROM busy.items"));
                  postgres.queryRows("SELECT pg_sleep(0.2)");
                }
                return null;
              });
      try {
        while (postgres
            .queryRows("SELECT 1 FROM pg_locks WHERE relation = 'busy.items'::regclass")
            .isEmpty()) {
          Thread.sleep(20);
        }
        database.alterTables(
            List.of("busy.items"), List.of("ALTER TABLE busy.items ADD note text"));
        database.commit();
      } finally {
        isAltered.set(true);
      }
      starter.get();
    }

    assertThat(postgres.queryRows("SELECT count(note) FROM busy.items")).containsExactly("0");
  }

  @Test
  void standbyFindsTheStateOfAFirstCopyThatItHasWaitedFor() throws Exception {
    DatabaseAddress shared = new DatabaseAddress(postgres.getUrl(), "standby");
    postgres.queryRows("CREATE SCHEMA standby");
    try (Database first = new Database(shared, _ -> {});
        Database second = new Database(shared, _ -> {})) {
      Schema writer = new Schema(first);
      assertThat(writer.hasOtherWriter()).isFalse();
      assertThat(writer.lockState()).isNull();
      writer.createOwnTables(mapping);
      Schema standby = new Schema(second);
      assertThat(standby.hasOtherWriter()).isFalse();
      FutureTask<Schema.State> state = new FutureTask<>(standby::lockState);
      Thread.startVirtualThread(state);
      while (postgres.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(20);
      }

      Schema.State copied = new Schema.State(mapping.getDocument(), "1", "1", "1", "1");
      writer.commitState(copied, null);

      assertThat(state.get()).isEqualTo(copied);
    }
  }

  private static void beginQuery(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT FROM overlap.items");
    }
  }

  @Test
  void abortsACallThatGetsNoAnswerAndEndsItsTransaction() throws Exception {
    try (Connection connection = address.openConnection();
        Statement statement = connection.createStatement();
        ConnectionWatchdog watchdog =
            new ConnectionWatchdog(address, connection, Duration.ofMillis(50))) {
      connection.setAutoCommit(false);
      statement.execute(watchdog.addTags("SELECT pg_advisory_xact_lock(1)"));

      // PostgreSQL knows nothing of this call, as if the network had lost it.
      watchdog.runStatements(
          () -> {
            while (!connection.isClosed()) {
              postgres.queryRows("SELECT pg_sleep(0.05)");
            }
          });

      assertThatThrownBy(connection::commit)
          .matches(failure -> Database.isTransient((SQLException) failure));
    }
    postgres.queryRows("SELECT pg_advisory_xact_lock(1)");
  }

  @Test
  void keepsACallThatWaitsForALock() throws Exception {
    try (Connection holder = postgres.openConnection();
        Statement holderStatement = holder.createStatement();
        Connection connection = address.openConnection();
        Statement statement = connection.createStatement();
        ConnectionWatchdog watchdog =
            new ConnectionWatchdog(address, connection, Duration.ofDays(1))) {
      holderStatement.execute("SELECT pg_advisory_lock(2)");
      String statements = watchdog.addTags("SET jit = off; SELECT pg_advisory_xact_lock(2)");
      FutureTask<Boolean> call =
          new FutureTask<>(() -> watchdog.runCall(() -> statement.execute(statements)));
      Thread.startVirtualThread(call);
      while (postgres.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(20);
      }

      watchdog.checkCall();
      holderStatement.execute("SELECT pg_advisory_unlock(2)");

      call.get();
      assertThat(connection.isClosed()).isFalse();
    }
  }

  /** The tests commit nothing. */
  private static Changes createTables(Database database) throws Exception {
    new Schema(database).createOwnTables(mapping);
    return createMappedTables(database);
  }

  private static Changes createMappedTables(Database database) throws SQLException {
    new TableReplacement(database, List.of(), mapping.getTables()).clearTables();
    return new Changes(
        mapping, new RowWriter(database, mapping, (_, column) -> column, (_, _) -> {}));
  }

  private static String queryText(Database database, String expression) throws SQLException {
    String query = "SELECT %s FROM %s".formatted(expression, database.qualifyName("orders"));
    return database.queryRows(query, List.of()).getFirst()[0];
  }

  private static byte[] encodeJson(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
