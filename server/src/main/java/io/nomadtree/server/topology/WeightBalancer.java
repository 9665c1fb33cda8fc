package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * Evens out the stored bytes and the requests of the nodes, by exchanging the nodes of a heavy and
 * a light shard. An exchange changes no count of replicas or leaders, no copyset and no zone, so
 * {@link PlacementPlanner} does not undo it. Each one leaves all its nodes lighter than the
 * heaviest of them was, so a cluster that does not change comes to rest. One instance serves one
 * term of the {@link Controller}, and counts time in its ticks.
 */
final class WeightBalancer {
  static final long INTERVAL_TICKS = 60 * Topology.TICKS_PER_SECOND;

  /** The requests are a mean over about a day, because a morning ends before a shard has moved. */
  private static final double REQUEST_DECAY_TICKS = 24 * 3600.0 * Topology.TICKS_PER_SECOND;

  /** A shorter mean would follow single jobs. */
  static final long MIN_REQUEST_HISTORY_TICKS = 3600 * Topology.TICKS_PER_SECOND;

  /**
   * A weight is relative to the mean node. A mean counts as at least this share of the size at
   * which a shard splits, and as at least this rate, so that nothing moves in a small cluster.
   */
  private static final double MIN_NODE_SHARE_OF_SPLIT_BYTES = 1.0 / 8;

  private static final double MIN_NODE_REQUESTS_PER_SECOND = 10;
  private static final double MAX_BALANCED_WEIGHT = 1.2;
  private static final double MIN_GAIN = 0.05;

  private final Map<Integer, Long> bytesByShardId = new HashMap<>();
  private final Map<Integer, Double> requestSumsByShardId = new HashMap<>();

  /** The ticks that the request sums cover, with the same decay. */
  private double tickSum;

  private long lastTick;
  private long nextBalanceTick = INTERVAL_TICKS;

  /** One quantity, as multiples of the mean node's. The arrays are indexed by ID. */
  private static final class Weights {
    final double[] shards;
    final double[] nodes;

    Weights(ClusterMap.Builder map, int nodeCount, IntToDoubleFunction getAmount, double minMean) {
      shards = new double[map.getShardsCount()];
      nodes = new double[map.getNodesCount() + 1];
      Arrays.setAll(shards, getAmount);
      for (ClusterShard.Builder shard : map.getShardsBuilderList()) {
        shard.getTargetNodeIdsList().forEach(nodeId -> nodes[nodeId] += shards[shard.getId()]);
      }
      double mean = Math.max(minMean, Arrays.stream(nodes).sum() / nodeCount);
      Arrays.setAll(shards, id -> shards[id] / mean);
      Arrays.setAll(nodes, id -> nodes[id] / mean);
    }

    /** Returns the highest weight of a node that gives up {@code lost} for {@code gained}. */
    double computePeak(ClusterShard.Builder lost, ClusterShard.Builder gained) {
      return lost.getTargetNodeIdsList().stream()
          .filter(nodeId -> !gained.getTargetNodeIdsList().contains(nodeId))
          .mapToDouble(nodeId -> nodes[nodeId] - shards[lost.getId()] + shards[gained.getId()])
          .max()
          .orElse(0);
    }
  }

  private record Exchange(ClusterShard.Builder heavy, ClusterShard.Builder light, double peak) {}

  /** {@code reportsByNodeId} has the responsive nodes. */
  void balance(ClusterMap.Builder map, Map<Integer, NodeReport> reportsByNodeId, long tick) {
    addReports(reportsByNodeId, tick);
    if (tick < nextBalanceTick) {
      return;
    }
    nextBalanceTick = tick + INTERVAL_TICKS;
    List<Integer> nodeIds =
        map.getNodesList().stream()
            .filter(node -> node.getState() == ClusterNode.State.ACTIVE)
            .map(ClusterNode::getId)
            .toList();
    if (!nodeIds.isEmpty()
        && ClusterMaps.isSettled(map.build())
        && reportsByNodeId.keySet().containsAll(nodeIds)
        && reportsByNodeId.values().stream().noneMatch(NodeReport::getIsWarmingUp)) {
      exchangeShards(map, nodeIds, tick);
    }
  }

