package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.sync.SyncInput;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What reaches the archive, and when. */
final class ArchiveScriptTest extends ArchiveTestBase {
  private final List<SimulatedDevice> reps =
      Stream.generate(this::addDevice).limit(3 * SHARD_COUNT).toList();

  @Test
  void coversEachCommitWithinTwoSeconds() {
    checker.awaitCaughtUp();
    for (SimulatedDevice rep : reps) {
      Verdict verdict = commit(rep);
      simulation.runUntil(
          "a manifest", 2000, () -> getLastManifest().getTimestamp() >= verdict.getTimestamp());
    }

    checker.checkArchive();
    assertThat(getLastManifest().getCompleteAfter()).isZero();
    assertThat(checker.listEntries().stream().map(ArchiveEntry::getDecision))
        .filteredOn(decision -> !decision.getCompressedChunk().isEmpty())
        .hasSize(reps.size())
        .allMatch(decision -> decision.getPartitionWritesCount() == 2);
  }

  @Test
  void coversACommitThatIsStillEvaluatedWhenTheRoundBegins() {
    checker.awaitCaughtUp();
    store.setMaxDelayMillis(0);
    int leaderNodeId = getNode().getReadServices().router().findLeaderNodeId(2);
    simulation.getNode(leaderNodeId).getProcess().setCommitDelay(100);
    SimulatedDevice rep = reps.get(1);

    for (int i = 0; i < 10; i++) {
      queueInsert(rep);
      rep.startSync(0);
      while (rep.isSyncing()) {
        holdReply();
      }
    }

    checker.checkArchive();
  }

  @Test
  void writesNothingWhileIdle() {
    reps.forEach(this::commit);
    checker.awaitCaughtUp();
    simulation.runFor(30_000);
    Map<String, ByteString> objects = Map.copyOf(store.getObjects());

    simulation.runFor(600_000);

    assertThat(store.getObjects()).isEqualTo(objects);
  }

  @Test
  void losesNothingInTenMinutesWithoutTheStore() {
    store.setDown(true);
    for (int minute = 0; minute < 10; minute++) {
      reps.forEach(this::commit);
      switch (minute) {
        case 2 -> restartNodes();
        case 4 ->
            cluster.change(
                ClusterChange.newBuilder()
                    .setSplitShard(
                        SplitShardRequest.newBuilder().setShardId(2).setSplitKey(1L << 63)));
        case 6 -> {
          cluster.change(SimulatedCluster.createAddition(cluster.addMachine()));
          simulation.runFor(5000);
          cluster.change(
              ClusterChange.newBuilder().setDrainNode(DrainNodeRequest.newBuilder().setNodeId(3)));
        }
        default -> {}
      }
      simulation.runFor(60_000);
    }
    cluster.awaitSettled();
    assertThat(listStatuses())
        .hasSize(SHARD_COUNT + 1)
        .anyMatch(status -> status.getLagMillis() > 60_000 && status.getQueuedBytes() > 0)
        .anyMatch(status -> status.getError().contains("does not answer"));

    store.setDown(false);

    checker.checkArchive();
    assertThat(getLastManifest().getCompleteAfter()).isZero();
    assertThat(checker.listArchivedVerdicts()).hasSize(10 * reps.size());
  }

  @Test
  void uploadsWithoutRoundsWhileTheRootsLeaderCannotReachTheStore() {
    int rootLeaderNodeId = getNode().getReadServices().router().findLeaderNodeId(1);
    checker.awaitCaughtUp();
    cluster.setArchive(
        process ->
            process.getNodeId() == rootLeaderNodeId
                ? ArchiveSettings.UNCONFIGURED
                : SimulatedCluster.archiveTo(store).apply(process));
    restartNodes();
    cluster.awaitSettled();
    simulation.runFor(10_000);
    ArchiveManifest manifest = getLastManifest();

    reps.forEach(this::commit);
    simulation.runFor(3000);

    assertThat(getLastManifest()).isEqualTo(manifest);
    assertThat(checker.listArchivedVerdicts()).hasSize(reps.size() / SHARD_COUNT * 2);

    cluster.setArchive(SimulatedCluster.archiveTo(store));
    restartNodes();
    checker.checkArchive();
    assertThat(checker.listArchivedVerdicts()).hasSize(reps.size());
  }

