package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.backup.BaseBackups;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/**
 * One seeded run through several epochs of one archive. In each, devices work while the cluster and
 * the store suffer faults, and shards split. Then the archive is cut off at a random moment, and
 * restored under faults into a cluster of another shape. That must have exactly the tree and the
 * verdicts which the former cluster has at the cut. The checker judges the history of all epochs.
 *
 * <p>{@link #runWithChanges} also empties, rolls back and moves the archive, gives snapshots of all
 * its locations to a {@link RecoveryChecker}, and continues some epochs on a promoted standby.
 */
final class ArchiveScenario {
  private static final int DEVICE_COUNT = 4;
  private static final int RESTORE_COUNT = 3;
  private static final ReadRequest WHOLE_TREE =
      ReadRequest.newBuilder().setPath("/").setMaxNodeCount(100_000).build();

  /** What a cluster has up to a cut. */
  private record History(List<Node> tree, List<Verdict> verdicts, List<Resolution> resolutions) {}

  private final Random random;
  private final RandomTransactions transactions;
  private final RandomRepairs repairs;
  private final RetentionPolicy history;
  private final boolean changesArchive;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private ArchiveRecorder recorder;
  private SimulatedFleet fleet;
  private long clockOffsetMillis;
  private Coverage coverage;
  private int epoch = 1;
  private long firstTimestamp;

  private ArchiveScenario(long seed, boolean changesArchive) {
    this.changesArchive = changesArchive;
    random = new Random(seed);
    transactions = new RandomTransactions(random);
    repairs = new RandomRepairs(random, transactions);
    history =
        random.nextInt(3) > 0
            ? RetentionPolicy.DEFAULT
            : new RetentionPolicy(Duration.ofSeconds(1), Duration.ofDays(1));
  }

  static RunResult run(long seed) {
    return new ArchiveScenario(seed, /* changesArchive= */ false).runEpochs();
  }

  static RunResult runWithChanges(long seed) {
    return new ArchiveScenario(seed, /* changesArchive= */ true).runEpochs();
  }

  private RunResult runEpochs() {
    startCluster(Map.of());
    addDevices();
    for (int i = 0; i < RESTORE_COUNT; i++) {
      workAndRestore();
    }
    return fleet.finishRun();
  }

  /** The cluster awaits a restore unless {@code archive} is empty. */
  private void startCluster(Map<String, ByteString> archive) {
    simulation = SimulatedCluster.createSimulation(random.nextLong());
    recorder = new ArchiveRecorder(simulation, random, archive);
    cluster =
        new SimulatedCluster(
            simulation,
            random.nextBoolean() ? 1 : 3,
            1 + random.nextInt(4),
            history,
            /* isRestoreTarget= */ !archive.isEmpty(),
            recorder::createSettings);
    simulation.getNodes().forEach(node -> node.setClockOffset(clockOffsetMillis));
  }

  private void addDevices() {
    fleet = new SimulatedFleet(simulation, cluster);
    coverage = cluster.getCoverage();
    for (int i = 0; i < DEVICE_COUNT; i++) {
      fleet
          .addDevice(Principal.createAdministrator("rep-" + i), new MemoryStore())
          .getDevice()
          .subscribe("/");
    }
    fleet.getDevices().getFirst().getDevice().transact(transactions::populate);
    fleet.drainAll();
    awaitRound();
    firstTimestamp =
        new ArchiveChecker(simulation, cluster, recorder.getStore())
            .listManifests()
            .getFirst()
            .getTimestamp();
  }

