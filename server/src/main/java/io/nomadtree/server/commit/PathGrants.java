package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The grants at the paths of nodes in one version of the tree. */
final class PathGrants {
  record Position(NodeId parent, String name) {}

  private static final int EXPECTED_PARENT_COUNT = 16;

  private static final class Memo extends EntryTable.Entry {
    final Grants grants;

    Memo(NodeId node, Grants grants) {
      super(node, "");
      this.grants = grants;
    }
  }

  private final Grants root;
  private final Function<NodeId, @Nullable Position> positions;

  /** Holds only parents: most nodes are checked once, and are one step from a parent. */
  private EntryTable<Memo> memo = new EntryTable<>(EXPECTED_PARENT_COUNT);

  /** {@code positions} returns null for a node that is not in that version. */
  PathGrants(Grants root, Function<NodeId, @Nullable Position> positions) {
    this.root = root;
    this.positions = positions;
  }

  /** Call it when a position can have changed. */
  void clearMemo() {
    memo = new EntryTable<>(0);
  }

  /** Returns whether {@code right} is granted on {@code node}, or on its child if one is named. */
  boolean allows(NodeId node, String childName, Grants.Right right) {
    if (root.allows(right)) {
      return true;
    }
    Grants grants = node.isRoot() ? root : findBelowParent(node);
    return grants != null
        && (childName.isEmpty() ? grants : grants.getChild(childName)).allows(right);
  }

  /** Returns whether {@code node} and its ancestors are in this version of the tree. */
  boolean hasPath(NodeId node) {
    return node.isRoot() || findBelowParent(node) != null;
  }

  private @Nullable Grants findBelowParent(NodeId node) {
    Position position = positions.apply(node);
    if (position == null) {
      return null;
    }
    Grants parent = findMemoized(position.parent());
    if (parent == null) {
      parent = memoizePath(position.parent());
    }
    return parent == null ? null : root.addNodeGrant(node, parent.getChild(position.name()));
  }

  private @Nullable Grants findMemoized(NodeId node) {
    Memo found = memo.find(node, "");
    return found != null ? found.grants : node.isRoot() ? root : null;
  }

  private @Nullable Grants memoizePath(NodeId node) {
    List<Cell> path = new ArrayList<>(4);
    NodeId current = node;
    Grants grants;
    while ((grants = findMemoized(current)) == null) {
      // Cached headers from different times can form a cycle, which Floyd's method detects.
      boolean isCycle = !path.isEmpty() && path.get(path.size() / 2).node().equals(current);
      Position position = isCycle ? null : positions.apply(current);
      if (position == null) {
        return null;
      }
      path.add(new Cell(current, position.name()));
      current = position.parent();
    }
    for (int i = path.size() - 1; i >= 0; i--) {
      grants = root.addNodeGrant(path.get(i).node(), grants.getChild(path.get(i).name()));
      memo.add(new Memo(path.get(i).node(), grants));
    }
    return grants;
  }
}
