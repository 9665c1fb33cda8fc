package io.nomadtree.server.office;

import static io.nomadtree.server.office.ClusterAccess.await;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UploadAttachmentRequest;
import io.nomadtree.protocol.UploadAttachmentResponse;
import io.nomadtree.protocol.UploadAttachmentResponse.Status;
import io.nomadtree.server.attachment.AttachmentStore;
import io.nomadtree.server.attachment.AttachmentWork;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.proto.AttachmentManifest;
import io.nomadtree.server.proto.ErasureMark;
import io.nomadtree.server.rpc.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * Stores the content of an attachment that a stored transaction writes. That transaction has been
 * judged by the grants and rules, and an erasure redacts it, so an upload needs no rights of its
 * own. Thread-safe; the methods block.
 */
final class AttachmentUploads {
  private record Upload(
      ClusterAccess cluster,
      Attachment attachment,
      TransactionId transaction,
      UploadName name,
      AttachmentWork work) {}

  private final AttachmentStore store;
  private final HashChecks hashChecks = new HashChecks();

  AttachmentUploads(AttachmentStore store) {
    this.store = store;
  }

  UploadAttachmentResponse upload(ClusterAccess cluster, UploadAttachmentRequest request) {
    Attachment attachment = Attachment.parse(request.getAttachment());
    TransactionId transaction = TransactionIds.parse(request.getTransaction());
    checkRange(
        attachment, Integer.toUnsignedLong(request.getOffset()), request.getContent().size());
    AttachmentWork work =
        await(AttachmentWork.load(cluster.reads().router(), transaction, attachment));
    if (work.first().getTimestamp() != 0
        && !cluster.principal().isAdministrator()
        && !work.first().getAuthor().equals(cluster.principal().subject())) {
      throw new NomadtreeException(
          ErrorCode.NOT_AUTHORIZED,
          "transaction " + request.getTransaction() + " belongs to another token subject");
    }
    UploadName name = UploadName.of(attachment, work.first().getTimestamp());
    Upload upload = new Upload(cluster, attachment, transaction, name, work);
    if (work.isUndecided()) {
      return createReply(Status.DEFERRED).build();
    }
    if (!(work.usesValue() || (work.isErased() && isShared(cluster, name, work)))
        || isErased(upload)) {
      return createReply(Status.UNUSED).build();
    }
    checkStore(upload);
    UploadAttachmentResponse.Builder reply =
        storeContent(upload, request.getOffset(), request.getContent());
    if (reply.getStatus() == Status.STORED) {
      writeReceipt(cluster, name);
      checkStore(upload);
    }
    return (deleteIfErased(upload) ? createReply(Status.UNUSED) : reply).build();
  }

  private void checkStore(Upload upload) {
    new StoreCheck(upload.cluster.reads().router(), store.objects())
        .checkForKey(upload.transaction.getHomeKey());
  }

  /** An erasure of release 0.4.0 would leave the receipt, and each restore would report a loss. */
  private void writeReceipt(ClusterAccess cluster, UploadName name) {
    if (cluster.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
      store.writeReceipt(name);
    }
  }

  /** Stores an object of a backup, unless its attachment has been erased since. */
  void restoreObject(ClusterAccess cluster, String objectName, ByteString content) {
    UploadName name = UploadName.find(objectName);
    if (name == null || objectName.endsWith("/")) {
      throw Arguments.createMalformed("\"" + objectName + "\" is no object of an attachment");
    }
    List<NodeId> nodes = List.of(name.node());
    if (isErased(cluster, name, nodes, name.timestamp())) {
      // A move can have copied its receipt after the erasure.
      await(store.deleteUpload(name, cluster.runtime().executor()));
      return;
    }
    AttachmentManifest manifest =
        objectName.equals(name.getManifestName())
            ? AttachmentStore.parseManifest(objectName, content)
            : null;
    await(store.objects().putObject(objectName, content));
    if (manifest != null) {
      writeReceipt(cluster, name);
    }
    if (isErased(cluster, name, nodes, name.timestamp())
        || (manifest != null && isErasedWork(cluster, name, manifest))) {
      await(store.deleteUpload(name, cluster.runtime().executor()));
    }
  }

  /** Returns whether an erasure has removed the value from failed work, or from its retry. */
  private static boolean isErasedWork(
      ClusterAccess cluster, UploadName name, AttachmentManifest manifest) {
    Attachment attachment = Attachment.parse(manifest.getAttachment());
    AttachmentWork work =
        await(AttachmentWork.load(cluster.reads().router(), manifest.getTransaction(), attachment));
    return (work.isErased() && !isShared(cluster, name, work))
        || isErased(cluster, name, work.listRedirectTargets(), work.last().getTimestamp());
  }

