package io.nomadtree.server.office;

import io.nomadtree.core.Attachment;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.attachment.AttachmentStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.InspectionRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the attachments in an author's failed work that the store lacks, and that the author cannot
 * upload. Each answer is kept, so all listings of one retry agree. Not thread-safe.
 */
final class MissingAttachments {
  private final ClusterAccess cluster;
  private final @Nullable ObjectStore objects;
  private final TransactionRecord work;
  private final Map<Attachment, Boolean> isMissingByAttachment = new HashMap<>();
  private @Nullable Boolean isAuthorRevoked;

  /** {@code objects} is null if the cluster has no archive. */
  MissingAttachments(ClusterAccess cluster, @Nullable ObjectStore objects, TransactionRecord work) {
    this.cluster = cluster;
    this.objects = objects;
    this.work = work;
  }

  /** Sends no request unless {@code operation} writes an attachment. */
  boolean isAnyWrittenBy(Operation operation) {
    return Attachment.listWrittenBy(operation).stream()
        .anyMatch(attachment -> isMissingByAttachment.computeIfAbsent(attachment, this::isMissing));
  }

  private boolean isMissing(Attachment attachment) {
    return isAuthorRevoked()
        && (objects == null || new AttachmentStore(objects).listUploads(attachment).isEmpty());
  }

  private boolean isAuthorRevoked() {
    if (isAuthorRevoked == null) {
      isAuthorRevoked =
          cluster
              .getCalls()
              .callOwner(
                  work.getTransaction().getId().getHomeKey(),
                  InspectionRequest.newBuilder().setTokenEndings(0))
              .getTokenEndings()
              .getRevokedSubjectsList()
              .contains(work.getAuthor());
    }
    return isAuthorRevoked;
  }
}
