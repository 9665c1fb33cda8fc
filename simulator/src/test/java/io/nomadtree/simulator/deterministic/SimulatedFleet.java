package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.HistoryEvent;
import io.nomadtree.simulator.checker.InMemoryHistory;
import io.nomadtree.simulator.checker.ReadRecorder;
import java.util.ArrayList;
import java.util.List;

/** The devices of one run, with the history that they record. */
final class SimulatedFleet {
  private static final long DRAIN_TIMEOUT_MILLIS = 120_000;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final InMemoryHistory history = new InMemoryHistory();
  private final List<SimulatedDevice> devices = new ArrayList<>();

  SimulatedFleet(Simulation simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
  }

  List<SimulatedDevice> getDevices() {
    return devices;
  }

  List<HistoryEvent> getEvents() {
    return history.getEvents();
  }

  /** The first device must be an administrator's. */
  SimulatedDevice addDevice(Principal principal, MemoryStore store) {
    DeviceRecorder recorder =
        history.openDevice("device-" + devices.size(), SimulatedDevice.toCredentials(principal));
    devices.add(new SimulatedDevice(simulation, cluster, recorder, principal, store));
    return devices.getLast();
  }

  /**
   * Adds a copy of {@code original}, as from a backup. Each copy advances the pin that both share.
   */
  SimulatedDevice addClone(SimulatedDevice original) {
    SimulatedDevice clone = addDevice(original.getPrincipal(), original.copyStore());
    original.getMonitor().allowPinLoss();
    clone.getMonitor().allowPinLoss();
    clone.getMonitor().getCheckedGuards().copyFrom(original.getMonitor().getCheckedGuards());
    return clone;
  }

  /** Syncs until each of {@code selected} has all of its verdicts and a current replica. */
  void drain(List<SimulatedDevice> selected) {
    long deadlineMillis = simulation.getNowMillis() + DRAIN_TIMEOUT_MILLIS;
    List<SimulatedDevice> remaining = selected;
    while (!remaining.isEmpty()) {
      assertThat(simulation.getNowMillis())
          .as("time to drain; replicas: %s", cluster.getReplicas())
          .isLessThan(deadlineMillis);
      remaining.forEach(device -> device.startSync(0));
      awaitSyncs(selected);
      remaining = selected.stream().filter(device -> !device.isUpToDate()).toList();
    }
  }

  void awaitSyncs(List<SimulatedDevice> selected) {
    simulation.runUntil(
        "syncs to end",
        DRAIN_TIMEOUT_MILLIS,
        () -> selected.stream().noneMatch(SimulatedDevice::isSyncing));
  }

  /** Requires progress on a cluster without faults, and has the checker judge the history. */
  CheckResult finish() {
    drain(devices);
    drain(devices);
    ReadRequest request = ReadRequest.newBuilder().setPath("/").setMaxNodeCount(100_000).build();
    ReadRecorder read = devices.getFirst().getMonitor().getRecorder().startRead(request);
    read.addPage(cluster.call((node, operator) -> node.read(operator, request)));
    for (int i = 0;
        cluster.getReplicas().stream().anyMatch(replica -> replica.getPreparedAttemptCount() > 0);
        i++) {
      assertThat(i).as("seconds until no attempt holds locks").isLessThan(60);
      simulation.runFor(1000);
    }
    return HistoryChecker.check(history.getEvents());
  }
}
