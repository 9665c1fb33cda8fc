package io.nomadtree.server.erasure;

import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.TransactionRedactor;

/** Redacts a transaction with its verdict, alike for a shard's copy and a device's. */
final class DecidedRedactor {
  private DecidedRedactor() {}

  static boolean isSubjectTo(Redaction redaction, OutboxRecord record) {
    return record.getTransaction().getBase() < redaction.getErasure().getTimestamp()
        || precedesErasure(redaction, record);
  }

  /** See {@link TransactionRedactor#redact}. */
  static OutboxRecord redact(Redaction redaction, OutboxRecord record, boolean isResolved) {
    Verdict verdict = record.getVerdict();
    var redactor = new TransactionRedactor(redaction, record.getTransaction(), verdict);
    Transaction transaction = redactor.redact(isResolved);
    OutboxRecord.Builder result = record.toBuilder().setTransaction(transaction);
    // A later verdict was computed from the redacted transaction and tree.
    boolean canQuoteValue =
        !transaction.equals(record.getTransaction())
            || (precedesErasure(redaction, record)
                && redactor.namesErasedValue(verdict.getOperationIndex()));
    if (record.hasVerdict() && canQuoteValue) {
      result.setVerdict(TransactionRedactor.redactVerdict(verdict));
    }
    return result.build();
  }

  private static boolean precedesErasure(Redaction redaction, OutboxRecord record) {
    return record.hasVerdict() && record.getVerdict().getTimestamp() <= redaction.getThrough();
  }
}
