package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Chooses the target nodes of shards, in one pass over a map. In the order of priority, it replaces
 * replicas on dead and draining nodes, reaches the replica count, spreads each shard over zones and
 * each of the {@link SharedShards} over copysets, evens out the replicas of nodes, by {@link
 * Copysets} where it can, and evens out their leaders. Every move lowers one of these measures
 * without raising an earlier one, so a cluster that does not change comes to rest.
 */
final class PlacementPlanner {
  /** How many snapshots one node receives at a time. */
  static final int MAX_INCOMING_MOVE_COUNT = 2;

  private final ClusterMap.Builder map;
  private final Set<Integer> responsiveNodeIds;

  /** Such a node would slow the commits of its shards, so it gets replicas only as a repair. */
  private final IntPredicate isWarmingUp;

  /** The nodes that can get a replica. */
  private final List<Integer> usableNodeIds;

  /** By node ID. Replicas count where they are going, and only those of ordinary shards. */
  private final int[] replicaCounts;

  private final int[] sharedReplicaCounts;

  private final int[] incomingMoveCounts;
  private final int[] copysetLabels;

  PlacementPlanner(
      ClusterMap.Builder map, Set<Integer> responsiveNodeIds, IntPredicate isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
    this.map = map;
    this.responsiveNodeIds = responsiveNodeIds;
    usableNodeIds =
        map.getNodesList().stream()
            .filter(node -> node.getState() == ClusterNode.State.ACTIVE)
            .map(ClusterNode::getId)
            .filter(responsiveNodeIds::contains)
            .toList();
    replicaCounts = new int[map.getNodesCount() + 1];
    sharedReplicaCounts = new int[map.getNodesCount() + 1];
    copysetLabels = Copysets.labelConnectedNodes(map);
    incomingMoveCounts = new int[map.getNodesCount() + 1];
    map.getShardsBuilderList().forEach(shard -> count(shard, 1));
    Arrays.setAll(copysetLabels, nodeId -> replicaCounts[nodeId] == 0 ? 0 : copysetLabels[nodeId]);
  }

  void plan(boolean evensLeaderCounts) {
    if (MapEdits.hasUnreportedHost(map)) {
      return;
    }
    Set<Integer> splittingIds = ClusterMaps.listSplittingShardIds(map);
    List<ClusterShard.Builder> shards =
        map.getShardsBuilderList().stream()
            .filter(shard -> !splittingIds.contains(shard.getId()) && hasResponsiveMajority(shard))
            .toList();
    shards.forEach(this::replaceLeavingNodes);
    shards.forEach(this::adjustReplicaCount);
    if (map.getSettings().getBalances()) {
      shards.forEach(this::spreadOverZones);
      shards.forEach(this::spreadOverCopysets);
      balanceReplicas(shards, fillCopysets(shards));
      if (evensLeaderCounts && ClusterMaps.isSettled(map.build())) {
        new LeaderBalancer(map, usableNodeIds).balance();
      }
    }
  }

  private void replaceLeavingNodes(ClusterShard.Builder shard) {
    for (int nodeId : List.copyOf(shard.getTargetNodeIdsList())) {
      if (ClusterMaps.getNode(map, nodeId).getState() != ClusterNode.State.ACTIVE) {
        findDestination(shard, nodeId).ifPresent(destination -> move(shard, nodeId, destination));
      }
    }
  }

  private void adjustReplicaCount(ClusterShard.Builder shard) {
    List<Integer> targets = new ArrayList<>(shard.getTargetNodeIdsList());
    int replicaCount = SharedShards.getReplicaCount(map, shard);
    if (targets.size() < replicaCount) {
      findDestination(shard, 0).ifPresent(targets::add);
    } else if (targets.size() > replicaCount) {
      int surplus =
          Collections.max(
              targets,
              Comparator.comparing((Integer nodeId) -> !usableNodeIds.contains(nodeId))
                  .thenComparingLong(nodeId -> countInZone(shard, nodeId, nodeId))
                  .thenComparingLong(nodeId -> -countInCopyset(shard, nodeId, nodeId))
                  .thenComparingInt(nodeId -> replicaCounts[nodeId]));
      targets.removeIf(nodeId -> nodeId == surplus);
    }
    setTargets(shard, targets);
  }

