package io.nomadtree.server.shard;

/**
 * The shortest recent time from appending an entry to applying it. An attempt holds its locks for
 * two to four of those, so the timeouts for locks grow with it. A minimum follows the distance
 * between the replicas and not their load, under which longer waits would only add to the queue.
 * The shard's scheduler adds samples, and any thread can read.
 */
public final class LogLatency {
  private static final int WINDOW_SAMPLE_COUNT = 8;

  /** It keeps the scaled timeouts below those of reads and calls. */
  private static final long MAX_MILLIS = 100;

  private static final long DISTANT_MILLIS = 15;

  private volatile long previousMinMillis;
  private volatile long minMillis = MAX_MILLIS;
  private int sampleCount;

  void addSample(long millis) {
    minMillis = Math.min(minMillis, millis);
    if (++sampleCount == WINDOW_SAMPLE_COUNT) {
      previousMinMillis = minMillis;
      minMillis = MAX_MILLIS;
      sampleCount = 0;
    }
  }

  /** Returns 0 until a window of samples is full. */
  public long getMillis() {
    return Math.min(previousMinMillis, minMillis);
  }

  /** Returns whether a round trip costs more than the messages that a witness needs. */
  public boolean isDistant() {
    return getMillis() >= DISTANT_MILLIS;
  }

  /** Returns {@code roundCount} times the latency, and at least {@code floorMillis}. */
  long scaleTimeout(long floorMillis, int roundCount) {
    return Math.max(floorMillis, roundCount * getMillis());
  }
}
