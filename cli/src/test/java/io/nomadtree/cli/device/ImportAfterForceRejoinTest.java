package io.nomadtree.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.cli.CommandResult;
import io.nomadtree.client.ServerClient;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An import that is repeated after {@code force-rejoin} has lost it on one of two shards. */
@Timeout(180)
class ImportAfterForceRejoinTest extends RestoreTestBase {
  private static final int ROW_COUNT = 20;
  private static final int LOST_SHARD_ID = 2;

  /** The path determines the home shard of an import, which holds its verdicts. */
  private static final List<String> TARGET_PATHS =
      IntStream.range(0, 8).mapToObj(index -> "/sales" + index).toList();

  private Path mapping;

  /** With six nodes, the two shards have no node in common. */
  @BeforeEach
  void createCluster() throws IOException {
    startCluster(createLayout(6, 2), ClusterOrigin.EMPTY);
    mapping =
        Files.writeString(
            directory.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"id": "text"},
                         "nodes": [{"name": "{id}", "placement": "spread"}]}]}
            """);
    Files.writeString(
        directory.resolve("rows.csv"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> "row" + index)
            .collect(Collectors.joining("\n", "id\n", "\n")));
  }

  /** The placement keys derive from the input, so each run loses the same nodes. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void completesPartlyLostImport() throws IOException {
    List<Integer> replicaNodeIds = cluster.getShardMap().getShard(LOST_SHARD_ID).nodeIds();
    // The last replica misses the import, and is the only one that keeps its disk.
    cluster.stopNode(replicaNodeIds.getLast());
    TARGET_PATHS.forEach(path -> checkSuccess(runImport(path)));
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

    try (ServerClient server = createServerClient()) {
      assertThat(TARGET_PATHS)
          .allSatisfy(
              path -> {
                CommandResult rerun = runImport(path);
                assertThat(rerun.exitCode()).as(rerun.errorOutput()).isZero();
                assertThat(server.readSubtree(ReadRequest.newBuilder().setPath(path).build()))
                    .hasSize(1 + ROW_COUNT);
              });
    }
  }

  private static long countRejoiningReplicas(ClusterStatus status) {
    return status.listProblems().stream()
        .filter(problem -> problem.matches("shard " + LOST_SHARD_ID + " .* waits for .*disk.*"))
        .count();
  }

  private CommandResult runImport(String path) {
    return CommandResult.runCommand(
        "import", directory, "--mapping", mapping, "--into", path, "--cluster", clusterDirectory);
  }

  /** Throws no {@link AssertionError}, which would count as the expected failure. */
  private static void checkSuccess(CommandResult result) {
    if (result.exitCode() != 0) {
      throw new IllegalStateException("a setup command failed: " + result);
    }
  }
}
