package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIdentity;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.restore.RestoreRequest;
import io.nomadtree.server.restore.Standby;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore checks all that its result needs before it seals the archive, or names the loss. */
final class RestorePlanScriptTest extends ArchiveRestoreTestBase {
  private final SimulatedDevice rep = addDevice();

  @Test
  void findsAMissingFirstSegmentBeforeTheSeal() {
    commitAndArchive(rep);
    commitAndArchive(rep);
    store.getObjects().keySet().removeIf(name -> name.contains("/bases/"));
    String first = ArchiveNames.getSegmentName(1, 1, 0);
    assertThat(store.getObjects().remove(first)).isNotNull();
    Target target = createTarget();

    assertThatThrownBy(() -> target.restore(Cut.Target.LATEST))
        .hasMessageContaining(first + " is missing");

    assertThat(target.store.getObjects()).isEqualTo(store.getObjects());
  }

  @Test
  void findsADamagedErasureInAVerification() {
    commitAndArchive(rep);
    store.getObjects().put("erasures/0000000000000001", ByteString.copyFromUtf8("damaged"));
    Target target = createTarget();

    assertThatThrownBy(() -> target.operator.verifyArchive(Cut.Target.LATEST))
        .hasMessageContainingAll("erasures/0000000000000001 is damaged", "--accept-loss");

    replay(target, Long.MAX_VALUE, /* acceptsLoss= */ true);
    assertThat(target.listVerdicts()).hasSize(1);
  }

  @Test
  void replaysTheLaterEpochs() {
    Verdict first = commitAndArchive(rep);
    TransactionId second = commitAndArchive(rep).getTransaction();
    Target earlier = createTarget();
    earlier.restore(Cut.Target.LATEST);
    List<TransactionId> later = commitDependentWork(earlier);
    Target target = createTargetAfter(earlier);

    replay(target, first.getTimestamp(), /* acceptsLoss= */ false);

    assertThat(listCommittedIds(target))
        .containsExactly(first.getTransaction(), second, later.getFirst(), later.getLast());
  }

  @Test
  void replaysAnEpochThatHasSegmentsButNoManifest() {
    TransactionId first = commitAndArchive(rep).getTransaction();
    Target earlier = createTarget();
    int epoch = earlier.restore(Cut.Target.LATEST).getEpoch();
    List<TransactionId> later = commitDependentWork(earlier);
    earlier
        .store
        .getObjects()
        .keySet()
        .removeIf(name -> name.matches("epoch-" + epoch + "/(manifests|bases)/.*"));
    Target target = createTargetAfter(earlier);

    replay(target, Long.MAX_VALUE, /* acceptsLoss= */ false);

    assertThat(listCommittedIds(target)).containsExactly(first, later.getFirst(), later.getLast());
  }