  private UploadAttachmentResponse.Builder storeContent(
      Upload upload, int offset, ByteString content) {
    int size = upload.attachment.size();
    // An erasure cannot find these by the node in the value.
    boolean needsMarker =
        !upload.work.first().getIsCommitted() || !upload.work.listRedirectTargets().isEmpty();
    if (offset == 0 && !content.isEmpty() && needsMarker) {
      store.markFailed(upload.name, upload.attachment, upload.transaction);
    }
    if (content.size() == size && size <= AttachmentStore.MAX_PART_BYTES) {
      store.storeWhole(upload.name, upload.attachment, upload.transaction, content);
      return createStoredReply(upload);
    }
    if (!content.isEmpty()) {
      hashChecks.discardFailure(upload.name);
    }
    store.storeParts(upload.name, offset, content);
    if (!content.isEmpty() && offset + content.size() < size) {
      return createReply(Status.INCOMPLETE).setOffset(offset + content.size());
    }
    OptionalInt storedBytes =
        hashChecks.awaitCheck(
            upload.name, size, () -> completeUpload(upload), upload.cluster.runtime().executor());
    return storedBytes.equals(OptionalInt.of(size))
        ? createStoredReply(upload)
        : createReply(Status.INCOMPLETE).setOffset(storedBytes.orElse(size));
  }

  private int completeUpload(Upload upload) {
    int storedBytes = store.completeUpload(upload.name, upload.attachment, upload.transaction);
    return deleteIfErased(upload) ? 0 : storedBytes;
  }

  /** Call it after a write, which can have followed the erasure's own deletion. */
  private boolean deleteIfErased(Upload upload) {
    boolean isErased = isErased(upload);
    if (isErased) {
      await(store.deleteUpload(upload.name, upload.cluster.runtime().executor()));
    }
    return isErased;
  }

  private static boolean isErased(Upload upload) {
    AttachmentWork work = upload.work;
    // Without its operations, it is unknown which values the redaction of late work has removed.
    boolean isUnknown = work.last().getIsPruned() && work.last().getIsRedacted();
    return isErased(
            upload.cluster,
            upload.name,
            List.of(upload.name.node()),
            isUnknown ? 0 : upload.name.timestamp())
        || isErased(
            upload.cluster, upload.name, work.listRedirectTargets(), work.last().getTimestamp());
  }

  private static boolean isErased(
      ClusterAccess cluster, UploadName name, List<NodeId> nodes, long timestamp) {
    return listMarks(cluster, name, nodes, timestamp).stream()
        .anyMatch(mark -> !name.isUploadOfAny(mark.getSharedAttachmentsList()));
  }

  /** Returns whether an erasure has left the content to a live copy of the value. */
  private static boolean isShared(ClusterAccess cluster, UploadName name, AttachmentWork work) {
    List<NodeId> nodes = new ArrayList<>(work.listRedirectTargets());
    nodes.add(name.node());
    return listMarks(cluster, name, nodes, name.timestamp()).stream()
        .anyMatch(mark -> name.isUploadOfAny(mark.getSharedAttachmentsList()));
  }

  private static List<ErasureMark> listMarks(
      ClusterAccess cluster, UploadName name, List<NodeId> nodes, long timestamp) {
    return await(ErasureRequests.createCalls(cluster).readMarksOfCommit(nodes, timestamp)).stream()
        .filter(
            mark ->
                mark.getFieldsCount() == 0
                    || mark.getFieldsList().stream().anyMatch(name::hasField))
        .toList();
  }

  private static void checkRange(Attachment attachment, long offset, int byteCount) {
    if (offset + byteCount > attachment.size()) {
      throw Arguments.createMalformed(
          "offset %d and %d bytes of content exceed the attachment's size of %d"
              .formatted(offset, byteCount, attachment.size()));
    }
    if (byteCount > 0
        && byteCount < Attachment.MIN_PART_BYTES
        && offset + byteCount < attachment.size()) {
      throw Arguments.createMalformed(
          "the content has %d bytes, and ends before the attachment's size of %d; only the last part may have less than %d"
              .formatted(byteCount, attachment.size(), Attachment.MIN_PART_BYTES));
    }
  }

  private static UploadAttachmentResponse.Builder createStoredReply(Upload upload) {
    return createReply(Status.STORED)
        .setOffset(upload.attachment.size())
        .setTimestamp(
            Math.max(
                upload.name.timestamp(),
                upload.cluster.reads().clock().getTime().getCurrentTimestamp()));
  }

  private static UploadAttachmentResponse.Builder createReply(Status status) {
    return UploadAttachmentResponse.newBuilder().setStatus(status);
  }
}
