package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import org.junit.jupiter.api.Test;

/** The log retains two segments of four entries. */
class LogTruncationTest {
  private static final int ROUND_COUNT = 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 1, SimulatedCluster.TINY_OPTIONS);

  @Test
  void startsNoFlushIfTheStoreHasFlushedByItself() {
    CheckedReplica leader = cluster.awaitLeader();
    long initialCount = leader.getFlushCount();

    for (int round = 0; round < ROUND_COUNT; round++) {
      commitSegment();
      leader.flushStore();
    }
    assertThat(leader.getFlushCount()).isEqualTo(initialCount + ROUND_COUNT);

    for (int round = 0; round < ROUND_COUNT; round++) {
      commitSegment();
    }
    assertThat(leader.getFlushCount()).isGreaterThan(initialCount + ROUND_COUNT);

    simulation.getNodes().forEach(SimulatedNode::cutPower);
    simulation.getNodes().forEach(SimulatedNode::start);
    cluster.awaitConvergence();
  }

  private void commitSegment() {
    cluster.commitEntries(4);
    simulation.runFor(1000);
  }
}
