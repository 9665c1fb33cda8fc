package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.ErasureReport;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.LaggingStores;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes all erasures through the steps of docs/office/erasure.md, on the root's leader. Each step
 * is idempotent and stores its progress, so the next leader continues. A pass polls the long steps,
 * so that none delays a new erasure. Confined to the shard's scheduler.
 */
final class Eraser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Eraser.class);
  private static final long BUSY_POLL_MILLIS = 200;
  private static final long IDLE_POLL_MILLIS = 10_000;
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Leadership leadership;
  private final ErasureRegistry registry;
  private final ErasureCalls calls;
  private final Remover remover;
  private final ErasureErrors errors;
  private final ClusterSweep sweep;
  private final AttachmentSweep attachments;
  private final ErasureService.Node node;
  private final ErasureArchive archive;
  private final ErasureCopies copies;
  private final BooleanSupplier awaitsRestore;

  /** Requests that the next pass stores. Only a pass changes an erasure. */
  private final Set<Long> expiringIds = new HashSet<>();

  /** By erasure, the timestamp of late work that no sweep has passed yet. */
  private final Map<Long, Long> uncheckedTimestampsById = new HashMap<>();

  private Scheduler.@Nullable Timer timer;
  private boolean isRunning;
  private boolean isRequested;
  private String lastError = "";
  private @Nullable ClusterPurge purge;

  /** The timestamp of the backup that the cluster is being restored from, or 0. */
  private long restoredBackup;

  Eraser(
      Leadership leadership,
      ErasureRegistry registry,
      ErasureService.Node node,
      ErasureArchive archive,
      ErasureCopies copies,
      BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.registry = registry;
    this.node = node;
    this.archive = archive;
    this.copies = copies;
    this.awaitsRestore = awaitsRestore;
    calls = new ErasureCalls(node.router());
    sweep = new ClusterSweep(leadership, registry, calls, awaitsRestore);
    errors = new ErasureErrors(leadership);
    attachments = new AttachmentSweep(leadership, registry, node.router(), archive, errors);
    archive.setGapListener(this::requestPass);
    remover = new Remover(calls, node.clock(), leadership.getEnvironment()::nextRandomLong);
  }

  /** Runs a pass soon, if an erasure is open. */
  void requestPass() {
    isRequested = true;
    if (!isRunning) {
      schedulePass(0);
    }
  }

  ErasureReport createReport(StoredErasure erasure) {
    ErasureProgress progress = erasure.getProgress();
    ErasureReport.Builder report =
        ErasureReport.newBuilder()
            .setErasure(
                erasure.toBuilder()
                    .clearGrants()
                    .clearPlacementKeys()
                    .clearParentKeys()
                    .clearNewestStores()
                    .clearRedirectedWork());
    if (archive.findStore() != null) {
      report.setIsListedInArchive(
          progress.getCompletedAt() != 0 || (erasure.getThrough() != 0 && isArchived(erasure)));
    }
    if (progress.getCompletedAt() == 0) {
      report
          .setError(errors.findMessage(erasure).orElse(lastError))
          .setIsInArchive(isInArchive(erasure));
      report.setHasPendingAttachments(attachments.isPending(erasure));
      if (purge != null && needsPurge(erasure)) {
        report.putAllPendingNodes(purge.getPendingNodes());
      }
    }
    return report.build();
  }

  void expireArchive(long id) {
    expiringIds.add(id);
    requestPass();
  }

  /** Opens {@code erasure} again, unless its last check has covered {@code timestamp}. */
  void requireCheck(StoredErasure erasure, long timestamp) {
    uncheckedTimestampsById.merge(erasure.getId(), timestamp, Math::max);
    requestPass();
  }

  /** Returns whether the restored shards can open, because they return no erased value. */
  boolean applyAfterRestore(long backupTimestamp) {
    restoredBackup = Math.max(backupTimestamp, 1);
    requestPass();
    return registry.listErasures(_ -> true).stream()
        .allMatch(
            each ->
                !isFromOtherEpoch(each)
                    && each.getProgress().getIsInstalled()
                    && each.getProgress().getRewrittenAt() != 0);
  }

  private void schedulePass(long delayMillis) {
    if (timer != null) {
      timer.cancel();
    }
    boolean hasWork =
        !uncheckedTimestampsById.isEmpty()
            || attachments.hasWork()
            || !registry.listErasures(each -> isOpen(each) || isFromOtherEpoch(each)).isEmpty();
    timer = hasWork ? leadership.schedule(this::runPass, delayMillis) : null;
  }

  private void runPass() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    isRequested = false;
    boolean isRestoring = awaitsRestore.getAsBoolean();
    List<Supplier<CompletableFuture<?>>> steps = new ArrayList<>();
    if (!isRestoring) {
      steps.addAll(
          List.of(
              this::installErasures,
              this::sealErasures,
              this::archiveErasures,
              this::pollSweep,
              attachments::poll,
              this::pollPurge,
              this::searchDuplicates,
              this::reopenErasures,
              this::completeErasures));
    } else if (restoredBackup != 0) {
      steps.addAll(List.of(this::enterEpoch, this::installErasures, this::pollSweep));
    }
    // A step that fails, such as for an archive that is down, does not stop the others.
    List<String> messages = new ArrayList<>();
    Futures.onComplete(
        registry.runInOrder(
            steps,
            step ->
                Futures.composeOn(leadership, () -> step.get().thenRun(() -> {}))
                    .exceptionally(
                        error -> {
                          messages.add(String.valueOf(Futures.toError(error).getMessage()));
                          return null;
                        })),
        leadership,
        _ -> endPass(messages.isEmpty() ? "" : messages.getFirst()),
        error -> endPass(String.valueOf(error.getMessage())));
  }

  private void endPass(String error) {
    if (!error.isEmpty() && !error.equals(lastError)) {
      LOGGER.warn("A step of an erasure has failed, and will be repeated: {}", error);
    }
    lastError = error;
    isRunning = false;
    boolean isBusy =
        isRequested
            || sweep.isRunning()
            || attachments.hasWork()
            || purge != null
            || !registry
                .listErasures(
                    each ->
                        isOpen(each)
                            && (!each.getProgress().getIsInstalled()
                                || each.getProgress().getPurgedAt() == 0))
                .isEmpty();
    schedulePass(isBusy ? BUSY_POLL_MILLIS : IDLE_POLL_MILLIS);
  }

  /**
   * Repeats each erasure whose rewrite the backup can lack. Only the root's shard has any so far.
   */
  private CompletableFuture<?> enterEpoch() {
    Epochs epochs = leadership.getState().getEpochs();
    return registry.runInOrder(
        registry.listErasures(this::isFromOtherEpoch),
        erasure -> {
          ErasureProgress progress = erasure.getProgress();
          boolean isInBackup =
              progress.getRewrittenAt() != 0 && progress.getRewrittenAt() <= restoredBackup;
          StoredErasure.Builder restored = erasure.toBuilder();
          if (!isInBackup) {
            restored
                .clearProgress()
                .setIsRemovalLost(
                    erasure.getIsRemovalLost()
                        || Math.max(erasure.getTimestamp(), erasure.getThrough())
                            > epochs.getRestoredTimestamp());
          }
          if (restored.getIsRemovalLost()) {
            restored.clearForwardedNodes();
            erasure.getForwardedNodesList().stream()
                .filter(each -> each.getMergeTimestamp() <= epochs.getRestoredTimestamp())
                .forEach(restored::addForwardedNodes);
          }
          restored
              .getProgressBuilder()
              .setEpoch(epochs.getCurrent())
              .clearIsInstalled()
              .clearArchivedVersion();
          return registry.saveDocument(
              LostMerges.excludeOriginals(
                  registry.loadDocument(erasure).toBuilder().setErasure(restored).build(),
                  epochs.getRestoredTimestamp()));
        });
  }

  /** In the order of the revisions, because a device takes one as covering all lower ones. */
  private CompletableFuture<Void> installErasures() {
    List<StoredErasure> erasures =
        new ArrayList<>(registry.listErasures(each -> !each.getProgress().getIsInstalled()));
    erasures.sort(Comparator.comparingLong(StoredErasure::getRevision));
    return registry.runInOrder(
        erasures,
        erasure ->
            calls
                .callAll(ErasureRequest.newBuilder().setInstall(registry.loadDocument(erasure)))
                .thenComposeAsync(
                    _ ->
                        registry.updateProgress(erasure, progress -> progress.setIsInstalled(true)),
                    leadership));
  }

  /** Old work can have committed between the removal and the installation. */
  private CompletableFuture<?> sealErasures() {
    return registry.runInOrder(
        registry.listErasures(
            each -> each.getThrough() == 0 && each.getProgress().getIsInstalled()),
        erasure ->
            errors
                .isolate(erasure, () -> sealErasure(erasure))
                .thenComposeAsync(_ -> installErasures(), leadership));
  }

  private CompletableFuture<Void> sealErasure(StoredErasure erasure) {
    return remover
        .seal(registry.loadDocument(erasure))
        .thenCompose(this::addNewestStores)
        .thenComposeAsync(
            document -> {
              ErasureDocument.Builder sealed = document.toBuilder();
              sealed
                  .getErasureBuilder()
                  .setProgress(
                      erasure.getProgress().toBuilder()
                          .clearIsInstalled()
                          .clearRewrittenAt()
                          .clearSweptThrough()
                          .clearPurgedAt());
              return registry.saveDocument(sealed.build());
            },
            leadership);
  }

  /** A store that first downloads later cannot get the values. */
  private CompletableFuture<ErasureDocument> addNewestStores(ErasureDocument document) {
    return calls
        .callAll(ErasureRequest.newBuilder().setListDevices(Long.MAX_VALUE))
        .thenApply(
            responses -> {
              List<LaggingStores.Store> stores =
                  responses.stream()
                      .flatMap(each -> each.getDevices().getStoresList().stream())
                      .toList();
              ErasureDocument.Builder result = document.toBuilder();
              result
                  .getErasureBuilder()
                  .setNewestStores(
                      LaggingStores.newBuilder()
                          .addAllStores(StoreLister.selectNewest(stores))
                          .build()
                          .toByteString());
              return result.build();
            });
  }

  private CompletableFuture<?> archiveErasures() {
    ObjectStore store = archive.findStore();
    if (store == null) {
      return DONE;
    }
    return registry.runInOrder(
        registry.listErasures(
            each ->
                isOpen(each)
                    && each.getThrough() != 0
                    && (!isArchived(each) || each.getProgress().getHasUnarchivedRevision())),
        erasure ->
            copies
                .writeCopy(store, erasure)
                .thenComposeAsync(
                    _ ->
                        registry.updateProgress(
                            erasure,
                            progress ->
                                progress
                                    .setArchivedVersion(erasure.getThrough())
                                    .clearHasUnarchivedRevision()),
                    leadership));
  }

  private CompletableFuture<?> pollSweep() {
    return sweep
        .poll()
        .thenComposeAsync(
            hasEnded -> {
              isRequested |= hasEnded;
              return hasEnded ? installErasures() : DONE;
            },
            leadership);
  }

  private CompletableFuture<?> pollPurge() {
    if (purge == null && !registry.listErasures(Eraser::needsPurge).isEmpty()) {
      purge = new ClusterPurge(leadership, calls, node);
    }
    ClusterPurge current = purge;
    if (current == null) {
      return DONE;
    }
    return current
        .poll()
        .thenComposeAsync(
            hasEnded -> {
              if (!hasEnded) {
                return DONE;
              }
              purge = null;
              isRequested = true;
              return registry.runInOrder(
                  registry.listErasures(
                      each ->
                          needsPurge(each)
                              && each.getProgress().getRewrittenAt() < current.getMark()),
                  erasure ->
                      registry.updateProgress(
                          erasure, progress -> progress.setPurgedAt(current.getMark())));
            },
            leadership);
  }

  private CompletableFuture<?> searchDuplicates() {
    return registry.runInOrder(
        registry.listErasures(
            each ->
                isOpen(each)
                    && each.getProgress().getPurgedAt() != 0
                    && !each.getProgress().getHasSearchedDuplicates()),
        erasure -> {
          ClusterSweep.checkVersion(node.router());
          return calls
              .callAll(ErasureRequest.newBuilder().setListMissedDuplicates(erasure.getId()))
              .thenComposeAsync(responses -> saveDuplicates(erasure, responses), leadership);
        });
  }

  private CompletableFuture<Void> saveDuplicates(
      StoredErasure erasure, List<ErasureResponse> responses) {
    isRequested = true;
    if (!responses.stream().allMatch(ErasureResponse::getIsDone)) {
      return DONE;
    }
    List<ByteString> duplicates =
        responses.stream()
            .flatMap(each -> each.getDuplicatesList().stream())
            .limit(MemberCollector.MAX_EXCLUSION_COUNT)
            .toList();
    return registry.updateProgress(
        erasure,
        progress -> progress.setHasSearchedDuplicates(true).addAllMissedDuplicates(duplicates));
  }

  /** Another expiry of the archive needs another request. */
  private CompletableFuture<?> reopenErasures() {
    uncheckedTimestampsById
        .entrySet()
        .removeIf(
            entry ->
                registry.getErasure(entry.getKey()).getProgress().getSweptThrough()
                    >= entry.getValue());
    return registry.runInOrder(
        registry.listErasures(
            each ->
                each.getProgress().getIsClosed()
                    && uncheckedTimestampsById.containsKey(each.getId())),
        erasure -> {
          isRequested = true;
          expiringIds.remove(erasure.getId());
          return registry.updateProgress(
              erasure,
              progress -> progress.clearIsClosed().clearCompletedAt().clearExpiresArchive());
        });
  }

  private CompletableFuture<?> completeErasures() {
    return registry.runInOrder(
        registry.listErasures(Eraser::isOpen),
        erasure -> {
          ErasureProgress progress = erasure.getProgress();
          if (expiringIds.contains(erasure.getId()) && !progress.getExpiresArchive()) {
            isRequested = true;
            return registry.updateProgress(erasure, updated -> updated.setExpiresArchive(true));
          }
          if (progress.getExpiresArchive() && progress.getPurgedAt() != 0) {
            archive.expireThrough(progress.getPurgedAt());
          }
          boolean isPending =
              !progress.getIsClosed()
                  || !progress.getHasSearchedDuplicates()
                  || isInArchive(erasure)
                  || attachments.isPending(erasure);
          return isPending ? DONE : completeErasure(erasure);
        });
  }

  private CompletableFuture<Void> completeErasure(StoredErasure erasure) {
    ObjectStore store = archive.findStore();
    return (store == null ? CompletableFuture.completedFuture(false) : store.keepsVersions())
        .thenComposeAsync(
            keepsVersions -> {
              LOGGER.info("Erasure {} is complete", ErasureRegistry.formatId(erasure.getId()));
              return registry.updateProgress(
                  erasure,
                  progress ->
                      progress
                          .setHasArchiveVersions(keepsVersions)
                          .setCompletedAt(leadership.issueTimestamp()));
            },
            leadership);
  }

  private boolean isInArchive(StoredErasure erasure) {
    long purgedAt = erasure.getProgress().getPurgedAt();
    return archive.findStore() != null
        && (purgedAt == 0 || archive.getRetainedFrom() <= purgedAt || !isArchived(erasure));
  }

  private static boolean isArchived(StoredErasure erasure) {
    return erasure.getProgress().getArchivedVersion() == erasure.getThrough();
  }

  private static boolean isOpen(StoredErasure erasure) {
    return erasure.getProgress().getCompletedAt() == 0 || !erasure.getProgress().getIsInstalled();
  }

  private static boolean needsPurge(StoredErasure erasure) {
    return erasure.getThrough() != 0
        && erasure.getProgress().getRewrittenAt() != 0
        && erasure.getProgress().getPurgedAt() == 0;
  }

  private boolean isFromOtherEpoch(StoredErasure erasure) {
    return erasure.getProgress().getEpoch() != leadership.getState().getEpochs().getCurrent();
  }
}
