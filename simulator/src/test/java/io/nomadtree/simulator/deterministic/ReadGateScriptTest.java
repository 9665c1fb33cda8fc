package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.Map;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rep downloads a warehouse in which the order of another rep, the seller, is prepared. */
class ReadGateScriptTest extends ScriptedTestBase {
  private static final int HOME_SHARD_ID = 1;
  private static final int WAREHOUSE_SHARD_ID = 2;
  private static final int ACCOUNT_SHARD_ID = 3;

  /** Virtual time. It is below the interval of a participant's polls. */
  private static final long SYNC_MILLIS = 100;

  private NodeId product;
  private NodeId account;

  @BeforeEach
  void insertWarehouse() {
    product = insertOnShard(WAREHOUSE_SHARD_ID, NodeId.ROOT);
    account = insertOnShard(ACCOUNT_SHARD_ID, east);
    commit(
        office,
        tx -> {
          tx.rename(product, "product");
          tx.set(product, "stock", 100);
        });
    rep = addSeller(HOME_SHARD_ID, "/product");
  }

  @AfterEach
  void healNetwork() {
    dropRequests((_, _) -> false);
    cluster.setRaftFilter((_, _) -> true);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOME_SHARD_ID, WAREHOUSE_SHARD_ID})
  void passesOrderThatWaitsForAnotherParticipant(int sellerShardId) {
    SimulatedDevice seller = addSeller(sellerShardId, "/");
    dropRequests((shardId, request) -> shardId == ACCOUNT_SHARD_ID && request.hasPrepare());
    TransactionId order = startOrder(seller);

    assertPassesOrder(seller, order);
  }

  /** The delete of a node with a child in another partition needs a second round. */
  @ParameterizedTest
  @ValueSource(ints = {HOME_SHARD_ID, WAREHOUSE_SHARD_ID})
  void passesOrderThatWaitsInItsSecondRound(int sellerShardId) {
    NodeId draft = insertOnShard(sellerShardId, west);
    insertOnShard(ACCOUNT_SHARD_ID, draft);
    SimulatedDevice seller = addSeller(sellerShardId, "/");
    dropRequests((shardId, request) -> shardId == ACCOUNT_SHARD_ID && request.hasPrepare());
    TransactionId order =
        seller
            .getDevice()
            .transact(
                tx -> {
                  tx.add(product, "stock", -10);
                  tx.delete(draft);
                })
            .id();
    startUpload(seller);

    assertPassesOrder(seller, order);
  }

  @Test
  void waitsForDecidedOrderBelowTheWatermark() {
    SimulatedDevice seller = addSeller(ACCOUNT_SHARD_ID, "/");
    dropRequests((_, request) -> request.getFinish().getAttempt().getShardId() == ACCOUNT_SHARD_ID);
    startOrder(seller);

    syncSale();
    assertThat(rep.isSyncing()).isTrue();

    healNetwork();
    sync(rep);
    assertThat(getNumber("/product", "stock")).isEqualTo(89);
  }

  /** The coordinator has drawn the timestamps, and no follower receives the decision. */
  @ParameterizedTest
  @ValueSource(ints = {WAREHOUSE_SHARD_ID, ACCOUNT_SHARD_ID})
  void waitsForOrderWhoseDecisionIsBeingLogged(int sellerShardId) {
    SimulatedDevice seller = addSeller(sellerShardId, "/");
    // Directly after a log round, the coordinator presumes that it has a majority.
    commit(seller, tx -> tx.set(account, "visitCount", 1));
    cluster.setRaftFilter((_, message) -> message.getGroupId() != sellerShardId);
    TransactionId order = startOrder(seller);

    syncSale();
    assertThat(rep.isSyncing()).isTrue();

    healNetwork();
    sync(rep);
    sync(seller);
    assertThat(seller.getDevice().findVerdict(order).getTimestamp())
        .isLessThan(rep.getDevice().getWatermark());
    assertThat(getNumber("/product", "stock")).isEqualTo(89);
  }

  /** The coordinator's followers are gone, and it leads until it notices that. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5000})
  void passesOrderWhoseCoordinatorHasLostItsMajority(long delayMillis) {
    SimulatedDevice seller = addSeller(ACCOUNT_SHARD_ID, "/");
    simulation.runFor(SYNC_MILLIS);
    cluster.setRaftFilter((_, message) -> message.getGroupId() != ACCOUNT_SHARD_ID);
    TransactionId order = startOrder(seller);
    assertThat(cluster.getReplicas()).anyMatch(replica -> replica.getPreparedAttemptCount() > 0);
    simulation.runFor(delayMillis);

    assertPassesOrder(seller, order);
  }

  private void assertPassesOrder(SimulatedDevice seller, TransactionId order) {
    for (int saleCount = 1; saleCount <= 3; saleCount++) {
      syncSale();
      assertThat(rep.isSyncing()).isFalse();
      assertThat(getNumber("/product", "stock")).isEqualTo(100 - saleCount);
    }
    assertThat(seller.isSyncing()).isTrue();

    healNetwork();
    sync(seller);
    assertThat(seller.getDevice().findVerdict(order).getTimestamp())
        .isGreaterThan(rep.getDevice().getWatermark());
    sync(rep);
    assertThat(getNumber("/product", "stock")).isEqualTo(87);
  }

  private void syncSale() {
    queue(tx -> tx.add(product, "stock", -1));
    rep.startSync(0);
    simulation.runFor(SYNC_MILLIS);
  }

  private TransactionId startOrder(SimulatedDevice seller) {
    TransactionId order =
        seller
            .getDevice()
            .transact(
                tx -> {
                  tx.add(product, "stock", -10);
                  tx.insert(account, "", Map.of());
                })
            .id();
    startUpload(seller);
    return order;
  }

  private void startUpload(SimulatedDevice seller) {
    seller.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(SYNC_MILLIS / 2);
  }

  private SimulatedDevice addSeller(int homeShardId, String path) {
    SimulatedDevice seller = addDeviceOnShard(homeShardId);
    seller.pinToNode(homeShardId);
    seller.getDevice().subscribe(path);
    sync(seller);
    return seller;
  }

  private void dropRequests(BiPredicate<Integer, ShardRequest> filter) {
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              if (channel != Transport.Channel.COMMIT) {
                return false;
              }
              RpcMessage message = Messages.parse(RpcMessage.parser(), bytes);
              return filter.test(message.getShardId(), message.getRequest());
            });
  }
}
