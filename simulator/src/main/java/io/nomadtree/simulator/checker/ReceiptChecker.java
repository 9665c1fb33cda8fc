package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.util.List;

/**
 * Checks the receipt in each verdict, and determines the one that its transaction was judged with.
 */
record ReceiptChecker(Epochs epochs, Findings findings) {

  /**
   * Copies of a store can present different receipts. The verdict repeats that of the first upload.
   */
  void checkReceipt(TransactionEntry entry, Transaction transaction) {
    Verdict verdict = entry.getVerdict();
    Receipt returned = verdict.getReceipt();
    List<Receipt> presented = entry.listPresentedReceipts();
    if (isLost(returned, verdict)) {
      entry.setReceipt(returned);
      if (presented.stream().noneMatch(receipt -> areEquivalent(receipt, returned))) {
        findings.report(Promise.DURABLE_ORDER, entry + " has a receipt that no upload presented");
      }
    } else if (!presented.isEmpty()
        && presented.stream().allMatch(receipt -> isLost(receipt, verdict))) {
      findings.report(
          Promise.DURABLE_ORDER, entry + " lacks the receipt that its upload presented");
    } else if (entry.isCommitted()
        && verdict.hasReceipt()
        && !describesCommit(returned, verdict, transaction)) {
      findings.report(Promise.DURABLE_ORDER, entry + " has the receipt of another commit");
    }
  }

  private boolean isLost(Receipt receipt, Verdict verdict) {
    return receipt.getTimestamp()
        > epochs.getSharedTimestamp(receipt.getEpoch(), verdict.getEpoch());
  }

  private static boolean areEquivalent(Receipt left, Receipt right) {
    return left.getSignature().isEmpty() == right.getSignature().isEmpty()
        && left.toBuilder()
            .clearSignature()
            .clearOrigins()
            .build()
            .equals(right.toBuilder().clearSignature().clearOrigins().build());
  }

  private static boolean describesCommit(
      Receipt receipt, Verdict verdict, Transaction transaction) {
    int offset = transaction.hasFirstAttempt() ? 1 : 0;
    return receipt.getEpoch() == verdict.getEpoch()
        && receipt.getTimestamp() == verdict.getTimestamp()
        && receipt.getFallbackIndexesList().stream()
            .map(index -> index + offset)
            .toList()
            .equals(verdict.getFallbackIndexesList())
        && receipt.getSupersededIndexesList().stream()
            .map(index -> index + offset)
            .toList()
            .equals(verdict.getSupersededIndexesList());
  }
}
