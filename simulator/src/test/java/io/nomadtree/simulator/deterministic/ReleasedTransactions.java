package io.nomadtree.simulator.deterministic;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;

/** Gives transactions the form that version 0.1 of the SDKs queued, which observes nothing. */
final class ReleasedTransactions {
  private ReleasedTransactions() {}

  /** Leaves a retry and a {@code mergeWithChildren} as they are, because they have no such form. */
  static Transaction removeObservations(Transaction transaction) {
    if (transaction.hasFirstAttempt()
        || transaction.getOperationsList().stream()
            .anyMatch(operation -> operation.getMerge().getWithChildren())) {
      return transaction;
    }
    Transaction.Builder result = transaction.toBuilder();
    result.getOperationsBuilderList().forEach(ReleasedTransactions::removeObservations);
    return result.build();
  }

  private static void removeObservations(Operation.Builder operation) {
    switch (operation.getKindCase()) {
      case SET -> operation.getSetBuilder().clearObservation();
      case REPOINT -> operation.getRepointBuilder().clearObservation();
      case MOVE -> operation.getMoveBuilder().clearObservedParent();
      case RENAME -> operation.getRenameBuilder().clearObservedName();
      case ADD -> operation.getAddBuilder().clearPredictsFallback();
      case EXPECT -> operation.getExpectBuilder().clearPredictsFallback();
      case EXPECT_CHILDREN -> operation.getExpectChildrenBuilder().clearObservedHash();
      case DELETE ->
          operation.getDeleteBuilder().clearObservedHash().clearObservedNodes().clearCoverage();
      case MERGE -> operation.getMergeBuilder().clearObservedHash().clearObservedNodes();
      case INSERT, ENSURE, MAX, MIN, RESOLVE, KIND_NOT_SET -> {}
    }
  }
}
