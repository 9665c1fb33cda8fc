package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterMapOrBuilder;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ClusterShardOrBuilder;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.rpc.ShardMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the shards whose failure would stop most syncs: the metadata group, and the shards with
 * the root and its children. They get five replicas, of which at most two are in one copyset.
 */
final class SharedShards {
  static final int MAX_REPLICAS_PER_COPYSET = 2;

  private static final int USUAL_REPLICA_COUNT = 3;
  private static final int SHARED_REPLICA_COUNT = 5;

  /** Three copysets. */
  private static final int MIN_NODE_COUNT = 9;

  private SharedShards() {}

  static int getReplicaCount(ClusterMapOrBuilder map, ClusterShardOrBuilder shard) {
    return shard.getIsShared() ? SHARED_REPLICA_COUNT : map.getSettings().getReplicaCount();
  }

  /** Returns whether the shard counts toward the balance of replicas and toward a copyset. */
  static boolean isOrdinary(ClusterShardOrBuilder shard) {
    return shard.getId() != ClusterMaps.METADATA_GROUP_ID && !shard.getIsShared();
  }

  /** Sets {@code is_shared}. While the root's leader has not reported, the flags stay. */
  static void markShards(ClusterMap.Builder map, Collection<NodeReport> reports) {
    Set<Integer> shardIds = new HashSet<>();
    if (canHaveSharedShards(map)) {
      List<Long> keys =
          reports.stream()
              .flatMap(report -> report.getLeadersList().stream())
              .flatMap(leader -> leader.getStatus().getTopLevelKeysList().stream())
              .toList();
      if (keys.isEmpty() || !map.getSettings().getBalances()) {
        return;
      }
      ShardMap shardMap = ClusterMaps.toShardMap(map);
      shardIds.add(ClusterMaps.METADATA_GROUP_ID);
      keys.forEach(key -> shardIds.add(shardMap.getShardId(key)));
    }
    for (ClusterShard.Builder shard : map.getShardsBuilderList()) {
      shard.setIsShared(shardIds.contains(shard.getId()));
    }
  }

  /** Dead nodes count, so that a failure does not take replicas away. */
  private static boolean canHaveSharedShards(ClusterMapOrBuilder map) {
    long nodeCount =
        map.getNodesList().stream()
            .map(ClusterNode::getState)
            .filter(state -> state == ClusterNode.State.ACTIVE || state == ClusterNode.State.DEAD)
            .count();
    return nodeCount >= MIN_NODE_COUNT
        && map.getSettings().getReplicaCount() == USUAL_REPLICA_COUNT;
  }
}
