package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sales go on in a warehouse beside one that is in doubt, until the records above it exceed the
 * memory for a tail.
 */
class ProvisionalFoldScriptTest extends OutageTestBase {
  private static final int STOCK_SHARD_ID = 2;
  private static final int PRODUCT_COUNT = 100;
  private static final int SALE_COUNT = 60;
  private static final String NOTE = "x".repeat(60_000);

  private final List<NodeId> products = new ArrayList<>();
  private NodeId stock;
  private SimulatedDevice seller;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesACommitThatFoldsHavePassed(boolean changesLeader) {
    populate(_ -> {});
    leaveCommittedSaleInDoubt();
    assertThat(uploadSales()).isTrue();
    if (changesLeader) {
      restartStockLeader();
    }

    endOutage();

    LoggedErrors.assertNoneDuring(() -> assertSoldCount(1000 + SALE_COUNT));
    assertThat(readNode("/stock/receipt")).isNotNull();
  }

  @Test
  void keepsTheIndexIfTheAttemptAborts() {
    populate(_ -> {});
    int nodeId = findLeaderNodeId(FAILING_SHARD_ID);
    SimulatedDevice clerk = leaveInDoubt(tx -> tx.add(products.getFirst(), "sold", 1000));
    assertThat(uploadSales()).isTrue();

    // Only the former leader has the decision.
    clerk.restart();
    simulation.getNode(nodeId).kill();
    endOutage();
    assertSoldCount(SALE_COUNT);

    simulation.getNode(nodeId).start();
    sync(clerk);
    assertSoldCount(1000 + SALE_COUNT);
  }

  /** A leader of release 0.4.0 would apply the commit below the index. */
  @Test
  void passesNoAttemptBeforeTheUpgradeIsFinal() {
    populate(
        upgraded -> {
          upgraded.foundAtVersionZero();
          simulation.runFor(5000);
          upgraded.setMaxClusterVersion(1);
        });
    leaveCommittedSaleInDoubt();

    assertThat(uploadSales()).isFalse();
  }

  private void populate(Consumer<SimulatedCluster> configuration) {
    startCluster(
        1,
        started -> {
          started.setCacheBytes(1 << 20);
          started.setEvaluationBytes(16 << 20);
          configuration.accept(started);
          restartAllNodes();
        });
    stock = createNode(NodeId.ROOT, "stock", STOCK_SHARD_ID);
    seller = addDevice(Principal.createAdministrator("seller"), 3, "/stock");
    commit(
        seller,
        tx -> {
          while (products.size() < PRODUCT_COUNT) {
            products.add(tx.insert(stock, "sku-" + products.size(), Map.of("sold", 0)));
          }
        });
    // These segments precede the attempt, and outlast a truncation.
    for (int i = 0; i < 20; i++) {
      commit(seller, tx -> tx.set(stock, "note", NOTE));
    }
    simulation.runFor(10_000);
  }

  private void leaveCommittedSaleInDoubt() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"), FAILING_SHARD_ID);
    clerk.pinToNode(findLeaderNodeId(FAILING_SHARD_ID));
    clerk
        .getDevice()
        .transact(
            tx -> {
              tx.add(products.getFirst(), "sold", 1000);
              tx.insert(stock, "receipt", Map.of());
            });
    stopFailingShardBeforeFinish(clerk);
  }

  /** Returns whether an upload that reads the warehouse's index gets a verdict after the sales. */
  private boolean uploadSales() {
    for (NodeId product : products.subList(0, SALE_COUNT)) {
      assertThat(
              tryUpload(
                  seller,
                  tx -> {
                    tx.add(products.getFirst(), "sold", 1);
                    tx.set(product, "note", NOTE);
                    tx.insert(product, "order", Map.of());
                  }))
          .isTrue();
    }
    // No row has the holder of this name.
    return tryUpload(office, tx -> tx.insert(products.getFirst(), "order", Map.of()));
  }

  private boolean tryUpload(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(1000);
    return device.getDevice().findVerdict(id) != null;
  }

  private void restartAllNodes() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  private void restartStockLeader() {
    SimulatedNode leader = simulation.getNode(findLeaderNodeId(STOCK_SHARD_ID));
    leader.kill();
    simulation.runFor(2000);
    leader.start();
    simulation.runFor(2000);
  }

  private void assertSoldCount(int expected) {
    simulation.runFor(5000);
    seller = addDevice(Principal.createAdministrator("reader"), 3, "/stock");
    assertThat(readNode("/stock/sku-0").getDecimal("sold").intValueExact()).isEqualTo(expected);
  }

  private TreeNode readNode(String path) {
    return seller.getDevice().read(view -> view.findNode(path));
  }

  private int findLeaderNodeId(int shardId) {
    return cluster.getReplicas().stream()
        .filter(replica -> replica.getShardId() == shardId && replica.getServing())
        .map(ReplicaStatus::getLeaderNodeId)
        .findFirst()
        .orElseThrow();
  }
}
