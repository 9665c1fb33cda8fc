package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.Append;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNetwork;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted moves of a group that is founded on the nodes 1, 2 and 3. Node 1 leads. */
class MoveTest {
  private static final long MAP_DELAY_MILLIS = 5000;

  private final Simulation simulation = new Simulation(1);
  private final MovingGroup group = new MovingGroup(simulation, 4, List.of(1, 2, 3));

  @Test
  void commitsNothingOnTwoOfFourVoters() {
    moveTo(1, 2, 3, 4);

    simulation.getNetwork().isolate(3);
    simulation.getNetwork().isolate(4);

    assertThat(simulation.await(group.getReplica(1).append(0), SimulatedCluster.TIMEOUT_MILLIS))
        .isFalse();
  }

  @Test
  void leavingLeaderPassesOverANodeThatWarmsUp() {
    simulation.getNode(4).getProcess().setWarmingUp(true);

    moveTo(4, 2, 3);
    simulation.runFor(30_000);

    assertThat(group.getReplica(4).getStatus().leaderNodeId()).isIn(2, 3);
  }

  @Test
  void leaderWithAnOldMapDoesNotResumeACancelledMove() {
    moveTo(1, 2, 3);
    simulation.getNetwork().isolate(4);
    group.moveTo(List.of(1, 2, 4));
    simulation.runFor(MAP_DELAY_MILLIS);
    group.stopUpdating(2, 3, 4);
    group.moveTo(List.of(1, 2, 3));
    simulation.runUntil(
        "the move to be cancelled", SimulatedCluster.TIMEOUT_MILLIS, group::isSettled);

    simulation.getNode(1).kill();
    simulation.getNetwork().heal();
    simulation.runFor(SimulatedCluster.TIMEOUT_MILLIS);

    assertThat(group.getReplica(2).getStatus().leaderNodeId()).isIn(2, 3);
    assertThat(group.getReplica(2).getStatus().configuration().getVoterNodeIdsList())
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void recoversWithoutARemovedNodeAfterAPowerLossThatAlsoEmptiesADisk() {
    moveTo(1, 2, 4);
    assertThat(simulation.await(group.getReplica(1).append(0), SimulatedCluster.TIMEOUT_MILLIS))
        .isTrue();
    group.stopUpdating(2);

    simulation.getNodes().forEach(SimulatedNode::cutPower);
    simulation.getNode(2).replaceDisk(new MemoryStorageEngine());
    Stream.of(1, 2, 4).map(simulation::getNode).forEach(SimulatedNode::start);

    simulation.runUntil("recovery", SimulatedCluster.TIMEOUT_MILLIS, group::hasConverged);
    assertThat(group.getReplica(2).getEntryCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void formerMembersDoNotContinueTheGroupFromEmptyOrOldDisks(int replicaCount, boolean isOld) {
    Simulation other = new Simulation(1);
    List<Integer> founders = IntStream.rangeClosed(1, replicaCount).boxed().toList();
    MovingGroup moved = new MovingGroup(other, 2 * replicaCount, founders);
    other.runFor(MAP_DELAY_MILLIS);
    List<MemoryStorageEngine> disks =
        founders.stream()
            .map(nodeId -> isOld ? other.getNode(nodeId).copyDisk() : new MemoryStorageEngine())
            .toList();
    moved.moveTo(founders.stream().map(nodeId -> nodeId + replicaCount).toList());
    other.runUntil("the move to end", SimulatedCluster.TIMEOUT_MILLIS, moved::hasConverged);

    for (int nodeId : founders) {
      moved.stopUpdating(nodeId);
      other.getNode(nodeId).replaceDisk(disks.get(nodeId - 1));
      other.getNode(nodeId).cutPower();
    }
    founders.forEach(nodeId -> other.getNode(nodeId).start());
    other.runFor(SimulatedCluster.TIMEOUT_MILLIS);

    assertThat(founders).allMatch(nodeId -> moved.getReplica(nodeId).getLeaderTerm() == 0);
  }

  @Test
  void findsTheNewVoterThatAloneHasEntriesAfterTheLeaderHasLostItsDisk() {
    Simulation other = new Simulation(1);
    MovingGroup growing = new MovingGroup(other, 3, List.of(1, 2));
    other.runFor(MAP_DELAY_MILLIS);
    // From the change of voters on, node 2 gets no entry, and node 3 learns of no commit.
    AtomicLong changeIndex = new AtomicLong(Long.MAX_VALUE);
    other
        .getNetwork()
        .dropMessages(
            (_, message) -> {
              Append append = Messages.parse(ReplicaMessage.parser(), message).getAppend();
              if (append.getEntriesList().stream().anyMatch(Entry::hasConfiguration)) {
                changeIndex.compareAndSet(
                    Long.MAX_VALUE, append.getPrevious().getIndex() + append.getEntriesCount());
                return !append.getEntriesList().getLast().hasPayload();
              }
              return append.getCommitIndex() >= changeIndex.get();
            });
    growing.moveTo(List.of(1, 2, 3));
    other.runUntil(
        "the change of voters",
        SimulatedCluster.TIMEOUT_MILLIS,
        () -> changeIndex.get() != Long.MAX_VALUE);
    growing.stopUpdating(1, 2, 3);
    other.getNetwork().block(1, 2);
    assertThat(other.await(growing.getReplica(1).append(0), SimulatedCluster.TIMEOUT_MILLIS))
        .isTrue();

    other.getNode(1).replaceDisk(new MemoryStorageEngine());
    other.getNetwork().dropMessages((_, _) -> false);
    other.getNetwork().heal();
    other.getNode(1).start();
    other.runFor(SimulatedCluster.TIMEOUT_MILLIS);

    assertThat(growing.getLiveReplicas()).extracting(CheckedReplica::getEntryCount).containsOnly(1);
  }

  @Test
  void commitsNoEntryThroughALearnerThatIsPromotedAfterIt() {
    Simulation other = new Simulation(1);
    MovingGroup growing = new MovingGroup(other, 3, List.of(1, 2));
    other.runFor(MAP_DELAY_MILLIS);
    other.getNetwork().block(3, 1);
    growing.moveTo(List.of(1, 2, 3));
    other.runFor(MAP_DELAY_MILLIS);

    other.getNetwork().heal();
    other.getNetwork().block(1, 2);

    assertThat(other.await(growing.getReplica(1).append(0), SimulatedCluster.TIMEOUT_MILLIS))
        .isFalse();
  }

  @Test
  void promotesALearnerOnlyAfterItHasCaughtUp() {
    moveTo(1, 2, 3);
    // Node 4 gets all committed entries, but its rejoin hears of a later one.
    SimulatedNetwork network = simulation.getNetwork();
    network.dropMessages((_, message) -> message.size() > 1000);
    var _ = group.getReplica(1).append(1000);
    group.moveTo(List.of(1, 2, 3, 4));
    simulation.runFor(2 * MAP_DELAY_MILLIS);
    assertThat(group.getReplica(4).getStatus().waitingFor()).startsWith("the log up to");

    network.isolate(4);
    network.dropMessages((_, _) -> false);
    simulation.runFor(MAP_DELAY_MILLIS);

    assertThat(group.getReplica(1).getEntryCount()).isEqualTo(1);
    assertThat(group.getReplica(1).getStatus().configuration().getVoterNodeIdsList())
        .containsExactly(1, 2, 3);
  }

  @Test
  void promotesNoLearnerWhileAnotherOneCopies() {
    Simulation other = new Simulation(1);
    MovingGroup moving = new MovingGroup(other, 6, List.of(1, 2, 3));
    other.runFor(MAP_DELAY_MILLIS);
    other.getNetwork().isolate(6);
    moving.moveTo(List.of(4, 5, 6));
    other.runFor(4 * MAP_DELAY_MILLIS);
    assertThat(moving.getReplica(1).getStatus().configuration().getVoterNodeIdsList())
        .containsExactly(1, 2, 3);

    other.getNetwork().heal();
    other.runUntil("the move to end", SimulatedCluster.TIMEOUT_MILLIS, moving::hasConverged);
  }

  /** The learner keeps up from the start of the stop, or only after it. */
  @ParameterizedTest
  @ValueSource(ints = {10, 600})
  void continuesAfterACleanRebootDuringTheReplacementOfADeadVoter(int learnerDelayMillis) {
    moveTo(1, 2, 3);
    simulation.getNode(3).cutPower();
    group.moveTo(List.of(1, 2, 4));
    simulation.runUntil(
        "node 4 to follow",
        SimulatedCluster.TIMEOUT_MILLIS,
        () -> group.getReplica(4) != null && group.getReplica(4).getStatus().leaderNodeId() == 1);
    simulation.getNetwork().block(4, 1);
    simulation.runFor(MAP_DELAY_MILLIS);
    assertThat(group.getReplica(1).getStatus().configuration().getVoterNodeIdsList())
        .containsExactly(1, 2, 3);

    simulation.getNode(2).stopCleanly(() -> {});
    simulation.runFor(learnerDelayMillis);
    simulation.getNetwork().heal();
    simulation.runFor(MAP_DELAY_MILLIS);
    simulation.getNode(2).cutPower();
    simulation.getNode(2).start();

    simulation.runUntil("the move to end", SimulatedCluster.TIMEOUT_MILLIS, group::hasConverged);
  }

  private void moveTo(Integer... nodeIds) {
    group.moveTo(List.of(nodeIds));
    simulation.runUntil("the move to end", SimulatedCluster.TIMEOUT_MILLIS, group::hasConverged);
    simulation.runFor(MAP_DELAY_MILLIS);
  }

  @Test
  void replacesALeaderThatHearsOnlyALearner() {
    moveTo(1, 2, 3);
    SimulatedNetwork network = simulation.getNetwork();
    network.block(4, 1);
    group.moveTo(List.of(1, 2, 3, 4));
    simulation.runFor(MAP_DELAY_MILLIS);

    // Node 4 answers only once the voters are silent, so the leader does not make it a voter.
    List.of(2, 3).forEach(nodeId -> network.block(nodeId, 1));
    simulation.runFor(600);
    network.heal();
    List.of(2, 3).forEach(nodeId -> network.block(nodeId, 1));
    simulation.runFor(5000);

    assertThat(group.getReplica(1).getLeaderTerm()).isZero();
    assertThat(group.getReplica(2).getStatus().leaderNodeId()).isIn(2, 3);
  }
}
