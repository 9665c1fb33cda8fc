package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterMapOrBuilder;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ClusterShardOrBuilder;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Functions that read a {@link ClusterMap}, and create the first one. */
public final class ClusterMaps {
  public static final int METADATA_GROUP_ID = 0;

  static final long DEFAULT_SPLIT_BYTES = 8L << 30;

  /** A node gets its leaderships this far apart, so that few shards have cold caches at once. */
  private static final int TRANSFER_INTERVAL_MILLIS = 500;

  private static final ClusterSettings DEFAULT_SETTINGS =
      ClusterSettings.newBuilder()
          .setBalances(true)
          .setReplaceAfterSeconds(600)
          .setSplitBytes(DEFAULT_SPLIT_BYTES)
          .setSplitUploadsPerSecond(1000)
          .build();

  private ClusterMaps() {}

  /** Returns version 0 for a cluster whose nodes are all in one copyset. */
  public static ClusterMap createFoundingMap(
      List<ClusterNode> nodes, int shardCount, int replicaCount) {
    return createFoundingMap(
        nodes, List.of(nodes.stream().map(ClusterNode::getId).toList()), shardCount, replicaCount);
  }

  /** Returns version 0, which every node derives from its configuration. */
  public static ClusterMap createFoundingMap(
      List<ClusterNode> nodes, List<List<Integer>> copysets, int shardCount, int replicaCount) {
    List<ShardMap.Shard> shards =
        ShardMap.createInCopysets(copysets, shardCount, replicaCount).shards();
    List<Integer> firstNodeIds = shards.getFirst().nodeIds();
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setSettings(DEFAULT_SETTINGS.toBuilder().setReplicaCount(firstNodeIds.size()))
            .addShards(createShard(METADATA_GROUP_ID, 0, firstNodeIds));
    nodes.forEach(node -> map.addNodes(node.toBuilder().setState(ClusterNode.State.JOINING)));
    shards.forEach(
        shard -> map.addShards(createShard(shard.id(), shard.range().firstKey(), shard.nodeIds())));
    return map.build();
  }

  private static ClusterShard.Builder createShard(int id, long firstKey, List<Integer> nodeIds) {
    return ClusterShard.newBuilder()
        .setId(id)
        .setFirstKey(firstKey)
        .addAllVoterNodeIds(nodeIds)
        .addAllTargetNodeIds(nodeIds)
        .addAllHostNodeIds(nodeIds);
  }

  public static ClusterNode getNode(ClusterMapOrBuilder map, int nodeId) {
    return map.getNodes(nodeId - 1);
  }

  /** Returns the shards without the metadata group. */
  public static List<ClusterShard> listDataShards(ClusterMapOrBuilder map) {
    return map.getShardsList().subList(1, map.getShardsCount());
  }

  public static boolean isMoving(ClusterShardOrBuilder shard) {
    return shard.getConfiguredTargetVersion() < shard.getTargetVersion()
        || !Set.copyOf(shard.getVoterNodeIdsList())
            .equals(Set.copyOf(shard.getTargetNodeIdsList()));
  }

  /** Returns the IDs of both shards of each split in progress. */
  public static Set<Integer> listSplittingShardIds(ClusterMapOrBuilder map) {
    return map.getShardsList().stream()
        .filter(shard -> shard.getParentShardId() != 0)
        .flatMap(shard -> Stream.of(shard.getId(), shard.getParentShardId()))
        .collect(Collectors.toSet());
  }

  /** Returns whether no replica is moving, no shard is splitting, and no node is draining. */
  public static boolean isSettled(ClusterMap map) {
    return map.getShardsList().stream()
            .noneMatch(shard -> isMoving(shard) || shard.getParentShardId() != 0)
        && map.getNodesList().stream()
            .noneMatch(node -> node.getState() == ClusterNode.State.DRAINING);
  }

  static boolean hasReplicaOn(ClusterMapOrBuilder map, int nodeId) {
    return map.getShardsList().stream()
        .anyMatch(shard -> shard.getHostNodeIdsList().contains(nodeId));
  }

  public static ShardMap toShardMap(ClusterMapOrBuilder map) {
    NavigableMap<Long, ClusterShard> shardsByFirstKey = new TreeMap<>(Long::compareUnsigned);
    Map<Integer, ShardMap.PendingSplit> splitsByParentId = new HashMap<>();
    for (ClusterShard shard : listDataShards(map)) {
      if (shard.getParentShardId() == 0) {
        shardsByFirstKey.put(shard.getFirstKey(), shard);
      } else {
        splitsByParentId.put(
            shard.getParentShardId(),
            new ShardMap.PendingSplit(shard.getFirstKey(), shard.getId()));
      }
    }
    List<ShardMap.Shard> shards = new ArrayList<>();
    for (ClusterShard shard : shardsByFirstKey.values()) {
      long endKey = Objects.requireNonNullElse(shardsByFirstKey.higherKey(shard.getFirstKey()), 0L);
      shards.add(
          new ShardMap.Shard(
              shard.getId(),
              new KeyRange(shard.getFirstKey(), endKey - 1),
              listHosts(shard),
              splitsByParentId.get(shard.getId())));
    }
    return new ShardMap(shards);
  }

  /** Returns the hosts, with the preferred leader first. */
  static List<Integer> listHosts(ClusterShard shard) {
    return Stream.concat(shard.getTargetNodeIdsList().stream(), shard.getHostNodeIdsList().stream())
        .distinct()
        .toList();
  }

  /** Returns the nodes that have a replica or can get one, and that are expected to run. */
  private static List<Integer> listPossibleHosts(ClusterMap map) {
    return map.getNodesList().stream()
        .filter(
            node ->
                switch (node.getState()) {
                  case ACTIVE, DRAINING -> true;
                  case JOINING -> map.getVersion() == 0 || hasReplicaOn(map, node.getId());
                  case DEAD, REMOVED, STATE_UNSPECIFIED, UNRECOGNIZED -> false;
                })
        .map(ClusterNode::getId)
        .toList();
  }

  /** Returns the placement of each group, by its ID. */
  static List<GroupPlacement> toPlacements(ClusterMap map) {
    List<Integer> possibleHosts = listPossibleHosts(map);
    int[] shardCountsByLeader = new int[map.getNodesCount() + 1];
    List<GroupPlacement> placements = new ArrayList<>();
    for (ClusterShard shard : map.getShardsList()) {
      int earlierShardCount =
          shard.getId() == METADATA_GROUP_ID ? 0 : shardCountsByLeader[shard.getTargetNodeIds(0)]++;
      placements.add(toPlacement(shard, possibleHosts, earlierShardCount));
    }
    return placements;
  }

  private static GroupPlacement toPlacement(
      ClusterShard shard, List<Integer> possibleHosts, int earlierShardCount) {
    return GroupPlacement.newBuilder()
        .setConfiguration(
            GroupConfiguration.newBuilder()
                .setVersion(shard.getConfigurationVersion())
                .addAllVoterNodeIds(shard.getVoterNodeIdsList())
                .setTargetVersion(shard.getConfiguredTargetVersion()))
        .addAllTargetNodeIds(shard.getTargetNodeIdsList())
        .setTargetVersion(shard.getTargetVersion())
        .setHasHadLeader(shard.getHasHadLeader())
        .addAllClusterNodeIds(possibleHosts)
        .setTransferDelayMillis(earlierShardCount * TRANSFER_INTERVAL_MILLIS)
        .build();
  }
}
