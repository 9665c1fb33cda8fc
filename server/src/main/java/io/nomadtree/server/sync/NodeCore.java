package io.nomadtree.server.sync;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Scope;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.LocateRequest;
import io.nomadtree.protocol.LocateResponse;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.RegisterResponse;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.archive.ArchivePeers;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.archive.CurrentArchive;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.backup.BackupService;
import io.nomadtree.server.commit.AncestorCache;
import io.nomadtree.server.commit.DecisionListeners;
import io.nomadtree.server.commit.EvaluationMemory;
import io.nomadtree.server.commit.FailureReasons;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.download.LatestRead;
import io.nomadtree.server.download.LeasedScans;
import io.nomadtree.server.download.PageCache;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.download.ScanBatcher;
import io.nomadtree.server.download.ScanPool;
import io.nomadtree.server.download.SnapshotRead;
import io.nomadtree.server.download.StepCache;
import io.nomadtree.server.download.TokenSigner;
import io.nomadtree.server.download.ValueCache;
import io.nomadtree.server.erasure.ErasureCalls;
import io.nomadtree.server.erasure.ErasureService;
import io.nomadtree.server.erasure.NodePurger;
import io.nomadtree.server.erasure.RedactionCache;
import io.nomadtree.server.index.IndexQuery;
import io.nomadtree.server.inspection.Notices;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rules.SourceCache;
import io.nomadtree.server.rules.SourcePreloader;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.LimitedExecutor;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.TaskKind;
import io.nomadtree.server.shard.ChunkCache;
import io.nomadtree.server.sync.NodeService.FrameSink;
import io.nomadtree.server.time.ClockExchange;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.topology.ClusterMaps;
import io.nomadtree.server.topology.NodeResources;
import io.nomadtree.server.topology.Topology;
import io.nomadtree.server.tree.TreeCaches;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Everything that a node does between its HTTP layer and its Raft groups. It takes time, threads,
 * randomness, the network and the disk only from its arguments, so a deterministic simulation runs
 * it unchanged.
 */
public final class NodeCore implements NodeService {
  private static final int DEFAULT_RECORD_COUNT = 100;
  private static final int MAX_RECORD_COUNT = 10_000;

  private final int nodeId;
  private final Environment environment;
  private final ShardRouter router;
  private final ReadServices services;
  private final Topology topology;
  private final Sync.Resources syncResources;
  private final ClusterTime time;
  private final ArchiveSettings archive;
  private final ArchiveGate archiveGate;
  private final ArchivePeers archivePeers;
  private final Notices notices;
  private final WarmUpGate warmUpGate = new WarmUpGate(this::isColdFollower);

  /** Starts this node's replicas. */
  public NodeCore(NodeResources node, byte[] clusterKey, NodeSettings settings) {
    nodeId = node.getId();
    environment = node.environment();
    topology = new Topology(node);
    router = topology.getRouter();
    time = new ClusterTime(environment);
    int founderCount = node.foundingMap().getNodesCount();
    new ClockExchange(
            nodeId, environment, node.transport(), () -> listClockNodeIds(founderCount), time)
        .start();
    NodeMemory memory = node.memory();
    long downloadCacheBytes = settings.cacheBytes() / 5;
    PageCache pages = new PageCache(memory, downloadCacheBytes / 2);
    ClusterClock clock = new ClusterClock(router, environment, time);
    LeasedScans leasedScans = new LeasedScans(router, clock, memory, downloadCacheBytes / 8);
    services =
        new ReadServices(
            router,
            clock,
            new TokenSigner(clusterKey),
            new ScanBatcher(router),
            leasedScans,
            pages,
            new ValueCache(memory, downloadCacheBytes / 4),
            environment.getCommitPool(),
            new MemoryBudget(memory, TaskKind.READS, settings.evaluationBytes() / 2));
    notices = new Notices(nodeId, router, environment, node.transport(), memory);
    notices.start();
    archive = settings.archive();
    archiveGate = new ArchiveGate(router, services.clock(), archive);
    archivePeers =
        new ArchivePeers(
            router, environment, node.transport(), this::listDataNodeIds, archive.store());
    archivePeers.start();
    DecisionListeners listeners = new DecisionListeners(environment.nextRandomLong());
    syncResources =
        new Sync.Resources(
            services,
            listeners,
            archiveGate,
            settings.retention().getMaxWatermarkAge(),
            this::findHomeAddress);
    StepCache steps = new StepCache(memory, downloadCacheBytes / 2, pages);
    SourceCache sources = new SourceCache(router, environment.getBulkPool(), memory);
    ChunkCache feedChunks = new ChunkCache(memory, settings.cacheBytes() / 128);
    NodePurger purger =
        new NodePurger(
            nodeId,
            environment,
            node.transport(),
            node.replication(),
            groupId -> groupId != ClusterMaps.METADATA_GROUP_ID,
            () -> {
              steps.clear();
              leasedScans.clear();
              sources.clear();
              feedChunks.clear();
            });
    ShardLeader.Shared shared =
        new ShardLeader.Shared(
            router,
            time,
            services.clock(),
            notices,
            new AncestorCache(router, time, memory),
            sources,
            listeners,
            new EvaluationMemory(memory, settings.evaluationBytes()),
            new MemoryBudget(memory, TaskKind.SHARD_READS, settings.evaluationBytes() / 2),
            new LimitedExecutor(environment.getBulkPool(), environment.getBulkThreadCount() - 1),
            new MemoryBudget(memory, TaskKind.ARCHIVE_UPLOADS, settings.evaluationBytes() / 2),
            steps,
            new ScanPool(environment.getBulkPool(), environment.getBulkThreadCount()),
            services.values(),
            new TreeCaches(
                memory,
                settings.cacheBytes() - downloadCacheBytes,
                settings.evaluationBytes() / 2,
                this::countReplicas),
            feedChunks,
            settings.retention(),
            settings.isRestoreTarget(),
            new ErasureService.Node(
                router,
                services.clock(),
                purger,
                this::listDataNodeIds,
                new RedactionCache(memory)),
            archive,
            archivePeers);
    SourcePreloader preloader =
        new SourcePreloader(sources, router, environment, this::resolveCurrentPath);
    topology.start(context -> new ShardReplica(context, environment, shared, preloader));
  }

