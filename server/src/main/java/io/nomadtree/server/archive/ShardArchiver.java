package io.nomadtree.server.archive;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.commit.VerdictFence;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveFence;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveRequest;
import io.nomadtree.server.proto.ArchiveResponse;
import io.nomadtree.server.proto.ArchiveState;
import io.nomadtree.server.proto.ArchiveUpdate;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.ArchiveQueue;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.storage.RangeCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard leader's part in the archive: it turns the queue on, keeps it within its limit, and
 * answers the fences of the rounds. Confined to the shard's scheduler, except for {@link
 * #getStatus}.
 */
public final class ShardArchiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardArchiver.class);

  /** Entries that no round has taken for this long are uploaded without one. */
  private static final long UPLOAD_DELAY_MILLIS = 1000;

  private static final long RESTORE_POLL_MILLIS = 50;

  private final Leadership leadership;
  private final ShardRouter router;
  private final VerdictFence verdicts;
  private final ArchiveSettings settings;
  private final BooleanSupplier awaitsRestore;
  private final ArchiveQueue queue;
  private final ClusterStopper stopper;
  private final RoundRequester requester;
  private final @Nullable SegmentUploader uploader;

  /** Only on the root's shard. */
  private final @Nullable RoundRunner rounds;

  /** Only on the other shards. */
  private final @Nullable SealWatcher sealWatcher;

  private final CompletableFuture<Void> claimed;
  private boolean isStarted;
  private boolean isUploadScheduled;
  private boolean isDropping;
  private volatile String uploadError = "";

  /** Create it before the term's first decision is appended, so that the queue has that too. */
  public ShardArchiver(
      Leadership leadership,
      VerdictFence verdicts,
      ShardRouter router,
      ArchiveSettings settings,
      ArchivePeers peers,
      MemoryBudget uploadMemory,
      ArchiveInventory inventory,
      BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.router = router;
    this.verdicts = verdicts;
    this.settings = settings;
    this.awaitsRestore = awaitsRestore;
    queue = leadership.getState().getArchiveQueue();
    leadership.observe(queue.getState().getHighestTimestamp());
    claimed = claimQueue();
    stopper = new ClusterStopper(leadership, router, settings.location());
    requester = new RoundRequester(leadership, router);
    ObjectStore store = settings.store();
    uploader =
        store == null
            ? null
            : new SegmentUploader(leadership, store, settings.location(), uploadMemory);
    rounds =
        store == null || leadership.getRange().firstKey() != 0
            ? null
            : new RoundRunner(
                leadership,
                router,
                new ManifestWriter(leadership, store, settings.location(), peers),
                inventory,
                this::stopOnConflict);
    sealWatcher =
        store == null || rounds != null
            ? null
            : new SealWatcher(leadership, store, settings.location(), stopper);

    leadership.whenDone(claimed, this::start);
  }

  public void close() {
    queue.setListener(() -> {});
  }

  /**
   * Throws if the shard has stopped. A backup, which also probes and needs the secret, still works
   * then, and decided commits finish.
   */
  public void checkRequest(ShardRequest request) {
    if (!stopper.getReason().isEmpty()
        && !request.hasBackup()
        && !request.hasFinish()
        && !request.hasResolve()
        && !request.hasProbe()
        && !request.getInspection().hasTokenEndings()
        && !request.getInspection().hasIdempotencySecret()
        && !request.getInspection().hasArchiveIdentity()
        && !request.getArchive().hasStop()) {
      throw Futures.createUnavailable("the cluster has stopped: " + stopper.getReason());
    }
    if (request.getUpload().getIsImport()) {
      checkImport();
    }
  }

  /** Imports get half of the queue, which leaves the rest to the devices. */
  private void checkImport() {
    long queuedBytes = queue.getState().getQueuedBytes();
    if (queuedBytes > settings.maxQueueBytes() / 2) {
      throw new NomadtreeException(
          ErrorCode.OVERLOADED,
          "shard %d takes no import while %d bytes wait for the archive"
              .formatted(leadership.getShardId(), queuedBytes));
    }
  }

  /** Returns null if the shard neither archives nor has stopped. */
  public @Nullable ArchiveStatus getStatus() {
    if (!queue.isEnabled() && stopper.getReason().isEmpty()) {
      return null;
    }
    ArchiveStatus.Builder status =
        ArchiveStatus.newBuilder()
            .setLagMillis(requester.getLagMillis())
            .setQueuedBytes(queue.getState().getQueuedBytes())
            .setMaxQueuedBytes(settings.maxQueueBytes())
            .setError(uploader == null ? describeMissingStore() : uploadError)
            .setStopReason(stopper.getReason());
    if (rounds != null) {
      status.setArchivedTimestamp(rounds.getArchivedTimestamp()).setNeedsBase(rounds.needsBase());
      if (!rounds.getError().isEmpty()) {
        status.setError(rounds.getError());
      }
    }
    return status.build();
  }

  /**
   * On the root's leader: yields the manifest of a round that begins after this call. Fails if that
   * round fails.
   */
  public CompletableFuture<ArchiveManifest> runRound() {
    return rounds == null || !isStarted || !stopper.getReason().isEmpty()
        ? CompletableFuture.failedFuture(
            Futures.createUnavailable("this leader runs no rounds of the archive"))
        : rounds.runUrgentRound();
  }

  /** On the root's leader: returns whether no restore reaches the last round without a new base. */
  public boolean needsBase() {
    return rounds != null && rounds.needsBase();
  }

  /**
   * On the root's leader: returns whether attachments can have been confirmed in an archive that is
   * now off, fails or has a gap. A backup horizon that no base has raised then needs an equal
   * {@code attachment_gap}, or devices delete the last copies. False before cluster version 1.
   */
  public boolean canLackAttachments() {
    ArchiveStatus status = getStatus();
    return queue.getState().getArchiveId() != 0
        && router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)
        && (status == null || !status.getError().isEmpty() || status.getNeedsBase());
  }

  public CompletableFuture<ArchiveResponse> handleRequest(ArchiveRequest request) {
    return claimed.thenComposeAsync(_ -> dispatchRequest(request), leadership);
  }

  private CompletableFuture<ArchiveResponse> dispatchRequest(ArchiveRequest request) {
    if (request.hasStop()) {
      return stopper
          .stopCluster(request.getStop())
          .thenApply(_ -> ArchiveResponse.getDefaultInstance());
    }

    if (uploader == null || (request.hasWait() && rounds == null)) {
      throw Futures.createUnavailable(describeMissingStore());
    }
    if (!isStarted) {
      throw Futures.createUnavailable(
          "shard " + leadership.getShardId() + " has not begun to archive");
    }
    return request.hasWait() && rounds != null
        ? rounds.awaitManifest(request.getWait())
        : fence(uploader, request.getFence());
  }

  private CompletableFuture<Void> claimQueue() {
    boolean isEnabled = !settings.isTurnedOff() && (settings.store() != null || queue.isEnabled());
    int shardId = isEnabled ? leadership.getShardId() : 0;
    if (shardId == queue.getState().getShardId()) {
      return CompletableFuture.completedFuture(null);
    }
    ArchiveUpdate.Builder update = ArchiveUpdate.newBuilder().setResetShardId(shardId);
    if (!queue.isEnabled() && !awaitsRestore.getAsBoolean() && hasState()) {
      update.setCompleteAfter(leadership.issueTimestamp());
    }
    return leadership.append(ShardEntry.newBuilder().setArchiveUpdate(update));
  }

  /** Keys that begin with the byte 0 belong to the replication layer. */
  private boolean hasState() {
    try (RangeCursor cursor = new RangeCursor(leadership.getState().getStore())) {
      cursor.seek(new byte[] {1});
      return cursor.isBefore(new byte[] {-1});
    }
  }

  /** A restore chooses the epoch, and so the directory. */
  private void start() {
    if (!queue.isEnabled() || !stopper.getReason().isEmpty()) {
      return;
    }
    if (awaitsRestore.getAsBoolean()) {
      leadership.schedule(this::start, RESTORE_POLL_MILLIS);
      return;
    }
    isStarted = true;
    queue.setListener(this::observeEntry);
    if (rounds != null) {
      rounds.start();
    }
    if (sealWatcher != null) {
      sealWatcher.scheduleCheck();
    }
    // This finds a stale copy also while the root's shard is down.
    if (queue.getState().getArchiveId() != 0) {
      var _ = uploadQueue(queue.getState().getQueuedPosition());
    }
    if (queue.getState().getHighestTimestamp() != 0) {
      observeEntry();
    }
  }

  private void observeEntry() {
    requester.requestRound(queue.getState().getHighestTimestamp());
    scheduleUpload();
    if (queue.getState().getQueuedBytes() > settings.maxQueueBytes() && !isDropping) {
      isDropping = true;
      leadership.execute(this::dropQueue);
    }
  }

  private void dropQueue() {
    LOGGER.error(
        "Shard {}: dropping {} bytes that wait for the archive, which now needs a new base backup",
        leadership.getShardId(),
        queue.getState().getQueuedBytes());
    ArchiveUpdate.Builder update =
        ArchiveUpdate.newBuilder().setResetShardId(leadership.getShardId());
    leadership.whenDone(
        leadership.append(ShardEntry.newBuilder().setArchiveUpdate(update)),
        () -> isDropping = false);
  }

  private void scheduleUpload() {
    if (!isUploadScheduled) {
      isUploadScheduled = true;
      long endPosition = queue.getState().getNextPosition();
      leadership.schedule(() -> uploadOverdue(endPosition), UPLOAD_DELAY_MILLIS);
    }
  }

  private void uploadOverdue(long overduePosition) {
    ArchiveState state = queue.getState();
    CompletableFuture<Void> uploaded =
        state.getQueuedPosition() < overduePosition
            ? uploadQueue(state.getNextPosition())
            : CompletableFuture.completedFuture(null);
    var _ =
        uploaded.whenCompleteAsync(
            (_, _) -> {
              isUploadScheduled = false;
              if (queue.getState().getQueuedBytes() > 0) {
                scheduleUpload();
              }
            },
            leadership);
  }

  private CompletableFuture<Void> uploadQueue(long endPosition) {
    return uploader == null || !stopper.getReason().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : recordOutcome(uploader.uploadUntil(endPosition));
  }

  /** Awaits the verdicts and the settings that can be at or below the fence, and uploads them. */
  private CompletableFuture<ArchiveResponse> fence(SegmentUploader segments, ArchiveFence fence) {
    // A range never grows, so a larger one is from before a split, whose other half has the
    // entries.
    if (fence.getNextPosition() > queue.getState().getNextPosition()
        || (fence.hasLastKey()
            && Long.compareUnsigned(leadership.getRange().lastKey(), fence.getLastKey()) > 0)) {
      return recordOutcome(segments.reportStaleCopy());
    }
    if (sealWatcher != null) {
      sealWatcher.observeFence(fence);
    }
    segments.expectHeader(fence.getClusterId(), fence.getArchiveId());
    return CompletableFuture.allOf(
            verdicts.closeThrough(fence.getTimestamp()), leadership.getLastTimestampedAppend())
        .thenComposeAsync(
            _ -> recordOutcome(segments.uploadUntil(queue.getState().getNextPosition())),
            leadership)
        .thenApplyAsync(_ -> describeFence(segments, fence), leadership);
  }

  private ArchiveResponse describeFence(SegmentUploader segments, ArchiveFence fence) {
    ArchiveState state = queue.getState();
    if (state.getArchiveId() != fence.getArchiveId()) {
      throw Futures.createUnavailable(
          "the leaders of shard %d and of the root's shard see different archives at %s"
              .formatted(leadership.getShardId(), settings.location()));
    }
    return ArchiveResponse.newBuilder()
        .setShard(
            ManifestShard.newBuilder()
                .setShardId(leadership.getShardId())
                .setFirstKey(leadership.getRange().firstKey())
                .setLastKey(leadership.getRange().lastKey())
                .setFirstPosition(state.getFirstPosition())
                .setNextPosition(segments.getUploadedPosition())
                .setHighestTimestamp(state.getHighestTimestamp()))
        .setCompleteAfter(state.getCompleteAfter())
        .addAllSegmentPositions(segments.listSegmentsFrom(fence.getNextPosition()))
        .setTermPosition(segments.getConnectedPosition())
        .setCeiling(
            Math.max(
                leadership.getLogicalClock(), leadership.getState().getCounters().getCeiling()))
        .build();
  }

  private <T> CompletableFuture<T> recordOutcome(CompletableFuture<T> upload) {
    return upload.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null) {
            uploadError = "";
            return;
          }
          NomadtreeException cause = Futures.toError(failure);
          if (uploadError.isEmpty()) {
            LOGGER.warn("Shard {} cannot archive: {}", leadership.getShardId(), cause.getMessage());
          }
          uploadError = String.valueOf(cause.getMessage());
          stopOnConflict(cause);
        },
        leadership);
  }

  private void stopOnConflict(NomadtreeException failure) {
    if (failure instanceof ArchiveConflictException conflict) {
      var _ = stopper.stopCluster(conflict.getStop());
    }
  }

  private String describeMissingStore() {
    return "the leader of shard " + leadership.getShardId() + " has no archive in its node.json";
  }
}
