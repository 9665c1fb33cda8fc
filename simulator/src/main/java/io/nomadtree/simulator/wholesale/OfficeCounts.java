package io.nomadtree.simulator.wholesale;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The items of committed and of failed transactions, by period and kind. Thread-safe. */
public final class OfficeCounts {
  private final Map<String, Map<String, Long>> countsByPeriod = new ConcurrentSkipListMap<>();

  void addCount(String period, String kind, long count) {
    countsByPeriod
        .computeIfAbsent(period, _ -> new ConcurrentSkipListMap<>())
        .merge(kind, count, Long::sum);
  }

  public void addAll(Map<String, Map<String, Long>> other) {
    other.forEach(
        (period, counts) -> counts.forEach((kind, count) -> addCount(period, kind, count)));
  }

  public Map<String, Map<String, Long>> toMap() {
    return countsByPeriod;
  }
}
