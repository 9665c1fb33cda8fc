package io.nomadtree.client.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Limits;
import io.nomadtree.core.codec.SubscriptionLists;
import io.nomadtree.protocol.MissingValue;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.SyncRequestOrBuilder;
import io.nomadtree.protocol.ValuePiece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the large values of one sync's requests with their digests, and uploads in pieces those
 * that the cluster lacks.
 */
final class ValueUploader {
  private static final int MAX_INLINE_SUBSCRIPTION_BYTES = 2 << 10;
  private static final int MAX_PIECE_BYTES = 16 << 10;

  private @Nullable MissingValue missing;
  private ByteString missingContent = ByteString.EMPTY;
  private boolean namesTransactions = true;

  /** Returns the first subscriptions, which suffice for the choice of a home key. */
  static List<Subscription> selectForRegistration(List<Subscription> subscriptions) {
    int count = 0;
    for (int byteCount = 0; count < subscriptions.size() && byteCount < MAX_PIECE_BYTES; count++) {
      byteCount += subscriptions.get(count).getSerializedSize();
    }
    return subscriptions.subList(0, count);
  }

  /** Returns whether {@code request} has one transaction, which goes in pieces. */
  boolean namesTransaction(SyncRequestOrBuilder request, LinkEstimator link) {
    return namesTransactions
        && request.getTransactionsCount() == 1
        && canName(
            request.getTransactions(0).getSerializedSize(),
            Math.max(link.getMaxTransactionBytes(), MAX_PIECE_BYTES));
  }

  /** Call it if a node has ignored a transaction's digest, as release 0.4.0 does. */
  void stopNamingTransactions() {
    namesTransactions = false;
  }

  /** Returns {@code request} as it is sent, with a piece that {@code link} can carry. */
  SyncRequest compactRequest(SyncRequest request, LinkEstimator link) {
    ByteString subscriptions = SubscriptionLists.serialize(request.getSubscriptionsList());
    SyncRequest.Builder compact = request.toBuilder();
    if (canName(subscriptions.size(), MAX_INLINE_SUBSCRIPTION_BYTES)) {
      compact.clearSubscriptions().setSubscriptionsDigest(Hashes.computeSha256(subscriptions));
      // Only an earlier SDK has stored such a cursor, and the reply replaces it with a small one.
      if (canName(request.getCursor().size(), MAX_PIECE_BYTES)) {
        compact.clearCursor().setCursorDigest(Hashes.computeSha256(request.getCursor()));
      }
    }
    if (namesTransaction(request, link)) {
      compact
          .clearTransactions()
          .setTransactionDigest(Hashes.computeSha256(serializeFirst(request)));
    }
    if (missing != null) {
      int size = missingContent.size();
      int offset = (int) Math.min(Integer.toUnsignedLong(missing.getReceivedBytes()), size);
      int endOffset = Math.min(size, offset + Math.min(link.getUploadBytes(), MAX_PIECE_BYTES));
      compact.setPiece(
          ValuePiece.newBuilder()
              .setDigest(missing.getDigest())
              .setOffset(offset)
              .setContent(missingContent.substring(offset, endOffset))
              .setIsLast(endOffset == size));
    }
    return compact.build();
  }

  private static ByteString serializeFirst(SyncRequest request) {
    return request.getTransactionsCount() == 0
        ? ByteString.EMPTY
        : request.getTransactions(0).toByteString();
  }

  private static boolean canName(int byteCount, int maxInlineBytes) {
    return byteCount > maxInlineBytes && byteCount <= Limits.MAX_NAMED_VALUE_BYTES;
  }

  /**
   * Makes the next requests carry a piece of {@code value}. Returns false if that is in neither
   * {@code request}, before its compaction, nor {@code state}.
   */
  boolean tryContinueUpload(MissingValue value, SyncRequest request, DeviceState state) {
    missing = null;
    for (ByteString content :
        List.of(
            SubscriptionLists.serialize(request.getSubscriptionsList()),
            SubscriptionLists.serialize(state.getScopeList()),
            request.getCursor(),
            serializeFirst(request))) {
      if (Hashes.computeSha256(content).equals(value.getDigest())) {
        missing = value;
        missingContent = content;
        return true;
      }
    }
    return false;
  }

  void endUpload() {
    missing = null;
    missingContent = ByteString.EMPTY;
  }
}
