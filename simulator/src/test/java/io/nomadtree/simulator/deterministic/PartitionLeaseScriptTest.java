package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SharedPriceFleet.PRICE_SHARD_ID;
import static io.nomadtree.simulator.deterministic.SharedPriceFleet.ROOT_SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.PartitionLease;
import io.nomadtree.server.proto.PartitionLeaseRenewal;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.topology.ClusterMaps;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.deterministic.SharedPriceFleet.Rep;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Syncs under leases on the root's partition and on the price list. The cluster has twelve nodes.
 * The shards of the rep's territory and warehouse have no node in common.
 */
class PartitionLeaseScriptTest {
  private static final int NODE_COUNT = 12;
  private static final int HOME_SHARD_ID = 5;
  private static final int WAREHOUSE_SHARD_ID = 8;

  /** Below 2 s, so that the cluster does not correct its timestamps. */
  private static final int TIME_SHIFT_MILLIS = 1500;

  private final Simulation simulation = new Simulation(1);
  private final SharedPriceFleet shared =
      new SharedPriceFleet(simulation, NODE_COUNT, RetentionPolicy.DEFAULT);
  private final SimulatedCluster cluster = shared.cluster;
  private int rootNodeId;
  private int priceNodeId;
  private int homeNodeId;
  private Rep rep;
  private int price;

  private void populate() {
    shared.populateTree();
    rootNodeId = shared.getLeaderNodeId(ROOT_SHARD_ID);
    priceNodeId = shared.getLeaderNodeId(PRICE_SHARD_ID);
    homeNodeId = shared.getLeaderNodeId(HOME_SHARD_ID);
    shared.clerk.pinToNode(priceNodeId);
    rep = addRep(WAREHOUSE_SHARD_ID);
  }

  private Rep addRep(int warehouseShardId) {
    Rep added = shared.addRep(HOME_SHARD_ID, warehouseShardId);
    added.device().pinToNode(homeNodeId);
    return added;
  }

  @AfterEach
  void checkHistory() {
    shared.reconnectClocks();
    simulation.getNetwork().heal();
    cluster.repairNodes();
    CheckResult result = shared.fleet.finish();
    assertThat(result.isPassed()).as(result::formatSummary).isTrue();
  }

  @Test
  void callsSharedLeadersForRenewalsAndNotForSyncs() {
    populate();
    // Without any reported demand: the rep's own syncs earn the leases.
    repeatOrders(rep, 600);
    long startMillis = simulation.getNowMillis();
    List<RpcMessage> calls = recordSharedCalls(() -> repeatOrders(rep, 300));

    assertThat(calls).noneMatch(call -> call.getRequest().hasScan());
    // Each of the two shards has a renewal in half of a lease's remainder.
    assertThat(calls.stream().filter(call -> call.getRequest().hasRenewPartitionLeases()).count())
        .isBetween(1L, 2 * (1 + (simulation.getNowMillis() - startMillis) / 350));
  }

  @Test
  void servesOneRepricingToDevicesWithOtherWatermarks() {
    populate();
    List<Rep> offline = List.of(addRep(WAREHOUSE_SHARD_ID), addRep(WAREHOUSE_SHARD_ID));
    Rep later = addRep(WAREHOUSE_SHARD_ID);
    shared.fleet.drain(shared.fleet.getDevices());
    reprice();
    repeatOrders(later, 1);
    shared.commit(shared.clerk, tx -> tx.set(shared.prices, "currency", "EUR"));
    leasePartitions(rep);
    repeatOrders(offline.getFirst(), 1);

    assertThat(countSharedScans(offline.getLast())).isZero();
    assertThat(readPrice(offline.getLast())).isEqualTo(price);
    // It lacks only the second change, which no device has asked for.
    assertThat(countSharedScans(later)).isOne();
  }

