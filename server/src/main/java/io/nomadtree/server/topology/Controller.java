package io.nomadtree.server.topology;

import static io.nomadtree.server.topology.Topology.TICKS_PER_SECOND;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ChangeClusterResponse;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata group's leader for one term. It turns commands and the nodes' reports into new
 * versions of the map. It only states what should be: each shard's leader carries out its own moves
 * and splits. Confined to the group's scheduler.
 *
 * <p>Time is counted in ticks, so a pause of this process does not make other nodes look dead.
 */
final class Controller {
  private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

  /** A node reports once a second, and on a change. */
  static final long REPORT_TIMEOUT_TICKS = TICKS_PER_SECOND * 3 / 2;

  private static final long RESPONSIVE_TICKS = 3 * TICKS_PER_SECOND;

  /** How long a shard that could not be split is left alone. */
  private static final long SPLIT_RETRY_TICKS = 60 * TICKS_PER_SECOND;

  private record ReceivedReport(NodeReport report, long tick) {}

  private final Function<ClusterMap, CompletableFuture<Void>> log;
  private final Scheduler scheduler;
  private final Topology topology;
  private final Map<Integer, ReceivedReport> reportsByNodeId = new TreeMap<>();
  private final Map<Integer, Long> nextSplitTicksByShardId = new HashMap<>();
  private final LoadBalancer loadBalancer = new LoadBalancer();
  private final WeightBalancer weightBalancer = new WeightBalancer();

  /** The last map that was appended. It need not be committed yet. */
  private ClusterMap map;

  private long tickCount;
  private boolean isPlanningSplit;
  private boolean isClosed;

  /** {@code log} appends a map, and completes when it is committed. */
  Controller(
      ClusterMap map,
      Function<ClusterMap, CompletableFuture<Void>> log,
      Scheduler scheduler,
      Topology topology) {
    this.map = map;
    this.log = log;
    this.scheduler = scheduler;
    this.topology = topology;
  }

  /** {@code recentReports} arrived before the term, and spare the first commands a wait. */
  void start(Collection<NodeReport> recentReports) {
    recentReports.forEach(this::addReport);
    scheduleTick();
  }

  private void scheduleTick() {
    scheduler.schedule(this::tick, Topology.TICK_MILLIS);
  }

  void close() {
    isClosed = true;
  }

  void addReport(NodeReport report) {
    reportsByNodeId.put(report.getNode().getId(), new ReceivedReport(report, tickCount));
  }

  CompletableFuture<ChangeClusterResponse> change(ClusterChange change) {
    ClusterMap.Builder next = edit();
    int newId;
    try {
      newId = MapEdits.apply(next, change, this::isResponsive);
    } catch (NomadtreeException e) {
      return CompletableFuture.failedFuture(e);
    }
    plan(next);
    CompletableFuture<Void> committed = append(next);
    ChangeClusterResponse response =
        ChangeClusterResponse.newBuilder().setMap(map).setNewId(newId).build();
    return committed.thenApply(_ -> response);
  }

  private void tick() {
    if (isClosed) {
      return;
    }
    tickCount++;
    scheduleTick();
    ClusterMap.Builder next = edit();
    plan(next);
    if (!next.build().equals(map)) {
      var _ = append(next);
    }
    splitOversizedShard();
  }

  /** Returns the next map so far, with what the nodes have reported. */
  private ClusterMap.Builder edit() {
    // After an override of the rejoin rule, other nodes can know a later map than this group.
    ClusterMap known = topology.getMap();
    ClusterMap.Builder next = (known.getVersion() > map.getVersion() ? known : map).toBuilder();
    if (next.getVersion() == 0) {
      ClusterVersions.initializeVersion(next, topology.getMaxClusterVersion());
    }
    long deadTicks = next.getSettings().getReplaceAfterSeconds() * TICKS_PER_SECOND;
    for (ClusterNode.Builder node : next.getNodesBuilderList()) {
      ReceivedReport received = reportsByNodeId.get(node.getId());
      long silentTicks = tickCount - (received == null ? 0 : received.tick);
      if (deadTicks > 0 && silentTicks > Math.max(deadTicks, REPORT_TIMEOUT_TICKS)) {
        MapEdits.markDead(node);
      } else if (received != null && isResponsive(node.getId())) {
        MapEdits.applyReport(next, received.report);
      }
    }
    return next;
  }

  private CompletableFuture<Void> append(ClusterMap.Builder next) {
    ClusterMap previous = map;
    map = next.setVersion(next.getVersion() + 1).build();
    logChanges(previous);
    return log.apply(map);
  }

