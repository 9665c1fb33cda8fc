package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.SourceQuery;
import io.nomadtree.simulator.deterministic.TrafficRecorder.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What the first orders of a morning ask the price list's leader. The properties {@code
 * nomadtree.nodes} and {@code nomadtree.products} select another size, and print the counts.
 */
class ColdSourcesScriptTest extends ShardedTestBase {
  private static final int NODE_COUNT = Integer.getInteger("nomadtree.nodes", 6);
  private static final int PRODUCT_COUNT = Integer.getInteger("nomadtree.products", 1200);
  private static final int LINE_COUNT = 40;
  private static final long NIGHT_MILLIS = 60_000;

  private record Order(SimulatedDevice rep, TransactionId id) {}

  private final Random random = new Random(1);
  private final List<NodeId> products = new ArrayList<>();
  private final List<SimulatedDevice> reps = new ArrayList<>();
  private final Map<NodeId, Integer> pricesByProduct = new HashMap<>();
  private NodeId prices;

  @Test
  void firstOrdersAfterARepricingReadNoPrice() {
    prepareFleet("/prices/*");
    List<Order> orders = queueOrders();
    reprice(PRODUCT_COUNT / 20);
    simulation.runFor(NIGHT_MILLIS);

    assertThat(countPriceReads(orders)).isZero();
  }

  @Test
  void firstOrdersAfterARestartOfAllNodesReadNoPrice() {
    prepareFleet("/prices/*");
    List<Order> orders = queueOrders();
    reprice(1);
    simulation.getNodes().forEach(node -> node.kill());
    simulation.getNodes().forEach(node -> node.start());
    simulation.runFor(NIGHT_MILLIS);

    assertThat(countPriceReads(orders)).isZero();
  }

  /** Each node's first load extends its cache to the new base, and reads only that upload's. */
  @Test
  void newAndDeletedProductsKeepTheOtherPricesCached() {
    prepareFleet("/prices/*");
    simulation.runFor(NIGHT_MILLIS);
    NodeId deleted = products.removeLast();
    commit(office, tx -> tx.delete(deleted));
    commit(office, tx -> tx.insert(prices, "new", Map.of("price", 1)));
    fleet.drain(reps);
    countPriceReads(queueOrders());

    assertThat(countPriceReads(queueOrders())).isZero();
  }

  @Test
  void nodePreloadsAPriceListThatItsUploadsHaveMissedOften() {
    prepareFleet("/*/*");
    for (int round = 0; round < 10; round++) {
      countPriceReads(queueOrders());
    }
    List<Order> orders = queueOrders();
    reprice(1);
    simulation.runFor(NIGHT_MILLIS);

    assertThat(countPriceReads(orders)).isZero();
  }

  @Test
  void preloadedPriceEndsWithAChangeOrTheDeleteOfAnAncestor() {
    prepareFleet("/prices/**");
    NodeId[] nodes = new NodeId[2];
    commit(
        office,
        tx -> {
          nodes[0] = tx.insert(prices, "group", Map.of());
          nodes[1] = tx.insert(nodes[0], "member", Map.of("price", 1));
        });
    reprice(PRODUCT_COUNT / 20);
    simulation.runFor(NIGHT_MILLIS);
    commit(office, tx -> tx.set(products.get(1), "price", 2));
    simulation.runFor(NIGHT_MILLIS);
    assertEachRepViolates(products.get(1));

    commit(office, tx -> tx.delete(nodes[0]));

    // The load for the first line extends each node's cache beyond the delete.
    fleet.drain(reps);
    reps.forEach(rep -> assertViolates(rep, products.getFirst()));
    reps.forEach(rep -> assertViolates(rep, nodes[1]));
  }

  /** The change is below the share that makes the other nodes read the page again. */
  @Test
  void restartedNodeGetsNoOutdatedPage() {
    prepareFleet("/prices/*");
    simulation.runFor(NIGHT_MILLIS);
    commit(office, tx -> tx.set(products.getFirst(), "price", 2));
    fleet.drain(reps);
    commit(office, tx -> tx.set(products.getLast(), "price", 2));
    int leaderNodeId = getNode(1).getReadServices().router().findLeaderNodeId(1);
    int restartedNodeId = leaderNodeId % NODE_COUNT + 1;
    simulation.getNode(restartedNodeId).kill();
    simulation.getNode(restartedNodeId).start();
    simulation.runFor(NIGHT_MILLIS);

    assertEachRepViolates(products.getFirst());
  }

