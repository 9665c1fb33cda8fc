package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static io.nomadtree.server.replication.SimulatedCluster.TINY_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections and commit latency. All durations are virtual, so they are exact for a seed. */
class FailoverTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 1, TINY_OPTIONS);

  @Test
  void replacesAKilledLeaderWithin100Millis() {
    checkCommitGap(100, (faulty, _) -> faulty.getNode(1).kill());
  }

  @Test
  void replacesAPausedLeaderWithin550Millis() {
    checkCommitGap(550, (faulty, _) -> faulty.getNode(1).pause());
  }

  @Test
  void replacesAnIsolatedLeaderWithin550Millis() {
    checkCommitGap(550, (faulty, _) -> faulty.getNetwork().isolate(1));
  }

  @Test
  void replacesALeaderThatCanOnlySendWithinThreeSeconds() {
    checkCommitGap(
        3000, (faulty, _) -> List.of(2, 3).forEach(nodeId -> faulty.getNetwork().block(nodeId, 1)));
  }

  @Test
  void transfersTheLeadershipBeforeItStops() {
    checkCommitGap(
        200, (faulty, stopping) -> faulty.await(stopping.getReplication(1).stop(), TIMEOUT_MILLIS));
  }

  private static void checkCommitGap(
      long maxGapMillis, BiConsumer<Simulation, SimulatedCluster> fault) {
    Seeds.runEach(
        100,
        seed -> {
          Simulation seeded = new Simulation(seed);
          SimulatedCluster group = new SimulatedCluster(seeded, 3, 1, TINY_OPTIONS);
          group.commitEntries(5);
          seeded.runFor(1000 + seeded.getRandom().nextInt(100));
          CheckedReplica leader = group.awaitLeader();
          assertThat(leader.getNodeId()).isEqualTo(1);
          long term = leader.getLeaderTerm();
          long startMillis = seeded.getNowMillis();

          fault.accept(seeded, group);
          group.awaitLeaderAfter(term);
          group.commitEntries(1);
          assertThat(seeded.getNowMillis() - startMillis).isLessThan(maxGapMillis);
        });
  }

  @Test
  void returnsTheLeadershipToThePreferredNodeOnceItIsStable() {
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.getNode(1).kill();
    cluster.awaitLeaderAfter(term);
    cluster.commitEntries(100);
    simulation.runFor(10_000);
    simulation.getNode(1).start();

    simulation.runFor(4000);
    assertThat(cluster.awaitLeader().getNodeId()).isNotEqualTo(1);
    simulation.runFor(4000);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(1);
  }

  @Test
  void transfersTheLeadershipAfterThePlacementsDelay() {
    cluster.awaitLeader();
    simulation.runFor(10_000);
    cluster
        .getLiveReplicas(1)
        .forEach(
            replica ->
                replica.setPlacement(
                    Replication.createPlacement(List.of(2, 1, 3)).toBuilder()
                        .setTransferDelayMillis(3000)
                        .build()));

    simulation.runFor(2900);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(1);
    simulation.runFor(600);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(2);
  }

  @Test
  void returnsTheLeadershipOnlyAfterTheWarmUp() {
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.getNode(1).kill();
    cluster.awaitLeaderAfter(term);
    simulation.getNode(1).start();
    simulation.getNode(1).getProcess().setWarmingUp(true);

    simulation.runFor(60_000);
    assertThat(cluster.awaitLeader().getNodeId()).isNotEqualTo(1);
    simulation.getNode(1).getProcess().setWarmingUp(false);
    simulation.runFor(2000);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(1);
  }

  @Test
  void passesOverANodeThatWarmsUpWhenItStops() {
    for (int warmingNodeId : List.of(2, 3)) {
      Simulation other = new Simulation(1);
      SimulatedCluster group = new SimulatedCluster(other, 3, 1, TINY_OPTIONS);
      other.getNode(warmingNodeId).getProcess().setWarmingUp(true);
      group.commitEntries(5);
      other.runFor(1000);
      long term = group.awaitLeader().getLeaderTerm();

      other.await(group.getReplication(1).stop(), TIMEOUT_MILLIS);

      assertThat(group.awaitLeaderAfter(term).getNodeId()).isEqualTo(5 - warmingNodeId);
    }
  }

  @Test
  void electsAWarmNodeBeforeOneThatWarmsUp() {
    for (int warmingNodeId : List.of(2, 3)) {
      Simulation other = new Simulation(1);
      SimulatedCluster group = new SimulatedCluster(other, 3, 1, TINY_OPTIONS);
      other.getNode(warmingNodeId).getProcess().setWarmingUp(true);
      group.commitEntries(5);
      other.runFor(1000);
      long term = group.awaitLeader().getLeaderTerm();

      other.getNode(1).kill();

      assertThat(group.awaitLeaderAfter(term).getNodeId()).isEqualTo(5 - warmingNodeId);
    }
  }

  @Test
  void spreadsItsLeadershipsOverTheFollowersWhenItStops() {
    Simulation other = new Simulation(1);
    SimulatedCluster groups = new SimulatedCluster(other, 3, 6, TINY_OPTIONS);
    other.runFor(10_000);

    other.await(groups.getReplication(1).stop(), TIMEOUT_MILLIS);
    other.runFor(200);

    assertThat(IntStream.rangeClosed(1, 6))
        .map(groupId -> groups.findLeader(groupId).orElseThrow().getNodeId())
        .containsExactlyInAnyOrder(2, 2, 2, 3, 3, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void givesAFailedLeadersGroupToItsDeputyWhicheverFollowerLags(int laggingNodeId) {
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.runFor(1000);
    simulation.getNetwork().block(1, laggingNodeId);
    cluster.commitEntries(3);

    simulation.getNode(1).kill();
    simulation.getNetwork().heal();
    long startMillis = simulation.getNowMillis();

    assertThat(cluster.awaitLeaderAfter(term).getNodeId()).isEqualTo(3);
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(100);
  }

  @Test
  void electsANodeThatWarmsUpIfTheLeaderFails() {
    long term = cluster.awaitLeader().getLeaderTerm();
    cluster.commitEntries(10);
    simulation.getNodes().forEach(node -> node.getProcess().setWarmingUp(true));
    simulation.getNode(1).kill();

    cluster.awaitLeaderAfter(term);
    assertThat(cluster.awaitLeader().getNodeId()).isIn(2, 3);
  }

  @Test
  void keepsItsLeaderThroughShortStallsFalseHintsAndAnIsolatedFollower() {
    long term = cluster.awaitLeader().getLeaderTerm();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      simulation.getNode(nodeId).pause();
      simulation.runFor(nodeId == 1 ? 250 : 1400);
      simulation.getNode(nodeId).resume();
      simulation.runFor(500);
    }
    simulation.getNetwork().isolate(3);
    simulation.getNetwork().closeConnections(1);
    simulation.runFor(10_000);
    simulation.getNetwork().heal();
    simulation.runFor(2000);

    assertThat(cluster.getReplica(1).getLeaderTerm()).isEqualTo(term);
  }

  /** Without its preferred leader the group is never idle, and its heartbeats are rare. */
  @Test
  void keepsAQuietLeaderWhileAMemberKeepsAskingForPreVotes() {
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.getNode(1).pause();
    CheckedReplica leader = cluster.awaitLeaderAfter(term);
    term = leader.getLeaderTerm();
    simulation.getNetwork().block(leader.getNodeId(), 1);
    simulation.getNode(1).resume();

    simulation.runFor(120_000);

    assertThat(leader.getLeaderTerm()).isEqualTo(term);
  }

  /** The timeout of 400 ms counts from the last message, and not from the pause. */
  @Test
  void keepsALeaderThatIsSilentForAlmostTheTimeout() {
    for (int idleMillis = 0; idleMillis <= 600; idleMillis += 10) {
      Simulation paused = new Simulation(idleMillis);
      SimulatedCluster group = new SimulatedCluster(paused, 3, 1, TINY_OPTIONS);
      paused.runFor(5000);
      long term = group.awaitLeader().getLeaderTerm();
      group.commitEntries(1);
      paused.runFor(idleMillis);

      paused.getNode(1).pause();
      long silentSinceMillis =
          Math.min(
              paused.getNetwork().getLastSendMillis(1, 2),
              paused.getNetwork().getLastSendMillis(1, 3));
      paused.runFor(silentSinceMillis + 390 - paused.getNowMillis());
      paused.getNode(1).resume();
      paused.runFor(2000);

      assertThat(group.getReplica(1).getLeaderTerm()).as("after %d ms", idleMillis).isEqualTo(term);
    }
  }

  @Test
  void keepsALeaderWhoseSchedulerIsBusyForOverASecond() {
    long term = cluster.awaitLeader().getLeaderTerm();
    cluster.commitEntries(5);

    simulation.getNode(1).setSchedulerDelay("group", 1200);
    simulation.runFor(1000);
    simulation.getNode(1).setSchedulerDelay("group", 0);
    simulation.runFor(3000);

    assertThat(cluster.getReplica(1).getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void keepsItsLeaderThroughLongerStallsWhileAllNodesAreStarved() {
    long term = cluster.awaitLeader().getLeaderTerm();
    for (int i = 0; i < 30; i++) {
      SimulatedNode node = simulation.getNode(3 - i % 3);
      node.pause();
      simulation.runFor(800);
      node.resume();
      simulation.runFor(300);
    }

    assertThat(cluster.getReplica(1).getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void keepsItsLeaderThroughLongerStallsOnOverloadedHosts() {
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.getNodes().forEach(node -> node.getProcess().setWakeUpMicros(4000));
    simulation.runFor(1000);
    simulation.getNodes().forEach(node -> node.getProcess().setWakeUpMicros(0));
    simulation.runFor(30_000);

    simulation.getNode(1).pause();
    simulation.runFor(1400);
    simulation.getNode(1).resume();
    simulation.runFor(500);

    assertThat(cluster.getReplica(1).getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void reportsAWatchedPeerThatIsPausedUntilItResumes() {
    cluster.awaitLeader();
    RaftReplication watcher = cluster.getReplication(2);
    for (int i = 0; i < 100; i++) {
      assertThat(watcher.watchPeer(3)).isFalse();
      simulation.runFor(50);
    }

    simulation.getNode(3).pause();
    simulation.runUntil("a suspicion", 550, () -> watcher.watchPeer(3));
    simulation.runFor(5000);
    assertThat(watcher.watchPeer(3)).isTrue();

    simulation.getNode(3).resume();
    simulation.runFor(50);
    assertThat(watcher.watchPeer(3)).isFalse();
  }

  @Test
  void electsAndCommitsWhenEveryFsyncTakesHalfASecond() {
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 500));
    cluster.commitEntries(5);
    cluster.awaitConvergence();
    assertThat(cluster.getReplica(3).getEntryCount()).isEqualTo(5);
  }

  @Test
  void doesNotLeaveAnAppendToTheNextHeartbeat() {
    CheckedReplica leader = cluster.awaitLeader();
    for (int i = 0; i < 100; i++) {
      long startMillis = simulation.getNowMillis();
      CompletableFuture<Boolean> confirmation = leader.confirmLeadership();
      simulation.runFor(i % 2);
      assertThat(simulation.await(leader.append(0), TIMEOUT_MILLIS)).isTrue();
      assertThat(simulation.await(confirmation, TIMEOUT_MILLIS)).isTrue();
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(30);
    }
  }

  @Test
  void queuesMoreRequestsThanRaftCanHold() {
    CheckedReplica leader = cluster.awaitLeader();
    simulation
        .getNetwork()
        .dropMessages((_, bytes) -> Messages.parse(ReplicaMessage.parser(), bytes).hasAppendAck());
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, 10_000)
            .mapToObj(i -> i % 2 == 0 ? leader.append(0) : leader.confirmLeadership())
            .toList();
    simulation.runFor(1200);
    simulation.getNetwork().dropMessages((_, _) -> false);

    assertThat(results).allMatch(result -> simulation.await(result, TIMEOUT_MILLIS));
  }

  @Test
  void refusesRequestsOfAnotherTermAndOfADeposedLeader() {
    CheckedReplica leader = cluster.awaitLeader();
    long term = leader.getLeaderTerm();
    assertThat(simulation.await(leader.appendInTerm(term + 1, 0), TIMEOUT_MILLIS)).isFalse();
    assertThat(simulation.await(cluster.getReplica(2).appendInTerm(term, 0), TIMEOUT_MILLIS))
        .isFalse();

    simulation.getNetwork().isolate(1);
    CompletableFuture<Boolean> append = leader.append(0);
    assertThat(simulation.await(leader.confirmLeadership(), TIMEOUT_MILLIS)).isFalse();
    assertThat(append).isCompletedWithValue(false);
  }

  /** The store only queues work, so no input makes it throw: the test removes one of its fields. */
  @Test
  void stopsTheNodeWhenMicroRaftTerminatesAfterAStoreException() throws Exception {
    cluster.commitEntries(1);
    Object storage = cluster.getReplica(2);
    for (String fieldName : List.of("log", "active", "driver", "storage")) {
      storage = openField(storage, fieldName).get(storage);
    }
    openField(storage, "membership").set(storage, null);

    assertThatExceptionOfType(AssertionError.class)
        .isThrownBy(
            () -> {
              cluster.commitEntries(1);
              simulation.runFor(1000);
            })
        .withMessageContaining("groupId=1 has status=TERMINATED");
  }

  private static Field openField(Object owner, String fieldName) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(fieldName);
    field.setAccessible(true);
    return field;
  }
}
