package io.nomadtree.cli.cluster;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ArchiveSummary;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.runtime.JsonFiles;
import io.nomadtree.server.topology.ClusterMaps;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Show nodes, shards, leaders, lag and moves. Exits with 1 unless every shard serves.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class StatusCommand implements Callable<Integer> {
  private static final String NODE_ROW = "%-5s %-28s %-10s %s%n";
  private static final String SHARD_ROW = "%-6s %-7s %-5s %-10s %-9s %-17s %-8s %-10s %s%n";

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--json", description = "Print JSON instead of tables.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    ClusterStatus status = new AdminClient(connection.resolve()).getRelayedStatus();
    PrintWriter output = spec.commandLine().getOut();
    if (printsJson) {
      output.println(JsonFiles.format(status));
    } else {
      printNodes(output, status);
      printShards(output, status);
      printArchive(output, status.archive());
      if (status.timeTrackedSince() != null) {
        output.printf(
            "Clock steps are tracked since %s, the end of the last full stop.%n",
            status.timeTrackedSince());
      }
    }
    if (status.checkHasAnswer().awaitsFounding()) {
      throw new IOException(
          "the nodes that answer are empty; if the cluster is new, run 'nomadtree cluster found', and otherwise mount their volumes");
    }
    if (!status.hasAllLeaders()) {
      throw new IOException("a shard has no leader");
    }
    if (status.awaitsRestore()) {
      throw new IOException("the cluster serves once 'nomadtree restore' has finished");
    }
    if (status.archive().stopReason() != null) {
      throw new IOException("the cluster has stopped: " + status.archive().stopReason());
    }
    return ExitCode.OK;
  }

  private static void printNodes(PrintWriter output, ClusterStatus status) {
    output.printf(NODE_ROW, "NODE", "URL", "ZONE", "STATE");
    for (ClusterStatus.Node node : status.nodes()) {
      String activity =
          (node.isWarmingUp() ? "warming up" : "up")
              + (node.hasHungTask() ? ", hung task: check its disk" : "");
      String state = node.error() == null ? activity : "no status: " + node.error();
      Optional<ClusterNode> member = status.findMember(node);
      ClusterNode.State role = member.map(ClusterNode::getState).orElse(ClusterNode.State.ACTIVE);
      output.printf(
          NODE_ROW,
          Objects.toString(member.map(ClusterNode::getId).orElse(node.id()), "-"),
          node.url(),
          member.map(ClusterNode::getZone).filter(zone -> !zone.isEmpty()).orElse("-"),
          role == ClusterNode.State.ACTIVE
              ? state
              : role.name().toLowerCase(Locale.ROOT) + ", " + state);
    }
  }

  private static void printShards(PrintWriter output, ClusterStatus status) {
    if (!status.hasAnswer()) {
      return;
    }
    output.println();
    output.printf(
        SHARD_ROW,
        "SHARD",
        "LEADER",
        "TERM",
        "COMMITTED",
        "PREPARED",
        "FIRST KEY",
        "MiB",
        "UPLOADS/S",
        "LAG BY NODE");
    ClusterMap map = status.clusterMap();
    for (ClusterStatus.Shard shard : status.listGroups()) {
      Optional<ClusterShard> placement =
          Optional.ofNullable(map).map(known -> known.getShards(shard.id()));
      output.printf(
          SHARD_ROW,
          shard.id(),
          Objects.toString(shard.leaderNodeId(), "none"),
          findMaximum(shard, ClusterStatus.Replica::term),
          findMaximum(shard, ClusterStatus.Replica::commitIndex),
          findMaximum(shard, ClusterStatus.Replica::preparedAttemptCount),
          shard.id() == ClusterMaps.METADATA_GROUP_ID
              ? "(metadata)"
              : placement.map(known -> "%016x".formatted(known.getFirstKey())).orElse("-"),
          shard.storedBytes() >> 20,
          shard.uploadsPerSecond(),
          shard.replicas().stream()
              .map(replica -> replica.nodeId() + ":" + replica.lag())
              .collect(Collectors.joining(" ")));
      placement.ifPresent(known -> printChange(output, known));
      shard.failingTasks().forEach(task -> output.printf("       %s%n", task));
      for (ClusterStatus.Replica replica : shard.replicas()) {
        if (replica.waitingFor() != null) {
          output.printf("       node %d waits for %s%n", replica.nodeId(), replica.waitingFor());
        }
      }
    }
  }

  private static void printArchive(PrintWriter output, ArchiveSummary archive) {
    output.println();
    if (archive.location() != null) {
      output.printf(
          "Archive %s: lag %d ms, %d KiB queued%n",
          archive.location(), archive.lagMillis(), Math.ceilDiv(archive.queuedBytes(), 1024));
    }
    archive.warnings().forEach(warning -> output.printf("Warning: %s%n", warning));
  }

  private static void printChange(PrintWriter output, ClusterShard shard) {
    if (ClusterMaps.isMoving(shard)) {
      output.printf(
          "       moves from nodes %s to %s%n",
          shard.getVoterNodeIdsList(), shard.getTargetNodeIdsList());
    }
    if (shard.getParentShardId() != 0) {
      output.printf("       splits from shard %d%n", shard.getParentShardId());
    }
  }

  private static long findMaximum(
      ClusterStatus.Shard shard, ToLongFunction<ClusterStatus.Replica> property) {
    return shard.replicas().stream().mapToLong(property).max().orElse(0);
  }
}
