package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.restore.RestoreRequest;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.deterministic.ArchiveRecorder.Snapshot;
import io.nomadtree.simulator.deterministic.ArchiveRestoreTestBase.Target;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Verifies, restores, replays and promotes snapshots of an archive in clusters of their own. None
 * of these may succeed while it lacks a commit that the source had confirmed as archived.
 *
 * @param verdicts all of the source
 * @param clockOffsetMillis of the clusters that it creates
 */
record RecoveryChecker(
    Random random, Coverage coverage, List<Verdict> verdicts, long clockOffsetMillis) {

  /** {@code firstTimestamp} is where the source's epoch begins. */
  void checkSnapshots(ArchiveRecorder recorder, long firstTimestamp) {
    List<Snapshot> snapshots = recorder.getSnapshots();
    snapshots.forEach(this::checkVerification);
    checkReplay(
        snapshots.get(random.nextInt(snapshots.size())),
        firstTimestamp,
        recorder.hasShortRetention());
    checkStandby(snapshots, recorder.hasShortRetention());
  }

  private void checkVerification(Snapshot snapshot) {
    RestoreRequest request =
        new RestoreRequest(Cut.Target.LATEST, /* replaysTail= */ true, /* acceptsLoss= */ false);
    Optional<RestorePlan> plan =
        tryCommand(
            "Verifications",
            snapshot.isRestorable(),
            () ->
                ArchiveRestore.verifyArchive(
                    ArchiveOperator.createReader(snapshot.objects()), request));
    plan.ifPresent(found -> assertNoCommitAbove(found.cut().timestamp(), snapshot));
  }

  /** It is a plain restore if the cut is the latest. */
  private void checkReplay(Snapshot snapshot, long firstTimestamp, boolean hasShortRetention) {
    long cut =
        random.nextInt(3) == 0 || verdicts.isEmpty()
            ? Long.MAX_VALUE
            : verdicts.get(random.nextInt(verdicts.size())).getTimestamp();
    Target target = createTarget(snapshot);
    TailOperator operator = new TailOperator(target.simulation, target.cluster, target.store);
    boolean hasWholeLog = !snapshot.hasChanged() && !hasShortRetention && cut > firstTimestamp;
    tryCommand(
            "Replays",
            snapshot.isRestorable() && (cut == Long.MAX_VALUE || hasWholeLog),
            () -> operator.restoreArchive(Cut.Target.ofTimestamp(cut), Set.of()))
        .ifPresent(origin -> checkVerdicts(target, origin, snapshot));
  }

  /**
   * The standby can be given any later location, and keeps running after a refusal. Most begin
   * before the first change and end after the last, when another log has reused their numbers.
   */
  private void checkStandby(List<Snapshot> snapshots, boolean hasShortRetention) {
    int lastIndex = random.nextInt(3) > 0 ? snapshots.size() - 1 : random.nextInt(snapshots.size());
    int firstIndex = random.nextInt(3) > 0 ? 0 : random.nextInt(lastIndex + 1);
    int stepPercent = 25 * random.nextInt(4);
    Snapshot snapshot = snapshots.get(firstIndex);
    Target target = createTarget(snapshot);
    for (int index = firstIndex; index <= lastIndex; index++) {
      Snapshot next = snapshots.get(index);
      if (next.location() != snapshot.location() && index < lastIndex && random.nextBoolean()) {
        continue;
      }
      snapshot = next;
      ArchiveTestBase.replaceObjects(target.store, snapshot.objects());
      if (index == firstIndex || random.nextInt(100) < stepPercent) {
        var _ =
            tryCommand(
                "StandbySteps",
                !snapshots.get(lastIndex).hasChanged() && !hasShortRetention,
                () -> target.operator.openStandby().advance());
      }
    }
    Snapshot last = snapshot;
    tryCommand(
            last.hasChanged() ? "PromotionsAfterChange" : "Promotions",
            !last.hasChanged() && !hasShortRetention,
            target.operator::promoteStandby)
        .ifPresent(origin -> checkVerdicts(target, origin, last));
  }

  /** The verdicts up to the cut are the source's, and each later archived commit has one. */
  private void checkVerdicts(Target target, EpochOrigin origin, Snapshot snapshot) {
    long cut = origin.getTimestamp();
    List<Verdict> restored = target.listVerdicts();
    assertThat(restored.stream().filter(verdict -> verdict.getTimestamp() <= cut))
        .as("verdicts up to the cut")
        .containsExactlyElementsOf(
            verdicts.stream().filter(verdict -> verdict.getTimestamp() <= cut).toList());
    assertThat(restored.stream().map(Verdict::getTransaction))
        .as("archived commits")
        .containsAll(listArchivedCommits(snapshot).stream().map(Verdict::getTransaction).toList());
  }

  private void assertNoCommitAbove(long cut, Snapshot snapshot) {
    assertThat(listArchivedCommits(snapshot))
        .as("archived commits above the verified cut")
        .noneMatch(verdict -> verdict.getTimestamp() > cut);
  }

  private List<Verdict> listArchivedCommits(Snapshot snapshot) {
    return verdicts.stream()
        .filter(verdict -> verdict.getStatus() == VerdictStatus.COMMITTED)
        .filter(verdict -> verdict.getTimestamp() <= snapshot.archivedTimestamp())
        .toList();
  }

  private Target createTarget(Snapshot snapshot) {
    Target target = new Target(new MemoryObjectStore(new Simulation(1)), clockOffsetMillis);
    target.store.getObjects().putAll(snapshot.objects());
    return target;
  }

  /** Returns an empty result for a refusal. */
  private <T> Optional<T> tryCommand(String event, boolean mustSucceed, Supplier<T> command) {
    try {
      T result = command.get();
      coverage.count("completed" + event);
      return Optional.of(result);
    } catch (NomadtreeException e) {
      if (mustSucceed || e.getCode() != ErrorCode.MALFORMED) {
        throw new AssertionError("needless refusal among " + event + ": " + e.getMessage(), e);
      }
      coverage.count("refused" + event);
      return Optional.empty();
    }
  }
}
