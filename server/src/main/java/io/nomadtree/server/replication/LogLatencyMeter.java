package io.nomadtree.server.replication;

import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * How long a node's log writes wait to become durable: the median of the means of the last five
 * seconds with writes. So one stall does not raise it, and a lasting change shows after three
 * seconds. If the disk takes longer for a read, that counts instead. One thread records, and any
 * thread can read.
 */
final class LogLatencyMeter {
  private static final long INTERVAL_MILLIS = 1000;
  private static final int INTERVAL_COUNT = 5;

  /** A write waits for two commits, whose thread wakes for its task and for three disk requests. */
  private static final int WAKE_UP_COUNT = 8;

  private static final int MIN_SLOWDOWN_FACTOR = 4;

  /** A smaller difference costs a sync less than a leadership transfer does. */
  private static final int MIN_SLOWDOWN_MILLIS = 25;

  private final IntSupplier readLatencyMillis;
  private final int[] meanMillisByInterval = new int[INTERVAL_COUNT];
  private int intervalIndex;
  private long intervalStartMillis = Long.MIN_VALUE;
  private long totalMillis;
  private int sampleCount;
  private volatile int latencyMillis;
  private volatile int lastLatencyMillis;

  LogLatencyMeter(IntSupplier readLatencyMillis) {
    this.readLatencyMillis = readLatencyMillis;
  }

  static boolean isMuchSlower(int latencyMillis, int otherLatencyMillis) {
    return latencyMillis >= (long) MIN_SLOWDOWN_FACTOR * otherLatencyMillis
        && latencyMillis - otherLatencyMillis >= MIN_SLOWDOWN_MILLIS;
  }

  int getLatencyMillis() {
    return Math.max(latencyMillis, readLatencyMillis.getAsInt());
  }

  /** Returns the mean of the last second with writes. */
  int getLastLatencyMillis() {
    return lastLatencyMillis;
  }

  /**
   * Takes the monotonic times at which the oldest write of a group commit was queued and synced.
   * The waits for a core are subtracted, so that a busy CPU does not look like a slow disk.
   */
  void recordCommit(long queuedMillis, long durableMillis, long wakeUpMicros) {
    if (sampleCount++ == 0) {
      intervalStartMillis = Math.max(intervalStartMillis, queuedMillis);
    }
    totalMillis += Math.max(0, durableMillis - queuedMillis - WAKE_UP_COUNT * wakeUpMicros / 1000);
    if (durableMillis - intervalStartMillis >= INTERVAL_MILLIS) {
      lastLatencyMillis = (int) (totalMillis / sampleCount);
      meanMillisByInterval[intervalIndex] = lastLatencyMillis;
      intervalIndex = (intervalIndex + 1) % INTERVAL_COUNT;
      intervalStartMillis = durableMillis;
      totalMillis = 0;
      sampleCount = 0;
      latencyMillis = Arrays.stream(meanMillisByInterval).sorted().toArray()[INTERVAL_COUNT / 2];
    }
  }
}
