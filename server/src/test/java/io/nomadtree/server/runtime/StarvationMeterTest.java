package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationMeterTest {
  private static final int CORE_COUNT = 4;
  private static final long PERIOD_NANOS = 100_000_000;

  private final StarvationMeter meter = new StarvationMeter(CORE_COUNT, 0, 0);
  private long nowNanos;
  private long cpuNanos;

  @Test
  void reportsLastingWaitsOfAProcessThatGetsLittleCpu() {
    assertThat(addSamples(15, 0.1, 4000)).isEqualTo(4000);
  }

  @Test
  void ignoresWaitsForTheThreadsOfTheSameProcess() {
    assertThat(addSamples(100, 0.7, 4000)).isZero();
  }

  @Test
  void ignoresAShortBurst() {
    addSamples(50, 0.1, 100);

    assertThat(addSamples(5, 0.1, 30_000)).isEqualTo(100);
  }

  /** Returns the highest result. */
  private long addSamples(int count, double cpuShare, long wakeUpMicros) {
    long maxMicros = 0;
    for (int i = 0; i < count; i++) {
      nowNanos += PERIOD_NANOS;
      cpuNanos += (long) (cpuShare * CORE_COUNT * PERIOD_NANOS);
      maxMicros = Math.max(maxMicros, meter.addSample(nowNanos, cpuNanos, wakeUpMicros));
    }
    return maxMicros;
  }
}
