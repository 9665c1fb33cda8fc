package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.HistoryEvent;
import io.nomadtree.simulator.checker.ReplicaDigest;
import io.nomadtree.simulator.checker.SentTransaction;
import io.nomadtree.simulator.checker.UploadEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One seeded run through several epochs. In each, devices work while the cluster suffers faults, is
 * resized and is backed up. Then it is replaced by another of a different shape, restored from its
 * last backup or from the one before. The checker judges the history of all epochs.
 */
final class RestoreScenario {
  private static final int DEVICE_COUNT = 4;

  private static final ReadRequest WHOLE_TREE =
      ReadRequest.newBuilder().setPath("/").setMaxNodeCount(100_000).build();

  /** A backup, with the tree and verdicts that its cluster had at the timestamp. */
  private record Backup(
      BackupOperator.Backup content, List<Node> tree, List<Verdict> verdicts, Timeline timeline) {}

  private final Random random;
  private final RandomTransactions transactions;
  private final RandomRepairs repairs;
  private final RetentionPolicy retention;
  private final List<MemoryStore> stores =
      Stream.generate(MemoryStore::new).limit(DEVICE_COUNT).toList();
  private final List<Backup> backups = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedFleet fleet;
  private BackupOperator backupOperator;

  private RestoreScenario(long seed) {
    random = new Random(seed);
    transactions = new RandomTransactions(random);
    repairs = new RandomRepairs(random, transactions);
    retention =
        random.nextBoolean()
            ? RetentionPolicy.DEFAULT
            : new RetentionPolicy(Duration.ofSeconds(1), Duration.ofDays(1));
  }

  static RunResult run(long seed) {
    RestoreScenario scenario = new RestoreScenario(seed);
    scenario.startCluster(false);
    scenario.addDevices();
    scenario.fleet.getDevices().getFirst().getDevice().transact(scenario.transactions::populate);
    scenario.drainAndCheck(Set.of());
    for (int i = 0; i < 3; i++) {
      scenario.workAndRestore(/* drains= */ i == 2 || scenario.random.nextBoolean());
    }
    return scenario.fleet.finishRun();
  }

  private void startCluster(boolean isRestoreTarget) {
    simulation = SimulatedCluster.createSimulation(random.nextLong());
    cluster =
        new SimulatedCluster(
            simulation,
            random.nextBoolean() ? 1 : 3,
            1 + random.nextInt(4),
            retention,
            isRestoreTarget);
    long clockOffsetMillis = Duration.ofDays(random.nextInt(-10, 10)).toMillis();
    simulation.getNodes().forEach(node -> node.setClockOffset(clockOffsetMillis));
    backupOperator = new BackupOperator(simulation, cluster);
  }

  private void addDevices() {
    fleet = new SimulatedFleet(simulation, cluster);
    for (MemoryStore store : stores) {
      SimulatedDevice device =
          fleet.addDevice(Principal.createAdministrator("rep-" + stores.indexOf(store)), store);
      device.getDevice().subscribe("/");
    }
  }

  private void workAndRestore(boolean drains) {
    FaultInjector injector =
        new FaultInjector(
            simulation, EnumSet.allOf(FaultInjector.Fault.class), cluster::canLoseDisk);
    RandomOperator operator = random.nextBoolean() ? new RandomOperator(simulation, cluster) : null;
    backupOperator =
        new BackupOperator(
            simulation,
            cluster,
            () -> {
              injector.stop();
              if (operator != null) {
                operator.stop();
              }
            });
    work(random.nextInt(40));
    Backup backup = createBackup();
    work(random.nextInt(40));
    backups.add(backup);
    Backup restored = backups.get(Math.max(0, backups.size() - 1 - random.nextInt(2)));
    Set<TransactionId> failedIds = new HashSet<>();
    listEntries().stream()
        .filter(
            entry ->
                entry.verdict() != null && entry.verdict().getStatus() != VerdictStatus.COMMITTED)
        .forEach(entry -> failedIds.add(entry.transaction().getId()));
    restored.verdicts.forEach(verdict -> failedIds.remove(verdict.getTransaction()));

    startCluster(true);
    fleet.restoreBackup(restored.content, simulation, cluster);
    assertThat(backupOperator.readTree(WHOLE_TREE)).isEqualTo(restored.tree);
    assertThat(backupOperator.listVerdicts(Long.MAX_VALUE)).isEqualTo(restored.verdicts);
    simulation.runFor(1000);
    Timeline timeline = backupOperator.readTimeline();
    // Clocks that return from a step withdraw the corrections since that step.
    assertThat(timeline.toMessage().getCorrectionsList())
        .containsAll(
            restored.timeline.toMessage().getCorrectionsList().stream()
                .filter(correction -> timeline.findReturn(correction.getFirstTimestamp()).isEmpty())
                .toList());
    if (drains) {
      work(random.nextInt(10));
      drainAndCheck(failedIds);
    }
  }

