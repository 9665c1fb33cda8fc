package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that use different stores, because a mount is missing or the archive is moving. */
final class ArchiveLocationScriptTest extends ArchiveRestoreTestBase {
  private final MemoryObjectStore other = new MemoryObjectStore(simulation);
  private final SimulatedDevice rep = addDevice();

  @Test
  void beginsNoArchiveInAnEmptyMountPoint() {
    commitAndArchive(rep);
    restartWithOtherStore(Set.of(1));

    electRootLeader(1);
    commit(rep);

    assertThat(holdReply()).isFalse();
    assertThat(other.getObjects().keySet()).allMatch(name -> name.startsWith("probe"));
    assertThat(listStatuses()).anyMatch(status -> status.getError().contains("no other node"));

    restartWithOtherStore(Set.of());
    commitAndArchive(rep);
    assertThat(getLastManifest().getCompleteAfter()).isZero();
    assertRestores(createTarget(), Cut.Target.LATEST);
  }

  @Test
  void beginsNoArchiveInAnEmptyMountPointBesideNodesOfRelease040() {
    Simulation upgrade = new Simulation(2);
    MemoryObjectStore mounted = new MemoryObjectStore(upgrade);
    MemoryObjectStore mountPoint = new MemoryObjectStore(upgrade);
    SimulatedCluster mixed =
        new SimulatedCluster(
            upgrade,
            3,
            1,
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ false,
            SimulatedCluster.archiveTo(mounted));
    mixed.foundAtVersionZero();
    upgrade.runFor(10_000);

    mixed.setArchive(SimulatedCluster.archiveTo(mountPoint));
    upgrade.getNodes().forEach(SimulatedNode::kill);
    upgrade.getNodes().forEach(SimulatedNode::start);
    upgrade.runFor(10_000);

    assertThat(mountPoint.getObjects()).containsOnlyKeys("probe");
    assertThat(mixed.getReplicas())
        .anyMatch(replica -> replica.getArchive().getError().contains("upgrade all nodes"));
  }

  /** Node 3 never restarts with the new location, like a node that is drained and removed. */
  @Test
  void replacedNodeMarksTheFormerLocationUntilTheClusterHasCompletedItAgain() {
    commitAndArchive(rep);
    restartWithOtherStore(Set.of(1, 2));

    electRootLeader(1);

    assertThatThrownBy(() -> createTarget().restore(Cut.Target.LATEST))
        .hasMessageContaining("has moved its archive");

    commit(rep);
    cluster.setArchive(SimulatedCluster.archiveTo(store));
    for (int nodeId : new int[] {1, 2}) {
      restartNode(nodeId);
    }
    simulation.runUntil(
        "the deletion of the marker",
        120_000,
        () -> listObjects(MoveMarkers.DIRECTORY + ".*").isEmpty());
    Target target = createTarget();
    assertRestores(target, Cut.Target.LATEST);
    assertThat(target.listVerdicts()).hasSize(2);
  }

  @Test
  void voidsTheConfirmationsOfAttachmentsWithTheBaseThatRepairsAnEmptiedArchive() {
    long timestamp = commitAndArchive(rep).getTimestamp();
    assertThat(awaitBaseThrough(1).getAttachmentGap()).isZero();

    store.getObjects().clear();

    EpochState state = awaitBaseThrough(commit(rep).getTimestamp());
    assertThat(state.getAttachmentGap()).isGreaterThan(timestamp);
    assertThat(new Epochs(state).createSyncEnd().getAttachmentGap())
        .isEqualTo(state.getAttachmentGap());
  }

  /** The store goes back to a copy that has the last manifest, but not the segment after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNoRoundWhoseSegmentTheStoreHasLost(boolean restartsAfterTheManifest) {
    awaitBaseThrough(1);
    commitAndArchive(rep);
    simulation.runFor(5000);
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    queueInsert(rep);
    rep.startSync(0);
    simulation.runUntil("a segment", 10_000, () -> store.getObjects().size() > copy.size());

    replaceObjects(store, copy);
    if (restartsAfterTheManifest) {
      simulation.runUntil("a manifest", 10_000, () -> store.getObjects().size() > copy.size());
      restartNodes();
    }

    fleet.drain(List.of(rep));
    assertThat(holdReply()).isTrue();
    Target target = createTarget();
    assertRestores(target, Cut.Target.LATEST);
    assertThat(target.listVerdicts()).hasSize(2);
  }

  private void restartWithOtherStore(Set<Integer> nodeIds) {
    cluster.setArchive(
        process ->
            ArchiveSettings.createDefault(
                "memory",
                (nodeIds.contains(process.getNodeId()) ? other : store).connect(process)));
    restartNodes();
  }

  private void restartNode(int nodeId) {
    simulation.getNode(nodeId).kill();
    simulation.getNode(nodeId).start();
  }

  /** Restarts each other node that leads the root's shard. */
  private void electRootLeader(int nodeId) {
    for (int attempt = 0; findRootLeader() != nodeId; attempt++) {
      assertThat(attempt).as("elections").isLessThan(100);
      if (findRootLeader() != 0) {
        restartNode(findRootLeader());
      }
      simulation.runFor(3000);
    }
    simulation.runFor(3000);
  }

  private int findRootLeader() {
    return getNode().getReadServices().router().findLeaderNodeId(1);
  }
}