  private CompletableFuture<Optional<NodeId>> resolveCurrentPath(List<String> path) {
    return time.isKnown()
        ? SnapshotRead.resolvePath(router, NodeId.ROOT, path, services.clock().getKnownPast())
        : CompletableFuture.failedFuture(
            Futures.createUnavailable("the node has not read a majority of the nodes' clocks"));
  }

  /** Returns the nodes whose clocks count. An added node counts once it has run. */
  private List<Integer> listClockNodeIds(int founderCount) {
    return topology.getMap().getNodesList().stream()
        .filter(
            member ->
                switch (member.getState()) {
                  case ACTIVE, DRAINING, DEAD -> true;
                  case JOINING -> member.getId() <= founderCount;
                  case REMOVED, STATE_UNSPECIFIED, UNRECOGNIZED -> false;
                })
        .map(ClusterNode::getId)
        .toList();
  }

  public CurrentArchive getCurrentArchive() {
    return archivePeers.getCurrentArchive();
  }

  private List<Integer> listDataNodeIds() {
    return topology.getMap().getNodesList().stream()
        .filter(member -> member.getState() != ClusterNode.State.REMOVED)
        .map(ClusterNode::getId)
        .toList();
  }

  private int countReplicas() {
    return (int)
        router.getShardMap().shards().stream()
            .filter(shard -> shard.nodeIds().contains(nodeId))
            .count();
  }

  private boolean isColdFollower() {
    return environment.isWarmingUp()
        && topology.describeReplicas().stream().noneMatch(ReplicaStatus::getServing);
  }

  private String findHomeAddress(long homeKey) {
    int leaderNodeId = router.findLeaderNodeId(getShardId(homeKey));
    List<ClusterNode> nodes = topology.getMap().getNodesList();
    if (leaderNodeId == 0 || leaderNodeId > nodes.size()) {
      return "";
    }
    ClusterNode leader = nodes.get(leaderNodeId - 1);
    return leader.getHost() + ":" + leader.getApiPort();
  }

  public ClusterTime getTime() {
    return time;
  }

  public ArchiveGate getArchiveGate() {
    return archiveGate;
  }

  public Notices getNotices() {
    return notices;
  }

  public Topology getTopology() {
    return topology;
  }

  @Override
  public CompletableFuture<RegisterResponse> register(
      Principal principal, RegisterRequest request) {
    return start(
        () -> {
          Scope.of(request.getSubscriptionsList());
          Grants grants = Grants.of(principal);
          List<String> path =
              grants.narrow(request.getSubscriptionsList()).stream()
                  .map(subscription -> TreePaths.parse(subscription.getPath()))
                  .max(
                      Comparator.comparing(
                          (List<String> names) ->
                              grants.getDescendant(names).allows(Grants.Right.WRITE)))
                  .orElse(List.of());
          return SnapshotRead.resolvePath(
                  router, NodeId.ROOT, path, services.clock().getKnownPast())
              .thenApply(this::createHomeKey);
        });
  }

  private RegisterResponse createHomeKey(Optional<NodeId> writtenNode) {
    NodeId node = writtenNode.orElse(NodeId.ROOT);
    Placement placement = node.isRoot() ? Placement.SPREAD : Placement.NEAR;
    return RegisterResponse.newBuilder()
        .setHomeKey(placement.createKey(node.placementKey(), environment.nextRandomLong() | 1))
        .build();
  }

  @Override
  public int getShardId(long placementKey) {
    return router.getShardMap().getShardId(placementKey);
  }

  @Override
  public boolean leadsShard(int shardId) {
    return router.findLeaderNodeId(shardId) == nodeId;
  }

