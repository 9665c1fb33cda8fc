package io.nomadtree.server.sync;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchivePeers;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.ShardArchiver;
import io.nomadtree.server.backup.BackupService;
import io.nomadtree.server.backup.BaseScheduler;
import io.nomadtree.server.backup.StoreInventory;
import io.nomadtree.server.backup.TailUpload;
import io.nomadtree.server.commit.AncestorCache;
import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.commit.DecisionListeners;
import io.nomadtree.server.commit.EvaluationMemory;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.commit.VerdictFence;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.download.ErasedNames;
import io.nomadtree.server.download.ScanPool;
import io.nomadtree.server.download.ScanService;
import io.nomadtree.server.download.StepCache;
import io.nomadtree.server.download.ValueCache;
import io.nomadtree.server.erasure.ErasureService;
import io.nomadtree.server.index.IndexService;
import io.nomadtree.server.inspection.InspectionService;
import io.nomadtree.server.inspection.Notices;
import io.nomadtree.server.migration.LayoutMigration;
import io.nomadtree.server.migration.LegacyTransactionIds;
import io.nomadtree.server.migration.RetryLinkMigration;
import io.nomadtree.server.proto.FindDetail;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.retention.DeviceRegistry;
import io.nomadtree.server.retention.HeadPreloader;
import io.nomadtree.server.retention.HorizonPlanner;
import io.nomadtree.server.retention.PartitionMaintainer;
import io.nomadtree.server.retention.Pruner;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.retry.RetryService;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rules.RuleInstaller;
import io.nomadtree.server.rules.SourceCache;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.ChunkCache;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.LeaseService;
import io.nomadtree.server.shard.Participant;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.StoredOverride;
import io.nomadtree.server.split.ShardMeter;
import io.nomadtree.server.split.Splitter;
import io.nomadtree.server.storage.StorageException;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.tree.PendingIndexException;
import io.nomadtree.server.tree.TreeCaches;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The services of a shard for one term of leadership. Confined to the shard's scheduler. */
final class ShardLeader {
  private static final ShardResponse EMPTY = ShardResponse.getDefaultInstance();
  private static final long TIME_POLL_MILLIS = 20;
  private static final long MAX_TIME_WAIT_MILLIS = 2000;

  /** The nodes' estimates of the time differ by less, so a usual commit does not wait. */
  private static final long DATE_TOLERANCE_MILLIS = 10;

  /** What the leaders on one node share. */
  record Shared(
      ShardRouter router,
      ClusterTime time,
      ClusterClock clock,
      Notices notices,
      AncestorCache ancestors,
      SourceCache sources,
      DecisionListeners listeners,
      EvaluationMemory evaluationMemory,
      MemoryBudget readMemory,
      Executor comparisonPool,
      MemoryBudget archiveMemory,
      StepCache stepCache,
      ScanPool scanPool,
      ValueCache values,
      TreeCaches treeCaches,
      ChunkCache feedChunks,
      RetentionPolicy retention,
      boolean isRestoreTarget,
      ErasureService.Node erasure,
      ArchiveSettings archive,
      ArchivePeers archivePeers) {}

  private final Leadership leadership;
  private final MemoryBudget readMemory;
  private final boolean hasUnfinishedOverride;
  private final Participant participant;
  private final Coordinator coordinator;
  private final LeaseService leases;
  private final ScanService scans;
  private final ValueCache values;
  private final DeviceRegistry devices;
  private final Pruner pruner;
  private final LayoutMigration layoutMigration;
  private final PartitionMaintainer maintainer;
  private final InspectionService inspection;
  private final BackupService backups;
  private final ShardArchiver archiver;
  private final RetryService retries;
  private final ErasureService erasures;
  private final RetryLinkMigration retryLinks;
  private final IndexService indexes;
  private final ShardMeter meter;
  private final Splitter splitter;

