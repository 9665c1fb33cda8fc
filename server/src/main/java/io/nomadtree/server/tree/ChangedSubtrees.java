package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Indexes a range of a partition's changes by their position in the tree, so that a reader can skip
 * whole subtrees. A change marks the edges above its node, and a move or delete marks those above
 * both positions. So if a node has changed after some timestamp, all edges of its path at any later
 * timestamp in the range have later marks too. Not thread-safe.
 */
final class ChangedSubtrees {
  private static final int HEAP_BYTES_PER_PARENT = 240;
  private static final int HEAP_BYTES_PER_ITEM = 96;

  /** What has changed directly below one node. */
  static final class Parent {
    /** The last change at or below each child. */
    final Map<NodeId, Long> lastChangesByChild = new HashMap<>(2);

    /** The commits that inserted children. */
    final NavigableSet<Long> insertTimestamps = new TreeSet<>();

    int getItemCount() {
      return lastChangesByChild.size() + insertTimestamps.size();
    }
  }

  /** Changes that are added together, because a mark relies on those of all moves around it. */
  static final class Batch {
    /**
     * A change at {@code timestamp} that marks the path of {@code node} at {@code pathTimestamp}.
     */
    private record Mark(NodeId node, long timestamp, long pathTimestamp, boolean isInsert) {}

    private final List<Mark> marks = new ArrayList<>();

    void addInsert(NodeId parent, long timestamp) {
      marks.add(new Mark(parent, timestamp, timestamp, true));
    }

    void addFieldWrite(NodeId node, long timestamp) {
      marks.add(new Mark(node, timestamp, timestamp, false));
    }

    void addHeaderWrite(NodeId node, long timestamp) {
      marks.add(new Mark(node, timestamp, timestamp, false));
      marks.add(new Mark(node, timestamp, timestamp - 1, false));
    }
  }

  private final long placementKey;
  private final Map<NodeId, Parent> parents = new HashMap<>();
  private int itemCount;

  ChangedSubtrees(long placementKey) {
    this.placementKey = placementKey;
  }

  @Nullable Parent findParent(NodeId node) {
    return parents.get(node);
  }

  /** Returns the sum of {@link Parent#getItemCount}. */
  int getItemCount() {
    return itemCount;
  }

  long getHeapBytes() {
    return (long) HEAP_BYTES_PER_PARENT * parents.size() + (long) HEAP_BYTES_PER_ITEM * itemCount;
  }

  void addBatch(Ancestry ancestry, Batch batch) {
    // Newest first, so that most paths end at an edge that has a later mark.
    batch.marks.sort(Comparator.comparingLong(Batch.Mark::timestamp).reversed());
    for (Batch.Mark mark : batch.marks) {
      if (mark.node.placementKey() != placementKey) {
        continue;
      }
      if (mark.isInsert && getParent(mark.node).insertTimestamps.add(mark.timestamp)) {
        itemCount++;
      }
      NodeId node = mark.node;
      while (node != null) {
        node = markEdge(ancestry, node, mark);
      }
    }
  }

  /** Returns the parent of {@code node}, or null if the edges above it need no mark. */
  private @Nullable NodeId markEdge(Ancestry ancestry, NodeId node, Batch.Mark mark) {
    NodeHistory history = ancestry.getHistory(node);
    Header header = history.getAt(mark.pathTimestamp);
    if (header == null && !history.isEmpty()) {
      // The commit that moved the node has also created it, so it left its first position.
      header = history.headers().getFirst();
    }
    NodeId parent = header == null ? null : Ancestry.getLocalParent(node, header);
    if (parent == null) {
      return null;
    }
    Map<NodeId, Long> lastChanges = getParent(parent).lastChangesByChild;
    Long previous = lastChanges.get(node);
    if (previous != null && previous >= mark.timestamp) {
      return null;
    }
    itemCount += previous == null ? 1 : 0;
    lastChanges.put(node, mark.timestamp);
    return parent;
  }

  private Parent getParent(NodeId node) {
    return parents.computeIfAbsent(node, _ -> new Parent());
  }
}
