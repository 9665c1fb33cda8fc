package io.nomadtree.server.runtime;

import java.util.Arrays;

/**
 * Tells a host that other processes overload from a node that is merely busy. Threads wait for a
 * core in both cases, but only a starved node can stall for seconds. Not thread-safe.
 */
final class StarvationMeter {
  /** With its median, a collection or a short burst changes nothing. */
  private static final int SAMPLE_COUNT = 21;

  /** A process that gets this share of its cores waits for its own threads. */
  private static final double MIN_BUSY_SHARE = 0.25;

  private final int coreCount;
  private final long[] samples = new long[SAMPLE_COUNT];
  private int nextIndex;
  private long lastNanos;
  private long lastCpuNanos;

  StarvationMeter(int coreCount, long nowNanos, long cpuNanos) {
    this.coreCount = coreCount;
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
  }

  /**
   * Adds a sample, and returns how long threads have recently waited for other processes.
   *
   * @param cpuNanos the CPU time of this process so far
   */
  long addSample(long nowNanos, long cpuNanos, long wakeUpMicros) {
    boolean isBusy = cpuNanos - lastCpuNanos >= MIN_BUSY_SHARE * coreCount * (nowNanos - lastNanos);
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    samples[nextIndex] = isBusy ? 0 : wakeUpMicros;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    long[] sorted = samples.clone();
    Arrays.sort(sorted);
    return sorted[SAMPLE_COUNT / 2];
  }
}
