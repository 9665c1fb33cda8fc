package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.HistoryEvent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Changes one verdict of a passing history, in all of its copies. The checker must reject that. */
class VerdictMutationTest {
  private static final int SEED_COUNT = 10;
  private static final ByteString ROOT = NodeId.ROOT.toBytes();

  private record Mutation(Predicate<Verdict> isApplicable, Consumer<Verdict.Builder> change) {}

  private final Map<String, Mutation> mutations = new LinkedHashMap<>();
  private final Map<String, Integer> countsByMutation = new ConcurrentHashMap<>();
  private final Queue<String> acceptedMutations = new ConcurrentLinkedQueue<>();

  @Test
  void rejectsEachMutatedVerdict() {
    addCommitMutations();
    addFailureMutations();
    addConflictMutations();
    Seeds.runEach(SEED_COUNT, this::mutateHistory);
    System.out.println("Mutations: " + countsByMutation);
    assertThat(acceptedMutations).isEmpty();
    assertThat(countsByMutation).containsOnlyKeys(mutations.keySet());
  }

  private void addCommitMutations() {
    for (ErrorCode code :
        List.of(ErrorCode.GUARD_FALSE_AT_BASE, ErrorCode.BASE_LOST, ErrorCode.NOT_FOUND)) {
      addMutation(
          "commit to " + code,
          VerdictMutationTest::isCommitted,
          verdict ->
              clearOutcome(verdict)
                  .setStatus(VerdictStatus.INVALID)
                  .getErrorBuilder()
                  .setCode(code));
    }
    addMutation(
        "add fallback",
        verdict -> isCommitted(verdict) && !verdict.getFallbackIndexesList().contains(0),
        verdict -> verdict.addFallbackIndexes(0));
    addMutation(
        "remove fallbacks",
        verdict -> verdict.getFallbackIndexesCount() > 0,
        Verdict.Builder::clearFallbackIndexes);
    addMutation(
        "remove redirect",
        verdict -> verdict.getRedirectsCount() > 0,
        verdict -> verdict.removeRedirects(0));
    addMutation(
        "reverse redirect",
        verdict -> verdict.getRedirectsCount() > 0,
        verdict -> verdict.getRedirectsBuilder(0).setTo(verdict.getRedirects(0).getFrom()));
  }

  private void addFailureMutations() {
    addMutation(
        "failure to commit",
        verdict -> !isCommitted(verdict),
        verdict -> clearOutcome(verdict).setStatus(VerdictStatus.COMMITTED));
    addMutation(
        "next operation",
        VerdictMutationTest::hasFailedGuard,
        verdict -> verdict.setOperationIndex(verdict.getOperationIndex() + 1));
    addMutation(
        "other guard",
        verdict -> hasFailedGuard(verdict) && verdict.getGuardFailure() != GuardFailure.CYCLE,
        verdict -> verdict.setGuardFailure(GuardFailure.CYCLE));
    addMutation("remove dependsOn", Verdict::hasDependsOn, Verdict.Builder::clearDependsOn);
    // The contract gives waiting work no effective base.
    addMutation(
        "remove effective base",
        verdict -> verdict.hasEffectiveBase() && !verdict.hasClaim(),
        Verdict.Builder::clearEffectiveBase);
    addMutation(
        "raise effective base",
        verdict -> !isCommitted(verdict) && !verdict.hasClaim(),
        verdict -> verdict.setEffectiveBase(verdict.getEffectiveBase() + 1));
  }

  private void addConflictMutations() {
    addMutation(
        "refusal to invalid",
        Verdict::hasConflict,
        verdict ->
            verdict
                .clearConflict()
                .setStatus(VerdictStatus.INVALID)
                .getErrorBuilder()
                .setCode(ErrorCode.GUARD_FALSE_AT_BASE));
    addMutation(
        "conflict index",
        Verdict::hasConflict,
        verdict -> verdict.getConflictBuilder().setOperationIndex(1000));
    addMutation(
        "conflict author",
        Verdict::hasConflict,
        verdict -> verdict.getConflictBuilder().setAuthor("nobody"));
    addMutation(
        "conflict kind",
        Verdict::hasConflict,
        verdict -> verdict.getConflictBuilder().setKind(OperationKind.EXPECT_CHILDREN));
    addMutation(
        "conflict node",
        verdict -> verdict.hasConflict() && !verdict.getConflict().getNode().equals(ROOT),
        verdict -> verdict.getConflictBuilder().setNode(ROOT));
  }

  private void addMutation(
      String name, Predicate<Verdict> isApplicable, Consumer<Verdict.Builder> change) {
    mutations.put(name, new Mutation(isApplicable, change));
  }

  private void mutateHistory(long seed) {
    List<HistoryEvent> events = ConflictScenario.run(seed).events();
    CheckResult original = HistoryChecker.check(events);
    assertThat(original.isPassed()).as(original.formatSummary()).isTrue();
    Random random = new Random(seed);
    mutations.forEach(
        (name, mutation) -> {
          List<Verdict> candidates =
              events.stream()
                  .flatMap(event -> event.getVerdicts().getVerdictsList().stream())
                  .filter(mutation.isApplicable())
                  .toList();
          if (candidates.isEmpty()) {
            return;
          }
          Verdict target = candidates.get(random.nextInt(candidates.size()));
          countsByMutation.merge(name, 1, Integer::sum);
          CheckResult result = HistoryChecker.check(replaceVerdict(events, target, mutation));
          // A restore can lose a verdict, which leaves later differences in its epoch unconfirmed.
          if (result.isPassed() && result.unconfirmedCount() == 0) {
            acceptedMutations.add("seed %d, %s: %s".formatted(seed, name, target));
          }
        });
  }

  private static List<HistoryEvent> replaceVerdict(
      List<HistoryEvent> events, Verdict target, Mutation mutation) {
    List<HistoryEvent> result = new ArrayList<>();
    for (HistoryEvent event : events) {
      HistoryEvent.Builder copy = event.toBuilder();
      if (event.hasVerdicts()) {
        copy.getVerdictsBuilder().getVerdictsBuilderList().stream()
            .filter(verdict -> verdict.getTransaction().equals(target.getTransaction()))
            .filter(verdict -> verdict.getEpoch() == target.getEpoch())
            .forEach(mutation.change());
      }
      result.add(copy.build());
    }
    return result;
  }

  private static Verdict.Builder clearOutcome(Verdict.Builder verdict) {
    Verdict original = verdict.build();
    return verdict
        .clear()
        .setTransaction(original.getTransaction())
        .setTimestamp(original.getTimestamp())
        .setEpoch(original.getEpoch());
  }

  private static boolean isCommitted(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED;
  }

  private static boolean hasFailedGuard(Verdict verdict) {
    return verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED;
  }
}
