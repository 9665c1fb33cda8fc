package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Sums the counts of the runs of one test, and requires each run to pass. Thread-safe. */
final class RunTotals {
  private static final int MIN_EVENT_COUNT = 10;

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  Map<String, Long> getCounts() {
    return counts;
  }

  /** Prints the history too, if a single run is replayed. */
  void addRun(RunResult result) {
    if (Long.getLong("seedCount", 0) == 1) {
      System.out.println(HistoryPrinter.formatHistory(result.events()));
    }
    assertThat(result.check().isPassed()).as(result.check()::formatSummary).isTrue();
    result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    counts.merge("runs", 1L, Long::sum);
  }

  /**
   * Prints the sums. Fails if {@code minRunCount} runs have rarely reached one of {@code events}.
   */
  void assertReached(List<String> events, int minRunCount) {
    System.out.println("Checked: " + counts);
    if (counts.getOrDefault("runs", 0L) >= minRunCount) {
      assertThat(events)
          .allSatisfy(
              event ->
                  assertThat(counts.getOrDefault(event, 0L))
                      .as(event)
                      .isGreaterThanOrEqualTo(MIN_EVENT_COUNT));
    }
  }
}
