package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves leaderships from nodes whose CPU is nearly saturated to followers with less load. It does
 * nothing while every node has capacity left. It compares a source's lowest recent load with a
 * receiver's highest, so a burst moves nothing. One instance serves one term of the {@link
 * Controller}, and counts time in its ticks.
 */
final class LoadBalancer {
  private static final int BUSY_PERCENT = 90;

  /** Healthy nodes under full load differ by less; see journal/load-balancer.md. */
  private static final int MIN_DIFFERENCE_PERCENT = 25;

  /** The part of a node's CPU time that follows its leaderships. */
  private static final double LEADER_SHARE = 0.5;

  /** A shard with fewer requests is not the cause of a node's load. */
  private static final int MIN_REQUESTS_PER_SECOND = 20;

  /** After a transfer, both nodes' averages have to show its effect. */
  static final long NODE_COOLDOWN_TICKS = 4 * Topology.TICKS_PER_SECOND;

  private static final long SHARD_COOLDOWN_TICKS = 30 * Topology.TICKS_PER_SECOND;

  /** How long after a transfer the numbers of leaderships stay uneven. */
  static final long HOLD_TICKS = 600 * Topology.TICKS_PER_SECOND;

  private record Transfer(
      ClusterShard.Builder shard, int receiver, double peakPercent, int receiverPercent) {}

  private final Map<Integer, Long> nextTicksByNodeId = new HashMap<>();
  private final Map<Integer, Long> nextTicksByShardId = new HashMap<>();
  private long holdEndTick;

  /** Returns whether evening out the numbers of leaderships would undo a recent transfer. */
  boolean holdsLeaders(long tick) {
    return tick < holdEndTick;
  }

  /** {@code reportsByNodeId} has the responsive nodes. */
  void balance(ClusterMap.Builder map, Map<Integer, NodeReport> reportsByNodeId, long tick) {
    reportsByNodeId
        .values()
        .forEach(report -> startCooldowns(map, report, reportsByNodeId.keySet(), tick));
    List<NodeReport> busyReports =
        reportsByNodeId.values().stream()
            .filter(report -> report.getMinCpuPercent() >= BUSY_PERCENT)
            .sorted(Comparator.comparingInt(NodeReport::getMinCpuPercent).reversed())
            .toList();
    for (NodeReport source : busyReports) {
      if (tick >= nextTicksByNodeId.getOrDefault(source.getNode().getId(), 0L)) {
        listTransfers(map, source, reportsByNodeId, tick).stream()
            .min(
                Comparator.comparingDouble(Transfer::peakPercent)
                    .thenComparingInt(Transfer::receiverPercent))
            .ifPresent(transfer -> apply(transfer, tick));
      }
    }
  }

  /** The cooldown counts from the end of a transfer, whatever has caused it. */
  private void startCooldowns(
      ClusterMap.Builder map, NodeReport report, Set<Integer> responsiveNodeIds, long tick) {
    for (LeaderReport leader : report.getLeadersList()) {
      int shardId = leader.getStatus().getShardId();
      if (shardId < map.getShardsCount()) {
        int preferredNodeId = map.getShardsOrBuilder(shardId).getTargetNodeIds(0);
        if (preferredNodeId != report.getNode().getId()
            && responsiveNodeIds.contains(preferredNodeId)) {
          startCooldown(report.getNode().getId(), tick);
          startCooldown(preferredNodeId, tick);
        }
      }
    }
  }

  private void startCooldown(int nodeId, long tick) {
    nextTicksByNodeId.put(nodeId, tick + NODE_COOLDOWN_TICKS);
  }

  /** Returns the transfers after which both nodes would have less load than the source has now. */
  private List<Transfer> listTransfers(
      ClusterMap.Builder map,
      NodeReport source,
      Map<Integer, NodeReport> reportsByNodeId,
      long tick) {
    List<Transfer> transfers = new ArrayList<>();
    int sourcePercent = source.getMinCpuPercent();
    long totalRate =
        source.getLeadersList().stream().mapToLong(LeaderReport::getRequestsPerSecond).sum();
    for (LeaderReport leader : source.getLeadersList()) {
      if (!isMovable(map, source, leader, tick)) {
        continue;
      }
      ClusterShard.Builder shard = map.getShardsBuilder(leader.getStatus().getShardId());
      double movedPercent =
          LEADER_SHARE * sourcePercent * leader.getRequestsPerSecond() / totalRate;
      for (int nodeId : shard.getTargetNodeIdsList()) {
        NodeReport receiver = reportsByNodeId.get(nodeId);
        if (receiver != null
            && canReceive(map, source, receiver, tick)
            && receiver.getMaxCpuPercent() + movedPercent < sourcePercent) {
          double peakPercent =
              Math.max(sourcePercent - movedPercent, receiver.getMaxCpuPercent() + movedPercent);
          transfers.add(new Transfer(shard, nodeId, peakPercent, receiver.getMaxCpuPercent()));
        }
      }
    }
    return transfers;
  }

  private boolean isMovable(
      ClusterMap.Builder map, NodeReport source, LeaderReport leader, long tick) {
    int shardId = leader.getStatus().getShardId();
    return shardId != ClusterMaps.METADATA_GROUP_ID
        && shardId < map.getShardsCount()
        && leader.getRequestsPerSecond() >= MIN_REQUESTS_PER_SECOND
        && !ClusterMaps.isMoving(map.getShardsOrBuilder(shardId))
        && map.getShardsOrBuilder(shardId).getTargetNodeIds(0) == source.getNode().getId()
        && tick >= nextTicksByShardId.getOrDefault(shardId, 0L);
  }

  /** Nodes on one host share its CPU. */
  private boolean canReceive(
      ClusterMap.Builder map, NodeReport source, NodeReport receiver, long tick) {
    int nodeId = receiver.getNode().getId();
    return receiver.getMaxCpuPercent() <= source.getMinCpuPercent() - MIN_DIFFERENCE_PERCENT
        && !receiver.getNode().getHost().equals(source.getNode().getHost())
        && ClusterMaps.getNode(map, nodeId).getState() == ClusterNode.State.ACTIVE
        && tick >= nextTicksByNodeId.getOrDefault(nodeId, 0L);
  }

  private void apply(Transfer transfer, long tick) {
    startCooldown(transfer.shard.getTargetNodeIds(0), tick);
    startCooldown(transfer.receiver, tick);
    nextTicksByShardId.put(transfer.shard.getId(), tick + SHARD_COOLDOWN_TICKS);
    holdEndTick = tick + HOLD_TICKS;
    MapEdits.setPreferredLeader(transfer.shard, transfer.receiver);
  }
}
