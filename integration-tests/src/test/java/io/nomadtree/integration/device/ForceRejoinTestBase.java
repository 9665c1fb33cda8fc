package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.function.Executable;

/** Six nodes, so that the two shards have no node in common. The root's shard loses nothing. */
abstract class ForceRejoinTestBase extends RestoreTestBase {
  static final LocalClusterOptions LAYOUT = createLayout(6, 2);

  static final int LOST_SHARD_ID = 2;

  /** Runs {@code workload}, and then overrides one shard with a replica that has missed it. */
  void runAndForceRejoin(Executable workload) throws Throwable {
    List<Integer> replicaNodeIds = cluster.getShardMap().getShard(LOST_SHARD_ID).nodeIds();
    // The last replica misses the workload, and is the only one that keeps its disk.
    cluster.stopNode(replicaNodeIds.getLast());
    workload.execute();
    for (int nodeId : replicaNodeIds.subList(0, replicaNodeIds.size() - 1)) {
      cluster.killNode(nodeId);
      Files.move(cluster.getDataDirectory(nodeId), directory.resolve("lost-disk-" + nodeId));
    }
    cluster.startMissingNodes();
    cluster.getClient().awaitStatus(status -> countRejoiningReplicas(status) >= 2);
    checkSuccess(
        CommandResult.runCommand(
            "cluster",
            "force-rejoin",
            "--cluster=" + clusterDirectory,
            "--shard=" + LOST_SHARD_ID,
            "--accept-data-loss"));
    cluster.awaitHealthy();
  }

  private static long countRejoiningReplicas(ClusterStatus status) {
    return status.listProblems().stream()
        .filter(problem -> problem.matches("shard " + LOST_SHARD_ID + " .* waits for .*disk.*"))
        .count();
  }

  static void checkSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }
}
