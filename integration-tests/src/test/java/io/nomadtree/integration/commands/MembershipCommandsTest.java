package io.nomadtree.integration.commands;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.Main;
import io.nomadtree.integration.faults.Conditions;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.node.NodeConfiguration;
import io.nomadtree.server.node.Ports;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adds, removes and readdresses real node processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MembershipCommandsTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir Path directory;

  @AfterEach
  void stopNodes() throws IOException {
    LocalCluster.open(directory).close();
  }

  @Test
  void givesConcurrentRegistrationsTheirOwnIdsAndPorts() throws Exception {
    startCluster(1);
    Callable<NodeConfiguration> registration =
        () ->
            ClusterDirectory.open(directory)
                .addNode(
                    Ports.LOOPBACK_HOST,
                    "",
                    0,
                    Files.createTempDirectory(directory, "joined").resolve("node.json"));

    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      assertThat(pool.invokeAll(Collections.nCopies(4, registration)))
          .extracting(result -> result.get().nodeId())
          .containsExactlyInAnyOrder(2, 3, 4, 5);
    }
  }

  @Test
  void registersOneNodeHoweverOftenTheJoinFails() throws Exception {
    startCluster(1);
    Path nodeDirectory = directory.resolve("joined");
    Callable<NodeConfiguration> registration =
        () ->
            ClusterDirectory.open(directory)
                .addNode(Ports.LOOPBACK_HOST, "", 0, nodeDirectory.resolve("node.json"));
    Files.createFile(nodeDirectory);
    assertThatIOException().isThrownBy(registration::call);
    Files.delete(nodeDirectory);
    // This one fails after the registration.
    Path keyFile = Files.createDirectories(nodeDirectory.resolve("cluster.key"));
    assertThatIOException().isThrownBy(registration::call);
    Files.delete(keyFile);

    assertThat(registration.call().nodeId()).isEqualTo(2);

    Files.delete(nodeDirectory.resolve("node.json"));
    assertThat(registration.call().nodeId()).isEqualTo(3);
  }

  @Test
  void forgetsNodesWhoseDrainNobodyHasAwaited() throws IOException {
    startCluster(2);
    drainWithoutWaiting(2);
    runOnCluster("stop", "--node=2").assertSuccess();

    runOnCluster("add-node").assertSuccess();
    assertThat(LocalCluster.open(directory).getUrls()).doesNotHaveDuplicates();

    drainWithoutWaiting(3);
    runOnCluster("start").assertSuccess();
    assertThat(LocalCluster.open(directory).getNodeIds()).containsExactly(1);
  }

  @Test
  void reachesJoinedNodesAfterTheLastListedNodeIsDrained() throws Exception {
    startCluster(1);
    Path file = directory.resolve("joined/node.json");
    NodeConfiguration joined =
        ClusterDirectory.open(directory).addNode(Ports.LOOPBACK_HOST, "", 0, file);
    Process server = startServer(file);
    try {
      awaitState(2, ClusterNode.State.ACTIVE);
      // A node takes replicas before it opens its HTTP port.
      LocalCluster.open(directory)
          .getClient()
          .awaitStatus(
              status ->
                  status.nodes().stream()
                      .anyMatch(
                          node -> node.url().equals(joined.formatUrl()) && node.error() == null));
      runOnCluster("drain", "--node=1").assertSuccess();
      Files.delete(getConfigurationFile(1).toPath());

      assertThat(runOnCluster("status").assertSuccess())
          .contains(joined.formatUrl())
          .doesNotContain("no status");
      runOnCluster("add-node").assertSuccess();
      runOnCluster("start").assertSuccess();
      runOnCluster("drain", "--node=2").assertSuccess();
      assertThat(LocalCluster.open(directory).getNodeIds()).containsExactly(3);
      assertThat(LocalCluster.open(directory).getUrls()).doesNotContain(joined.formatUrl());
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void reachesJoinedNodesAfterTheLastListedNodeIsDrainedWithoutWaiting() throws Exception {
    startCluster(1);
    Path file = directory.resolve("joined/node.json");
    ClusterDirectory.open(directory).addNode(Ports.LOOPBACK_HOST, "", 0, file);
    Process server = startServer(file);
    try {
      awaitState(2, ClusterNode.State.ACTIVE);
      drainWithoutWaiting(1);
      LocalCluster.open(directory).stopNode(1);

      runOnCluster("status").assertSuccess();
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void exportsTheLeaderGaugeOfAShardWithoutARunningReplica() throws IOException {
    runOnCluster("start", "--nodes=2", "--replicas=1", "--shards=2", "--base-port=0")
        .assertSuccess();
    LocalCluster cluster = LocalCluster.open(directory);
    int survivorId = cluster.findLeader(1);
    cluster.killNode(cluster.findLeader(2));

    String url = cluster.getUrl(survivorId) + "/metrics";
    try (InputStream input = cluster.getClient().openConnection(url, 30_000).getInputStream()) {
      assertThat(new String(input.readAllBytes(), StandardCharsets.UTF_8))
          .contains(
              "nomadtree_shard_leader{shard=\"1\"} 1.0", "nomadtree_shard_leader{shard=\"2\"} 0.0");
    }
  }

  @Test
  void reportsANodeThatItCannotStop() throws Exception {
    startCluster(1);
    runOnCluster("stop").assertSuccess();
    Process server = startServer(ClusterDirectory.open(directory).getConfigurationFile(1));
    try {
      Conditions.waitUntil(
          "the node answers", () -> LocalCluster.open(directory).getStatus().isHealthy());

      runOnCluster("stop").assertFailure(1, "node 1 still answers");
      runOnCluster("stop", "--node=1").assertFailure(1, "node 1 still answers");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void managesANodeWhosePidAnInterruptedStartHasNotRecorded() throws IOException {
    startCluster(1);
    Path manifestFile = directory.resolve("cluster.json");
    String manifest = Files.readString(manifestFile);
    Files.writeString(manifestFile, manifest.replaceAll("\"pid\" : \\d+", "\"pid\" : 0"));
    try {
      runOnCluster("start").assertSuccess();
      runOnCluster("stop").assertSuccess();
    } finally {
      Files.writeString(manifestFile, manifest);
    }

    assertThat(LocalCluster.open(directory).isRunning(1)).isFalse();
  }

  @Test
  void electsLeadersAfterThePeerPortsOfAddedNodesHaveChanged() throws IOException {
    runOnCluster("start", "--nodes=2", "--replicas=2", "--shards=1", "--base-port=0")
        .assertSuccess();
    replaceNode(2);
    runOnCluster("stop").assertSuccess();
    changePeerPort(3, Ports.findFreeBasePort(1));
    runOnCluster("start").assertSuccess();

    // Without a founding node, no address is known unless the configuration has it.
    replaceNode(1);
    runOnCluster("stop").assertSuccess();
    int port = Ports.findFreeBasePort(2);
    JsonNode third = changePeerPort(3, port);
    changePeerPort(4, port + 1);
    ObjectNode fourth = (ObjectNode) MAPPER.readTree(getConfigurationFile(4));
    fourth.putArray("addedNodes").add(third);
    MAPPER.writeValue(getConfigurationFile(4), fourth);
    assertThat(runOnCluster("start").assertSuccess()).contains("All shards serve");
  }

  private void startCluster(int nodeCount) {
    runOnCluster("start", "--nodes=" + nodeCount, "--replicas=1", "--shards=1", "--base-port=0")
        .assertSuccess();
  }

  private static Process startServer(Path file) throws IOException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx512m",
            "-Dnomadtree.warmUpSeconds=0",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "server",
            "--config=" + file)
        .redirectErrorStream(true)
        .redirectOutput(file.resolveSibling("node.out").toFile())
        .start();
  }

  private void replaceNode(int nodeId) throws IOException {
    LocalCluster.open(directory).awaitHealthy();
    runOnCluster("add-node").assertSuccess();
    runOnCluster("drain", "--node=" + nodeId).assertSuccess();
  }

  private void drainWithoutWaiting(int nodeId) throws IOException {
    awaitState(1, ClusterNode.State.ACTIVE);
    runOnCluster("drain", "--node=" + nodeId, "--no-wait").assertSuccess();
    awaitState(nodeId, ClusterNode.State.REMOVED);
  }

  private void awaitState(int nodeId, ClusterNode.State state) throws IOException {
    LocalCluster.open(directory).getClient().awaitStatus(status -> status.hasNodeIn(nodeId, state));
  }

  /** Returns the node's new entry. */
  private JsonNode changePeerPort(int nodeId, int peerPort) throws IOException {
    JsonNode configuration = MAPPER.readTree(getConfigurationFile(nodeId));
    ((ObjectNode) configuration.get("member")).put("peerPort", peerPort);
    MAPPER.writeValue(getConfigurationFile(nodeId), configuration);
    return configuration.get("member");
  }

  private File getConfigurationFile(int nodeId) throws IOException {
    return ClusterDirectory.open(directory).getConfigurationFile(nodeId).toFile();
  }

  private CommandResult runOnCluster(String command, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", command, "--data-dir=" + directory));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }
}
