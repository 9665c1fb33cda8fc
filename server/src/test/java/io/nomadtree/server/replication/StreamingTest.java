package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a leader sends entries to followers that keep up. All durations are virtual. */
class StreamingTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 1, ReplicationOptions.DEFAULT);
  private CheckedReplica leader;

  @BeforeEach
  void commitEntries() {
    cluster.commitEntries(10);
    cluster.awaitConvergence();
    leader = cluster.awaitLeader();
  }

  @Test
  void sendsAnEntryBeforeTheLastOneIsAcknowledged() {
    AtomicInteger sentCount = new AtomicInteger();
    simulation
        .getNetwork()
        .dropMessages(
            (_, bytes) -> {
              ReplicaMessage message = Messages.parse(ReplicaMessage.parser(), bytes);
              sentCount.addAndGet(message.getAppend().getEntriesCount());
              return message.hasAppendAck();
            });

    for (int i = 0; i < 5; i++) {
      var _ = leader.append(100);
      simulation.runFor(2);
    }
    simulation.runFor(500);

    assertThat(sentCount).as("entries sent to two followers, none twice").hasValue(10);
  }

  @Test
  void batchesTheEntriesOfAFollowerThatTheMajorityDoesNotNeed() {
    long previousCount = simulation.getNetwork().getMessageCount(Transport.Channel.RAFT);

    cluster.commitEntries(100);

    // Without batches, each entry takes an append and an ack for each of two followers.
    assertThat(simulation.getNetwork().getMessageCount(Transport.Channel.RAFT) - previousCount)
        .isLessThan(300);
    cluster.awaitConvergence();
  }

  @Test
  void sendsNoSeparateCommitIndexBetweenSparseEntries() {
    long previousCount = simulation.getNetwork().getMessageCount(Transport.Channel.RAFT);

    for (int i = 0; i < 100; i++) {
      cluster.commitEntries(1);
      simulation.runFor(40);
    }

    // An append and an ack for each entry, and for each of about 42 heartbeats of the standby.
    assertThat(simulation.getNetwork().getMessageCount(Transport.Channel.RAFT) - previousCount)
        .isLessThan(300);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void confirmsWithTheOtherFollowerAfterOneStall(int nodeId) {
    simulation.getNode(nodeId).pause();

    for (int i = 0; i < 10; i++) {
      long startMillis = simulation.getNowMillis();
      assertThat(simulation.await(leader.confirmLeadership(), TIMEOUT_MILLIS)).isTrue();
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(i == 0 ? 45 : 10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void waitsOnlyOnceAndBrieflyWhenAFollowerStalls(int nodeId) {
    cluster.commitEntries(10);
    simulation.getNode(nodeId).pause();

    assertThat(measureCommitMillis()).isLessThan(45);
    for (int i = 0; i < 10; i++) {
      assertThat(measureCommitMillis()).isLessThan(10);
    }
  }

  @Test
  void resendsAStreamThatWasLost() {
    simulation.getNetwork().dropMessages((_, _) -> true);
    CompletableFuture<Boolean> append = leader.append(100);
    simulation.runFor(60);
    simulation.getNetwork().dropMessages((_, _) -> false);
    long startMillis = simulation.getNowMillis();

    assertThat(simulation.await(append, TIMEOUT_MILLIS)).isTrue();
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(200);
  }

  private long measureCommitMillis() {
    long startMillis = simulation.getNowMillis();
    cluster.commitEntries(1);
    return simulation.getNowMillis() - startMillis;
  }
}
