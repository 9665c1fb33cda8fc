package io.nomadtree.server.topology;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ChangeClusterResponse;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.proto.PlanSplitRequest;
import io.nomadtree.server.proto.PlanSplitResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.TopologyMessage;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.rpc.ClientSequences;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in the cluster's membership. It keeps the latest committed map on its disk, runs
 * the replicas that the map gives it, and reports to the metadata group. Maps also travel from node
 * to node, so neither requests nor restarts depend on that group. Its state is confined to its own
 * scheduler; the public methods are thread-safe.
 */
public final class Topology {
  private static final Logger LOGGER = LoggerFactory.getLogger(Topology.class);
  static final long TICK_MILLIS = 250;

  static final long TICKS_PER_SECOND = 1000 / TICK_MILLIS;

  private static final long MAP_SAVE_TIMEOUT_MILLIS = 5000;

  private final NodeResources node;
  private final Scheduler scheduler;
  private final MapStore store;
  private final LoadMeter loadMeter;
  private final ShardRouter router;
  private final CompletableFuture<LocalReplicas> replicas = new CompletableFuture<>();
  private volatile ClusterMap map;
  private volatile List<GroupPlacement> placements;
  private volatile boolean isStopped;
  private long tickCount;
  private NodeReport reportedState = NodeReport.getDefaultInstance();

  /**
   * Whether the node may start the replicas of the founding map. An empty disk can also be that of
   * a former founder, whose peers would then found a second cluster with it.
   */
  private boolean isFounded;

  /** The map with the addresses that nodes have reported since. */
  private ClusterMap announcedMap = ClusterMap.getDefaultInstance();

  /** Reads the node's copy of the map. */
  public Topology(NodeResources node) {
    this.node = node;
    scheduler = node.environment().createScheduler("topology");
    store = MapStore.open(node.storage(), node.foundingMap());
    map = store.getMap();
    placements = ClusterMaps.toPlacements(map);
    ClusterVersions.checkSupported(map, node.self());
    isFounded = node.foundsCluster() || !node.replication().listStoredGroupIds().isEmpty();
    if (store.hasRemovalNotice()) {
      LOGGER.warn("The cluster has removed this node, which therefore serves no shard");
    } else if (!isFounded && map.getVersion() == 0) {
      LOGGER.info("Waiting for the cluster map, or for 'nomadtree cluster found'");
    }
    loadMeter = new LoadMeter(node.environment());
    router =
        new ShardRouter(
            node.getId(), ClusterMaps.toShardMap(map), node.environment(), node.transport());
    router.setClusterVersion(
        map.getVersion() == 0 ? ClusterVersion.UNKNOWN : ClusterVersions.getVersion(map));
    announce(map);
    if (node.foundsCluster() && node.replication().listStoredGroupIds().isEmpty()) {
      announceFoundingVersion();
    }
  }

  /** The first map will have this version, and shards can serve before that. */
  private void announceFoundingVersion() {
    if (map.getVersion() == 0) {
      router.setClusterVersion(new ClusterVersion(getMaxClusterVersion(), getMaxClusterVersion()));
    }
  }

  int getMaxClusterVersion() {
    return node.self().getMaxClusterVersion();
  }

  /** Starts the node's replicas, with the state machine of {@code shardFactory} for each shard. */
  public void start(Function<GroupReplica.Context, GroupReplica> shardFactory) {
    LocalReplicas created =
        new LocalReplicas(
            node,
            router,
            context ->
                context.groupId() == ClusterMaps.METADATA_GROUP_ID
                    ? new MetadataReplica(context, node, this)
                    : shardFactory.apply(context),
            groupId -> execute(() -> addFork(groupId)));
    // A fork can be reported from now on, and waits for the future.
    reconcileReplicas(created);
    replicas.complete(created);
    node.replication().setPlacementSource(this::findPlacement);
    node.transport().setReceiver(Transport.Channel.CLUSTER, new Receiver());
    execute(this::tick);
  }

  private GroupPlacement findPlacement(int groupId) {
    List<GroupPlacement> latest = placements;
    return groupId < latest.size() ? latest.get(groupId) : GroupPlacement.getDefaultInstance();
  }

  /** Starts the replicas of the founding map. It has no effect on a node that has a later one. */
  public CompletableFuture<Void> foundCluster() {
    return CompletableFuture.runAsync(
        () -> {
          if (!isFounded) {
            announceFoundingVersion();
          }
          isFounded = true;
          reconcileReplicas(replicas.join());
        },
        this::execute);
  }

