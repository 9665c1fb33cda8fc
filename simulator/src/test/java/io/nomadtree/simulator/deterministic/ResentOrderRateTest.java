package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * How many resent orders wait for a person, under the rules of the example app. A restore loses one
 * sync of each rep, and the office's stock counts, price changes and shipments between them. The
 * reps and the office return in random order. See journal/recovered-work.md for larger runs.
 */
@Tag("slow")
final class ResentOrderRateTest {
  private static final int REP_COUNT = Integer.getInteger("nomadtree.repCount", 40);
  private static final int RUN_COUNT = Integer.getInteger("nomadtree.runCount", 1);
  private static final int ORDERS_PER_REP = 25;
  private static final int ACCOUNTS_PER_REP = 5;
  private static final int PRODUCT_COUNT = Integer.getInteger("nomadtree.productCount", 200);
  private static final long RETRY_MILLIS = 70_000;

  /** Of all runs. */
  private static final class Totals {
    int orderCount;
    int waitingCount;
    int newFallbackCount;
    int officeWaitingCount;
  }

  @Test
  void atMostOneInAThousandWaits() throws IOException {
    Totals totals = new Totals();
    for (int seed = 1; seed <= RUN_COUNT; seed++) {
      new Run(seed).addResults(totals);
    }

    System.out.printf(
        "Of %d resent orders, %d wait and %d have a new fallback. %d of the office's edits wait.%n",
        totals.orderCount, totals.waitingCount, totals.newFallbackCount, totals.officeWaitingCount);
    assertThat(totals.waitingCount).isLessThanOrEqualTo(totals.orderCount / 1000);
  }

  private static final class Run {
    private final Random random;
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedFleet fleet;
    private final SimulatedDevice office;
    private final List<NodeId> products = new ArrayList<>();
    private final List<NodeId> stocks = new ArrayList<>();
    private final List<NodeId> accounts = new ArrayList<>();
    private final List<SimulatedDevice> reps = new ArrayList<>();
    private final List<NodeId> orders = new ArrayList<>();

    Run(int seed) {
      random = new Random(seed);
      simulation = new Simulation(seed);
      cluster = new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);
      fleet = new SimulatedFleet(simulation, cluster);
      office = fleet.addDevice(Principal.createAdministrator("office"), new MemoryStore());
    }

    void addResults(Totals totals) throws IOException {
      populate();
      BackupOperator.Backup backup = new BackupOperator(simulation, cluster).createBackup();
      for (int repIndex = 0; repIndex < REP_COUNT; repIndex++) {
        takeOrders(repIndex);
        editAsOffice();
      }

      Simulation next = new Simulation(random.nextLong());
      SimulatedCluster restored =
          new SimulatedCluster(next, 3, 3, RetentionPolicy.DEFAULT, /* isRestoreTarget= */ true);
      fleet.restoreBackup(backup, next, restored);
      List<SimulatedDevice> returning = new ArrayList<>(fleet.getDevices());
      Collections.shuffle(returning, random);
      returning.forEach(this::sync);
      int waitingCount = countWaitingOrders();
      for (int previous = -1; waitingCount != previous; waitingCount = countWaitingOrders()) {
        previous = waitingCount;
        next.runFor(RETRY_MILLIS);
        returning.forEach(this::sync);
      }

      long liveCount = orders.stream().filter(this::isLive).count();
      assertThat(liveCount + waitingCount).as("committed or waiting").isEqualTo(orders.size());
      totals.orderCount += orders.size();
      totals.waitingCount += waitingCount;
      totals.officeWaitingCount += office.getDevice().getRefusals().size();
      totals.newFallbackCount += countNewFallbacks(restored);
    }

    private void populate() throws IOException {
      office.getDevice().subscribe("/");
      sync(office);
      TransactionId id = office.getDevice().transact(this::insertSales).id();
      sync(office);
      try (InputStream file =
          getClass().getResourceAsStream("/io/nomadtree/simulator/demo/sales-rules.json")) {
        String text = new String(file.readAllBytes(), StandardCharsets.UTF_8);
        RuleOperator.installRules(
            simulation,
            cluster,
            1,
            office.getDevice().findVerdict(id),
            text.substring(text.indexOf('[') + 1, text.lastIndexOf(']')));
      }
      for (int repIndex = 0; repIndex < REP_COUNT; repIndex++) {
        Principal principal =
            new Principal("rep-" + repIndex, false, List.of(), List.of("/sales"), List.of());
        SimulatedDevice rep = fleet.addDevice(principal, new MemoryStore());
        rep.getDevice().subscribe("/sales/products", "/sales/stock");
        sync(rep);
        reps.add(rep);
      }
    }

