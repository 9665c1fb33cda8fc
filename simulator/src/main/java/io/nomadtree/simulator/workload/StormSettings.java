package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;
import static io.nomadtree.simulator.workload.Checks.checkAtMost;
import static io.nomadtree.simulator.workload.Checks.checkShare;
import static io.nomadtree.simulator.workload.Checks.checkWeights;

import java.util.List;

/**
 * The reconnection of the fleet.
 *
 * @param arrivalCurve the relative arrival rates of equal intervals of the storm
 * @param maxConcurrentSyncCount further devices wait for their turn; 0 means no limit
 * @param defersReplies whether a device buffers a complete reply, and applies it after the storm
 * @param morningCount how often the fleet works offline and syncs; the last time is the storm
 * @param pastReadShare the share of the territories that is read at an earlier timestamp afterwards
 */
public record StormSettings(
    int seconds,
    List<Double> arrivalCurve,
    int maxConcurrentSyncCount,
    boolean defersReplies,
    boolean hasFeedConsumer,
    int syncTimeoutSeconds,
    int morningCount,
    List<Fault> faults,
    List<ReaderSettings> readers,
    double pastReadShare) {

  public StormSettings {
    checkAtLeast("seconds", seconds, 1);
    checkWeights("arrivalCurve", arrivalCurve, Double::doubleValue);
    checkAtLeast("maxConcurrentSyncCount", maxConcurrentSyncCount, 0);
    checkAtLeast("syncTimeoutSeconds", syncTimeoutSeconds, 1);
    checkAtLeast("morningCount", morningCount, 1);
    checkShare("pastReadShare", pastReadShare);
    for (Fault fault : faults) {
      checkAtMost("atSeconds in faults", fault.atSeconds(), "seconds", seconds);
    }
  }

  /** Throws {@link IllegalArgumentException} if a fault names a node or shard that is missing. */
  public void checkFaultTargets(int nodeCount, int shardCount) {
    for (Fault fault : faults) {
      switch (fault.target()) {
        case LEADER -> checkAtMost("id in storm.faults", fault.id(), "shardCount", shardCount);
        case NODE -> checkAtMost("id in storm.faults", fault.id(), "nodeCount", nodeCount);
      }
    }
  }
}
