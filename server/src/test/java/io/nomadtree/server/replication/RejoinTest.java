package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static io.nomadtree.server.replication.SimulatedCluster.TINY_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNetwork;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.StorageException;
import io.nomadtree.server.storage.SyncMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that return with an old, empty or corrupt disk. Node 1 leads first. */
class RejoinTest {
  private static final long OBSERVATION_MILLIS = 20_000;

  enum Damage {
    EMPTY_DISK,
    OLD_DISK,
    OLD_DISK_AFTER_REBOOT,
    CORRUPT_LOG,
    CORRUPT_STATE
  }

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;

  private void startCluster(int nodeCount, ReplicationOptions options) {
    cluster = new SimulatedCluster(simulation, nodeCount, 1, options);
    cluster.commitEntries(10);
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheOnlyMemberThatStillHasTheEntries(Damage damage) {
    startCluster(3, TINY_OPTIONS);
    SimulatedNode damaged = simulation.getNode(2);
    MemoryStorageEngine backup = damaged.copyDisk();
    simulation.getNode(3).kill();
    commitAndTruncate(50);
    simulation.getNode(1).kill();
    damaged.kill();
    switch (damage) {
      case EMPTY_DISK -> damaged.replaceDisk(new MemoryStorageEngine());
      case OLD_DISK -> damaged.replaceDisk(backup);
      case OLD_DISK_AFTER_REBOOT -> {
        damaged.replaceDisk(backup);
        damaged.cutPower();
      }
      case CORRUPT_LOG -> damaged.getDisk().corruptStores("log");
      case CORRUPT_STATE -> damaged.getDisk().corruptStores("group-");
    }
    damaged.start();
    simulation.getNode(3).start();
    assertNoLeader(2, "nodes [1]");

    // A restart does not make the damaged disk current.
    damaged.kill();
    damaged.start();
    assertNoLeader(2, "nodes [1]");

    simulation.getNode(1).start();
    assertAllHave(60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTwoUnmountedDisksAndContinuesOnceOneIsBack(boolean reboots) {
    startCluster(3, TINY_OPTIONS);
    simulation.getNode(3).kill();
    cluster.commitEntries(5);
    MemoryStorageEngine volume = simulation.getNode(1).copyDisk();
    for (int nodeId : List.of(1, 2)) {
      simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine());
      if (reboots) {
        simulation.getNode(nodeId).cutPower();
      }
    }
    simulation.getNodes().forEach(SimulatedNode::start);
    assertNoLeader(1, "the data of nodes [1, 2]");
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    assertNoLeader(2, "the data of nodes [1, 2]");

    simulation.getNode(1).replaceDisk(volume);
    simulation.getNode(1).start();

    assertAllHave(15);
  }

  /** Group 2 is on the nodes 1, 4 and 5, so it runs on the empty directory of node 1. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithARemountedDiskAlthoughAnotherGroupHasRunWithoutIt(boolean reboots) {
    startCluster(5, TINY_OPTIONS);
    List<Integer> otherMembers = List.of(1, 4, 5);
    HistoryChecker otherChecker = new HistoryChecker();
    IntFunction<CheckedReplica> startOtherReplica =
        nodeId ->
            cluster.startReplica(
                nodeId, 2, Replication.createPlacement(otherMembers), otherChecker);
    assertRejoins(otherMembers.stream().map(startOtherReplica::apply).toList());
    MemoryStorageEngine volume = simulation.getNode(1).copyDisk();
    for (int nodeId : List.of(1, 2, 3)) {
      simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine());
      if (reboots) {
        simulation.getNode(nodeId).cutPower();
      }
      simulation.getNode(nodeId).start();
    }
    assertRejoins(List.of(startOtherReplica.apply(1)));
    assertNoLeader(1, "the data of nodes [1, 2, 3]");

    simulation.getNode(1).replaceDisk(volume);
    simulation.getNode(1).start();

    simulation.runFor(OBSERVATION_MILLIS);
    assertThat(cluster.findLeader(1)).isPresent();
    assertAllHave(10);
  }

  private void assertRejoins(List<CheckedReplica> replicas) {
    simulation.runFor(OBSERVATION_MILLIS);
    assertThat(replicas).allMatch(replica -> replica.getStatus().waitingFor().isEmpty());
  }

  @Test
  void waitsIfTheGroupHasCommittedWithoutTwoRemountedDisks() {
    startCluster(3, TINY_OPTIONS);
    List<MemoryStorageEngine> volumes = new ArrayList<>();
    for (int nodeId : List.of(1, 2)) {
      volumes.add(simulation.getNode(nodeId).copyDisk());
      simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine());
      simulation.getNode(nodeId).start();
      simulation.runFor(OBSERVATION_MILLIS);
    }
    simulation.getNode(3).kill();
    cluster.commitEntries(5);

    List.of(1, 2)
        .forEach(nodeId -> simulation.getNode(nodeId).replaceDisk(volumes.get(nodeId - 1)));
    List.of(1, 2).forEach(nodeId -> simulation.getNode(nodeId).start());
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);

    assertNoLeader(1, "the data of nodes [1, 2]");
  }

  @Test
  void continuesIfTheIntactLogCoversThoseOfTwoCorruptReplicas() {
    startCluster(3, TINY_OPTIONS);
    commitAndTruncate(50);
    List.of(1, 2).forEach(nodeId -> simulation.getNode(nodeId).getDisk().corruptStores("group-"));
    simulation.runFor(1000);

    assertAllHave(60);
  }

  @Test
  void waitsForARestoreIfTheOnlyLogIsErased() {
    startCluster(1, ReplicationOptions.DEFAULT);
    simulation.getNode(1).cutPower();
    simulation.getNode(1).getDisk().deleteStore("log");
    simulation.getNode(1).start();

    assertNoLeader(1, "a restore");
  }

  /** The stale copy can start more often than the original did, before it meets a peer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rejoinsIfAPeerProvesBothTheDiskAndTheMarkerStale(int startCount) {
    startCluster(3, TINY_OPTIONS);
    SimulatedNode stale = simulation.getNode(2);
    SyncMarker marker = stale.getProcess().getMarker();
    stale.kill();
    MemoryStorageEngine copy = stale.copyDisk();
    long token = marker.read();
    stale.start();
    simulation.runFor(1000);
    simulation.getNode(3).kill();
    cluster.commitEntries(5);
    simulation.getNode(1).kill();

    stale.replaceDisk(copy);
    marker.write(token);
    for (int i = 0; i < startCount; i++) {
      stale.kill();
      stale.start();
      simulation.runFor(1000);
    }
    simulation.getNode(3).start();
    assertNoLeader(2, "nodes [1]");

    simulation.getNode(1).start();
    assertAllHave(15);
  }

  @Test
  void rejoinsIfOnlyTheOtherFollowerHasSeenALaterStateOfTheSameRun() {
    startCluster(3, TINY_OPTIONS);
    simulation.runFor(2000);
    SimulatedNode stale = simulation.getNode(2);
    SyncMarker marker = stale.getProcess().getMarker();
    MemoryStorageEngine copy = stale.copyDisk();
    long token = marker.read();
    cluster.commitEntries(5);
    simulation.runFor(2000);
    simulation.getNetwork().isolate(3);
    cluster.commitEntries(5);
    simulation.getNode(1).kill();

    stale.replaceDisk(copy);
    marker.write(token);
    simulation.getNetwork().heal();
    stale.start();
    assertNoLeader(2, "nodes [1]");

    simulation.getNode(1).start();
    assertAllHave(20);
  }

  /** The copy lacks only the commits of a start, and those hold no write of any group. */
  @Test
  void continuesFromAnOldCopyThatLacksNoWriteOfAGroup() {
    startCluster(3, TINY_OPTIONS);
    simulation.runFor(2000);
    simulation.getNodes().forEach(SimulatedNode::kill);
    MemoryStorageEngine copy = simulation.getNode(2).copyDisk();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) ->
                channel == Channel.RAFT
                    && !Messages.parse(ReplicaMessage.parser(), message).hasStampNotice());
    List.of(2, 3).forEach(nodeId -> simulation.getNode(nodeId).start());
    simulation.runFor(3000);

    simulation.getNode(1).replaceDisk(new MemoryStorageEngine());
    simulation.getNode(2).replaceDisk(copy);
    simulation.getNetwork().dropMessages((_, _) -> false);
    simulation.getNodes().forEach(SimulatedNode::start);

    assertAllHave(10);
  }

