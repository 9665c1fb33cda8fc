package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.simulation.Seeds;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/**
 * Runs the server and the SDK under seeded faults. docs/internals/testing.md shows how to replay a
 * seed.
 */
class DeterministicSimulationTest {
  private static final int SEED_COUNT = 450;
  private static final int CONFLICT_SEED_COUNT = 300;
  private static final int MEMORY_SEED_COUNT = 20;
  private static final int STORM_SEED_COUNT = 20;
  private static final int LEASE_SEED_COUNT = 12;
  private static final int FOLD_SEED_COUNT = 20;
  private static final int RESEND_SEED_COUNT = 50;
  private static final int RESTORE_SEED_COUNT = 20;
  private static final int ORDER_SEED_COUNT = 6;

  /** A change that stops the seeds from reaching one of these would leave the test vacuous. */
  private static final List<String> REQUIRED_EVENTS =
      List.of(
          "commits",
          "refusals",
          "dependentVerdicts",
          "invalidVerdicts",
          "repeatedVerdicts",
          "fallbacks",
          "redirects",
          "resolutions",
          "snapshotReads",
          "downloadedNodes",
          "resumedDownloads",
          "pagesFETCHED",
          "pagesHIT",
          "pagesPATCHED",
          "pagesREVALIDATED",
          "uploadsWithoutDownload",
          "localViews",
          "prunedReads",
          "revokedTransactions",
          "snapshotInstalls",
          "archiveManifests",
          "splits",
          "movedShards",
          "deletedReplicas",
          "drainedNodes",
          "momentsWithDeadNode");

  private static final List<String> REQUIRED_CONFLICT_EVENTS =
      List.of(
          "operationsCheckedAgainstView",
          "mergesWithChildren",
          "savesDuringSync",
          "unobservedTransactions",
          "unchangedRetries",
          "consentedOrAmendedRetries",
          "serverRetries",
          "committedRetries",
          "restores",
          "verdictsBASE_LOST",
          "verdictsHISTORY_PRUNED");

  private final RunTotals totals = new RunTotals();

  @Test
  void keepsEveryPromiseAndRecoversAfterTheFaultsEnd() {
    runWithoutLoggedErrors(SEED_COUNT, Scenario::run);
    totals.assertReached(REQUIRED_EVENTS, SEED_COUNT);
  }

  @Test
  void answersCorrectlyWhileTheCachesShrinkAndGrow() {
    runWithoutLoggedErrors(MEMORY_SEED_COUNT, Scenario::runUnderMemoryPressure);
    totals.assertReached(List.of("commits", "downloadedNodes"), MEMORY_SEED_COUNT);
  }

  @Test
  void justifiesEveryVerdictUnderConcentratedConflicts() {
    Seeds.runEach(CONFLICT_SEED_COUNT, seed -> totals.addRun(ConflictScenario.run(seed)));
    totals.assertReached(REQUIRED_CONFLICT_EVENTS, CONFLICT_SEED_COUNT);
  }

  @Test
  void commitsAtomicallyWhileOffersToWitnessesFail() {
    Seeds.runEach(STORM_SEED_COUNT, seed -> totals.addRun(StormScenario.run(seed)));
    totals.assertReached(List.of("commits", "fallbacks"), STORM_SEED_COUNT);
  }

  @Test
  void coversAcknowledgedCommitsUnderPartitionLeases() {
    Seeds.runEach(LEASE_SEED_COUNT, seed -> totals.addRun(LeaseScenario.run(seed)));
    totals.assertReached(List.of("commits", "renewalsAfterLocalScans"), LEASE_SEED_COUNT);
  }

  @Test
  void indexesEveryRecordWhileFoldsRaceWithCommits() {
    runWithoutLoggedErrors(FOLD_SEED_COUNT, FoldScenario::run);
    totals.assertReached(List.of("commits", "refusals"), FOLD_SEED_COUNT);
  }

  @Test
  void decidesEveryTransactionOnceThroughRepeatedRestores() {
    Seeds.runEach(RESTORE_SEED_COUNT, seed -> totals.addRun(RestoreScenario.run(seed)));
    totals.assertReached(List.of("restores", "verdictsBASE_LOST"), RESTORE_SEED_COUNT);
  }

  @Test
  void rebuildsTheTreeAfterARestoreWithoutAPerson() {
    Seeds.runEach(RESEND_SEED_COUNT, seed -> totals.addRun(ResendScenario.run(seed)));
    totals.assertReached(List.of("serverRetries", "committedRetries"), RESEND_SEED_COUNT);
  }

  @Test
  void changesNothingSilentlyInAnyOrderOfResends() {
    Seeds.runEach(RESEND_SEED_COUNT, seed -> totals.addRun(ReorderScenario.run(seed)));
    totals.assertReached(List.of("seedsRebuilt", "committedRetries"), RESEND_SEED_COUNT);
  }

  @Test
  void changesNothingSilentlyUnderRulesAndPartialGrants() {
    Seeds.runEach(RESEND_SEED_COUNT, seed -> totals.addRun(ReorderScenario.runWithRules(seed)));
    totals.assertReached(
        List.of("seedsRebuilt", "verdictsRULE_VIOLATED", "verdictsNOT_AUTHORIZED"),
        RESEND_SEED_COUNT);
  }

  @Test
  void keepsEachOrderOfALostMorningSync() {
    Seeds.runEach(ORDER_SEED_COUNT, seed -> totals.addRun(OrderScenario.run(seed)));

    totals.assertReached(List.of("resentOrders", "resentOrdersWithRules"), ORDER_SEED_COUNT);
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(Scenario.run(seed).traceHash())
          .isEqualTo(Scenario.run(seed).traceHash())
          .isNotEqualTo(Scenario.run(-seed).traceHash());
    }
  }

  private void runWithoutLoggedErrors(int seedCount, LongFunction<RunResult> scenario) {
    LoggedErrors.assertNoneDuring(
        () -> Seeds.runEach(seedCount, seed -> totals.addRun(scenario.apply(seed))));
  }
}