  @Test
  void refusesImportsAtHalfOfTheLimitAndDropsTheQueueAtTheLimit() {
    configureArchive(20_000, ArchiveSettings.GatePolicy.DEFAULT);
    SimulatedDevice rep = reps.getFirst();
    uploadAsImport(rep);
    store.setDown(true);
    while (listStatuses().stream().allMatch(status -> status.getQueuedBytes() <= 10_000)) {
      commit(rep);
    }
    assertThatThrownBy(() -> uploadAsImport(rep)).hasMessageContaining("takes no import");

    Verdict last = commit(rep);
    while (listStatuses().stream().anyMatch(status -> status.getQueuedBytes() > 10_000)) {
      last = commit(rep);
    }
    reps.forEach(this::commit);
    assertThat(listStatuses()).anyMatch(ArchiveStatus::getNeedsBase);
    long baseCount = countBases();
    store.setDown(false);

    checker.checkArchive();
    assertThat(getLastManifest().getCompleteAfter())
        .isPositive()
        .isLessThanOrEqualTo(last.getTimestamp());
    simulation.runUntil(
        "a base backup",
        10_000,
        () -> listStatuses().stream().noneMatch(ArchiveStatus::getNeedsBase));
    assertThat(countBases()).isGreaterThan(baseCount);
  }

  @Test
  void needsABaseOnceItIsTurnedOnForAClusterWithData() {
    cluster.setArchive(_ -> ArchiveSettings.createDefault(ArchiveSettings.NO_LOCATION, null));
    restartNodes();
    Verdict unarchived = commit(reps.getFirst());
    assertThat(listStatuses()).isEmpty();

    cluster.setArchive(SimulatedCluster.archiveTo(store));
    restartNodes();
    reps.forEach(this::commit);

    checker.checkArchive();
    assertThat(getLastManifest().getCompleteAfter()).isGreaterThan(unarchived.getTimestamp());
    assertThat(checker.listArchivedVerdicts()).hasSize(reps.size());
  }

  @Test
  void beginsAnewInAnArchiveThatWasEmptied() {
    Verdict lost = commit(reps.getFirst());
    checker.awaitCaughtUp();

    store.getObjects().clear();
    simulation.runFor(15_000);
    reps.forEach(this::commit);

    checker.checkArchive();
    assertThat(getLastManifest().getCompleteAfter()).isGreaterThan(lost.getTimestamp());
    assertThat(checker.listArchivedVerdicts()).hasSize(reps.size());
  }

  @Test
  void needsABaseIfTheArchiveIsReplacedWithAnEarlierCopy() {
    simulation.runFor(10_000);
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    Verdict lost = commit(reps.get(1));
    checker.awaitCaughtUp();

    store.getObjects().keySet().retainAll(copy.keySet());

    assertThat(holdReply()).isTrue();
    assertThat(getLastManifest().getCompleteAfter()).isGreaterThanOrEqualTo(lost.getTimestamp());
  }

  @Test
  void needsABaseIfAnEarlierCopyReturnsWhileAManifestIsWritten() {
    simulation.runFor(10_000);
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    Verdict lost = commit(reps.get(1));
    checker.awaitCaughtUp();
    IntSupplier manifestPutCount =
        store.trackPeakPutCount((name, _) -> name.startsWith(ArchiveNames.getManifestDirectory(1)));
    var _ = getNode().getArchiveGate().holdReplyForAllWrites(_ -> {});
    simulation.runUntil("the put of a manifest", 2000, () -> manifestPutCount.getAsInt() > 0);

    store.getObjects().keySet().retainAll(copy.keySet());

    assertThat(holdReply()).isTrue();
    String lastName = store.getObjects().lowerKey(ArchiveNames.getManifestDirectory(1) + "~");
    assertThat(
            ArchiveFormat.decodeManifest(lastName, store.getObjects().get(lastName))
                .getCompleteAfter())
        .isGreaterThanOrEqualTo(lost.getTimestamp());
  }