  /** Completes when no more replicas will be started or deleted. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(() -> isStopped = true, scheduler);
  }

  public ShardRouter getRouter() {
    return router;
  }

  public ClusterMap getMap() {
    return map;
  }

  /** Returns the calls that this node's replicas have served, by group ID and kind. */
  public Map<Integer, Map<String, Long>> countCalls() {
    Map<Integer, Map<String, Long>> counts = new TreeMap<>();
    for (GroupReplica replica : replicas.join().getAll()) {
      counts.put(replica.getContext().groupId(), replica.getRequestCountsByKind());
    }
    return counts;
  }

  /** Returns the status of this node's replicas by group ID, the metadata group's included. */
  public List<ReplicaStatus> describeReplicas() {
    return replicas.join().getAll().stream()
        .map(GroupReplica::getStatus)
        .map(
            status ->
                status.toBuilder().setIsTransitional(isTransitional(status.getShardId())).build())
        .toList();
  }

  private boolean isTransitional(int shardId) {
    ClusterShard shard = map.getShards(shardId);
    return shard.getParentShardId() != 0
        || !shard.getVoterNodeIdsList().contains(node.getId())
        || !shard.getTargetNodeIdsList().contains(node.getId());
  }

  /**
   * Completes when the metadata group has committed {@code change}, and this node has the map or
   * has timed out saving it.
   */
  public CompletableFuture<ChangeClusterResponse> changeCluster(ClusterChange change) {
    SplitShardRequest split = change.getSplitShard();
    if (change.hasSplitShard() && !split.hasSplitKey()) {
      return planSplit(split.getShardId(), split.getByLoad())
          .thenCompose(
              plan ->
                  changeCluster(
                      ClusterChange.newBuilder()
                          .setSplitShard(split.toBuilder().setSplitKey(plan.getSplitKey()))
                          .build()));
    }
    String sequence =
        change.hasDrainNode()
            ? change.getDrainNode().getSequence()
            : change.getConfigure().getSequence();
    return router
        .call(
            ClusterMaps.METADATA_GROUP_ID,
            ClientSequences.createRequest(sequence).setChangeCluster(change))
        .thenCompose(response -> awaitLocalMap(response.getChangeCluster()));
  }

  /**
   * The change has committed, so a blocked disk of this node must not withhold {@code response}.
   */
  private CompletableFuture<ChangeClusterResponse> awaitLocalMap(ChangeClusterResponse response) {
    CompletableFuture<ChangeClusterResponse> result =
        CompletableFuture.supplyAsync(
            () -> {
              accept(response.getMap());
              return response;
            },
            this::execute);
    router.getScheduler().schedule(() -> result.complete(response), MAP_SAVE_TIMEOUT_MILLIS);
    return result;
  }

  CompletableFuture<PlanSplitResponse> planSplit(int shardId, boolean isByLoad) {
    ShardRequest.Builder request =
        ShardRequest.newBuilder().setPlanSplit(PlanSplitRequest.newBuilder().setByLoad(isByLoad));
    return router
        .route(
            shardMap ->
                shardMap.containsShard(shardId)
                    ? router.call(shardMap.getShard(shardId), request)
                    : CompletableFuture.failedFuture(
                        MapEdits.createUnknownShardError(map, shardId)))
        .thenApply(ShardResponse::getPlanSplit);
  }

  /** Takes a map that the local replica of the metadata group has applied. */
  void publish(ClusterMap committed, boolean isLeader) {
    execute(
        () -> {
          if (isLeader) {
            node.mapListener().accept(committed);
            listPeerNodeIds(committed).forEach(nodeId -> sendMap(nodeId, committed));
          }
          accept(committed);
        });
  }

