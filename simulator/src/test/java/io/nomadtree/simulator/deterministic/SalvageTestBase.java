package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * Only node 1 survives, and its replica of shard 2 is behind those of the shards 1 and 3. The node
 * /lost is on shard 2, and /kept on shard 3.
 */
abstract class SalvageTestBase extends ScriptedTestBase {
  static final int LOST_SHARD_ID = 2;

  NodeId lost;
  NodeId kept;
  SimulatedDevice lostHome;
  SimulatedDevice keptHome;
  TailOperator operator;

  @BeforeEach
  void addNodesAndDevices() {
    lost = insertNamed(office, LOST_SHARD_ID, NodeId.ROOT, "lost");
    kept = insertNamed(office, 3, NodeId.ROOT, "kept");
    commit(office, tx -> List.of(lost, kept).forEach(node -> tx.set(node, "stock", 10)));
    lostHome = addSeller(LOST_SHARD_ID);
    keptHome = addSeller(3);
  }

  /** The checker does not model a tail, so each test asserts its results. */
  @AfterEach
  @Override
  void checkHistory() {}

  void debitBoth(TransactionBuilder transaction) {
    transaction.add(lost, "stock", -1);
    transaction.add(kept, "stock", -1);
  }

  /** Syncs only the rep, who has no work to resend. */
  void assertStocks(int expectedStock) {
    sync(rep);
    assertThat(List.of(getNumber("/lost", "stock"), getNumber("/kept", "stock")))
        .containsOnly(expectedStock);
  }

  SimulatedDevice addSeller(int homeShardId) {
    SimulatedDevice seller = addDeviceOnShard(homeShardId);
    seller.getDevice().subscribe("/");
    sync(seller);
    return seller;
  }

  NodeId insertNamed(SimulatedDevice author, int shardId, NodeId parent, String name) {
    Insert insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(shardId))
            .build();
    Consumer<TransactionBuilder> body =
        tx -> tx.append(Operation.newBuilder().setInsert(insert).build());
    return NodeId.ofInserted(commit(author, body), 0, insert);
  }

  ReplicaStatus getSurvivor() {
    return cluster
        .findNode(cluster.getUrls().getFirst())
        .describeNode()
        .getReplicas(LOST_SHARD_ID - 1);
  }

  /** Node 1 gets no more entries of the lost shard, or of one that is split from it. */
  void stopReplication() {
    simulation.runFor(1000);
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != 1
                || (message.getGroupId() != LOST_SHARD_ID && message.getGroupId() <= 3));
  }

  void loseMajority() {
    simulation.runFor(300);
    List.of(2, 3).forEach(cluster::breakNode);
    simulation.runFor(5000);
  }

  TailOperator.Salvaged salvage() {
    loseMajority();
    return TailOperator.salvageCluster(cluster, /* base= */ null);
  }

  void replaceCluster() {
    simulation = new Simulation(simulation.getRandom().nextLong());
    cluster = new SimulatedCluster(simulation, 3, 2, getRetention(), /* isRestoreTarget= */ true);
    operator = new TailOperator(simulation, cluster, new MemoryObjectStore(simulation));
  }

  void restore(TailOperator.Salvaged salvaged) {
    replaceCluster();
    fleet.restoreCluster(() -> operator.restoreSalvage(salvaged), simulation, cluster);
  }
}
