package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.ErasureEvent;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.HistoryEvent;
import io.nomadtree.simulator.checker.InMemoryHistory;
import io.nomadtree.simulator.checker.ReadRecorder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The devices of one run, with the history that they record. */
final class SimulatedFleet {
  private static final long DRAIN_TIMEOUT_MILLIS = 120_000;

  /** Above the longest interval between two passes of the server's retries. */
  private static final long RETRY_INTERVAL_MILLIS = 70_000;

  private final Coverage coverage;
  private final InMemoryHistory history = new InMemoryHistory();
  private final List<SimulatedDevice> devices = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private DeviceRecorder operator;
  private int restoredEpoch;
  private int recordedRetryCount;

  SimulatedFleet(Simulation simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    coverage = cluster.getCoverage();
  }

  /**
   * Restores {@code backup} into {@code newCluster}, and restarts every device against it. The
   * former cluster stops for good.
   */
  void restoreBackup(
      BackupOperator.Backup backup, Simulation newSimulation, SimulatedCluster newCluster) {
    restoreCluster(
        () -> new BackupOperator(newSimulation, newCluster).restoreBackup(backup),
        newSimulation,
        newCluster);
  }

  /** As {@link #restoreBackup}. {@code restore} fills the cluster, and returns its origin. */
  void restoreCluster(
      Supplier<EpochOrigin> restore, Simulation newSimulation, SimulatedCluster newCluster) {
    recordStoredRetries();
    recordedRetryCount = 0;
    newCluster.getCoverage().getDecisions().enable();
    EpochOrigin origin = restore.get();
    restoredEpoch = origin.getEpoch();
    // Devices can get verdicts in an epoch without completing a download that names its origin.
    operator =
        history.openDevice(
            "operator-" + origin.getEpoch(),
            SimulatedDevice.toCredentials(SimulatedCluster.OPERATOR));
    operator.recordEpoch(
        SyncEnd.newBuilder().setEpoch(origin.getEpoch()).addEpochOrigins(origin).build());
    simulation = newSimulation;
    cluster = newCluster;
    devices.forEach(device -> device.switchCluster(newSimulation, newCluster));
  }

  List<SimulatedDevice> getDevices() {
    return devices;
  }

  List<HistoryEvent> getEvents() {
    recordStoredRetries();
    return history.getEvents();
  }

  /** The first device must be an administrator's. */
  SimulatedDevice addDevice(Principal principal, MemoryStore store) {
    DeviceRecorder recorder =
        history.openDevice("device-" + devices.size(), SimulatedDevice.toCredentials(principal));
    devices.add(new SimulatedDevice(simulation, cluster, coverage, recorder, principal, store));
    return devices.getLast();
  }

  /**
   * Adds a copy of {@code original}, as from a backup. Each copy advances the pin that both share.
   */
  SimulatedDevice addClone(SimulatedDevice original) {
    SimulatedDevice clone = addDevice(original.getPrincipal(), original.copyStore());
    original.getMonitor().allowPinLoss();
    clone.getMonitor().allowPinLoss();
    original.markPendingAsSent();
    clone.markPendingAsSent();
    if (original.getMonitor().canMeetRestore()) {
      clone.getMonitor().allowRestore();
    }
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

  /** Syncs all devices, until each has a replica with all that the server has retried. */
  void drainAll() {
    drain(devices);
    awaitServerRetries();
    drain(devices);
  }

  /** Lets time pass until the server has retried all waiting work that can commit. */
  void awaitServerRetries() {
    DecisionTap decisions = cluster.getCoverage().getDecisions();
    for (int count = -1; decisions.hasWaitingWork() && count < decisions.listRetries().size(); ) {
      assertThat(count).as("stored retries").isLessThan(10_000);
      count = decisions.listRetries().size();
      simulation.runFor(RETRY_INTERVAL_MILLIS);
    }
  }

  /** Call it once the history is rewritten. The cluster's {@link DecisionTap} must be enabled. */
  void recordErasure(ErasureDocument document) {
    Redaction redaction = new Redaction(document);
    String id = HexFormat.of().toHexDigits(document.getErasure().getId());
    ErasureEvent.Builder event =
        ErasureEvent.newBuilder()
            .setTimestamp(document.getErasure().getTimestamp())
            .setThrough(redaction.getThrough())
            .addAllRedactedOnArrival(cluster.getCoverage().getDecisions().listRedactedOnArrival())
            .addAllFields(document.getErasure().getFieldsList());
    redaction.listNodes().forEach(node -> event.addNodes(node.toBytes()));
    document
        .getErasure()
        .getForwardedNodesList()
        .forEach(each -> event.addForwardedNodes(each.getNode()));
    cluster.getCoverage().getDecisions().listRemovals().stream()
        .filter(removal -> removal.getTransaction().getMetadata().getBusinessKey().equals(id))
        .forEach(event::addRemovals);
    history
        .openDevice("erasure-" + id, SimulatedDevice.toCredentials(SimulatedCluster.OPERATOR))
        .recordErasure(event.build());
  }

  private void recordStoredRetries() {
    List<TransactionRecord> retries = cluster.getCoverage().getDecisions().listRetries();
    for (; operator != null && recordedRetryCount < retries.size(); recordedRetryCount++) {
      operator.recordStoredRetry(retries.get(recordedRetryCount));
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
    drainAll();
    if (operator != null) {
      operator.recordRetriesSettled(restoredEpoch);
    }
    ReadRequest request = ReadRequest.newBuilder().setPath("/").setMaxNodeCount(100_000).build();
    ReadRecorder read = devices.getFirst().getMonitor().getRecorder().startRead(request);
    read.addPage(cluster.call((node, operator) -> node.read(operator, request)));
    for (int i = 0;
        cluster.getReplicas().stream().anyMatch(replica -> replica.getPreparedAttemptCount() > 0);
        i++) {
      assertThat(i).as("seconds until no attempt holds locks").isLessThan(60);
      simulation.runFor(1000);
    }
    return HistoryChecker.check(getEvents());
  }

  RunResult finishRun() {
    return createResult(finish());
  }

  RunResult createResult(CheckResult check) {
    Map<String, Long> counts = new TreeMap<>(check.counts());
    counts.putAll(coverage.getCounts());
    return new RunResult(check, getEvents(), counts, simulation.getTraceHash());
  }
}
