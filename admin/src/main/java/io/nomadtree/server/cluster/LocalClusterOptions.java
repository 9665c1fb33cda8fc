package io.nomadtree.server.cluster;

import io.nomadtree.server.node.Ports;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.List;

/**
 * How to create and run a {@link LocalCluster}. All values but {@code launch} apply only to a new
 * directory.
 *
 * @param replicaCount is lowered to {@code nodeCount} if it exceeds it
 * @param basePort the first of 100 ports, or 0 to pick a free range
 * @param retention how long history is kept at least, rounded up to seconds
 */
public record LocalClusterOptions(
    int nodeCount,
    int shardCount,
    int replicaCount,
    int basePort,
    boolean usesTls,
    Duration retention,
    Launch launch) {
  public static final int DEFAULT_NODE_COUNT = 3;

  /** One leader on each default node. More shards cost an upload more messages and log entries. */
  public static final int DEFAULT_SHARD_COUNT = 3;

  public static final int DEFAULT_REPLICA_COUNT = 3;

  /**
   * How node processes are started. It is stored in the directory, for later restarts.
   *
   * @param jvmOptions follow the default ones, and so override them
   * @param cpuList the cores of all nodes in the notation of taskset, or empty for all cores. The
   *     nodes take turns through several lists that are separated by slashes
   * @param detached if false, the nodes stop when the process that started them ends, in any way
   */
  public record Launch(List<String> jvmOptions, String cpuList, boolean detached) {}

  public LocalClusterOptions {
    if (nodeCount < 1 || nodeCount > Ports.MAX_NODES_PER_HOST) {
      throw new IllegalArgumentException(
          "nodeCount=" + nodeCount + " must be from 1 to " + Ports.MAX_NODES_PER_HOST);
    }
  }

  public static LocalClusterOptions createDefault() {
    return new LocalClusterOptions(
        DEFAULT_NODE_COUNT,
        DEFAULT_SHARD_COUNT,
        DEFAULT_REPLICA_COUNT,
        0,
        false,
        RetentionPolicy.DEFAULT.period(),
        new Launch(List.of(), "", false));
  }

  public LocalClusterOptions withNodeCount(int value) {
    return new LocalClusterOptions(
        value, shardCount, replicaCount, basePort, usesTls, retention, launch);
  }

  public LocalClusterOptions withShardCount(int value) {
    return new LocalClusterOptions(
        nodeCount, value, replicaCount, basePort, usesTls, retention, launch);
  }

  public LocalClusterOptions withReplicaCount(int value) {
    return new LocalClusterOptions(
        nodeCount, shardCount, value, basePort, usesTls, retention, launch);
  }

  public LocalClusterOptions withBasePort(int value) {
    return new LocalClusterOptions(
        nodeCount, shardCount, replicaCount, value, usesTls, retention, launch);
  }

  public LocalClusterOptions withTls(boolean value) {
    return new LocalClusterOptions(
        nodeCount, shardCount, replicaCount, basePort, value, retention, launch);
  }

  public LocalClusterOptions withRetention(Duration value) {
    return new LocalClusterOptions(
        nodeCount, shardCount, replicaCount, basePort, usesTls, value, launch);
  }

  public LocalClusterOptions withJvmOptions(List<String> value) {
    return withLaunch(new Launch(List.copyOf(value), launch.cpuList, launch.detached));
  }

  public LocalClusterOptions withCpuList(String value) {
    return withLaunch(new Launch(launch.jvmOptions, value, launch.detached));
  }

  private LocalClusterOptions withLaunch(Launch value) {
    return new LocalClusterOptions(
        nodeCount, shardCount, replicaCount, basePort, usesTls, retention, value);
  }
}
