package io.nomadtree.simulator.report;

import java.util.stream.LongStream;

/** Exact nearest-rank percentiles in milliseconds; all 0 without samples. */
public record Percentiles(double p50, double p99, double max) {
  public static Percentiles ofMicros(LongStream micros) {
    long[] sorted = micros.sorted().toArray();
    return new Percentiles(
        getPercentile(sorted, 50), getPercentile(sorted, 99), getPercentile(sorted, 100));
  }

  private static double getPercentile(long[] sortedMicros, long percent) {
    int rank = (int) Math.ceilDiv(sortedMicros.length * percent, 100);
    return rank == 0 ? 0 : sortedMicros[rank - 1] / 1e3;
  }
}
