package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.simulator.checker.ReplicaDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One seeded run through several epochs. In each, devices work while the cluster suffers faults, is
 * resized and is backed up. Then it is replaced by another of a different shape, restored from its
 * last backup or from the one before. The history checker covers one epoch only, so this class has
 * its own assertions.
 */
final class RestoreScenario {
  private static final int DEVICE_COUNT = 4;
  private static final int MAX_ATTEMPTS_WITH_FAULTS = 100;
  private static final long CALL_TIMEOUT_MILLIS = 20_000;
  private static final ReadRequest WHOLE_TREE =
      ReadRequest.newBuilder().setPath("/").setMaxNodeCount(100_000).build();

  /** The pages of a backup, with the tree and verdicts that its cluster had at the timestamp. */
  private record Backup(
      long timestamp,
      long horizon,
      Epochs epochs,
      List<BackupPage> pages,
      List<Node> tree,
      List<Verdict> verdicts,
      Timeline timeline) {}

  private final Random random;
  private final RandomTransactions transactions;
  private final RetentionPolicy retention;
  private final List<MemoryStore> stores =
      Stream.generate(MemoryStore::new).limit(DEVICE_COUNT).toList();
  private final List<Backup> backups = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedFleet fleet;
  private Runnable endFaults = () -> {};

  private RestoreScenario(long seed) {
    random = new Random(seed);
    transactions = new RandomTransactions(random);
    retention =
        random.nextBoolean()
            ? RetentionPolicy.DEFAULT
            : new RetentionPolicy(Duration.ofSeconds(1), Duration.ofDays(1));
  }

  static void run(long seed) {
    RestoreScenario scenario = new RestoreScenario(seed);
    scenario.startCluster(false);
    scenario.fleet.getDevices().getFirst().getDevice().transact(scenario.transactions::populate);
    scenario.drainAndCheck(Set.of());
    for (int i = 0; i < 3; i++) {
      scenario.workAndRestore(/* drains= */ i == 2 || scenario.random.nextBoolean());
    }
  }

  private void startCluster(boolean isRestoreTarget) {
    simulation = new Simulation(random.nextLong());
    cluster =
        new SimulatedCluster(
            simulation,
            random.nextBoolean() ? 1 : 3,
            1 + random.nextInt(4),
            retention,
            isRestoreTarget);
    long clockOffsetMillis = Duration.ofDays(random.nextInt(-10, 10)).toMillis();
    simulation.getNodes().forEach(node -> node.setClockOffset(clockOffsetMillis));
    fleet = new SimulatedFleet(simulation, cluster);
    for (MemoryStore store : stores) {
      SimulatedDevice device =
          fleet.addDevice(Principal.createAdministrator("rep-" + stores.indexOf(store)), store);
      device.getMonitor().allowRestore();
      device.getDevice().subscribe("/");
    }
  }

