package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Runs the server and the SDK under seeded faults. docs/testing.md shows how to replay a seed. */
class DeterministicSimulationTest {
  private static final int SEED_COUNT = 300;
  private static final int CONFLICT_SEED_COUNT = 300;
  private static final int RESTORE_SEED_COUNT = 20;
  private static final int MIN_EVENT_COUNT = 10;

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
          "splits",
          "movedShards",
          "deletedReplicas",
          "drainedNodes",
          "momentsWithDeadNode");

  @Test
  void keepsEveryPromiseAndRecoversAfterTheFaultsEnd() {
    // A pool task reports an invariant violation as a logged error, and the request is retried.
    ListAppender<ILoggingEvent> errors = new ListAppender<>();
    errors.start();
    Logger logger = (Logger) LoggerFactory.getLogger(Futures.class);
    logger.setLevel(Level.ERROR);
    logger.addAppender(errors);
    Map<String, Long> counts = new ConcurrentSkipListMap<>();
    try {
      Seeds.runEach(
          SEED_COUNT,
          seed -> {
            Scenario.Result result = Scenario.run(seed);
            assertThat(result.check().isPassed()).as(result.check()::formatSummary).isTrue();
            result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
          });

    } finally {
      logger.detachAppender(errors);
    }
    System.out.println("Checked: " + counts);
    assertThat(errors.list).isEmpty();
    if (Long.getLong("seedCount", SEED_COUNT) >= SEED_COUNT) {
      assertThat(REQUIRED_EVENTS)
          .allSatisfy(
              event ->
                  assertThat(counts.getOrDefault(event, 0L))
                      .as(event)
                      .isGreaterThanOrEqualTo(MIN_EVENT_COUNT));
    }
  }

  @Test
  void justifiesEveryVerdictUnderConcentratedConflicts() {
    Seeds.runEach(
        CONFLICT_SEED_COUNT,
        seed -> {
          ConflictScenario scenario = new ConflictScenario(seed);
          scenario.runRandomSteps();
          CheckResult result = scenario.finish();
          assertThat(result.isPassed()).as(result::formatSummary).isTrue();
        });
  }

  @Test
  void decidesEveryTransactionOnceThroughRepeatedRestores() {
    Seeds.runEach(RESTORE_SEED_COUNT, RestoreScenario::run);
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(Scenario.run(seed).traceHash())
          .isEqualTo(Scenario.run(seed).traceHash())
          .isNotEqualTo(Scenario.run(-seed).traceHash());
    }
  }
}
