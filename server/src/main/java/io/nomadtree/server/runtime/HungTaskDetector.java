package io.nomadtree.server.runtime;

import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds tasks that hang in a system call, as on a disk sector that neither returns data nor fails.
 * Their threads are runnable for the JVM, and use no CPU time. It counts samples, so that a pause
 * of the process does not count. One thread records, and any thread can read.
 */
final class HungTaskDetector {
  static final int SAMPLE_PERIOD_MILLIS = 1000;

  /** A flush also waits without CPU time, but not for this long. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private record Sample(long cpuNanos, long repeatCount) {}

  private Map<Thread, Sample> samplesByThread = Map.of();
  private volatile int hungMillis;

  int getHungMillis() {
    return hungMillis;
  }

  /** {@code threads} are those that have run one task for at least a sample period. */
  void recordSamples(List<Thread> threads) {
    Map<Thread, Sample> samples = new HashMap<>();
    long maxRepeatCount = 0;
    for (Thread thread : threads) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      if (cpuNanos >= 0 && thread.getState() == Thread.State.RUNNABLE) {
        Sample last = samplesByThread.get(thread);
        long repeatCount = last != null && last.cpuNanos == cpuNanos ? last.repeatCount + 1 : 0;
        samples.put(thread, new Sample(cpuNanos, repeatCount));
        maxRepeatCount = Math.max(maxRepeatCount, repeatCount);
      }
    }
    samplesByThread = samples;
    hungMillis =
        maxRepeatCount < MIN_SAMPLE_COUNT
            ? 0
            : Math.clamp(maxRepeatCount * SAMPLE_PERIOD_MILLIS, 0, Integer.MAX_VALUE);
  }
}