  private void workAndRestore() {
    if (changesArchive && random.nextInt(3) > 0) {
      workWhileArchiveChanges();
    }
    Runnable endFaults = startFaults(/* resizes= */ random.nextBoolean());
    startStoreFaults();
    work(random.nextInt(120));
    Map<String, ByteString> archive = recorder.recordSnapshots().objects();
    ArchiveRecorder formerRecorder = recorder;
    recorder.setDown();
    endFaults.run();

    BackupOperator former = new BackupOperator(simulation, cluster);
    long backupHorizon = readBackupHorizon(former);
    clockOffsetMillis +=
        simulation.getNowMillis()
            + (random.nextInt(4) == 0 ? Duration.ofDays(random.nextInt(-3, 3)).toMillis() : 0);
    if (changesArchive) {
      new RecoveryChecker(random, coverage, former.listVerdicts(Long.MAX_VALUE), clockOffsetMillis)
          .checkSnapshots(formerRecorder, firstTimestamp);
    }
    startCluster(archive);
    Runnable endRestoreFaults = random.nextBoolean() ? startFaults(/* resizes= */ false) : () -> {};
    ArchiveOperator operator =
        new ArchiveOperator(simulation, cluster, recorder.getStore(), endRestoreFaults);
    RestorePlan latest = operator.verifyArchive(Cut.Target.LATEST);
    boolean isPromotion =
        changesArchive && !formerRecorder.hasShortRetention() && random.nextInt(3) == 0;
    long cut =
        isPromotion
            ? latest.cut().timestamp()
            : selectCut(
                former,
                latest,
                backupHorizon,
                !formerRecorder.hasChanged() && countBases(archive) < 2);
    History expected = readHistory(former, cut);
    Cut.Target target =
        cut == latest.cut().timestamp() ? Cut.Target.LATEST : Cut.Target.ofTimestamp(cut);
    fleet.restoreCluster(
        () ->
            isPromotion
                ? followAndPromote(operator, formerRecorder)
                : runTwiceIfInterrupted(
                    operator, () -> operator.restoreArchive(target, /* isTest= */ false)),
        simulation,
        cluster);
    endRestoreFaults.run();
    assertThat(operator.getWarnings()).isEmpty();
    checkHistory(readHistory(new BackupOperator(simulation, cluster), cut), expected);
    awaitRound();
  }

  /** Afterwards the archive is restorable again, so that devices can complete the next restore. */
  private void workWhileArchiveChanges() {
    Runnable endFaults = startFaults(/* resizes= */ random.nextBoolean());
    recorder.recordSnapshots();
    for (int remaining = random.nextInt(3); remaining >= 0; remaining--) {
      startStoreFaults();
      work(random.nextInt(20));
      switch (random.nextInt(3)) {
        case 0 -> {
          count("emptiedArchives");
          recorder.emptyStore();
        }
        case 1 -> {
          count("rolledBackArchives");
          recorder.rollBackStore();
        }
        default -> {
          count("movedArchives");
          recorder.beginMove();
          Set<SimulatedNode> restartedNodes = new HashSet<>();
          while (recorder.restartOutdatedNode(restartedNodes)) {
            work(random.nextInt(10));
          }
        }
      }
      work(random.nextInt(30));
    }
    endFaults.run();
    recorder.getStore().setFailurePercent(0);
    for (int seconds = 0; !recorder.isRestorable(); seconds++) {
      assertThat(seconds).as("seconds until the archive is restorable").isLessThan(180);
      recorder.requestConfirmation(cluster);
      simulation.runFor(1000);
    }
    recorder.recordSnapshots();
  }

  private void startStoreFaults() {
    recorder.getStore().setFailurePercent(random.nextInt(3) * 5);
    recorder.getStore().setMaxDelayMillis(1 << random.nextInt(7));
  }

  /** The standby follows the snapshots since the archive's last change. */
  private EpochOrigin followAndPromote(ArchiveOperator operator, ArchiveRecorder formerRecorder) {
    count("promotedStandbys");
    for (ArchiveRecorder.Snapshot snapshot : formerRecorder.listSnapshotsSinceChange()) {
      ArchiveTestBase.replaceObjects(recorder.getStore(), snapshot.objects());
      operator.interruptAfter(random.nextInt(100));
      try {
        operator.openStandby().advance();
      } catch (ArchiveOperator.InterruptedRestoreException _) {
        count("interruptedStandbySteps");
      }
    }
    return runTwiceIfInterrupted(
        operator,
        () -> {
          var _ = operator.openStandby().promote(/* acceptsLoss= */ false, () -> {});
          operator.interruptAfter(Integer.MAX_VALUE);
          return operator.promoteStandby();
        });
  }

