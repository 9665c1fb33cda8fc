package io.nomadtree.server.api;

import java.util.function.LongSupplier;

/**
 * Gives rejected syncs their times to return, spaced at the rate at which the queue drains. Each
 * then finds room in the queue at its second request. Thread-safe.
 */
final class RetrySchedule {
  private static final double INITIAL_SYNCS_PER_SECOND = 100;
  private static final double MIN_SYNCS_PER_SECOND = 25;
  private static final long MAX_DELAY_MILLIS = 120_000;

  /** The weight of one second's measurement in the moving average. */
  private static final double SMOOTHING_FACTOR = 0.3;

  private final LongSupplier monotonicMillis;
  private double syncsPerSecond = INITIAL_SYNCS_PER_SECOND;
  private long intervalStartMillis;
  private int intervalSyncCount;
  private double lastReturnMillis;

  RetrySchedule(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    intervalStartMillis = monotonicMillis.getAsLong();
    lastReturnMillis = (double) intervalStartMillis;
  }

  /** Records that a sync has left the queue. */
  synchronized void recordDequeue() {
    long nowMillis = monotonicMillis.getAsLong();
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (elapsedMillis >= 1000) {
      // A longer interval includes time without a queue, and says nothing about the capacity.
      if (elapsedMillis < 1100) {
        double measured = Math.max(MIN_SYNCS_PER_SECOND, intervalSyncCount * 1e3 / elapsedMillis);
        syncsPerSecond += SMOOTHING_FACTOR * (measured - syncsPerSecond);
      }
      intervalStartMillis = nowMillis;
      intervalSyncCount = 0;
    }
    intervalSyncCount++;
  }

  /** Reserves the next time to return, and returns the whole seconds until then. */
  synchronized int reserveDelaySeconds() {
    double nowMillis = (double) monotonicMillis.getAsLong();
    lastReturnMillis =
        Math.min(
            Math.max(lastReturnMillis, nowMillis) + 1000 / syncsPerSecond,
            nowMillis + MAX_DELAY_MILLIS);
    return Math.max(1, (int) ((lastReturnMillis - nowMillis) / 1000));
  }
}
