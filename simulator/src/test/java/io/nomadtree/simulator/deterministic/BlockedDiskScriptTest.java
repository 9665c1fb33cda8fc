package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ChangeClusterResponse;
import io.nomadtree.server.sync.NodeCore;
import org.junit.jupiter.api.Test;

/** The operator's requests to a node whose disk neither completes a write nor fails. */
class BlockedDiskScriptTest extends ScriptedTestBase {
  @Test
  void reportsACommittedChangeThatItCannotSave() {
    NodeCore node = cluster.findNode(cluster.getUrls().getFirst());
    int newNodeId = cluster.getMap().getNodesCount() + 1;
    simulation.getNode(1).setSchedulerDelay("topology", 60_000);
    simulation.runFor(500);

    ChangeClusterResponse response =
        simulation.await(
            node.getTopology().changeCluster(SimulatedCluster.createAddition(newNodeId).build()),
            10_000);

    assertThat(response.getNewId()).isEqualTo(newNodeId);
    assertThat(node.getTopology().getMap().getVersion()).isLessThan(response.getMap().getVersion());
    simulation.getNode(1).setSchedulerDelay("topology", 0);
  }

  @Test
  void reportsAHungTaskInItsStatus() {
    NodeCore node = cluster.findNode(cluster.getUrls().getFirst());
    assertThat(node.describeNode().getHasHungTask()).isFalse();

    simulation.getNode(1).getProcess().setHungTaskMillis(20_000);

    assertThat(node.describeNode().getHasHungTask()).isTrue();
  }
}
