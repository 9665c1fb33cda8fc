package io.nomadtree.server.commit;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.proto.LossRecord;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.validation.Failure;
import org.jspecify.annotations.Nullable;

/**
 * After a forced rejoin, a home finds its lost commits in the history of the other shards. This
 * rejects the work that can have committed in the part of that history that was already pruned.
 */
final class PrunedCommits {
  private PrunedCommits() {}

  /** Returns null unless the effects of {@code transaction} can exist without a verdict. */
  static @Nullable Failure findRejection(Transaction transaction, UploadContext context) {
    if (!context.epochs().hasForcedRejoin()) {
      return null;
    }
    LossRecord loss = context.loadLossRecord();
    if (loss == null || getEarliestLostCommit(transaction, context) > loss.getPrunedThrough()) {
      return null;
    }
    return Failure.createInvalid(
        ErrorCode.PARTLY_LOST,
        "the work can have committed before a forced rejoin, in history that is pruned; check"
            + " which of its effects remain, and enter the rest as new work");
  }

  /** Returns the lowest timestamp at which an earlier epoch can have committed the same work. */
  private static long getEarliestLostCommit(Transaction transaction, UploadContext context) {
    Receipt receipt =
        context
            .request()
            .getReceiptsOrDefault(transaction.getId().getNonce(), Receipt.getDefaultInstance());
    if (receipt.getTimestamp() > 0) {
      return receipt.getTimestamp();
    }
    if (transaction.hasFirstAttempt()) {
      TransactionLocation first =
          context.transactions().loadLocation(transaction.getFirstAttempt());
      if (first != null && first.getFailureTimestamp() != 0) {
        return first.getFailureTimestamp() + 1;
      }
    }
    return context.epochs().getSharedThrough(transaction.getEpoch()) == Epochs.UNLIMITED
        ? Long.MAX_VALUE
        : Math.max(0, transaction.getBase()) + 1;
  }
}
