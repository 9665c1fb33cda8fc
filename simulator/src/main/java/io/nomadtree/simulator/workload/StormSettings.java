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
 * @param earlierStorms each follows a night and a period of offline work, as the storm itself does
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
    List<EarlierStorm> earlierStorms,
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

  /** A storm before the one of the report, with {@code deviceShare} of the fleet. */
  public record EarlierStorm(int seconds, double deviceShare) {
    public EarlierStorm {
      checkAtLeast("seconds", seconds, 1);
      checkShare("deviceShare", deviceShare);
    }
  }

  /** Returns the settings of {@code earlier}, which has neither faults nor readers. */
  public StormSettings deriveSettings(EarlierStorm earlier) {
    return new StormSettings(
        earlier.seconds(),
        arrivalCurve,
        maxConcurrentSyncCount,
        defersReplies,
        hasFeedConsumer,
        syncTimeoutSeconds,
        morningCount,
        List.of(),
        List.of(),
        List.of(),
        pastReadShare);
  }

  /** Returns whether the fleet has synced between the history and the storm. */
  public boolean followsEarlierSync() {
    return morningCount > 1 || !earlierStorms.isEmpty();
  }

  int getShortestSeconds() {
    return earlierStorms.stream().mapToInt(EarlierStorm::seconds).reduce(seconds, Math::min);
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
