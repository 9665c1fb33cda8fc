package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Matches the operations of a retry with those of the waiting attempt that it repeats. */
final class RetryOperations {
  private RetryOperations() {}

  /**
   * Returns, for each operation of {@code retry}, the index in {@code waiting} of the operation
   * that it repeats or applies, and -1 for its resolve. Returns null if one has no such source.
   */
  static @Nullable List<Integer> findSourceIndexes(Transaction waiting, Transaction retry) {
    List<Integer> sources = new ArrayList<>(List.of(-1));
    int source = waiting.hasFirstAttempt() ? 1 : 0;
    for (int index = 1; index < retry.getOperationsCount(); index++) {
      Operation effect = removeObservations(retry, index);
      while (source < waiting.getOperationsCount()
          && !removeObservations(waiting, source).equals(effect)) {
        source++;
      }
      if (source >= waiting.getOperationsCount()) {
        return null;
      }
      sources.add(source++);
    }
    return sources;
  }

  /** Returns whether {@code retry} replays all operations of {@code waiting}, and nothing else. */
  static boolean isUnchanged(Transaction waiting, Transaction retry) {
    Transaction expected = createUnchanged(waiting);
    return retry.getRedirectsList().equals(expected.getRedirectsList())
        && listComparableOperations(retry).equals(listComparableOperations(expected));
  }

  /** A resolve observes nothing, so its {@code is_replayed} changes no guard. */
  private static List<Operation> listComparableOperations(Transaction retry) {
    return retry.getOperationsList().stream()
        .map(
            operation ->
                operation.hasResolve()
                    ? operation.toBuilder().clearIsReplayed().build()
                    : operation)
        .toList();
  }

  /** Returns a retry of {@code waiting}, without a base, that replays all its operations. */
  static Transaction createUnchanged(Transaction waiting) {
    TransactionId first = waiting.hasFirstAttempt() ? waiting.getFirstAttempt() : waiting.getId();
    Transaction.Builder retry =
        Transaction.newBuilder()
            .setId(waiting.getId().toBuilder().setNonce(~waiting.getId().getNonce()))
            .setFirstAttempt(first)
            .addAllRedirects(waiting.getRedirectsList());
    retry.addOperationsBuilder().getResolveBuilder().setTransaction(first);
    for (int index = waiting.hasFirstAttempt() ? 1 : 0;
        index < waiting.getOperationsCount();
        index++) {
      Operation operation = waiting.getOperations(index);
      Operation.Builder replayed = operation.toBuilder().setIsReplayed(true);
      if (operation.hasInsert()) {
        replayed
            .getInsertBuilder()
            .setId(ModelOperations.getNodeId(waiting.getId(), index, operation));
      }
      retry.addOperations(replayed);
    }
    return retry.build();
  }

  private static Operation removeObservations(Transaction transaction, int index) {
    Operation operation = transaction.getOperations(index);
    Operation.Builder effect = operation.toBuilder().clearIsReplayed();
    switch (operation.getKindCase()) {
      case INSERT -> {
        if (!ModelOperations.isMalformed(operation)) {
          effect
              .getInsertBuilder()
              .setId(ModelOperations.getNodeId(transaction.getId(), index, operation))
              .clearPlacementKey();
        }
      }
      case SET -> effect.getSetBuilder().clearObservation();
      case REPOINT -> effect.getRepointBuilder().clearObservation();
      case MOVE -> effect.getMoveBuilder().clearObservedParent();
      case RENAME -> effect.getRenameBuilder().clearObservedName();
      case ADD -> effect.getAddBuilder().clearPredictsFallback();
      case EXPECT -> effect.getExpectBuilder().clearPredictsFallback();
      case EXPECT_CHILDREN -> effect.getExpectChildrenBuilder().clearObservedHash();
      case DELETE ->
          effect.getDeleteBuilder().clearObservedHash().clearObservedNodes().clearCoverage();
      case MERGE -> effect.getMergeBuilder().clearObservedHash().clearObservedNodes();
      case ENSURE, MAX, MIN, RESOLVE, KIND_NOT_SET -> {}
    }
    return effect.build();
  }
}
