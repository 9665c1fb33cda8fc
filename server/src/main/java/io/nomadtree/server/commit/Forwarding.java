package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows merges from an ended node to the live node at the same relative path, for one operation.
 */
final class Forwarding {
  /** One merge can apply several times on a path, and merges of reopened nodes can form a cycle. */
  private static final int MAX_MERGE_COUNT = 1000;

  /** A version of the header of {@code node}. */
  record Change(NodeId node, Header header) {}

  private final WorkingTree tree;
  private final Chain chain;
  private @Nullable Change unseenChange;

  /** {@code end} is the tombstone of the node that the operation names. */
  Forwarding(WorkingTree tree, Chain chain, Header end) {
    this.tree = tree;
    this.chain = chain;
    noteChange(Objects.requireNonNull(end.endedRoot()), end);
  }

  /**
   * Returns the first unseen merge on the way, or else the unseen operation that blocked it, or
   * null.
   */
  @Nullable Change getUnseenChange() {
    return unseenChange;
  }

  /** Returns the live node that stands for {@code start}, or null if there is none. */
  @Nullable NodeId follow(NodeId start) {
    Deque<String> names = new ArrayDeque<>();
    int mergeCount = 0;
    NodeId current = start;
    while (current != null) {
      tree.getHeader(current);
      Header end = tree.findEnd(current, NodeHistory.LATEST);
      if (end == null && names.isEmpty()) {
        return current;
      }
      if (end == null) {
        current = findChild(new Cell(current, names.removeFirst()));
        continue;
      }
      noteChange(current, end);
      if (end.mergedInto() == null || ++mergeCount > MAX_MERGE_COUNT) {
        return null;
      }
      for (; !current.equals(end.endedRoot()); current = tree.getHeader(current).parent()) {
        names.addFirst(tree.getHeader(current).name());
      }
      current = names.contains("") ? null : end.mergedInto();
    }
    return null;
  }

  /** Returns the child in {@code slot}, or the last one there if a merge ended it, or null. */
  private @Nullable NodeId findChild(Cell slot) {
    Facts.Slot holder = tree.getSlot(slot, Lock.READ);
    NodeId child = holder.child();
    if (child == null || holder.isPresent()) {
      return child;
    }
    Predicate<Header> isInSlot =
        header -> header.parent().equals(slot.node()) && header.name().equals(slot.name());
    if (tree.getHeader(child).mergedInto() != null && isInSlot.test(tree.getHeader(child))) {
      return child;
    }
    Header removal = tree.getHeader(child);
    for (Header header : tree.getHistory(child).headers().reversed()) {
      if (isInSlot.test(header) && !header.isTombstone()) {
        break;
      }
      removal = header;
    }
    noteChange(child, removal);
    return null;
  }

  private void noteChange(NodeId node, Header header) {
    if (unseenChange == null && !chain.isSeen(header.writer())) {
      unseenChange = new Change(node, header);
    }
  }
}
