package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shard 2 continues from the log of node 1, which lacks its last commits, while the shards 1 and 3
 * keep their parts of those.
 */
final class ForcedRejoinScriptTest extends ScriptedTestBase {
  private static final int LOST_SHARD_ID = 2;

  /** A test has already failed for this reason, and no sync can finish. */
  private boolean isStuck;

  /** The checker's promises do not cover an override. Every device must still finish its syncs. */
  @AfterEach
  @Override
  void checkHistory() {
    if (!isStuck) {
      fleet.drainAll();
    }
  }

  @Test
  void appliesNoResendThatAnotherShardHasKept() {
    NodeId stock = insertNamed(1, "stock");
    share(tx -> tx.set(stock, "available", 5000));
    SimulatedDevice seller = addSeller();
    stopReplication();
    // More than one page of the other shard's records.
    List<TransactionId> orders =
        Stream.generate(
                () -> seller.getDevice().transact(tx -> tx.add(stock, "available", -1)).id())
            .limit(1500)
            .toList();
    sync(seller);

    loseMajorityAndOverride();
    commit(seller, tx -> tx.add(stock, "available", -7));

    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(5000 - 1500 - 7);
    assertThat(orders)
        .extracting(id -> seller.getDevice().findVerdict(id).getError().getCode())
        .containsOnly(ErrorCode.PARTLY_LOST);
  }

  @Test
  void removesLostCommitsFromReplicasUntilTheirAuthorResendsThem() {
    NodeId prices = insertNamed(LOST_SHARD_ID, "prices");
    SimulatedDevice seller = addSeller();
    stopReplication();
    TransactionId id =
        commit(seller, tx -> tx.insert(prices, "sku", Map.of("price", 5), Placement.INHERIT));
    sync(rep);

    loseMajorityAndOverride();

    sync(rep);
    assertThat(findId("/prices/sku")).isNull();
    sync(seller);
    sync(rep);
    assertThat(seller.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(getNumber("/prices/sku", "price")).isEqualTo(5);
  }

  @Test
  void reusesTheNameOfALostChildAndDeletesItsParent() {
    NodeId territory = insertNamed(1, "territory");
    SimulatedDevice author = addDeviceOnShard(1);
    author.getDevice().subscribe("/");
    sync(author);
    stopReplication();
    List.of("first", "second").forEach(name -> insertNamed(author, LOST_SHARD_ID, territory, name));

    loseMajorityAndOverride();

    sync(rep);
    assertThat(findId("/territory/first")).isNull();
    commit(rep, tx -> tx.insert(territory, "first", Map.of("credit", 3), Placement.INHERIT));
    assertThat(getNumber("/territory/first", "credit")).isEqualTo(3);
    commit(rep, tx -> tx.delete(territory));
    assertThat(findId("/territory")).isNull();
  }

  @Test
  void keepsSubtreesWhoseNewEdgesWereLost() {
    NodeId account = insertNamed(1, "account");
    NodeId territory = insertNamed(LOST_SHARD_ID, "territory");
    NodeId renamed = insertNamed(office, 3, territory, "old");
    SimulatedDevice seller = addSeller();
    stopReplication();
    commit(
        seller,
        tx -> {
          tx.move(account, territory);
          tx.rename(renamed, "new");
        });

    loseMajorityAndOverride();

    sync(rep);
    assertThat(findId("/territory/account")).isEqualTo(account);
    assertThat(findId("/territory/new")).isEqualTo(renamed);
    commit(rep, tx -> tx.insert(territory, "old", Map.of(), Placement.INHERIT));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void appliesATransactionOnAllShardsOrOnNone() {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller();
    stopReplication();
    commit(
        seller,
        tx -> {
          tx.insert(orders, "order", Map.of(), Placement.INHERIT);
          tx.add(stock, "available", -5);
        });

    loseMajorityAndOverride();

    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available"))
        .isEqualTo(findId("/orders/order") == null ? 100 : 95);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void servesAfterAnOverrideThatLostASplit() {
    simulation.runFor(1000);
    List<Integer> lostShardIds = List.of(LOST_SHARD_ID, cluster.getMap().getShardsCount());
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != 1 || !lostShardIds.contains(message.getGroupId()));
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder()
                    .setShardId(LOST_SHARD_ID)
                    .setSplitKey(createKey(LOST_SHARD_ID))));

    loseMajorityAndOverride();
    List.of(1, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
  }

  @Test
  void tellsARunningNodeOfTheNewEpoch() {
    int epoch = readEpoch();
    loseMajorityAndOverride();
    assertThat(readEpoch()).isNotEqualTo(epoch);
  }

  private int readEpoch() {
    return cluster.call((node, _) -> node.getReadServices().clock().getEpochs()).getCurrent();
  }

  private SimulatedDevice addSeller() {
    SimulatedDevice seller = addDeviceOnShard(LOST_SHARD_ID);
    seller.getDevice().subscribe("/");
    sync(seller);
    return seller;
  }

  private NodeId insertNamed(int shardId, String name) {
    return insertNamed(office, shardId, NodeId.ROOT, name);
  }

  private NodeId insertNamed(SimulatedDevice author, int shardId, NodeId parent, String name) {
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
  private void stopReplication() {
    simulation.runFor(1000);
    cluster.setRaftFilter(
        (targetNodeId, message) -> targetNodeId != 1 || message.getGroupId() != LOST_SHARD_ID);
  }

  private void loseMajorityAndOverride() {
    simulation.runFor(3000);
    List.of(2, 3)
        .forEach(nodeId -> simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine()));
    cluster.setRaftFilter((_, _) -> true);
    List.of(2, 3).forEach(nodeId -> simulation.getNode(nodeId).start());
    simulation.runFor(5000);
    cluster.forceRejoin(2);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());
  }
}
