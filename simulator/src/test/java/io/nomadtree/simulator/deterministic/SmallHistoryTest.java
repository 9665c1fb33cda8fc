package io.nomadtree.simulator.deterministic;

import io.nomadtree.server.simulation.Seeds;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Runs a fixed sample of the {@link SmallHistory} space. docs/internals/testing.md shows how to run
 * all.
 */
class SmallHistoryTest {
  private static final int SAMPLE_SIZE = 4000;

  @Test
  void decidesEachHistoryByTheContract() {
    RunTotals totals = new RunTotals();
    Seeds.runEach(
        SAMPLE_SIZE,
        seed -> {
          RunResult result = SmallHistory.run(seed);
          if (result != null) {
            totals.addRun(result);
          }
        });
    totals.assertReached(List.of("commits", "refusals", "redirects"), 500);
  }
}
