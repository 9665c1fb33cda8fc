package io.nomadtree.integration.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.nomadtree.cli.Main;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.HistoryEvent;
import io.nomadtree.simulator.checker.HistoryFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SimulateCommandTest {
  private static final String STORM_WORKLOAD =
      """
      {"tree": {"territoryCount": 30, "accountsPerTerritory": 10, "productCount": 300,
                "stockedProductCount": 30, "initialStock": 100, "keyAccounts":
                  [{"repCount": 10, "orderCount": 20, "transactionShare": 0.3, "arrivalSeconds": 0}]},
       "fleet": {"deviceCount": 30, "sqliteDeviceCount": 2, "firstSyncDeviceCount": 2,
                 "processCount": 2, "links": [{"uploadKilobitsPerSecond": 10000,
                   "downloadKilobitsPerSecond": 10000, "dropProbability": 0.3, "weight": 1}]},
       "work": {"operationsPerDevice": 100, "contestedEditShare": 0.2},
       "backOffice": {"historyStepCount": 3, "clerkCount": 2,
         "history": {"onlineOrderCount": 30, "reassignedShare": 0.05},
         "overnight": {"repricedShare": 0.5, "soldOutShare": 0.1, "mergedShare": 0.03,
                       "archivedShare": 0.03, "creditHoldShare": 0.05},
         "storm": {"onlineOrderCount": 8, "repricedShare": 0.1, "reassignedShare": 0.02}},
       "storm": {"seconds": 4, "faults":
         [{"atSeconds": 1.5, "action": "kill", "target": "leader", "id": 1, "durationSeconds": 1}]}}
      """;
  private static final String UNEVEN_FLEET_WORKLOAD =
      """
      {"cluster": {"nodeCount": 1, "replicaCount": 1, "shardCount": 3},
       "tree": {"territoryCount": 10, "accountsPerTerritory": 10, "productCount": 200,
                "stockedProductCount": 30, "initialStock": 300, "keyAccounts":
                  [{"repCount": 5, "orderCount": 5, "transactionShare": 0.3, "arrivalSeconds": 0}]},
       "fleet": {"deviceCount": 20, "firstSyncDeviceCount": 1,
                 "restoredShare": 0.4, "concurrentResendShare": 0.4},
       "work": {"operationsPerDevice": 100, "operationCountSigma": 1, "mix": {"amendment": 8}},
       "backOffice": {"historyStepCount": 1, "clerkCount": 1,
         "overnight": {"repricedShare": 0.2, "reassignedShare": 0.05, "mergedShare": 0.03,
                       "archivedShare": 0.03, "creditHoldShare": 0.05}},
       "storm": {"seconds": 1, "morningCount": 2, "earlierStorms": [{"seconds": 1, "deviceShare": 1}]}}
      """;
  private static final String TINY_WORKLOAD =
      """
      {"tree": {"territoryCount": 4, "productCount": 100, "stockedProductCount": 0},
       "fleet": {"deviceCount": 4},
       "storm": {"seconds": 1, "readers": [{"count": 2, "kilobitsPerSecond": 0, "arrivalSeconds": 0}]}}
      """;

  private static final String SECOND_ROOT_WORKLOAD =
      """
      {"tree": {"root": "/second", "hasArchives": true, "hasRegions": true, "territoryCount": 4, "productCount": 100},
       "fleet": {"deviceCount": 4}, "storm": {"seconds": 1, "maxConcurrentSyncCount": 1,
         "defersReplies": true, "earlierStorms": [{"seconds": 1, "deviceShare": 0.5}]}}
      """;

  private static final String DELETE_AND_MERGE_WORKLOAD =
      """
      {"tree": {"root": "/run", "hasArchives": true, "territoryCount": 1, "accountsPerTerritory": 4,
                "productCount": 100, "warehouseCount": 1},
       "fleet": {"deviceCount": 1, "territoriesPerDevice": 1}, "storm": {"seconds": 1},
       "backOffice": {"overnight": {"archivedShare": 0.25, "mergedShare": 0.25}}}
      """;
  private static final String ARCHIVE_MAPPING =
      """
      {"tables": [{"file": "visits.csv", "columns": {"account": "text"}, "nodes": [{"parent": {"path":
        ["run", "territories", "territory-0", "account-0-{account}", "contact-of-account-0-{account}",
         "history", "archive"]}}]}]}
      """;

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void stormWithLeaderKillPassesTheCheckAndLeavesNoProcess() throws IOException {
    List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();
    Path workDirectory = directory.resolve("work");

    assertThat(simulate(STORM_WORKLOAD, "--work-dir=" + workDirectory))
        .as(output::toString)
        .isZero();

    JsonNode report = readReport();
    assertThat(report.get("violationCount").asInt(-1)).isZero();
    assertThat(report.at("/cohorts/all/deviceCount").asInt()).isEqualTo(32);
    assertThat(report.at("/faults/0/nodeId").asInt()).isPositive();
    assertThat(report.at("/audit/lowestStock").asInt(-1)).isZero();
    assertThat(report.at("/audit/hasExpectedRegions").asBoolean()).isTrue();
    assertThat(
            List.of(
                "/committedCount",
                "/refusedCount",
                "/syncsPerSecond",
                "/serverCpuSeconds",
                "/syncLatencyMillis/p50",
                "/cohorts/fault/deviceCount",
                "/cohorts/droppedLink/deviceCount",
                "/orders/fallbackCount",
                "/audit/failedOrdersInInboxCount",
                "/traffic/threeShardUploadShare",
                "/traffic/contestedEditShare",
                "/check/counts/snapshotReads",
                "/check/counts/replicas"))
        .allSatisfy(key -> assertThat(report.at(key).asDouble()).as(key).isPositive());
    assertThat(ProcessHandle.current().children()).isSubsetOf(earlierChildren);
    assertAuditReadsEveryNode(workDirectory);
  }

  private static void assertAuditReadsEveryNode(Path workDirectory) throws IOException {
    List<HistoryEvent> events = new ArrayList<>();
    for (String name : List.of("coordinator", "devices-0", "devices-1")) {
      HistoryFile.readEvents(workDirectory.resolve(name + ".history"), events::add);
    }
    assertThat(HistoryChecker.listUnreadNodes(events)).isEmpty();

    String territory = "/territories/territory-7";
    events.removeIf(event -> event.getRead().getRequest().getPath().equals(territory));
    assertThat(HistoryChecker.listUnreadNodes(events))
        .isNotEmpty()
        .allMatch(path -> path.startsWith(territory));
  }

  @Test
  void unevenFleetPassesTheCheckOverSeveralMornings() throws IOException {
    assertThat(simulate(UNEVEN_FLEET_WORKLOAD)).as(output::toString).isZero();

    JsonNode report = readReport();
    assertThat(report.at("/traffic/maxOperationCount").asInt()).isGreaterThan(200);
    assertThat(report.at("/cohorts/all/orders/pendingCount").asInt(-1)).isZero();
    assertThat(
            List.of(
                "/orders/amendmentCount",
                "/cohorts/restored/orders/committedCount",
                "/cohorts/concurrentResend/orders/committedCount",
                "/backOfficeCounts/overnight-3/pricesChanged"))
        .allSatisfy(key -> assertThat(report.at(key).asDouble()).as(key).isPositive());
  }

  @Test
  void remoteDeviceProcessJoinsRunOnGivenCluster() throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    String address = "127.0.0.1:" + findFreePort();
    String keyFile = Files.writeString(directory.resolve("join.key"), "secret\n").toString();
    String wrongKeyFile = Files.writeString(directory.resolve("wrong.key"), "other").toString();
    LocalClusterOptions options = LocalClusterOptions.createDefault().withNodeCount(1);
    try (LocalCluster _ = LocalCluster.start(clusterDirectory, options)) {
      String clusterOption = "--cluster=" + clusterDirectory;
      CompletableFuture<Integer> run =
          CompletableFuture.supplyAsync(
              () ->
                  simulate(
                      TINY_WORKLOAD,
                      clusterOption,
                      "--listen",
                      address,
                      "--join-key-file",
                      keyFile),
              Thread.ofVirtual()::start);
      while (!run.isDone() && !output.toString().contains("device processes to join")) {
        Thread.sleep(20);
      }

      assertThat(joinRun(address, wrongKeyFile)).isEqualTo(1);
      assertThat(output.toString()).contains("rejected the join key");
      assertThat(joinRun(address, keyFile)).as(output::toString).isZero();
      assertThat(run.get()).as(output::toString).isZero();
      assertThat(readReport().at("/cohorts/all/deviceCount").asInt()).isEqualTo(4);
      assertThat(readReport().at("/readers/startedCount").asInt()).isEqualTo(2);

      assertThat(simulate(TINY_WORKLOAD, clusterOption)).isEqualTo(1);
      assertThat(output.toString()).contains("the cluster's tree is not empty");

      Path hookLog = directory.resolve("hooks.log");
      Path syncLog = directory.resolve("syncs.csv");
      assertThat(
              simulate(
                  SECOND_ROOT_WORKLOAD,
                  clusterOption,
                  "--sync-log=" + syncLog,
                  "--after-load=echo loaded >> " + hookLog,
                  "--before-storm=echo ready >> " + hookLog,
                  "--after-storm=grep -c true " + syncLog + " >> " + hookLog))
          .as(output::toString)
          .isZero();
      assertThat(hookLog).hasContent("loaded\nready\n2\nready\n4");
      assertThat(Files.readAllLines(syncLog)).hasSize(1 + 4);
    }
  }

  /** The model lacks the imported rows, which make the account's delete unobserved. */
  @Test
  void deleteAndMergeOfAccountsWithImportedRowsPassTheCheck() throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    Files.writeString(directory.resolve("mapping.json"), ARCHIVE_MAPPING);
    Files.writeString(directory.resolve("visits.csv"), "account\n0\n1\n2\n3\n");
    String importCommand =
        "cd '%s' && '%s/bin/java' -cp '%s' %s import --cluster cluster --mapping mapping.json --into /run --parts ."
            .formatted(
                directory,
                System.getProperty("java.home"),
                System.getProperty("java.class.path"),
                Main.class.getName());
    LocalClusterOptions options = LocalClusterOptions.createDefault().withNodeCount(1);
    try (LocalCluster _ = LocalCluster.start(clusterDirectory, options)) {
      assertThat(
              simulate(
                  DELETE_AND_MERGE_WORKLOAD,
                  "--cluster=" + clusterDirectory,
                  "--after-load=" + importCommand))
          .as(output::toString)
          .isZero();
    }

    JsonNode report = readReport();
    assertThat(List.of("accountsArchived", "accountsMerged"))
        .allSatisfy(key -> assertThat(report.findPath(key).asInt()).as(key).isOne());
  }

  @Test
  void invalidWorkloadFailsWithoutReport() {
    assertThat(simulate("{\"storm\": {\"seconds\": 0}}")).isEqualTo(1);

    assertThat(output.toString()).contains("in storm, seconds is 0; expected at least 1");
    assertThat(directory.resolve("report.json")).doesNotExist();
  }

  private int simulate(String workload, String... options) {
    Path workloadFile = directory.resolve("workload.json");
    try {
      Files.writeString(workloadFile, workload);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    Stream<String> arguments =
        Stream.of(
            "simulate",
            "--workload=" + workloadFile,
            "--report=" + directory.resolve("report.json"));
    return execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }

  private int joinRun(String address, String keyFile) {
    return execute("simulate-devices", "--coordinator", address, "--join-key-file", keyFile);
  }

  private int execute(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  private JsonNode readReport() throws IOException {
    return new JsonMapper().readTree(directory.resolve("report.json").toFile());
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