  ShardLeader(Leadership leadership, Shared shared) {
    this.leadership = leadership;
    layoutMigration = new LayoutMigration(leadership);
    readMemory = shared.readMemory;
    values = shared.values;
    ShardRouter router = shared.router;
    participant = new Participant(leadership, router);
    coordinator =
        new Coordinator(
            leadership,
            participant,
            router,
            shared.ancestors,
            shared.sources,
            placementKey -> getErasures().listRedactions(placementKey),
            shared.listeners,
            shared.evaluationMemory);
    ReadGate gate = new ReadGate(leadership, participant, router);
    leases = new LeaseService(leadership, participant, gate);
    devices = new DeviceRegistry(leadership, gate, coordinator, shared.retention);
    maintainer = new PartitionMaintainer(leadership, gate, router);
    pruner = new Pruner(leadership, maintainer);
    hasUnfinishedOverride =
        StoredOverride.isUnfinished(leadership.getState().getStore(), leadership.getTerm());
    StoredOverride.logDetachedSubtrees(leadership);
    backups =
        new BackupService(
            leadership, gate, shared.isRestoreTarget, shared.archive, this::canLackAttachments);
    VerdictFence fence = new VerdictFence(leadership, gate, coordinator);
    archiver =
        new ShardArchiver(
            leadership,
            fence,
            router,
            shared.archive,
            shared.archivePeers,
            shared.archiveMemory,
            new StoreInventory(leadership, shared.archive, this::getErasures),
            backups::awaitsRestore);
    retryLinks = new RetryLinkMigration(leadership, router, backups::awaitsRestore);
    inspection =
        new InspectionService(
            leadership,
            gate,
            fence,
            router,
            readMemory,
            shared.comparisonPool,
            retryLinks,
            shared.notices,
            shared.sources.getPages(),
            shared.feedChunks,
            backups::awaitsRestore);
    retries = new RetryService(leadership, router, shared.clock);
    indexes = new IndexService(leadership, gate, router, backups::awaitsRestore);
    meter = new ShardMeter(leadership, backups::awaitsRestore);
    erasures =
        new ErasureService(
            leadership,
            shared.erasure,
            new ErasureService.Shard(
                gate,
                coordinator,
                pruner,
                maintainer,
                redaction -> indexes.eraseEntries(redaction::erasesField, redaction.getThrough()),
                participant.getPartitionLeases()::discardCachedAnswers),
            backups::awaitsRestore);
    scans =
        new ScanService(
            leadership,
            gate,
            participant.getPartitionLeases(),
            shared.stepCache,
            shared.scanPool,
            new ErasedNames(erasures::findLastNameErasure, erasures::findLastNameRewrite));
    if (!backups.awaitsRestore()) {
      new HeadPreloader(leadership).start();
    }
    splitter = new Splitter(leadership, router, coordinator, participant, pruner, this::handle);
    retryLinks.start();
    if (leadership.getShardId() == router.getShardId(NodeId.ROOT)) {
      if (!backups.awaitsRestore()) {
        LegacyTransactionIds.storeMarkerIfProven(leadership);
      }
      BaseScheduler bases =
          new BaseScheduler(leadership, router, shared.archive, archiver, backups::awaitsRestore);
      bases.start();
      erasures.startEraser(bases);
      new HorizonPlanner(
              leadership,
              router,
              shared.retention,
              this::canLackAttachments,
              horizon -> inspection.advanceHorizon(bases.limitHorizon(horizon)))
          .start();
      new TimelineKeeper(leadership, backups::awaitsRestore).start();
      new RuleInstaller(leadership, router, this::isServing).start();
    }
  }

  private boolean canLackAttachments() {
    return archiver.canLackAttachments();
  }

  private boolean isServing() {
    return !backups.awaitsRestore() && !layoutMigration.isNeeded() && !hasUnfinishedOverride;
  }

  private ErasureService getErasures() {
    return erasures;
  }

  void close() {
    leadership.close();
    coordinator.close();
    archiver.close();
    maintainer.close();
    inspection.close();
  }

  /** The future can complete on any thread, and need not complete once the term has ended. */
  CompletableFuture<ShardResponse> admit(ShardRequest request) {
    if (!request.hasUpload()) {
      return splitter.admit(request);
    }
    CompletableFuture<ShardResponse> response =
        retryLinks.mustPrecede(request.getUpload())
            ? retryLinks
                .awaitWaitingLinks(/* ofAllShards= */ true)
                .thenComposeAsync(
                    _ -> admitWhenTimeIsKnown(request, MAX_TIME_WAIT_MILLIS),
                    leadership.getExecutor())
            : admitWhenTimeIsKnown(request, MAX_TIME_WAIT_MILLIS);
    return response.thenCompose(this::awaitVerdictDates);
  }

