package io.nomadtree.simulator.deterministic;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/**
 * Shard 2 continues from the log of node 1, which lacks its last commits, while the shards 1 and 3
 * keep their parts of those.
 */
abstract class ForcedRejoinTestBase extends ScriptedTestBase {
  static final int LOST_SHARD_ID = 2;

  /** A test has already failed for this reason, and no sync can finish. */
  boolean isStuck;

  /** The checker's promises do not cover an override. Every device must still finish its syncs. */
  @AfterEach
  @Override
  void checkHistory() {
    if (!isStuck) {
      fleet.drainAll();
    }
  }

  final List<TransactionRecord> listTransactions(boolean isUnresolvedOnly) {
    List<TransactionRecord> records = new ArrayList<>();
    FindTransactionsRequest.Builder request =
        FindTransactionsRequest.newBuilder()
            .setUnresolvedOnly(isUnresolvedOnly)
            .setMaxRecordCount(500);
    while (true) {
      FindTransactionsResponse page =
          cluster.call((node, operator) -> node.findTransactions(operator, request.build()));
      records.addAll(page.getRecordsList());
      if (!page.getHasMore()) {
        return records;
      }
      request.setAfterTimestamp(records.getLast().getVerdict().getTimestamp());
    }
  }

  final SimulatedDevice addSeller() {
    return addSeller(LOST_SHARD_ID);
  }

  final SimulatedDevice addSeller(int homeShardId) {
    SimulatedDevice seller = addDeviceOnShard(homeShardId);
    seller.getDevice().subscribe("/");
    sync(seller);
    return seller;
  }

  final NodeId insertNamed(int shardId, String name) {
    return insertNamed(office, shardId, NodeId.ROOT, name);
  }

  final NodeId insertNamed(SimulatedDevice author, int shardId, NodeId parent, String name) {
    Insert insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(shardId))
            .build();
    TransactionId id =
        commit(author, tx -> tx.append(Operation.newBuilder().setInsert(insert).build()));
    return NodeId.ofInserted(id, 0, insert);
  }

  /** Node 1 gets no more entries of the shard. */
  final void stopReplication() {
    simulation.runFor(1000);
    cluster.setRaftFilter(
        (targetNodeId, message) -> targetNodeId != 1 || message.getGroupId() != LOST_SHARD_ID);
  }

  final void loseMajority() {
    simulation.runFor(3000);
    List.of(2, 3)
        .forEach(nodeId -> simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine()));
    cluster.setRaftFilter((_, _) -> true);
    List.of(2, 3).forEach(nodeId -> simulation.getNode(nodeId).start());
    simulation.runFor(5000);
  }

  final void loseMajorityAndOverride() {
    loseMajority();
    cluster.forceRejoin(2);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());
  }
}