  /** The stamps of the empty disks must not displace those that prove the copies old. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsIfOldCopiesReturnAfterARebootWithEmptyDisks(boolean hasWrittenMarker) {
    startCluster(3, TINY_OPTIONS);
    List<SimulatedNode> nodes = List.of(simulation.getNode(1), simulation.getNode(2));
    List<MemoryStorageEngine> copies = nodes.stream().map(SimulatedNode::copyDisk).toList();
    cluster.commitEntries(50);
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
    simulation.runFor(OBSERVATION_MILLIS);
    simulation.getNetwork().isolate(3);
    cluster.commitEntries(5);
    nodes.forEach(node -> node.replaceDisk(new MemoryStorageEngine()));
    nodes.forEach(SimulatedNode::cutPower);
    simulation.runFor(OBSERVATION_MILLIS);
    simulation.getNetwork().heal();
    nodes.forEach(SimulatedNode::start);
    assertNoLeader(1, "the data of nodes [1, 2]");
    if (hasWrittenMarker) {
      // The write of another group sets the token, so the next disks count as remounted.
      nodes.forEach(node -> node.getProcess().getMarker().write(1));
    }

    nodes.forEach(node -> node.replaceDisk(copies.get(node.getNodeId() - 1)));
    nodes.forEach(SimulatedNode::start);

    assertNoLeader(1, "the data of nodes [1, 2]");
  }

  /** Each earlier start replaces the stamps that node 3 has of the others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsIfOldCopiesReturnAfterSeveralOtherDisks(boolean areOtherDisksEmpty) {
    startCluster(3, TINY_OPTIONS);
    List<SimulatedNode> nodes = List.of(simulation.getNode(1), simulation.getNode(2));
    List<MemoryStorageEngine> copies = nodes.stream().map(SimulatedNode::copyDisk).toList();
    commitAndTruncate(50);
    simulation.getNetwork().isolate(3);
    cluster.commitEntries(5);
    nodes.forEach(SimulatedNode::cutPower);
    List<MemoryStorageEngine> volumes = nodes.stream().map(SimulatedNode::copyDisk).toList();
    simulation.runFor(OBSERVATION_MILLIS);
    simulation.getNetwork().heal();
    List<MemoryStorageEngine> others =
        areOtherDisksEmpty ? List.of(new MemoryStorageEngine(), new MemoryStorageEngine()) : copies;

    for (List<MemoryStorageEngine> disks : List.of(others, others, copies)) {
      rebootWithDisks(disks);
      assertNoLeader(1, "the data of nodes [1, 2]");
    }

    rebootWithDisks(volumes);
    assertAllHave(65);
  }

  private void rebootWithDisks(List<MemoryStorageEngine> disks) {
    for (int index = 0; index < disks.size(); index++) {
      SimulatedNode node = simulation.getNode(index + 1);
      node.replaceDisk(disks.get(index));
      node.cutPower();
      node.start();
    }
  }

  @Test
  void waitsIfAPeerProvesTwoDisksOldAfterAReboot() {
    startCluster(3, TINY_OPTIONS);
    List<SimulatedNode> nodes = List.of(simulation.getNode(1), simulation.getNode(2));
    List<MemoryStorageEngine> copies = nodes.stream().map(SimulatedNode::copyDisk).toList();
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
    simulation.runFor(OBSERVATION_MILLIS);
    simulation.getNode(3).kill();
    cluster.commitEntries(5);

    nodes.forEach(node -> node.replaceDisk(copies.get(node.getNodeId() - 1)));
    nodes.forEach(SimulatedNode::cutPower);
    simulation.getNodes().forEach(SimulatedNode::start);

    assertNoLeader(1, "the data of nodes [1, 2]");
  }

  /** With {@code isProofDelayed}, node 2 answers node 3 before it knows that its disk is old. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsIfTwoNodesBootFromSnapshotsOfTheirLastRun(boolean isProofDelayed) {
    startCluster(3, TINY_OPTIONS);
    List<SimulatedNode> nodes = List.of(simulation.getNode(2), simulation.getNode(3));
    List<MemoryStorageEngine> copies = nodes.stream().map(SimulatedNode::copyDisk).toList();
    cluster.commitEntries(5);
    simulation.runFor(2000);
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.getNetwork().isolate(1);
    cluster.awaitLeaderAfter(term);
    cluster.commitEntries(5);

    nodes.forEach(node -> node.replaceDisk(copies.get(node.getNodeId() - 2)));
    nodes.forEach(SimulatedNode::cutPower);
    simulation.runFor(OBSERVATION_MILLIS);
    simulation.getNetwork().heal();
    if (isProofDelayed) {
      simulation.getNetwork().block(1, 2);
    }
    nodes.forEach(SimulatedNode::start);
    simulation.runFor(OBSERVATION_MILLIS);
    simulation.getNetwork().heal();

    assertNoLeader(2, "the data of nodes [2, 3]");
  }

  @Test
  void restartsByItselfAfterAPowerLoss() {
    startCluster(3, TINY_OPTIONS);
    simulation.getNodes().forEach(SimulatedNode::cutPower);
    simulation.getNode(1).start();
    simulation.getNode(2).start();
    assertNoLeader(1, "nodes [3]");

    simulation.getNode(3).start();
    assertAllHave(10);
  }

  @Test
  void needsOnlyAMajorityAfterAProcessRestart() {
    startCluster(3, TINY_OPTIONS);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNode(2).start();
    simulation.getNode(3).start();
    assertThat(cluster.awaitLeader().getEntryCount()).isEqualTo(10);
  }

  @Test
  void isAdmittedByALeaderWhileAnotherMemberIsDown() {
    startCluster(5, TINY_OPTIONS);
    commitAndTruncate(50);
    simulation.getNode(5).kill();
    simulation.getNode(4).replaceDisk(new MemoryStorageEngine());
    simulation.getNode(4).start();
    simulation.runUntil(
        "node 4 to rejoin", TIMEOUT_MILLIS, () -> cluster.countUnrecoveredNodes() == 1);

    simulation.getNode(1).kill();
    assertThat(cluster.awaitLeader().getEntryCount()).isEqualTo(60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotHelpADeposedLeaderToCommit(boolean hearsFromNewLeader) {
    startCluster(3, ReplicationOptions.DEFAULT);
    simulation.runFor(1000);
    SimulatedNetwork network = simulation.getNetwork();
    CheckedReplica deposed = cluster.awaitLeader();
    network.closeConnections(1);
    network.isolate(1);
    int leaderNodeId = cluster.awaitLeaderAfter(deposed.getLeaderTerm()).getNodeId();
    cluster.commitEntries(5);

    int followerNodeId = leaderNodeId == 2 ? 3 : 2;
    simulation.getNode(followerNodeId).replaceDisk(new MemoryStorageEngine());
    network.heal();
    network.block(1, leaderNodeId);
    network.block(leaderNodeId, 1);
    simulation.getNode(followerNodeId).start();
    if (hearsFromNewLeader) {
      simulation.runUntil(
          "both answers",
          TIMEOUT_MILLIS,
          () -> cluster.getReplica(followerNodeId).getStatus().waitingFor().contains("the log"));
    }
    network.isolate(leaderNodeId);

    assertThat(deposed.getLeaderTerm()).isPositive();
    assertThat(simulation.await(deposed.append(0), TIMEOUT_MILLIS)).isFalse();
    network.heal();
    assertAllHave(15);
  }

  @Test
  void stopsOnAFullDiskWithoutAcknowledging() {
    startCluster(1, TINY_OPTIONS);
    SimulatedNode node = simulation.getNode(1);
    node.getDisk().failWrites();
    CompletableFuture<Boolean> append = cluster.awaitLeader().append(0);
    assertThatThrownBy(() -> simulation.runFor(1000)).hasCauseInstanceOf(StorageException.class);
    assertThat(append).isNotDone();

    node.kill();
    node.start();
    assertAllHave(10);
  }

  @Test
  void findsTheEndOfALogThatWentBackwardsInAFewMessages() {
    startCluster(3, ReplicationOptions.DEFAULT);
    MemoryStorageEngine backup = simulation.getNode(3).copyDisk();
    cluster.commitEntries(1000);
    simulation.getNode(3).replaceDisk(backup);
    long messageCount = simulation.getNetwork().getMessageCount(Channel.RAFT);
    simulation.getNode(3).start();

    assertAllHave(1010);
    assertThat(simulation.getNetwork().getMessageCount(Channel.RAFT) - messageCount).isLessThan(50);
    assertThat(simulation.getNetwork().getMessageCount(Channel.SNAPSHOT)).isZero();
  }

  @Test
  void sendsASnapshotToTheFollowerThatANewLeaderNeedsForItsFirstCommit() {
    startCluster(3, TINY_OPTIONS);
    simulation.getNode(3).kill();
    commitAndTruncate(50);
    simulation.getNode(1).kill();
    simulation.getNode(3).start();

    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(2);
    assertThat(cluster.getReplica(3).getEntryCount()).isEqualTo(60);
    assertThat(simulation.getNetwork().getMessageCount(Channel.SNAPSHOT)).isPositive();
  }

  @Test
  void finishesOneSlowSnapshotWhileTheLogGrows() {
    startCluster(3, new ReplicationOptions(600, 1000, 16, 8000, 2, 1000, 5000));
    simulation.getNode(3).kill();
    commitAndTruncate(200);
    simulation.getNode(3).start();
    for (int i = 0; i < 200; i++) {
      cluster.commitEntries(1);
      simulation.runFor(50);
    }
    // The snapshot has ended by now. A follower applies an entry within two heartbeat periods.
    assertThat(cluster.getReplica(3).getEntryCount()).isGreaterThanOrEqualTo(406);
    long snapshotMessageCount = simulation.getNetwork().getMessageCount(Channel.SNAPSHOT);
    simulation.runFor(200);
    assertThat(cluster.getReplica(3).getEntryCount()).isEqualTo(410);
    assertThat(simulation.getNetwork().getMessageCount(Channel.SNAPSHOT))
        .isEqualTo(snapshotMessageCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rebuildsAStoreThatBecomesCorruptWhileItRuns(int nodeId) {
    startCluster(3, TINY_OPTIONS);
    commitAndTruncate(50);
    simulation.getNode(nodeId).getDisk().corruptStores("group-");
    simulation.runFor(1000);
    cluster.commitEntries(1);
    assertAllHave(61);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void waitsForARestoreIfEveryReplicaIsCorrupt(int nodeCount) {
    startCluster(nodeCount, TINY_OPTIONS);
    commitAndTruncate(50);
    simulation.getNodes().forEach(node -> node.getDisk().corruptStores("group-"));
    assertNoLeader(1, "a restore");
  }

  /** Waits until the leader no longer retains entries for a follower that is down. */
  private void commitAndTruncate(int entryCount) {
    cluster.commitEntries(entryCount);
    simulation.runFor(OBSERVATION_MILLIS);
  }

  private void assertNoLeader(int waitingNodeId, String expectedReason) {
    long highestTerm = cluster.getChecker(1).getHighestLeaderTerm();
    simulation.runFor(OBSERVATION_MILLIS);
    assertThat(cluster.findLeader(1)).isEmpty();
    assertThat(cluster.getChecker(1).getHighestLeaderTerm()).isEqualTo(highestTerm);
    assertThat(cluster.getReplica(waitingNodeId).getStatus().waitingFor()).contains(expectedReason);
  }

  private void assertAllHave(int entryCount) {
    cluster.awaitConvergence();
    assertThat(cluster.getLiveReplicas(1))
        .extracting(CheckedReplica::getEntryCount)
        .containsOnly(entryCount);
  }
}
