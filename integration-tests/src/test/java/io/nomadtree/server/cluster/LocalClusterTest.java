package io.nomadtree.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.nomadtree.server.cluster.ClusterManifest.NodeEntry;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.node.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real node processes. */
@Timeout(300)
class LocalClusterTest {
  private static final LocalClusterOptions OPTIONS =
      LocalClusterOptions.createDefault().withShardCount(2);

  @TempDir Path directory;

  @Test
  void electsAnotherLeaderAfterKillPauseAndGracefulStop() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS)) {
      int killed = cluster.findLeader(1);
      double cpuSeconds = cluster.getServerCpuSeconds();
      cluster.killNode(killed);
      assertThat(cluster.isRunning(killed)).isFalse();
      assertThat(cluster.findLeader(1)).isNotEqualTo(killed);
      assertThat(cluster.getServerCpuSeconds()).isPositive().isGreaterThanOrEqualTo(cpuSeconds);
      cluster.startMissingNodes();
      cluster.awaitHealthy();

      int paused = cluster.findLeader(1);
      cluster.pauseNode(paused);
      assertThat(cluster.findLeader(1)).isNotEqualTo(paused);
      cluster.resumeNode(paused);
      cluster.awaitHealthy();

      int stopped = cluster.findLeader(1);
      cluster.stopNode(stopped);
      assertThat(cluster.findLeader(1)).isNotEqualTo(stopped);
      JsonNode lastEvent =
          new ObjectMapper().readTree(Files.readAllLines(cluster.getLogFile(stopped)).getLast());
      assertThat(lastEvent.get("message").asText()).isEqualTo("Stopped");
      assertThat(lastEvent.get("node").asInt()).isEqualTo(stopped);
    }
  }

  @Test
  void neverSignalsAnotherProcessThatHasTheRecordedPid() throws Exception {
    List<String> hosts = Collections.nCopies(1, Ports.LOOPBACK_HOST);
    ClusterDirectory created =
        ClusterDirectory.create(
            directory, Ports.createLayout(hosts, 7400, 1, 1), false, null, NodeTuning.DEFAULT);
    Process unrelated = new ProcessBuilder("cat").start();
    try {
      NodeEntry entry = NodeEntry.create(created.readConfiguration(1), unrelated.pid());
      created.writeManifest(new ClusterManifest(List.of(entry)));
      LocalCluster cluster = LocalCluster.open(directory);

      cluster.killNode(1);
      cluster.stop();

      assertThat(cluster.isRunning(1)).isFalse();
      assertThatThrownBy(() -> cluster.pauseNode(1)).hasMessage("node 1 is not running");
    } finally {
      unrelated.getOutputStream().close();
    }
    assertThat(unrelated.waitFor()).isZero();
  }

  @Test
  void namesThePortInUseAtCreationAndAtRestart() throws IOException {
    int port = Ports.findFreeBasePort(1);
    LocalClusterOptions options = OPTIONS.withNodeCount(1).withBasePort(port);
    String expectedMessage = "cannot listen on 127.0.0.1 port " + port;
    try (ServerSocket _ = occupyPort(port)) {
      assertThatThrownBy(() -> LocalCluster.start(directory, options))
          .hasMessageStartingWith(expectedMessage);
    }
    assertThat(ClusterDirectory.containsCluster(directory)).isFalse();

    LocalCluster.start(directory, options).close();
    try (ServerSocket _ = occupyPort(port)) {
      assertThatThrownBy(() -> LocalCluster.start(directory, options))
          .hasMessageStartingWith("node 1 exited with code 1: " + expectedMessage);
    }
  }

  @Test
  void refusesSecondProcessOnOneDataDirectory() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withNodeCount(1))) {
      var second =
          new NodeLauncher(ClusterDirectory.open(directory), OPTIONS.launch(), Map.of())
              .startProcess(1);
      second.process().onExit().join();

      assertThatThrownBy(second::checkAlive).hasMessageContaining("in use by another process");
      assertThat(cluster.getStatus().isHealthy()).isTrue();
    }
  }

  @Test
  void takesNoNodeOfARenamedDirectoryForItsOwn() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withNodeCount(1))) {
      ClusterDirectory files = ClusterDirectory.open(directory);
      Path configurationFile = files.getConfigurationFile(1);
      Path outputFile = NodeLauncher.getOutputFile(files, 1);
      assertThat(NodeProcess.find(0, configurationFile, outputFile).orElseThrow().handle().pid())
          .isEqualTo(cluster.getPid(1).orElseThrow());

      // A new directory has the same paths, and other files.
      Files.move(outputFile, directory.resolve("former.out"));
      Files.createFile(outputFile);

      assertThat(NodeProcess.find(0, configurationFile, outputFile)).isEmpty();
    }
  }

  private static ServerSocket occupyPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(Ports.LOOPBACK_HOST));
  }
}
