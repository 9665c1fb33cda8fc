package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMapOrBuilder;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;

/**
 * Divides nodes into copysets: disjoint sets that hold all replicas of their shards. A node then
 * has the same few Raft peers at any cluster size, and fewer combinations of failed nodes stop a
 * shard. The members of a set are in different zones where possible.
 */
public final class Copysets {
  private Copysets() {}

  /** Returns the sets of a new cluster. The first ones also take the nodes that are left over. */
  public static List<List<Integer>> divideNodes(List<ClusterNode> nodes, int replicaCount) {
    NavigableMap<Integer, String> zonesByNodeId = listZones(nodes);
    List<List<Integer>> copysets = takeCopysets(zonesByNodeId, replicaCount, (_, _) -> 0);
    int index = 0;
    for (int nodeId : zonesByNodeId.keySet()) {
      copysets.get(index++ % copysets.size()).add(nodeId);
    }
    return copysets.stream().map(copyset -> copyset.stream().sorted().toList()).toList();
  }

  /**
   * Returns the sets that the shards of {@code map} use most, and new ones for the other nodes that
   * are active or joining. A new set keeps nodes together that share shards, as the survivors of a
   * set do. Fewer nodes than a shard has replicas are in no set.
   */
  static List<List<Integer>> findCopysets(ClusterMapOrBuilder map) {
    int replicaCount = map.getSettings().getReplicaCount();
    NavigableMap<Integer, String> zonesByNodeId =
        listZones(
            map.getNodesList().stream()
                .filter(
                    node ->
                        node.getState() == ClusterNode.State.ACTIVE
                            || node.getState() == ClusterNode.State.JOINING)
                .toList());
    Map<List<Integer>, Integer> shardCountsByTargets = new LinkedHashMap<>();
    Map<Set<Integer>, Integer> shardCountsByPair = new HashMap<>();
    for (ClusterShard shard : listOrdinaryShards(map)) {
      List<Integer> targets = shard.getTargetNodeIdsList().stream().sorted().toList();
      shardCountsByTargets.merge(targets, 1, Integer::sum);
      for (int i = 0; i < targets.size(); i++) {
        for (int j = 0; j < i; j++) {
          shardCountsByPair.merge(Set.of(targets.get(i), targets.get(j)), 1, Integer::sum);
        }
      }
    }
    List<List<Integer>> copysets = new ArrayList<>();
    shardCountsByTargets.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .forEachOrdered(
            targets -> {
              if (targets.size() == replicaCount && zonesByNodeId.keySet().containsAll(targets)) {
                targets.forEach(zonesByNodeId::remove);
                copysets.add(targets);
              }
            });
    copysets.addAll(
        takeCopysets(
            zonesByNodeId,
            replicaCount,
            (first, second) -> shardCountsByPair.getOrDefault(Set.of(first, second), 0)));
    return copysets;
  }

  /** Returns a label for each node ID. Nodes have the same one if shared shards connect them. */
  static int[] labelConnectedNodes(ClusterMapOrBuilder map) {
    int[] labels = IntStream.rangeClosed(0, map.getNodesCount()).toArray();
    for (ClusterShard shard : listOrdinaryShards(map)) {
      int label = labels[shard.getTargetNodeIds(0)];
      for (int nodeId : shard.getTargetNodeIdsList()) {
        int replaced = labels[nodeId];
        if (replaced != label) {
          Arrays.setAll(labels, id -> labels[id] == replaced ? label : labels[id]);
        }
      }
    }
    return labels;
  }

  private static List<ClusterShard> listOrdinaryShards(ClusterMapOrBuilder map) {
    return map.getShardsList().stream().filter(SharedShards::isOrdinary).toList();
  }

  private static NavigableMap<Integer, String> listZones(List<ClusterNode> nodes) {
    NavigableMap<Integer, String> zonesByNodeId = new TreeMap<>();
    nodes.forEach(node -> zonesByNodeId.put(node.getId(), node.getZone()));
    return zonesByNodeId;
  }

  /** Removes whole sets from {@code zonesByNodeId}, and draws on the largest zones first. */
  private static List<List<Integer>> takeCopysets(
      NavigableMap<Integer, String> zonesByNodeId,
      int replicaCount,
      ToIntBiFunction<Integer, Integer> countSharedShards) {
    List<List<Integer>> copysets = new ArrayList<>();
    while (zonesByNodeId.size() >= replicaCount) {
      List<Integer> members = new ArrayList<>();
      List<String> memberZones = new ArrayList<>();
      while (members.size() < replicaCount) {
        Map<String, Integer> sizesByZone = countNodesByZone(zonesByNodeId.values());
        Map.Entry<Integer, String> best =
            Collections.max(
                zonesByNodeId.entrySet(),
                Comparator.comparingInt(
                        (Map.Entry<Integer, String> node) ->
                            node.getValue().isEmpty()
                                ? 0
                                : -Collections.frequency(memberZones, node.getValue()))
                    .thenComparingInt(
                        node ->
                            members.stream()
                                .mapToInt(
                                    member -> countSharedShards.applyAsInt(member, node.getKey()))
                                .sum())
                    .thenComparingInt(node -> sizesByZone.getOrDefault(node.getValue(), 0)));
        members.add(best.getKey());
        memberZones.add(best.getValue());
        zonesByNodeId.remove(members.getLast());
      }
      copysets.add(members);
    }
    return copysets;
  }

  private static Map<String, Integer> countNodesByZone(Collection<String> zones) {
    Map<String, Integer> counts = new HashMap<>();
    zones.forEach(zone -> counts.merge(zone, 1, Integer::sum));
    return counts;
  }
}
