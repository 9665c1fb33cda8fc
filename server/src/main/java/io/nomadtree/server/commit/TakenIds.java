package io.nomadtree.server.commit;

import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.validation.Failure;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Handles the resends of one upload whose IDs another subject has taken while a restore had freed
 * them. Such a resend displaces the taker if the backup proves its store to own the home key.
 * Otherwise the inbox gets a copy of it under another ID.
 */
final class TakenIds {
  private final UploadContext context;
  private @Nullable Long ownerSecret;

  TakenIds(UploadContext context) {
    this.context = context;
  }

  /** The ID belongs to the store that the backup shows to have begun the home key. */
  boolean displacesStored(QueuedTransaction queued) {
    Transaction taker = findTaker(queued);
    long secret = queued.getEnvelope().getStoreSecret();
    if (taker == null || secret == 0 || secret == taker.getStoreSecret()) {
      return false;
    }
    if (ownerSecret == null) {
      ownerSecret = context.loadOwnerSecret(context.request().getHomeKey());
    }
    return secret == ownerSecret;
  }

  /** Returns the invalid copy that keeps {@code queued} in the inbox, or null if none is due. */
  @Nullable QueuedTransaction createInboxCopy(QueuedTransaction queued) {
    if (findTaker(queued) == null) {
      return null;
    }
    Transaction original = queued.parseTransaction();
    TransactionId id = deriveId(original);
    if (context.loadLocation(id.getNonce()) != null || !queued.transaction().defects().isEmpty()) {
      return null;
    }
    // It has no position in a chain, and is no recovered work, which the server would retry.
    Transaction.Builder copy =
        original.toBuilder()
            .setId(id)
            .clearBase()
            .clearEpoch()
            .clearPredecessorNonce()
            .clearPendingPredecessorCount();
    Map<NodeId, NodeId> newNodeIds = new HashMap<>();
    for (int index = 0; index < original.getOperationsCount(); index++) {
      Operation operation = original.getOperations(index);
      Operation mapped =
          Operations.mapNodes(operation, node -> newNodeIds.getOrDefault(node, node));
      NodeId formerNode = Operations.findCreatedNode(original.getId(), index, operation);
      NodeId newNode = Operations.findCreatedNode(id, index, mapped);
      if (formerNode != null && newNode != null) {
        newNodeIds.put(formerNode, newNode);
      }
      copy.setOperations(index, mapped);
    }
    return QueuedTransaction.read(copy.build().toByteString(), context, new TransactionReader())
        .reject(
            Failure.createInvalid(
                ErrorCode.ID_REUSED,
                "this is a copy of transaction "
                    + TransactionIds.format(original.getId())
                    + ", whose ID another subject took after a restore"));
  }

  private @Nullable Transaction findTaker(QueuedTransaction queued) {
    Transaction envelope = queued.getEnvelope();
    if (!context.epochs().isRestored()
        || envelope.getId().getHomeKey() != context.request().getHomeKey()) {
      return null;
    }
    StoredTransaction stored = context.loadTransaction(envelope.getId().getNonce());
    return stored == null
            || stored.getAuthor().equals(context.request().getSubject())
            || stored.getVerdict().getTimestamp()
                <= context.epochs().getSharedThrough(envelope.getEpoch())
            || TransactionStore.hasContent(stored, queued.parseTransaction())
        ? null
        : TransactionStore.parseTransaction(stored);
  }

  /** The store secret keeps the taker from taking this ID too. */
  private TransactionId deriveId(Transaction original) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(original.getId().getNonce())
            .putLong(original.getStoreSecret())
            .array());
    byte[] hash = digest.digest(context.request().getSubject().getBytes(StandardCharsets.UTF_8));
    return TransactionIds.create(
        original.getId().getHomeKey(), ByteBuffer.wrap(hash).getLong() | 1);
  }
}
