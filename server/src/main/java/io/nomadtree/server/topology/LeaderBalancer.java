package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterShard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Evens out the number of shards that prefer each node as their leader. A node that shares no shard
 * with an emptier one passes a leadership along a chain of other nodes.
 */
final class LeaderBalancer {
  /** The preferred leader of {@code shard} would change from {@code previousNodeId}. */
  private record Transfer(ClusterShard.Builder shard, int previousNodeId) {}

  private final Map<Integer, List<ClusterShard.Builder>> shardsByLeader = new TreeMap<>();

  /** Only {@code usableNodeIds} give and take leaderships. */
  LeaderBalancer(ClusterMap.Builder map, List<Integer> usableNodeIds) {
    usableNodeIds.forEach(nodeId -> shardsByLeader.put(nodeId, new ArrayList<>()));
    for (ClusterShard.Builder shard : map.getShardsBuilderList()) {
      if (shard.getId() != ClusterMaps.METADATA_GROUP_ID
          && shardsByLeader.containsKey(shard.getTargetNodeIds(0))) {
        getShards(shard.getTargetNodeIds(0)).add(shard);
      }
    }
  }

  void balance() {
    boolean hasChanged = true;
    while (hasChanged) {
      int minCount = shardsByLeader.values().stream().mapToInt(List::size).min().orElse(0);
      hasChanged = false;
      for (int nodeId : shardsByLeader.keySet()) {
        hasChanged |= getShards(nodeId).size() >= minCount + 2 && shedLeadership(nodeId);
      }
    }
  }

  /** Searches breadth first for a node with two leaderships fewer than {@code source}. */
  private boolean shedLeadership(int source) {
    Map<Integer, Transfer> transfersByReceiver = new HashMap<>();
    Deque<Integer> queue = new ArrayDeque<>(List.of(source));
    while (!queue.isEmpty()) {
      int nodeId = queue.remove();
      if (getShards(nodeId).size() + 2 <= getShards(source).size()) {
        while (nodeId != source) {
          Transfer transfer = Objects.requireNonNull(transfersByReceiver.get(nodeId));
          apply(transfer, nodeId);
          nodeId = transfer.previousNodeId;
        }
        return true;
      }
      for (ClusterShard.Builder shard : getShards(nodeId)) {
        for (int receiver : shard.getTargetNodeIdsList()) {
          if (receiver != source
              && shardsByLeader.containsKey(receiver)
              && transfersByReceiver.putIfAbsent(receiver, new Transfer(shard, nodeId)) == null) {
            queue.add(receiver);
          }
        }
      }
    }
    return false;
  }

  private void apply(Transfer transfer, int receiver) {
    MapEdits.setPreferredLeader(transfer.shard, receiver);
    getShards(transfer.previousNodeId).removeIf(shard -> shard.getId() == transfer.shard.getId());
    getShards(receiver).add(transfer.shard);
  }

  private List<ClusterShard.Builder> getShards(int leaderNodeId) {
    return Objects.requireNonNull(shardsByLeader.get(leaderNodeId));
  }
}
