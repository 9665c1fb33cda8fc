package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.simulation.SimulatedProcess;
import org.junit.jupiter.api.Test;

/**
 * Node 2, which leads shard 2, has fast log writes and slow reads. A delay of its bulk pool, which
 * runs the scans, models the disk. Durations are virtual.
 */
class SlowReadScriptTest extends ScriptedTestBase {
  private static final int READ_DELAY_MILLIS = 1000;

  @Test
  void avoidsALeaderWhoseDiskIsSlowOnlyForReads() {
    NodeId counter = insertOnShard(2, NodeId.ROOT);
    ReadRequest request = ReadRequest.newBuilder().setNode(counter.toBytes()).build();
    simulation.runFor(10_000);
    SimulatedProcess leader = simulation.getNode(2).getProcess();
    leader.setBulkDelay(READ_DELAY_MILLIS);
    simulation.getNode(2).getDisk().setReadLatencyMillis(READ_DELAY_MILLIS);

    long readMillis = 0;
    long endMillis = simulation.getNowMillis() + 60_000;
    while (simulation.getNowMillis() < endMillis) {
      commit(office, tx -> tx.add(counter, "count", 1));
      long startMillis = simulation.getNowMillis();
      cluster.call((node, operator) -> node.read(operator, request));
      readMillis = simulation.getNowMillis() - startMillis;
      simulation.runFor(500);
    }

    leader.setBulkDelay(0);
    assertThat(readMillis).isLessThan(READ_DELAY_MILLIS);
  }
}