  private void addReports(Map<Integer, NodeReport> reportsByNodeId, long tick) {
    long elapsedTicks = tick - lastTick;
    lastTick = tick;
    double decay = Math.exp(-elapsedTicks / REQUEST_DECAY_TICKS);
    tickSum = tickSum * decay + elapsedTicks;
    requestSumsByShardId.replaceAll((_, sum) -> sum * decay);
    for (NodeReport report : reportsByNodeId.values()) {
      for (LeaderReport leader : report.getLeadersList()) {
        int shardId = leader.getStatus().getShardId();
        // A new leader reports 0 until it has measured its store.
        if (leader.getStatus().getStoredBytes() > 0) {
          bytesByShardId.put(shardId, leader.getStatus().getStoredBytes());
        }
        requestSumsByShardId.merge(
            shardId, (double) leader.getRequestsPerSecond() * elapsedTicks, Double::sum);
      }
    }
  }

  private void exchangeShards(ClusterMap.Builder map, List<Integer> nodeIds, long tick) {
    long splitBytes = map.getSettings().getSplitBytes();
    double minNodeBytes =
        MIN_NODE_SHARE_OF_SPLIT_BYTES
            * (splitBytes > 0 ? splitBytes : ClusterMaps.DEFAULT_SPLIT_BYTES);
    Weights bytes =
        new Weights(map, nodeIds.size(), id -> bytesByShardId.getOrDefault(id, 0L), minNodeBytes);
    Weights requests =
        new Weights(
            map,
            nodeIds.size(),
            id ->
                tick < MIN_REQUEST_HISTORY_TICKS
                    ? 0
                    : requestSumsByShardId.getOrDefault(id, 0.0) / tickSum,
            MIN_NODE_REQUESTS_PER_SECOND);
    IntToDoubleFunction getWeight = id -> Math.max(bytes.nodes[id], requests.nodes[id]);
    List<ClusterShard.Builder> shards =
        map.getShardsBuilderList().stream()
            .filter(
                shard ->
                    SharedShards.isOrdinary(shard)
                        && nodeIds.containsAll(shard.getTargetNodeIdsList()))
            .toList();
    // The heaviest node can have one partition that no exchange makes lighter.
    for (int nodeId :
        nodeIds.stream()
            .filter(id -> getWeight.applyAsDouble(id) > MAX_BALANCED_WEIGHT)
            .sorted(Comparator.comparingDouble(id -> -getWeight.applyAsDouble(id)))
            .toList()) {
      List<Exchange> exchanges = listExchanges(shards, nodeId, List.of(bytes, requests));
      exchanges.removeIf(exchange -> exchange.peak > getWeight.applyAsDouble(nodeId) - MIN_GAIN);
      if (!exchanges.isEmpty()) {
        Exchange best = Collections.min(exchanges, Comparator.comparingDouble(Exchange::peak));
        List<Integer> heavyTargets = List.copyOf(best.heavy.getTargetNodeIdsList());
        MapEdits.setTargets(best.heavy, List.copyOf(best.light.getTargetNodeIdsList()));
        MapEdits.setTargets(best.light, heavyTargets);
        return;
      }
    }
  }

  private static List<Exchange> listExchanges(
      List<ClusterShard.Builder> shards, int nodeId, List<Weights> quantities) {
    List<Exchange> exchanges = new ArrayList<>();
    List<ClusterShard.Builder> otherShards =
        shards.stream().filter(shard -> !shard.getTargetNodeIdsList().contains(nodeId)).toList();
    for (ClusterShard.Builder heavy : shards) {
      if (heavy.getTargetNodeIdsList().contains(nodeId)) {
        for (ClusterShard.Builder light : otherShards) {
          double peak = 0;
          for (Weights weights : quantities) {
            peak = Math.max(peak, weights.computePeak(heavy, light));
            peak = Math.max(peak, weights.computePeak(light, heavy));
          }
          exchanges.add(new Exchange(heavy, light, peak));
        }
      }
    }
    return exchanges;
  }
}
