package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.retry.Replayer.Failure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.commit.Trials;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the failing operations of a retry with the evaluator, which stores nothing of it. */
final class RetryFailures {
  private static final int MAX_EVALUATION_COUNT = 100;

  /** The guards that fail whatever the author observed. */
  private static final Set<GuardFailure> UNCONDITIONAL_FAILURES =
      Set.of(
          GuardFailure.NODE_ENDED,
          GuardFailure.NODE_MISSING,
          GuardFailure.NAME_TAKEN,
          GuardFailure.CYCLE,
          GuardFailure.WRONG_TYPE,
          GuardFailure.BOUND_BROKEN,
          GuardFailure.PREDICATE_FALSE);

  private RetryFailures() {}

  /**
   * Returns the failures that no consent passes, by the index in {@code retry}. An evaluation ends
   * at a failed guard, so the next one leaves that operation out.
   *
   * @param isBaseRequested whether the caller has chosen the base. The commit then reports the
   *     failures that a change since has caused
   */
  static Map<Integer, Failure> findFailures(
      ClusterAccess cluster, Transaction retry, boolean isBaseRequested) {
    Map<Integer, Failure> failures = new HashMap<>();
    List<Integer> indexes = IntStream.range(0, retry.getOperationsCount()).boxed().toList();
    for (int count = 0; count < MAX_EVALUATION_COUNT; count++) {
      Transaction.Builder remainder = retry.toBuilder().clearOperations();
      indexes.forEach(index -> remainder.addOperations(retry.getOperations(index)));
      Verdict verdict =
          cluster.getUploads().uploadTrial(remainder.build(), /* storesCommit= */ false);
      if (!isConflict(verdict)) {
        break;
      }
      Set<Integer> failedIndexes = new HashSet<>(List.of(indexes.get(verdict.getOperationIndex())));
      verdict.getConflictingIndexesList().stream().map(indexes::get).forEach(failedIndexes::add);
      boolean hasLaterCause =
          verdict.getConflict().getCommitTimestamp() > retry.getBase()
              && !verdict.getConflict().getTransaction().equals(retry.getId());
      if (UNCONDITIONAL_FAILURES.contains(verdict.getGuardFailure())
          && !(isBaseRequested && hasLaterCause)) {
        failures.put(
            indexes.get(verdict.getOperationIndex()),
            new Failure(verdict.getGuardFailure(), describeFailure(verdict)));
      }
      indexes = removeOperations(retry, indexes, failedIndexes);
    }
    return failures;
  }

  /** Returns whether an operation has failed a guard that a listing of conflicts shows. */
  static boolean isConflict(Verdict verdict) {
    GuardFailure guard = verdict.getGuardFailure();
    return UNCONDITIONAL_FAILURES.contains(guard)
        || Trials.OBSERVATION_FAILURES.contains(guard)
        || guard == GuardFailure.SUCCESSOR_CONFLICT;
  }

  /** Also removes the operations that name a node which a removed one was to insert. */
  private static List<Integer> removeOperations(
      Transaction retry, List<Integer> indexes, Set<Integer> failedIndexes) {
    Set<NodeId> missingNodes = new HashSet<>();
    List<Integer> remaining = new ArrayList<>();
    for (int index : indexes) {
      Operation operation = retry.getOperations(index);
      if (!failedIndexes.contains(index)
          && Collections.disjoint(missingNodes, Operations.listNodes(operation))) {
        remaining.add(index);
      } else if (operation.hasInsert()) {
        missingNodes.add(NodeId.ofInserted(retry.getId(), index, operation.getInsert()));
      }
    }
    return remaining;
  }

  static String describeFailure(Verdict verdict) {
    GuardFailure guard = verdict.getGuardFailure();
    ErrorCode code = verdict.getError().getCode();
    if (!verdict.hasError()) {
      return "it fails with " + guard;
    }
    return guard != GuardFailure.GUARD_FAILURE_UNSPECIFIED || code == ErrorCode.GUARD_FALSE_AT_BASE
        ? verdict.getError().getMessage()
        : code + ": " + verdict.getError().getMessage();
  }

  /** Returns for each operation of a retry its index in {@code original}, or -1 for the resolve. */
  static List<Integer> listOriginalIndexes(Transaction original, Set<Integer> skippedIndexes) {
    return IntStream.range(original.hasFirstAttempt() ? 0 : -1, original.getOperationsCount())
        .filter(index -> !skippedIndexes.contains(index))
        .boxed()
        .toList();
  }
}