  @Test
  void dropsCachedAnswersWhenLeaseBeginsAfterChange() {
    populate();
    Rep offline = addRep(WAREHOUSE_SHARD_ID);
    SimulatedDevice reader = shared.addDevice("reader", HOME_SHARD_ID, "/prices");
    reader.pinToNode(homeNodeId);
    leasePartitions(rep);
    shared.fleet.drain(List.of(offline.device(), reader));
    reprice();
    // A scan of other tasks brings the new lease, and replaces no answer of the reps.
    reader.getDevice().subscribe("/prices/bolt");
    for (int i = 0; i < 10; i++) {
      shared.reportDemand(rootNodeId);
      simulation.runFor(100);
      shared.fleet.drain(List.of(reader));
    }
    repeatOrders(offline, 1);

    assertThat(readPrice(offline)).isEqualTo(price);
  }

  @Test
  void seesChangeOfUnleasedPartitionBelowPriceList() {
    populate();
    Rep offline = addRep(WAREHOUSE_SHARD_ID);
    shared.commit(
        shared.clerk, tx -> shared.insertPartition(tx, shared.prices, "offer", PRICE_SHARD_ID));
    shared.fleet.drain(shared.fleet.getDevices());
    for (int i = 0; i < 10; i++) {
      shared.reportDemand(rootNodeId);
      repeatOrders(offline, 1);
      simulation.runFor(50);
      shared.commit(shared.clerk, tx -> tx.add(tx.resolve("/prices/offer"), "count", 1));
    }
  }

  /** The commit is prepared, and its decision slow, while the demand for a lease is high. */
  @Test
  void grantsNoLeaseWhileWriteIsPrepared() {
    populate();
    int officeNodeId = shared.getLeaderNodeId(10);
    SimulatedDevice office = shared.addDevice("remote", 10, "/prices");
    office.pinToNode(officeNodeId);
    shared.fleet.drain(List.of(office));
    leasePartitions(rep);
    simulation.getNode(officeNodeId).getProcess().setCommitDelay(700);
    office.getDevice().transact(tx -> tx.set(shared.product, "price", 7));
    office.startSync(0);
    runWithOrdersUntil(() -> !office.isSyncing());
    simulation.getNode(officeNodeId).getProcess().setCommitDelay(0);
  }

  @Test
  void syncsWhileSharedLeadersArePaused() {
    populate();
    leasePartitions(rep);
    simulation.getNode(rootNodeId).pause();
    simulation.getNode(priceNodeId).pause();
    long startMillis = simulation.getNowMillis();
    repeatOrders(rep, 1);

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(100);
    simulation.getNode(rootNodeId).resume();
    simulation.getNode(priceNodeId).resume();
  }

  /** The rep's node is 1.5 s behind the leader, and would use the lease after the repricing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coversRepricingAlthoughLeaseHasNotExpiredForRep(boolean changesLeader) {
    populate();
    advanceTimeOfNode(priceNodeId);
    leasePartitions(rep);
    if (changesLeader) {
      cluster.stopNode(priceNodeId);
      simulation.runUntil("the stop", 5000, () -> !simulation.getNode(priceNodeId).isRunning());
      cluster.breakNode(priceNodeId);
      shared.clerk.pinToNode(rootNodeId);
    }
    reprice();
    repeatOrders(rep, 1);

    assertThat(readPrice(rep)).isEqualTo(price);
  }

  @Test
  void coversRenameOfDirectoryAlthoughLeaseHasNotExpiredForRep() {
    populate();
    SimulatedDevice renamer = shared.addDevice("renamer", ROOT_SHARD_ID, "/");
    renamer.pinToNode(rootNodeId);
    shared.fleet.drain(List.of(renamer));
    advanceTimeOfNode(rootNodeId);
    leasePartitions(rep);
    shared.commit(renamer, tx -> tx.rename(shared.territories, "regions"));
    repeatOrders(rep, 1);

    assertThat(rep.device().getDevice().<Object>read(view -> view.findNode(rep.territory())))
        .isNull();
  }

  /**
   * The repricing skips the nodes of the rep's home shard, which go on committing. Their time is
   * behind, so only the probe of a further shard can tell them that the lease is closed.
   */
  @Test
  void coversRepricingThatHasSkippedAllShardsOfTheCommit() {
    populate();
    Rep regional = addRep(HOME_SHARD_ID);
    advanceTimeOfNode(priceNodeId);
    leasePartitions(regional);
    List<Integer> homeNodeIds = shared.listReplicas(HOME_SHARD_ID);
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      for (int targetNodeId : homeNodeIds) {
        if (!homeNodeIds.contains(nodeId)) {
          simulation.getNetwork().block(nodeId, targetNodeId);
        }
      }
    }
    reprice();
    regional.queueOrder();
    regional.device().startSync(0);
    simulation.runFor(200);
    simulation.getNetwork().heal();
    shared.fleet.awaitSyncs(List.of(regional.device()));

