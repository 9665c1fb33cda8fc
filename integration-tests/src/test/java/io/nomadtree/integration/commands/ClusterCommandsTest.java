package io.nomadtree.integration.commands;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.nomadtree.cli.Main;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeConfiguration;
import io.nomadtree.server.node.NodeMain;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.storage.SharedMemoryMarker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cluster commands against real node processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterCommandsTest {
  @TempDir Path directory;

  @AfterEach
  void stopNodes() throws IOException {
    if (ClusterDirectory.containsCluster(directory)) {
      LocalCluster.open(directory).close();
    }
  }

  @Test
  void startsNodesThatOutliveTheCommandAndRestartsOnlyMissingOnes() throws Exception {
    assertThat(startInOwnProcess("--shards=2", "--base-port=0")).contains("All shards serve");
    JsonNode nodes = readNodes();
    assertThat(nodes.get(0).fieldNames())
        .toIterable()
        .containsExactly("id", "pid", "url", "dataDirectory");
    assertThat(runOnCluster("status").assertSuccess()).contains("LEADER", "LAG BY NODE");

    LocalCluster.open(directory).killNode(2);
    runOnCluster("start", "--nodes=5").assertFailure(1, "--nodes=5 differs");
    runOnCluster("start").assertSuccess();

    assertThat(readNodes().get(0)).isEqualTo(nodes.get(0));
    assertThat(readNodes().get(1).get("pid")).isNotEqualTo(nodes.get(1).get("pid"));
    JsonNode status = new ObjectMapper().readTree(runOnCluster("status", "--json").output());
    assertThat(status.get("shards")).hasSize(2);
    assertThat(status.get("nodes").findValuesAsText("id")).containsExactly("1", "2", "3");

    runOnCluster("stop").assertSuccess();
    assertThat(runOnCluster("status").assertFailure(1, "no node")).contains("Connection refused");
    runOnCluster("stop").assertSuccess();
  }

  @Test
  void keepsTheRandomPortsOfStoppedNodesUntilTheirDirectoryIsDeleted(@TempDir Path parent)
      throws Exception {
    Path stopped = parent.resolve("stopped");
    runCommand(
            "cluster", "start", "--data-dir", stopped, "--nodes=1", "--shards=1", "--base-port=0")
        .assertSuccess();
    List<Integer> ports = new ArrayList<>();
    try (var _ = LocalCluster.open(stopped)) {
      ClusterDirectory files = ClusterDirectory.open(stopped);
      ports.add(files.readFirstConfiguration().resolveMember().apiPort());
      ports.add(files.addNode(Ports.LOOPBACK_HOST, "", 0, null).resolveMember().apiPort());
    }

    for (int port : ports) {
      assertThat(startWithOnlyRandomPort(port)).contains("other clusters have reserved the ports");
    }
    DurableFiles.deleteRecursively(stopped);
    assertThat(startWithOnlyRandomPort(ports.getFirst())).contains("All shards serve");
  }

  @Test
  void servesOverTlsOnlyToAdministratorsThatTrustTheAuthority() throws IOException {
    runOnCluster("start", "--tls", "--shards=1", "--base-port=0").assertSuccess();
    ClusterEndpoint endpoint = LocalCluster.open(directory).getEndpoint();
    String url = endpoint.urls().getFirst();
    Path repToken = directory.resolve("rep.token");
    runCommand(
            "token",
            "issue",
            "--cluster",
            directory,
            "--subject=a",
            "--write=/",
            "--output",
            repToken)
        .assertSuccess();

    assertThat(runOnCluster("status").assertSuccess()).contains("https://127.0.0.1");
    assertThat(runCommand("cluster", "status", "--url", url, "--token-file", repToken).output())
        .contains("certification path");
    assertThat(runOnCluster("status", "--token-file=" + repToken).assertFailure(1, "no node"))
        .contains("administrator");
  }

  @Test
  void growsSplitsAndDrainsOverTls() throws Exception {
    runOnCluster("start", "--tls", "--shards=1", "--base-port=0").assertSuccess();
    runOnCluster("drain", "--node=1").assertFailure(1, "add a node first");
    runOnCluster("drain", "--node=9").assertFailure(1, "node_id=9 must be from 1 to 3");
    runOnCluster("add-node", "--zone=a b").assertFailure(1, "zone \"a b\"");
    runOnCluster("split", "--shard=2").assertFailure(1, "shard_id=2 must be from 1 to 1");
    runOnCluster("configure", "--replicas=5").assertFailure(1, "at most the 3 active nodes");

    assertThat(runOnCluster("configure", "--replace-after=1h").assertSuccess())
        .contains("--replicas=3", "--replace-after=3600s");
    assertThat(
            runCommand("cluster", "upgrade", "finalize", "--data-dir=" + directory).assertSuccess())
        .contains("Cluster version 1 is active.");
    assertThat(
            runCommand("cluster", "upgrade", "status", "--data-dir=" + directory).assertSuccess())
        .contains("Node 3 supports version 1.");
    assertThat(runOnCluster("split", "--shard=1").assertSuccess()).contains("Shard 2 now has");
    assertThat(runOnCluster("add-node", "--zone=east").assertSuccess()).contains("node 4: https");
    assertThat(runOnCluster("drain", "--node=1").assertSuccess()).contains("Node 1 is removed");

    assertThat(readNodes().findValuesAsText("id")).containsExactly("2", "3", "4");
    runOnCluster("stop").assertSuccess();
    runOnCluster("start").assertSuccess();
    assertThat(runOnCluster("status").assertSuccess())
        .contains("east", "(metadata)", "8000000000000000");

    Path file = directory.resolve("elsewhere/node.json");
    Process joined =
        startProcess(
            List.of(
                "server",
                "--join=" + directory,
                "--host=localhost",
                "--base-port=" + Ports.findFreeBasePort(1),
                "--config=" + file));
    try {
      LocalCluster.open(directory)
          .getClient()
          .awaitStatus(
              status ->
                  !joined.isAlive()
                      || (status.hasNodeIn(5, ClusterNode.State.ACTIVE)
                          // The other nodes' answers alone can be healthy before node 5 listens.
                          && status.listGroups().stream()
                              .flatMap(shard -> shard.replicas().stream())
                              .anyMatch(replica -> replica.nodeId() == 5)
                          && status.isSettled()
                          && status.isHealthy()));
      if (!joined.isAlive()) {
        fail(new String(joined.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
      }
      assertThat(runOnCluster("status").output()).contains("https://localhost", " 5:");
    } finally {
      joined.destroyForcibly().waitFor();
      SharedMemoryMarker.delete(
          ClusterDirectory.open(directory).readFirstConfiguration().cluster().formatMarkerName(5));
    }
  }

  @Test
  void namesTheNodeThatAnEmptyReplicaWaitsFor() throws Exception {
    runOnCluster("start", "--shards=1", "--base-port=0").assertSuccess();
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.stop();
    Files.move(cluster.getDataDirectory(2), directory.resolve("lost-disk"));
    cluster.startNode(1);
    cluster.startNode(2);

    // The class timeout fails the test if the status never names the one missing node.
    String status;
    do {
      status = runOnCluster("status").assertFailure(1, "no leader");
    } while (!status.contains("node 2 waits for a leader or an answer from nodes [3]"));
  }

  @Test
  void revokesAndReinstatesDevice() throws IOException {
    runOnCluster("start", "--nodes=1", "--shards=2", "--base-port=0").assertSuccess();
    LocalCluster cluster = LocalCluster.open(directory);
    Principal rep = new Principal("rep-1", false, List.of("/"), List.of(), List.of());
    String token = cluster.getTokenIssuer().issueToken(rep, Duration.ofHours(1));

    try (ServerClient client = new ServerClient(ClientOptions.of(cluster.getUrls(), token))) {
      runCommand("devices", "revoke", "rep-1", "--cluster", directory).assertSuccess();
      assertThatThrownBy(() -> client.resolvePath("/")).hasMessageContaining("revoked");

      runCommand("devices", "reinstate", "rep-1", "--cluster", directory).assertSuccess();
      assertThat(client.resolvePath("/")).isEqualTo(NodeId.ROOT);
    }
    assertThat(runCommand("devices", "retire", "rep-1", "--cluster", directory).assertSuccess())
        .isEqualTo("Retired rep-1.\n");
  }

  private CommandResult runOnCluster(String command, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", command, "--data-dir=" + directory));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }

  /** Returns the output of a start whose range of random base ports has only {@code port}. */
  private String startWithOnlyRandomPort(int port) throws IOException {
    Process process =
        startProcess(
            List.of("cluster", "start", "--data-dir=" + directory, "--nodes=1", "--base-port=0"),
            port + "-" + (port + 2 * Ports.MAX_NODES_PER_HOST + 1));
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  /** Reads the output to its end, which never comes if a node inherits the pipe. */
  private String startInOwnProcess(String... options) throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", "start", "--data-dir=" + directory));
    arguments.addAll(List.of(options));
    Process process = startProcess(arguments);
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  @Test
  void deployedNodesServeOnlyAfterTheFoundingCommand() throws Exception {
    runOnCluster(
            "init",
            "--hosts=127.0.0.1,127.0.0.1",
            "--replicas=2",
            "--shards=1",
            "--archive=none",
            "--base-port=" + Ports.findFreeBasePort(2))
        .assertSuccess();
    List<Process> nodes = new ArrayList<>();
    try {
      nodes.add(startServer(1));
      runOnCluster("found").assertFailure(1, "all nodes must answer");
      nodes.add(startServer(2));
      runOnCluster("status").assertFailure(1, "run 'nomadtree cluster found'");

      assertThat(runOnCluster("found").assertSuccess()).contains("Founded");

      assertThat(runOnCluster("status").assertSuccess()).contains("Clock steps are tracked since");
      assertThat(runOnCluster("found").assertSuccess()).contains("already founded");
    } finally {
      for (Process node : nodes) {
        node.destroyForcibly().waitFor();
      }
      ClusterLayout layout = ClusterDirectory.open(directory).readFirstConfiguration().cluster();
      layout
          .listNodeIds()
          .forEach(nodeId -> SharedMemoryMarker.delete(layout.formatMarkerName(nodeId)));
    }
  }

  /** Runs {@code nomadtree server}, and returns once it listens. */
  private Process startServer(int nodeId) throws IOException {
    Path file = ClusterDirectory.open(directory).getConfigurationFile(nodeId);
    Process node = startProcess(List.of("server", "--config=" + file));
    assertThat(node.inputReader().lines().anyMatch(line -> line.contains("listens on"))).isTrue();
    return node;
  }

  @Test
  void removedFounderThatIsDeployedAgainStartsNoReplica() throws Exception {
    runOnCluster("start", "--nodes=1", "--shards=1", "--base-port=0").assertSuccess();
    runOnCluster("add-node").assertSuccess();
    runOnCluster("drain", "--node=1").assertSuccess();
    Path file = directory.resolve("node-1/node.json");
    NodeConfiguration configuration = NodeConfiguration.read(file);
    DurableFiles.deleteRecursively(configuration.dataDirectory());
    try (DirectoryStream<Path> markers = Files.newDirectoryStream(file.getParent(), "used-*")) {
      Files.delete(markers.iterator().next());
    }
    ClusterEndpoint endpoint = LocalCluster.open(directory).getEndpoint();
    AdminClient client =
        new AdminClient(
            new ClusterEndpoint(List.of(configuration.formatUrl()), endpoint.tokenFile(), null));

    Process removed = startServer(1);
    try {

      assertThat(client.getClusterStatus().awaitsFounding()).isTrue();
    } finally {
      removed.destroyForcibly().waitFor();
      SharedMemoryMarker.delete(configuration.cluster().formatMarkerName(1));
    }
  }

  private static Process startProcess(List<String> arguments) throws IOException {
    return startProcess(arguments, System.getProperty("nomadtree.randomPorts"));
  }

  private static Process startProcess(List<String> arguments, @Nullable String portRange)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-D" + NodeMain.WARM_UP_SECONDS_PROPERTY + "=0");
    if (portRange != null) {
      command.add("-Dnomadtree.randomPorts=" + portRange);
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private JsonNode readNodes() throws IOException {
    return new ObjectMapper().readTree(directory.resolve("cluster.json").toFile()).get("nodes");
  }
}
