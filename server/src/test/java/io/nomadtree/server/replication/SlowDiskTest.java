package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TINY_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.simulation.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group whose preferred leader is node 1, with slow fsyncs. All durations are virtual. */
class SlowDiskTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 1, TINY_OPTIONS);
  private long firstTerm;

  @BeforeEach
  void awaitPreferredLeader() {
    appendFor(10_000);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(1);
    firstTerm = cluster.awaitLeader().getLeaderTerm();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 200, 1000, 5000})
  void movesTheLeadershipOffASlowDiskUntilItHasRecovered(int fsyncMillis) {
    setFsyncMillis(1, fsyncMillis);
    appendFor(8000);

    long startMillis = simulation.getNowMillis();
    cluster.commitEntries(10);
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(100);
    long term = cluster.awaitLeader().getLeaderTerm();
    appendFor(120_000);
    assertThat(cluster.awaitLeader().getLeaderTerm()).isEqualTo(term);

    setFsyncMillis(1, 0);
    appendFor(45_000);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(1);
  }

  @Test
  void movesTheLeadershipOfAnIdleGroupWhileATaskHangs() {
    simulation.runFor(20_000);
    simulation.getNode(1).getProcess().setHungTaskMillis(20_000);
    simulation.runFor(5000);
    assertThat(cluster.awaitLeader().getNodeId()).isNotEqualTo(1);
    long term = cluster.awaitLeader().getLeaderTerm();
    simulation.runFor(120_000);
    assertThat(cluster.awaitLeader().getLeaderTerm()).isEqualTo(term);

    simulation.getNode(1).getProcess().setHungTaskMillis(0);
    simulation.runFor(45_000);
    assertThat(cluster.awaitLeader().getNodeId()).isEqualTo(1);
  }

  @Test
  void tellsABusyCpuFromASlowDisk() {
    simulation.getNode(1).getProcess().setWakeUpMicros(5000);
    setFsyncMillis(1, 40);
    appendFor(30_000);
    assertThat(cluster.awaitLeader().getLeaderTerm()).isEqualTo(firstTerm);

    setFsyncMillis(1, 135);
    appendFor(8000);
    assertThat(cluster.awaitLeader().getNodeId()).isNotEqualTo(1);
  }

  @Test
  void keepsTheLeaderThroughShortStalls() {
    for (int i = 0; i < 10; i++) {
      setFsyncMillis(1, 900);
      appendFor(900);
      setFsyncMillis(1, 0);
      appendFor(7000);
    }

    assertThat(cluster.awaitLeader().getLeaderTerm()).isEqualTo(firstTerm);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsTheLeaderIfEveryMajorityHasASlowDisk(int slowNodeCount) {
    for (int nodeId = 1; nodeId <= slowNodeCount; nodeId++) {
      setFsyncMillis(nodeId, 200);
    }
    appendFor(60_000);

    assertThat(cluster.awaitLeader().getLeaderTerm()).isEqualTo(firstTerm);
  }

  private void setFsyncMillis(int nodeId, long fsyncMillis) {
    simulation.getNode(nodeId).setSchedulerDelay("raft-log", fsyncMillis);
  }

  private void appendFor(long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    while (simulation.getNowMillis() < endMillis) {
      var _ = cluster.findLeader(1).map(leader -> leader.append(0));
      simulation.runFor(50);
    }
  }
}
