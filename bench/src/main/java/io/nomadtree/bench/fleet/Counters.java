package io.nomadtree.bench.fleet;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Named sums, such as a node's Prometheus samples. Not thread-safe. */
final class Counters {
  private final Map<String, Double> valuesByName = new TreeMap<>();

  void addValue(String name, double value) {
    valuesByName.merge(name, value, Double::sum);
  }

  /** Adds each value of {@code other}, multiplied by {@code factor}. */
  Counters addAll(Counters other, double factor) {
    other.valuesByName.forEach((name, value) -> addValue(name, value * factor));
    return this;
  }

  /** Returns the sum of the values whose names start with {@code prefix}. */
  double sumValues(String prefix) {
    return groupValues(prefix, _ -> "").getOrDefault("", 0.0);
  }

  /**
   * Returns the values whose names start with {@code prefix}, summed by the key that {@code getKey}
   * gives the rest of the name.
   */
  Map<String, Double> groupValues(String prefix, UnaryOperator<String> getKey) {
    Map<String, Double> groups = new TreeMap<>();
    valuesByName.forEach(
        (name, value) -> {
          if (name.startsWith(prefix)) {
            groups.merge(getKey.apply(name.substring(prefix.length())), value, Double::sum);
          }
        });
    return groups;
  }
}
