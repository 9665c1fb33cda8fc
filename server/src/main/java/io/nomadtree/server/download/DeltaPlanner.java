package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Plans a download that starts at the subscribed nodes of a cursor, and checks in the same round
 * that their paths are unchanged. A commit stores an edge both with the parent and in the child's
 * header, so either shard is a full witness. The plan prefers a shard that the download reads
 * anyway, avoids unavailable ones, and otherwise takes the one that witnesses the most edges.
 */
final class DeltaPlanner {
  /**
   * The first tasks of a download. The checks precede the other tasks.
   *
   * @param walkedIndexes the anchors that the tasks resolve again
   */
  record Plan(List<ScanTask> tasks, BitSet walkedIndexes) {}

  private final Anchors anchors;
  private final ShardMap shardMap;
  private final Set<Integer> unavailableShardIds;
  private final BitSet readShardIds = new BitSet();
  private final List<ScanTask> tasks;

  private DeltaPlanner(Anchors anchors, ShardMap shardMap, Set<Integer> unavailableShardIds) {
    this.anchors = anchors;
    this.shardMap = shardMap;
    this.unavailableShardIds = unavailableShardIds;
    tasks = new ArrayList<>(anchors.entries().size());
  }

  /** {@code changedIndexes} are the anchors whose checks have failed. */
  static Plan plan(
      Anchors anchors, BitSet changedIndexes, ShardMap shardMap, Set<Integer> unavailableShardIds) {
    return new DeltaPlanner(anchors, shardMap, unavailableShardIds).plan(changedIndexes);
  }

  private Plan plan(BitSet changedIndexes) {
    Scope rootScope = anchors.entries().getFirst().scope();
    BitSet walkedIndexes = new BitSet();
    if (rootScope != null) {
      tasks.add(ScanTask.createDelta(NodeId.ROOT, rootScope, rootScope));
    }
    List<ScanTask> walks = new ArrayList<>(0);
    List<Integer> ancestorIndexes = new ArrayList<>();
    for (int i = 1; i < anchors.entries().size(); i++) {
      Anchors.Entry entry = anchors.entries().get(i);
      NodeId node = entry.node();
      Scope scope = entry.scope();
      if (walkedIndexes.get(entry.parentIndex())) {
        walkedIndexes.set(i);
      } else if (changedIndexes.get(i) || (node != null && scope != null && !isAvailable(node))) {
        // A node on an unavailable shard is not needed if its parent reports that it has left.
        walkedIndexes.set(i);
        walks.add(ScanTask.createChildWalk(anchors.getPosition(i), anchors.buildScope(i)));
        readShardIds.set(getShardId(walks.getLast().node()));
      } else if (node == null) {
        addTask(ScanTask.createEdgeCheck(anchors.getPosition(i)));
      } else if (scope != null) {
        addTask(new ScanTask(ScanTask.Kind.CHECKED_DELTA, node, scope, scope, null));
      } else {
        ancestorIndexes.add(i);
      }
    }
    addAncestorChecks(ancestorIndexes);
    tasks.addAll(walks);
    return new Plan(tasks, walkedIndexes);
  }

  private void addAncestorChecks(List<Integer> indexes) {
    Map<Integer, Integer> edgeCountsByShard = new HashMap<>();
    for (int index : indexes) {
      NodeId parent = anchors.getPosition(index).parent();
      if (!isRead(parent) && !isRead(getNode(index))) {
        edgeCountsByShard.merge(getShardId(parent), 1, Integer::sum);
        edgeCountsByShard.merge(getShardId(getNode(index)), 1, Integer::sum);
      }
    }
    for (int index : indexes) {
      Anchors.Position position = anchors.getPosition(index);
      NodeId node = getNode(index);
      addTask(
          rankWitness(position.parent(), edgeCountsByShard) > rankWitness(node, edgeCountsByShard)
              ? ScanTask.createEdgeCheck(position)
              : ScanTask.createHeaderCheck(node));
    }
  }

  private int rankWitness(NodeId node, Map<Integer, Integer> edgeCountsByShard) {
    if (!isAvailable(node)) {
      return -1;
    }
    return isRead(node) ? Integer.MAX_VALUE : edgeCountsByShard.getOrDefault(getShardId(node), 0);
  }

  private void addTask(ScanTask task) {
    tasks.add(task);
    readShardIds.set(getShardId(task.node()));
  }

  private NodeId getNode(int index) {
    return Objects.requireNonNull(anchors.entries().get(index).node());
  }

  private boolean isRead(NodeId node) {
    return readShardIds.get(getShardId(node));
  }

  private boolean isAvailable(NodeId node) {
    return unavailableShardIds.isEmpty() || !unavailableShardIds.contains(getShardId(node));
  }

  private int getShardId(NodeId node) {
    return shardMap.getShardId(node.placementKey());
  }
}
