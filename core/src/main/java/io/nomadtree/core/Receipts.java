package io.nomadtree.core;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import org.jspecify.annotations.Nullable;

/** The rules for the receipts of resends that devices and the server share. */
public final class Receipts {
  private Receipts() {}

  /** Returns what a resend of the transaction with {@code verdict} presents, or null. */
  public static @Nullable Receipt findReceipt(Verdict verdict) {
    if (verdict.hasReceipt() || Resolutions.isBaseLost(verdict)) {
      return verdict.getReceipt();
    }
    return verdict.getStatus() == VerdictStatus.COMMITTED
        ? Receipt.newBuilder()
            .setEpoch(verdict.getEpoch())
            .setTimestamp(verdict.getTimestamp())
            .build()
        : null;
  }

  public static boolean isSigned(Receipt receipt) {
    return !receipt.getSignature().isEmpty();
  }

  /** Returns the index of the operation that has index 0 in a receipt. */
  public static int getFirstIndex(Transaction attempt) {
    return attempt.hasFirstAttempt() ? 1 : 0;
  }

  /** Returns what {@code attempt} has in common with each retry that repeats it unchanged. */
  public static Transaction normalizeWork(Transaction attempt) {
    Transaction.Builder work =
        Transaction.newBuilder().setFirstAttempt(Resolutions.getFirstAttempt(attempt));
    for (int index = getFirstIndex(attempt); index < attempt.getOperationsCount(); index++) {
      Operation.Builder operation = attempt.getOperations(index).toBuilder().clearIsReplayed();
      if (operation.getInsert().getParent().size() == NodeId.BYTE_COUNT
          && operation.getInsert().getId().isEmpty()) {
        operation
            .getInsertBuilder()
            .setId(NodeId.ofInserted(attempt.getId(), index, operation.getInsert()).toBytes());
      } else if (operation.hasAdd()) {
        operation.getAddBuilder().clearPredictsFallback();
      } else if (operation.hasExpect()) {
        operation.getExpectBuilder().clearPredictsFallback();
      }
      work.addOperations(operation);
    }
    return work.build();
  }
}
