package io.nomadtree.server.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.ShardArchiver;
import io.nomadtree.server.erasure.ErasureArchive;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupUpdate;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.retention.HorizonPlanner;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.time.ClusterTime;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the archive's base backups, and then applies its retention. It runs on the root's leader,
 * whose successor repeats an unfinished base. Each shard writes its own pages to the store.
 * Confined to the shard's scheduler.
 */
public final class BaseScheduler implements ErasureArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(BaseScheduler.class);
  private static final long POLL_MILLIS = 1000;

  /** With {@link #POLL_MILLIS} between them, they outlast the restart of a shard's majority. */
  private static final int MAX_REQUEST_ATTEMPTS = 120;

  /** In progress at a time, on average. A leader holds a page until the store has it. */
  private static final int PAGES_PER_NODE = 4;

  private final Leadership leadership;
  private final ShardRouter router;
  private final ArchiveSettings settings;
  private final ShardArchiver archiver;
  private final BooleanSupplier awaitsRestore;
  private long heldTimestamp = Long.MAX_VALUE;
  private String lastError = "";
  private long retainedFrom;
  private long expiredThrough;
  private Runnable gapListener = () -> {};

  public BaseScheduler(
      Leadership leadership,
      ShardRouter router,
      ArchiveSettings settings,
      ShardArchiver archiver,
      BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.router = router;
    this.settings = settings;
    this.archiver = archiver;
    this.awaitsRestore = awaitsRestore;
  }

  /** Lowers a planned retention horizon to what the base in progress needs. */
  public long limitHorizon(long horizon) {
    return Math.min(horizon, heldTimestamp);
  }

  @Override
  public @Nullable ObjectStore findStore() {
    return settings.store();
  }

  @Override
  public long getRetainedFrom() {
    return retainedFrom;
  }

  @Override
  public void expireThrough(long timestamp) {
    expiredThrough = Math.max(expiredThrough, timestamp);
  }

  @Override
  public void setGapListener(Runnable listener) {
    gapListener = listener;
  }

  private boolean isExpiring() {
    return expiredThrough != 0 && retainedFrom <= expiredThrough;
  }

  /** Has no effect without an archive. */
  public void start() {
    if (settings.store() != null) {
      schedulePoll();
    }
  }

  private void schedulePoll() {
    heldTimestamp = Long.MAX_VALUE;
    leadership.schedule(this::takeBaseIfDue, POLL_MILLIS);
  }

  private void takeBaseIfDue() {
    if (!isBaseDue()) {
      schedulePoll();
      return;
    }
    // The archive's status and log already have the error of a round.
    Futures.onComplete(
        Futures.composeOn(leadership, archiver::runRound),
        leadership,
        this::runBase,
        _ -> schedulePoll());
  }

  private void runBase(ArchiveManifest start) {
    heldTimestamp = start.getTimestamp();
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun(
                "storing a base backup",
                recordAttachmentGap()
                    .thenComposeAsync(_ -> takeBase(start), leadership)
                    .thenComposeAsync(_ -> applyRetention(), leadership)),
        leadership,
        _ -> {
          lastError = "";
          schedulePoll();
        },
        this::handleFailure);
  }

  private boolean isBaseDue() {
    ClusterTime time = leadership.getTime();
    if (awaitsRestore.getAsBoolean() || !time.isKnown()) {
      return false;
    }
    long lastBackup = leadership.getState().getEpochs().getState().getLastBackup();
    return lastBackup == 0
        || isExpiring()
        || archiver.needsBase()
        || hasUnrecordedGap()
        || time.estimateUnixMillis() - time.getDateMillis(lastBackup)
            >= settings.baseInterval().toMillis();
  }

  private void handleFailure(NomadtreeException error) {
    String message = String.valueOf(error.getMessage());
    if (!message.equals(lastError)) {
      LOGGER.warn("A base backup or the archive's retention has failed: {}", message);
    }
    lastError = message;
    schedulePoll();
  }

  private CompletableFuture<?> takeBase(ArchiveManifest start) {
    String directory = BaseBackups.getDirectory(start);
    long nodeCount =
        router.getShardMap().shards().stream()
            .flatMap(shard -> shard.nodeIds().stream())
            .distinct()
            .count();
    var limiter = new RequestLimiter(leadership, PAGES_PER_NODE * (int) nodeCount);
    BackupClient client =
        new BackupClient(
            request ->
                retryStep(
                    () ->
                        limiter.runRequest(
                            () ->
                                BackupService.callOwner(
                                    router,
                                    request.toBuilder().setBaseDirectory(directory).build()))));
    Queue<Long> pageIds = new ConcurrentLinkedQueue<>();
    return new BackupWriter(
            client,
            leadership,
            (_, reply) -> {
              if (reply.response().hasPageId()) {
                pageIds.add(reply.response().getPageId());
              }
            })
        .writeBackup(() -> retryStep(() -> selectTimestamp(start)))
        .thenCompose(
            snapshot ->
                retryStep(archiver::runRound)
                    .thenApply(end -> describeBase(start, snapshot, end).addAllPageIds(pageIds)))
        .thenCompose(base -> completeBase(client, directory, base.build()));
  }

  private CompletableFuture<Long> selectTimestamp(ArchiveManifest start) {
    return router
        .callAll(ShardRequest.newBuilder().setProbe(true))
        .thenApply(
            probes ->
                probes.stream()
                    .mapToLong(ShardResponse::getTimestamp)
                    .reduce(Math.max(start.getTimestamp(), start.getCompleteAfter()), Math::max));
  }

  private static BaseBackup.Builder describeBase(
      ArchiveManifest start, BackupWriter.Snapshot snapshot, ArchiveManifest end) {
    if (end.getCompleteAfter() != start.getCompleteAfter()) {
      throw Futures.createUnavailable("a shard has dropped its queue during the base backup");
    }
    return BaseBackup.newBuilder()
        .setFormatVersion(BackupFormat.VERSION)
        .addAllOrigins(snapshot.epochs().getState().getOriginsList())
        .setTimestamp(snapshot.timestamp())
        .setHorizon(snapshot.horizon())
        .setStart(start)
        .setEndTimestamp(end.getTimestamp());
  }

  private CompletableFuture<?> completeBase(
      BackupClient client, String directory, BaseBackup base) {
    return retryStep(() -> BaseBackups.writeDescriptor(getStore(), directory, base))
        // The base counts once a round has found it in the store.
        .thenCompose(_ -> retryStep(archiver::runRound))
        .thenComposeAsync(
            _ ->
                getCompleteAfter() > base.getStart().getCompleteAfter() || hasUnrecordedGap()
                    ? recordAttachmentGap()
                    : CompletableFuture.<Void>completedFuture(null),
            leadership)
        .thenCompose(
            _ ->
                client.callFirstShard(
                    BackupClient.FIRST_KEY,
                    BackupRequest.newBuilder().setComplete(base.getTimestamp())))
        .thenCompose(
            reply -> {
              LOGGER.info(
                  "Took a base backup: timestamp={} pageCount={}",
                  Timestamps.format(base.getTimestamp()),
                  base.getPageIdsCount());
              EpochState state = reply.response().getEpochState();
              return HorizonPlanner.publishBackups(router, state);
            });
  }

  /**
   * A base repairs the log, but not the attachments that the store has lost with it. Devices must
   * learn that before the base lets them delete their copies.
   */
  private CompletableFuture<Void> recordAttachmentGap() {
    // A restored cluster that begins another archive has confirmed nothing before.
    boolean isFirstArchive =
        getCompleteAfter() == leadership.getState().getEpochs().getFirstTimestamp()
            && leadership.getState().getEpochs().getState().getLastBackup() == 0;
    if (!(archiver.needsBase() || hasUnrecordedGap())
        || isFirstArchive
        || !router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
      return CompletableFuture.completedFuture(null);
    }
    BackupUpdate.Builder update =
        BackupUpdate.newBuilder()
            .setAttachmentGap(Math.max(leadership.issueTimestamp(), getCompleteAfter()));
    return leadership
        .append(ShardEntry.newBuilder().setBackupUpdate(update))
        .thenRunAsync(gapListener, leadership);
  }

  /** A base from before the activation of cluster version 1 repairs a gap without a record. */
  private boolean hasUnrecordedGap() {
    Epochs epochs = leadership.getState().getEpochs();
    return router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)
        && getCompleteAfter()
            > Math.max(epochs.getFirstTimestamp(), epochs.getState().getAttachmentGap());
  }

  private long getCompleteAfter() {
    return leadership.getState().getArchiveQueue().getState().getCompleteAfter();
  }

  private CompletableFuture<Void> applyRetention() {
    ClusterTime time = leadership.getTime();
    long expiredTimestamp =
        time.getTimeline().toTimestamp(time.estimateUnixMillis() - settings.retention().toMillis());
    return new ArchivePruner(getStore(), leadership)
        .pruneArchive(
            leadership.getState().getEpochs(), isExpiring() ? Long.MAX_VALUE : expiredTimestamp)
        .thenCompose(oldest -> getStore().deleteUnfinishedWrites().thenApply(_ -> oldest))
        .thenAcceptAsync(oldest -> retainedFrom = Math.max(retainedFrom, oldest), leadership);
  }

  private ObjectStore getStore() {
    return Objects.requireNonNull(settings.store());
  }

  private <T> CompletableFuture<T> retryStep(Supplier<CompletableFuture<T>> step) {
    return retryStep(step, MAX_REQUEST_ATTEMPTS);
  }

  private <T> CompletableFuture<T> retryStep(
      Supplier<CompletableFuture<T>> step, int attemptCount) {
    return Futures.composeOn(leadership, step)
        .exceptionallyCompose(
            error ->
                attemptCount > 1 && Futures.toError(error).isTransient()
                    ? Futures.delay(leadership, POLL_MILLIS)
                        .thenCompose(_ -> retryStep(step, attemptCount - 1))
                    : CompletableFuture.failedFuture(error));
  }
}
