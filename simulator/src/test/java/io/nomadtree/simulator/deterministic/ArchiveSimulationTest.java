package io.nomadtree.simulator.deterministic;

import io.nomadtree.server.simulation.Seeds;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class ArchiveSimulationTest {
  private static final int SEED_COUNT = 40;

  @Test
  void restoresExactlyTheHistoryAtTheCut() {
    RunTotals totals = new RunTotals();
    Seeds.runEach(SEED_COUNT, seed -> totals.addRun(ArchiveScenario.run(seed)));
    totals.assertReached(
        List.of(
            "restoresFromBase",
            "restoresFromFounding",
            "restoresAcrossEpochs",
            "earlierCuts",
            "interruptedRestores"),
        SEED_COUNT);
  }

  @Test
  void reportsNoSuccessThatLacksAnArchivedCommit() {
    RunTotals totals = new RunTotals();
    Seeds.runEach(SEED_COUNT, seed -> totals.addRun(ArchiveScenario.runWithChanges(seed)));
    totals.assertReached(
        List.of(
            "emptiedArchives",
            "rolledBackArchives",
            "movedArchives",
            "promotedStandbys",
            "completedReplays",
            "refusedReplays",
            "refusedVerifications",
            "refusedPromotionsAfterChange"),
        SEED_COUNT);
  }
}
