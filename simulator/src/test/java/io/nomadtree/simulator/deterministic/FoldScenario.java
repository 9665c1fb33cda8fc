package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Devices write to one partition from all shards without a pause, so its folds race with commits.
 * Each commit leaves the only record about one product. Offline devices have deleted every product,
 * so the checker sees a wrong verdict for each record that the index lacks.
 */
final class FoldScenario {
  private static final int REP_COUNT = 8;
  private static final int CLERK_COUNT = 4;
  private static final int PRODUCT_COUNT = 80;
  private static final int MAX_GAP_MILLIS = 8;

  private final Simulation simulation;
  private final Random random;
  private final SimulatedCluster cluster;
  private final SimulatedFleet fleet;
  private final List<SimulatedDevice> reps = new ArrayList<>();
  private final Deque<NodeId> unusedProducts = new ArrayDeque<>();

  private FoldScenario(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    simulation.getNetwork().setMinLatencyMillis(List.of(5, 10, 25).get(random.nextInt(3)));
    cluster = new SimulatedCluster(simulation, 3, 3 + random.nextInt(2), RetentionPolicy.DEFAULT);
    fleet = new SimulatedFleet(simulation, cluster);
  }

  static RunResult run(long seed) {
    FoldScenario scenario = new FoldScenario(seed);
    scenario.populateTree();
    scenario.runWithFaults();
    return scenario.fleet.finishRun();
  }

  private void populateTree() {
    SimulatedDevice office = addDevice("office");
    office
        .getDevice()
        .transact(
            tx -> {
              NodeId catalog = tx.insert(NodeId.ROOT, "catalog", Map.of(), Placement.SPREAD);
              while (unusedProducts.size() < PRODUCT_COUNT) {
                unusedProducts.add(tx.insert(catalog, "", Map.of(), Placement.INHERIT));
              }
            });
    fleet.drain(fleet.getDevices());
    List<SimulatedDevice> clerks = addDevices("clerk-", CLERK_COUNT);
    reps.addAll(addDevices("rep-", REP_COUNT));
    fleet.drain(fleet.getDevices());
    for (NodeId product : unusedProducts) {
      clerks.get(random.nextInt(CLERK_COUNT)).getDevice().transact(tx -> tx.delete(product));
    }
  }

  private List<SimulatedDevice> addDevices(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> addDevice(prefix + index)).toList();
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
    while (!unusedProducts.isEmpty()) {
      SimulatedDevice rep = reps.get(random.nextInt(REP_COUNT));
      if (!rep.isSyncing()) {
        rep.getDevice().transact(tx -> useProduct(tx, unusedProducts.remove()));
        rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
      }
      simulation.runFor(random.nextInt(MAX_GAP_MILLIS));
    }
    injector.stop();
    fleet.drain(reps);
  }

  private void useProduct(TransactionBuilder tx, NodeId product) {
    NodeReference reference = new NodeReference(product, /* isPinned= */ false);
    switch (random.nextInt(10)) {
      case 0 -> tx.add(product, "stock", 1);
      case 1 -> tx.set(insertOrder(tx, Map.of()), "product", reference);
      default -> insertOrder(tx, Map.of("product", reference));
    }
  }

  private static NodeId insertOrder(TransactionBuilder tx, Map<String, ?> fields) {
    return tx.insert(NodeId.ROOT, "", fields, Placement.SPREAD);
  }
}
