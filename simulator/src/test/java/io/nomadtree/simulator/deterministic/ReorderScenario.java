package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Devices commit conflicting work of every kind, with recurring values, partial scopes and retries
 * by others. Up to three restores lose it, and they sync in a random order. The tree must become
 * what it was, unless acknowledged work is in the inbox or a verdict reports a new fallback.
 *
 * <p>{@link #runWithRules} adds rules, and reps whose partial grants change.
 */
final class ReorderScenario {
  private static final ReadRequest WHOLE_TREE =
      ReadRequest.newBuilder().setPath("/").setMaxNodeCount(100_000).build();

  private final Random random;
  private final RandomTransactions transactions;
  private final RandomRepairs repairs;

  /** Null if there are no rules, and all devices are administrators. */
  private final RandomRules rules;

  private final SimulatedFleet fleet;
  private final List<SimulatedDevice> devices;
  private Simulation simulation;
  private SimulatedCluster cluster;

  private ReorderScenario(long seed, boolean hasRules) {
    random = new Random(new Simulation(seed).getRandom().nextLong());
    transactions = new RandomTransactions(random);
    repairs = new RandomRepairs(random, transactions);
    rules = hasRules ? new RandomRules(random, transactions) : null;
    startCluster(/* isRestoreTarget= */ false);
    fleet = new SimulatedFleet(simulation, cluster);
    devices = fleet.getDevices();
    for (int i = 2 + random.nextInt(3); i > 0; i--) {
      Subscription.Builder scope = Subscription.newBuilder().setPath("/");
      if (!devices.isEmpty() && random.nextInt(3) == 0) {
        scope.setDepth(1 + random.nextInt(2));
      }
      Principal principal =
          hasRules && !devices.isEmpty() && random.nextInt(4) > 0
              ? rules.createPrincipal("rep" + i)
              : Principal.createAdministrator("rep" + i);
      fleet.addDevice(principal, new MemoryStore()).getDevice().subscribe(List.of(scope.build()));
    }
  }

  static RunResult run(long seed) {
    return new ReorderScenario(seed, /* hasRules= */ false).runRestores();
  }

  static RunResult runWithRules(long seed) {
    return new ReorderScenario(seed, /* hasRules= */ true).runRestores();
  }

  private RunResult runRestores() {
    TransactionId populateId = devices.getFirst().getDevice().transact(transactions::populate).id();
    fleet.drainAll();
    String installedRules = "";
    if (rules != null) {
      Verdict commit = devices.getFirst().getDevice().findVerdict(populateId);
      installedRules = rules.createRules();
      RuleOperator.installRules(simulation, cluster, 1, commit, installedRules);
      devices.forEach(
          device -> device.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED));
    }
    commitWork();
    BackupOperator.Backup backup = new BackupOperator(simulation, cluster).createBackup();
    commitWork();
    fleet.drainAll();
    List<Node> expectedTree = readTree();
    Map<TransactionId, Verdict> expectedCommits = findCommits();
    for (int count = 1 + random.nextInt(2) * random.nextInt(1, 3); count > 0; count--) {
      restoreBackup(backup);
      if (count > 1 && random.nextBoolean()) {
        backup = new BackupOperator(simulation, cluster).createBackup();
      }
    }

    RunResult result = fleet.finishRun();
    Map<TransactionId, Verdict> commits = findCommits();
    assertThat(commits.keySet()).isSubsetOf(expectedCommits.keySet());
    List<TransactionRecord> inbox =
        findRecords(FindTransactionsRequest.newBuilder().setUnresolvedOnly(true)).stream()
            .filter(entry -> expectedCommits.containsKey(entry.getTransaction().getId()))
            .toList();
    assertThat(commits.size() + inbox.size())
        .as(
            () ->
                "acknowledged work that is committed or in the inbox\n"
                    + HistoryPrinter.formatHistory(result.events()))
        .isEqualTo(expectedCommits.size());
    if (!inbox.isEmpty()) {
      result.counts().put("seedsInInbox", 1L);
      Verdict failure = findFirstFailure(inbox);
      Enum<?> cause =
          failure.getGuardFailureValue() == 0
              ? failure.getError().getCode()
              : failure.getGuardFailure();
      result.counts().put("seedsInInboxFor" + cause, 1L);
    } else if (commits.values().stream()
        .anyMatch(commit -> commit.getNewFallbackIndexesCount() > 0)) {
      result.counts().put("seedsWithNewFallback", 1L);
    } else {
      List<Node> tree = readTree();
      assertThat(tree)
          .withFailMessage(
              () ->
                  "silent difference\n"
                      + HistoryPrinter.formatDifference(result.events(), expectedTree, tree))
          .containsExactlyInAnyOrderElementsOf(expectedTree);
      result.counts().put("seedsRebuilt", 1L);
    }
    if (rules != null) {
      RandomRules.assertBoundHolds(installedRules, readTree());
    }
    return result;
  }

  private void startCluster(boolean isRestoreTarget) {
    simulation = new Simulation(random.nextLong());
    cluster =
        new SimulatedCluster(
            simulation, 1, 1 + random.nextInt(2), RetentionPolicy.DEFAULT, isRestoreTarget);
  }

  private void commitWork() {
    for (int step = 3 + random.nextInt(rules == null ? 15 : 40); step > 0; step--) {
      SimulatedDevice device = pickDevice();
      if (random.nextInt(3) > 0) {
        fleet.drain(List.of(device));
      }
      if (random.nextInt(6) == 0) {
        repairs.resolveRefusal(device, pickDevice());
      } else if (rules != null && random.nextInt(3) == 0) {
        rules.runStep(device);
      } else {
        transactions.transact(device.getDevice());
      }
      if (random.nextInt(3) > 0) {
        fleet.drain(List.of(device));
      }
    }
  }

  private void restoreBackup(BackupOperator.Backup backup) {
    startCluster(/* isRestoreTarget= */ true);
    fleet.restoreBackup(backup, simulation, cluster);
    for (int step = random.nextInt(8); step > 0; step--) {
      fleet.drain(List.of(pickDevice()));
      // Up to 4 s, in which the server can retry waiting work.
      simulation.runFor(random.nextInt(1 << random.nextInt(13)));
    }
  }

  /** The work that had committed first can be what the rest waits for. */
  private static Verdict findFirstFailure(List<TransactionRecord> inbox) {
    return inbox.stream()
        .map(entry -> Resolutions.getLatestAttempt(entry).getVerdict())
        .min(Comparator.comparingLong(verdict -> verdict.getStamp().getOrigin()))
        .orElseThrow();
  }

  /** Returns the verdicts by first attempt, and fails if any work has committed twice. */
  private Map<TransactionId, Verdict> findCommits() {
    return findRecords(FindTransactionsRequest.newBuilder()).stream()
        .filter(record -> record.getVerdict().getStatus() == VerdictStatus.COMMITTED)
        .filter(record -> !Resolutions.isDismissal(record.getTransaction()))
        .collect(
            Collectors.toMap(
                record -> Resolutions.getFirstAttempt(record.getTransaction()),
                TransactionRecord::getVerdict));
  }

  private List<TransactionRecord> findRecords(FindTransactionsRequest.Builder request) {
    return cluster
        .call(
            (node, operator) ->
                node.findTransactions(operator, request.setMaxRecordCount(10_000).build()))
        .getRecordsList();
  }

  /** Leaves out the timestamps and the order of the fields, which the resends change. */
  private List<Node> readTree() {
    return new BackupOperator(simulation, cluster)
        .readTree(WHOLE_TREE).stream()
            .map(
                node ->
                    node.toBuilder()
                        .clearValidFrom()
                        .clearFields()
                        .addAllFields(
                            node.getFieldsList().stream()
                                .sorted(Comparator.comparing(Field::getName))
                                .toList())
                        .build())
            .toList();
  }

  private SimulatedDevice pickDevice() {
    return devices.get(random.nextInt(devices.size()));
  }
}
