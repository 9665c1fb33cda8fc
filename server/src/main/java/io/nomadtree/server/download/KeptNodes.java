package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeKeys;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes of one partition whose changes a device can take one by one: those that it holds
 * with the same scope at both watermarks, under the same parents or moved between kept ones, and
 * those that were first created below such a node and have not moved since. Any other node in scope
 * is part of a subtree that is removed or sent whole.
 */
final class KeptNodes {
  private final TreeReader reader;
  private final NodeId top;
  private final long from;
  private final long to;
  private final Map<NodeId, Optional<Scope>> scopes = new HashMap<>();
  private final Set<NodeId> wholeBlocks = new HashSet<>();
  private boolean keepsWholePartition;

  KeptNodes(TreeReader reader, NodeId top, Scope topScope, long from, long to) {
    this.reader = reader;
    this.top = top;
    this.from = from;
    this.to = to;
    scopes.put(top, Optional.of(topScope));
  }

  /**
   * Records that the nodes of a block are kept with their subtrees, which saves reading the block
   * for the writes to their fields and children.
   */
  void addWholeBlock(NodeId firstId) {
    if (!keepsWholePartition) {
      wholeBlocks.add(firstId);
    }
  }

  /** Records that each node of the partition that the caller asks for is kept with its subtree. */
  KeptNodes keepWholePartition() {
    keepsWholePartition = true;
    return this;
  }

  /** Returns the scope of a kept node, or null. */
  @Nullable Scope getScope(NodeId node) {
    if (keepsWholePartition) {
      return node.placementKey() == top.placementKey() ? Scope.ALL : null;
    }
    if (!wholeBlocks.isEmpty() && wholeBlocks.contains(TreeKeys.getFirstIdOfBlock(node))) {
      return Scope.ALL;
    }
    Optional<Scope> known = scopes.get(node);
    return known != null ? known.orElse(null) : computeScope(node);
  }

  private @Nullable Scope computeScope(NodeId node) {
    Deque<Map.Entry<NodeId, NodeHistory>> path = new ArrayDeque<>(4);
    NodeId current = node;
    while (current != null && !scopes.containsKey(current)) {
      NodeHistory history =
          current.placementKey() == top.placementKey()
              ? reader.getHistory(current)
              : NodeHistory.EMPTY;
      path.push(Map.entry(current, history));
      Header header = history.getAt(to);
      current =
          header == null || !isAttached(current, header)
              ? null
              : Ancestry.getLocalParent(current, header);
    }
    Scope scope = current == null ? null : Objects.requireNonNull(scopes.get(current)).orElse(null);
    for (Map.Entry<NodeId, NodeHistory> step : path) {
      scope = scope == null ? null : getKeptScope(step.getValue(), scope);
      scopes.put(step.getKey(), Optional.ofNullable(scope));
    }
    return scope;
  }

  /** Returns whether {@code node} is kept, and carried with its fields. */
  boolean carriesFields(NodeId node) {
    Scope scope = getScope(node);
    return scope != null && scope.carriesFields();
  }

  /** Returns the scope of a position under a kept parent, or null. */
  @Nullable Scope getChildScope(NodeId parent, String name) {
    Scope scope = getScope(parent);
    return scope == null ? null : scope.getChild(name);
  }

  /** Returns whether {@code header} is live and not from an earlier interval of its parent. */
  boolean isAttached(NodeId node, Header header) {
    NodeId parent = Ancestry.getLocalParent(node, header);
    if (header.isTombstone() || parent == null || !parent.isEnsured()) {
      return !header.isTombstone();
    }
    return !Objects.requireNonNull(reader.getHistory(parent).getAt(to))
        .creator()
        .isAfter(header.writer());
  }

  private @Nullable Scope getKeptScope(NodeHistory history, Scope parentScope) {
    Header before = history.getAt(from);
    Header after = Objects.requireNonNull(history.getAt(to));
    Scope scope = parentScope.getChild(after.name());
    boolean isKept =
        before == null
            ? after.equals(history.headers().getFirst()) && after.isCreation()
            : before.creator().equals(after.creator())
                && Objects.equals(
                    before.parent().equals(after.parent())
                        ? parentScope.getChild(before.name())
                        : getScopeBeforeMove(before),
                    scope);
    return isKept ? scope : null;
  }

  /**
   * Returns the scope that a node had before it moved, or null unless its old parent is kept and no
   * ancestor of that has moved. Otherwise a removal could take the node with it.
   */
  private @Nullable Scope getScopeBeforeMove(Header before) {
    for (NodeId current = before.parent(); !current.equals(top); ) {
      NodeHistory history =
          current.placementKey() == top.placementKey() && !current.isRoot()
              ? reader.getHistory(current)
              : NodeHistory.EMPTY;
      Header then = history.getAt(from);
      Header now = history.getAt(to);
      if (then == null || now == null || !then.parent().equals(now.parent())) {
        return null;
      }
      current = now.parent();
    }
    return getChildScope(before.parent(), before.name());
  }
}
