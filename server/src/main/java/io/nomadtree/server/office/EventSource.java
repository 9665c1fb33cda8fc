package io.nomadtree.server.office;

import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.proto.StoredTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decided transaction that becomes an event.
 *
 * @param plainOperations set for a commit that only creates nodes and accesses fields, exactly as
 *     it was uploaded. The transaction of {@code record} then has no operations.
 */
record EventSource(TransactionRecord record, @Nullable List<DecodedOperation> plainOperations) {
  static EventSource of(TransactionRecord record) {
    return new EventSource(record, null);
  }

  static EventSource read(StoredTransaction stored, TransactionReader reader) {
    if (isAppliedAsUploaded(stored.getVerdict())) {
      DecodedTransaction decoded = reader.read(stored.getTransaction());
      if (decoded.defects().isEmpty() && !hasOtherOperation(decoded)) {
        return new EventSource(
            TransactionFinder.createRecord(stored, decoded.envelope()).build(),
            decoded.operations());
      }
    }
    return of(TransactionFinder.createRecord(stored).build());
  }

  private static boolean isAppliedAsUploaded(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.COMMITTED
        && verdict.getFallbackIndexesCount() == 0
        && verdict.getRedirectsCount() == 0
        && verdict.getSupersededIndexesCount() == 0
        && verdict.getRecomputedIndexesCount() == 0;
  }

  private static boolean hasOtherOperation(DecodedTransaction transaction) {
    for (DecodedOperation operation : transaction.operations()) {
      if (operation instanceof DecodedOperation.Other) {
        return true;
      }
    }
    return false;
  }

  boolean isCommitted() {
    return record.getVerdict().getStatus() == VerdictStatus.COMMITTED;
  }

  long getTimestamp() {
    return record.getVerdict().getTimestamp();
  }
}
