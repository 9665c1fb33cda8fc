package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * A short run on one node without faults, weighted to merges, retries and conflicts. Some seeds
 * have expired pins, a restore, or a device that observes nothing. It reaches the evaluator's rare
 * paths at a fraction of the cost of a {@link Scenario}.
 */
final class ConflictScenario {
  private static final int MAX_DEVICE_COUNT = 5;
  private static final RetentionPolicy SHORT_PINS =
      new RetentionPolicy(Duration.ofSeconds(1), Duration.ofSeconds(2));

  private final Random random;
  private final RandomTransactions transactions;
  private final RandomRepairs repairs;
  private final boolean pinsCanEnd;
  private final SimulatedFleet fleet;
  private final List<SimulatedDevice> devices;
  private final Set<SimulatedDevice> releasedDevices = new HashSet<>();
  private Simulation simulation;
  private SimulatedCluster cluster;

  private ConflictScenario(long seed) {
    random = new Random(new Simulation(seed).getRandom().nextLong());
    transactions = new RandomTransactions(random);
    transactions.concentrateConflicts();
    transactions.setUsesSpellings(seed % 4 == 0);
    repairs = new RandomRepairs(random, transactions);
    pinsCanEnd = random.nextInt(10) == 0;
    startCluster(/* isRestoreTarget= */ false);
    fleet = new SimulatedFleet(simulation, cluster);
    devices = fleet.getDevices();
  }

  static RunResult run(long seed) {
    ConflictScenario scenario = new ConflictScenario(seed);
    scenario.populate();
    scenario.runSteps();
    return scenario.fleet.finishRun();
  }

  private void startCluster(boolean isRestoreTarget) {
    simulation = new Simulation(random.nextLong());
    cluster =
        new SimulatedCluster(
            simulation,
            1,
            1 + random.nextInt(2),
            pinsCanEnd ? SHORT_PINS : RetentionPolicy.DEFAULT,
            isRestoreTarget);
  }

  private void populate() {
    addDevice(Principal.createAdministrator("office")).getDevice().transact(transactions::populate);
    fleet.drain(devices);
    boolean usesGrants = random.nextInt(6) == 0;
    for (int i = 1 + random.nextInt(3); i > 0; i--) {
      String name = "rep" + i;
      SimulatedDevice rep =
          addDevice(
              usesGrants
                  ? transactions.createPrincipal(name)
                  : Principal.createAdministrator(name));
      if (random.nextInt(8) == 0) {
        releasedDevices.add(rep);
      }
    }
  }

  private SimulatedDevice addDevice(Principal principal) {
    SimulatedDevice device = fleet.addDevice(principal, new MemoryStore());
    if (pinsCanEnd) {
      device.getMonitor().allowPinLoss();
    }
    device.getDevice().subscribe("/");
    fleet.drain(List.of(device));
    return device;
  }

  private void runSteps() {
    int syncPercent = List.of(10, 20, 35).get(random.nextInt(3));
    boolean changesScopes = random.nextInt(3) == 0;
    int stepCount = 30 + random.nextInt(120);
    int backupStep = random.nextInt(4) == 0 ? random.nextInt(stepCount - 10) : stepCount;
    int restoreStep = backupStep + 1 + random.nextInt(50);
    BackupOperator.Backup backup = null;
    for (int step = 0; step < stepCount; step++) {
      if (step == backupStep) {
        backup = new BackupOperator(simulation, cluster).createBackup();
      } else if (step == restoreStep) {
        startCluster(/* isRestoreTarget= */ true);
        fleet.restoreBackup(backup, simulation, cluster);
      }
      SimulatedDevice device = devices.get(random.nextInt(devices.size()));
      if (random.nextInt(100) < syncPercent) {
        startSync(device);
      } else {
        act(device, changesScopes);
      }
    }
  }

  private void act(SimulatedDevice device, boolean changesScopes) {
    int choice = random.nextInt(100);
    if (choice < 12) {
      boolean takesOthers = device.getPrincipal().isAdministrator() && choice < 3;
      repairs.resolveRefusal(
          device, takesOthers ? devices.get(random.nextInt(devices.size())) : device);
    } else if (choice < 18 && changesScopes && !device.isSyncing()) {
      device.getDevice().subscribe(transactions.createSubscriptions());
    } else if (choice == 18 && devices.size() < MAX_DEVICE_COUNT) {
      fleet.addClone(device);
    } else if (choice >= 96 && pinsCanEnd) {
      expirePins();
    } else {
      transactions.transact(device.getDevice());
    }
  }

  /** Lets time pass in which only the office syncs. */
  private void expirePins() {
    for (int second = 0; second < 6; second++) {
      simulation.runFor(1000);
      transactions.transact(devices.getFirst().getDevice());
      fleet.drain(devices.subList(0, 1));
    }
  }

  /** If it does not wait, no time passes, so the next saves are made during the sync. */
  private void startSync(SimulatedDevice device) {
    if (releasedDevices.contains(device) && !device.isSyncing()) {
      device.removeUnsentObservations();
    }
    device.startSync(
        random.nextInt(5) == 0
            ? SyncSession.Mode.UPLOAD_ONLY
            : SyncSession.Mode.UPLOAD_AND_DOWNLOAD,
        0);
    if (random.nextInt(3) > 0) {
      fleet.awaitSyncs(devices);
    }
  }
}