    private void insertSales(TransactionBuilder tx) {
      NodeId sales = tx.insert(NodeId.ROOT, "sales", Map.of());
      NodeId productList = tx.insert(sales, "products", Map.of(), Placement.SPREAD);
      NodeId stockList = tx.insert(sales, "stock", Map.of(), Placement.SPREAD);
      NodeId accountList = tx.insert(sales, "accounts", Map.of(), Placement.SPREAD);
      for (int rank = 0; rank < PRODUCT_COUNT; rank++) {
        products.add(tx.insert(productList, "p" + rank, Map.of("price", 10)));
        int available = random.nextInt(getStockLevel(rank));
        stocks.add(tx.insert(stockList, "p" + rank, Map.of("available", available)));
      }
      for (int index = 0; index < REP_COUNT * ACCOUNTS_PER_REP; index++) {
        accounts.add(tx.insert(accountList, "a" + index, Map.of("credit", 500), Placement.SPREAD));
      }
    }

    /** About three times what all reps order. */
    private static int getStockLevel(int rank) {
      return 20 + REP_COUNT * 100 / (rank + 1);
    }

    /** Follows Zipf's law. */
    private int pickProduct() {
      return (int) Math.pow(PRODUCT_COUNT + 1, random.nextDouble()) - 1;
    }

    private void takeOrders(int repIndex) {
      SimulatedDevice rep = reps.get(repIndex);
      sync(rep);
      for (int count = 0; count < ORDERS_PER_REP; count++) {
        NodeId account =
            accounts.get(repIndex * ACCOUNTS_PER_REP + random.nextInt(ACCOUNTS_PER_REP));
        rep.getDevice().transact(tx -> orders.add(insertOrder(tx, account)));
      }
      sync(rep);
      assertThat(rep.getDevice().getRefusals()).isEmpty();
    }

    private NodeId insertOrder(TransactionBuilder tx, NodeId account) {
      NodeId order = tx.insert(tx.ensure(account, "orders"), "", Map.of("status", "open"));
      for (int count = 0; count < 3; count++) {
        int rank = pickProduct();
        int quantity = 1 + random.nextInt(5);
        NodeId product = products.get(rank);
        NodeId line =
            tx.insert(
                order,
                "",
                Map.of(
                    "product", NodeReference.pinned(product),
                    "price", tx.snapshot().getNode(product).getDecimal("price"),
                    "quantity", quantity));
        tx.add(
            stocks.get(rank),
            "available",
            -quantity,
            Bounds.atLeast(0),
            Fallback.set(line, "backorder", true));
      }
      tx.add(
          account,
          "credit",
          -random.nextInt(100),
          Bounds.atLeast(0),
          Fallback.set(order, "status", "hold"));
      return order;
    }

    /** It counts the stock of a product or changes its price, and ships an order. */
    private void editAsOffice() {
      sync(office);
      int rank = pickProduct();
      if (random.nextBoolean()) {
        office
            .getDevice()
            .transact(tx -> tx.set(stocks.get(rank), "available", getStockLevel(rank)));
      } else {
        office
            .getDevice()
            .transact(tx -> tx.set(products.get(rank), "price", 11 + random.nextInt(9)));
      }
      NodeId order = orders.get(random.nextInt(orders.size()));
      office.getDevice().transact(tx -> tx.set(order, "status", "shipped"));
      sync(office);
    }

    private int countWaitingOrders() {
      return reps.stream().mapToInt(rep -> rep.getDevice().getRefusals().size()).sum();
    }

    private boolean isLive(NodeId node) {
      return office.getDevice().read(view -> view.findNode(node)) != null;
    }

    private static int countNewFallbacks(SimulatedCluster restored) {
      int count = 0;
      FindTransactionsRequest.Builder request =
          FindTransactionsRequest.newBuilder().setMaxRecordCount(1000);
      FindTransactionsResponse page;
      do {
        page = restored.call((node, operator) -> node.findTransactions(operator, request.build()));
        for (TransactionRecord record : page.getRecordsList()) {
          count += record.getVerdict().getNewFallbackIndexesCount() > 0 ? 1 : 0;
          request.setAfterTimestamp(record.getVerdict().getTimestamp());
        }
      } while (page.getHasMore());
      return count;
    }

    private void sync(SimulatedDevice device) {
      fleet.drain(List.of(device));
    }
  }
}
