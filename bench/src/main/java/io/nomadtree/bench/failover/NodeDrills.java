package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.simulator.device.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;

/** The drills in which nodes of a cluster of three fail. */
final class NodeDrills {
  private NodeDrills() {}

  private static void pauseNode(DrillRun run, int nodeId, double seconds)
      throws IOException, InterruptedException {
    run.nodes.pauseNode(nodeId);
    try {
      run.sleepUntil(run.getSeconds() + seconds);
    } finally {
      run.nodes.resumeNode(nodeId);
    }
  }

  /** One leader is paused for 4 s. When it leads again, another is paused five times. */
  static final class Pauses extends Drill {
    private static final double[] FLAP_SECONDS = {1, 0.3, 2, 0.6, 1};

    Pauses() {
      super(Deployment.TWO_OF_THREE_NODES, 46);
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      int nodeId = run.nodes.findLeader(1);
      run.measureEvent("paused-leader", EVENT_START_SECONDS, 9, () -> pauseNode(run, nodeId, 4));
      run.measureEvent(
          "flapping-leader",
          EVENT_START_SECONDS + 13,
          5,
          () -> {
            for (double seconds : FLAP_SECONDS) {
              pauseNode(run, nodeId % deployment.nodeCount + 1, seconds);
              Thread.sleep(1000);
            }
          });
    }
  }

  /**
   * One whole step of a rolling restart: a restarted node ends its warm-up and takes over, and the
   * next one gets SIGTERM at once and starts again. The first warm-up begins before the storm,
   * which would otherwise need twice the devices.
   */
  static final class RollingRestart extends Drill {
    private static final Duration HEAD_START = Duration.ofSeconds(55);

    /** The second node opens its port within this time. */
    private static final int RESTART_SECONDS = 20;

    RollingRestart() {
      super(Deployment.TWO_OF_THREE_NODES, 58);
    }

    /** It ends the warm-up by second 37 of the storm. A whole one takes 85 to 120 s. */
    @Override
    int getWarmUpSeconds() {
      return 100;
    }

    @Override
    void prepareEvents(DrillRun run) throws IOException, InterruptedException {
      run.nodes.stopNode(1);
      run.nodes.startNode(1);
      Thread.sleep(HEAD_START);
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      run.cluster.awaitReady(1);
      double readySeconds = run.getSeconds();
      if (readySeconds < NORMAL_START_SECONDS) {
        run.addRow("takeover", _ -> "INCOMPLETE: the warm-up ended before the full rate");
      }
      run.nodes.stopNode(2);
      run.nodes.startNode(2);
      run.checkInsideStorm("restart", readySeconds + RESTART_SECONDS);
      run.addRow(
          "rolling-restart",
          waits ->
              waits.filterOverlapping(NORMAL_START_SECONDS, stormSeconds).formatPercentiles()
                  + " takeover_at_s="
                  + Math.round(readySeconds));
    }
  }

  /** All nodes get SIGKILL, and start again at once. */
  static final class FullRestart extends Drill {
    private static final double MIN_RATE_SHARE = 0.8;
    private static final int INTERVAL_SECONDS = 2;

    FullRestart() {
      super(Deployment.THREE_NODES, 40);
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      run.sleepUntil(EVENT_START_SECONDS);
      Parallel.forEach(run.nodes.getNodeIds(), deployment.nodeCount, run.nodes::killNode);
      double start = run.getSeconds();
      run.nodes.startMissingNodes();
      run.addRow("full-restart", waits -> formatRecovery(waits, start));
    }

    private static String formatRecovery(Waits waits, double start) {
      double offeredRate =
          (double) waits.countEnded(NORMAL_START_SECONDS, EVENT_START_SECONDS)
              / (EVENT_START_SECONDS - NORMAL_START_SECONDS);
      Waits later = waits.filterSyncs(sync -> sync.getEnd() > start + 1);
      double end = later.syncs().stream().mapToDouble(Waits.Sync::getEnd).max().orElseThrow();
      double recovery = start;
      while (recovery < end && computeRate(later, recovery) < MIN_RATE_SHARE * offeredRate) {
        recovery += 0.25;
      }
      return String.format(
          Locale.ROOT,
          "first_reply_s=%.1f 80%%_of_rate_s=%.1f rate_at_10_s=%.0f%% max=%.0f",
          later.syncs().stream().mapToDouble(Waits.Sync::getEnd).min().orElseThrow() - start,
          recovery - start,
          100 * computeRate(later, start + 10) / offeredRate,
          later.computePercentiles().max());
    }

    /** Returns the completions a second in the interval around {@code time}. */
    private static double computeRate(Waits waits, double time) {
      return (double) waits.countEnded(time - INTERVAL_SECONDS / 2.0, time + INTERVAL_SECONDS / 2.0)
          / INTERVAL_SECONDS;
    }
  }

  /** The whole fleet syncs within 60 s. A leader gets SIGKILL halfway, and starts 10 s later. */
  static final class KilledNode extends Drill {
    KilledNode() {
      super(Deployment.TWO_OF_THREE_NODES, 60);
    }

    @Override
    int getFixedRate() {
      return 500;
    }

    @Override
    void configureWorkload(ObjectNode settings) {
      settings.withObjectProperty("tree").put("accountsPerTerritory", 25);
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      int nodeId = run.nodes.findLeader(1);
      run.sleepUntil(stormSeconds / 2.0);
      run.nodes.killNode(nodeId);
      run.sleepUntil(stormSeconds / 2.0 + 10);
      run.nodes.startNode(nodeId);
      run.addRow("killed-node", Waits::formatPercentiles);
      run.addRow(
          "second-half",
          waits -> waits.filterOverlapping(stormSeconds / 2.0, stormSeconds).formatPercentiles());
    }
  }

  /** One of three regions falls silent for the rest of the storm. */
  static final class LostRegion extends Drill {
    private static final int FAILOVER_SECONDS = 5;

    LostRegion() {
      super(Deployment.TWO_OF_THREE_REGIONS, 35);
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      int nodeId = run.nodes.findLeader(1);
      run.sleepUntil(EVENT_START_SECONDS);
      pauseNode(run, nodeId, stormSeconds + 2 - EVENT_START_SECONDS);
      int failoverEnd = EVENT_START_SECONDS + FAILOVER_SECONDS;
      run.addRow(
          "lost-region",
          waits -> waits.filterOverlapping(EVENT_START_SECONDS, failoverEnd).formatPercentiles());
      run.addRow(
          "two-regions",
          waits -> waits.filterOverlapping(failoverEnd, stormSeconds).formatPercentiles());
    }
  }
}