  private void execute(Runnable task) {
    scheduler.execute(
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }

  private void accept(ClusterMap committed) {
    if (committed.getVersion() > map.getVersion()) {
      store.save(committed);
      ClusterVersions.checkSupported(committed, node.self());
      router.updateShardMap(ClusterMaps.toShardMap(committed));
      router.setClusterVersion(ClusterVersions.getVersion(committed));
      announce(committed);
      placements = ClusterMaps.toPlacements(committed);
      map = committed;
      reconcileReplicas(replicas.join());
    }
  }

  private void announce(ClusterMap latest) {
    announcedMap = latest;
    node.mapListener().accept(latest);
    router.setMembers(
        ClusterMaps.METADATA_GROUP_ID,
        ClusterMaps.listHosts(latest.getShards(ClusterMaps.METADATA_GROUP_ID)));
  }

  private void addFork(int groupId) {
    replicas.join().addFork(groupId);
    reconcileReplicas(replicas.join());
  }

  private void reconcileReplicas(LocalReplicas local) {
    // The map of the real cluster only has a removed node delete its replicas.
    if (store.hasRemovalNotice()
        ? ClusterMaps.getNode(map, node.getId()).getState() == ClusterNode.State.REMOVED
        : isFounded || map.getVersion() > 0) {
      local.reconcile(map, placements);
    }
  }

  private void tick() {
    scheduler.schedule(() -> execute(this::tick), TICK_MILLIS);
    reconcileReplicas(replicas.join());
    boolean startsSecond = tickCount++ % TICKS_PER_SECOND == 0;
    if (startsSecond) {
      loadMeter.update(replicas.join().getAll());
    }
    NodeReport report = createReport();
    NodeReport state = removeMeasurements(report);
    if (startsSecond || !state.equals(reportedState)) {
      reportedState = state;
      sendReport(report);
    }
    // The whole map goes out, because a node with an old one may not know where to answer.
    if (startsSecond) {
      List<Integer> peers = listPeerNodeIds(map);
      if (!peers.isEmpty()) {
        sendMap(peers.get(Math.floorMod(node.environment().nextRandomLong(), peers.size())), map);
      }
    }
  }

  private void sendReport(NodeReport report) {
    ByteString message = TopologyMessage.newBuilder().setReport(report).build().toByteString();
    for (int nodeId : map.getShards(ClusterMaps.METADATA_GROUP_ID).getHostNodeIdsList()) {
      if (nodeId == node.getId()) {
        handleReport(nodeId, report);
      } else {
        node.transport().send(nodeId, Transport.Channel.CLUSTER, message);
      }
    }
  }

  /** Returns the part of {@code report} whose change must not wait for the next second. */
  private static NodeReport removeMeasurements(NodeReport report) {
    NodeReport.Builder state = report.toBuilder().clearMinCpuPercent().clearMaxCpuPercent();
    for (LeaderReport.Builder leader : state.getLeadersBuilderList()) {
      leader
          .clearRequestsPerSecond()
          .setStatus(ReplicaStatus.newBuilder().setShardId(leader.getStatus().getShardId()));
    }
    return state.build();
  }

  private NodeReport createReport() {
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setMapVersion(map.getVersion())
            .setSavedClusterVersion(map.getSettings().getClusterVersion())
            .setNode(node.self())
            .setIsWarmingUp(node.environment().isWarmingUp())
            .setMinCpuPercent(loadMeter.getRecentCpuPercents().getMin())
            .setMaxCpuPercent(loadMeter.getRecentCpuPercents().getMax());
    for (GroupReplica replica : replicas.join().getAll()) {
      ReplicaStatus status = replica.getStatus();
      GroupConfiguration configuration = replica.getLog().getStatus().configuration();
      if (status.getServing() && configuration != null) {
        report.addLeaders(
            LeaderReport.newBuilder()
                .setStatus(status)
                .setConfiguration(configuration)
                .setRequestsPerSecond(loadMeter.getRequestsPerSecond(status.getShardId())));
      }
    }
    return report.build();
  }

  private void handleReport(int senderNodeId, NodeReport report) {
    announceAddress(report.getNode());
    if (report.getMapVersion() < map.getVersion()) {
      sendMap(senderNodeId, map);
    }
    if (replicas.join().get(ClusterMaps.METADATA_GROUP_ID) instanceof MetadataReplica metadata) {
      metadata.addReport(report);
    }
  }

  /** The map cannot record a new address while the metadata group needs it for an election. */
  private void announceAddress(ClusterNode reported) {
    if (reported.getId() <= announcedMap.getNodesCount()) {
      ClusterNode known = ClusterMaps.getNode(announcedMap, reported.getId());
      if (!known.getHost().equals(reported.getHost())
          || known.getPeerPort() != reported.getPeerPort()) {
        announcedMap =
            announcedMap.toBuilder()
                .setNodes(
                    reported.getId() - 1,
                    known.toBuilder()
                        .setHost(reported.getHost())
                        .setPeerPort(reported.getPeerPort()))
                .build();
        node.mapListener().accept(announcedMap);
      }
    }
  }

  private List<Integer> listPeerNodeIds(ClusterMap source) {
    return source.getNodesList().stream()
        .filter(
            peer -> peer.getId() != node.getId() && peer.getState() != ClusterNode.State.REMOVED)
        .map(ClusterNode::getId)
        .toList();
  }

  private void sendMap(int nodeId, ClusterMap committed) {
    node.transport()
        .send(
            nodeId,
            Transport.Channel.CLUSTER,
            TopologyMessage.newBuilder().setMap(committed).build().toByteString());
  }

  private final class Receiver implements Transport.Receiver {
    @Override
    public void onMessage(int senderNodeId, ByteString bytes) {
      execute(
          () -> {
            TopologyMessage message = Messages.parse(TopologyMessage.parser(), bytes);
            switch (message.getKindCase()) {
              case MAP -> accept(message.getMap());
              case REPORT -> handleReport(senderNodeId, message.getReport());
              case KIND_NOT_SET -> {}
            }
          });
    }

    @Override
    public void onDisconnect(int peerNodeId) {}
  }
}
