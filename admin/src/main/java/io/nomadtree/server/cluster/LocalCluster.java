package io.nomadtree.server.cluster;

import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.cluster.NodeLauncher.StartedNode;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.DirectoryLock;
import io.nomadtree.server.node.NodeMarker;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.storage.SharedMemoryMarker;
import io.nomadtree.server.topology.ClusterMaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A cluster on loopback in which each node is its own process, with the operations that inject
 * faults into it. Node IDs start at 1. The methods are thread-safe, and block until their effect is
 * complete. No method signals a process without checking that it still is the node.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration WARM_UP_POLL_INTERVAL = Duration.ofMillis(500);

  private final ClusterDirectory directory;
  private final ClusterLayout layout;

  private final TokenIssuer tokenIssuer;

  private final ProcessTable processes;
  private volatile Members members;

  /** What cluster.json said when this object last changed it. */
  private record Members(ClusterManifest manifest, ClusterEndpoint endpoint, AdminClient client) {
    static Members read(ClusterDirectory directory) throws IOException {
      ClusterEndpoint endpoint = directory.readEndpoint();
      return new Members(directory.readManifest(), endpoint, new AdminClient(endpoint));
    }
  }

  private LocalCluster(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    layout = directory.readFirstConfiguration().cluster();
    members = Members.read(directory);
    tokenIssuer = new TokenIssuer(ClusterKey.read(directory.getKeyFile()));
    processes = new ProcessTable(directory);
  }

  /**
   * Creates the cluster if {@code path} holds none, starts the nodes that are not running, and
   * returns when every shard serves. After a failure, only detached nodes are left running.
   */
  public static LocalCluster start(Path path, LocalClusterOptions options) throws IOException {
    return start(path, options, ClusterOrigin.EMPTY);
  }

  /** As the other method. {@code origin} applies only to a new directory. */
  public static LocalCluster start(Path path, LocalClusterOptions options, ClusterOrigin origin)
      throws IOException {
    boolean isNew = !ClusterDirectory.containsCluster(path);
    LocalCluster cluster =
        new LocalCluster(DirectoryLock.runLocked(path, () -> openOrCreate(path, options, origin)));
    cluster.directory.renewAdministratorToken();
    cluster.processes.writeLaunch(options.launch());
    List<StartedNode> startedNodes = cluster.processes.startProcesses(cluster.getNodeIds());
    try {
      cluster.awaitAnswers(startedNodes);
      // A new cluster tolerates the loss of a node only when all of its replicas vote.
      ClusterStatus status =
          cluster.awaitStatus(
              isNew ? ClusterStatus::isHealthy : ClusterStatus::hasAllLeaders, startedNodes);
      // A drain that nobody has waited for leaves its node in cluster.json.
      for (int nodeId : cluster.getNodeIds()) {
        if (status.hasNodeIn(nodeId, ClusterNode.State.REMOVED)) {
          cluster.forgetNode(nodeId);
        }
      }
      return cluster;
    } catch (IOException e) {
      if (!options.launch().detached()) {
        cluster.processes.stopProcesses(startedNodes.stream().map(StartedNode::nodeId).toList());
      }
      throw e;
    }
  }

  /** Returns the cluster in {@code path}, and starts nothing. */
  public static LocalCluster open(Path path) throws IOException {
    return new LocalCluster(ClusterDirectory.open(path));
  }

  public List<Integer> getNodeIds() {
    return members.manifest.listNodeIds();
  }

  /** Asks the running nodes. */
  public ShardMap getShardMap() throws IOException {
    return ClusterMaps.toShardMap(getStatus().checkHasMap());
  }

  public AdminClient getClient() {
    return members.client;
  }

  public ClusterEndpoint getEndpoint() {
    return members.endpoint;
  }

  public List<String> getUrls() {
    return members.endpoint.urls();
  }

  public String getUrl(int nodeId) {
    return members.manifest.nodes().stream()
        .filter(entry -> entry.id() == nodeId)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException("nodeId=" + nodeId + " is not one of " + getNodeIds()))
        .url();
  }

  public String getAdministratorToken() throws IOException {
    return members.endpoint.readToken();
  }

  public TokenIssuer getTokenIssuer() {
    return tokenIssuer;
  }

  public Path getDataDirectory(int nodeId) throws IOException {
    return directory.readConfiguration(nodeId).dataDirectory();
  }

  public Path getLogFile(int nodeId) throws IOException {
    return Objects.requireNonNullElse(
        directory.readConfiguration(nodeId).logFile(),
        NodeLauncher.getOutputFile(directory, nodeId));
  }

  /** Returns the pid of the node if it is running or paused. */
  public OptionalLong getPid(int nodeId) throws IOException {
    return processes.findProcess(nodeId).stream().mapToLong(p -> p.handle().pid()).findFirst();
  }

  public boolean isRunning(int nodeId) throws IOException {
    return getPid(nodeId).isPresent();
  }

  /** Returns the CPU time of all nodes, including the processes that this object has ended. */
  public double getServerCpuSeconds() throws IOException {
    return processes.getCpuTime(getNodeIds()).toMillis() / 1000.0;
  }

  public ClusterStatus getStatus() throws IOException {
    return members.client.getClusterStatus();
  }

  /** Waits until the shard has a leader that serves, and returns its node ID. */
  public int findLeader(int shardId) throws IOException {
    return awaitStatus(status -> status.findLeader(shardId).isPresent(), List.of())
        .findLeader(shardId)
        .orElseThrow();
  }

  /**
   * Waits until every shard has a leader that serves, every node answers and every replica votes.
   */
  public void awaitHealthy() throws IOException {
    awaitStatus(ClusterStatus::isHealthy, List.of());
  }

  /** Waits until all nodes have ended their warm-up, which has its own time limit. */
  public void awaitWarm() throws IOException {
    while (getStatus().isWarmingUp()) {
      LockSupport.parkNanos(WARM_UP_POLL_INTERVAL.toNanos());
    }
  }

  /** Waits until nothing moves or splits, and every shard has its preferred leader. */
  public void awaitSettled() throws IOException {
    awaitStatus(ClusterStatus::isSettled, List.of());
  }

  /**
   * Starts nodes that {@link ClusterDirectory#addNode} has added, and returns once they are active.
   */
  public void startAddedNodes(List<Integer> nodeIds) throws IOException {
    members = Members.read(directory);
    awaitStatus(
        status ->
            nodeIds.stream().allMatch(nodeId -> status.hasNodeIn(nodeId, ClusterNode.State.ACTIVE)),
        processes.startProcesses(nodeIds));
  }

  /** Stops a drained node if it runs here, and takes it out of cluster.json. Its files stay. */
  public void forgetNode(int nodeId) throws IOException {
    // The drained node can be the only listed one that answers.
    directory.recordActiveNodes(
        members.client.getClusterStatus(
            known -> known.hasNodeIn(nodeId, ClusterNode.State.REMOVED)));
    stopNode(nodeId);
    // A deployed node has run from a copy of this directory, which can be deployed again.
    if (Files.exists(directory.getConfigurationFile(nodeId))) {
      NodeMarker.recordUse(
          directory.getConfigurationFile(nodeId), directory.readConfiguration(nodeId));
    }
    SharedMemoryMarker.delete(layout.formatMarkerName(nodeId));
    directory.removeNode(nodeId);
    members = Members.read(directory);
  }

  /** Sets further environment variables for the nodes that this instance starts from now on. */
  public void setNodeEnvironment(Map<String, String> variables) {
    processes.setEnvironment(variables);
  }

  /** Starts the node unless it is running, and returns when it answers. */
  public void startNode(int nodeId) throws IOException {
    awaitAnswers(processes.startProcesses(List.of(nodeId)));
  }

  /** Starts the nodes that are not running, and returns when they answer. */
  public void startMissingNodes() throws IOException {
    awaitAnswers(processes.startProcesses(getNodeIds()));
  }

  /** Ends the node with SIGKILL, if it is running. */
  public void killNode(int nodeId) throws IOException {
    processes.killProcess(nodeId);
  }

  /** Lets the node hand over its leaderships and exit, if it is running. */
  public void stopNode(int nodeId) throws IOException {
    processes.stopProcesses(List.of(nodeId));
  }

  /** Throws if a selected node answers, as one does that was started by other means. */
  public void checkStopped(IntPredicate isSelected) throws IOException {
    for (ClusterStatus.Node node : getStatus().nodes()) {
      if (node.id() != null && isSelected.test(node.id())) {
        throw new IOException(
            "node %d still answers at %s, because 'cluster start' did not start it; stop its process on its host"
                .formatted(node.id(), node.url()));
      }
    }
  }

  /** Freezes the node with SIGSTOP. Its connections stay open. */
  public void pauseNode(int nodeId) throws IOException {
    getProcess(nodeId).sendSignal("STOP");
  }

  public void resumeNode(int nodeId) throws IOException {
    getProcess(nodeId).sendSignal("CONT");
  }

  /** Stops all nodes, and keeps the directory. */
  public void stop() throws IOException {
    processes.stopProcesses(getNodeIds());
  }

  /**
   * Stops all nodes and removes their traces outside the directory, as a reboot does. The next
   * start then needs all replicas of each shard.
   */
  @Override
  public void close() throws IOException {
    stop();
    getNodeIds().forEach(nodeId -> SharedMemoryMarker.delete(layout.formatMarkerName(nodeId)));
  }

  private static ClusterDirectory openOrCreate(
      Path path, LocalClusterOptions options, ClusterOrigin origin) throws IOException {
    if (ClusterDirectory.containsCluster(path)) {
      return ClusterDirectory.open(path);
    }
    ClusterLayout layout =
        Ports.createLayout(
            Collections.nCopies(options.nodeCount(), Ports.LOOPBACK_HOST),
            options.basePort() != 0
                ? options.basePort()
                : Ports.reserveBasePort(options.nodeCount(), path),
            options.shardCount(),
            options.replicaCount());
    // Checked first, so that the caller can retry with other ports in the same directory.
    Ports.checkFree(layout.nodes());
    return ClusterDirectory.create(
        path, layout, options.usesTls(), null, NodeTuning.ofRetention(options.retention()), origin);
  }

  private NodeProcess getProcess(int nodeId) throws IOException {
    return processes
        .findProcess(nodeId)
        .orElseThrow(() -> new IOException("node " + nodeId + " is not running"));
  }

  private void awaitAnswers(List<StartedNode> startedNodes) throws IOException {
    for (StartedNode node : startedNodes) {
      Polling.Condition answers =
          () -> {
            node.checkAlive();
            return members.client.isAnswering(getUrl(node.nodeId()));
          };
      if (!Polling.waitUntil(answers, START_TIMEOUT)) {
        throw new IOException(
            "node %d did not answer within %d s (see %s)"
                .formatted(node.nodeId(), START_TIMEOUT.toSeconds(), getLogFile(node.nodeId())));
      }
    }
  }

  /** Fails at once if one of {@code startedNodes} exits. */
  private ClusterStatus awaitStatus(
      Predicate<ClusterStatus> condition, List<StartedNode> startedNodes) throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      for (StartedNode node : startedNodes) {
        node.checkAlive();
      }
      ClusterStatus status = members.client.getClusterStatus(condition);
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the cluster is not ready after %d s: %s"
                .formatted(START_TIMEOUT.toSeconds(), String.join("; ", status.listProblems())));
      }
      Polling.sleepOneInterval();
    }
  }
}
