package io.nomadtree.server.attachment;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.AttachmentAttempt;
import io.nomadtree.server.proto.AttachmentQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What has become of an attachment's value in the work that was to write it.
 *
 * @param first the transaction that an upload names. It is the default instance without a verdict
 * @param last its committed retry, or else the same
 */
public record AttachmentWork(AttachmentAttempt first, AttachmentAttempt last) {
  public static CompletableFuture<AttachmentWork> load(
      ShardRouter router, TransactionId transaction, Attachment attachment) {
    return loadAttempt(router, transaction, attachment)
        .thenCompose(
            first ->
                (first.hasRetry()
                        ? loadAttempt(router, first.getRetry(), attachment)
                        : CompletableFuture.completedFuture(first))
                    .thenApply(
                        last ->
                            new AttachmentWork(first, last.getTimestamp() == 0 ? first : last)));
  }

  /** Returns whether a later verdict can still need the content. */
  public boolean isUndecided() {
    return first.getTimestamp() == 0 || last.getAwaitsRetry();
  }

  /** Returns whether the tree, its history or the inbox can show the value. */
  public boolean usesValue() {
    return last.getWritesValue()
        || last.getIsPruned()
        || (first.getWritesValue() && !last.getIsRedacted());
  }

  /** Returns whether a redaction has removed the value from the work. */
  public boolean isErased() {
    return !isUndecided() && !usesValue() && (first.getIsRedacted() || last.getIsRedacted());
  }

  /** Returns the nodes that have got the value in place of the one that it names. */
  public List<NodeId> listRedirectTargets() {
    return last.getRedirectTargetsList().stream().map(NodeId::of).toList();
  }

  private static CompletableFuture<AttachmentAttempt> loadAttempt(
      ShardRouter router, TransactionId transaction, Attachment attachment) {
    AttachmentQuery.Builder query =
        AttachmentQuery.newBuilder()
            .setTransaction(transaction)
            .setAttachment(attachment.toString());
    return router
        .callOwner(
            transaction.getHomeKey(),
            ShardRequest.newBuilder()
                .setInspection(InspectionRequest.newBuilder().setAttachment(query)))
        .thenApply(response -> response.getInspection().getAttachment());
  }
}
