package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.Device;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A short run on one node without faults, weighted to merges, retries and conflicts. It reaches the
 * evaluator's rare paths at a fraction of the cost of a {@link Scenario}. It records its steps, so
 * that a failure can be reduced to a script.
 */
final class ConflictScenario {
  static final String OFFICE = "office";

  /** What one device does. */
  sealed interface Step {
    String deviceName();
  }

  /** {@code isChecked} tells whether the device picked every node from its local view. */
  record Save(String deviceName, Transaction transaction, boolean isChecked) implements Step {}

  /** Any other step. It must draw no random number. */
  record Command(String deviceName, String description, Consumer<ConflictScenario> action)
      implements Step {}

  private final Simulation simulation;
  private final SimulatedFleet fleet;
  private final Random random;
  private final Map<String, SimulatedDevice> devicesByName = new LinkedHashMap<>();
  private final List<Step> steps = new ArrayList<>();

  ConflictScenario(long seed) {
    simulation = new Simulation(seed);
    int shardCount = 1 + simulation.getRandom().nextInt(2);
    fleet =
        new SimulatedFleet(
            simulation, new SimulatedCluster(simulation, 1, shardCount, RetentionPolicy.DEFAULT));
    addDevice(Principal.createAdministrator(OFFICE));
    random = new Random(simulation.getRandom().nextLong());
  }

  /** Performs the random steps of the seed. */
  void runRandomSteps() {

    RandomTransactions transactions = new RandomTransactions(random);
    transactions.concentrateConflicts();
    recordSaves(OFFICE, _ -> findDevice(OFFICE).getDevice().transact(transactions::populate));
    sync(OFFICE);
    boolean usesGrants = random.nextInt(6) == 0;
    for (int i = 1 + random.nextInt(3); i > 0; i--) {
      String name = "rep" + i;
      Principal principal =
          usesGrants ? transactions.createPrincipal(name) : Principal.createAdministrator(name);
      perform(name, "add " + principal, scenario -> scenario.addDevice(principal));
    }
    int syncPercent = List.of(10, 20, 35).get(random.nextInt(3));
    boolean changesScopes = random.nextInt(3) == 0;
    for (int step = 30 + random.nextInt(120); step > 0; step--) {
      List<String> names = List.copyOf(devicesByName.keySet());
      String name = names.get(random.nextInt(names.size()));
      SimulatedDevice device = findDevice(name);
      int choice = random.nextInt(100);
      if (random.nextInt(100) < syncPercent) {
        startSync(name, choice < 20, choice % 3 > 0);
      } else if (choice < 8) {
        recordSaves(
            name, _ -> transactions.resolve(device.getDevice(), device.getDevice().getRefusals()));
      } else if (choice < 14 && changesScopes && !device.isSyncing()) {
        List<Subscription> subscriptions = transactions.createSubscriptions();
        perform(
            name,
            "subscribe " + subscriptions,
            scenario -> scenario.findDevice(name).getDevice().subscribe(subscriptions));
      } else if (choice == 14 && names.size() < 5) {
        String cloneName = "clone" + names.size();
        perform(name, "clone as " + cloneName, scenario -> scenario.addClone(name, cloneName));
      } else {
        recordSaves(name, onChecked -> transactions.transact(device.getDevice(), onChecked));
      }
    }
  }

  /** Has the checker judge the history, after every outbox has drained. */
  CheckResult finish() {
    return fleet.finish();
  }

  List<HistoryEvent> getEvents() {
    return fleet.getEvents();
  }

  List<Step> getSteps() {
    return steps;
  }

  /** Returns null if there is no such device. */
  SimulatedDevice findDevice(String name) {
    return devicesByName.get(name);
  }

  private void addDevice(Principal principal) {
    SimulatedDevice device = fleet.addDevice(principal, new MemoryStore());
    devicesByName.put(principal.subject(), device);
    device.getDevice().subscribe("/");
    fleet.drain(List.of(device));
  }

  private void addClone(String originalName, String cloneName) {
    devicesByName.put(cloneName, fleet.addClone(findDevice(originalName)));
  }

  private void sync(String name) {
    startSync(name, false, true);
  }

  /** Unless {@code waits}, no time passes, so the next saves are made during the sync. */
  private void startSync(String name, boolean skipsDownload, boolean waits) {
    SyncSession.Mode mode =
        skipsDownload ? SyncSession.Mode.UPLOAD_ONLY : SyncSession.Mode.UPLOAD_AND_DOWNLOAD;
    perform(name, "start " + mode, scenario -> scenario.findDevice(name).startSync(mode, 0));
    if (waits) {
      perform(OFFICE, "wait for all syncs", ConflictScenario::awaitSyncs);
    }
  }

  private void awaitSyncs() {
    fleet.awaitSyncs(fleet.getDevices());
  }

  private void perform(String name, String description, Consumer<ConflictScenario> action) {
    steps.add(new Command(name, description, action));
    action.accept(this);
  }

  /** Runs {@code work}, which reports the transactions that it made from the local view. */
  private void recordSaves(String name, Consumer<Consumer<TransactionId>> work) {
    SimulatedDevice simulated = findDevice(name);
    Device device = simulated.getDevice();
    int previousCount = device.getPendingTransactions().size();
    Set<TransactionId> checkedIds = new HashSet<>();
    work.accept(
        id -> {
          checkedIds.add(id);
          simulated.getMonitor().onSave(device, id);
        });
    device.getPendingTransactions().stream()
        .skip(previousCount)
        .forEach(saved -> steps.add(new Save(name, saved, checkedIds.contains(saved.getId()))));
  }
}
