package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.DecodedTransaction;
import io.nomadtree.core.Receipts;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.storage.Messages;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies the receipts of one subject. That of a commit covers the transaction's bytes,
 * which need no parsing. That of a failed resend covers its work, so a retry can present it. For
 * one thread at a time.
 */
final class ReceiptSigner {
  private static final int SIGNATURE_BYTES = 12;

  private final Epochs epochs;
  private final String subject;
  private @Nullable Mac mac;

  ReceiptSigner(Epochs epochs, String subject) {
    this.epochs = epochs;
    this.subject = subject;
  }

  /** Returns false until the first backup begins, because no restore can lose an earlier commit. */
  boolean canSign() {
    return !epochs.getState().getReceiptSecret().isEmpty();
  }

  Receipt signCommit(Receipt receipt, DecodedTransaction transaction) {
    return receipt.toBuilder()
        .setSignature(computeSignature(receipt, transaction.serialized()))
        .build();
  }

  Receipt signFailure(Receipt receipt, DecodedTransaction transaction) {
    return receipt.toBuilder()
        .setSignature(computeSignature(receipt, encodeWork(transaction)))
        .build();
  }

  /** Returns {@code pending} with the proof that a pin covered {@code base} at this attempt. */
  Receipt signPinnedBase(Receipt pending, long base, DecodedTransaction transaction) {
    Receipt pinned = pending.toBuilder().setPinnedBase(base).build();
    return pinned.toBuilder()
        .setPinnedBaseSignature(computeSignature(pinned, encodeWork(transaction)))
        .build();
  }

  /**
   * Returns the fields of work that has never committed, without a pinned base that is unproven.
   */
  Receipt verifyPending(Receipt receipt, DecodedTransaction transaction) {
    Receipt pending = Receipt.newBuilder().setPendingBase(receipt.getPendingBase()).build();
    if (receipt.getPinnedBase() == 0 || !canSign() || !transaction.defects().isEmpty()) {
      return pending;
    }
    Receipt expected = signPinnedBase(pending, receipt.getPinnedBase(), transaction);
    return MessageDigest.isEqual(
            receipt.getPinnedBaseSignature().toByteArray(),
            expected.getPinnedBaseSignature().toByteArray())
        ? expected
        : pending;
  }

  /**
   * Returns null unless a restore has lost the commit, and removes a signature that is not valid.
   */
  @Nullable Receipt verifyReceipt(@Nullable Receipt receipt, DecodedTransaction transaction) {
    if (receipt == null || receipt.getTimestamp() <= epochs.getSharedThrough(receipt.getEpoch())) {
      return null;
    }
    // A signature confers grants, and its secret outlasts the cluster key. Without a restore, no
    // genuine receipt needs one.
    boolean isValid =
        epochs.isRestored()
            && canSign()
            && Receipts.isSigned(receipt)
            && transaction.defects().isEmpty()
            && (isOfCommit(receipt, transaction) || hasSignature(receipt, encodeWork(transaction)));
    return isValid
        ? receipt
        : Receipt.newBuilder()
            .setEpoch(receipt.getEpoch())
            .setTimestamp(receipt.getTimestamp())
            .build();
  }

  /** Returns whether the receipt was issued for the commit of {@code transaction} itself. */
  boolean isOfCommit(Receipt receipt, DecodedTransaction transaction) {
    return hasSignature(receipt, transaction.serialized());
  }

  private boolean hasSignature(Receipt receipt, ByteString content) {
    return MessageDigest.isEqual(
        receipt.getSignature().toByteArray(), computeSignature(receipt, content).toByteArray());
  }

  /** The work omits the first operation of a retry, so that must be its resolve. */
  private static ByteString encodeWork(DecodedTransaction transaction) {
    Transaction attempt = Messages.parse(Transaction.parser(), transaction.serialized());
    boolean isRegular =
        !attempt.hasFirstAttempt()
            || attempt
                .getOperations(0)
                .getResolve()
                .equals(Resolutions.createResolve(attempt.getFirstAttempt(), false).getResolve());
    return isRegular ? Receipts.normalizeWork(attempt).toByteString() : transaction.serialized();
  }

  private ByteString computeSignature(Receipt receipt, ByteString content) {
    if (mac == null) {
      mac = new Hmac(epochs.getState().getReceiptSecret().toByteArray()).createMac();
    }
    for (ByteString part :
        List.of(
            ByteString.copyFromUtf8(subject),
            receipt.toBuilder().clearSignature().build().toByteString(),
            content)) {
      mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, part.size()));
      mac.update(part.asReadOnlyByteBuffer());
    }
    return ByteString.copyFrom(mac.doFinal(), 0, SIGNATURE_BYTES);
  }
}