  @Override
  public CompletableFuture<Void> sync(Principal principal, SyncInput input, FrameSink sink) {
    return start(
        () -> {
          warmUpGate.checkSubject(principal.subject());
          return Sync.run(syncResources, principal, input, sink);
        });
  }

  @Override
  public CompletableFuture<ReadResponse> read(Principal principal, ReadRequest request) {
    CompletableFuture<ReadResponse> page =
        start(() -> LatestRead.readPage(services, principal, request));
    return request.getMarksErasures()
        ? page.thenCompose(unmarked -> start(() -> new ErasureCalls(router).markErasures(unmarked)))
        : page;
  }

  @Override
  public CompletableFuture<LocateResponse> locate(Principal principal, LocateRequest request) {
    return start(
        () ->
            CompletableFuture.completedFuture(
                LocateResponse.newBuilder()
                    .setShardId(router.getShardId(NodeId.of(request.getNode())))
                    .build()));
  }

  @Override
  public CompletableFuture<FindTransactionsResponse> findTransactions(
      Principal principal, FindTransactionsRequest request) {
    int maxCount =
        request.getMaxRecordCount() <= 0
            ? DEFAULT_RECORD_COUNT
            : Math.min(request.getMaxRecordCount(), MAX_RECORD_COUNT);
    return startAsAdministrator(
        principal,
        () -> {
          FindTransactionsRequest find =
              request.toBuilder()
                  .setMaxRecordCount(maxCount)
                  .setReason(FailureReasons.parseReason(request.getReason()))
                  .build();
          return services.runBudgeted(calls -> TransactionSearch.findPage(calls, find));
        });
  }

  @Override
  public CompletableFuture<UpdateDeviceResponse> updateDevice(
      Principal principal, UpdateDeviceRequest request) {
    return startAsAdministrator(
        principal,
        () -> {
          if (request.getSubject().isEmpty()) {
            throw new NomadtreeException(ErrorCode.MALFORMED, "subject is empty");
          }
          if (request.getAction() == UpdateDeviceRequest.Action.REVOKE
              && request.getSubject().equals(principal.subject())) {
            throw new NomadtreeException(
                ErrorCode.MALFORMED,
                "subject \"%s\" is that of your own token, and revoking it would lock you out"
                    .formatted(principal.subject()));
          }
          UpdateDeviceResponse.Builder response = UpdateDeviceResponse.newBuilder();
          return new DeviceUpdater(router, request)
              .updateShards()
              .thenCompose(_ -> archiveGate.holdReplyForAllWrites(response::setArchived))
              .thenApply(_ -> response.build());
        });
  }

  @Override
  public CompletableFuture<StatusResponse> getStatus(Principal principal) {
    return startAsAdministrator(principal, () -> CompletableFuture.completedFuture(describeNode()));
  }

  public CompletableFuture<QueryResponse> queryIndex(Principal principal, QueryRequest request) {
    return start(() -> IndexQuery.readPage(services, principal, request));
  }

  public ReadServices getReadServices() {
    return services;
  }

  /** Runs one step of a backup or a restore. */
  public CompletableFuture<BackupResponse> runBackupStep(
      Principal principal, BackupRequest request) {
    return startAsAdministrator(principal, () -> BackupService.routeRequest(services, request));
  }

  public StatusResponse describeNode() {
    StatusResponse.Builder status =
        StatusResponse.newBuilder()
            .setNodeId(nodeId)
            .setArchiveLocation(archive.store() == null ? "" : archive.location())
            .setIsWarmingUp(environment.isWarmingUp())
            .setHasHungTask(environment.getHungTaskMillis() > 0);
    for (ReplicaStatus replica : topology.describeReplicas()) {
      if (replica.getShardId() == ClusterMaps.METADATA_GROUP_ID) {
        status.setMetadataReplica(replica);
      } else {
        status.addReplicas(replica);
      }
    }
    if (time.findConfirmedMillis().isPresent()) {
      status.setClockErrorMillis(time.getClockErrorMillis());
    }
    status
        .setTimeCorrections(time.getTimeline().toMessage())
        .setTimeTrackedSinceMillis(time.getTrackedSinceMillis());
    ClusterMap map = topology.getMap();
    return status.setMap(map).setShardCount(map.getShardsCount() - 1).build();
  }

  private <T> CompletableFuture<T> startAsAdministrator(
      Principal principal, Supplier<CompletableFuture<T>> request) {
    return principal.isAdministrator()
        ? start(request)
        : CompletableFuture.failedFuture(
            new NomadtreeException(
                ErrorCode.NOT_AUTHORIZED, "the request needs the administrator role"));
  }

  /** Runs {@code request} off the caller's thread, and gives every failure an error code. */
  private <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.onComplete(
        Futures.composeOn(services.executor(), request),
        Runnable::run,
        result::complete,
        result::completeExceptionally);
    return result;
  }
}
