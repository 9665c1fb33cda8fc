package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a steady {@link OrderStream}, every other upload gets a verdict in bounded time. */
class LockFairnessScriptTest extends ScriptedTestBase {
  private static final int REP_COUNT = 24;
  private static final int LATENCY_MILLIS = 5;
  private static final int AMPLE_STOCK = 1_000_000;

  @Test
  void repricesTwoBusyProducts() {
    List<NodeId> products = createProducts(1, 2);
    OrderStream orders =
        startOrders(REP_COUNT, (tx, index) -> checkPrice(tx, products.get(index % 2)));

    assertCommits(orders, tx -> products.forEach(product -> tx.set(product, "price", 11)));
  }

  @Test
  void movesTwoKeyAccounts() {
    List<NodeId> accounts = List.of(insertOnShard(1, west), insertOnShard(1, west));
    OrderStream orders =
        startOrders(REP_COUNT, (tx, index) -> tx.add(accounts.get(index % 2), "revenue", 1));

    assertCommits(orders, tx -> accounts.forEach(account -> tx.move(account, east)));
  }

  /** The orders lock the field of the seal only in their second round. */
  @Test
  void freezesKeyAccount() {
    NodeId account = insertOnShard(1, west);
    TransactionId setup = commit(office, tx -> tx.set(account, "status", "open"));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(setup),
        "{'path':'/west/*','sealed':{'field':'status','values':['closed']}}");
    OrderStream orders = startOrders(REP_COUNT, (tx, _) -> tx.insert(account, "", Map.of()));

    assertCommits(orders, tx -> tx.set(account, "status", "frozen"));
  }

  /** The orders lock the survivor only in their second round. */
  @Test
  void movesSurvivorOfMerge() {
    NodeId survivor = insertOnShard(1, west);
    NodeId duplicate = insertOnShard(1, west);
    commit(office, tx -> tx.merge(duplicate, survivor));
    OrderStream orders = startOrders(REP_COUNT, (tx, _) -> tx.add(duplicate, "revenue", 1));

    assertCommits(orders, tx -> tx.move(survivor, east));
  }

  /** Each order holds the price on shard 1 for seconds, while it waits for its turn on shard 2. */
  @Test
  void repricesProductWhoseOrdersWaitOnAnotherShard() {
    NodeId product = createProducts(1, 1).getFirst();
    NodeId account = insertOnShard(2, west);
    commit(office, tx -> tx.set(account, "balance", 100));
    OrderStream orders =
        startOrders(
            90,
            (tx, _) -> {
              checkPrice(tx, product);
              placeOrderThatTakesTurns(tx, account);
            });
    orders.runFor(4000);

    assertCommits(orders, tx -> tx.set(product, "price", 11));
  }

  @Test
  void commitsAsManyOrdersAtAMaxAsAtAMin() {
    NodeId account = insertOnShard(2, west);
    commit(office, tx -> tx.set(account, "balance", 0));
    boolean[] usesMax = {false};
    OrderStream orders =
        startOrders(
            REP_COUNT,
            (tx, _) ->
                tx.add(
                    account,
                    "balance",
                    usesMax[0] ? 10 : -10,
                    usesMax[0] ? Bounds.atMost(0) : Bounds.atLeast(0),
                    createHold(tx, account)));
    long countAtMin = orders.runFor(2000);

    usesMax[0] = true;
    orders.runFor(1000);

    assertThat((long) orders.runFor(2000)).isGreaterThan(countAtMin * 3 / 4);
  }

  /** The archive closes its ranges with the same fence as the feed. */
  @Test
  void feedPassesOrdersThatWaitForALock() {
    NodeId product = createProducts(1, 1).getFirst();
    NodeId account = insertOnShard(2, west);
    commit(office, tx -> tx.set(account, "balance", 100));
    OrderStream orders =
        startOrders(
            90,
            (tx, _) -> {
              checkPrice(tx, product);
              placeOrderThatTakesTurns(tx, account);
            });
    simulation.getNetwork().setMinLatencyMillis(4 * LATENCY_MILLIS);
    orders.runFor(15_000);

    CompletableFuture<JsonNode> page = cluster.getOffice(1).call("GET /v1/feed", "{}");
    orders.runFor(2000);

    assertThat(page).isCompleted();
    assertThat(page.join().get("events")).isNotEmpty();
  }

  /** Each order locks a few of the products and accounts, which are on all shards. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void decidesRandomExclusiveWork(long seed) {
    Random random = new Random(seed);
    List<NodeId> products = new ArrayList<>();
    List<NodeId> accounts = new ArrayList<>();
    for (int shardId = 1; shardId <= 3; shardId++) {
      products.addAll(createProducts(shardId, 1 + random.nextInt(20)));
      accounts.addAll(List.of(insertOnShard(shardId, west), insertOnShard(shardId, west)));
    }
    OrderStream orders =
        startOrders(
            REP_COUNT,
            (tx, index) -> {
              tx.add(accounts.get(index % accounts.size()), "revenue", 1);
              for (int line = random.nextInt(3); line >= 0; line--) {
                NodeId product = products.get(random.nextInt(products.size()));
                checkPrice(tx, product);
                tx.add(product, "stock", -1, Bounds.atLeast(0));
              }
            });
    List<Consumer<TransactionBuilder>> changes =
        new ArrayList<>(
            List.of(
                tx -> products.forEach(product -> tx.set(product, "price", 11)),
                tx -> products.forEach(product -> tx.set(product, "stock", AMPLE_STOCK)),
                tx -> accounts.forEach(account -> tx.move(account, east))));
    Collections.shuffle(changes, random);

    // A stock count can be refused, because it has not seen the sales.
    changes.forEach(change -> assertThat(orders.awaitVerdict(office, change)).isNotNull());
  }

  private List<NodeId> createProducts(int shardId, int productCount) {
    NodeId directory = insertOnShard(shardId, east);
    List<NodeId> products = new ArrayList<>();
    commit(
        office,
        tx -> {
          while (products.size() < productCount) {
            products.add(tx.insert(directory, "", Map.of("price", 10, "stock", AMPLE_STOCK)));
          }
        });
    return products;
  }

  private static void checkPrice(TransactionBuilder tx, NodeId product) {
    tx.expectWithin(product, "price", Bounds.atMost(100));
  }

  /** One guard passes and the other fails, so the order needs the lock of the balance alone. */
  private static void placeOrderThatTakesTurns(TransactionBuilder tx, NodeId account) {
    tx.expectWithin(account, "balance", Bounds.atMost(1000));
    tx.add(account, "balance", 10, Bounds.atMost(100), createHold(tx, account));
  }

  private static Fallback createHold(TransactionBuilder tx, NodeId account) {
    return Fallback.set(tx.insert(account, "", Map.of()), "status", "hold");
  }

  private OrderStream startOrders(int repCount, ObjIntConsumer<TransactionBuilder> orderWriter) {
    List<SimulatedDevice> reps = new ArrayList<>();
    while (reps.size() < repCount) {
      reps.add(addDeviceOnShard(1 + reps.size() % 3));
    }
    simulation.getNetwork().setMinLatencyMillis(LATENCY_MILLIS);
    OrderStream orders = new OrderStream(simulation, reps, orderWriter);
    assertThat(orders.runFor(500)).isGreaterThan(repCount);
    return orders;
  }

  private void assertCommits(OrderStream orders, Consumer<TransactionBuilder> body) {
    assertThat(orders.awaitVerdict(office, body).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }
}