  @Test
  void keepsTheExclusionOfAnEarlierRestore() {
    Verdict first = commitAndArchive(rep);
    TransactionId mistake = commitAndArchive(rep).getTransaction();
    Target earlier = createTarget();
    new TailOperator(earlier.simulation, earlier.cluster, earlier.store)
        .restoreArchive(Cut.Target.ofTimestamp(first.getTimestamp()), Set.of(mistake));
    List<TransactionId> later = commitDependentWork(earlier);
    Target target = createTargetAfter(earlier);

    replay(target, first.getTimestamp(), /* acceptsLoss= */ false);

    assertThat(listCommittedIds(target))
        .containsExactly(first.getTransaction(), later.getFirst(), later.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheTransactionsOfAnotherBranch(boolean cutsOnAbandonedBranch) {
    Verdict first = commitAndArchive(rep);
    Verdict abandoned = commitAndArchive(rep);
    Target earlier = createTarget();
    earlier.restore(Cut.Target.ofTimestamp(first.getTimestamp()));
    commitDependentWork(earlier);
    long cut = (cutsOnAbandonedBranch ? abandoned : first).getTimestamp();

    assertThatThrownBy(() -> replay(createTargetAfter(earlier), cut, /* acceptsLoss= */ false))
        .hasMessageStartingWith((cutsOnAbandonedBranch ? 2 : 1) + " archived transactions");
  }

  @Test
  void replaysWhatAnEarlierRestoreWithoutOwnWorkHasLeftOut() {
    Verdict first = commitAndArchive(rep);
    TransactionId second = commitAndArchive(rep).getTransaction();
    Target earlier = createTarget();
    earlier.restore(Cut.Target.ofTimestamp(first.getTimestamp()));
    earlier.simulation.runFor(5000);
    Target target = createTargetAfter(earlier);

    replay(target, first.getTimestamp(), /* acceptsLoss= */ false);

    assertThat(listCommittedIds(target)).containsExactly(first.getTransaction(), second);
  }

  @Test
  void countsWhatAPlainCutLeavesOut() {
    Verdict first = commitAndArchive(rep);
    commitAndArchive(rep);
    Verdict last = commitAndArchive(rep);
    ArchiveOperator operator = new ArchiveOperator(simulation, cluster, store);
    LongFunction<Optional<String>> describeTail =
        cut ->
            ArchiveRestore.describeTail(
                operator.getReader(), operator.verifyArchive(Cut.Target.ofTimestamp(cut)));

    assertThat(describeTail.apply(last.getTimestamp())).isEmpty();
    assertThat(describeTail.apply(first.getTimestamp()))
        .contains("2 archived transactions after the cut");

    store.getObjects().remove(listObjects("epoch-1/segments/1/.*").getLast());
    assertThat(describeTail.apply(first.getTimestamp()).orElseThrow())
        .contains("a damage or a gap");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotSealForATokenThatTheArchiveRejects(boolean isStandby) {
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .setSubject("former-admin")
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, revocation));
    commitAndArchive(rep);
    Target target = createTarget();
    BackupLoader plain = target.operator.createLoader();
    BackupLoader loader =
        new BackupLoader(
            plain.getClient(), plain.getAwaiter(), new TokenIdentity("former-admin", 0, ""));

    assertThatThrownBy(
            () -> {
              if (isStandby) {
                Standby.open(
                        target.operator.getReader(),
                        loader,
                        ArchiveRestore.DEFAULT_PAGE_BYTES,
                        target.simulation.getRandom())
                    .promote(/* acceptsLoss= */ false, () -> {});
              } else {
                createRestore(target, loader).planRestore(target.simulation.getRandom());
              }
            })
        .hasMessageContainingAll("is revoked", "--token-file");

    assertThat(target.store.getObjects()).isEqualTo(store.getObjects());
  }

  @Test
  void refusesAReplayAcrossADroppedQueue() {
    long cut = commitAndArchive(rep).getTimestamp();
    configureArchive(10_000, ArchiveSettings.GatePolicy.DEFAULT);
    store.setDown(true);
    byte[] noise = new byte[20_000];
    simulation.getRandom().nextBytes(noise);
    rep.getDevice().transact(tx -> tx.set(NodeId.ROOT, "note", HexFormat.of().formatHex(noise)));
    fleet.drainAll();
    simulation.runFor(2000);
    store.setDown(false);
    simulation.runFor(10_000);
    assertThat(holdReply()).isTrue();
    Target target = createTarget();

    assertThatThrownBy(() -> replay(target, cut, /* acceptsLoss= */ false))
        .hasMessageContainingAll("has a gap", "the last good cut is");

    assertThat(target.store.getObjects()).isEqualTo(store.getObjects());
  }

  @Test
  void replaysPastAMissingSegmentOnlyIfTheLossIsAccepted() {
    Verdict first = commitAndArchive(rep);
    commitAndArchive(rep);
    String missing = listObjects(".*/segments/1/.*").getLast();
    TransactionId last = commitAndArchive(rep).getTransaction();
    store.getObjects().remove(missing);
    Target target = createTarget();

    assertThatThrownBy(() -> replay(target, first.getTimestamp(), /* acceptsLoss= */ false))
        .hasMessageContaining(missing + " is missing");

    replay(target, first.getTimestamp(), /* acceptsLoss= */ true);
    assertThat(target.listVerdicts())
        .map(Verdict::getTransaction)
        .containsExactly(first.getTransaction(), last);
  }

  @Test
  void takesTheIdempotencySecretFromTheTail() {
    long cut = commitAndArchive(rep).getTimestamp();
    ByteString secret = loadSecret(source, "first");
    assertThat(holdReply()).isTrue();
    Target target = createTarget();

    replay(target, cut, /* acceptsLoss= */ false);

    assertThat(loadSecret(target.reader, "other")).isEqualTo(secret);
  }

  @Test
  void letsOverlappingRunsSealForOneEpoch() {
    commitAndArchive(rep);
    Target target = createTarget();
    BackupLoader loader = target.operator.createLoader();
    ArchiveRestore first = createRestore(target, loader);
    ArchiveRestore second = createRestore(target, target.operator.createLoader());

    RestorePlan plan = first.sealArchive(first.planRestore(target.simulation.getRandom()));
    second.sealArchive(second.planRestore(target.simulation.getRandom()));
    first.loadCut(plan, ArchiveRestore.DEFAULT_PAGE_BYTES);
    loader.finishRestore(plan.base().getHorizon(), plan.lostCeiling());

    target.simulation.runFor(15_000);
    assertThat(target.cluster.getReplicas()).noneMatch(ReplicaStatus::getHasStopped);
  }

  @Test
  void refusesToContinueARestoreThatALaterOneHasReplaced() {
    commitAndArchive(rep);
    Target interrupted = createTarget();
    ArchiveRestore first = createRestore(interrupted, interrupted.operator.createLoader());
    first.sealArchive(first.planRestore(interrupted.simulation.getRandom()));
    Target later = createTargetAfter(interrupted);
    // Both simulations have one seed, and the epochs must differ.
    var _ = later.simulation.getRandom().nextLong();
    later.restore(Cut.Target.LATEST);
    commitDependentWork(later);
    replaceObjects(interrupted.store, later.store.getObjects());

    assertThatThrownBy(() -> interrupted.restore(Cut.Target.LATEST))
        .hasMessageContaining("a later restore has replaced");

    assertThat(interrupted.store.getObjects()).isEqualTo(later.store.getObjects());
  }

  private static ArchiveRestore createRestore(Target target, BackupLoader loader) {
    return new ArchiveRestore(
        target.operator.getReader(), loader, RestoreRequest.ofCut(Cut.Target.LATEST));
  }

  private Target createTargetAfter(Target earlier) {
    return new Target(earlier.store, simulation.getNowMillis() + 600_000);
  }

  /** The second transaction has a base in the restored epoch, and needs the first. */
  private static List<TransactionId> commitDependentWork(Target target) {
    SimulatedFleet laterFleet = new SimulatedFleet(target.simulation, target.cluster);
    var device =
        laterFleet.addDevice(Principal.createAdministrator("later"), new MemoryStore()).getDevice();
    device.subscribe("/");
    laterFleet.drainAll();
    TransactionId first = device.transact(tx -> tx.set(NodeId.ROOT, "note", "first")).id();
    laterFleet.drainAll();
    TransactionId second = device.transact(tx -> tx.set(NodeId.ROOT, "note", "second")).id();
    laterFleet.drainAll();
    target.simulation.runFor(5000);
    return List.of(first, second);
  }

  private static void replay(Target target, long cut, boolean acceptsLoss) {
    new TailOperator(target.simulation, target.cluster, target.store)
        .restoreArchive(
            new RestoreRequest(Cut.Target.ofTimestamp(cut), /* replaysTail= */ true, acceptsLoss),
            Set.of());
  }

  private static List<TransactionId> listCommittedIds(Target target) {
    return target.listVerdicts().stream()
        .filter(verdict -> verdict.getStatus() == VerdictStatus.COMMITTED)
        .map(Verdict::getTransaction)
        .toList();
  }

  private static ByteString loadSecret(BackupOperator operator, String proposed) {
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(
                InspectionRequest.newBuilder()
                    .setIdempotencySecret(ByteString.copyFromUtf8(proposed)));
    return operator
        .call(
            node -> node.getReadServices().router().callOwner(NodeId.ROOT.placementKey(), request))
        .getInspection()
        .getIdempotencySecret();
  }
}
