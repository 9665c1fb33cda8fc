package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.AttachmentAttempt;
import io.nomadtree.server.proto.AttachmentQuery;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Answers an {@link AttachmentQuery} on the transaction's home shard. */
final class AttachmentAttempts {
  private AttachmentAttempts() {}

  /** Returns the default instance if the transaction has no verdict. */
  static AttachmentAttempt readAttempt(TransactionStore transactions, AttachmentQuery query) {
    StoredTransaction stored = transactions.loadTransaction(query.getTransaction());
    if (stored == null) {
      return AttachmentAttempt.getDefaultInstance();
    }
    Attachment attachment = Attachment.parse(query.getAttachment());
    Transaction transaction = TransactionStore.parseTransaction(stored);
    AttachmentAttempt.Builder attempt =
        AttachmentAttempt.newBuilder()
            .setAuthor(stored.getAuthor())
            .setTimestamp(stored.getVerdict().getTimestamp())
            .setWritesValue(attachment.isWrittenBy(transaction))
            .setIsPruned(!stored.getContentHash().isEmpty())
            .setIsRedacted(transaction.getMetadata().getIsRedacted());
    if (stored.getVerdict().getStatus() == VerdictStatus.COMMITTED) {
      Set<ByteString> nodes = new LinkedHashSet<>(Set.of(attachment.node().toBytes()));
      followRedirects(transaction.getRedirectsList(), nodes);
      followRedirects(stored.getVerdict().getRedirectsList(), nodes);
      return attempt
          .setIsCommitted(true)
          .addAllRedirectTargets(nodes.stream().skip(1).toList())
          .build();
    }
    Resolution resolution = transactions.loadResolution(Resolutions.getFirstAttempt(transaction));
    if (resolution != null && !resolution.getDismissed()) {
      return attempt.setRetry(resolution.getResolvedBy().getTransaction()).build();
    }
    // The dismissal of a lost transaction stops no retry.
    boolean awaitsRetry =
        transaction.getOmission() == Omission.DAMAGED
            || (transaction.getOmission() == Omission.TOO_LARGE && resolution == null);
    return attempt.setAwaitsRetry(awaitsRetry && !attempt.getWritesValue()).build();
  }

  private static void followRedirects(List<Redirect> redirects, Set<ByteString> nodes) {
    for (Redirect redirect : redirects) {
      if (nodes.contains(redirect.getFrom())) {
        nodes.add(redirect.getTo());
      }
    }
  }
}
