package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.ClusterStopper;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.erasure.ErasureCalls;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BackupUpdate;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.retention.HorizonPlanner;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's part in backups and restores. It keeps no state between requests, so either
 * continues across leader changes and splits. Call it on the shard's scheduler.
 */
public final class BackupService {
  /** The size of {@code begin_backup}. */
  public static final int SECRET_BYTES = 32;

  private final Leadership leadership;
  private final ShardState state;
  private final ReadGate gate;
  private final Restorer restorer;
  private final ArchivedPages archivedPages;
  private final @Nullable ObjectStore archive;
  private final String archiveLocation;
  private final BooleanSupplier canLackAttachments;
  private CompletableFuture<Void> lastRecord = CompletableFuture.completedFuture(null);

  /** {@code isRestoreTarget} is whether the cluster was created for a restore. */
  public BackupService(
      Leadership leadership,
      ReadGate gate,
      boolean isRestoreTarget,
      ArchiveSettings settings,
      BooleanSupplier canLackAttachments) {
    this.canLackAttachments = canLackAttachments;
    archive = settings.store();
    archiveLocation = settings.location();
    this.leadership = leadership;
    this.gate = gate;
    state = leadership.getState();
    restorer = new Restorer(leadership, isRestoreTarget);
    archivedPages = new ArchivedPages(leadership, restorer, archive);
  }

