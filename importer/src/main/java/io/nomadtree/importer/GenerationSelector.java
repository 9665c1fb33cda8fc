package io.nomadtree.importer;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Selects the generation from which the IDs of a part derive. It starts at the target's creation
 * count. A forced rejoin can lower that count while other shards keep rows of a later generation.
 *
 * @param store has the plan of the generation that is being checked
 * @param transactionIds maps a generation to the IDs of its batches, by batch index
 * @param validFrom the timestamp of the target's last creation
 */
record GenerationSelector(
    EarlierRuns earlierRuns,
    PlanStore store,
    LongFunction<List<TransactionId>> transactionIds,
    long validFrom) {
  private static final int MAX_LOST_CREATION_COUNT = 3;

  /** Returns {@code planned} if its plan is usable, or else the next generation to check. */
  long selectGeneration(long planned) {
    List<TransactionId> ids = transactionIds.apply(planned);
    boolean hasEndedRows = false;
    for (int batchIndex = 0; batchIndex < ids.size(); batchIndex++) {
      Verdict verdict = earlierRuns.findVerdict(ids.get(batchIndex));
      if (verdict != null) {
        // The verdict of a recovery is later than the commit that it replaces.
        ErrorCode code = verdict.getError().getCode();
        boolean isFromRecovery = code == ErrorCode.PARTLY_LOST || code == ErrorCode.BASE_LOST;
        if ((verdict.getTimestamp() > validFrom && !isFromRecovery)
            || hasSurvivingEffects(batchIndex)) {
          return planned;
        }
        hasEndedRows |= code != ErrorCode.BASE_LOST;
      }
    }
    if (hasEndedRows) {
      return planned + 1;
    }
    for (long later = planned + 1; later <= planned + MAX_LOST_CREATION_COUNT; later++) {
      if (transactionIds.apply(later).stream()
          .anyMatch(id -> earlierRuns.findVerdict(id) != null)) {
        return later;
      }
    }
    return planned;
  }

  private boolean hasSurvivingEffects(int batchIndex) {
    Transaction retry = Uploader.createRetry(store.loadTransaction(batchIndex), 0);
    return new BatchCompletion(earlierRuns.server(), retry).hasSurvivingEffects();
  }
}
