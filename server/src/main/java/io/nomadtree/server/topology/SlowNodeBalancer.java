package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.server.proto.NodeReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves all leaderships off a node whose machine is much slower than the others, whether or not its
 * cores are busy. A sync calls several leaders, so one such node sets the p99. As a follower it
 * delays nothing. One instance serves one term of the {@link Controller}, and counts time in its
 * ticks. See journal/slow-nodes.md.
 */
final class SlowNodeBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeBalancer.class);

  /** Healthy virtual machines of one type differ by up to a factor of 2. */
  private static final int MIN_SLOWDOWN_FACTOR = 3;

  private static final int MIN_COMPARED_NODE_COUNT = 2;

  /** At most one of so many nodes counts as slow, so that the others can take the load. */
  private static final int NODES_PER_SLOW_NODE = 10;

  private static final int MAX_RECEIVER_CPU_PERCENT = 75;

  /** A node counts as slow for this long after it last was, because it now has less to do. */
  static final long HOLD_TICKS = 600 * Topology.TICKS_PER_SECOND;

  /** The receivers' CPU use has to show the effect of each transfer. */
  static final long TRANSFER_TICKS = 2 * Topology.TICKS_PER_SECOND;

  private final Map<Integer, Long> endTicksByNodeId = new TreeMap<>();
  private long nextTransferTick;

  /** Returns the slow nodes, to which no other step may give a leadership. */
  Set<Integer> updateSlowNodes(Collection<NodeReport> reports, long tick) {
    endTicksByNodeId.values().removeIf(endTick -> endTick <= tick);
    List<NodeReport> slowestFirst =
        reports.stream()
            .filter(report -> report.getResponseMicros() > 0)
            .sorted(Comparator.comparingInt(NodeReport::getResponseMicros).reversed())
            .toList();
    int maxSlowCount = Math.ceilDiv(slowestFirst.size(), NODES_PER_SLOW_NODE);
    for (NodeReport report : slowestFirst.subList(0, maxSlowCount)) {
      // Nodes on one host share its CPU.
      List<NodeReport> others =
          slowestFirst.stream()
              .filter(other -> !other.getNode().getHost().equals(report.getNode().getHost()))
              .toList();
      if (others.size() >= MIN_COMPARED_NODE_COUNT) {
        compareNode(report, others.get((others.size() - 1) / 2), maxSlowCount, tick);
      }
    }
    return Set.copyOf(endTicksByNodeId.keySet());
  }

  private void compareNode(NodeReport report, NodeReport median, int maxSlowCount, long tick) {
    int nodeId = report.getNode().getId();
    boolean isKnown = endTicksByNodeId.containsKey(nodeId);
    if (report.getResponseMicros() < (long) MIN_SLOWDOWN_FACTOR * median.getResponseMicros()
        || (!isKnown && endTicksByNodeId.size() >= maxSlowCount)) {
      return;
    }
    endTicksByNodeId.put(nodeId, tick + HOLD_TICKS);
    if (!isKnown) {
      LOGGER.warn(
          "Node {} gives up its leaderships: a fixed task takes it {} microseconds, against a median of {}",
          nodeId,
          report.getResponseMicros(),
          median.getResponseMicros());
    }
  }

  /** Moves one leadership of each slow node. {@code reportsByNodeId} has the responsive nodes. */
  void balance(ClusterMap.Builder map, Map<Integer, NodeReport> reportsByNodeId, long tick) {
    if (endTicksByNodeId.isEmpty() || tick < nextTransferTick) {
      return;
    }
    nextTransferTick = tick + TRANSFER_TICKS;
    List<ClusterShard.Builder> shards =
        map.getShardsBuilderList().stream()
            .filter(shard -> shard.getId() != ClusterMaps.METADATA_GROUP_ID)
            .toList();
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    shards.forEach(shard -> leaderCounts.merge(shard.getTargetNodeIds(0), 1, Integer::sum));
    for (int slowNodeId : endTicksByNodeId.keySet()) {
      for (ClusterShard.Builder shard : shards) {
        if (shard.getTargetNodeIds(0) != slowNodeId || ClusterMaps.isMoving(shard)) {
          continue;
        }
        Optional<Integer> receiver =
            shard.getTargetNodeIdsList().stream()
                .filter(nodeId -> canReceive(map, slowNodeId, reportsByNodeId.get(nodeId)))
                .min(Comparator.comparing(nodeId -> leaderCounts.getOrDefault(nodeId, 0)));
        if (receiver.isPresent()) {
          MapEdits.setPreferredLeader(shard, receiver.get());
          leaderCounts.merge(receiver.get(), 1, Integer::sum);
          break;
        }
      }
    }
  }

  private boolean canReceive(
      ClusterMap.Builder map, int slowNodeId, @Nullable NodeReport receiver) {
    if (receiver == null || endTicksByNodeId.containsKey(receiver.getNode().getId())) {
      return false;
    }
    ClusterNode node = ClusterMaps.getNode(map, receiver.getNode().getId());
    return node.getState() == ClusterNode.State.ACTIVE
        && !node.getHost().equals(ClusterMaps.getNode(map, slowNodeId).getHost())
        && !receiver.getIsWarmingUp()
        && receiver.getMaxCpuPercent() <= MAX_RECEIVER_CPU_PERCENT;
  }
}
