package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A restore loses one morning sync of each rep, and the office's changes between them. All return
 * in a random order, each rep with further pending orders. It counts the orders that then wait for
 * a person, and requires each other one to be in the tree once.
 */
final class OrderScenario {
  private static final int REP_COUNT = 8;
  private static final int ACCOUNTS_PER_REP = 5;
  private static final int PRODUCT_COUNT = 300;
  private static final int LOST_SAVES_PER_REP = 25;
  private static final int PENDING_SAVES_PER_REP = 5;
  private static final String RULES =
      "{'path':'/products/*','fields':{'stock':{'min':0}}},"
          + "{'path':'/reps/*/*/orders/*/*','fields':{'price':"
          + "{'copyOf':{'reference':'product','path':'/products/*'}}}}";

  private final Random random;
  private final SimulatedFleet fleet;
  private final SimulatedDevice office;
  private final List<SimulatedDevice> reps = new ArrayList<>();
  private final List<NodeId> products = new ArrayList<>();
  private final List<NodeId> accounts = new ArrayList<>();
  private final Map<TransactionId, NodeId> orderNodes = new LinkedHashMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;

  private OrderScenario(long seed) {
    random = new Random(new Simulation(seed).getRandom().nextLong());
    startCluster(/* isRestoreTarget= */ false);
    fleet = new SimulatedFleet(simulation, cluster);
    office = fleet.addDevice(Principal.createAdministrator("office"), new MemoryStore());
    office.getDevice().subscribe("/");
  }

  /** Odd seeds have rules. */
  static RunResult run(long seed) {
    OrderScenario scenario = new OrderScenario(seed);
    boolean hasRules = seed % 2 != 0;
    scenario.populate(hasRules);
    return scenario.loseMorningSync(hasRules ? "WithRules" : "");
  }

  private void startCluster(boolean isRestoreTarget) {
    simulation = new Simulation(random.nextLong());
    cluster = new SimulatedCluster(simulation, 1, 2, RetentionPolicy.DEFAULT, isRestoreTarget);
  }

  private void populate(boolean hasRules) {
    TransactionId id = office.getDevice().transact(this::insertTree).id();
    fleet.drainAll();
    if (hasRules) {
      RuleOperator.installRules(simulation, cluster, 1, office.getDevice().findVerdict(id), RULES);
    }
    for (int i = 0; i < REP_COUNT; i++) {
      String territory = "/reps/rep" + i;
      Principal principal =
          new Principal("rep" + i, false, List.of(), List.of(territory), List.of("/products"));
      SimulatedDevice rep = fleet.addDevice(principal, new MemoryStore());
      rep.getDevice().subscribe("/products", territory);
      if (hasRules) {
        rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
      }
      reps.add(rep);
    }
    fleet.drainAll();
  }

  private void insertTree(TransactionBuilder tx) {
    NodeId catalog = tx.insert(NodeId.ROOT, "products", Map.of(), Placement.SPREAD);
    for (int rank = 1; rank <= PRODUCT_COUNT; rank++) {
      int stock = random.nextInt(getFullStock(rank));
      products.add(tx.insert(catalog, "p" + rank, Map.of("stock", stock, "price", 10)));
    }
    NodeId territories = tx.insert(NodeId.ROOT, "reps", Map.of(), Placement.SPREAD);
    for (int i = 0; i < REP_COUNT; i++) {
      NodeId territory = tx.insert(territories, "rep" + i, Map.of(), Placement.SPREAD);
      for (int j = 0; j < ACCOUNTS_PER_REP; j++) {
        accounts.add(tx.insert(territory, "a" + j, Map.of("credit", 1000)));
      }
    }
  }

