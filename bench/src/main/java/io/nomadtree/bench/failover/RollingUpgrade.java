package io.nomadtree.bench.failover;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.topology.ClusterVersions;
import io.nomadtree.simulator.device.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;

/** Upgrades to the build of {@code bench/next-release.patch}, with a rollback on the way. */
final class RollingUpgrade extends Drill {
  private static final int NEXT_VERSION = ClusterVersions.MAX_VERSION + 1;
  private static final String MESSAGE_LINE = "Read a message of the next release";
  private static final String ENTRY_LINE = "Read a log entry of the next release";

  private final Map<String, String> nextRelease;

  RollingUpgrade(String nextClassPath) {
    super(Deployment.TWO_OF_THREE_NODES, 150);
    nextRelease = Map.of("CLASSPATH", nextClassPath);
  }

  /** The nodes' JVMs stay cold, so that seven restarts fit into one storm. */
  @Override
  int getFixedRate() {
    return 50;
  }

  @Override
  int getWarmUpSeconds() {
    return 0;
  }

  @Override
  void runEvents(DrillRun run) throws Exception {
    run.measureEvent(
        "upgrade-of-two-nodes",
        EVENT_START_SECONDS,
        0,
        () -> {
          restartNodes(run, nextRelease, 1, 2);
          checkRefused("node 3 supports only", () -> finalizeUpgrade(run));
        });
    run.measureEvent("rollback", run.getSeconds(), 0, () -> restartNodes(run, Map.of(), 1));
    run.measureEvent(
        "upgrade-of-the-rest", run.getSeconds(), 0, () -> restartNodes(run, nextRelease, 3, 1));
    checkLogs(run, false);
    if (run.getSeconds() > stormSeconds) {
      throw new IOException(
          "the restarts outlasted the storm of %d s, so no sync can use the new formats; use an idle machine"
              .formatted(stormSeconds));
    }
    run.measureEvent("finalize", run.getSeconds(), 5, () -> finalizeUpgrade(run));
    Thread.sleep(5000);
    checkLogs(run, true);
    run.measureEvent(
        "refused-rollback",
        run.getSeconds(),
        0,
        () -> {
          // After SIGKILL, the node replays stored entries of the new format.
          run.nodes.killNode(2);
          checkRefused("is final", () -> restartNodes(run, Map.of(), 2));
          restartNodes(run, nextRelease, 2);
        });
  }

  /** Each node leads again before the next one stops, so that both releases coordinate commits. */
  private static void restartNodes(DrillRun run, Map<String, String> release, int... nodeIds)
      throws IOException, InterruptedException {
    run.nodes.setNodeEnvironment(release);
    for (int nodeId : nodeIds) {
      run.cluster.restartNode(nodeId);
      run.cluster.awaitStatus("the return of the leaderships", ClusterStatus::isSettled);
    }
  }

  private static void finalizeUpgrade(DrillRun run) throws IOException, InterruptedException {
    run.nodes
        .getClient()
        .configureCluster(ClusterSettings.newBuilder().setClusterVersion(NEXT_VERSION).build());
    run.cluster.awaitStatus(
        "the activation of version " + NEXT_VERSION,
        status -> {
          ClusterMap map = status.clusterMap();
          return map != null && map.getActiveClusterVersion() == NEXT_VERSION;
        });
  }

  private static void checkRefused(String expectedText, Parallel.Task step) throws Exception {
    try {
      step.run();
    } catch (IOException | NomadtreeException e) {
      if (String.valueOf(e.getMessage()).contains(expectedText)) {
        return;
      }
      throw e;
    }
    throw new IOException("expected the refusal \"" + expectedText + "\", but the step succeeded");
  }

  private static void checkLogs(DrillRun run, boolean expectsNextFormats) throws IOException {
    for (int nodeId : run.nodes.getNodeIds()) {
      String log = Files.readString(run.nodes.getLogFile(nodeId));
      for (String line : List.of(MESSAGE_LINE, ENTRY_LINE)) {
        if (log.contains(line) != expectsNextFormats) {
          throw new IOException(
              "the log of node %d %s \"%s\""
                  .formatted(nodeId, expectsNextFormats ? "lacks" : "already has", line));
        }
      }
    }
  }
}
