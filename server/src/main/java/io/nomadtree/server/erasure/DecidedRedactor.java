package io.nomadtree.server.erasure;

import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.TransactionRedactor;

/** Redacts a transaction with its verdict, alike for a shard's copy and a device's. */
final class DecidedRedactor {
  private DecidedRedactor() {}

  /** Returns whether the values of {@code record}, entered at {@code base}, precede the erasure. */
  static boolean isSubjectTo(Redaction redaction, OutboxRecord record, long base) {
    return base < redaction.getErasure().getTimestamp() || precedesErasure(redaction, record);
  }

  /** {@code redactor} is that of {@code record}. See {@link TransactionRedactor#redact}. */
  static OutboxRecord redact(
      Redaction redaction,
      WorkOrigins origins,
      OutboxRecord record,
      TransactionRedactor redactor,
      boolean isResolved) {
    Verdict verdict = record.getVerdict();
    Transaction transaction =
        new ObservedWrites(origins)
            .removeErasedValues(
                redaction, record.toBuilder().setTransaction(redactor.redact(isResolved)).build());
    OutboxRecord.Builder result = record.toBuilder().setTransaction(transaction);
    // A later verdict was computed from the redacted transaction and tree.
    boolean canQuoteValue =
        !transaction.equals(record.getTransaction())
            || (precedesErasure(redaction, record) && redactor.canVerdictQuoteErasedData())
            || origins.repeatsErasedError(redaction, record);
    if (record.hasVerdict() && canQuoteValue) {
      result.setVerdict(TransactionRedactor.redactVerdict(verdict));
    }
    return result.build();
  }

  private static boolean precedesErasure(Redaction redaction, OutboxRecord record) {
    return record.hasVerdict() && record.getVerdict().getTimestamp() <= redaction.getThrough();
  }
}
