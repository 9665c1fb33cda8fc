package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Checks that the receipt of work from before a restore has only what that work is entitled to. */
record ReceiptProvenanceChecker(HistoryIndex history, Findings findings) {

  void checkReceipt(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Receipt receipt = entry.getReceipt();
    if (receipt == null) {
      checkPendingBase(chain);
    } else if (receipt.getSignature().isEmpty()) {
      Receipt.Builder position =
          Receipt.newBuilder().setEpoch(receipt.getEpoch()).setTimestamp(receipt.getTimestamp());
      if (!removeTransientFields(receipt).equals(position.build())) {
        report(entry, "has an unsigned receipt with more than an epoch and a timestamp");
      }
    } else if (!isIssuedFor(receipt, chain)) {
      report(entry, "has a signed receipt that no commit of the same work and subject got");
    }
  }

  /** Returns {@code receipt} without the fields in which its copies can differ. */
  static Receipt removeTransientFields(Receipt receipt) {
    return receipt.toBuilder().clearSignature().clearOrigins().build();
  }

  private boolean isIssuedFor(Receipt receipt, Chain chain) {
    TransactionEntry first = history.findFirstCommit(removeTransientFields(receipt));
    if (first == null) {
      return false;
    }
    Transaction content = first.decodeContent();
    return getWorkId(content).equals(getWorkId(chain.getTransaction()))
        && listWork(content).equals(listWork(chain.getTransaction()))
        && (first.getSenders().isEmpty()
            || !Collections.disjoint(first.getSubjects(), chain.getEntry().getSubjects()));
  }

  /** Without this base in the receipt, a resend could overwrite the retry that had seen it. */
  private void checkPendingBase(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Verdict verdict = entry.getVerdict();
    long actualBase = verdict.getReceipt().getPendingBase();
    boolean isBaseLost =
        verdict.getError().getCode() == ErrorCode.BASE_LOST && !verdict.hasDependsOn();
    if (actualBase == 0 && !isBaseLost) {
      return;
    }
    long ownBase = chain.isFromOtherEpoch() ? chain.getTransaction().getBase() : 0;
    // A receipt with a pinned base describes the first attempt, also after a further restore.
    List<Long> expectedBases =
        entry.listPresentedReceipts().stream()
            .map(
                presented ->
                    Math.max(
                        presented.getPinnedBase() == 0 ? ownBase : 0, presented.getPendingBase()))
            .toList();
    if (!expectedBases.isEmpty() && !expectedBases.contains(actualBase)) {
      report(
          entry, "has a receipt with pending_base " + actualBase + "; expected " + expectedBases);
    }
  }

  private static TransactionId getWorkId(Transaction attempt) {
    return attempt.hasFirstAttempt() ? attempt.getFirstAttempt() : attempt.getId();
  }

  /** Returns the operations without the fields in which an unchanged retry differs. */
  private static List<Operation> listWork(Transaction attempt) {
    List<Operation> work = new ArrayList<>();
    for (int index = attempt.hasFirstAttempt() ? 1 : 0;
        index < attempt.getOperationsCount();
        index++) {
      Operation.Builder operation = attempt.getOperations(index).toBuilder().clearIsReplayed();
      if (operation.hasInsert()) {
        operation
            .getInsertBuilder()
            .setId(Identifiers.getInsertedId(attempt.getId(), index, operation.getInsert()));
      } else if (operation.hasAdd()) {
        operation.getAddBuilder().clearPredictsFallback();
      } else if (operation.hasExpect()) {
        operation.getExpectBuilder().clearPredictsFallback();
      }
      work.add(operation.build());
    }
    return work;
  }

  private void report(TransactionEntry entry, String message) {
    findings.report(Promise.DURABLE_ORDER, entry + " " + message);
  }
}