  /** Sends an administrator's request to its shard. Thread-safe. */
  public static CompletableFuture<BackupResponse> routeRequest(
      ReadServices services, BackupRequest request) {
    BackupFormat.checkVersions(request.getFormatVersion(), BackupFormat.VERSION);
    if (Long.compareUnsigned(request.getFirstKey(), request.getLastKey()) > 0) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "first_key=%016x exceeds last_key=%016x"
              .formatted(request.getFirstKey(), request.getLastKey()));
    }
    if (request.hasUpdate() || !request.getBaseDirectory().isEmpty()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "only a node may send update or base_directory");
    }
    ShardRouter router = services.router();
    if (request.hasReplayPage()) {
      return TailUpload.replayChunk(router, request);
    }
    if (request.hasRestoreErasure() || request.hasApplyErasures()) {
      return routeErasures(router, request);
    }
    ClusterVersion version = router.getClusterVersion();
    if (request.hasReadState()) {
      version.requireKnown();
      int supported = Math.max(version.active(), version.supported());
      return callOwner(router, request)
          .thenApply(
              response ->
                  response.toBuilder()
                      .setSupportedClusterVersion(supported)
                      .setActiveClusterVersion(version.active())
                      .build());
    }
    if (request.hasBeginBackup()) {
      version.requireKnown();
      if (version.isActive(ClusterVersion.RELEASE_0_5)) {
        BackupFormat.checkVersions(
            Math.max(request.getFormatVersion(), request.getMaxStoredVersion()),
            BackupFormat.STORED_VERSION);
      }
      return ensureIdempotencySecret(router, request.getBeginBackup())
          .thenCompose(_ -> callOwner(router, request.toBuilder().setReadState(true).build()));
    }
    long timestamp = request.hasSeal() ? request.getSeal() : request.getComplete();
    return services
        .clock()
        .confirmPast(timestamp)
        .thenCompose(
            past -> {
              ClusterClock.checkPast(timestamp, past);
              return callOwner(router, request);
            })
        .thenCompose(
            response ->
                request.hasComplete()
                    ? HorizonPlanner.publishBackups(router, response.getEpochState())
                        .thenApply(_ -> response)
                    : CompletableFuture.completedFuture(response));
  }

  private static CompletableFuture<BackupResponse> routeErasures(
      ShardRouter router, BackupRequest request) {
    ErasureRequest.Builder step =
        request.hasRestoreErasure()
            ? ErasureRequest.newBuilder().setRestoreDocument(request.getRestoreErasure())
            : ErasureRequest.newBuilder().setApplyAfterRestore(request.getApplyErasures());
    return new ErasureCalls(router)
        .callRoot(step)
        .thenApply(
            response ->
                BackupResponse.newBuilder()
                    .setFormatVersion(BackupFormat.VERSION)
                    .setHasErasures(!response.getIsDone())
                    .build());
  }

  static CompletableFuture<BackupResponse> callOwner(ShardRouter router, BackupRequest request) {
    return router
        .callOwner(request.getFirstKey(), ShardRequest.newBuilder().setBackup(request))
        .thenApply(ShardResponse::getBackup);
  }

  /** The secret must exist before the backup copies it. */
  private static CompletableFuture<ShardResponse> ensureIdempotencySecret(
      ShardRouter router, ByteString proposed) {
    if (proposed.size() != SECRET_BYTES) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "begin_backup has " + proposed.size() + " bytes instead of " + SECRET_BYTES);
    }
    return router.callOwner(
        NodeId.ROOT.placementKey(),
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setIdempotencySecret(proposed)));
  }

  /** Completes once the shard has logged {@code update}, or a later one. */
  private CompletableFuture<Void> applyUpdate(BackupUpdate update) {
    Epochs epochs = state.getEpochs();
    return epochs.applyUpdate(update).equals(epochs.getState())
        ? CompletableFuture.completedFuture(null)
        : leadership.append(ShardEntry.newBuilder().setBackupUpdate(update));
  }

  /** Returns whether the shard must refuse all other requests. Thread-safe. */
  public boolean awaitsRestore() {
    return restorer.awaitsRestore();
  }

  public CompletableFuture<BackupResponse> handle(BackupRequest request) {
    long ownLastKey = leadership.getRange().lastKey();
    KeyRange range =
        new KeyRange(
            request.getFirstKey(),
            Long.compareUnsigned(request.getLastKey(), ownLastKey) < 0
                ? request.getLastKey()
                : ownLastKey);
    // A deposed leader can lack commits below the backup's timestamp.
    return leadership
        .confirm()
        .thenComposeAsync(_ -> runAction(request, range), leadership.getExecutor())
        .thenApply(
            response ->
                response
                    .setFormatVersion(BackupFormat.VERSION)
                    .setLastKey(range.lastKey())
                    .setAwaitsRestore(awaitsRestore())
                    .setHasArchive(archive != null)
                    .setEpochState(state.getEpochs().getState())
                    .setHorizon(state.getCounters().getHorizon())
                    .build());
  }

  private CompletableFuture<BackupResponse.Builder> runAction(
      BackupRequest request, KeyRange range) {
    int epoch = state.getEpochs().getCurrent();
    if (request.getEpoch() != 0 && request.getEpoch() != epoch) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the command began in epoch "
              + request.getEpoch()
              + ", but the cluster now has epoch "
              + epoch
              + "; run it again");
    }
    return switch (request.getActionCase()) {
      case UPDATE -> acknowledge(applyUpdate(request.getUpdate()));
      case READ_STATE ->
          restorer
              .proposeEpoch(request.getProposedEpoch())
              .thenApply(
                  _ ->
                      BackupResponse.newBuilder()
                          .setHasErasures(hasErasures())
                          .setHasStopped(ClusterStopper.hasStopped(state, archiveLocation))
                          .setClock(state.getCounters().getClock()));
      case READ_PAGE ->
          readPage(request, range)
              .thenComposeAsync(
                  response -> archivePage(request.getBaseDirectory(), response), leadership);
      case SEAL -> acknowledge(seal(request));
      case COMPLETE ->
          // A copy that the archive lacks must not make devices delete what its bases lack.
          archive != null && request.getBaseDirectory().isEmpty()
              ? CompletableFuture.completedFuture(BackupResponse.newBuilder())
              : acknowledge(recordBackup(request.getComplete(), range));
      case BEGIN_RESTORE -> acknowledge(restorer.beginRestore(request.getBeginRestore()));
      case BEGIN_STANDBY_STEP ->
          acknowledge(restorer.beginStandbyStep(request.getBeginStandbyStep()));
      case SET_STANDBY_CUT -> acknowledge(restorer.setStandbyCut(request.getSetStandbyCut()));
      case RESTORE_PAGE ->
          acknowledge(
              request.getLogPageNumber() == 0
                  ? restorer.restorePage(request.getRestorePage(), range)
                  : restorer.replayPage(
                      request.getRestorePage(), request.getLogPageNumber(), range));
      case CHECK_ARCHIVED_PAGE -> archivedPages.checkPage(request.getCheckArchivedPage());
      case RESTORE_ARCHIVED_PAGE ->
          archivedPages.restorePage(request.getRestoreArchivedPage(), range);
      case FINISH_RESTORE ->
          acknowledge(
              restorer.finishRestore(
                  request.getFinishRestore(),
                  request.getFirstTimestamp(),
                  request.getLostCeiling(),
                  request.getAwaitsTail()));
      case OPEN -> acknowledge(restorer.openShard());
      case BEGIN_BACKUP, REPLAY_PAGE, RESTORE_ERASURE, APPLY_ERASURES, ACTION_NOT_SET ->
          throw new NomadtreeException(ErrorCode.MALFORMED, "the backup request has no action");
    };
  }

  private boolean hasErasures() {
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      cursor.seek(KeySpace.ERASURES.getPrefix());
      return cursor.isWithin(KeySpace.ERASURES.getPrefix());
    }
  }

  private CompletableFuture<?> seal(BackupRequest request) {
    checkRestored();
    return CompletableFuture.allOf(
        holdHistory(request, request.getSeal()), gate.admitAll(request.getSeal()));
  }

  private CompletableFuture<BackupResponse.Builder> readPage(BackupRequest step, KeyRange range) {
    checkRestored();
    ReadBackupPage request = step.getReadPage();
    CompletableFuture<Void> leased =
        request.hasTimestamp()
            ? holdHistory(step, request.getTimestamp())
            : CompletableFuture.completedFuture(null);
    return leased
        .thenApplyAsync(
            _ -> {
              BackupResponse.Builder response =
                  PageReader.readPage(state.getStore(), range, request);
              if (request.hasTimestamp()) {
                state.checkRetained(request.getTimestamp());
              }
              return response;
            },
            leadership.getEnvironment().getBulkPool())
        .thenApplyAsync(
            response -> {
              // This runs only within the term. A split can have deleted keys during the read.
              if (!leadership.getRange().contains(range.lastKey())) {
                throw Futures.createUnavailable("the shard was split while a page was read");
              }
              return response;
            },
            leadership.getExecutor());
  }

  /**
   * Moves the page of a base backup to the archive. Its name is new, because an earlier attempt of
   * the request can have read other records, and can still be written.
   */
  private CompletableFuture<BackupResponse.Builder> archivePage(
      String directory, BackupResponse.Builder response) {
    if (directory.isEmpty() || response.getPage().isEmpty()) {
      return CompletableFuture.completedFuture(response);
    }
    if (archive == null) {
      throw Futures.createUnavailable(
          "the leader of shard "
              + leadership.getShardId()
              + " has no archive in its configuration");
    }
    long pageId = leadership.getEnvironment().nextRandomLong();
    ObjectStore store = archive;
    // Without the header, the pages would fill the file system below an empty mount point.
    return store
        .getObject(ArchiveNames.getHeaderName(state.getEpochs().getCurrent()))
        .thenCompose(
            header -> {
              if (header.isEmpty()) {
                throw Futures.createUnavailable(
                    "the leader of shard %d finds no header in its archive"
                        .formatted(leadership.getShardId()));
              }
              return store.putObject(
                  BaseBackups.getPageName(directory, pageId), response.getPage());
            })
        .thenApply(_ -> response.clearPage().setPageId(pageId));
  }

  /**
   * The backup horizon becomes the previous backup's timestamp, so that devices can complete either
   * of the last two backups. One shard decides, so that a backup counts on all shards or on none. A
   * backup without an archive has no attachments, so it must release none.
   */
  private CompletableFuture<Void> recordBackup(long timestamp, KeyRange range) {
    checkRestored();
    if (!range.contains(NodeId.ROOT.placementKey())) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "complete needs first_key=0");
    }
    if (!lastRecord.isDone()) {
      return lastRecord.thenComposeAsync(
          _ -> recordBackup(timestamp, range), leadership.getExecutor());
    }
    long lastBackup = state.getEpochs().getState().getLastBackup();
    if (timestamp < lastBackup) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "a newer backup, of timestamp %s, finished before the one of timestamp %s"
              .formatted(Timestamps.format(lastBackup), Timestamps.format(timestamp)));
    }
    if (timestamp > lastBackup) {
      lastRecord =
          applyUpdate(
              BackupUpdate.newBuilder()
                  .setLastBackup(timestamp)
                  .setBackupHorizon(lastBackup)
                  .setAttachmentGap(
                      archive == null && canLackAttachments.getAsBoolean() ? lastBackup : 0)
                  .build());
    }
    return lastRecord;
  }

  /** A base needs no lease, which would outlast it: its scheduler holds the horizon. */
  private CompletableFuture<Void> holdHistory(BackupRequest request, long timestamp) {
    state.checkRetained(timestamp);
    return request.getBaseDirectory().isEmpty()
        ? gate.renewLease(timestamp)
        : CompletableFuture.completedFuture(null);
  }

  private void checkRestored() {
    if (awaitsRestore()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the cluster has nothing to back up until its restore has finished");
    }
  }

  private static CompletableFuture<BackupResponse.Builder> acknowledge(
      CompletableFuture<?> action) {
    return action.thenApply(_ -> BackupResponse.newBuilder());
  }
}