  /**
   * A new leader starts at the logged ceiling, which is ahead of the time. Without this wait, a
   * read at an instant after the acknowledgement could lack the commit. It holds no lock.
   */
  private CompletableFuture<ShardResponse> awaitVerdictDates(ShardResponse response) {
    long lastTimestamp = 0;
    for (Verdict verdict : response.getUpload().getBatch().getVerdictsList()) {
      lastTimestamp = Math.max(lastTimestamp, verdict.getTimestamp());
    }
    ClusterTime time = leadership.getTime();
    long delayMillis = time.getDateMillis(lastTimestamp) - time.estimateUnixMillis();
    return delayMillis <= DATE_TOLERANCE_MILLIS || delayMillis > MAX_TIME_WAIT_MILLIS
        ? CompletableFuture.completedFuture(response)
        : Futures.delay(leadership, delayMillis).thenApply(_ -> response);
  }

  /** A commit without the time would get an old date, and its device would not retain it. */
  private CompletableFuture<ShardResponse> admitWhenTimeIsKnown(
      ShardRequest request, long remainingMillis) {
    if (leadership.getTime().isKnown()) {
      return splitter.admit(request);
    }
    if (remainingMillis <= 0) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable("the leader has not read a majority of the nodes' clocks"));
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    leadership.schedule(() -> delay.complete(null), TIME_POLL_MILLIS);
    return delay.thenCompose(
        _ -> admitWhenTimeIsKnown(request, remainingMillis - TIME_POLL_MILLIS));
  }

  /** Any thread can call it. */
  void followMap() {
    leadership.execute(
        () -> {
          if (!layoutMigration.startIfNeeded()
              && !backups.awaitsRestore()
              && !hasUnfinishedOverride) {
            meter.update();
            splitter.followMap();
          }
        });
  }

  /** Any thread can call it. */
  void describe(ReplicaStatus.Builder status) {
    meter.describe(status);
    ArchiveStatus archive = archiver.getStatus();
    if (archive != null) {
      status.setArchive(archive);
    }
    if (hasUnfinishedOverride) {
      status.setServing(false).setWaitingFor(StoredOverride.REMEDY);
    } else if (layoutMigration.isNeeded()) {
      status.setServing(false).setWaitingFor("the conversion of the data of an earlier release");
    }
    devices.describe(status);
    status.addAllFailingTasks(leadership.getTasks().listFailingTasks());
    status.setAwaitsRestore(backups.awaitsRestore());
  }

  /**
   * An exception fails only the request if it has an error code, or if the request only reads. Any
   * other can have left the locks or the log in an unknown state, and halts the node.
   */
  private CompletableFuture<ShardResponse> handle(ShardRequest request) {
    // A participant repeats only the read of its facts, also for an upload.
    return request.hasUpload() || request.hasPrepare()
        ? handleOnce(request)
        : PendingIndexException.retryRead(leadership, () -> handleOnce(request));
  }

  private CompletableFuture<ShardResponse> handleOnce(ShardRequest request) {
    try {
      return dispatch(request);
    } catch (RuntimeException e) {
      if (e instanceof NomadtreeException
          || (isRead(request) && !(e instanceof StorageException))) {
        return CompletableFuture.failedFuture(e);
      }
      throw e;
    }
  }

  private ShardResponse findTransactions(ShardRequest request, MemoryAccount memory) {
    var finder =
        new TransactionFinder(
            leadership.getState().getStore(), leadership.getRange(), request.getFind(), memory);
    ShardResponse.Builder response = ShardResponse.newBuilder();
    return (request.getFindDetail() == FindDetail.KEYS
            ? response.setTransactionKeys(finder.findKeys())
            : response.setFind(finder.findRecords(request.getFindDetail() == FindDetail.RECORDS)))
        .build();
  }

  private static boolean isRead(ShardRequest request) {
    return switch (request.getInspection().getKindCase()) {
      case FEED, HISTORY, COMPARISON, WRITERS, CHILDREN, CHANGES, SOURCES -> true;
      default ->
          request.hasScan() || request.hasReadPage() || request.hasHeaders() || request.hasPath();
    };
  }

  private CompletableFuture<ShardResponse> dispatch(ShardRequest request) {
    if (request.hasUpload()) {
      meter.recordUpload(request.getUpload().getHomeKey());
    }
    boolean awaitsTail = leadership.getState().getEpochs().getState().getAwaitsTail();
    if (request.getUpload().getIsExactOrder() && !awaitsTail) {
      // It names any author, and passes guards.
      throw new NomadtreeException(ErrorCode.MALFORMED, "the shard awaits no tail of a restore");
    }
    if (backups.awaitsRestore()
        && !(awaitsTail && TailUpload.isPartOfReplay(request))
        && !request.hasBackup()
        && !request.getInspection().hasTokenEndings()) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable("the cluster serves once its restore has finished"));
    }
    if (layoutMigration.startIfNeeded()) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable("the shard converts the data of an earlier release"));
    }
    if (hasUnfinishedOverride) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable("the shard waits for " + StoredOverride.REMEDY));
    }
    archiver.checkRequest(request);
    ShardResponse.Builder response = ShardResponse.newBuilder();
    return switch (request.getKindCase()) {
      case UPLOAD ->
          erasures
              .filterUpload(request.getUpload(), coordinator::upload)
              .thenApply(
                  upload -> {
                    retries.observeUpload(request.getUpload(), upload);
                    return response.setUpload(upload).build();
                  });
      case RETRY ->
          retries
              .handleRequest(request.getRetry())
              .thenApply(retry -> response.setRetry(retry).build());
      case INDEX ->
          indexes
              .handleRequest(request.getIndex())
              .thenApply(index -> response.setIndex(index).build());
      case PREPARE ->
          participant
              .prepare(request.getPrepare())
              .thenApply(prepare -> response.setPrepare(prepare).build());
      case FINISH ->
          (request.hasOfferedDecision()
                  ? participant.finishOffered(request.getFinish(), request.getOfferedDecision())
                  : participant.finish(request.getFinish()))
              .thenApply(_ -> EMPTY);
      case RESOLVE -> coordinator.resolveAttempt(request.getResolve(), request.getReadTimestamp());
      case PROBE ->
          leadership
              .confirm()
              .thenApply(
                  _ ->
                      response
                          .setTimestamp(leadership.getState().getCounters().getClock())
                          .setLogicalClock(leadership.getLogicalClock())
                          .build());
      case SCAN -> scans.scan(request.getScan()).thenApply(scan -> response.setScan(scan).build());
      case READ_PAGE ->
          CompletableFuture.completedFuture(
              response.setPage(scans.findPage(request.getReadPage())).build());
      case CACHED_VALUES ->
          CompletableFuture.supplyAsync(
              () ->
                  response.setCachedValues(values.handleRequest(request.getCachedValues())).build(),
              leadership.getEnvironment().getBulkPool());
      case LEASE ->
          leases
              .handleRequest(request.getLease())
              .thenApply(leased -> response.setLease(leased).build());
      case RENEW_PARTITION_LEASES ->
          participant
              .getPartitionLeases()
              .renewLeases(request.getRenewPartitionLeases())
              .thenApply(granted -> response.setPartitionLeases(granted).build());
      case HEADERS ->
          scans
              .readHeaders(request.getHeaders())
              .thenApply(headers -> response.setHeaders(headers).build());
      case PATH ->
          scans.resolvePath(request.getPath()).thenApply(path -> response.setPath(path).build());
      case FIND ->
          leadership
              .confirm()
              .thenCompose(
                  _ ->
                      readMemory.supplyRestartable(
                          leadership.getEnvironment().getBulkPool(),
                          memory -> findTransactions(request, memory)));
      case UPDATE_DEVICE -> devices.update(request.getUpdateDevice()).thenApply(_ -> EMPTY);
      case PINS ->
          devices
              .getLowestPin(request.getPins())
              .thenApply(pin -> response.setTimestamp(pin).build());
      case PROPOSE_HORIZON ->
          devices
              .proposeHorizon(request.getProposeHorizon())
              .thenApply(agreed -> response.setTimestamp(agreed).build());
      case SET_HORIZON -> pruner.setHorizon(request.getSetHorizon()).thenApply(_ -> EMPTY);
      case INSPECTION ->
          inspection
              .handle(request.getInspection())
              .thenApply(result -> response.setInspection(result).build());
      case BACKUP ->
          backups
              .handle(request.getBackup())
              .thenApply(backup -> response.setBackup(backup).build());
      case ARCHIVE ->
          archiver
              .handleRequest(request.getArchive())
              .thenApply(archive -> response.setArchive(archive).build());
      case ERASURE ->
          erasures
              .handleRequest(request.getErasure())
              .thenApply(erasure -> response.setErasure(erasure).build());
      case READ_EPOCH_STATE ->
          CompletableFuture.completedFuture(
              response.setEpochState(leadership.getState().getEpochs().getState()).build());
      case PLAN_SPLIT ->
          meter
              .planSplit(request.getPlanSplit())
              .thenApply(plan -> response.setPlanSplit(plan).build());
      case CHANGE_CLUSTER, ISSUE_SEQUENCE, KIND_NOT_SET ->
          CompletableFuture.failedFuture(
              new NomadtreeException(
                  ErrorCode.UNSUPPORTED_VERSION, "this node does not know the shard request"));
    };
  }
}
