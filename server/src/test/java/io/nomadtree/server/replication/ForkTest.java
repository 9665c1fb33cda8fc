package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 1 forks group 2, on three nodes. Node 1 leads. */
class ForkTest {
  private static final int NEW_GROUP_ID = 2;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 1, SimulatedCluster.TINY_OPTIONS);
  private final HistoryChecker newChecker = new HistoryChecker();

  @BeforeEach
  void commitEntries() {
    cluster.commitEntries(3);
    cluster.awaitConvergence();
  }

  @Test
  void electsALeaderWithTheCopiedEntriesWhileOneMemberIsDown() {
    simulation.getNode(3).kill();
    fork();

    CheckedReplica first = startNewReplica(1);
    startNewReplica(2);

    simulation.runUntil(
        "a leader", SimulatedCluster.TIMEOUT_MILLIS, () -> first.getLeaderTerm() != 0);
    assertThat(first.getEntryCount()).isEqualTo(4);
  }

  @Test
  void electsALeaderAfterARestartWhileOneMemberIsDown() {
    simulation.getNode(3).kill();
    fork();
    simulation.getNode(1).kill();
    simulation.getNode(1).start();

    assertElectsLeader(List.of(startNewReplica(1), startNewReplica(2)));
  }

  @Test
  void countsTheVoteOfAReplicaThatStartedBeforeItsParentPassedTheFork() {
    simulation.getNode(3).kill();
    fork();
    CheckedReplica second = startNewReplica(2);
    assertElectsLeader(List.of(startNewReplica(1), second));
    simulation.getNode(1).kill();
    simulation.getNode(3).start();

    assertElectsLeader(List.of(second, startNewReplica(3)));
  }

  private void assertElectsLeader(List<CheckedReplica> replicas) {
    simulation.runFor(10_000);
    assertThat(replicas)
        .anyMatch(replica -> replica.getLeaderTerm() != 0)
        .allMatch(replica -> replica.getEntryCount() == 4);
  }

  @Test
  void copiesTheStoreOfAReplicaThatAcknowledgedTheEntryAndThenNeedsASnapshot() {
    long forkIndex = cluster.getReplica(1).getStatus().commitIndex() + 1;
    simulation
        .getNetwork()
        .dropMessages(
            (_, message) ->
                Messages.parse(ReplicaMessage.parser(), message).getAppend().getCommitIndex()
                    >= forkIndex);
    fork();
    simulation.getNode(2).kill();
    simulation.getNetwork().dropMessages((_, _) -> false);
    cluster.commitEntries(50);
    simulation.runFor(15_000);
    assertThat(simulation.getNode(2).getDisk().listStores())
        .noneMatch(name -> name.startsWith("group-2-"));

    simulation.getNode(2).start();
    cluster.awaitConvergence();

    assertThat(simulation.getNetwork().getMessageCount(Transport.Channel.SNAPSHOT)).isPositive();
    assertThat(startNewReplica(2).getEntryCount()).isEqualTo(4);
  }

  @Test
  void makesTheCopyOfAnOldDiskRejoin() {
    MemoryStorageEngine backup = simulation.getNode(2).copyDisk();
    fork();
    simulation.getNode(2).replaceDisk(backup);
    simulation.getNode(2).start();
    cluster.awaitConvergence();

    CheckedReplica replayed = startNewReplica(2);

    assertThat(replayed.getEntryCount()).isEqualTo(4);
    assertThat(replayed.getStatus().waitingFor()).contains("cannot be proven current");
    assertThat(startNewReplica(3).getStatus().waitingFor()).isEmpty();
  }

  @Test
  void electsALeaderAfterARestartAlthoughEveryDiskWasRolledBackBeforeTheFork() {
    for (SimulatedNode node : simulation.getNodes()) {
      MemoryStorageEngine backup = node.copyDisk();
      cluster.commitEntries(3);
      cluster.awaitConvergence();
      rollBack(node, backup);
    }
    fork();
    simulation.getNodes().forEach(SimulatedNode::cutPower);
    simulation.getNodes().forEach(SimulatedNode::start);
    cluster.awaitConvergence();

    List<CheckedReplica> replicas = Stream.of(1, 2, 3).map(this::startNewReplica).toList();

    simulation.runUntil(
        "a leader",
        SimulatedCluster.TIMEOUT_MILLIS,
        () -> replicas.stream().anyMatch(replica -> replica.getLeaderTerm() != 0));
    assertThat(replicas).allMatch(replica -> replica.getEntryCount() == 13);
  }

  @Test
  void waitsForARestoreIfEveryDiskWasRolledBackAfterTheFork() {
    List<MemoryStorageEngine> backups =
        simulation.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    fork();
    simulation.getNodes().forEach(node -> rollBack(node, backups.get(node.getNodeId() - 1)));

    List<CheckedReplica> replicas = Stream.of(1, 2, 3).map(this::startNewReplica).toList();
    simulation.runFor(10_000);

    assertThat(replicas)
        .allSatisfy(
            replica ->
                assertThat(replica.getStatus().waitingFor())
                    .contains("the data of nodes [1, 2, 3]"));
  }

  /** A crash can leave the range deletions of the next entry without its applied position. */
  @Test
  void makesNoSecondCopyFromAStoreThatIsStillAtTheFork() {
    fork();
    SimulatedNode node = simulation.getNode(3);
    cluster.getReplica(3).flushStore();
    node.kill();
    listNewStores(node).forEach(node.getDisk()::deleteStore);

    node.start();
    cluster.awaitConvergence();

    assertThat(listNewStores(node)).isEmpty();
  }

  @Test
  void neverStartsTheNewGroupEmpty() {
    List<CheckedReplica> replicas = Stream.of(1, 2, 3).map(this::startNewReplica).toList();

    simulation.runFor(10_000);

    assertThat(replicas)
        .allSatisfy(
            replica -> assertThat(replica.getStatus().waitingFor()).contains("a copy of the data"))
        .allMatch(replica -> replica.getLeaderTerm() == 0);
  }

  private void rollBack(SimulatedNode node, MemoryStorageEngine backup) {
    node.replaceDisk(backup);
    node.start();
    cluster.awaitConvergence();
  }

  private static List<String> listNewStores(SimulatedNode node) {
    return node.getDisk().listStores().stream()
        .filter(name -> name.startsWith("group-2-"))
        .toList();
  }

  private void fork() {
    simulation.await(
        cluster.awaitLeader().appendFork(NEW_GROUP_ID), SimulatedCluster.TIMEOUT_MILLIS);
    simulation.runFor(100);
  }

  private CheckedReplica startNewReplica(int nodeId) {
    GroupPlacement.Builder placement = Replication.createPlacement(List.of(1, 2, 3)).toBuilder();
    placement.getConfigurationBuilder().setVersion(1);
    CheckedReplica replica =
        cluster.startReplica(nodeId, NEW_GROUP_ID, placement.build(), newChecker);
    simulation.runFor(100);
    return replica;
  }
}
