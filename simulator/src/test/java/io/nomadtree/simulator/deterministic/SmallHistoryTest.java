package io.nomadtree.simulator.deterministic;

import io.nomadtree.server.simulation.Seeds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs a fixed sample of the {@link SmallHistory} space. docs/testing.md shows how to run all. */
class SmallHistoryTest {
  private static final int SAMPLE_SIZE = 4000;

  /** A prime above the number of histories, so consecutive seeds visit each of them once. */
  private static final long STRIDE = 1_000_000_007;

  @Test
  void decidesEachHistoryByTheContract() {
    long historyCount = SmallHistory.countHistories();
    System.out.println("Histories: " + historyCount);
    RunTotals totals = new RunTotals();
    Seeds.runEach(
        SAMPLE_SIZE,
        seed -> {
          SmallHistory history = new SmallHistory(seed * STRIDE % historyCount);
          try {
            RunResult result = history.run();
            if (result != null) {
              totals.addRun(result);
            }
          } catch (AssertionError e) {
            throw new AssertionError(history + ": " + e.getMessage(), e);
          }
        });
    totals.assertReached(List.of("commits", "refusals", "redirects"), 500);
  }
}
