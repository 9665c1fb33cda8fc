package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.shard.Epochs;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The surviving log is older than the history that the other shards retain. */
final class PrunedRejoinScriptTest extends ForcedRejoinTestBase {
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {LOST_SHARD_ID, 3})
  void reportsAnOrderThatHasLostAPartAndAppliesItOnce(int homeShardId) {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller(homeShardId);
    stopReplication();
    TransactionId id =
        commit(
            seller,
            tx -> {
              tx.insert(orders, "order", Map.of(), Placement.INHERIT);
              tx.add(stock, "available", -5);
            });
    pruneBeyond(seller.getDevice().findVerdict(id).getTimestamp(), stock);
    TransactionId pendingId = seller.getDevice().transact(tx -> tx.add(orders, "count", 1)).id();

    loseMajorityAndOverride();

    sync(seller);
    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(95);
    assertThat(getNumber("/stock", "count")).isEqualTo(90);
    assertThat(seller.getDevice().findVerdict(id).getError().getCode())
        .isEqualTo(ErrorCode.PARTLY_LOST);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(entry -> entry.getTransaction().getId())
        .contains(id);
    assertThat(seller.getDevice().findVerdict(pendingId).getStatus())
        .isEqualTo(VerdictStatus.COMMITTED);
  }

  /** The consumer has acknowledged every event, and must reread from the survivor's last entry. */
  @Test
  void retainsTheEventsThatAConsumerHasToReread() {
    NodeId stock = insertNamed(1, "stock");
    long start = cluster.call((node, _) -> node.getReadServices().clock().probeAll());
    updateConsumer(ConsumerUpdate.Action.CREATE, "lagging", start);
    simulation.runFor(70_000);
    share(tx -> tx.add(stock, "count", 1));
    insertNamed(LOST_SHARD_ID, "orders");
    stopReplication();
    long position = cluster.call((node, _) -> node.getReadServices().clock().probeAll());
    updateConsumer(ConsumerUpdate.Action.CREATE, "erp", position);
    loseMajorityAndOverride();

    updateConsumer(ConsumerUpdate.Action.DELETE, "lagging", 0);
    pruneBeyond(start, stock);

    long restartPoint = readRestartPoint();
    assertThat(restartPoint).matches(Timestamps::isRejoinPoint);
    assertThat(cluster.getReplicas()).allMatch(replica -> replica.getHorizon() <= restartPoint);
  }

  /** Otherwise the feed takes it for any other start, once a second rejoin has lost this one. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void marksTheRestartPointOfARejoinToTheHorizon() {
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    pruneBeyond(cluster.call((node, _) -> node.getReadServices().clock().probeAll()), orders);
    stopReplication();

    loseMajorityAndOverride();

    assertThat(readRestartPoint()).matches(Timestamps::isRejoinPoint);
  }

  /** The pruned move leaves its former edge, by which the move of {@code target} has no cycle. */
  @Test
  void commitsNoCycleThroughAStaleEdgeWhileTheShardOfItsChildIsDown() {
    NodeId territory = insertNamed(office, 3, insertNamed(LOST_SHARD_ID, "source"), "territory");
    NodeId account = insertNamed(office, 1, territory, "account");
    NodeId target = insertNamed(1, "target");
    stopReplication();
    share(tx -> tx.move(territory, target));
    pruneBeyond(cluster.call((node, _) -> node.getReadServices().clock().probeAll()), target);
    loseMajorityAndOverride();
    Transaction.Builder move =
        Transaction.newBuilder()
            .setId(TransactionIds.create(createKey(1), 1))
            .setBase(cluster.call((node, _) -> node.getReadServices().clock().probeAll()));
    move.addOperationsBuilder()
        .getMoveBuilder()
        .setNode(target.toBytes())
        .setParent(account.toBytes())
        .setObservedParent(NodeId.ROOT.toBytes());
    GrantSet grants =
        GrantSet.newBuilder().addWritePaths("/target").addWritePaths("/source/territory").build();
    UploadRequest upload =
        UploadRequest.newBuilder()
            .setHomeKey(move.getId().getHomeKey())
            .setSubject("seller")
            .setGrants(grants.toByteString())
            .setKnownPast(move.getBase())
            .addTransactions(move.build().toByteString())
            .build();

    cluster.setRaftFilter((_, message) -> message.getGroupId() != 3);
    for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
      simulation.runFor(5000);
      cluster.call(
          (node, _) ->
              node.getReadServices()
                  .router()
                  .callOwner(upload.getHomeKey(), ShardRequest.newBuilder().setUpload(upload))
                  .exceptionally(_ -> ShardResponse.getDefaultInstance()));
    }
    cluster.setRaftFilter((_, _) -> true);
    simulation.runFor(5000);

    isStuck =
        listTransactions(/* isUnresolvedOnly= */ false).stream()
            .filter(record -> record.getTransaction().getId().equals(move.getId()))
            .anyMatch(record -> record.getVerdict().getStatus() == VerdictStatus.COMMITTED);
    assertThat(isStuck).as("the cycle has committed").isFalse();
  }

  private long readRestartPoint() {
    return new Epochs(
            callRootShard(ShardRequest.newBuilder().setReadEpochState(true)).getEpochState())
        .getRestoredTimestamp();
  }

  private void updateConsumer(ConsumerUpdate.Action action, String name, long position) {
    StoredConsumer.Builder consumer =
        StoredConsumer.newBuilder()
            .setName(name)
            .setEpoch(Epochs.INITIAL.getCurrent())
            .setPosition(position);
    callRootShard(
        ShardRequest.newBuilder()
            .setInspection(
                InspectionRequest.newBuilder()
                    .setConsumers(
                        ConsumerUpdate.newBuilder().setAction(action).setConsumer(consumer))));
  }

  private ShardResponse callRootShard(ShardRequest.Builder request) {
    return cluster.call(
        (node, _) ->
            node.getReadServices().router().callOwner(NodeId.ROOT.placementKey(), request));
  }

  /** Each device adds 30 to the field {@code count} of {@code counter}. */
  private void pruneBeyond(long timestamp, NodeId counter) {
    for (int i = 0; i < 30; i++) {
      fleet.getDevices().forEach(device -> commit(device, tx -> tx.add(counter, "count", 1)));
      simulation.runFor(1000);
    }
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() == 1)
        .allMatch(replica -> replica.getHorizon() > timestamp);
  }
}
