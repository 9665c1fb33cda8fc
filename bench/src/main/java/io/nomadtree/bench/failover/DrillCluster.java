package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeMain;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nodes with production settings, each on its own cores, so that a failed node's cores are lost.
 */
final class DrillCluster implements Closeable {
  private static final int ZONE_COUNT = 3;

  private static final int MAX_CAUGHT_UP_LAG = 500;
  private static final int STEP_TIMEOUT_SECONDS = 60;
  private static final int MAX_ERROR_LENGTH = 300;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  final LocalCluster nodes;
  private final Deployment deployment;
  private final Duration stepTimeout;
  private final List<DelayProxy> proxies = new ArrayList<>();

  DrillCluster(Path path, Drill drill, List<String> cores, List<String> jvmOptions)
      throws IOException {
    deployment = drill.deployment;
    stepTimeout = Duration.ofSeconds(STEP_TIMEOUT_SECONDS + drill.getWarmUpSeconds());
    int nodeCount = deployment.nodeCount;
    ClusterLayout layout =
        Ports.createLayout(
                Collections.nCopies(nodeCount, Ports.LOOPBACK_HOST),
                Ports.reserveBasePort(nodeCount, path),
                deployment.getShardCount(),
                LocalClusterOptions.DEFAULT_REPLICA_COUNT)
            .withZones(
                IntStream.range(0, nodeCount).mapToObj(i -> "zone-" + i % ZONE_COUNT).toList());
    ClusterDirectory directory =
        ClusterDirectory.create(path, layout, true, null, NodeTuning.DEFAULT);
    if (deployment.roundTripMillis > 0) {
      insertProxies(directory, layout);
    }
    List<String> options = new ArrayList<>();
    options.add("-D" + NodeMain.WARM_UP_SECONDS_PROPERTY + "=" + drill.getWarmUpSeconds());
    options.add("-XX:+AlwaysPreTouch");
    options.addAll(jvmOptions);
    String cpuList =
        cores.stream()
            .gather(Gatherers.windowFixed(Math.max(1, cores.size() / nodeCount)))
            .map(nodeCores -> String.join(",", nodeCores))
            .collect(Collectors.joining("/"));
    nodes =
        LocalCluster.start(
            path, LocalClusterOptions.createDefault().withJvmOptions(options).withCpuList(cpuList));
    nodes.awaitWarm();
  }

  /** Applies the round trip of the deployment. The tree is loaded without it, which is faster. */
  void startDelay() {
    proxies.forEach(proxy -> proxy.setRoundTrip(Duration.ofMillis(deployment.roundTripMillis)));
  }

  void stopDelay() {
    proxies.forEach(proxy -> proxy.setRoundTrip(Duration.ZERO));
  }

  /** Restarts one node as the rolling restart of docs/operations/operations.md does. */
  void restartNode(int nodeId) throws IOException, InterruptedException {
    nodes.stopNode(nodeId);
    nodes.startNode(nodeId);
    awaitReady(nodeId);
  }

  void awaitReady(int nodeId) throws IOException, InterruptedException {
    awaitStatus(
        "the restart of node " + nodeId,
        status -> status.isHealthy() && !status.isWarmingUp() && isCaughtUp(status, nodeId));
  }

  /** Waits for {@code condition} with all nodes running. Throws if one exits, or on a timeout. */
  void awaitStatus(String step, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + stepTimeout.toNanos();
    while (true) {
      for (int nodeId : nodes.getNodeIds()) {
        if (!nodes.isRunning(nodeId)) {
          throw new IOException(
              "node %d exited during %s: %s".formatted(nodeId, step, findLastError(nodeId)));
        }
      }
      ClusterStatus status = nodes.getStatus();
      if (condition.test(status)) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "%s did not end within %d s: %s"
                .formatted(
                    step, stepTimeout.toSeconds(), String.join("; ", status.listProblems())));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private String findLastError(int nodeId) throws IOException {
    try (Stream<String> lines = Files.lines(nodes.getLogFile(nodeId))) {
      String line =
          lines.filter(each -> each.contains("ERROR")).reduce("no error", (_, last) -> last);
      return line.substring(0, Math.min(line.length(), MAX_ERROR_LENGTH));
    }
  }

  /** Returns how often a node has begun to lead a group. */
  long countLeaderships() throws IOException {
    long count = 0;
    for (int nodeId : nodes.getNodeIds()) {
      try (Stream<String> lines = Files.lines(nodes.getLogFile(nodeId))) {
        count += lines.filter(line -> line.contains(": leading in term")).count();
      }
    }
    return count;
  }

  /** Returns the shards that have no majority without {@code failedNodeIds}. */
  Set<Integer> listStoppedShards(List<Integer> failedNodeIds) throws IOException {
    Set<Integer> shardIds = new HashSet<>();
    for (var shard : nodes.getStatus().checkHasMap().getShardsList()) {
      if (2 * shard.getVoterNodeIdsList().stream().filter(failedNodeIds::contains).count()
          >= shard.getVoterNodeIdsCount()) {
        shardIds.add(shard.getId());
      }
    }
    return shardIds;
  }

  @Override
  public void close() throws IOException {
    // A paused node does not stop gracefully.
    for (int nodeId : nodes.getNodeIds()) {
      nodes.killNode(nodeId);
    }
    nodes.close();
    for (DelayProxy proxy : proxies) {
      proxy.close();
    }
  }

  private static boolean isCaughtUp(ClusterStatus status, int nodeId) {
    return status.shards().stream()
        .flatMap(shard -> shard.replicas().stream())
        .allMatch(replica -> replica.nodeId() != nodeId || replica.lag() <= MAX_CAUGHT_UP_LAG);
  }

  private void insertProxies(ClusterDirectory directory, ClusterLayout layout) throws IOException {
    for (ClusterLayout.Member member : layout.nodes()) {
      proxies.add(new DelayProxy(member.peerPort()));
    }
    for (int nodeId : layout.listNodeIds()) {
      Path file = directory.getConfigurationFile(nodeId);
      JsonNode configuration = JsonFiles.read(file, JsonNode.class);
      for (JsonNode member : configuration.get("cluster").get("nodes")) {
        int memberId = member.get("id").intValue();
        if (memberId != nodeId) {
          ((ObjectNode) member).put("peerPort", proxies.get(memberId - 1).getPort());
        }
      }
      JsonFiles.write(file, configuration);
    }
  }
}