  @Test
  void keepsTheQueueWhileALeaderWritesToAnEmptyMountPoint() {
    MemoryObjectStore mountPoint = new MemoryObjectStore(simulation);
    AtomicBoolean isMounted = new AtomicBoolean(true);
    int nodeId = getNode().getReadServices().router().findLeaderNodeId(2);
    cluster.setArchive(
        process ->
            ArchiveSettings.createDefault(
                "memory",
                createDelegatingStore(
                    () ->
                        (isMounted.get() || process.getNodeId() != nodeId ? store : mountPoint)
                            .connect(process))));
    restartNodes();
    simulation.runFor(10_000);
    for (int i = 0; i < 3; i++) {
      commit(reps.get(1));
      checker.awaitCaughtUp();
    }

    isMounted.set(false);
    commit(reps.get(1));
    assertThat(holdReply()).isFalse();
    assertThat(listStatuses()).anyMatch(status -> status.getError().contains("header"));

    isMounted.set(true);
    checker.checkArchive();
    assertThat(getLastManifest().getCompleteAfter()).isZero();
    assertThat(checker.listArchivedVerdicts()).hasSize(4);
  }

  @Test
  void needsABaseIfSomeNodesStillWriteToTheOriginalOfACopy() {
    simulation.runFor(10_000);
    MemoryObjectStore original = new MemoryObjectStore(simulation);
    original.getObjects().putAll(store.getObjects());
    int lateNodeId = getNode().getReadServices().router().findLeaderNodeId(2);
    cluster.setArchive(
        process ->
            SimulatedCluster.archiveTo(process.getNodeId() == lateNodeId ? original : store)
                .apply(process));
    restartNodes();
    simulation.runFor(10_000);

    Verdict misplaced = commit(reps.get(1));
    checker.awaitCaughtUp();

    assertThat(checker.listArchivedVerdicts()).isEmpty();
    assertThat(getLastManifest().getCompleteAfter())
        .isGreaterThanOrEqualTo(misplaced.getTimestamp());
  }

  @Test
  void continuesAfterADamagedLastManifest() {
    commit(reps.getFirst());
    checker.awaitCaughtUp();
    String name = ArchiveFormat.getName(getLastManifest());
    ByteString intact = store.getObjects().put(name, ByteString.copyFromUtf8("damaged"));

    restartNodes();
    reps.forEach(this::commit);

    store.getObjects().put(name, intact);
    checker.checkArchive();
  }

  @Test
  void namesTheRevocationsInEachManifest() {
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder()
            .setSubject("thief")
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();

    assertThat(cluster.call((node, operator) -> node.updateDevice(operator, request)).getArchived())
        .isTrue();

    String name = ArchiveNames.getAccessName(1, getLastManifest().getAccessDigest());
    assertThat(
            ArchiveFormat.decodeAccess(name, store.getObjects().get(name))
                .getList()
                .getRevokedSubjectsList())
        .containsExactly("thief");
    assertThat(checker.listEntries())
        .filteredOn(entry -> entry.getSettings().getRevokedSubjectsList().contains("thief"))
        .hasSize(SHARD_COUNT)
        .allMatch(entry -> entry.getTimestamp() <= getLastManifest().getTimestamp());
  }

  private long countBases() {
    return store.getObjects().keySet().stream().filter(name -> name.endsWith("/base")).count();
  }

  private void uploadAsImport(SimulatedDevice device) {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(commit(device).getTransaction().getHomeKey())
            .setSkipDownload(true)
            .setIsImport(true)
            .build();
    simulation.await(
        getNode()
            .sync(
                SimulatedCluster.OPERATOR,
                new SyncInput(request, List.of()),
                _ -> CompletableFuture.completedFuture(null)),
        10_000);
  }
}
