package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.inspection.TokenEndingSource;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.restore.RestoreRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.MemoryObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from an archive: the choice of the cut, the seal, and damage. */
final class ArchiveRestoreScriptTest extends ArchiveRestoreTestBase {
  private static final String SEGMENT = ".*/segments/.*";
  private static final ByteString GARBAGE = ByteString.copyFromUtf8("not what was written");

  private final SimulatedDevice rep = addDevice();

  @Test
  void restoresTheLatestCutAfterAnOutageOfTenMinutes() {
    store.setDown(true);
    for (int minute = 0; minute < 10; minute++) {
      commit(rep);
      simulation.runFor(60_000);
    }
    store.setDown(false);
    Verdict last = commitAndArchive(rep);

    EpochOrigin origin = assertRestores(createTarget(), Cut.Target.LATEST);

    assertThat(origin.getTimestamp()).isGreaterThanOrEqualTo(last.getTimestamp());
    assertThat(origin.getIsLatestCut()).isTrue();
  }

  @Test
  void letsTheNodesReadTheBaseFromTheirOwnArchive() {
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);
    awaitBaseThrough(commit(rep).getTimestamp());
    Target target = createTarget();

    assertRestores(target, Cut.Target.LATEST);

    assertThat(target.operator.countRelayedPages()).isZero();
  }

  @Test
  void deletesTheUnfinishedWritesOfKilledNodesAfterABase() {
    store.getUnfinishedWrites().add(ByteString.copyFromUtf8("page"));
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);

    awaitBaseThrough(commit(rep).getTimestamp());
    simulation.runFor(5000);

    assertThat(store.getUnfinishedWrites()).isEmpty();
  }

  @Test
  void relaysThePagesThatTheNodesLoseAfterTheirCheck() {
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);
    awaitBaseThrough(commit(rep).getTimestamp());
    Target target = createTarget();
    MemoryObjectStore copy = new MemoryObjectStore(target.simulation);
    copy.getObjects().putAll(target.store.getObjects());
    ArchiveOperator operator = new ArchiveOperator(target.simulation, target.cluster, copy);
    BackupLoader loader = operator.createLoader();
    ArchiveRestore restore =
        new ArchiveRestore(operator.getReader(), loader, RestoreRequest.ofCut(Cut.Target.LATEST));
    RestorePlan plan = restore.planRestore(target.simulation.getRandom());

    target.store.getObjects().clear();
    restore.loadCut(plan, ArchiveRestore.DEFAULT_PAGE_BYTES);
    loader.finishRestore(plan.base().getHorizon(), plan.lostCeiling());

    assertThat(operator.countRelayedPages()).isGreaterThanOrEqualTo(plan.base().getPageIdsCount());
    assertThat(target.listVerdicts()).isEqualTo(source.listVerdicts(plan.cut().timestamp()));
  }

  @Test
  void readsAPageOnceForRepeatsOfARunningRequest() {
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);
    awaitBaseThrough(commit(rep).getTimestamp());
    Target target = createTarget();
    ArchiveRestore restore =
        new ArchiveRestore(
            target.operator.getReader(),
            target.operator.createLoader(),
            RestoreRequest.ofCut(Cut.Target.LATEST));
    restore.loadCut(
        restore.planRestore(target.simulation.getRandom()), ArchiveRestore.DEFAULT_PAGE_BYTES);
    target.simulation.runFor(10_000);
    String name =
        target.store.getObjects().keySet().stream()
            .filter(key -> key.contains("/pages/"))
            .findFirst()
            .orElseThrow();
    BackupRequest request =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setRestoreArchivedPage(name)
            .build();
    target.store.getReadNames().clear();
    target.store.setMaxDelayMillis(1000);

    target.cluster.call(
        (node, operator) ->
            Futures.collect(
                IntStream.range(0, 10)
                    .mapToObj(_ -> node.runBackupStep(operator, request))
                    .toList()));

    assertThat(target.store.getReadNames()).containsOnlyOnce(name);
  }

  @Test
  void cutsADecisionBetweenTwoVerdicts() {
    queueInsert(rep);
    TransactionId middle = queueInsert(rep);
    commitAndArchive(rep);
    Verdict verdict = rep.getDevice().findVerdict(middle);
    Target target = createTarget();

    assertRestores(target, Cut.Target.ofTimestamp(verdict.getTimestamp()));

    assertThat(target.listVerdicts()).hasSize(2).endsWith(verdict);
  }

  @Test
  void takesTheNewestRevocationsForAnEarlierTime() {
    updateDevice(UpdateDeviceRequest.Action.REVOKE, "found");
    configureBases(Duration.ofSeconds(5), ArchiveSettings.DEFAULT_RETENTION);
    Verdict kept = commitAndArchive(rep);
    simulation.runFor(1000);
    commit(rep);
    updateDevice(UpdateDeviceRequest.Action.REVOKE, "stolen");
    updateDevice(UpdateDeviceRequest.Action.REINSTATE, "found");
    Instant time = Instant.ofEpochMilli(Timestamps.toUnixMillis(kept.getTimestamp()) + 500);
    Target target = createTarget();

    EpochOrigin origin = assertRestores(target, Cut.Target.ofTime(time));

    assertThat(origin.getIsLatestCut()).isFalse();
    assertThat(target.listVerdicts()).containsExactly(kept);
    assertThat(listRevokedSubjects(target)).containsExactly("stolen");
  }

  @Test
  void keepsConcurrentAdditionsInAnIndexedPartition() {
    // The source's batch numbers are then above all of the target's.
    IntStream.range(0, 100).forEach(_ -> commit(rep));
    rep.getDevice().transact(tx -> tx.set(NodeId.ROOT, "note", "x".repeat(600_000)));
    fleet.drainAll();
    List<SimulatedDevice> reps = List.of(rep, addDevice(), addDevice(), addDevice());
    for (int round = 0; round < 20; round++) {
      reps.forEach(device -> device.getDevice().transact(tx -> tx.add(NodeId.ROOT, "total", 1)));
      fleet.drain(reps);
    }
    checker.awaitCaughtUp();

    assertRestores(createTarget(), Cut.Target.LATEST);
  }

  @Test
  void ignoresLateCopiesOfPages() {
    updateDevice(UpdateDeviceRequest.Action.REVOKE, "found");
    configureBases(Duration.ofSeconds(20), ArchiveSettings.DEFAULT_RETENTION);
    long first = commit(rep).getTimestamp();
    awaitBaseThrough(first);
    updateConsumer(ConsumerUpdate.Action.CREATE, first);
    long second = commit(rep).getTimestamp();
    updateConsumer(ConsumerUpdate.Action.ADVANCE, second);
    updateDevice(UpdateDeviceRequest.Action.REINSTATE, "found");
    Target target = createTarget();
    target.operator.repeatPagesLate();

    assertRestores(target, Cut.Target.LATEST);

    assertThat(listRevokedSubjects(target)).isEmpty();
    assertThat(
            callConsumers(
                target.reader, ConsumerUpdate.newBuilder().setAction(ConsumerUpdate.Action.LIST)))
        .map(StoredConsumer::getPosition)
        .containsExactly(second);
  }

  @Test
  void keepsAReplayedTailThroughARestoreBeforeTheNextBase() {
    long cut = commitAndArchive(rep).getTimestamp();
    TransactionId replayed = commitAndArchive(rep).getTransaction();
    Target target = createTarget();
    new TailOperator(target.simulation, target.cluster, target.store)
        .restoreArchive(Cut.Target.ofTimestamp(cut), Set.of());
    target.simulation.runFor(5000);
    target.store.getObjects().keySet().removeIf(name -> name.contains("/bases/"));
    Target second = new Target(target.store, simulation.getNowMillis() + 60_000);

    second.restore(Cut.Target.LATEST);

    assertThat(second.listVerdicts()).isEqualTo(target.listVerdicts());
    assertThat(second.listVerdicts().getLast().getTransaction()).isEqualTo(replayed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheLastGoodCutForABadSegment(boolean isMissing) {
    awaitBaseThrough(1);
    Verdict good = commitAndArchive(rep);
    List<String> goodSegments = listObjects(SEGMENT);
    commitAndArchive(rep);
    String bad =
        listObjects(SEGMENT).stream()
            .filter(name -> !goodSegments.contains(name))
            .toList()
            .getFirst();
    commitAndArchive(rep);
    store.getObjects().compute(bad, (_, _) -> isMissing ? null : GARBAGE);
    Target target = createTarget();

    Throwable error = catchThrowable(() -> target.restore(Cut.Target.LATEST));

    assertThat(error).hasMessageContaining(bad + (isMissing ? " is missing" : " is damaged"));
    assertRestores(target, parseLastGoodCut(error));
    assertThat(target.listVerdicts()).containsExactly(good);
  }

  @Test
  void namesTheLastGoodCutForADamagedLastManifest() {
    commitAndArchive(rep);
    simulation.runFor(2000);
    commitAndArchive(rep);
    String bad = listObjects(".*/manifests/.*").getLast();
    store.getObjects().put(bad, GARBAGE);
    Target target = createTarget();

    Throwable error = catchThrowable(() -> target.restore(Cut.Target.LATEST));

    assertThat(error).hasMessageContaining(bad + " is damaged");
    assertThat(assertRestores(target, parseLastGoodCut(error)).getIsLatestCut()).isFalse();
  }

  @Test
  void ignoresTheFilesOfOtherPrograms() {
    commitAndArchive(rep);
    for (String name : listObjects(".*/(manifests|segments)/.*")) {
      store.getObjects().put(name + ".partial", GARBAGE);
    }
    for (String directory : List.of("erasures/", "epoch-1/manifests/", "epoch-1/segments/")) {
      store.getObjects().put(directory + "Thumbs.db", GARBAGE);
    }

    restartNodes();
    commit(rep);

    assertThat(holdReply()).isTrue();
    Target target = createTarget();
    assertRestores(target, Cut.Target.LATEST);
    assertThat(target.listVerdicts()).hasSize(2);
  }

  @Test
  void needsNoEarlierManifest() {
    awaitBaseThrough(1);
    Verdict verdict = commitAndArchive(rep);
    commitAndArchive(rep);
    List<String> manifests = listObjects(".*/manifests/.*");
    manifests
        .subList(0, manifests.size() - 1)
        .forEach(name -> store.getObjects().put(name, GARBAGE));

    assertRestores(createTarget(), Cut.Target.ofTimestamp(verdict.getTimestamp()));
  }

  @Test
  void takesAnEarlierBaseInPlaceOfADamagedOne() {
    configureBases(Duration.ofSeconds(20), ArchiveSettings.DEFAULT_RETENTION);
    awaitBaseThrough(commit(rep).getTimestamp());
    awaitBaseThrough(commit(rep).getTimestamp());
    String bad = listObjects(".*/pages/.*").getLast();
    store.getObjects().remove(bad);
    Target target = createTarget();

    assertRestores(target, Cut.Target.LATEST);

    assertThat(target.listVerdicts()).hasSize(2);
    assertThat(target.operator.getWarnings()).singleElement().asString().contains(bad);
  }

  @Test
  void stopsTheFormerClusterWithTheSeal() {
    commitAndArchive(rep);
    Target target = createTarget();
    target.restore(Cut.Target.LATEST);

    store.getObjects().putAll(target.store.getObjects());
    simulation.runFor(15_000);

    assertThat(listStatuses()).isNotEmpty().noneMatch(status -> status.getStopReason().isEmpty());
  }

  @Test
  void leavesTheArchiveUnchangedInATestRestore() {
    commitAndArchive(rep);
    Target target = createTarget();

    target.operator.restoreArchive(Cut.Target.LATEST, /* isTest= */ true);
    target.simulation.runFor(15_000);

    assertThat(target.listVerdicts()).isEqualTo(source.listVerdicts(Long.MAX_VALUE));
    assertThat(target.store.getObjects()).isEqualTo(store.getObjects());
  }

  @Test
  void doesNotSealForAClusterThatServes() {
    awaitBaseThrough(1);
    commitAndArchive(rep);
    Map<String, ByteString> before = new TreeMap<>(store.getObjects());

    assertThatThrownBy(
            () ->
                new ArchiveOperator(simulation, cluster, store)
                    .restoreArchive(Cut.Target.LATEST, /* isTest= */ false))
        .hasMessageContaining("--for-restore");

    assertThat(store.getObjects()).isEqualTo(before);
  }

  @Test
  void doesNotSealForATimeBeforeTheCluster() {
    commitAndArchive(rep);
    Target target = createTarget();

    assertThatThrownBy(() -> target.restore(Cut.Target.ofTime(Instant.EPOCH)))
        .hasMessageContaining("the archive has no earlier cut");

    assertThat(target.store.getObjects()).isEqualTo(store.getObjects());
  }

  @Test
  void restoresAnEpochThatHasNoBaseYet() {
    Verdict first = commitAndArchive(rep);
    Target target = createTarget();
    EpochOrigin firstOrigin = target.restore(Cut.Target.LATEST);
    SimulatedFleet laterFleet = new SimulatedFleet(target.simulation, target.cluster);
    SimulatedDevice laterRep =
        laterFleet.addDevice(Principal.createAdministrator("later"), new MemoryStore());
    laterFleet.drainAll();
    TransactionId id = queueInsert(laterRep);
    laterFleet.drainAll();
    target.simulation.runFor(5000);
    target.store.getObjects().keySet().removeIf(name -> name.contains("/bases/"));
    Target second = new Target(target.store, simulation.getNowMillis() + 60_000);

    EpochOrigin secondOrigin = second.restore(Cut.Target.LATEST);

    assertThat(secondOrigin.getParentEpoch()).isEqualTo(firstOrigin.getEpoch());
    assertThat(second.listVerdicts()).containsExactly(first, laterRep.getDevice().findVerdict(id));
  }

  @Test
  void returnsToHistoryThatAnEarlierRestoreHasLeftOut() {
    Verdict first = commitAndArchive(rep);
    Verdict second = commitAndArchive(rep);
    Target tooEarly = createTarget();
    tooEarly.restore(Cut.Target.ofTimestamp(first.getTimestamp()));
    tooEarly.simulation.runFor(5000);
    Target target = new Target(tooEarly.store, simulation.getNowMillis() + 60_000);

    assertRestores(target, Cut.Target.ofTimestamp(second.getTimestamp()));

    assertThat(target.listVerdicts()).containsExactly(first, second);
  }

  @Test
  void rejectsALostTimestampThatIsAheadOfTheNewClocks() {
    commitAndArchive(rep);
    store.setDown(true);
    simulation.runFor(60_000);
    ReadRequest read = WHOLE_TREE.toBuilder().setTimestamp(commit(rep).getTimestamp()).build();
    Target target = new Target(store, -Duration.ofDays(3).toMillis());

    target.restore(Cut.Target.LATEST);

    assertThatThrownBy(() -> target.reader.readTree(read))
        .hasMessageContaining("a restore has lost");
  }

  @Test
  void readsTheVerdictsAboveTheCutAsTheTail() {
    SimulatedDevice other = addDevice();
    long cut = commitAndArchive(rep).getTimestamp();
    List<Verdict> later = List.of(commit(other), commit(rep), commitAndArchive(other));
    ArchiveOperator operator = createTarget().operator;
    RestorePlan plan =
        ArchiveRestore.verifyArchive(
            operator.getReader(),
            new RestoreRequest(
                Cut.Target.ofTimestamp(cut), /* replaysTail= */ true, /* acceptsLoss= */ false));

    List<Verdict> tail = new ArrayList<>();
    plan.tail()
        .readChunks(
            operator.getReader(),
            chunk -> chunk.getTransactionsList().forEach(stored -> tail.add(stored.getVerdict())));

    assertThat(tail).isEqualTo(later);
  }

  private void updateDevice(UpdateDeviceRequest.Action action, String subject) {
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder().setAction(action).setSubject(subject).build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));
    assertThat(holdReply()).isTrue();
  }

  private void updateConsumer(ConsumerUpdate.Action action, long position) {
    StoredConsumer.Builder consumer =
        StoredConsumer.newBuilder().setName("erp").setEpoch(1).setPosition(position);
    callConsumers(source, ConsumerUpdate.newBuilder().setAction(action).setConsumer(consumer));
  }

  private static List<StoredConsumer> callConsumers(
      BackupOperator operator, ConsumerUpdate.Builder update) {
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setConsumers(update));
    return operator
        .call(
            node -> node.getReadServices().router().callOwner(NodeId.ROOT.placementKey(), request))
        .getInspection()
        .getConsumers()
        .getConsumersList();
  }

  private static List<String> listRevokedSubjects(Target target) {
    return target
        .reader
        .call(node -> new TokenEndingSource(node.getReadServices().router()).readEndings(0))
        .getRevokedSubjectsList();
  }

  private static Cut.Target parseLastGoodCut(Throwable error) {
    assertThat(error).hasMessageContaining("the last good cut is");
    return Cut.Target.ofTimestamp(
        Timestamps.parse(error.getMessage().replaceFirst(".* --at ", "")));
  }
}