  private void assertEachRepViolates(NodeId product) {
    fleet.drain(reps);
    reps.forEach(rep -> assertViolates(rep, product));
  }

  private void assertViolates(SimulatedDevice rep, NodeId product) {
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    Map<String, ?> fields = Map.of("price", 1, "product", NodeReference.pinned(product));
    TransactionId id = rep.getDevice().transact(tx -> tx.insert(account, "", fields)).id();
    upload(rep);
    assertThat(rep.getDevice().findVerdict(id).getError().getCode())
        .isEqualTo(ErrorCode.RULE_VIOLATED);
  }

  private void prepareFleet(String sourcePath) {
    startCluster(NODE_COUNT, 2 * NODE_COUNT, /* hasArchive= */ false);
    commit(office, tx -> prices = insert(tx, NodeId.ROOT, "prices", 1));
    office.getDevice().subscribe("/prices");
    fleet.drain(List.of(office));
    while (products.size() < PRODUCT_COUNT) {
      commit(
          office,
          tx -> {
            for (int i = 0; i < 3000 && products.size() < PRODUCT_COUNT; i++) {
              products.add(tx.insert(prices, "sku-" + products.size(), Map.of("price", 1)));
            }
          });
    }
    TransactionId id = office.getDevice().transact(tx -> tx.set(account, "rules", 1)).id();
    fleet.drain(List.of(office));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(id),
        "{'path':'/accounts/*/*','fields':{'price':{'copyOf':{'reference':'product','path':'%s'}}}}"
            .formatted(sourcePath));
    IntStream.rangeClosed(1, 2 * NODE_COUNT)
        .forEach(shardId -> reps.add(addDevice("rep-" + shardId, shardId)));
  }

  private void reprice(int count) {
    commit(
        office,
        tx -> {
          for (int index = 0; index < count; index++) {
            NodeId product = products.get(index * (PRODUCT_COUNT / count));
            tx.set(product, "price", pricesByProduct.merge(product, 2, Integer::sum));
          }
        });
  }

  private List<Order> queueOrders() {
    return reps.stream().map(this::queueOrder).toList();
  }

  private Order queueOrder(SimulatedDevice rep) {
    return new Order(
        rep,
        rep.getDevice()
            .transact(
                tx -> {
                  for (int line = 0; line < LINE_COUNT; line++) {
                    NodeId product = products.get(random.nextInt(products.size()));
                    int price = pricesByProduct.getOrDefault(product, 1);
                    tx.insert(
                        account,
                        "",
                        Map.of("price", price, "product", NodeReference.pinned(product)));
                  }
                })
            .id());
  }

  /** Uploads the orders, and returns the prices that other nodes read for them at the leader. */
  private int countPriceReads(List<Order> orders) {
    List<Message> messages =
        cluster.getTraffic().record(() -> orders.forEach(order -> upload(order.rep)));
    assertThat(orders)
        .allMatch(
            order ->
                order.rep.getDevice().findVerdict(order.id).getStatus() == VerdictStatus.COMMITTED);
    List<SourceQuery> queries =
        messages.stream()
            .map(message -> message.rpc().getRequest().getInspection().getSources())
            .filter(query -> query.getMinimumTimestamp() > 0)
            .toList();
    if (System.getProperty("nomadtree.nodes") != null) {
      System.out.printf(
          "%d uploads: %d calls for prices, %d bytes of answers%n",
          orders.size(),
          queries.size(),
          messages.stream()
              .mapToLong(
                  each -> each.rpc().getResponse().getInspection().getSources().getSerializedSize())
              .sum());
    }
    return queries.stream().mapToInt(query -> query.getPartitions(0).getReadsCount()).sum();
  }

  /** It keeps the rep's base. */
  private void upload(SimulatedDevice rep) {
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(rep));
  }
}