  private RunResult loseMorningSync(String countSuffix) {
    BackupOperator.Backup backup = new BackupOperator(simulation, cluster).createBackup();
    for (SimulatedDevice rep : reps) {
      // Half of the reps work on a download that the restore loses too.
      fleet.drain(random.nextBoolean() ? List.of(rep) : List.of());
      saveWork(rep, LOST_SAVES_PER_REP);
      fleet.drain(List.of(rep));
      if (random.nextBoolean()) {
        fleet.drain(List.of(office));
        office.getDevice().transact(this::addOfficeChange);
        fleet.drain(List.of(office));
      }
    }
    Set<TransactionId> resentIds = Set.copyOf(orderNodes.keySet());
    reps.forEach(rep -> saveWork(rep, PENDING_SAVES_PER_REP));

    startCluster(/* isRestoreTarget= */ true);
    fleet.restoreBackup(backup, simulation, cluster);
    List<SimulatedDevice> devices = new ArrayList<>(fleet.getDevices());
    Collections.shuffle(devices, random);
    for (SimulatedDevice device : devices) {
      fleet.drain(List.of(device));
      simulation.runFor(random.nextInt(2000));
    }
    RunResult result = fleet.finishRun();
    countOrders(
        resentIds, (name, count) -> result.counts().merge(name + countSuffix, count, Long::sum));
    return result;
  }

  private void saveWork(SimulatedDevice rep, int saveCount) {
    for (int i = 0; i < saveCount; i++) {
      NodeId account =
          accounts.get(reps.indexOf(rep) * ACCOUNTS_PER_REP + random.nextInt(ACCOUNTS_PER_REP));
      if (random.nextInt(10) < 3) {
        rep.getDevice().transact(tx -> tx.set(account, "note", random.nextInt()));
      } else {
        List<NodeId> order = new ArrayList<>();
        TransactionId id = rep.getDevice().transact(tx -> order.add(addOrder(tx, account))).id();
        orderNodes.put(id, order.getFirst());
      }
    }
  }

  private NodeId addOrder(TransactionBuilder tx, NodeId account) {
    NodeId order = tx.insert(tx.ensure(account, "orders"), "", Map.of("status", "open"));
    for (int i = 0; i < 3; i++) {
      NodeId product = products.get(pickRank() - 1);
      Value price = tx.snapshot().getNode(product).fields().get("price");
      NodeId line =
          tx.insert(order, "", Map.of("product", NodeReference.pinned(product), "price", price));
      tx.add(
          product,
          "stock",
          -random.nextInt(1, 6),
          Bounds.atLeast(0),
          Fallback.set(line, "status", "backorder"));
    }
    tx.add(
        account,
        "credit",
        -random.nextInt(30, 150),
        Bounds.atLeast(0),
        Fallback.set(order, "status", "hold"));
    return order;
  }

  private void addOfficeChange(TransactionBuilder tx) {
    int rank = pickRank();
    switch (random.nextInt(3)) {
      case 0 -> tx.set(products.get(rank - 1), "stock", getFullStock(rank));
      case 1 -> tx.set(accounts.get(random.nextInt(accounts.size())), "credit", 1000);
      default -> tx.set(products.get(rank - 1), "price", random.nextInt(11, 99));
    }
  }

  /** The probability of a rank is inversely proportional to it. */
  private int pickRank() {
    return (int) Math.pow(PRODUCT_COUNT + 1, random.nextDouble());
  }

  /** Returns about three days' sales. */
  private static int getFullStock(int rank) {
    return 20 + 700 / rank;
  }

  private void countOrders(Set<TransactionId> resentIds, BiConsumer<String, Long> counter) {
    Map<TransactionId, Verdict> failures = new HashMap<>();
    reps.stream()
        .flatMap(rep -> rep.getDevice().getRefusals().stream())
        .forEach(entry -> failures.put(entry.getTransaction().getId(), entry.getVerdict()));
    orderNodes.forEach(
        (id, node) -> {
          String kind = resentIds.contains(id) ? "resentOrders" : "pendingOrders";
          Verdict failure = failures.get(id);
          assertThat(office.getDevice().<Boolean>read(view -> view.findNode(node) != null))
              .as("order %s is in the tree", node)
              .isEqualTo(failure == null);
          counter.accept(kind, 1L);
          if (failure != null) {
            counter.accept(kind + "Waiting", 1L);
            counter.accept(kind + "WaitingFor" + failure.getGuardFailure(), 1L);
          }
        });
  }
}
