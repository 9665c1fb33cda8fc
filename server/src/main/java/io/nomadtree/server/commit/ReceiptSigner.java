package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Receipts;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.codec.DecodedTransaction;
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
 *
 * <p>A signature has two parts. The first, under the secret that backups hold, proves the order.
 * The second signs the first under the cluster key, and only that one proves the grants.
 */
final class ReceiptSigner {
  private static final int SIGNATURE_BYTES = 12;

  private final Epochs epochs;
  private final String subject;
  private final Hmac grantKey;
  private @Nullable Mac mac;

  ReceiptSigner(Epochs epochs, String subject, Hmac grantKey) {
    this.grantKey = grantKey;
    this.epochs = epochs;
    this.subject = subject;
  }

  /** Returns false until the first backup begins, because no restore can lose an earlier commit. */
  boolean canSign() {
    return !epochs.getState().getReceiptSecret().isEmpty();
  }

  /**
   * Returns whether a result of {@link #verifyReceipt} was signed under the current cluster key.
   */
  static boolean provesGrants(@Nullable Receipt verified) {
    return verified != null && verified.getSignature().size() > SIGNATURE_BYTES;
  }

  Receipt signCommit(Receipt receipt, DecodedTransaction transaction) {
    return signReceipt(receipt, transaction.serialized());
  }

  Receipt signFailure(Receipt receipt, DecodedTransaction transaction) {
    return signReceipt(receipt, encodeWork(transaction));
  }

  /** {@code receipt} is new or verified. A verified one gains no proof of grants. */
  private Receipt signReceipt(Receipt receipt, ByteString content) {
    ByteString signature = computeSignature(receipt, content);
    boolean hasGrants = !Receipts.isSigned(receipt) || provesGrants(receipt);
    return receipt.toBuilder()
        .setSignature(hasGrants ? appendGrantProof(signature) : signature)
        .build();
  }

  private ByteString appendGrantProof(ByteString orderSignature) {
    byte[] proof = grantKey.createMac().doFinal(orderSignature.toByteArray());
    return orderSignature.concat(ByteString.copyFrom(proof, 0, SIGNATURE_BYTES));
  }

  private Receipt removeInvalidGrantProof(Receipt receipt) {
    ByteString orderSignature = getOrderSignature(receipt);
    return MessageDigest.isEqual(
            receipt.getSignature().toByteArray(), appendGrantProof(orderSignature).toByteArray())
        ? receipt
        : receipt.toBuilder().setSignature(orderSignature).build();
  }

  private static ByteString getOrderSignature(Receipt receipt) {
    ByteString signature = receipt.getSignature();
    return signature.substring(0, Math.min(signature.size(), SIGNATURE_BYTES));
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
    // The secret outlasts the cluster key. Without a restore, no genuine receipt needs a signature.
    boolean isValid =
        epochs.isRestored()
            && canSign()
            && Receipts.isSigned(receipt)
            && transaction.defects().isEmpty()
            && (isOfCommit(receipt, transaction) || hasSignature(receipt, encodeWork(transaction)));
    return isValid
        ? removeInvalidGrantProof(receipt)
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
        getOrderSignature(receipt).toByteArray(), computeSignature(receipt, content).toByteArray());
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