  /** Returns what ends the faults. */
  private Runnable startFaults(boolean resizes) {
    FaultInjector injector =
        new FaultInjector(
            simulation, EnumSet.allOf(FaultInjector.Fault.class), cluster::canLoseDisk);
    RandomOperator operator = resizes ? new RandomOperator(simulation, cluster) : null;
    return () -> {
      injector.stop();
      if (operator != null) {
        operator.stop();
      }
    };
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
      simulation.runFor(random.nextInt(1 << random.nextInt(10)));
      if (changesArchive) {
        recorder.requestConfirmation(cluster);
        if (random.nextInt(16) == 0) {
          recorder.recordSnapshots();
        }
      }
    }
  }

  private long countBases(Map<String, ByteString> archive) {
    return archive.keySet().stream()
        .filter(name -> name.startsWith(ArchiveNames.getEpochDirectory(epoch)))
        .filter(name -> name.endsWith("/" + BaseBackups.getDescriptorName("")))
        .count();
  }

  /**
   * Devices do not retain the work below the backup horizon, so the cut is above that. The archive
   * prunes its log from the second base on, also if a fault has kept the horizon from rising.
   */
  private long selectCut(
      BackupOperator former, RestorePlan latest, long backupHorizon, boolean isUnpruned) {
    boolean hasWholeLog = backupHorizon == 0 && isUnpruned;
    long latestCut = latest.cut().timestamp();
    List<Long> earlierCuts =
        former.listVerdicts(latestCut).stream()
            .map(Verdict::getTimestamp)
            .filter(timestamp -> timestamp > Math.max(firstTimestamp, backupHorizon))
            .filter(timestamp -> hasWholeLog || timestamp >= latest.base().getEndTimestamp())
            .toList();
    count(latest.base().getPageIdsCount() > 0 ? "restoresFromBase" : "restoresFromFounding");
    if (latest.base().getStart().getEpoch() != latest.cut().epoch()) {
      count("restoresAcrossEpochs");
    }
    if (earlierCuts.isEmpty() || random.nextBoolean()) {
      return latestCut;
    }
    count("earlierCuts");
    return earlierCuts.get(random.nextInt(earlierCuts.size()));
  }

  private EpochOrigin runTwiceIfInterrupted(
      ArchiveOperator operator, Supplier<EpochOrigin> command) {
    EpochOrigin origin;
    try {
      operator.interruptAfter(random.nextInt(100));
      origin = command.get();
    } catch (ArchiveOperator.InterruptedRestoreException e) {
      count("interruptedRestores");
      operator.interruptAfter(Integer.MAX_VALUE);
      origin = command.get();
    }
    epoch = origin.getEpoch();
    firstTimestamp = origin.getFirstTimestamp();
    return origin;
  }

  /** An epoch without a round has no cut. */
  private void awaitRound() {
    String directory = ArchiveNames.getManifestDirectory(epoch);
    simulation.runUntil(
        "a round",
        120_000,
        () ->
            !recorder
                .getStore()
                .getObjects()
                .subMap(directory, directory + Character.MAX_VALUE)
                .isEmpty());
  }

  private static long readBackupHorizon(BackupOperator operator) {
    BackupRequest request =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setReadState(true)
            .build();
    return operator
        .call(node -> node.runBackupStep(SimulatedCluster.OPERATOR, request))
        .getEpochState()
        .getBackupHorizon();
  }

  /** Returns an empty list if the short retention has passed {@code cut}. */
  private List<Node> readTree(BackupOperator operator, long cut) {
    try {
      return operator.readTree(WHOLE_TREE.toBuilder().setTimestamp(cut).build());
    } catch (NomadtreeException e) {
      assertThat(history).as(e.getMessage()).isNotEqualTo(RetentionPolicy.DEFAULT);
      count("prunedCuts");
      return List.of();
    }
  }

  private History readHistory(BackupOperator operator, long cut) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setMaxRecordCount(10_000).build();
    return new History(
        readTree(operator, cut),
        operator.listVerdicts(cut),
        operator
            .call(node -> node.findTransactions(SimulatedCluster.OPERATOR, request))
            .getRecordsList()
            .stream()
            .map(TransactionRecord::getResolution)
            .filter(
                resolution ->
                    resolution.hasResolvedBy()
                        && resolution.getResolvedBy().getCommitTimestamp() <= cut)
            .toList());
  }

  /** The former cluster can have undone a dismissal after the cut. */
  private static void checkHistory(History restored, History former) {
    assertThat(restored.verdicts).isEqualTo(former.verdicts);
    assertThat(restored.tree).isNotEmpty();
    if (!former.tree.isEmpty()) {
      assertThat(restored.tree).isEqualTo(former.tree);
    }
    assertThat(restored.resolutions).containsAll(former.resolutions);
    assertThat(restored.resolutions)
        .allMatch(
            resolution -> resolution.getDismissed() || former.resolutions.contains(resolution));
  }

  private void count(String event) {
    coverage.count(event);
  }
}
