package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The receipts that the cluster had a reason to sign, in all epochs. They stand in for the
 * signatures, which the checker cannot verify. Not thread-safe.
 */
final class IssuedReceipts {
  private final Epochs epochs;
  private final Map<Receipt, List<TransactionEntry>> entriesByReceipt = new HashMap<>();
  private final Map<TransactionId, Set<Long>> pendingBasesByWork = new HashMap<>();

  IssuedReceipts(Epochs epochs) {
    this.epochs = epochs;
  }

  /** Adds the receipt of a first commit, or one whose pinned base is that of {@code entry}. */
  void addVerdict(TransactionEntry entry, Verdict verdict) {
    Receipt receipt = verdict.getReceipt();
    boolean isIssued =
        verdict.getStatus() == VerdictStatus.COMMITTED
            ? epochs.hasRestore()
                && !receipt.getSignature().isEmpty()
                && receipt.getEpoch() == verdict.getEpoch()
                && receipt.getTimestamp() == verdict.getTimestamp()
            : receipt.getPinnedBase() != 0 && hasOwnPinnedBase(entry.decodeContent(), verdict);
    if (receipt.getPendingBase() != 0
        && receipt.getPendingBase() == entry.decodeContent().getBase()) {
      pendingBasesByWork
          .computeIfAbsent(getWorkId(entry.decodeContent()), _ -> new HashSet<>())
          .add(receipt.getPendingBase());
    }
    if (isIssued) {
      entriesByReceipt.computeIfAbsent(createKey(receipt), _ -> new ArrayList<>(1)).add(entry);
    }
  }

  /** Returns whether an attempt with the work and a subject of {@code entry} got the receipt. */
  boolean isIssuedFor(Receipt receipt, TransactionEntry entry) {
    Transaction attempt = entry.decodeContent();
    return entriesByReceipt.getOrDefault(createKey(receipt), List.of()).stream()
        // An attempt has no senders if the replayed epoch does not descend from its own.
        .filter(
            first ->
                first.getSenders().isEmpty()
                    || !Collections.disjoint(first.getSubjects(), entry.getSubjects()))
        .map(TransactionEntry::decodeContent)
        .anyMatch(
            first ->
                getWorkId(first).equals(getWorkId(attempt))
                    && listWork(first).equals(listWork(attempt)));
  }

  boolean hasIssuedPendingBase(long base, TransactionEntry entry) {
    return pendingBasesByWork
        .getOrDefault(getWorkId(entry.decodeContent()), Set.of())
        .contains(base);
  }

  boolean provesPinnedBase(Receipt receipt, TransactionEntry entry) {
    return receipt.getPinnedBase() != 0 && isIssuedFor(receipt, entry);
  }

  private boolean hasOwnPinnedBase(Transaction attempt, Verdict verdict) {
    long pinnedBase = verdict.getReceipt().getPinnedBase();
    long sharedTimestamp = epochs.getSharedTimestamp(attempt.getEpoch(), verdict.getEpoch());
    return pinnedBase == Math.min(attempt.getBase(), sharedTimestamp)
        || (pinnedBase == attempt.getBase() && epochs.hasForcedRejoin());
  }

  /** Removes the fields in which the copies of a receipt can differ. */
  private static Receipt createKey(Receipt receipt) {
    return receipt.toBuilder().clearSignature().clearOrigins().build();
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
}