  private void spreadOverZones(ClusterShard.Builder shard) {
    if (!canRebalance(shard)) {
      return;
    }
    int source =
        Collections.max(
            shard.getTargetNodeIdsList(),
            Comparator.comparingLong((Integer nodeId) -> countInZone(shard, nodeId, nodeId))
                .thenComparingInt(nodeId -> replicaCounts[nodeId]));
    if (countInZone(shard, source, source) > 0) {
      findDestination(shard, source)
          .filter(
              destination ->
                  !isWarmingUp.test(destination)
                      && countInZone(shard, destination, source)
                          < countInZone(shard, source, source))
          .ifPresent(destination -> move(shard, source, destination));
    }
  }

  private void spreadOverCopysets(ClusterShard.Builder shard) {
    if (!shard.getIsShared() || !canRebalance(shard)) {
      return;
    }
    // The preferred leader is the last choice.
    for (int source : List.copyOf(shard.getTargetNodeIdsList()).reversed()) {
      if (countInCopyset(shard, source, source) >= SharedShards.MAX_REPLICAS_PER_COPYSET) {
        Optional<Integer> destination =
            findDestination(shard, source)
                .filter(
                    nodeId ->
                        !isWarmingUp.test(nodeId)
                            && countInZone(shard, nodeId, source)
                                <= countInZone(shard, source, source)
                            && countInCopyset(shard, nodeId, source)
                                < SharedShards.MAX_REPLICAS_PER_COPYSET);
        if (destination.isPresent()) {
          move(shard, source, destination.get());
          return;
        }
      }
    }
  }

  /** Moves shards to the emptier copysets, and returns the nodes that await more such moves. */
  private Set<Integer> fillCopysets(List<ClusterShard.Builder> shards) {
    Set<Integer> fillingNodeIds = new HashSet<>();
    int maxCount = Arrays.stream(replicaCounts).max().orElse(0);
    if (usableNodeIds.stream().allMatch(nodeId -> replicaCounts[nodeId] + 2 > maxCount)) {
      return fillingNodeIds;
    }
    for (List<Integer> copyset : Copysets.findCopysets(map)) {
      if (usableNodeIds.containsAll(copyset)) {
        findShardFor(copyset, shards)
            .ifPresent(
                shard -> {
                  fillingNodeIds.addAll(copyset);
                  moveIfNodesAreReady(shard, copyset);
                });
      }
    }
    return fillingNodeIds;
  }

  /** Prefers the shard that needs the fewest new replicas, and then that of the fullest nodes. */
  private Optional<ClusterShard.Builder> findShardFor(
      List<Integer> copyset, List<ClusterShard.Builder> shards) {
    return shards.stream()
        .filter(
            shard ->
                SharedShards.isOrdinary(shard)
                    && shard.getTargetNodeIdsCount() == copyset.size()
                    && computeSurplus(shard, copyset) >= 2
                    && canRebalance(shard)
                    && countZoneClashes(copyset) <= countZoneClashes(shard.getTargetNodeIdsList()))
        .min(
            Comparator.comparingInt(
                    (ClusterShard.Builder shard) ->
                        subtract(copyset, shard.getTargetNodeIdsList()).size())
                .thenComparingInt(shard -> -computeSurplus(shard, copyset)));
  }

  /**
   * Returns by how much each node that would lose the shard exceeds each that would gain it, or 0
   * if one of them would move away from the mean.
   */
  private int computeSurplus(ClusterShard.Builder shard, List<Integer> copyset) {
    List<Integer> targets = shard.getTargetNodeIdsList();
    int sourceCount =
        subtract(targets, copyset).stream().mapToInt(id -> replicaCounts[id]).min().orElse(0);
    int destinationCount =
        subtract(copyset, targets).stream().mapToInt(id -> replicaCounts[id]).max().orElse(0);
    double meanCount = computeMeanCount();
    return destinationCount < meanCount && meanCount < sourceCount
        ? sourceCount - destinationCount
        : 0;
  }

  private double computeMeanCount() {
    return (double) map.getShardsOrBuilderList().stream().filter(SharedShards::isOrdinary).count()
        * map.getSettings().getReplicaCount()
        / usableNodeIds.size();
  }

