package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNetwork;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clean stops and reboots while other members are down. Node 1 leads first. */
class VoucherTest {
  private static final long OBSERVATION_MILLIS = 20_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private SimulatedCluster cluster;

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "5, 1", "5, 2"})
  void continuesAfterCleanRebootsWhileAMinorityIsDead(int nodeCount, int firstNodeId) {
    startCluster(nodeCount);
    simulation.getNodes().stream().skip(nodeCount / 2 + 1).forEach(SimulatedNode::cutPower);
    cluster.commitEntries(5);

    for (int nodeId : List.of(firstNodeId, firstNodeId, 3 - firstNodeId)) {
      stopCleanly(nodeId);
      simulation.runFor(OBSERVATION_MILLIS);
      rebootWithDisk(nodeId, simulation.getNode(nodeId).copyDisk());
      simulation.runFor(OBSERVATION_MILLIS);
      cluster.commitEntries(5);
    }

    assertThat(cluster.awaitLeader().getEntryCount()).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void needsOnlyAMajorityAfterAPlannedFullStop(int nodeCount) {
    startCluster(nodeCount);
    simulation.getNodes().forEach(node -> stopCleanly(node.getNodeId()));

    simulation.getNodes().stream().limit(nodeCount / 2 + 1).forEach(SimulatedNode::start);

    assertThat(cluster.awaitLeader().getEntryCount()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void vouchesOnceTheCleanStopOfAnotherMemberIsOver(boolean hasReturned) {
    startCluster(3);
    stopCleanly(3);
    if (hasReturned) {
      simulation.getNode(3).start();
      simulation.runFor(5000);
      simulation.getNode(3).cutPower();
    } else {
      simulation.runFor(60_000);
    }

    stopCleanly(2);
    rebootWithDisk(2, simulation.getNode(2).copyDisk());

    simulation.runFor(OBSERVATION_MILLIS);
    cluster.commitEntries(1);
  }

  @Test
  void waitsAfterAPowerLossWhileAMemberIsDead() {
    startCluster(3);
    simulation.getNode(3).cutPower();

    rebootWithDisk(2, simulation.getNode(2).copyDisk());

    assertWaitsFor(2, "nodes [3]");
  }

  @Test
  void waitsWithACopyFromBeforeTheStop() {
    startCluster(3);
    simulation.getNode(3).cutPower();
    MemoryStorageEngine copy = simulation.getNode(2).copyDisk();
    cluster.commitEntries(5);
    stopCleanly(2);

    rebootWithDisk(2, copy);

    assertWaitsFor(2, "nodes [3]");
  }

  @Test
  void restartsWithTheSyncMarkerAlthoughTheIssuerHasLostItsVoucher() {
    stopNode2WithVoucherOfNode1();
    simulation.getNode(1).kill();

    List.of(1, 2).forEach(nodeId -> simulation.getNode(nodeId).start());

    assertThat(cluster.awaitLeader().getEntryCount()).isEqualTo(10);
  }

  /** Otherwise a copy of this disk could later use the voucher. */
  @Test
  void waitsForTheIssuerAlthoughTheSyncMarkerMatches() {
    stopNode2WithVoucherOfNode1();
    isolateOnly(1);

    simulation.getNode(2).start();

    assertWaitsFor(2, "nodes [1]");
  }

  @Test
  void needsNoIssuerAfterAStopWhileAllMembersRun() {
    startCluster(3);
    stopCleanly(2);
    simulation.getNode(1).cutPower();

    simulation.getNode(2).start();

    assertThat(cluster.awaitLeader().getEntryCount()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAVoucherOnlyOnce(boolean reboots) {
    MemoryStorageEngine copy = stopNode2WithVoucherOfNode1();
    if (reboots) {
      simulation.getNode(2).cutPower();
    }
    // A stamp of the second run would prove the copy old by itself.
    network.dropMessages(
        (_, bytes) -> {
          ReplicaMessage message = Messages.parse(ReplicaMessage.parser(), bytes);
          return message.hasStampNotice() || message.getSenderStamp().getRunNumber() > 1;
        });
    simulation.getNode(2).start();
    awaitRejoin(2);
    network.dropMessages((_, _) -> false);

    commitWithoutNode1AndRollBack(copy);
  }

  /** Node 1 never hears from the empty disk, which node 3 admits. */
  @Test
  void rejectsAVoucherAfterTheAdmissionOfAnotherDisk() {
    MemoryStorageEngine copy = stopNode2WithVoucherOfNode1();
    network.heal();
    simulation.runFor(OBSERVATION_MILLIS);
    cluster.getReplica(1).setPlacement(Replication.createPlacement(List.of(3, 1, 2)));
    cluster.getReplica(3).setPlacement(Replication.createPlacement(List.of(3, 1, 2)));
    simulation.runFor(OBSERVATION_MILLIS);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(3);
    network.block(2, 1);
    rebootWithDisk(2, new MemoryStorageEngine());
    awaitRejoin(2);

    commitWithoutNode1AndRollBack(copy);
  }

  private void commitWithoutNode1AndRollBack(MemoryStorageEngine copy) {
    isolateOnly(1);
    simulation.runFor(OBSERVATION_MILLIS);
    cluster.commitEntries(5);
    simulation.getNode(2).kill();
    isolateOnly(3);

    rebootWithDisk(2, copy);

    assertWaitsFor(2, "nodes [3]");
    network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getReplica(2).getEntryCount()).isEqualTo(15);
  }

  private void startCluster(int nodeCount) {
    cluster = new SimulatedCluster(simulation, nodeCount, 1, SimulatedCluster.TINY_OPTIONS);
    cluster.commitEntries(10);
    cluster.awaitConvergence();
  }

  /** Leaves node 3 isolated, and returns a copy of the stopped disk. */
  private MemoryStorageEngine stopNode2WithVoucherOfNode1() {
    startCluster(3);
    isolateOnly(3);
    simulation.runFor(1000);
    stopCleanly(2);
    return simulation.getNode(2).copyDisk();
  }

  private void isolateOnly(int nodeId) {
    network.heal();
    network.isolate(nodeId);
  }

  private void stopCleanly(int nodeId) {
    SimulatedNode node = simulation.getNode(nodeId);
    node.stopCleanly(() -> {});
    simulation.runUntil("node " + nodeId + " to stop", TIMEOUT_MILLIS, () -> !node.isRunning());
  }

  private void rebootWithDisk(int nodeId, MemoryStorageEngine disk) {
    SimulatedNode node = simulation.getNode(nodeId);
    node.replaceDisk(disk);
    node.cutPower();
    node.start();
  }

  private void awaitRejoin(int nodeId) {
    simulation.runUntil(
        "node " + nodeId + " to rejoin",
        TIMEOUT_MILLIS,
        () -> cluster.getReplica(nodeId).getStatus().waitingFor().isEmpty());
  }

  private void assertWaitsFor(int nodeId, String expectedReason) {
    simulation.runFor(OBSERVATION_MILLIS);
    assertThat(cluster.findLeader(1)).isEmpty();
    assertThat(cluster.getReplica(nodeId).getStatus().waitingFor()).contains(expectedReason);
  }
}
