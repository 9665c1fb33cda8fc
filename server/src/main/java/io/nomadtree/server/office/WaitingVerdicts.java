package io.nomadtree.server.office;

import io.nomadtree.core.Claims;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.retry.UnchangedRetry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the operations of waiting work that conflict with a successor now. No view shows stamps, so
 * it evaluates retries on the cluster, which stores nothing of them.
 */
final class WaitingVerdicts {
  private static final int MAX_EVALUATION_COUNT = 20;

  private WaitingVerdicts() {}

  /**
   * Returns {@code attempt} with the present {@code conflicting_indexes}, if it is waiting work.
   *
   * @param uploader has the grants of the retry
   */
  static TransactionRecord refreshConflicts(
      ClusterAccess uploader, TransactionRecord attempt, Set<Integer> skippedIndexes) {
    Transaction original = attempt.getTransaction();
    if (!Claims.isWaiting(attempt.getVerdict())) {
      return attempt;
    }
    Set<Integer> conflictingIndexes = new TreeSet<>();
    Set<Integer> omittedIndexes = new HashSet<>(skippedIndexes);
    long homeKey = Resolutions.getFirstAttempt(original).getHomeKey();
    Transaction.Builder envelope =
        Transaction.newBuilder()
            .setBase(uploader.getLatestTimestamp())
            .setEpoch(uploader.getEpoch());
    // An evaluation ends at a failed guard, so the next one leaves that operation out.
    boolean hasOmitted = true;
    for (int count = 0; hasOmitted && count < MAX_EVALUATION_COUNT; count++) {
      envelope.setId(TransactionIds.create(homeKey, uploader.runtime().random().nextLong() | 1));
      UnchangedRetry retry = UnchangedRetry.create(original, omittedIndexes, envelope.clone());
      Verdict verdict =
          uploader.getUploads().uploadTrial(retry.transaction(), /* storesCommit= */ false);
      List<Integer> indexes = retry.originalIndexes();
      verdict
          .getConflictingIndexesList()
          .forEach(index -> conflictingIndexes.add(indexes.get(index)));
      hasOmitted = omittedIndexes.addAll(conflictingIndexes);
      if (Trials.OBSERVATION_FAILURES.contains(verdict.getGuardFailure())) {
        hasOmitted |= omittedIndexes.add(indexes.get(verdict.getOperationIndex()));
      }
    }
    TransactionRecord.Builder refreshed = attempt.toBuilder();
    refreshed
        .getVerdictBuilder()
        .clearConflictingIndexes()
        .addAllConflictingIndexes(conflictingIndexes);
    return refreshed.build();
  }
}
