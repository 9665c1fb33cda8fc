package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nine nodes, with the root on shard 1 and the price list on shard 2. */
class SharedShardScriptTest {
  private static final int PRICE_SHARD_ID = 2;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 9, 9, RetentionPolicy.DEFAULT);
  private final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  private NodeId prices;

  @Test
  void servesThePriceListWithoutTwoOfItsNodes() {
    MemoryStore store = new MemoryStore();
    store.writeEntries(DeviceState.newBuilder().setHomeKey(1).build(), List.of());
    SimulatedDevice office = fleet.addDevice(Principal.createAdministrator("office"), store);
    office.getDevice().subscribe("/");
    fleet.drain(List.of(office));
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(NodeId.ROOT.toBytes())
            .setName("prices")
            .setPlacementKey(cluster.getMap().getShards(PRICE_SHARD_ID).getFirstKey() + 1);
    office
        .getDevice()
        .transact(tx -> prices = tx.append(Operation.newBuilder().setInsert(insert).build()));
    fleet.drain(List.of(office));
    simulation.runFor(10_000);
    cluster.awaitSettled();

    assertThat(cluster.getMap().getShardsList())
        .filteredOn(shard -> shard.getVoterNodeIdsCount() == 5)
        .extracting(ClusterShard::getId)
        .containsExactly(0, 1, PRICE_SHARD_ID);

    List<SimulatedNode> failedNodes =
        cluster.getMap().getShards(PRICE_SHARD_ID).getTargetNodeIdsList().stream()
            .limit(2)
            .map(simulation::getNode)
            .toList();
    failedNodes.forEach(SimulatedNode::kill);
    TransactionId id = office.getDevice().transact(tx -> tx.set(prices, "version", 2)).id();
    fleet.drain(List.of(office));
    assertThat(office.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    failedNodes.forEach(SimulatedNode::start);
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result::formatSummary).isTrue();
  }
}
