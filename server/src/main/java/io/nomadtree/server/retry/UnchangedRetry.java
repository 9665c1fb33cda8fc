package io.nomadtree.server.retry;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A retry that replays the operations of an attempt as they are. It needs no view, because only the
 * evaluation can judge recovered work.
 *
 * @param originalIndexes for each operation of {@code transaction}, its index in the attempt, or -1
 *     for the added resolve
 */
public record UnchangedRetry(Transaction transaction, List<Integer> originalIndexes) {
  /**
   * Creates the retry of {@code attempt}, without the operations at {@code skippedIndexes}.
   *
   * @param envelope has the retry's ID, base and epoch
   */
  public static UnchangedRetry create(
      Transaction attempt, Set<Integer> skippedIndexes, Transaction.Builder envelope) {
    TransactionId firstAttempt = Resolutions.getFirstAttempt(attempt);
    envelope
        .setFirstAttempt(firstAttempt)
        .setMetadata(attempt.getMetadata().toBuilder().clearRequestHash())
        .addAllRedirects(attempt.getRedirectsList());
    List<Integer> originalIndexes = new ArrayList<>();
    if (!attempt.hasFirstAttempt()) {
      envelope.addOperations(Resolutions.createResolve(firstAttempt, false));
      originalIndexes.add(-1);
    }
    for (int index = 0; index < attempt.getOperationsCount(); index++) {
      if (!skippedIndexes.contains(index)) {
        envelope.addOperations(replayOperation(attempt, index));
        originalIndexes.add(index);
      }
    }
    return new UnchangedRetry(envelope.build(), originalIndexes);
  }

  private static Operation replayOperation(Transaction attempt, int index) {
    Operation original = attempt.getOperations(index);
    if (original.hasResolve() && attempt.hasFirstAttempt()) {
      // Its flag tells an earlier attempt from an amendment. See Resolutions.getOldestAttempt.
      return original;
    }
    Operation.Builder replayed = original.toBuilder().setIsReplayed(true);
    if (original.hasInsert()) {
      replayed
          .getInsertBuilder()
          .setId(NodeId.ofInserted(attempt.getId(), index, original.getInsert()).toBytes());
    }
    return replayed.build();
  }
}