  private void moveIfNodesAreReady(ClusterShard.Builder shard, List<Integer> copyset) {
    List<Integer> destinations = subtract(copyset, shard.getTargetNodeIdsList());
    if (destinations.stream().allMatch(nodeId -> canReceive(nodeId) && !isWarmingUp.test(nodeId))) {
      List<Integer> targets = new ArrayList<>(shard.getTargetNodeIdsList());
      targets.retainAll(copyset);
      // The new nodes take turns as the preferred leader, unless that stays.
      Collections.rotate(destinations, replicaCounts[destinations.getFirst()]);
      targets.addAll(destinations);
      setTargets(shard, targets);
    }
  }

  private long countZoneClashes(List<Integer> nodeIds) {
    List<String> zones =
        nodeIds.stream()
            .map(nodeId -> ClusterMaps.getNode(map, nodeId).getZone())
            .filter(zone -> !zone.isEmpty())
            .toList();
    return zones.stream().mapToLong(zone -> Collections.frequency(zones, zone) - 1).sum();
  }

  private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> excluded) {
    List<Integer> result = new ArrayList<>(nodeIds);
    result.removeAll(excluded);
    return result;
  }

  /** Each node in turn, the emptiest first, takes a replica from the fullest node that it can. */
  private void balanceReplicas(List<ClusterShard.Builder> shards, Set<Integer> excludedNodeIds) {
    int maxCount = Arrays.stream(replicaCounts).max().orElse(0);
    boolean isEmptierNodeFilling = false;
    for (int destination :
        usableNodeIds.stream()
            .sorted(Comparator.comparingInt(nodeId -> replicaCounts[nodeId]))
            .toList()) {
      // A node that passed the mean before the others reach it would give replicas away again.
      boolean isBelowMean = replicaCounts[destination] + 1 <= computeMeanCount();
      if (!isBelowMean && isEmptierNodeFilling) {
        return;
      }
      if (replicaCounts[destination] + 2 <= maxCount
          && !excludedNodeIds.contains(destination)
          && canReceive(destination)
          && !isWarmingUp.test(destination)) {
        takeReplica(shards, destination);
      }
      isEmptierNodeFilling |= isBelowMean && incomingMoveCounts[destination] > 0;
    }
  }

  /** Prefers a follower, so that no leadership is transferred before the new node has warmed up. */
  private void takeReplica(List<ClusterShard.Builder> shards, int destination) {
    Set<Integer> unevenLabels = listUnevenCopysets();
    ClusterShard.Builder bestShard = null;
    int bestSource = 0;
    int bestRank = 2 * (replicaCounts[destination] + 2) - 1;
    for (ClusterShard.Builder shard : shards) {
      if (!SharedShards.isOrdinary(shard)
          || shard.getTargetNodeIdsList().contains(destination)
          || (mixesCopysets(shard, destination)
              && (unevenLabels.contains(copysetLabels[destination])
                  || unevenLabels.contains(copysetLabels[shard.getTargetNodeIds(0)])))) {
        continue;
      }
      for (int source : shard.getTargetNodeIdsList()) {
        int rank = 2 * replicaCounts[source] + (source == shard.getTargetNodeIds(0) ? 0 : 1);
        if (rank > bestRank
            && canRebalance(shard)
            && countInZone(shard, destination, source) <= countInZone(shard, source, source)) {
          bestShard = shard;
          bestSource = source;
          bestRank = rank;
        }
      }
    }
    if (bestShard != null) {
      move(bestShard, bestSource, destination);
    }
  }

  /**
   * Returns the best node for the replica on {@code source}, or nothing while that node is busy.
   */
  private Optional<Integer> findDestination(ClusterShard.Builder shard, int source) {
    return usableNodeIds.stream()
        .filter(nodeId -> !shard.getTargetNodeIdsList().contains(nodeId))
        .min(
            Comparator.comparingLong((Integer nodeId) -> countInZone(shard, nodeId, source))
                .thenComparing(nodeId -> !shard.getVoterNodeIdsList().contains(nodeId))
                .thenComparing(
                    nodeId ->
                        shard.getIsShared()
                            ? countInCopyset(shard, nodeId, source)
                                >= SharedShards.MAX_REPLICAS_PER_COPYSET
                            : mixesCopysets(shard, nodeId))
                .thenComparing(nodeId -> !canReceive(nodeId))
                .thenComparingInt(nodeId -> shard.getIsShared() ? sharedReplicaCounts[nodeId] : 0)
                .thenComparingInt(nodeId -> replicaCounts[nodeId]))
        .filter(nodeId -> canReceive(nodeId) || shard.getVoterNodeIdsList().contains(nodeId));
  }

  /** Counts the shard's targets in the zone of {@code nodeId}, apart from {@code ignoredNodeId}. */
  private long countInZone(ClusterShard.Builder shard, int nodeId, int ignoredNodeId) {
    String zone = ClusterMaps.getNode(map, nodeId).getZone();
    return zone.isEmpty()
        ? 0
        : shard.getTargetNodeIdsList().stream()
            .filter(
                target ->
                    target != ignoredNodeId
                        && ClusterMaps.getNode(map, target).getZone().equals(zone))
            .count();
  }

  /** As {@link #countInZone}, for the copyset of {@code nodeId}. */
  private long countInCopyset(ClusterShard.Builder shard, int nodeId, int ignoredNodeId) {
    return shard.getTargetNodeIdsList().stream()
        .filter(
            target ->
                target != ignoredNodeId
                    && copysetLabels[nodeId] != 0
                    && copysetLabels[target] == copysetLabels[nodeId])
        .count();
  }

  /**
   * Returns the labels of the sets with more nodes in one zone than in another. Their nodes differ
   * in their replica counts for good, and evening that out would dissolve the sets.
   */
  private Set<Integer> listUnevenCopysets() {
    Map<Integer, Map<String, Integer>> zoneSizesByLabel = new HashMap<>();
    for (int nodeId : usableNodeIds) {
      zoneSizesByLabel
          .computeIfAbsent(copysetLabels[nodeId], _ -> new HashMap<>())
          .merge(ClusterMaps.getNode(map, nodeId).getZone(), 1, Integer::sum);
    }
    zoneSizesByLabel.values().removeIf(sizes -> Set.copyOf(sizes.values()).size() == 1);
    return zoneSizesByLabel.keySet();
  }

  /** A node without replicas can join any copyset. */
  private boolean mixesCopysets(ClusterShard.Builder shard, int destination) {
    return copysetLabels[destination] != 0
        && copysetLabels[destination] != copysetLabels[shard.getTargetNodeIds(0)];
  }

  private boolean hasResponsiveMajority(ClusterShard.Builder shard) {
    return shard.getVoterNodeIdsList().stream().filter(responsiveNodeIds::contains).count()
        > shard.getVoterNodeIdsCount() / 2;
  }

  private boolean canRebalance(ClusterShard.Builder shard) {
    return !ClusterMaps.isMoving(shard) && usableNodeIds.containsAll(shard.getTargetNodeIdsList());
  }

  private boolean canReceive(int nodeId) {
    return incomingMoveCounts[nodeId] < MAX_INCOMING_MOVE_COUNT;
  }

  private void move(ClusterShard.Builder shard, int source, int destination) {
    setTargets(
        shard,
        shard.getTargetNodeIdsList().stream()
            .map(nodeId -> nodeId == source ? destination : nodeId)
            .toList());
  }

  private void setTargets(ClusterShard.Builder shard, List<Integer> targets) {
    count(shard, -1);
    MapEdits.setTargets(shard, targets);
    count(shard, 1);
  }

  private void count(ClusterShard.Builder shard, int increment) {
    if (shard.getId() == ClusterMaps.METADATA_GROUP_ID) {
      return;
    }
    int[] counts = shard.getIsShared() ? sharedReplicaCounts : replicaCounts;
    // A shard without a majority cannot move, and must not keep others from moving.
    boolean canMove = hasResponsiveMajority(shard);
    for (int nodeId : shard.getTargetNodeIdsList()) {
      counts[nodeId] += increment;
      if (canMove && !shard.getVoterNodeIdsList().contains(nodeId)) {
        incomingMoveCounts[nodeId] += increment;
      }
    }
  }
}
