package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static io.nomadtree.server.replication.SimulatedCluster.TINY_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose heartbeats their nodes have taken over. All durations are virtual. */
class IdleGroupTest {
  /** Each of three nodes sends ten messages a second to each other one. */
  private static final long MAX_IDLE_MESSAGES_PER_SECOND = 66;

  private Simulation simulation;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void sendsAsManyHeartbeatsForAnyNumberOfGroups(int groupCount) {
    startIdleCluster(1, groupCount);
    simulation.runFor(30_000);

    assertThat(countMessages(10_000)).isLessThan(10 * MAX_IDLE_MESSAGES_PER_SECOND);
  }

  @Test
  void commitsAtOnceAndBecomesIdleAgain() {
    startIdleCluster(1, 30);
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.runFor(60_000);

    long startMillis = simulation.getNowMillis();
    assertThat(simulation.await(cluster.awaitLeader().confirmLeadership(), TIMEOUT_MILLIS))
        .isTrue();
    cluster.commitEntries(1);

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(15);
    simulation.runFor(2000);
    assertThat(countMessages(1000)).isLessThanOrEqualTo(MAX_IDLE_MESSAGES_PER_SECOND);
    assertThat(cluster.getLiveReplicas(1)).allMatch(replica -> replica.getEntryCount() == 6);
    assertThat(cluster.awaitLeader().getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void sendsEachSparseEntryAndItsAckOnceForEachFollower() {
    startIdleCluster(1, 3);
    AtomicInteger messageCount = new AtomicInteger();
    simulation
        .getNetwork()
        .dropMessages(
            (_, bytes) -> {
              ReplicaMessage message = Messages.parse(ReplicaMessage.parser(), bytes);
              messageCount.addAndGet(message.hasAppend() || message.hasAppendAck() ? 1 : 0);
              return false;
            });

    for (int i = 0; i < 100; i++) {
      cluster.commitEntries(1);
      simulation.runFor(1234);
    }

    assertThat(messageCount.get()).isLessThan(450);
    assertThat(cluster.getLiveReplicas(1)).allMatch(replica -> replica.getEntryCount() == 105);
  }

  @Test
  void replacesAKilledLeaderWithin100Millis() {
    checkFailover(100, faulty -> faulty.getNode(1).kill());
  }

  @Test
  void replacesAPausedLeaderWithin550Millis() {
    checkFailover(550, faulty -> faulty.getNode(1).pause());
  }

  @Test
  void replacesALeaderThatCanOnlySendWithinThreeSeconds() {
    checkFailover(
        3000, faulty -> List.of(2, 3).forEach(nodeId -> faulty.getNetwork().block(nodeId, 1)));
  }

  @Test
  void replacesALeaderWhoseSchedulerIsBlockedWithinFourSeconds() {
    checkFailover(4000, faulty -> faulty.getNode(1).setSchedulerDelay("group", 600_000));
  }

  @Test
  void keepsItsLeaderThroughShortStalls() {
    startIdleCluster(1, 1);
    long term = cluster.awaitLeader().getLeaderTerm();

    for (int i = 0; i < 30; i++) {
      simulation.getNode(1 + i % 3).pause();
      simulation.runFor(i % 3 == 0 ? 250 : 1400);
      simulation.getNode(1 + i % 3).resume();
      simulation.runFor(3010);
    }

    assertThat(cluster.getReplica(1).getLeaderTerm()).isEqualTo(term);
  }

  @Test
  void refillsAFollowerThatReturnsWithAnEmptyDisk() {
    startIdleCluster(1, 1);

    simulation.getNode(3).replaceDisk(new MemoryStorageEngine());
    simulation.getNode(3).start();
    simulation.runFor(2000);

    assertThat(cluster.getReplica(3).getEntryCount()).isEqualTo(5);
  }

  private void checkFailover(long maxMillis, Consumer<Simulation> fault) {
    Seeds.runEach(
        100,
        seed -> {
          IdleGroupTest seeded = new IdleGroupTest();
          seeded.startIdleCluster(seed, 1);
          seeded.simulation.runFor(seeded.simulation.getRandom().nextInt(1000));
          long term = seeded.cluster.awaitLeader().getLeaderTerm();
          long startMillis = seeded.simulation.getNowMillis();

          fault.accept(seeded.simulation);
          seeded.cluster.awaitLeaderAfter(term);
          seeded.cluster.commitEntries(1);

          assertThat(seeded.simulation.getNowMillis() - startMillis).isLessThan(maxMillis);
        });
  }

  private void startIdleCluster(long seed, int groupCount) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 3, groupCount, TINY_OPTIONS);
    cluster.commitEntries(5);
    simulation.runFor(10_000);
    assertThat(countMessages(1000)).isLessThanOrEqualTo(MAX_IDLE_MESSAGES_PER_SECOND);
  }

  private long countMessages(long durationMillis) {
    long previousCount = simulation.getNetwork().getMessageCount(Transport.Channel.RAFT);
    simulation.runFor(durationMillis);
    return simulation.getNetwork().getMessageCount(Transport.Channel.RAFT) - previousCount;
  }
}
