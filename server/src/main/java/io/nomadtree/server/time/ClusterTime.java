package io.nomadtree.server.time;

import io.nomadtree.core.Timeline;
import io.nomadtree.server.runtime.Environment;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * This node's view of the cluster's time, on which a majority of the wall clocks agrees, and of its
 * {@link Timeline}. Timestamps and dates come from here, never from the node's own wall clock. A
 * {@link ClockExchange} keeps it current. Thread-safe.
 */
public final class ClusterTime {
  /** Timestamps that lead the time by more need a correction. It exceeds the lead of a ceiling. */
  static final long MAX_LEAD_MILLIS = 2000;

  /**
   * A change of the time by over {@link #MAX_LEAD_MILLIS}, as this process has seen it.
   *
   * @param timestamp that of the last time before it that a majority has confirmed
   * @param maxTimestamp an upper bound of {@code timestamp} on the other nodes
   */
  record Step(long timestamp, long maxTimestamp, long deltaMillis) {}

  private record Confirmation(long timestamp, long maxTimestamp, long offsetMillis) {}

  private final Environment environment;
  private final AtomicLong highestTimestamp = new AtomicLong();
  private volatile Timeline timeline = Timeline.UNCORRECTED;
  private volatile ClockEstimator.Estimate estimate = ClockEstimator.Estimate.UNKNOWN;
  private volatile @Nullable Step lastStep;
  private volatile long trackedSinceMillis;

  /** Confined to the scheduler of the {@link ClockExchange}. */
  private @Nullable Confirmation lastConfirmation;

  public ClusterTime(Environment environment) {
    this.environment = environment;
  }

  /** Returns the timestamp of the time in {@code delayMillis}, or 1 while the time is unknown. */
  public long getTimestampAfter(long delayMillis) {
    // A correction is published after the step that caused it, so it must be read first.
    Timeline current = timeline;
    OptionalLong unixMillis = toUnixMillis(estimate);
    return unixMillis.isEmpty() ? 1 : current.toTimestamp(unixMillis.getAsLong() + delayMillis);
  }

  /** Returns false from the start of the process until it has a basis for timestamps. */
  public boolean isKnown() {
    return estimate.offsetMillis().isPresent();
  }

  public long getCurrentTimestamp() {
    return getTimestampAfter(0);
  }

  /** Returns the Unix time, unless no majority has confirmed it or one contradicts it. */
  public OptionalLong findConfirmedMillis() {
    ClockEstimator.Estimate current = estimate;
    return current.isConfirmed() ? toUnixMillis(current) : OptionalLong.empty();
  }

  /** Returns the best estimate of the Unix time, which at first is the node's own wall clock. */
  public long estimateUnixMillis() {
    return toUnixMillis(estimate).orElseGet(environment::getWallClockMillis);
  }

  /** Returns how far the node's own wall clock is ahead of the cluster's time. */
  public long getClockErrorMillis() {
    return environment.getWallClockMillis() - estimateUnixMillis();
  }

  /** Returns how far the highest known timestamp or ceiling is ahead of the time, or 0. */
  public long getLeadMillis() {
    return Math.max(0, timeline.toUnixMillis(highestTimestamp.get()) - estimateUnixMillis());
  }

  /** Returns whether timestamps have run ahead, and this node has no correction for them yet. */
  public boolean needsCorrection() {
    return getLeadMillis() > MAX_LEAD_MILLIS;
  }

  /** Returns the date of an issued timestamp. One that still awaits its correction gets now. */
  public long getDateMillis(long timestamp) {
    long dateMillis = timeline.toUnixMillis(timestamp);
    long nowMillis = findConfirmedMillis().orElse(dateMillis);
    return dateMillis > nowMillis + MAX_LEAD_MILLIS ? nowMillis : dateMillis;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Takes {@code durable} if its version is higher than that of the current timeline. */
  public synchronized void updateTimeline(Timeline durable) {
    if (durable.getVersion() > timeline.getVersion()) {
      timeline = durable;
    }
  }

  /** Records a timestamp or ceiling that a shard has reached. */
  public void observeTimestamp(long timestamp) {
    if (timestamp > highestTimestamp.get()) {
      highestTimestamp.accumulateAndGet(timestamp, Math::max);
    }
  }

  /**
   * Returns the Unix time since which some node has always run and known the time, or 0 until this
   * one knows it. A step of the clocks in the preceding stop cannot be told from downtime.
   */
  public long getTrackedSinceMillis() {
    return trackedSinceMillis;
  }

  void setTrackedSinceMillis(long unixMillis) {
    trackedSinceMillis = unixMillis;
  }

  long getHighestTimestamp() {
    return highestTimestamp.get();
  }

  ClockEstimator.Estimate getEstimate() {
    return estimate;
  }

  @Nullable Step getLastStep() {
    return lastStep;
  }

  void setEstimate(ClockEstimator.Estimate latest) {
    if (latest.isConfirmed() && latest.hasMajority()) {
      long offsetMillis = latest.offsetMillis().orElseThrow();
      long unixMillis = environment.getMonotonicMillis() + offsetMillis;
      Confirmation previous = lastConfirmation;
      if (previous != null && Math.abs(offsetMillis - previous.offsetMillis) > MAX_LEAD_MILLIS) {
        lastStep =
            new Step(
                previous.timestamp, previous.maxTimestamp, offsetMillis - previous.offsetMillis);
      }
      lastConfirmation =
          new Confirmation(
              timeline.toTimestamp(unixMillis),
              timeline.toTimestamp(unixMillis + ClockEstimator.STEP_DELAY_MILLIS),
              offsetMillis);
    }
    estimate = latest;
  }

  private OptionalLong toUnixMillis(ClockEstimator.Estimate source) {
    return source.offsetMillis().isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(environment.getMonotonicMillis() + source.offsetMillis().getAsLong());
  }
}
