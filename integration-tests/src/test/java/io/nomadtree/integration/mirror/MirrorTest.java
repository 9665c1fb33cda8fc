package io.nomadtree.integration.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.cli.Main;
import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.simulator.deterministic.RandomTransactions;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code nomadtree mirror} between a cluster and a real PostgreSQL. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class MirrorTest {
  private static final int SEED_COUNT = Integer.getInteger("nomadtree.mirrorSeedCount", 8);
  private static final LocalClusterOptions LAYOUT =
      LocalClusterOptions.createDefault().withNodeCount(1).withShardCount(2).withBasePort(0);
  private static final String COLUMNS = "'columns':{'x':'text','count':'numeric'}";
  private static final String WHOLE_TREE =
      "'every':{'path':'/{top}/**',%1$s},'third':{'path':'/{top}/*/*',%1$s},'named':{'path':'/{top}/b/*',%1$s}"
          .formatted(COLUMNS);

  /** The nodes of the first level, and most of the third, have only links. */
  private static final String LEVELS_WITH_GAPS =
      "'second':{'path':'/{top}/*',%1$s},'named':{'path':'/{top}/b/*',%1$s},'fourth':{'path':'/{top}/*/*/*',%1$s}"
          .formatted(COLUMNS);

  @TempDir private static Path databaseDirectory;
  private static PostgresServer postgres;

  @TempDir private Path directory;
  private final List<Process> processes = new ArrayList<>();
  private Path clusterDirectory;
  private LocalCluster cluster;
  private Device office;

  @BeforeAll
  static void startPostgres() throws Exception {
    postgres = new PostgresServer(databaseDirectory);
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    postgres.kill();
  }

  @BeforeEach
  void startCluster() throws Exception {
    postgres.queryRows("DROP SCHEMA IF EXISTS nomadtree, part, gaps CASCADE");
    startCluster("cluster", ClusterOrigin.EMPTY);
    office = openDevice();
  }

  @AfterEach
  void stopProcesses() throws Exception {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    office.close();
    cluster.close();
  }

  @Test
  void equalsTheTreeAfterRandomTransactions() throws Exception {
    Path wholeTree = writeMapping(WHOLE_TREE);
    Path levelsWithGaps = writeMapping(LEVELS_WITH_GAPS);
    Path subtree = writeMapping("'below':{'path':'/a/b/{top}/**',%s}".formatted(COLUMNS));
    Principal reader = new Principal("reader", false, List.of("/a/b"), List.of(), List.of());
    Path tokenFile = directory.resolve("reader.token");
    Files.writeString(tokenFile, cluster.getTokenIssuer().issueToken(reader, Duration.ofHours(1)));
    int rowCount = 0;
    int fourthLevelCount = 0;
    try (Device rep = openDevice()) {
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        RandomTransactions transactions = new RandomTransactions(new Random(seed));
        commit(tx -> tx.snapshot().getChildren(NodeId.ROOT).forEach(top -> tx.delete(top.id())));
        commit(transactions::populate);
        for (int round = 0; round < 3; round++) {
          runTransactions(transactions, rep);
          runMirror(wholeTree).assertSuccess();
          runMirror(subtree, "--schema", "part", "--token-file", tokenFile).assertSuccess();
          runMirror(levelsWithGaps, "--schema", "gaps").assertSuccess();

          rowCount += assertTablesEqualTree();
          fourthLevelCount += assertLevelsWithGapsEqualTree();
          assertThat(readRows("part.below"))
              .as("seed %d", seed)
              .containsExactlyInAnyOrderElementsOf(
                  readTree()
                      .listRows(
                          3,
                          names ->
                              names.size() > 2 && names.subList(0, 2).equals(List.of("a", "b"))));
        }
      }
    }
    assertThat(rowCount).isGreaterThan(10 * SEED_COUNT);
    assertThat(fourthLevelCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void keepsAChildThatTakesThePathOfItsMergedParent() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(
        tx ->
            tx.insert(
                tx.insert(tx.insert(NodeId.ROOT, "a", Map.of()), "b", Map.of()),
                "b",
                Map.of("x", 1)));
    runMirror(mapping).assertSuccess();

    commit(tx -> tx.mergeWithChildren(tx.resolve("/a/b"), tx.resolve("/a")));
    runMirror(mapping).assertSuccess();

    assertThat(assertTablesEqualTree()).isEqualTo(2);
  }

  @Test
  void followsThroughKillsOfEitherSideAndOfItself() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    RandomTransactions transactions = new RandomTransactions(new Random(1));
    commit(transactions::populate);
    Process mirror = startMirror(mapping);
    waitUntilMirrored();
    startMirror(mapping);
    waitUntil(() -> readLog().contains("waiting for the other mirror"));

    try (Device rep = openDevice()) {
      runTransactions(transactions, rep);
      mirror.destroyForcibly().waitFor();
      runTransactions(transactions, rep);
      waitUntilMirrored();

      runTransactions(transactions, rep);
      postgres.kill();
      runTransactions(transactions, rep);
      postgres.start();
      waitUntilMirrored();

      runTransactions(transactions, rep);
      cluster.killNode(1);
      cluster.startNode(1);
      runTransactions(transactions, rep);
      waitUntilMirrored();
    }

    assertTablesEqualTree();
    assertThat(readLog()).containsOnlyOnce("copying a snapshot");
  }

  @Test
  void appliesNothingTwiceAfterAnotherMirrorHasTakenOver() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.insert(NodeId.ROOT, "acme", Map.of("count", 0)));
    Process paused = startMirror(mapping);
    waitUntilMirrored();
    waitUntil(
        () -> {
          sendSignal("CONT", paused);
          sendSignal("STOP", paused);
          // The other threads run until the main thread has been scheduled and takes the signal.
          Path status = Path.of("/proc/%d/status".formatted(paused.pid()));
          waitUntil(() -> !Files.exists(status) || Files.readString(status).contains("State:\tT"));
          return postgres
              .queryRows(
                  "SELECT state FROM pg_stat_activity WHERE application_name = 'nomadtree mirror'")
              .equals(List.of("idle"));
        });
    postgres.queryRows("UPDATE nomadtree.nomadtree_mirror SET updated_at = '2000-01-01'");
    commit(tx -> tx.add(tx.resolve("/acme"), "count", 100));
    runMirror(mapping).assertSuccess();

    sendSignal("CONT", paused);
    waitUntilMirrored();

    assertThat(postgres.queryRows("SELECT count FROM nomadtree.every WHERE node_name = 'acme'"))
        .containsExactly("100");
  }

  @Test
  void neverTakesOverFromAMirrorOfTheFormerRelease() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    runMirror(mapping).assertSuccess();
    postgres.queryRows("UPDATE nomadtree.nomadtree_mirror SET updated_at = '2000-01-01'");

    try (Connection former = postgres.openConnection();
        Statement statement = former.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(hashtext('\"nomadtree\".\"nomadtree_mirror\"'))");
      startMirror(mapping);
      commit(tx -> tx.insert(NodeId.ROOT, "acme", Map.of()));
      waitUntil(
          () ->
              readLog().contains("waiting for the other mirror")
                  || !readRows("nomadtree.every").isEmpty());

      assertThat(readRows("nomadtree.every")).isEmpty();
    }

    waitUntilMirrored();
  }

  private static void sendSignal(String name, Process process) throws Exception {
    String command = "kill -%s %d".formatted(name, process.pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  @Test
  void continuesTheTablesOfTheFormerRelease() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.insert(NodeId.ROOT, "acme", Map.of("count", 1)));
    runMirror(mapping).assertSuccess();
    postgres.queryRows("ALTER TABLE nomadtree.nomadtree_mirror DROP cluster_id");
    commit(tx -> tx.add(tx.resolve("/acme"), "count", 1));

    assertThat(runMirror(mapping).assertSuccess()).doesNotContain("copying a snapshot");

    assertTablesEqualTree();
    assertThat(postgres.queryRows("SELECT cluster_id FROM nomadtree.nomadtree_mirror"))
        .containsExactly(
            new JsonClient(cluster.getEndpoint())
                .get("/v1/feed", Map.of())
                .get("clusterId")
                .asText());
  }

  @Test
  void continuesTheTablesOfTheFormerReleaseAfterAllTheirNodesAreDeleted() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.insert(NodeId.ROOT, "deleted", Map.of()));
    runMirror(mapping).assertSuccess();
    postgres.queryRows("ALTER TABLE nomadtree.nomadtree_mirror DROP cluster_id");
    commit(tx -> tx.delete(tx.resolve("/deleted")));

    assertThat(runMirror(mapping).assertSuccess()).doesNotContain("copying a snapshot");

    assertThat(readRows("nomadtree.every")).isEmpty();
  }

  @Test
  void refusesAClusterThatSharesOnlyAnEnsuredNodeWithTheTablesOfTheFormerRelease()
      throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.ensure(NodeId.ROOT, "shared"));
    runMirror(mapping).assertSuccess();
    postgres.queryRows("ALTER TABLE nomadtree.nomadtree_mirror DROP cluster_id");
    postgres.queryRows(
        "INSERT INTO nomadtree.every (id) VALUES ('00000000000000005f3366feee7b884700000001')");

    runMirror(mapping).assertFailure(1, "lacks the mirrored nodes");
  }

  @Test
  void copiesAgainAfterARestoreHasLostCommits() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.insert(NodeId.ROOT, "kept", Map.of("count", 1)));
    Path backup = directory.resolve("backup");
    CommandResult.runCommand("backup", backup, "--cluster", clusterDirectory).assertSuccess();
    commit(tx -> tx.add(tx.resolve("/kept"), "count", 10));
    commit(tx -> tx.insert(NodeId.ROOT, "lost", Map.of()));
    runMirror(mapping).assertSuccess();
    cluster.close();
    startCluster("restored", new ClusterOrigin(true, clusterDirectory));
    CommandResult.runCommand("restore", backup, "--cluster", clusterDirectory).assertSuccess();

    assertThat(runMirror(mapping).assertSuccess()).contains("a restore of the cluster has lost");

    assertThat(postgres.queryRows("SELECT node_name, count FROM nomadtree.every"))
        .containsExactly("kept|1");
  }

  @Test
  void followsErasuresThatHaveRewrittenTheEventsItLacks() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(
        tx -> {
          tx.insert(NodeId.ROOT, "kept", Map.of("x", "secret", "count", 1));
          tx.insert(
              tx.insert(tx.insert(NodeId.ROOT, "secret", Map.of()), "b", Map.of()),
              "old",
              Map.of());
        });
    runMirror(mapping).assertSuccess();
    commit(
        tx -> {
          tx.add(tx.resolve("/kept"), "count", 1);
          tx.insert(tx.resolve("/secret/b"), "new", Map.of("x", "secret"));
          tx.move(tx.resolve("/secret/b/old"), tx.resolve("/kept"));
        });
    JsonClient api = new JsonClient(cluster.getEndpoint());
    CommandResult.runCommand("erase", "/secret", "--reason", "1", "--cluster", clusterDirectory)
        .assertSuccess();
    CommandResult.runCommand(
            "erase", "/kept", "--fields", "x,count", "--reason", "2", "--cluster", clusterDirectory)
        .assertSuccess();
    while (api.get("/v1/feed", Map.of()).toString().contains("secret")) {
      Thread.sleep(50);
    }

    runMirror(mapping).assertSuccess();

    assertThat(assertTablesEqualTree()).isEqualTo(2);
    assertThat(postgres.queryRows("SELECT every::text FROM nomadtree.every"))
        .noneMatch(row -> row.contains("secret"));
  }

  @Test
  void followsTheErasureOfANameInItsOwnPath() throws Exception {
    Path mapping = writeMapping("'account':{'path':'/secret/**',%s}".formatted(COLUMNS));
    commit(tx -> tx.insert(NodeId.ROOT, "secret", Map.of("x", "erased")));
    runMirror(mapping).assertSuccess();
    CommandResult.runCommand("erase", "/secret", "--reason", "1", "--cluster", clusterDirectory)
        .assertSuccess();
    JsonClient api = new JsonClient(cluster.getEndpoint());
    while (api.get("/v1/feed", Map.of()).toString().contains("secret")) {
      Thread.sleep(50);
    }
    commit(tx -> tx.insert(NodeId.ROOT, "secret", Map.of("x", "new")));

    runMirror(mapping).assertSuccess();

    assertThat(postgres.queryRows("SELECT x FROM nomadtree.account")).containsExactly("new");
  }

  @Test
  void followsAnErasureWhoseRemovalARestoreHasLost() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.insert(NodeId.ROOT, "kept", Map.of("x", "secret", "count", 1)));
    runMirror(mapping).assertSuccess();
    Path backup = directory.resolve("backup");
    CommandResult.runCommand("backup", backup, "--cluster", clusterDirectory).assertSuccess();
    CommandResult.runCommand(
            "erase", "/kept", "--fields", "x", "--reason", "1", "--cluster", clusterDirectory)
        .assertSuccess();
    Path erasures =
        Files.writeString(
            directory.resolve("erasures.json"),
            CommandResult.runCommand("erasures", "export", "--cluster", clusterDirectory).output());
    cluster.close();
    startCluster("restored", new ClusterOrigin(true, clusterDirectory));
    CommandResult.runCommand(
            "restore", backup, "--erasures", erasures, "--cluster", clusterDirectory)
        .assertSuccess();

    runMirror(mapping).assertSuccess();

    assertThat(postgres.queryRows("SELECT x, count FROM nomadtree.every"))
        .containsExactly("null|1");
    assertThat(runMirror(mapping).assertSuccess()).doesNotContain("copying a snapshot");
  }

  @Test
  void refusesAnotherCluster() throws Exception {
    Path mapping = writeMapping(WHOLE_TREE);
    commit(tx -> tx.insert(NodeId.ROOT, "first", Map.of()));
    runMirror(mapping).assertSuccess();
    cluster.close();
    office.close();
    startCluster("other", ClusterOrigin.EMPTY);
    office = openDevice();
    commit(tx -> tx.insert(NodeId.ROOT, "second", Map.of()));

    runMirror(mapping).assertFailure(1, "but this is cluster");
    // The cursor of a restored cluster would otherwise start a new copy.
    postgres.queryRows("UPDATE nomadtree.nomadtree_mirror SET cursor = 'f' || substr(cursor, 2)");
    runMirror(mapping).assertFailure(1, "but this is cluster");
    postgres.queryRows("ALTER TABLE nomadtree.nomadtree_mirror DROP cluster_id");
    runMirror(mapping).assertFailure(1, "lacks the mirrored nodes");
    runMirror(mapping, "--recopy").assertSuccess();

    assertThat(postgres.queryRows("SELECT node_name FROM nomadtree.every"))
        .containsExactly("second");
  }

  @Test
  void keepsValuesThatTheirColumnsCannotHold() throws Exception {
    Path mapping =
        writeMapping(
            """
            'items':{'path':'/*','columns':{'note':'text','count':'bigint','day':'date','isOpen':'boolean',
              'seen':{'field':'last visit','type':'timestamptz'}}}
            """);
    String note = "'); DROP TABLE items; --\t\\N\r\n\\.\n\"\u00e9\uD83D\uDE00";
    commit(
        tx -> {
          tx.insert(
              NodeId.ROOT,
              "good",
              Map.of(
                  "note",
                  note,
                  "count",
                  1,
                  "day",
                  "2027-01-07",
                  "isOpen",
                  true,
                  "last visit",
                  "2027-01-07T09:00:00+01:00"));
          tx.insert(
              NodeId.ROOT,
              "odd",
              Map.of(
                  "note",
                  "a\u0000",
                  "count",
                  new BigDecimal("1.5"),
                  "day",
                  "2027-02-30",
                  "isOpen",
                  2,
                  "last visit",
                  "soon"));
        });
    assertThat(runMirror(mapping).assertSuccess())
        .contains("field \"day\" has a value that is no date");
    commit(
        tx -> {
          tx.add(tx.resolve("/odd"), "count", new BigDecimal("0.5"));
          tx.add(tx.resolve("/good"), "count", 2);
          // It is an earlier instant, but a greater text.
          tx.max(tx.resolve("/good"), "last visit", "2027-01-07T10:00:00+05:00");
          tx.max(tx.resolve("/odd"), "day", "2027-02-28");
        });

    runMirror(mapping).assertSuccess();

    assertThat(
            postgres.queryRows(
                """
                SELECT note, count, day, "isOpen", seen AT TIME ZONE 'UTC', source_values
                FROM nomadtree.items ORDER BY node_name
                """))
        .containsExactly(
            note + "|3|2027-01-07|t|2027-01-07 05:00:00|{\"seen\":\"2027-01-07T10:00:00+05:00\"}",
            "a\ufffd|2|null|null|null|{\"note\":{\"base64\":\"YQA=\"},\"day\":\"2027-02-30\",\"isOpen\":2,\"seen\":\"soon\"}");
  }

  @Test
  void continuesPastValuesThatPostgresRejects() throws Exception {
    Path mapping =
        writeMapping("'items':{'path':'/*','columns':{'url':'text','note':'text','day':'date'}}");
    byte[] randomBytes = new byte[3000];
    new Random(1).nextBytes(randomBytes);
    String longText = HexFormat.of().formatHex(randomBytes);
    commit(tx -> tx.insert(NodeId.ROOT, "edited", Map.of("url", "short")));
    runMirror(mapping).assertSuccess();
    postgres.queryRows("CREATE INDEX ON nomadtree.items (url)");
    commit(
        tx -> {
          tx.set(tx.resolve("/edited"), "url", longText);
          tx.insert(NodeId.ROOT, "long", Map.of("url", longText, "note", longText + "."));
          tx.insert(NodeId.ROOT, "signed", Map.of("url", "short", "day", "+002027-01-07"));
        });
    String query =
        "SELECT node_name, length(url), length(note), length(source_values ->> 'url'), source_values ->> 'day' FROM nomadtree.items";

    for (Object[] options : new Object[][] {{}, {"--recopy"}}) {
      assertThat(runMirror(mapping, options).assertSuccess()).contains("items.url is NULL there");

      assertThat(postgres.queryRows(query))
          .containsExactlyInAnyOrder(
              "edited|null|null|6000|null",
              "long|null|6001|6000|null",
              "signed|5|null|null|+002027-01-07");
    }
  }

  @Test
  void upgradesTablesForAPublicationAndForQueriesOfTheirSourceValues() throws Exception {
    Path mapping = writeMapping("'items':{'path':'/*','columns':{'x':'text','count':'numeric'}}");
    commit(tx -> tx.insert(NodeId.ROOT, "acme", Map.of("x", "a\u0000b", "count", "many")));
    String query = "SELECT x, source_values ->> 'count' FROM nomadtree.items";
    try {
      runMirror(mapping).assertSuccess();
      postgres.queryRows(
          "UPDATE nomadtree.items SET source_values = '{\"x\":\"a\\u0000b\",\"count\":\"many\"}'");
      postgres.queryRows(
          "ALTER TABLE nomadtree.nomadtree_mirror DROP cluster_id, REPLICA IDENTITY DEFAULT");
      postgres.queryRows("CREATE PUBLICATION warehouse FOR ALL TABLES");

      assertThat(runMirror(mapping).assertSuccess()).doesNotContain("copying a snapshot");
      assertThat(postgres.queryRows(query)).containsExactly("a\ufffdb|many");

      // It is greater than the value, but less than its cell.
      commit(tx -> tx.max(tx.resolve("/acme"), "x", "aa"));
      runMirror(mapping).assertSuccess();
      runMirror(mapping, "--schema", "part").assertSuccess();
      assertThat(postgres.queryRows(query)).containsExactly("aa|many");
    } finally {
      postgres.queryRows("DROP PUBLICATION IF EXISTS warehouse");
    }
  }

  @Test
  void recopyWithAnotherMappingAdmitsReadersAndKeepsViews() throws Exception {
    commit(tx -> tx.insert(NodeId.ROOT, "acme", Map.of("x", "7", "count", 1, "phone", "110")));
    runMirror(
            writeMapping(
                "'items':{'path':'/*','columns':{'x':'text','count':'numeric','fax':'text'}},'old':{'path':'/*'}"))
        .assertSuccess();
    postgres.queryRows("CREATE VIEW nomadtree.report AS SELECT sum(count) FROM nomadtree.items");
    postgres.queryRows("CREATE INDEX by_count ON nomadtree.items (count)");
    commit(tx -> tx.add(tx.resolve("/acme"), "count", 1));
    runMirror(writeMapping("'items':{'path':'/*'}"), "--recopy")
        .assertFailure(1, "view nomadtree.report");
    Path mapping =
        writeMapping(
            "'items':{'path':'/*','columns':{'x':'bigint','count':'numeric','phone':'text'}},'added':{'path':'/*'}");
    FutureTask<CommandResult> recopy = new FutureTask<>(() -> runMirror(mapping, "--recopy"));

    try (Connection holder = postgres.openConnection();
        Statement statement = holder.createStatement()) {
      statement.execute("BEGIN; LOCK nomadtree.nomadtree_links IN SHARE MODE");
      Thread.ofPlatform().start(recopy);
      String waiters =
          "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'nomadtree.nomadtree_links'::regclass";
      while (postgres.queryRows(waiters).isEmpty() && !recopy.isDone()) {
        Thread.sleep(20);
      }

      assertThat(
              postgres.queryRows(
                  "SELECT x, sum FROM nomadtree.items, nomadtree.report, nomadtree.old"))
          .containsExactly("7|1");
    }
    recopy.get().assertSuccess();

    assertThat(
            postgres.queryRows(
                """
                SELECT x + 1, phone, sum, to_regclass('nomadtree.old'), to_regclass('nomadtree.by_count')
                FROM nomadtree.items, nomadtree.report, nomadtree.added
                """))
        .containsExactly("8|110|2|null|nomadtree.by_count");
    assertThat(postgres.queryRows("SELECT json_object_keys(to_json(items)) FROM nomadtree.items"))
        .containsExactlyInAnyOrder(
            "id", "parent_id", "node_name", "x", "count", "phone", "source_values");
    assertThat(runMirror(mapping).assertSuccess()).doesNotContain("copying a snapshot");
  }

  @Test
  void rejectsBadInputAndKeepsItsTables() throws Exception {
    commit(tx -> tx.insert(NodeId.ROOT, "kept", Map.of("x", "1")));
    Path mapping = writeMapping(WHOLE_TREE);
    runMirror(mapping).assertSuccess();
    postgres.queryRows("CREATE TABLE nomadtree.reports (id int)");
    Map<String, String> messagesByTables =
        Map.of(
            "", "names no table",
            "'t':{'path':'/*'", "line 1",
            "'t':{'path':'/a{b}'}", "only as a whole name",
            "'t':{'path':'/*','columns':{'x':'money'}}",
                "table \"t\": column \"x\" has type \"money\"",
            "'t':{'path':'/{x}','columns':{'x_id':'text'}}", "two columns \"x_id\"",
            "'t; --':{'path':'/*'}", "letters, digits",
            "'t':{'path':'/*'}", "another mapping; use --recopy");
    for (Map.Entry<String, String> entry : messagesByTables.entrySet()) {
      runMirror(writeMapping(entry.getKey())).assertFailure(1, entry.getValue());
    }
    runMirror(writeMapping("'reports':{'path':'/*'}"), "--recopy")
        .assertFailure(1, "already exists");
    CommandResult badUrl =
        CommandResult.runCommand(
            "mirror",
            "--mapping",
            mapping,
            "--to",
            "mysql://me:secret@127.0.0.1/db",
            "--cluster",
            clusterDirectory);
    badUrl.assertFailure(1, "must have the form postgresql://");
    assertThat(badUrl.errorOutput()).doesNotContain("secret");
    assertTablesEqualTree();

    runMirror(writeMapping("'t':{'path':'/*','columns':{'x':'bigint'}}"), "--recopy")
        .assertSuccess();

    assertThat(postgres.queryRows("SELECT x + 1, to_regclass('nomadtree.every') FROM nomadtree.t"))
        .containsExactly("2|null");
  }

  private void startCluster(String name, ClusterOrigin origin) throws IOException {
    clusterDirectory = directory.resolve(name);
    cluster = LocalCluster.start(clusterDirectory, LAYOUT, origin.withArchive(null));
  }

  private Device openDevice() throws IOException {
    Device device =
        Device.open(
            new MemoryStore(),
            ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken()));
    device.subscribe("/");
    sync(device);
    return device;
  }

  private static void sync(Device device) {
    assertThat(device.sync(Duration.ofSeconds(60)).isComplete()).isTrue();
  }

  private void commit(Consumer<TransactionBuilder> body) {
    sync(office);
    office.transact(body.andThen(tx -> tx.add(NodeId.ROOT, "commitCount", 1)));
    sync(office);
  }

  /** Both devices work on one base, so some of their transactions are refused or forwarded. */
  private void runTransactions(RandomTransactions transactions, Device rep) {
    for (int round = 0; round < 2; round++) {
      sync(office);
      sync(rep);
      for (int i = 0; i < 8; i++) {
        transactions.transact(office);
        transactions.transact(rep);
      }
    }
    sync(office);
    sync(rep);
  }

  private Path writeMapping(String tables) throws IOException {
    Path file = Files.createTempFile(directory, "mapping", ".json");
    return Files.writeString(file, "{'tables':{%s}}".formatted(tables).replace('\'', '"'));
  }

  private Stream<Object> listArguments(Path mapping, Object... options) {
    return Stream.concat(
        Stream.of(
            "mirror",
            "--mapping",
            mapping,
            "--to",
            postgres.getUrl(),
            "--cluster",
            clusterDirectory),
        Stream.of(options));
  }

  private CommandResult runMirror(Path mapping, Object... options) {
    return CommandResult.runCommand(listArguments(mapping, options).toArray());
  }

  private Process startMirror(Path mapping) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Stream<Object> launcher =
        Stream.of(
            java,
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    Process process =
        new ProcessBuilder(
                Stream.concat(launcher, listArguments(mapping, "--follow"))
                    .map(Object::toString)
                    .toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("log"));
  }

  /** Commits a marker, and waits for it. */
  private void waitUntilMirrored() throws Exception {
    String name = "marker-" + System.nanoTime();
    commit(tx -> tx.insert(NodeId.ROOT, name, Map.of()));
    waitUntil(
        () ->
            postgres.queryRows("SELECT to_regclass('nomadtree.every') IS NOT NULL").contains("t")
                && postgres.queryRows("SELECT node_name FROM nomadtree.every").contains(name));
  }

  /** The test's timeout bounds the wait. */
  private void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      assertThat(processes.getLast().isAlive()).as("the mirror runs: %s", readLog()).isTrue();
      Thread.sleep(50);
    }
  }

  private ExpectedRows readTree() {
    return new ExpectedRows(
        office.getServer().readSubtree(ReadRequest.newBuilder().setPath("/").build()));
  }

  private static List<String> readRows(String table) throws SQLException {
    return postgres.queryRows(
        "SELECT id, parent_id, node_name, top, top_id, x, count FROM " + table);
  }

  /** Returns the number of rows. */
  private int assertTablesEqualTree() throws SQLException {
    ExpectedRows tree = readTree();
    List<String> allRows = tree.listRows(1, _ -> true);
    assertThat(readRows("nomadtree.every")).containsExactlyInAnyOrderElementsOf(allRows);
    assertThat(readRows("nomadtree.third"))
        .containsExactlyInAnyOrderElementsOf(tree.listRows(1, names -> names.size() == 3));
    assertThat(readRows("nomadtree.named"))
        .containsExactlyInAnyOrderElementsOf(
            tree.listRows(1, names -> names.size() == 3 && names.get(1).equals("b")));
    assertThat(postgres.queryRows("SELECT id FROM nomadtree.nomadtree_links"))
        .containsExactly(NodeId.ROOT.toString());
    return allRows.size();
  }

  /** Returns the number of rows of the fourth level. */
  private int assertLevelsWithGapsEqualTree() throws SQLException {
    ExpectedRows tree = readTree();
    Predicate<List<String>> isNamed = names -> names.size() == 3 && names.get(1).equals("b");
    List<String> fourthLevel = tree.listRows(1, names -> names.size() == 4);
    assertThat(readRows("gaps.second"))
        .containsExactlyInAnyOrderElementsOf(tree.listRows(1, names -> names.size() == 2));
    assertThat(readRows("gaps.named"))
        .containsExactlyInAnyOrderElementsOf(tree.listRows(1, isNamed));
    assertThat(readRows("gaps.fourth")).containsExactlyInAnyOrderElementsOf(fourthLevel);
    assertThat(
            postgres.queryRows(
                "SELECT id, parent_id FROM gaps.nomadtree_links WHERE parent_id IS NOT NULL"))
        .containsExactlyInAnyOrderElementsOf(
            tree
                .listRows(
                    1, names -> names.size() == 1 || (names.size() == 3 && !isNamed.test(names)))
                .stream()
                .map(row -> row.substring(0, row.indexOf('|', row.indexOf('|') + 1)))
                .toList());
    return fourthLevel.size();
  }
}