    assertThat(readPrice(regional)).isEqualTo(price);
  }

  @Test
  void usesLeasesBetweenDistantNodesAfterCommitOnOneShard() {
    populate();
    Rep regional = addRep(HOME_SHARD_ID);
    simulation.getNetwork().setMinLatencyMillis(20);
    // The leaders measure their log rounds.
    for (int i = 0; i < 20; i++) {
      reprice();
      shared.commit(shared.office, tx -> tx.add(shared.stock, "count", 1));
      repeatOrders(regional, 1);
    }
    leasePartitions(regional);
  }

  @Test
  void repricesWhileNodesOfOneShardAreDown() {
    populate();
    leasePartitions(rep);
    shared.listReplicas(HOME_SHARD_ID).forEach(cluster::breakNode);
    long startMillis = simulation.getNowMillis();
    reprice();

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(2000);
  }

  /** The two shards could be committing the rep's syncs behind a partition. */
  @Test
  void delaysRepricingWhileReadQuorumIsDown() {
    populate();
    leasePartitions(rep);
    breakReadQuorum();
    TransactionId id = startRepricing();
    simulation.runFor(10_000);

    assertThat(shared.clerk.getDevice().findVerdict(id)).isNull();
  }

  @Test
  void needsNoOtherShardOnceLeasesAreOutOfUse() {
    populate();
    leasePartitions(rep);
    simulation.runFor(6000);
    breakReadQuorum();
    reprice();
  }

  @Test
  void keepsLeaseAcrossSplit() {
    populate();
    advanceTimeOfNode(priceNodeId);
    leasePartitions(rep);
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder()
                    .setShardId(PRICE_SHARD_ID)
                    .setSplitKey(shared.prices.placementKey())));
    runWithOrdersUntil(() -> cluster.getMap().getShardsCount() > NODE_COUNT + 1);
    reprice();
    repeatOrders(rep, 1);

    assertThat(readPrice(rep)).isEqualTo(price);
    leasePartitions(rep);
  }

  /** An answer can have a value that was entered and removed between its two watermarks. */
  @Test
  void beginsLeaseAboveAnswersFromBeforeErasureHasRewrittenHistory() {
    populate();
    cluster.getCoverage().getDecisions().enable();
    shared.commit(shared.clerk, tx -> tx.set(shared.product, "contact", "secret"));
    ErasureOperator eraser = new ErasureOperator(simulation, cluster);
    ErasureDocument document = eraser.removeValues(shared.product, "contact");
    leasePartitions(rep);
    long watermark = rep.device().getDevice().getWatermark();
    assertThat(readPriceLease().getSince()).isLessThan(watermark);
    shared.fleet.recordErasure(eraser.readDocument(eraser.awaitRewrite(eraser.register(document))));
    leasePartitions(rep);

    assertThat(readPriceLease().getSince()).isGreaterThan(watermark);
  }

  /** Its home shard is down, so only a scan can find the revocation. */
  @Test
  void refusesRevokedDeviceThatCarriesOnlyLeasedPartitions() {
    populate();
    SimulatedDevice other = shared.addDevice("other", HOME_SHARD_ID, "/prices");
    other.pinToNode(homeNodeId);
    shared.fleet.drain(List.of(other));
    SimulatedDevice reader = shared.addDevice("reader", NODE_COUNT - 2, "/prices");
    reader.pinToNode(homeNodeId);
    shared.fleet.drain(List.of(reader));
    reprice();
    leasePartitions(rep);
    // The node now has the answer that the reader needs.
    shared.fleet.drain(List.of(other));
    reader.getMonitor().allowRevocation();
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setSubject("reader")
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, revocation));
    shared.listReplicas(NODE_COUNT - 2).subList(0, 2).forEach(cluster::breakNode);
    reader.getMonitor().requireRevocation(List.of());
    reader.startSync(0);
    runWithOrdersUntil(() -> !reader.isSyncing());
  }

  @Test
  void grantsNoLeaseBeforeUpgradeIsFinalized() {
    cluster.foundAtVersionZero();
    simulation.runFor(5000);
    cluster.setMaxClusterVersion(1);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    populate();
    for (int i = 0; i < 10; i++) {
      shared.reportDemand(rootNodeId);
      simulation.runFor(100);
      assertThat(countSharedScans(rep)).isEqualTo(2);
    }
  }

  private void advanceTimeOfNode(int nodeId) {
    shared.shiftTimeOfNode(nodeId, TIME_SHIFT_MILLIS);
    simulation.runUntil(
        "the step of the time",
        30_000,
        () -> getTimeMillis(nodeId) - getTimeMillis(homeNodeId) > TIME_SHIFT_MILLIS - 100);
  }

  private long getTimeMillis(int nodeId) {
    return cluster.findNode(cluster.getUrls().get(nodeId - 1)).getTime().estimateUnixMillis();
  }

  private PartitionLease readPriceLease() {
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setRenewPartitionLeases(PartitionLeaseRenewal.getDefaultInstance());
    long key = shared.prices.placementKey();
    return cluster
        .call((node, _) -> node.getReadServices().router().callOwner(key, request))
        .getPartitionLeases()
        .getLeases(0);
  }

  private void breakReadQuorum() {
    shared.listReplicas(HOME_SHARD_ID).subList(0, 2).forEach(cluster::breakNode);
    shared.listReplicas(WAREHOUSE_SHARD_ID + 1).subList(0, 2).forEach(cluster::breakNode);
  }

  /** Returns once the node of {@code user} answers its scans of both shared shards by itself. */
  private void leasePartitions(Rep user) {
    for (int count = 0; count < 10 || countSharedScans(user) > 0; count++) {
      assertThat(count).as("syncs until the leases are in use").isLessThan(100);
      shared.reportDemand(rootNodeId);
      simulation.runFor(100);
    }
  }

  private void runWithOrdersUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      assertThat(count).as("syncs until the condition holds").isLessThan(500);
      shared.reportDemand(rootNodeId);
      repeatOrders(rep, 1);
      simulation.runFor(50);
    }
  }

  private long countSharedScans(Rep user) {
    return recordSharedCalls(() -> repeatOrders(user, 1)).stream()
        .filter(call -> call.getRequest().hasScan())
        .count();
  }

  private List<RpcMessage> recordSharedCalls(Runnable action) {
    List<RpcMessage> calls = new ArrayList<>();
    int priceShardId =
        ClusterMaps.toShardMap(cluster.getMap()).getShardId(shared.prices.placementKey());
    for (TrafficRecorder.Message message : cluster.getTraffic().record(action)) {
      int shardId = message.rpc().getShardId();
      if (message.rpc().hasRequest() && (shardId == ROOT_SHARD_ID || shardId == priceShardId)) {
        calls.add(message.rpc());
      }
    }
    return calls;
  }

  private void repeatOrders(Rep user, int count) {
    for (int i = 0; i < count; i++) {
      user.queueOrder();
      shared.fleet.drain(List.of(user.device()));
    }
  }

  private TransactionId startRepricing() {
    price++;
    TransactionId id =
        shared.clerk.getDevice().transact(tx -> tx.set(shared.product, "price", price)).id();
    shared.clerk.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    return id;
  }

  /** Returns once the repricing is acknowledged. */
  private void reprice() {
    TransactionId id = startRepricing();
    shared.fleet.awaitSyncs(List.of(shared.clerk));
    assertThat(shared.clerk.getDevice().findVerdict(id)).isNotNull();
  }

  private int readPrice(Rep user) {
    NodeId product = shared.product;
    return user.device()
        .getDevice()
        .read(view -> view.getNode(product).getDecimal("price"))
        .intValue();
  }
}
