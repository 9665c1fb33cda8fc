package io.nomadtree.cli.cluster;

import io.nomadtree.cli.DurationConverter;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that shape a new cluster. */
final class LayoutOptions {
  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of shards (default: ${DEFAULT-VALUE}).")
  int shardCount = LocalClusterOptions.DEFAULT_SHARD_COUNT;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The replicas of each shard, at most one a node (default: ${DEFAULT-VALUE}).")
  int replicaCount = LocalClusterOptions.DEFAULT_REPLICA_COUNT;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the 100 ports that nodes use (default: ${DEFAULT-VALUE}).")
  int basePort = Ports.DEFAULT_BASE_PORT;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long history is kept at least, in s, m, h or d (default: 30d).")
  Duration retention = RetentionPolicy.DEFAULT.period();

  @ArgGroup(exclusive = false)
  private @Nullable RestoreOptions restore;

  ClusterOrigin getOrigin() {
    return restore == null ? ClusterOrigin.EMPTY : restore.getOrigin();
  }
}
