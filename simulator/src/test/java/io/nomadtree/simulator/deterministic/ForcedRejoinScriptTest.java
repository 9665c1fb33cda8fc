package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.topology.ClusterMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void reportsTheCommitsOfASurvivingHomeThatHaveLostAPart() {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    share(tx -> tx.set(stock, "available", 5000));
    SimulatedDevice seller = addSeller(3);
    Consumer<TransactionBuilder> order =
        tx -> {
          tx.insert(orders, "", Map.of(), Placement.INHERIT);
          tx.add(stock, "available", -1);
        };
    TransactionId completeId = commit(seller, order);
    stopReplication();
    // More than one page of the home's commits.
    List<TransactionId> lostIds =
        Stream.generate(() -> seller.getDevice().transact(order).id()).limit(600).toList();
    TransactionId unaffectedId = commit(seller, tx -> tx.add(stock, "available", -7));

    loseMajorityAndOverride();

    sync(seller);
    sync(rep);
    assertThat(lostIds)
        .extracting(id -> seller.getDevice().findVerdict(id).getError().getCode())
        .containsOnly(ErrorCode.PARTLY_LOST);
    assertThat(List.of(completeId, unaffectedId))
        .extracting(id -> seller.getDevice().findVerdict(id).getStatus())
        .containsOnly(VerdictStatus.COMMITTED);
    assertThat(getNumber("/stock", "available")).isEqualTo(5000 - 601 - 7);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .allMatch(entry -> entry.getTransaction().getOperationsCount() == 2)
        .extracting(entry -> entry.getTransaction().getId())
        .containsExactlyInAnyOrderElementsOf(lostIds);
    assertThat(listTransactions(/* isUnresolvedOnly= */ false))
        .filteredOn(record -> lostIds.contains(record.getTransaction().getId()))
        .extracting(record -> record.getVerdict().getStatus())
        .containsOnly(VerdictStatus.INVALID);

    restoreBackup(createBackup());
    assertThat(listTransactions(/* isUnresolvedOnly= */ false))
        .filteredOn(record -> lostIds.contains(record.getTransaction().getId()))
        .hasSameSizeAs(lostIds);
  }

  @Test
  void reportsARetryThatHasLostAPart() {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    rep = addSeller(3);
    commit(office, tx -> tx.insert(orders, "order", Map.of(), Placement.INHERIT));
    TransactionId firstId =
        queue(
            tx -> {
              tx.insert(orders, "order", Map.of(), Placement.INHERIT);
              tx.add(stock, "sold", 1);
            });
    sync(rep);
    share(tx -> tx.delete(findId("/orders/order")));
    stopReplication();
    TransactionId retryId = queueRetry(createRetry(firstId));
    assertCommitted(retryId);

    loseMajorityAndOverride();

    assertInvalid(retryId, ErrorCode.PARTLY_LOST);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(entry -> entry.getTransaction().getId())
        .containsExactly(retryId);
  }

  @Test
  void retriesACommitOfASurvivingHomeThatHasLostAllEffects() {
    NodeId stock = insertNamed(LOST_SHARD_ID, "stock");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller(3);
    stopReplication();
    commit(seller, tx -> tx.add(stock, "available", -5));

    loseMajorityAndOverride();

    sync(seller);
    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(95);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true)).isEmpty();
  }

  @Test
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

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void keepsTheDataOfAnOverrideThatLostAChainOfSplits(
      boolean hasEarlierSplit, boolean isNewShardFirst) {
    NodeId lower = insertNamed(LOST_SHARD_ID, "lower");
    long splitKey = createKey(LOST_SHARD_ID);
    NodeId middle = insertNamed(LOST_SHARD_ID, "middle");
    long secondSplitKey = createKey(LOST_SHARD_ID);
    NodeId upper = insertNamed(LOST_SHARD_ID, "upper");
    List<NodeId> nodes = List.of(lower, middle, upper);
    share(tx -> nodes.forEach(node -> tx.set(node, "count", 10)));
    if (hasEarlierSplit) {
      splitShard(LOST_SHARD_ID, createKey(LOST_SHARD_ID));
    }
    SimulatedDevice seller = addSeller(3);
    simulation.runFor(1000);
    int newShardId = cluster.getMap().getShardsCount();
    cluster.setRaftFilter(
        (targetNodeId, message) ->
            targetNodeId != 1
                || (message.getGroupId() != LOST_SHARD_ID && message.getGroupId() < newShardId));
    splitShard(LOST_SHARD_ID, splitKey);
    splitShard(newShardId, secondSplitKey);
    commit(seller, tx -> tx.add(upper, "count", 100));

    loseMajority();
    if (isNewShardFirst) {
      List.of(1, 2, 3).forEach(nodeId -> cluster.forceRejoin(nodeId, newShardId));
    }
    List.of(1, 2, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
    sync(seller);
    commit(seller, tx -> nodes.forEach(node -> tx.add(node, "count", 1)));
    splitShard(newShardId + 1, upper.placementKey());
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    rep = addSeller(1);
    assertThat(List.of("/lower", "/middle", "/upper"))
        .extracting(path -> getNumber(path, "count"))
        .containsExactly(11, 11, 111);
  }

  @Test
  void servesAfterAnOverrideThatCommitsASplit() {
    long splitKey = createKey(LOST_SHARD_ID);
    NodeId upper = insertNamed(LOST_SHARD_ID, "upper");
    share(tx -> tx.set(upper, "count", 10));
    int newShardId = cluster.getMap().getShardsCount();
    // Node 1 logs the fork entry, but does not learn that it has committed.
    AtomicBoolean hasForkEntry = new AtomicBoolean();
    cluster.setRaftFilter(
        (targetNodeId, message) -> {
          if (targetNodeId != 1 || message.getGroupId() != LOST_SHARD_ID) {
            return targetNodeId == 1
                ? message.getGroupId() != newShardId
                : targetNodeId == 2 || message.getGroupId() != LOST_SHARD_ID || hasForkEntry.get();
          }
          return hasForkEntry.compareAndSet(
              false,
              message.getAppend().getEntriesList().stream()
                  .anyMatch(entry -> entry.getForkGroupId() != 0));
        });
    splitShard(LOST_SHARD_ID, splitKey);

    loseMajority();
    List.of(1, 2, 3).forEach(cluster::forceRejoin);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());

    isStuck =
        cluster.getReplicas().stream().anyMatch(replica -> !replica.getWaitingFor().isEmpty());
    assertThat(isStuck).as(() -> cluster.getReplicas().toString()).isFalse();
    assertThat(hasForkEntry).isTrue();
    rep = addSeller(1);
    assertThat(getNumber("/upper", "count")).isEqualTo(10);
  }

  @Test
  void adoptsTheRevocationsTokenEndingsAndRulesOfTheOtherShards() {
    updateDevice("reinstated", UpdateDeviceRequest.Action.REVOKE);
    stopReplication();
    updateDevice("reinstated", UpdateDeviceRequest.Action.REINSTATE);
    updateDevice("revoked", UpdateDeviceRequest.Action.REVOKE);
    TokenEnding ending =
        TokenEnding.newBuilder().setSubject("ended").setIssuedBeforeMillis(1).build();
    inspectAll(InspectionRequest.newBuilder().setEndTokens(ending));
    inspectAll(
        InspectionRequest.newBuilder()
            .setInstallRules(
                StoredRules.newBuilder().setRules(RuleSet.newBuilder().setVersion(7))));

    loseMajorityAndOverride();

    assertThat(inspectAll(InspectionRequest.newBuilder().setTokenEndings(0)))
        .extracting(InspectionResponse::getTokenEndings)
        .allSatisfy(
            list -> {
              // All shards were overridden, so none can prove the reinstatement to be later.
              assertThat(list.getRevokedSubjectsList())
                  .containsExactlyInAnyOrder("reinstated", "revoked");
              assertThat(list.getEndingsList()).containsExactly(ending);
            });
    assertThat(inspectAll(InspectionRequest.newBuilder().setRules(true)))
        .extracting(response -> response.getRules().getRules().getVersion())
        .containsOnly(7);
  }

  @Test
  void commitsAPendingOrderOfAnAccountThatWasReassigned() {
    NodeId territory = insertNamed(1, "territory");
    NodeId account = insertNamed(office, 1, territory, "account");
    MemoryStore store = new MemoryStore();
    store.writeEntries(DeviceState.newBuilder().setHomeKey(createKey(1)).build(), List.of());
    rep =
        fleet.addDevice(
            new Principal("seller", false, List.of(), List.of("/territory"), List.of()), store);
    rep.getDevice().subscribe("/");
    sync(rep);
    TransactionId order = queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.move(account, east));

    loseMajorityAndOverride();

    assertCommitted(order);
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

  private List<TransactionRecord> listTransactions(boolean isUnresolvedOnly) {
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

  private List<InspectionResponse> inspectAll(InspectionRequest.Builder request) {
    ShardRequest.Builder wrapped = ShardRequest.newBuilder().setInspection(request);
    return cluster.call((node, _) -> node.getReadServices().router().callAll(wrapped)).stream()
        .map(ShardResponse::getInspection)
        .toList();
  }

  private void updateDevice(String subject, UpdateDeviceRequest.Action action) {
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder().setSubject(subject).setAction(action).build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));
  }

  private void splitShard(int shardId, long splitKey) {
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder().setShardId(shardId).setSplitKey(splitKey)));
    simulation.runUntil(
        "the end of the split",
        60_000,
        () -> ClusterMaps.listSplittingShardIds(cluster.getMap()).isEmpty());
  }

  private SimulatedDevice addSeller() {
    return addSeller(LOST_SHARD_ID);
  }

  private SimulatedDevice addSeller(int homeShardId) {
    SimulatedDevice seller = addDeviceOnShard(homeShardId);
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

  private void loseMajority() {
    simulation.runFor(3000);
    List.of(2, 3)
        .forEach(nodeId -> simulation.getNode(nodeId).replaceDisk(new MemoryStorageEngine()));
    cluster.setRaftFilter((_, _) -> true);
    List.of(2, 3).forEach(nodeId -> simulation.getNode(nodeId).start());
    simulation.runFor(5000);
  }

  private void loseMajorityAndOverride() {
    loseMajority();
    cluster.forceRejoin(2);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());
  }
}
