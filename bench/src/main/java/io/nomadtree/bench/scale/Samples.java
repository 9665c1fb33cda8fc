package io.nomadtree.bench.scale;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.ToDoubleFunction;

/** Measured values in ascending order. All statistics of no values are 0. */
final class Samples {
  private final double[] values;

  <T> Samples(Collection<T> items, ToDoubleFunction<T> getValue) {
    values = items.stream().mapToDouble(getValue).sorted().toArray();
  }

  /** Returns the lowest value that at least {@code share} of the values do not exceed. */
  double getQuantile(double share) {
    return values.length == 0 ? 0 : values[Math.max(0, (int) Math.ceil(share * values.length) - 1)];
  }

  double computeSum() {
    return Arrays.stream(values).sum();
  }

  double computeMean() {
    return Arrays.stream(values).average().orElse(0);
  }
}