  private void plan(ClusterMap.Builder next) {
    MapEdits.removeDrainedNodes(next);
    // A new leader first hears from everybody, so that it does not plan for a part of the nodes.
    if (tickCount < REPORT_TIMEOUT_TICKS) {
      return;
    }
    Map<Integer, NodeReport> reports = new TreeMap<>();
    reportsByNodeId.forEach(
        (nodeId, received) -> {
          if (isResponsive(nodeId)) {
            reports.put(nodeId, received.report);
          }
        });
    ClusterVersions.activateIfSaved(next, reports);
    SharedShards.markShards(next, reports.values());
    new PlacementPlanner(
            next,
            reports.keySet(),
            nodeId -> reports.containsKey(nodeId) && reports.get(nodeId).getIsWarmingUp())
        .plan(/* evensLeaderCounts= */ !loadBalancer.holdsLeaders(tickCount));
    if (next.getSettings().getBalances()) {
      loadBalancer.balance(next, reports, tickCount);
      weightBalancer.balance(next, reports, tickCount);
    }
  }

  /**
   * Splits one shard at a time. The plan confirms the weight, since a report can predate a split.
   */
  private void splitOversizedShard() {
    if (isPlanningSplit || !ClusterMaps.listSplittingShardIds(map).isEmpty()) {
      return;
    }
    long maxBytes = map.getSettings().getSplitBytes();
    long maxRate = map.getSettings().getSplitUploadsPerSecond();
    for (ReceivedReport received : reportsByNodeId.values()) {
      for (LeaderReport leader : received.report.getLeadersList()) {
        ReplicaStatus status = leader.getStatus();
        boolean isTooLarge = maxBytes > 0 && status.getStoredBytes() > maxBytes;
        boolean isTooBusy = maxRate > 0 && status.getUploadsPerSecond() > maxRate;
        if ((isTooLarge || isTooBusy)
            && isResponsive(received.report.getNode().getId())
            && status.getShardId() < map.getShardsCount()
            && MapEdits.findSplitObstacle(map, status.getShardId(), this::isResponsive).isEmpty()
            && tickCount >= nextSplitTicksByShardId.getOrDefault(status.getShardId(), 0L)) {
          startSplit(status.getShardId(), !isTooLarge, isTooLarge ? maxBytes : maxRate);
          return;
        }
      }
    }
  }

  private boolean isResponsive(int nodeId) {
    ReceivedReport received = reportsByNodeId.get(nodeId);
    return received != null && tickCount - received.tick <= RESPONSIVE_TICKS;
  }

  private void startSplit(int shardId, boolean isByLoad, long maxWeight) {
    isPlanningSplit = true;
    CompletableFuture<?> started =
        topology
            .planSplit(shardId, isByLoad)
            .thenComposeAsync(
                plan -> {
                  SplitShardRequest.Builder split =
                      SplitShardRequest.newBuilder()
                          .setShardId(shardId)
                          .setSplitKey(plan.getSplitKey());
                  return isClosed || plan.getWeight() <= maxWeight
                      ? CompletableFuture.completedFuture(null)
                      : change(ClusterChange.newBuilder().setSplitShard(split).build());
                },
                scheduler);
    Futures.onComplete(
        started,
        scheduler,
        _ -> isPlanningSplit = false,
        error -> {
          LOGGER.warn("Cannot split shard {}: {}", shardId, error.getMessage());
          nextSplitTicksByShardId.put(shardId, tickCount + SPLIT_RETRY_TICKS);
          isPlanningSplit = false;
        });
  }

  private void logChanges(ClusterMap previous) {
    for (ClusterNode node : map.getNodesList()) {
      if (node.getId() > previous.getNodesCount()
          || ClusterMaps.getNode(previous, node.getId()).getState() != node.getState()) {
        LOGGER.info("Map {}: node {} is {}", map.getVersion(), node.getId(), node.getState());
      }
    }
    for (ClusterShard shard : map.getShardsList()) {
      if (shard.getId() >= previous.getShardsCount()) {
        LOGGER.info(
            "Map {}: shard {} splits from shard {}",
            map.getVersion(),
            shard.getId(),
            shard.getParentShardId());
      } else if (!previous
          .getShards(shard.getId())
          .getTargetNodeIdsList()
          .equals(shard.getTargetNodeIdsList())) {
        LOGGER.info(
            "Map {}: shard {} has the targets {}",
            map.getVersion(),
            shard.getId(),
            shard.getTargetNodeIdsList());
      }
    }
  }
}