  private void work(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      SimulatedDevice device = fleet.getDevices().get(random.nextInt(DEVICE_COUNT));
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> device.startSync(0.05);
        case 3 -> device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0.05);
        case 4 -> repairs.resolveRefusal(device, device);
        case 5 -> device.restart();
        default -> transactions.transact(device.getDevice());
      }
      simulation.runFor(random.nextInt(1 << random.nextInt(9)));
    }
  }

  /** Faults can stall a backup for longer than the short retention. An operator then repeats it. */
  private Backup createBackup() {
    try {
      return attemptBackup();
    } catch (NomadtreeException e) {
      assertThat(retention).as(e.getMessage()).isNotEqualTo(RetentionPolicy.DEFAULT);
      return attemptBackup();
    }
  }

  private Backup attemptBackup() {
    Timeline timeline = backupOperator.readTimeline();
    BackupOperator.Backup content = backupOperator.createBackup(this::startCommits, () -> work(3));
    assertThat(content.horizon())
        .as("horizon of the backup")
        .isLessThanOrEqualTo(Math.min(content.timestamp(), getHighestPossibleHorizon()));
    return new Backup(
        content,
        backupOperator.readTree(WHOLE_TREE.toBuilder().setTimestamp(content.timestamp()).build()),
        backupOperator.listVerdicts(content.timestamp()),
        timeline);
  }

  /** Returns the lowest of the devices' pins, each at the highest base that its device has sent. */
  private long getHighestPossibleHorizon() {
    Map<Long, Long> pinsByHomeKey =
        fleet.getEvents().stream()
            .filter(HistoryEvent::hasUpload)
            .map(HistoryEvent::getUpload)
            .collect(
                Collectors.toMap(UploadEvent::getHomeKey, UploadEvent::getOldestBase, Math::max));
    return Collections.min(pinsByHomeKey.values());
  }

  /** Commits are then in progress at the timestamp, and no read of the tree has waited for them. */
  private void startCommits() {
    for (SimulatedDevice device : fleet.getDevices()) {
      transactions.transact(device.getDevice());
      device.startSync(0);
    }
    simulation.runFor(random.nextInt(40));
  }

  /** Every transaction has one verdict, which its device knows, and every replica is the tree. */
  private void drainAndCheck(Set<TransactionId> failedIds) {
    fleet.drainAll();
    Set<TransactionId> sentIds =
        fleet.getEvents().stream()
            .flatMap(event -> event.getUpload().getTransactionsList().stream())
            .map(SentTransaction::getId)
            .collect(Collectors.toSet());
    Set<Verdict> serverRetries =
        fleet.getEvents().stream()
            .map(event -> event.getStoredRetry().getVerdict())
            .filter(verdict -> verdict.hasClaim() && !sentIds.contains(verdict.getTransaction()))
            .collect(Collectors.toSet());
    List<Verdict> verdicts = backupOperator.listVerdicts(Long.MAX_VALUE);
    List<Verdict> known = listEntries().stream().map(OutboxEntry::verdict).toList();
    assertThat(known).doesNotHaveDuplicates();
    assertThat(verdicts).doesNotHaveDuplicates().containsAll(known);
    // No device knows the server's own retries. The checker judges those that the history has.
    assertThat(verdicts).filteredOn(verdict -> !serverRetries.contains(verdict)).isSubsetOf(known);
    assertThat(verdicts)
        .filteredOn(verdict -> failedIds.contains(verdict.getTransaction()))
        .allMatch(verdict -> verdict.getError().getCode() == ErrorCode.FAILED_BEFORE_RESTORE);
    long digest = ReplicaDigest.hashNodes(backupOperator.readTree(WHOLE_TREE));
    assertThat(fleet.getDevices())
        .allMatch(device -> ReplicaDigest.hashNodes(device.getMonitor().listReplica()) == digest);
  }

  private List<OutboxEntry> listEntries() {
    return stores.stream()
        .flatMap(store -> store.readEntries(0, Integer.MAX_VALUE).stream())
        .toList();
  }
}
