package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Devices sync without a pause between distant nodes, so each fault meets commits in all phases.
 * They sell the last units of few products, while the office restocks those and changes a price.
 *
 * <p>Besides the usual faults, a node's Raft messages get lost while its calls still arrive. Its
 * leaders then offer entries that no witness can prove, and serve scans after they are deposed.
 */
final class StormScenario {
  private static final int REP_COUNT = 6;
  private static final int PRODUCT_COUNT = 3;
  private static final int STEP_COUNT = 550;
  private static final int STEP_MILLIS = 20;
  private static final int ISOLATION_PERIOD_STEP_COUNT = 300;
  private static final int MAX_ISOLATION_MILLIS = 3000;

  private final Simulation simulation;
  private final Random random;
  private final MemoryObjectStore archive;
  private final SimulatedCluster cluster;
  private final SimulatedFleet fleet;
  private final List<NodeId> products = new ArrayList<>();
  private final List<NodeId> accounts = new ArrayList<>();
  private NodeId prices;

  private StormScenario(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    simulation.getNetwork().setMinLatencyMillis(random.nextBoolean() ? 10 : 25);
    archive = new MemoryObjectStore(simulation);
    cluster =
        new SimulatedCluster(
            simulation,
            3 + random.nextInt(2),
            3 + random.nextInt(2),
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ false,
            SimulatedCluster.archiveTo(archive));
    fleet = new SimulatedFleet(simulation, cluster);
  }

  static RunResult run(long seed) {
    StormScenario scenario = new StormScenario(seed);
    scenario.populateTree();
    scenario.runWithFaults();
    CheckResult check = scenario.fleet.finish();
    new ArchiveChecker(scenario.simulation, scenario.cluster, scenario.archive).checkArchive();
    return scenario.fleet.createResult(check);
  }

  private void populateTree() {
    addDevice("office")
        .getDevice()
        .transact(
            tx -> {
              prices = insertPartition(tx, "prices", Map.of("price", 1));
              while (products.size() < PRODUCT_COUNT) {
                products.add(insertPartition(tx, "product" + products.size(), Map.of("stock", 20)));
              }
              while (accounts.size() < REP_COUNT) {
                accounts.add(insertPartition(tx, "account" + accounts.size(), Map.of()));
              }
            });
    fleet.drain(fleet.getDevices());
    for (int i = 0; i < REP_COUNT; i++) {
      addDevice("rep-" + i);
    }
    fleet.drain(fleet.getDevices());
  }

  private static NodeId insertPartition(TransactionBuilder tx, String name, Map<String, ?> fields) {
    return tx.insert(NodeId.ROOT, name, fields, Placement.SPREAD);
  }

  private SimulatedDevice addDevice(String subject) {
    SimulatedDevice device =
        fleet.addDevice(Principal.createAdministrator(subject), new MemoryStore());
    device.getDevice().subscribe("/");
    return device;
  }

  private void runWithFaults() {
    Set<FaultInjector.Fault> faults =
        random.nextBoolean() ? Set.of() : EnumSet.allOf(FaultInjector.Fault.class);
    FaultInjector injector = new FaultInjector(simulation, faults, cluster::canLoseDisk);
    RandomOperator operator =
        random.nextInt(4) == 0 ? new RandomOperator(simulation, cluster) : null;
    List<SimulatedDevice> devices = fleet.getDevices();
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % ISOLATION_PERIOD_STEP_COUNT == ISOLATION_PERIOD_STEP_COUNT / 2) {
        cluster.isolateRaftOfNode(1 + random.nextInt(simulation.getNodes().size()));
        simulation.schedule(
            () -> cluster.isolateRaftOfNode(0), 200 + random.nextInt(MAX_ISOLATION_MILLIS));
      }
      for (int index = 0; index < devices.size(); index++) {
        SimulatedDevice device = devices.get(index);
        if (!device.isSyncing() && random.nextInt(3) == 0) {
          NodeId account = index == 0 ? null : accounts.get(index - 1);
          device
              .getDevice()
              .transact(account == null ? this::changeOffer : tx -> placeOrder(tx, account));
          device.startSync(0.02);
        }
      }
      simulation.runFor(STEP_MILLIS);
    }
    cluster.isolateRaftOfNode(0);
    injector.stop();
    if (operator != null) {
      operator.stop();
      operator.awaitSettled();
    }
  }

  private void changeOffer(TransactionBuilder tx) {
    if (random.nextBoolean()) {
      tx.add(prices, "price", 1);
    } else {
      tx.add(pickProduct(), "stock", 1 + random.nextInt(25));
    }
  }

  private void placeOrder(TransactionBuilder tx, NodeId account) {
    int quantity = 1 + random.nextInt(8);
    tx.add(account, "balance", quantity);
    NodeId order = tx.insert(account, "", Map.of("quantity", quantity));
    Fallback backorder = Fallback.set(order, "status", "backorder");
    switch (random.nextInt(8)) {
      case 0 -> tx.add(pickProduct(), "stock", quantity);
      case 1 -> tx.expectWithin(pickProduct(), "stock", Bounds.atLeast(quantity), backorder);
      default -> tx.add(pickProduct(), "stock", -quantity, Bounds.atLeast(0), backorder);
    }
  }

  private NodeId pickProduct() {
    return products.get(random.nextInt(PRODUCT_COUNT));
  }
}
