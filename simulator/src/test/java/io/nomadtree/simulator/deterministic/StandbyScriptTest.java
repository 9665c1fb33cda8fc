package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.Standby;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that follows the archive of another one, and its promotion. */
final class StandbyScriptTest extends ArchiveRestoreTestBase {
  private final List<SimulatedDevice> reps = List.of(addDevice(), addDevice(), addDevice());

  /** The additions show an entry that is applied twice, or not at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotedStandbyEqualsItsSourceAlthoughEachCommandIsInterrupted(boolean hasBase) {
    Verdict first = commitAndArchive(reps.getFirst());
    if (hasBase) {
      configureBases(Duration.ofSeconds(5), ArchiveSettings.DEFAULT_RETENTION);
      awaitBaseThrough(first.getTimestamp());
    }
    Target target = createTarget();
    for (int requestCount = 1; requestCount < 40; requestCount++) {
      work();
      copyArchive(target);
      target.operator.interruptAfter(requestCount % 20);
      try {
        target.operator.openStandby().advance();
      } catch (ArchiveOperator.InterruptedRestoreException _) {
        // The next run continues.
      }
    }
    fleet.drain(reps);
    checker.awaitCaughtUp();
    copyArchive(target);

    EpochOrigin origin = null;
    for (int requestCount = 1; origin == null; requestCount++) {
      target.operator.interruptAfter(requestCount);
      try {
        origin = target.operator.promoteStandby();
      } catch (ArchiveOperator.InterruptedRestoreException _) {
        // The next run continues.
      }
    }

    assertEqualsSource(target, origin);
  }

  @Test
  void twoProcessesFollowAtOnceAndEndWithThePromotion() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    List<Standby> followers = List.of(target.operator.openStandby(), target.operator.openStandby());
    for (int round = 0; round < 12; round++) {
      work();
      copyArchive(target);
      assertThat(followers.get(round / 2 % 2).advance()).isTrue();
    }
    fleet.drain(reps);
    checker.awaitCaughtUp();
    copyArchive(target);

    assertEqualsSource(target, target.operator.promoteStandby());

    assertThat(followers.getFirst().advance()).isFalse();
  }

  @Test
  void plainRestoreRefusesAStandby() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();

    assertThatThrownBy(() -> target.restore(Cut.Target.LATEST))
        .hasMessageContaining("cluster promote");
    assertThatThrownBy(() -> target.operator.restoreArchive(Cut.Target.LATEST, /* isTest= */ true))
        .hasMessageContaining("cluster promote");
  }

  @Test
  void promotionDoesNotSealAnArchiveWhoseLogLacksASegment() {
    commitAndArchive(reps.getFirst());
    Target target = createTarget();
    target.operator.openStandby();
    List<String> appliedSegments = listObjects(".*/segments/.*");
    commitAndArchive(reps.getFirst());
    copyArchive(target);
    listObjects(".*/segments/.*").stream()
        .filter(name -> !appliedSegments.contains(name))
        .forEach(target.store.getObjects()::remove);
    int objectCount = target.store.getObjects().size();

    assertThatThrownBy(target.operator::promoteStandby)
        .hasMessageContainingAll("is missing", "cannot continue");

    assertThat(target.store.getObjects()).hasSize(objectCount);
  }

  /** It returns in the middle of the syncs, so that segments have entries above their manifest. */
  private void work() {
    for (int index = 0; index < 6; index++) {
      for (SimulatedDevice rep : reps) {
        queueInsert(rep);
        rep.getDevice().transact(tx -> tx.add(NodeId.ROOT, "count", 1));
        if (!rep.isSyncing()) {
          rep.startSync(0);
        }
      }
      simulation.runFor(1 + simulation.getRandom().nextInt(150));
    }
  }

  private void copyArchive(Target target) {
    target.store.getObjects().putAll(store.getObjects());
  }

  private void assertEqualsSource(Target target, EpochOrigin origin) {
    assertThat(origin.getIsLatestCut()).isTrue();
    assertThat(target.listVerdicts()).isEqualTo(source.listVerdicts(Long.MAX_VALUE));
    assertThat(target.reader.readTree(WHOLE_TREE)).isEqualTo(source.readTree(WHOLE_TREE));
  }
}
