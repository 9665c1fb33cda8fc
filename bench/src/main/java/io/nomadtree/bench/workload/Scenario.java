package io.nomadtree.bench.workload;

import java.util.Collections;
import java.util.List;

/**
 * The parameters that both load generators share.
 *
 * @param connectionCounts if there are several, a sweep selects the fastest for the measurement
 * @param arrivalRate open-loop arrivals per second, or 0 for a closed loop
 * @param baseLag a sync's base is the watermark that was returned this many syncs earlier
 * @param isStorm each device syncs once from the initial snapshot, without warm-up
 * @param skipsPull the download returns only the watermark
 * @param sweepSeconds the duration of each step of the sweep
 * @param openLoopSeconds the duration of an open-loop phase after the measured one, or 0
 * @param openLoopRate that phase's arrivals per second, or 0 for 90% of the measured rate
 */
public record Scenario(
    List<Integer> connectionCounts,
    int durationSeconds,
    int arrivalRate,
    int baseLag,
    boolean isStorm,
    boolean skipsPull,
    int sweepSeconds,
    int openLoopSeconds,
    int openLoopRate) {

  public Scenario {
    if (isStorm && (connectionCounts.size() > 1 || openLoopSeconds > 0)) {
      throw new IllegalArgumentException(
          "storm=true allows neither several connections values nor open_loop_duration");
    }
  }

  /** Creates a scenario with neither a sweep nor a following open-loop phase. */
  public Scenario(
      int connectionCount,
      int durationSeconds,
      int arrivalRate,
      int baseLag,
      boolean isStorm,
      boolean skipsPull) {
    this(
        List.of(connectionCount),
        durationSeconds,
        arrivalRate,
        baseLag,
        isStorm,
        skipsPull,
        0,
        0,
        0);
  }

  public static Scenario take(ScenarioProperties properties) {
    return new Scenario(
        properties.takeIntegers("connections", 24, 1),
        properties.takeInteger("duration", 15, 1),
        properties.takeInteger("rate", 0, 0),
        properties.takeInteger("base_lag", 1000, 1),
        properties.takeBoolean("storm"),
        properties.takeBoolean("skip_pull"),
        properties.takeInteger("sweep_duration", 3, 1),
        properties.takeInteger("open_loop_duration", 0, 0),
        properties.takeInteger("open_loop_rate", 0, 0));
  }

  /** Returns the number of connections to open. */
  public int connectionCount() {
    return Collections.max(connectionCounts);
  }
}
