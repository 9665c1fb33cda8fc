package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.PREDICATE_FALSE;
import static io.nomadtree.protocol.GuardFailure.WRONG_TYPE;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the history of a real cluster, and then copies of it with one event changed. */
@Tag("slow")
class RecordedHistoryTest {
  private static List<HistoryEvent> events;

  @BeforeAll
  static void recordHistory(@TempDir Path directory) throws IOException {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withNodeCount(1).withReplicaCount(1).withShardCount(3);
    try (LocalCluster cluster = LocalCluster.start(directory, options)) {
      events =
          new RandomWorkload(
                  /* seed= */ 1,
                  principal ->
                      ClientOptions.of(
                          cluster.getUrls(),
                          cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1))))
              .run(/* stepCount= */ 300);
    }
  }

  @Test
  void acceptsRecordedHistory() {
    CheckResult result = HistoryChecker.check(events);
    assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
    for (String key :
        List.of(
            "commits",
            "refusals",
            "dependentVerdicts",
            "invalidVerdicts",
            "replicas",
            "snapshotReads",
            "downloadedNodes",
            "finalSnapshotsOfWholeTree")) {
      assertThat(result.counts().get(key)).as(key).isPositive();
    }
  }

  @Test
  void reportsEachCommitAtOrBelowItsBase() {
    assertReportsEachChangedVerdict(
        Promise.EXACTLY_ONCE,
        verdict -> verdict.getStatus() == VerdictStatus.COMMITTED,
        verdict -> verdict.setTimestamp(findBase(verdict.getTransaction())));
  }

  @Test
  void reportsEachConflictThatCommits() {
    Set<GuardFailure> alwaysRefused = Set.of(NAME_TAKEN, WRONG_TYPE, BOUND_BROKEN, PREDICATE_FALSE);
    assertReportsEachChangedVerdict(
        Promise.SERIALIZABLE,
        verdict -> alwaysRefused.contains(verdict.getGuardFailure()),
        verdict -> verdict.setStatus(VerdictStatus.COMMITTED));
  }

  @Test
  void reportsEachRefusedCommit() {
    assertReportsEachChangedVerdict(
        Promise.JUSTIFIED_REFUSAL,
        verdict -> verdict.getStatus() == VerdictStatus.COMMITTED,
        verdict -> verdict.setStatus(VerdictStatus.REFUSED));
  }

  @Test
  void reportsEachConflictWithWrongTimestamp() {
    assertReportsEachChangedVerdict(
        Promise.JUSTIFIED_REFUSAL,
        Verdict::hasConflict,
        verdict -> verdict.getConflictBuilder().setCommitTimestamp(verdict.getTimestamp()));
  }

  @Test
  void reportsEachSyncThatKeepsStaleReplica() {
    Map<String, ReplicaEvent> previousReplicas = new HashMap<>();
    List<CheckResult> results = new ArrayList<>();
    for (int i = 0; i < events.size(); i++) {
      HistoryEvent event = events.get(i);
      ReplicaEvent previous =
          event.hasReplica() ? previousReplicas.put(event.getDevice(), event.getReplica()) : null;
      if (previous != null
          && previous.getScopeList().equals(event.getReplica().getScopeList())
          && previous.getDigest() != event.getReplica().getDigest()) {
        results.add(checkWithEvent(i, event.toBuilder().setReplica(previous)));
      }
    }
    assertAllViolate(results, Promise.WATERMARK);
  }

  @Test
  void reportsEachNodeThatFinalReplicaLost() {
    List<CheckResult> results = new ArrayList<>();
    for (int i = 0; i < events.getLast().getReplica().getNodesCount(); i++) {
      ReplicaEvent.Builder replica = events.getLast().getReplica().toBuilder().removeNodes(i);
      replica.setDigest(ReplicaDigest.hashNodes(replica.getNodesList()));
      results.add(
          checkWithEvent(events.size() - 1, events.getLast().toBuilder().setReplica(replica)));
    }
    assertAllViolate(results, Promise.DURABLE_ORDER);
  }

  private static void assertReportsEachChangedVerdict(
      Promise promise, Predicate<Verdict> isSelected, Consumer<Verdict.Builder> change) {
    List<CheckResult> results = new ArrayList<>();
    for (int eventIndex = 0; eventIndex < events.size(); eventIndex++) {
      VerdictBatch batch = events.get(eventIndex).getVerdicts();
      for (int i = 0; i < batch.getVerdictsCount(); i++) {
        if (isSelected.test(batch.getVerdicts(i))) {
          HistoryEvent.Builder event = events.get(eventIndex).toBuilder();
          change.accept(event.getVerdictsBuilder().getVerdictsBuilder(i));
          results.add(checkWithEvent(eventIndex, event));
        }
      }
    }
    assertAllViolate(results, promise);
  }

  private static long findBase(TransactionId id) {
    return events.stream()
        .flatMap(event -> event.getUpload().getTransactionsList().stream())
        .filter(sent -> sent.getId().equals(id))
        .map(sent -> new TransactionEntry(id, sent.getContent()).decodeContent().getBase())
        .findFirst()
        .orElseThrow();
  }

  private static CheckResult checkWithEvent(int index, HistoryEvent.Builder event) {
    List<HistoryEvent> changed = new ArrayList<>(events);
    changed.set(index, event.build());
    return HistoryChecker.check(changed);
  }

  private static void assertAllViolate(List<CheckResult> results, Promise promise) {
    assertThat(results)
        .isNotEmpty()
        .allSatisfy(
            result ->
                assertThat(result.violationCounts().get(promise))
                    .as(result.formatSummary())
                    .isPositive());
  }
}
