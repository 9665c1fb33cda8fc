package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Devices take turns in building on each other's work, a restore loses it, and they sync in a
 * random order. No value recurs, so the work can commit in one way only. The tree must become what
 * it was, without a refusal left and without a person's help.
 */
final class ResendScenario {
  private final Random random;
  private final RetentionPolicy retention;
  private final SimulatedFleet fleet;
  private final List<SimulatedDevice> devices;
  private final List<NodeId> accounts = new ArrayList<>(List.of(NodeId.ROOT));

  /** Those that have not been moved or deleted. */
  private final List<NodeId> orders = new ArrayList<>();

  private Simulation simulation;
  private SimulatedCluster cluster;
  private int valueCount;

  private ResendScenario(long seed) {
    random = new Random(new Simulation(seed).getRandom().nextLong());
    retention =
        random.nextBoolean()
            ? RetentionPolicy.DEFAULT
            : new RetentionPolicy(Duration.ofSeconds(1), Duration.ofDays(1));
    startCluster(/* isRestoreTarget= */ false);
    fleet = new SimulatedFleet(simulation, cluster);
    devices = fleet.getDevices();
    for (int i = 2 + random.nextInt(3); i > 0; i--) {
      fleet
          .addDevice(Principal.createAdministrator("rep" + i), new MemoryStore())
          .getDevice()
          .subscribe("/");
    }
  }

  static RunResult run(long seed) {
    ResendScenario scenario = new ResendScenario(seed);
    scenario.commitWork();
    BackupOperator.Backup backup =
        new BackupOperator(scenario.simulation, scenario.cluster).createBackup();
    scenario.commitWork();
    List<Node> expectedTree = scenario.listTree();
    scenario.restoreBackup(backup);

    RunResult result = scenario.fleet.finishRun();

    assertThat(scenario.devices)
        .flatMap(device -> device.getDevice().getRefusals())
        .map(
            refusal ->
                refusal.getVerdict().getError().getCode()
                    + " "
                    + TransactionIds.format(refusal.getTransaction().getId()))
        .as(() -> HistoryPrinter.formatHistory(result.events()))
        .isEmpty();
    assertThat(scenario.listTree()).containsExactlyInAnyOrderElementsOf(expectedTree);
    return result;
  }

  private void startCluster(boolean isRestoreTarget) {
    simulation = new Simulation(random.nextLong());
    cluster =
        new SimulatedCluster(simulation, 1, 1 + random.nextInt(2), retention, isRestoreTarget);
  }

  private void commitWork() {
    for (int step = 5 + random.nextInt(25); step > 0; step--) {
      SimulatedDevice device = pick(devices);
      fleet.drain(List.of(device));
      device
          .getDevice()
          .transact(
              transaction -> {
                for (int i = random.nextInt(3); i >= 0; i--) {
                  addOperation(transaction);
                }
              });
      fleet.drain(List.of(device));
      simulation.runFor(random.nextInt(600));
    }
    fleet.drainAll();
  }

  private void addOperation(TransactionBuilder transaction) {
    NodeId account = pick(accounts);
    String value = "v" + ++valueCount;
    switch (random.nextInt(orders.isEmpty() ? 5 : 9)) {
      case 0 -> accounts.add(transaction.insert(account, value, Map.of(), Placement.SPREAD));
      case 1 ->
          orders.add(
              transaction.insert(
                  transaction.ensure(account, "orders"), value, Map.of("status", value)));
      case 2 -> transaction.set(account, "phone", value);
      case 3 -> transaction.add(account, "total", 1 + random.nextInt(9));
      case 4 -> transaction.insert(account, "", Map.of("see", NodeReference.live(pick(accounts))));
      case 5 -> transaction.set(pick(orders), "status", value);
      case 6 -> transaction.rename(pick(orders), value);
      case 7 -> transaction.move(orders.remove(random.nextInt(orders.size())), account);
      default -> transaction.delete(orders.remove(random.nextInt(orders.size())));
    }
  }

  private void restoreBackup(BackupOperator.Backup backup) {
    startCluster(/* isRestoreTarget= */ true);
    fleet.restoreBackup(backup, simulation, cluster);
    for (int step = random.nextInt(30); step > 0; step--) {
      pick(devices).startSync(0.05);
      simulation.runFor(random.nextInt(1 << random.nextInt(12)));
    }
  }

  /** Leaves out the timestamps, which the resends change. */
  private List<Node> listTree() {
    return devices
        .getFirst()
        .getDevice()
        .read(view -> ViewRecorder.listNodes(view, List.of()))
        .stream()
        .map(node -> node.toBuilder().clearValidFrom().build())
        .toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
