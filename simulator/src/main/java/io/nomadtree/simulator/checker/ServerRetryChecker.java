package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;

/** Checks that the server retries the waiting work that the contract gives it, and no other. */
record ServerRetryChecker(
    HistoryIndex history, ModelTree tree, VerdictChecker verdicts, Findings findings) {
  /** Gives a retry of the server the tokens of its waiting attempt, and checks that it was due. */
  void checkRetry(TransactionEntry entry, Transaction transaction) {
    TransactionEntry waiting =
        RecoveryClassifier.findWaitingAttempt(history, transaction.getFirstAttempt());
    if (waiting != null) {
      copySenders(waiting, entry);
    }
    if (waiting == null
        || !isRetriedIn(waiting.getVerdict(), entry.getVerdict().getEpoch())
        || !RetryOperations.isUnchanged(waiting.decodeContent(), transaction)) {
      findings.reportAt(
          entry.getTimestamp(),
          Promise.EXACTLY_ONCE,
          entry + " is no unchanged retry of work that waits for the server");
    }
  }

  /** Reports {@code entry} if it still waits for the server, and would commit on the final tree. */
  void checkStillWaiting(TransactionEntry entry, long lastTimestamp) {
    Verdict verdict = entry.getVerdict();
    TransactionId first = entry.getFirstAttempt().getId();
    if (history.isInherited(entry)
        || !isRetriedIn(verdict, verdict.getEpoch())
        || history.listAttempts(first).stream()
            .anyMatch(attempt -> attempt.getVerdict().getConflictingIndexesCount() > 0)
        || !entry.equals(RecoveryClassifier.findWaitingAttempt(history, first))) {
      return;
    }
    Transaction content =
        RetryOperations.createUnchanged(entry.decodeContent()).toBuilder()
            .setBase(entry.getBase())
            .setEpoch(verdict.getEpoch())
            .build();
    TransactionEntry retry = new TransactionEntry(content.getId(), content.toByteString());
    retry.markAsServerRetry(
        Verdict.newBuilder().setEpoch(verdict.getEpoch()).setTimestamp(lastTimestamp + 1).build());
    retry.setFirstAttempt(entry.getFirstAttempt());
    copySenders(entry, retry);
    ExpectedVerdict expected = verdicts.predictVerdict(new Chain(tree, history, retry, content));
    if (expected.getExpected().verdict().getStatus() == VerdictStatus.COMMITTED
        && expected.getAlternatives().isEmpty()) {
      findings.reportAt(
          lastTimestamp + 1,
          Promise.JUSTIFIED_REFUSAL,
          entry + " still waits, although a retry by the server would commit");
    }
  }

  private static boolean isRetriedIn(Verdict failure, int epoch) {
    return failure.getError().getCode() == ErrorCode.BASE_LOST
        && failure.getEpoch() == epoch
        && failure.getGuardFailure() != GuardFailure.ALREADY_RESOLVED
        && failure.getGuardFailure() != GuardFailure.SUCCESSOR_CONFLICT;
  }

  private static void copySenders(TransactionEntry waiting, TransactionEntry retry) {
    waiting.getSenders().forEach(sender -> retry.addSend(sender, Long.MIN_VALUE));
  }
}
