package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.backup.BackupService;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSeal;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A cluster stops if the archive shows that it is replaced, out of date, or not the owner. */
final class ArchiveFenceScriptTest extends ArchiveTestBase {
  private static final ReadRequest READ = ReadRequest.newBuilder().setPath("/").build();

  private final SimulatedDevice rep = addDevice();

  @Test
  void acknowledgesNothingAsArchivedAfterTheSeal() {
    ArchiveManifest seal = sealArchive();

    commit(rep);

    assertThat(holdReply()).isFalse();
    assertThat(getLastManifest()).isEqualTo(seal);
    assertStopped("has replaced this cluster");
  }

  @Test
  void stopsForGoodAlsoWhileIdle() {
    sealArchive();
    simulation.runFor(11_000);
    assertStopped("has replaced this cluster");
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() > 0)
        .isNotEmpty()
        .allMatch(ReplicaStatus::getHasStopped);

    cluster.setArchive(_ -> ArchiveSettings.createDefault(ArchiveSettings.NO_LOCATION, null));
    restartNodes();

    assertStopped("has replaced this cluster");
  }

  @Test
  void stopsAlsoIfTheRootsLeaderCannotReadTheArchive() {
    MemoryObjectStore unreachable = new MemoryObjectStore(simulation);
    unreachable.setDown(true);
    Set<Integer> cutOffNodeIds = new HashSet<>();
    cluster.setArchive(
        process ->
            ArchiveSettings.createDefault(
                "memory",
                createDelegatingStore(
                    () ->
                        (cutOffNodeIds.contains(process.getNodeId()) ? unreachable : store)
                            .connect(process))));
    restartNodes();
    sealArchive();
    cutOffNodeIds.add(getNode().getReadServices().router().findLeaderNodeId(1));

    simulation.runFor(20_000);

    assertStopped("has replaced this cluster");
  }

  @Test
  void keepsRelease040FromItsArchiveAndItsBackups() {
    checker.awaitCaughtUp();
    BackupRequest begin =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setBeginBackup(ByteString.copyFrom(new byte[BackupService.SECRET_BYTES]))
            .build();

    ByteString manifest = store.getObjects().get(ArchiveFormat.getName(getLastManifest()));

    assertThat(manifest.asReadOnlyByteBuffer().getInt(Integer.BYTES)).isEqualTo(2);
    assertThatThrownBy(
            () ->
                simulation.await(getNode().runBackupStep(SimulatedCluster.OPERATOR, begin), 60_000))
        .hasMessageContaining("the command has backup format 5 and the cluster has 6");
  }

  @Test
  void servesABackupAfterItHasStopped() {
    sealArchive();
    commit(rep);
    simulation.runFor(11_000);
    BackupRequest begin =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setMaxStoredVersion(BackupFormat.STORED_VERSION)
            .setBeginBackup(ByteString.copyFrom(new byte[BackupService.SECRET_BYTES]))
            .build();

    assertThat(
            simulation
                .await(getNode().runBackupStep(SimulatedCluster.OPERATOR, begin), 60_000)
                .getHasStopped())
        .isTrue();
  }

  @Test
  void stopsOnOldCopiesOfAllDisks() {
    List<MemoryStorageEngine> copies = copyDisksAndCommit();

    startOn(copies);

    assertStopped("are old copies");
  }

  @Test
  void stopsOnOldCopiesWhoseSegmentsTheRetentionHasDeleted() {
    List<MemoryStorageEngine> copies = copyDisksAndCommit();
    store
        .getObjects()
        .keySet()
        .removeIf(name -> name.startsWith(ArchiveNames.getSegmentDirectory(1)));

    startOn(copies);

    assertStopped("are old copies");
  }

  @Test
  void stopsOnOldCopiesThatHavePassedThePositionsDuringAnOutage() {
    List<MemoryStorageEngine> copies = copyDisksAndCommit();
    store.setDown(true);
    startOn(copies);
    for (int i = 0; i < 30; i++) {
      commit(addDevice());
    }

    store.setDown(false);
    simulation.runFor(5000);

    assertStopped("are old copies");
  }

  @Test
  void stopsOnOldCopiesFromBeforeASplit() {
    checker.awaitCaughtUp();
    List<MemoryStorageEngine> copies =
        simulation.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    // The homes of the devices are above this key.
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(SplitShardRequest.newBuilder().setShardId(1).setSplitKey(1L << 31)));
    cluster.awaitSettled();
    commit(rep);
    checker.awaitCaughtUp();

    startOn(copies);

    assertStopped("are old copies");
  }

  @Test
  void servesAnOldCopyOnceItHasAnotherArchive() {
    startOn(copyDisksAndCommit());
    MemoryObjectStore other = new MemoryObjectStore(simulation);

    cluster.setArchive(process -> ArchiveSettings.createDefault("other", other.connect(process)));
    restartNodes();
    commit(addDevice());

    new ArchiveChecker(simulation, cluster, other).checkArchive();
    assertThat(cluster.getReplicas()).isNotEmpty().noneMatch(ReplicaStatus::getHasStopped);
  }

  @Test
  void stopsAnEmptyClusterAndLeavesTheUsedArchiveUnchanged() {
    commit(rep);
    checker.awaitCaughtUp();
    Simulation second = new Simulation(2);
    MemoryObjectStore used = new MemoryObjectStore(second);
    Map<String, ByteString> objects = Map.copyOf(store.getObjects());
    used.getObjects().putAll(objects);

    SimulatedCluster empty =
        new SimulatedCluster(
            second,
            3,
            SHARD_COUNT,
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ false,
            SimulatedCluster.archiveTo(used));
    second.runFor(20_000);

    assertThat(empty.getReplicas().stream().map(ReplicaStatus::getArchive))
        .filteredOn(status -> status.getStopReason().contains("belongs to another one"))
        .hasSize(SHARD_COUNT);
    assertThat(used.getObjects()).isEqualTo(objects);
  }

  private ArchiveManifest sealArchive() {
    checker.awaitCaughtUp();
    simulation.runFor(5000);
    ArchiveManifest seal =
        ArchiveManifest.newBuilder()
            .setEpoch(1)
            .setNumber(getLastManifest().getNumber() + 1)
            .setSeal(ArchiveSeal.newBuilder().setSuccessorEpoch(2))
            .build();
    store.getObjects().put(ArchiveFormat.getName(seal), ArchiveFormat.encodeManifest(seal));
    return seal;
  }

  private List<MemoryStorageEngine> copyDisksAndCommit() {
    checker.awaitCaughtUp();
    List<MemoryStorageEngine> copies =
        simulation.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    commit(rep);
    checker.awaitCaughtUp();
    return copies;
  }

  /** As on other machines, where nothing remembers the later state. */
  private void startOn(List<MemoryStorageEngine> disks) {
    simulation.getNodes().forEach(SimulatedNode::cutPower);
    // A message that is still in flight would reveal that state.
    simulation.runFor(10_000);
    simulation.getNodes().forEach(node -> node.replaceDisk(disks.get(node.getNodeId() - 1)));
    restartNodes();
  }

  private void assertStopped(String expectedReason) {
    assertThat(listStatuses())
        .map(ArchiveStatus::getStopReason)
        .hasSize(SHARD_COUNT)
        .allMatch(reason -> reason.contains(expectedReason));
    assertThatThrownBy(
            () -> simulation.await(getNode().read(SimulatedCluster.OPERATOR, READ), 60_000))
        .hasMessageContaining(expectedReason);
  }
}
