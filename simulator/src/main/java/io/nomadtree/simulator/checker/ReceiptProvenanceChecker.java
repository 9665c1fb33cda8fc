package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Verdict;
import java.util.List;

/** Checks that the receipt of work from before a restore has only what that work is entitled to. */
record ReceiptProvenanceChecker(HistoryIndex history, Findings findings) {

  void checkReceipt(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Receipt receipt = entry.getReceipt();
    if (receipt == null) {
      checkPresentedBases(entry);
      checkPendingBase(chain);
      checkWaiting(chain);
      Receipt pending = entry.getVerdict().getReceipt();
      if (pending.getPinnedBase() != 0 && !hasPinnedBase(pending, entry)) {
        report(entry, "has a receipt whose pinned_base is the base of no attempt of its work");
      }
    } else if (receipt.getSignature().isEmpty()) {
      Receipt.Builder position =
          Receipt.newBuilder().setEpoch(receipt.getEpoch()).setTimestamp(receipt.getTimestamp());
      if (!receipt.toBuilder().clearOrigins().build().equals(position.build())) {
        report(entry, "has an unsigned receipt with more than an epoch and a timestamp");
      }
    } else if (!history.getIssuedReceipts().isIssuedFor(receipt, entry)) {
      report(entry, "has a signed receipt that no commit of the same work and subject got");
    }
  }

  /** A pending base exempts a retry from the check of its pins, and makes it a successor. */
  private void checkPresentedBases(TransactionEntry entry) {
    for (Receipt presented : entry.listPresentedReceipts()) {
      long base = presented.getPendingBase();
      if (base != 0 && !history.getIssuedReceipts().hasIssuedPendingBase(base, entry)) {
        report(entry, "presents pending_base " + base + ", which no attempt of its work got");
      }
    }
  }

  /** A receipt causes automatic retries of failed work, and makes later edits depend on it. */
  private void checkWaiting(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Verdict verdict = entry.getVerdict();
    ErrorCode code = verdict.getError().getCode();
    if (entry.isCommitted() || code == ErrorCode.PARTLY_LOST) {
      return;
    }
    boolean isDependent = chain.hasWaitingPredecessor(verdict.getDependsOn()::equals);
    boolean canWait =
        isDependent
            || chain.isFromOtherEpoch()
            || (chain.getTransaction().hasFirstAttempt()
                && entry.hasPresentedReceipt()
                && history.getEpochs().hasRestore())
            || code == ErrorCode.BASE_LOST
            || code == ErrorCode.FAILED_BEFORE_RESTORE
            || (code == ErrorCode.HISTORY_PRUNED && chain.hasWaitingPredecessor(_ -> true));
    if (isDependent && !verdict.hasReceipt()) {
      report(entry, "depends on waiting work, but has no receipt");
    } else if (!canWait && verdict.hasReceipt()) {
      report(entry, "has a receipt, but no restore caused its failure");
    }
  }

  /** Without this base in the receipt, a resend could overwrite the retry that had seen it. */
  private void checkPendingBase(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Verdict verdict = entry.getVerdict();
    List<Receipt> presented = entry.listPresentedReceipts();
    long actualBase = verdict.getReceipt().getPendingBase();
    boolean needsReceipt =
        (verdict.getError().getCode() == ErrorCode.BASE_LOST && !verdict.hasDependsOn())
            || (!entry.isCommitted()
                && presented.stream().allMatch(receipt -> receipt.getPendingBase() != 0));
    if (presented.isEmpty() || (actualBase == 0 && !needsReceipt)) {
      return;
    }
    long ownBase = chain.isFromOtherEpoch() ? chain.getTransaction().getBase() : 0;
    // A receipt with a pinned base describes the first attempt, also after a further restore.
    List<Long> expectedBases =
        presented.stream()
            .map(
                receipt ->
                    Math.max(hasPinnedBase(receipt, entry) ? 0 : ownBase, receipt.getPendingBase()))
            .toList();
    if (!expectedBases.contains(actualBase)) {
      report(
          entry, "has a receipt with pending_base " + actualBase + "; expected " + expectedBases);
    } else if (verdict.getReceipt().getPinnedBase() == 0
        && presented.stream().allMatch(receipt -> hasPinnedBase(receipt, entry))) {
      report(entry, "has a receipt without the pinned_base that it presented");
    }
  }

  private boolean hasPinnedBase(Receipt receipt, TransactionEntry entry) {
    return history.getIssuedReceipts().provesPinnedBase(receipt, entry);
  }

  private void report(TransactionEntry entry, String message) {
    findings.report(Promise.DURABLE_ORDER, entry + " " + message);
  }
}
