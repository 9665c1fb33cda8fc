package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionFormat;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.validation.DecodedOperation;
import io.nomadtree.server.validation.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transaction without a verdict.
 *
 * @param serialized the bytes that {@code transaction} was parsed from
 * @param base the base in the current epoch
 * @param operations empty if it is rejected
 * @param rejection why it is invalid whatever the tree holds, or null
 */
record QueuedTransaction(
    Transaction transaction,
    ByteString serialized,
    long base,
    List<DecodedOperation> operations,
    @Nullable Failure rejection) {

  /** Throws {@code MALFORMED} if {@code serialized} is no transaction. */
  static QueuedTransaction parse(
      ByteString serialized, UploadContext context, Map<String, String> fieldNames) {
    Transaction transaction;
    try {
      transaction = Transaction.parseFrom(serialized);
    } catch (InvalidProtocolBufferException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the body has an invalid Transaction: " + e.getMessage(), e);
    }
    long base = context.epochs().getBase(transaction);
    Failure rejection = findRejection(transaction, serialized.size(), base, context);
    int operationCount = rejection == null ? transaction.getOperationsCount() : 0;
    List<DecodedOperation> operations = new ArrayList<>(operationCount);
    for (int i = 0; i < operationCount; i++) {
      operations.add(
          DecodedOperation.decode(
              transaction.getId(), i, transaction.getOperations(i), fieldNames));
    }
    return new QueuedTransaction(transaction, serialized, base, operations, rejection);
  }

  static int countOperations(List<QueuedTransaction> chunk) {
    int count = 0;
    for (QueuedTransaction queued : chunk) {
      count += queued.operations.size();
    }
    return count;
  }

  QueuedTransaction reject(Failure failure) {
    return new QueuedTransaction(transaction, serialized, base, List.of(), failure);
  }

  /** Its author may have repeated the work since it failed, so it must not commit now. */
  QueuedTransaction rejectAgain() {
    return reject(
        Failure.createInvalid(
            ErrorCode.FAILED_BEFORE_RESTORE,
            "the transaction had failed before the cluster was restored from a backup"));
  }

  private static @Nullable Failure findRejection(
      Transaction transaction, int byteCount, long base, UploadContext context) {
    if (context.isRevoked()) {
      return Failure.createInvalid(
          ErrorCode.DEVICE_REVOKED, "the device is revoked; the transaction is kept for review");
    }
    if (base > context.request().getKnownPast()) {
      return Failure.createInvalid(
          ErrorCode.FUTURE_TIMESTAMP, "base " + Timestamps.format(base) + " is in the future");
    }
    int index = 0;
    try {
      TransactionFormat.checkEnvelope(transaction, byteCount);
      for (; index < transaction.getOperationsCount(); index++) {
        TransactionFormat.checkOperation(
            transaction.getId(), transaction.getOperationsList(), index);
      }
      return null;
    } catch (NomadtreeException e) {
      return Failure.createInvalid(e.getCode(), String.valueOf(e.getMessage())).atOperation(index);
    }
  }
}
