package io.nomadtree.server.time;

import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the {@link Timeline} changes. Not thread-safe.
 *
 * <p>When a majority of the clocks steps back, it is unknown whether they were wrong before or are
 * wrong now, and a correction follows in either case. If they went below every earlier value and
 * later return, the step was the fault, and the dates before it become valid again.
 */
public final class CorrectionPlanner {
  /** Exceeds the time in which all nodes follow a step. */
  private static final long STEP_MARGIN_MILLIS = 2 * ClockEstimator.STEP_DELAY_MILLIS;

  /** The state before a step back that has no precedent. */
  private record Checkpoint(long offsetMillis, Timeline timeline) {}

  private final ClusterTime time;
  private long lowestOffsetMillis = Long.MAX_VALUE;
  private @Nullable Checkpoint previous;
  private @Nullable Checkpoint beforeStep;

  public CorrectionPlanner(ClusterTime time) {
    this.time = time;
  }

  /** Returns the next version of the timeline if one is due. Call it several times a second. */
  public Optional<Timeline> planTimeline() {
    ClockEstimator.Estimate estimate = time.getEstimate();
    if (!estimate.isConfirmed() || !estimate.hasMajority()) {
      return Optional.empty();
    }
    Timeline timeline = time.getTimeline();
    long offsetMillis = estimate.offsetMillis().orElseThrow();
    if (beforeStep == null && offsetMillis < lowestOffsetMillis - ClusterTime.MAX_LEAD_MILLIS) {
      beforeStep = previous;
    }
    previous = new Checkpoint(offsetMillis, timeline);
    if (beforeStep == null) {
      lowestOffsetMillis = Math.min(lowestOffsetMillis, offsetMillis);
    } else if (Math.abs(offsetMillis - beforeStep.offsetMillis) <= ClusterTime.MAX_LEAD_MILLIS) {
      Timeline earlier = beforeStep.timeline;
      beforeStep = null;
      if (earlier.getVersion() < timeline.getVersion()) {
        // Nodes already issue timestamps by the current timeline, so these keep their dates.
        long returnMillis = time.estimateUnixMillis() - STEP_MARGIN_MILLIS;
        return Optional.of(
            earlier.addCorrection(
                timeline.toTimestamp(returnMillis), returnMillis, timeline.getVersion() + 1));
      }
    }
    if (!time.needsCorrection()) {
      return Optional.empty();
    }
    return Optional.of(
        timeline.addCorrection(
            Timestamps.getNext(time.getHighestTimestamp(), 0),
            time.estimateUnixMillis(),
            timeline.getVersion() + 1));
  }
}
