package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.codec.FormatDefect;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.validation.Failure;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transaction without a verdict.
 *
 * @param base the base in the current epoch
 * @param operations empty if it is rejected
 * @param rejection why it is invalid whatever the tree holds, or null
 * @param omitsOptionalFacts whether an attempt that could read optional facts has passed a limit
 */
record QueuedTransaction(
    DecodedTransaction transaction,
    long base,
    List<DecodedOperation> operations,
    @Nullable Failure rejection,
    boolean omitsOptionalFacts) {

  /** Throws {@code MALFORMED} if {@code serialized} is no transaction. */
  static QueuedTransaction read(
      ByteString serialized, UploadContext context, TransactionReader reader) {
    DecodedTransaction transaction = reader.read(serialized);
    long base = context.epochs().getBase(transaction.envelope());
    Failure rejection = findRejection(transaction, base, context);
    return new QueuedTransaction(
        transaction,
        base,
        rejection == null ? transaction.operations() : List.of(),
        rejection,
        /* omitsOptionalFacts= */ false);
  }

  /** Returns the transaction without its operations. */
  Transaction getEnvelope() {
    return transaction.envelope();
  }

  Transaction parseTransaction() {
    return Messages.parse(Transaction.parser(), transaction.serialized());
  }

  /** Returns whether it is a result of {@link #rejectAgain}. */
  boolean hasFailedBeforeRestore() {
    return isRejectedWith(ErrorCode.FAILED_BEFORE_RESTORE);
  }

  boolean isRejectedWith(ErrorCode code) {
    return rejection != null && rejection.getVerdict().getError().getCode() == code;
  }

  static int countOperations(List<QueuedTransaction> chunk) {
    int count = 0;
    for (QueuedTransaction queued : chunk) {
      count += queued.operations.size();
    }
    return count;
  }

  QueuedTransaction reject(Failure failure) {
    return new QueuedTransaction(transaction, base, List.of(), failure, omitsOptionalFacts);
  }

  QueuedTransaction withoutOptionalFacts() {
    return new QueuedTransaction(transaction, base, operations, rejection, true);
  }

  /** Its author may have repeated the work since it failed, so it must not commit now. */
  QueuedTransaction rejectAgain() {
    return reject(
        Failure.createInvalid(
            ErrorCode.FAILED_BEFORE_RESTORE,
            "a restore has excluded the transaction, or it had failed before that restore"));
  }

  private static @Nullable Failure findRejection(
      DecodedTransaction transaction, long base, UploadContext context) {
    if (context.isRevoked()) {
      return Failure.createInvalid(
          ErrorCode.DEVICE_REVOKED, "the device is revoked; the transaction is kept for review");
    }
    if (context.request().getTrial().hasEntry()) {
      Failure failure = Trials.checkEntry(context.request().getTrial().getEntry(), context.state());
      if (failure != null) {
        return failure;
      }
    }
    if (transaction.envelope().getOmission() == Omission.TOO_LARGE) {
      return Failure.createInvalid(
          ErrorCode.LIMIT_EXCEEDED,
          "the transaction exceeds the size limit of a proxy; only its device has its operations");
    }
    if (transaction.envelope().getOmission() == Omission.UNRESOLVED_PATH) {
      return Failure.createInvalid(
          ErrorCode.NOT_FOUND, "a path or node of the request did not exist; its sender was told");
    }
    if (Placeholders.isPlaceholder(transaction.envelope())) {
      return Failure.createInvalid(
          ErrorCode.MALFORMED,
          "the device's store was damaged, and a transaction may be lost; check its author's work"
              + " before entering it again");
    }
    if (base > context.request().getKnownPast()) {
      return Failure.createInvalid(
          ErrorCode.FUTURE_TIMESTAMP, "base " + Timestamps.format(base) + " is in the future");
    }
    if (transaction.defects().isEmpty()) {
      return null;
    }
    Map.Entry<Integer, FormatDefect> first = transaction.defects().firstEntry();
    return Failure.createInvalid(first.getValue().code(), first.getValue().message())
        .atOperation(Math.max(0, first.getKey()));
  }
}
