package io.nomadtree.server.erasure;

import io.nomadtree.core.Attachment;
import io.nomadtree.server.attachment.AttachmentStore;
import io.nomadtree.server.attachment.AttachmentWork;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.AttachmentManifest;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the attachments of erased values, after each sweep of the history, for one erasure at a
 * time. Confined to the scheduler of the root's shard.
 */
final class AttachmentSweep {
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  /** The deletion for {@code erasure}, in the state that it had at the start. */
  private record Job(StoredErasure erasure, long gap, CompletableFuture<Boolean> hasSucceeded) {}

  private final Leadership leadership;
  private final ErasureRegistry registry;
  private final ShardRouter router;
  private final ErasureArchive archive;
  private final ErasureErrors errors;
  private @Nullable Job job;

  /** The next job takes the following ID, so that one which always fails delays no other. */
  private long lastId;

  AttachmentSweep(
      Leadership leadership,
      ErasureRegistry registry,
      ShardRouter router,
      ErasureArchive archive,
      ErasureErrors errors) {
    this.errors = errors;
    this.leadership = leadership;
    this.registry = registry;
    this.router = router;
    this.archive = archive;
  }

  boolean hasWork() {
    return !registry.listErasures(this::isPending).isEmpty();
  }

  /** After a gap, the store can be an earlier copy, so even a complete erasure is pending. */
  boolean isPending(StoredErasure erasure) {
    ErasureProgress progress = erasure.getProgress();
    return archive.findStore() != null
        && progress.getRewrittenAt() != 0
        && ((progress.getCompletedAt() == 0 && !progress.getHasDeletedAttachments())
            || progress.getSweptAttachmentGap() < getGap());
  }

  private long getGap() {
    return leadership.getState().getEpochs().getState().getAttachmentGap();
  }

  /** Starts or polls a deletion, and records one that has ended. */
  CompletableFuture<Void> poll() {
    Job current = job;
    if (current != null) {
      if (!current.hasSucceeded.isDone()) {
        return DONE;
      }
      job = null;
      return current.hasSucceeded.resultNow() ? recordDeletion(current.erasure, current.gap) : DONE;
    }
    // An upload notices an erasure only once its shard knows `through`.
    List<StoredErasure> due =
        registry.listErasures(
            each ->
                isPending(each) && each.getThrough() != 0 && each.getProgress().getIsInstalled());
    if (!due.isEmpty()) {
      ObjectStore objects = Objects.requireNonNull(archive.findStore());
      StoredErasure next =
          due.stream()
              .filter(each -> Long.compareUnsigned(each.getId(), lastId) > 0)
              .findFirst()
              .orElse(due.getFirst());
      lastId = next.getId();
      job =
          new Job(
              next,
              getGap(),
              errors.isolate(
                  next,
                  () ->
                      deleteAttachments(
                          new AttachmentStore(objects), registry.loadRedaction(next))));
    }
    return DONE;
  }

  private CompletableFuture<Void> recordDeletion(StoredErasure started, long gap) {
    StoredErasure erasure = registry.getErasure(started.getId());
    boolean hasSweptSince =
        erasure.getRevision() != started.getRevision()
            || erasure.getProgress().getIsClosed() != started.getProgress().getIsClosed();
    return hasSweptSince
        ? DONE
        : registry.updateProgress(
            erasure,
            progress -> progress.setHasDeletedAttachments(true).setSweptAttachmentGap(gap));
  }

  private CompletableFuture<Void> deleteAttachments(AttachmentStore store, Redaction redaction) {
    Set<String> directories =
        redaction.listNodes().stream()
            .map(UploadName::getNodeDirectory)
            .collect(Collectors.toSet());
    return registry
        .runInOrder(
            redaction.getErasure().getPlacementKeysList(),
            key ->
                listWithReceipts(store, UploadName.getPartitionDirectory(key))
                    .thenCompose(
                        names ->
                            registry.runInOrder(
                                names.stream().filter(directories::contains).toList(),
                                directory -> sweepNode(store, redaction, directory))))
        .thenCompose(_ -> store.objects().listDirectory(UploadName.FAILED_DIRECTORY))
        .thenCompose(
            markers ->
                registry.runInOrder(markers, marker -> sweepFailedWork(store, redaction, marker)))
        .thenCompose(_ -> store.objects().deleteUnfinishedWrites());
  }

  private CompletableFuture<Void> sweepNode(
      AttachmentStore store, Redaction redaction, String directory) {
    return listWithReceipts(store, directory)
        .thenCompose(
            names ->
                registry.runInOrder(
                    names.stream()
                        .map(UploadName::find)
                        .filter(upload -> upload != null && isErased(redaction, upload))
                        .distinct()
                        .toList(),
                    upload -> store.deleteUpload(upload, leadership)));
  }

  /** Also yields the names that only a receipt has, as after the loss of an upload. */
  private static CompletableFuture<List<String>> listWithReceipts(
      AttachmentStore store, String directory) {
    return store
        .objects()
        .listDirectory(directory)
        .thenCombine(
            store.objects().listDirectory(UploadName.toReceiptName(directory)),
            (names, receipts) ->
                Stream.concat(names.stream(), receipts.stream().map(UploadName::fromReceiptName))
                    .distinct()
                    .toList());
  }

  private static boolean isErased(Redaction redaction, UploadName upload) {
    return upload.timestamp() <= redaction.getThrough()
        && !isShared(redaction.getErasure(), upload)
        && (redaction.isWhole()
            || redaction.getErasure().getFieldsList().stream().anyMatch(upload::hasField));
  }

  private static boolean isShared(StoredErasure erasure, UploadName upload) {
    return upload.isUploadOfAny(erasure.getExclusions().getSharedAttachmentsList());
  }

  /** Failed work can name a node that has never existed, and its retry can write another node. */
  private CompletableFuture<Void> sweepFailedWork(
      AttachmentStore store, Redaction redaction, String markerName) {
    UploadName upload = UploadName.find(markerName);
    if (upload == null || isShared(redaction.getErasure(), upload)) {
      return DONE;
    }
    return store
        .objects()
        .getObject(markerName)
        .thenComposeAsync(
            bytes -> {
              if (bytes.isEmpty()) {
                return DONE;
              }
              AttachmentManifest marker = AttachmentStore.parseManifest(markerName, bytes.get());
              Attachment attachment = Attachment.parse(marker.getAttachment());
              return AttachmentWork.load(router, marker.getTransaction(), attachment)
                  .thenComposeAsync(
                      work ->
                          isErased(redaction, upload, attachment, work)
                              ? store.deleteUpload(upload, leadership)
                              : DONE,
                      leadership);
            },
            leadership);
  }

  /** Any erasure can have redacted {@code work}, and left its content to a live copy. */
  private boolean isErased(
      Redaction redaction, UploadName upload, Attachment attachment, AttachmentWork work) {
    return (work.isErased() && registry.listErasures(each -> isShared(each, upload)).isEmpty())
        || (work.last().getTimestamp() <= redaction.getThrough()
            && work.listRedirectTargets().stream()
                .anyMatch(node -> redaction.erasesField(node, attachment.field())));
  }
}