  private void workAndRestore(boolean drains) {
    FaultInjector injector =
        new FaultInjector(
            simulation, EnumSet.allOf(FaultInjector.Fault.class), cluster::canLoseDisk);
    RandomOperator operator = random.nextBoolean() ? new RandomOperator(simulation, cluster) : null;
    endFaults =
        () -> {
          injector.stop();
          if (operator != null) {
            operator.stop();
          }
        };
    work(random.nextInt(40));
    Backup backup = createBackup();
    work(random.nextInt(40));
    endFaults = () -> {};
    // No backup is reported as complete, so devices retain what any of them lacks.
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
    restore(restored);
    assertThat(readTree(WHOLE_TREE)).isEqualTo(restored.tree);
    assertThat(listVerdicts(Long.MAX_VALUE)).isEqualTo(restored.verdicts);
    simulation.runFor(1000);
    assertThat(
            call(node -> CompletableFuture.completedFuture(node.getTime().getTimeline()))
                .toMessage()
                .getCorrectionsList())
        .containsAll(restored.timeline.toMessage().getCorrectionsList());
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
        case 4 -> transactions.resolve(device.getDevice(), device.getDevice().getRefusals());
        case 5 -> device.restart();
        default -> transactions.transact(device.getDevice(), _ -> {});
      }
      simulation.runFor(random.nextInt(1 << random.nextInt(9)));
    }
  }

  private Backup createBackup() {
    List<BackupPage> pages = new ArrayList<>();
    readSection(ReadBackupPage.newBuilder().setSection(BackupSection.DEVICES), pages);
    // Commits are then in progress at the timestamp, and no read of the tree has waited for them.
    for (SimulatedDevice device : fleet.getDevices()) {
      transactions.transact(device.getDevice(), _ -> {});
      device.startSync(0);
    }
    simulation.runFor(random.nextInt(40));
    long timestamp = call(node -> node.getReadServices().clock().probeAll());
    EpochState state =
        runStep(BackupRequest.newBuilder().setSeal(timestamp)).getFirst().getEpochState();
    long horizon = 0;
    for (BackupSection section : List.of(BackupSection.TREE, BackupSection.TRANSACTIONS)) {
      horizon =
          readSection(
              ReadBackupPage.newBuilder().setSection(section).setTimestamp(timestamp), pages);
      work(3);
    }
    Timeline timeline =
        call(node -> CompletableFuture.completedFuture(node.getTime().getTimeline()));
    // As in a real backup, only the root's shard gives them. A split leaves old copies on others.
    BackupRequest.Builder settings =
        BackupRequest.newBuilder()
            .setReadPage(ReadBackupPage.newBuilder().setSection(BackupSection.SETTINGS));
    addPage(runStep(settings).getFirst(), pages);
    List<Node> tree = readTree(WHOLE_TREE.toBuilder().setTimestamp(timestamp).build());
    return new Backup(
        timestamp, horizon, new Epochs(state), pages, tree, listVerdicts(timestamp), timeline);
  }

  private static void addPage(BackupResponse response, List<BackupPage> pages) {
    assertThat(response.getNextPosition()).isEmpty();
    if (!response.getPage().isEmpty()) {
      pages.add(
          Messages.parse(BackupPage.parser(), Zstd.decompress(response.getPage().toByteArray())));
    }
  }

  /** Returns the highest horizon. Each shard's section fits in one page. */
  private long readSection(ReadBackupPage.Builder request, List<BackupPage> pages) {
    long horizon = 0;
    for (BackupResponse response : runStep(BackupRequest.newBuilder().setReadPage(request))) {
      addPage(response, pages);
      horizon = Math.max(horizon, response.getHorizon());
    }
    return horizon;
  }

  private void restore(Backup backup) {
    EpochOrigin.Builder origin =
        EpochOrigin.newBuilder()
            .setEpoch(random.nextInt(2, Integer.MAX_VALUE))
            .setParentEpoch(backup.epochs.getCurrent())
            .setTimestamp(backup.timestamp);
    runStep(
        BackupRequest.newBuilder()
            .setBeginRestore(backup.epochs.getState().toBuilder().addOrigins(origin)));
    backup.pages.forEach(page -> runStep(BackupRequest.newBuilder().setRestorePage(page)));
    runStep(BackupRequest.newBuilder().setFinishRestore(backup.horizon));
  }

  /** Every transaction has one verdict, which its device knows, and every replica is the tree. */
  private void drainAndCheck(Set<TransactionId> failedIds) {
    fleet.drain(fleet.getDevices());
    fleet.drain(fleet.getDevices());
    List<Verdict> verdicts = listVerdicts(Long.MAX_VALUE);
    assertThat(listEntries())
        .extracting(OutboxEntry::verdict)
        .containsExactlyInAnyOrderElementsOf(verdicts);
    assertThat(verdicts)
        .filteredOn(verdict -> failedIds.contains(verdict.getTransaction()))
        .allMatch(verdict -> verdict.getError().getCode() == ErrorCode.FAILED_BEFORE_RESTORE);
    long digest = ReplicaDigest.hashNodes(readTree(WHOLE_TREE));
    assertThat(fleet.getDevices())
        .allMatch(device -> ReplicaDigest.hashNodes(device.getMonitor().listReplica()) == digest);
  }

  private List<OutboxEntry> listEntries() {
    return stores.stream()
        .flatMap(store -> store.readEntries(0, Integer.MAX_VALUE).stream())
        .toList();
  }

  /** Leaves out the end of each node, which can lie after a backup. */
  private List<Node> readTree(ReadRequest request) {
    List<Node> nodes = new ArrayList<>();
    ReadRequest.Builder next = request.toBuilder();
    // Under faults, a page ends at its deadline however few nodes it has.
    do {
      ReadResponse page = call(node -> node.read(SimulatedCluster.OPERATOR, next.build()));
      page.getNodesList().forEach(node -> nodes.add(node.toBuilder().clearValidTo().build()));
      next.setPageToken(page.getNextPageToken());
    } while (!next.getPageToken().isEmpty());
    return nodes;
  }

  private List<Verdict> listVerdicts(long lastTimestamp) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setMaxRecordCount(10_000).build();
    return call(node -> node.findTransactions(SimulatedCluster.OPERATOR, request))
        .getRecordsList()
        .stream()
        .map(TransactionRecord::getVerdict)
        .filter(verdict -> verdict.getTimestamp() <= lastTimestamp)
        .toList();
  }

  /** Runs {@code action} on all keys. */
  private List<BackupResponse> runStep(BackupRequest.Builder action) {
    List<BackupResponse> responses = new ArrayList<>();
    do {
      BackupRequest request =
          action
              .setFirstKey(responses.isEmpty() ? 0 : responses.getLast().getLastKey() + 1)
              .setLastKey(-1)
              .build();
      responses.add(call(node -> node.runBackupStep(SimulatedCluster.OPERATOR, request)));
    } while (responses.getLast().getLastKey() != -1);
    return responses;
  }

  /**
   * Repeats {@code request} on random nodes, which can fail meanwhile, until one succeeds. Faults
   * can deny a shard its majority for good, so they end after many attempts.
   */
  private <T> T call(Function<NodeCore, CompletableFuture<T>> request) {
    for (int attempt = 0; attempt < 2 * MAX_ATTEMPTS_WITH_FAULTS; attempt++) {
      if (attempt == MAX_ATTEMPTS_WITH_FAULTS) {
        endFaults.run();
      }
      NodeCore node =
          cluster.findNode(cluster.getUrls().get(random.nextInt(cluster.getUrls().size())));
      CompletableFuture<T> reply =
          node == null
              ? CompletableFuture.failedFuture(Futures.createUnavailable("down"))
              : request.apply(node);
      for (int millis = 0; !reply.isDone() && millis < CALL_TIMEOUT_MILLIS; millis += 5) {
        simulation.runFor(5);
      }
      if (reply.state() == Future.State.SUCCESS) {
        return reply.resultNow();
      }
      if (reply.isDone()) {
        NomadtreeException error = Futures.toError(reply.exceptionNow());
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      simulation.runFor(200);
    }
    throw new AssertionError(
        "no node answered after the faults had ended: " + cluster.getReplicas());
  }
}
