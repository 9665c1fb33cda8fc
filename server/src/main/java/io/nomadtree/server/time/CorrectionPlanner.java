package io.nomadtree.server.time;

import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.ClockSteps;
import java.util.Optional;

/**
 * Decides when the {@link Timeline} changes.
 *
 * <p>When a majority of the clocks steps, it is unknown whether they were wrong before or are wrong
 * now, and a step back gets a correction in either case. If they later return, the step was the
 * fault: the dates before it are valid, and those since are not.
 */
public final class CorrectionPlanner {
  /** Exceeds the time in which all nodes follow a step. */
  private static final long STEP_MARGIN_MILLIS = 2 * ClockEstimator.STEP_DELAY_MILLIS;

  private static final int MAX_STEP_COUNT = 100;

  /** What the root's shard has to log in one entry. */
  public record Plan(Timeline timeline, ClockSteps steps) {}

  private final ClusterTime time;

  public CorrectionPlanner(ClusterTime time) {
    this.time = time;
  }

  /**
   * Returns the change that is due, given the {@code logged} steps. Call it several times a second.
   */
  public Optional<Plan> planTimeline(ClockSteps logged) {
    // A step is published before its estimate, so the estimate must be read first.
    ClockEstimator.Estimate estimate = time.getEstimate();
    if (!estimate.isConfirmed() || !estimate.hasMajority()) {
      return Optional.empty();
    }
    ClusterTime.Step step = time.getLastStep();
    if (step != null && step.timestamp() > logged.getCountedThrough()) {
      return Optional.of(planStep(logged, step));
    }
    // The correction of a step back then begins above the step, also on an idle cluster, and if
    // another leader has logged the step.
    time.observeTimestamp(logged.getCountedThrough());
    if (!time.needsCorrection()) {
      return Optional.empty();
    }
    Timeline timeline = time.getTimeline();
    return Optional.of(
        new Plan(
            timeline.addCorrection(
                getNextTimestamp(), time.estimateUnixMillis(), timeline.getVersion() + 1),
            logged));
  }

  private Plan planStep(ClockSteps logged, ClusterTime.Step step) {
    ClockSteps.Builder steps = ClockSteps.newBuilder().setCountedThrough(step.maxTimestamp());

    for (ClockSteps.Step earlier : logged.getStepsList()) {
      long totalMillis = earlier.getTotalMillis() + step.deltaMillis();
      if (Math.abs(totalMillis) <= ClusterTime.MAX_LEAD_MILLIS) {
        return new Plan(planReturn(earlier.getTimestamp(), step.deltaMillis() > 0), steps.build());
      }
      steps.addSteps(earlier.toBuilder().setTotalMillis(totalMillis));
    }
    if (steps.getStepsCount() == MAX_STEP_COUNT) {
      steps.removeSteps(0);
    }
    steps.addStepsBuilder().setTimestamp(step.timestamp()).setTotalMillis(step.deltaMillis());
    return new Plan(time.getTimeline(), steps.build());
  }

  private Timeline planReturn(long stepTimestamp, boolean isForward) {
    Timeline timeline = time.getTimeline();
    if (!isForward) {
      return timeline.addReturn(stepTimestamp, getNextTimestamp(), time.estimateUnixMillis());
    }
    // Nodes already issue timestamps by the current timeline, so these keep their dates.
    long returnMillis = time.estimateUnixMillis() - STEP_MARGIN_MILLIS;
    return timeline.addReturn(stepTimestamp, timeline.toTimestamp(returnMillis), returnMillis);
  }

  private long getNextTimestamp() {
    return Timestamps.getNext(time.getHighestTimestamp(), 0);
  }
}
