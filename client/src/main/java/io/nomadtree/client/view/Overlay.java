package io.nomadtree.client.view;

import io.nomadtree.client.query.ChildIndex;
import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.QuerySource;
import io.nomadtree.client.query.SnapshotStore;
import io.nomadtree.client.view.ViewNode.Position;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that local transactions changed, on top of the replica, with an undo log. A change
 * costs constant time: ending a node marks that node alone, and a read checks the ancestors.
 *
 * <p>A node is <em>unknown</em> if neither layer has it. It may still exist on the server, so it
 * can be the parent of a local node.
 */
final class Overlay implements QuerySource<ViewNode> {
  /**
   * A node that took a name, and those that had it then. Effects are applied without their guards,
   * so a pending transaction can take a name that a download or a verdict has given away.
   */
  private static final class Holder {
    final NodeId id;
    final @Nullable Holder hidden;

    Holder(NodeId id, @Nullable Holder hidden) {
      this.id = id;
      this.hidden = hidden;
    }
  }

  private final ReplicaNodes replica;
  private final Map<NodeId, ViewNode> changedNodes = new HashMap<>();
  private final Set<NodeId> positionedNodes = new HashSet<>();
  private final List<Runnable> undoLog = new ArrayList<>();
  private final List<Change> changeLog = new ArrayList<>();

  // Both indexes keep former positions too, so each hit is compared with the node's position.
  private final Map<Position, Holder> holdersByPosition = new HashMap<>();
  private final Map<NodeId, Set<NodeId>> childrenByParent = new HashMap<>();

  Overlay(ReplicaNodes replica) {
    this.replica = replica;
  }

  /** Returns the node, also if it has ended, or null if it is unknown. */
  @Nullable ViewNode findNode(NodeId id) {
    ViewNode changed = changedNodes.get(id);
    return changed != null ? changed : replica.findNode(id);
  }

  @Override
  public @Nullable ViewNode findLiveNode(NodeId id) {
    return isEnded(id) ? null : findNode(id);
  }

  /** Returns whether a local transaction ended the node or one of its ancestors. */
  boolean isEnded(NodeId id) {
    ViewNode node = findNode(id);
    while (node != null && !node.isEnded) {
      Position position = node.position;
      if (position == null) {
        return false;
      }
      node = findNode(position.parent());
      if (node != null && node.incarnation != position.parentIncarnation()) {
        return true;
      }
    }
    return node != null;
  }

  /** Returns {@code id} and then its ancestors, up to the root or the first unknown one. */
  List<NodeId> getLineage(NodeId id) {
    List<NodeId> lineage = new ArrayList<>();
    for (NodeId current = id; current != null; current = findParent(current)) {
      lineage.add(current);
    }
    return lineage;
  }

  @Nullable NodeId findParent(NodeId id) {
    ViewNode node = findNode(id);
    return node == null ? null : node.findParent();
  }

  /** Returns the child of a parent that has not ended. A local child hides a downloaded one. */
  @Nullable ViewNode findChild(NodeId parent, String name) {
    return findOtherChild(parent, name, null);
  }

  /** Like {@link #findChild}, but it also finds a child that {@code excludedId} hides. */
  @Nullable ViewNode findOtherChild(NodeId parent, String name, @Nullable NodeId excludedId) {
    Position position = createPosition(parent, name);
    Holder holder = findHolder(position, excludedId);
    ViewNode child = holder == null ? null : changedNodes.get(holder.id);
    if (child == null && position.parentIncarnation() == ViewNode.BASE_INCARNATION) {
      ViewNode stored = replica.findChild(parent, name);
      child =
          stored == null || stored.id.equals(excludedId)
              ? null
              : changedNodes.getOrDefault(stored.id, stored);
    }
    return isAt(child, position) ? child : null;
  }

  /** Returns the children of a parent that has not ended, in any order. */
  @Override
  public List<ViewNode> getChildren(ViewNode parent) {
    return mergeChildren(parent, () -> replica.getChildren(parent.id));
  }

  @Override
  public List<ViewNode> listNamedChildren(ViewNode parent, String name) {
    List<ViewNode> children =
        mergeChildren(
            parent,
            () -> {
              ViewNode stored = replica.findChild(parent.id, name);
              return stored == null ? List.of() : List.of(stored);
            });
    children.removeIf(child -> !child.getName().equals(name));
    return children;
  }

  @Override
  public SnapshotStore getSnapshotStore() {
    return replica.getSnapshotStore();
  }

  @Override
  public List<Change> getChangeLog() {
    return changeLog;
  }

  private List<ViewNode> mergeChildren(ViewNode parent, Supplier<List<ViewNode>> storedChildren) {
    Map<NodeId, ViewNode> candidates = new HashMap<>();
    if (parent.incarnation == ViewNode.BASE_INCARNATION) {
      for (ViewNode stored : storedChildren.get()) {
        candidates.put(stored.id, changedNodes.getOrDefault(stored.id, stored));
      }
    }
    for (NodeId id : childrenByParent.getOrDefault(parent.id, Set.of())) {
      candidates.put(id, changedNodes.get(id));
    }
    List<ViewNode> children = new ArrayList<>(candidates.values());
    children.removeIf(
        child -> !isAt(child, new Position(parent.id, parent.incarnation, child.getName())));
    return children;
  }

  /** Returns one page of the children of a parent that has not ended. */
  ChildPage queryChildren(ViewNode parent, ChildQuery query) {
    List<String> fields = query.listIndexFields();
    List<ChildIndex.Entry> local = new ArrayList<>();
    for (ViewNode node : changedNodes.values()) {
      if (isAt(node, new Position(parent.id, parent.incarnation, node.getName()))) {
        local.add(ChildIndex.Entry.of(node.id, node.getName(), node::getValue, fields));
      }
    }
    ChildIndex stored =
        parent.incarnation == ViewNode.BASE_INCARNATION
            ? replica.getIndex(parent.id, fields)
            : ChildIndex.EMPTY;
    return stored.selectPage(
        query,
        ChildIndex.of(local),
        changedNodes::containsKey,
        id -> Objects.requireNonNull(findNode(id)).toTreeNode());
  }

  /**
   * Opens a new validity interval for {@code id}, without fields or children. A node that was
   * unknown keeps the children that local transactions gave it.
   */
  ViewNode createNode(NodeId id, NodeId parent, String name, long validFrom, Scope scope) {
    ViewNode previous = changedNodes.get(id);
    int lastIncarnation = previous == null ? ViewNode.BASE_INCARNATION : previous.incarnation;
    boolean keepsChildren = childrenByParent.containsKey(id) && findNode(id) == null;
    int incarnation = keepsChildren ? lastIncarnation : lastIncarnation + 1;
    ViewNode node = new ViewNode(id, incarnation, validFrom, scope);
    putEntry(changedNodes, id, node);
    setPosition(node, parent, name);
    return node;
  }

  void setPosition(ViewNode target, NodeId parent, String name) {
    ViewNode node = markChanged(target);
    Position previous = node.position;
    Position position = createPosition(parent, name);
    if (!name.isEmpty()) {
      putEntry(holdersByPosition, position, new Holder(node.id, findHolder(position, node.id)));
    }
    node.position = position;
    undoLog.add(() -> node.position = previous);
    logChange(node.id, parent);
    Set<NodeId> siblings = childrenByParent.computeIfAbsent(parent, key -> new HashSet<>());
    if (siblings.add(node.id)) {
      undoLog.add(() -> siblings.remove(node.id));
    }
  }

  void setField(ViewNode target, String field, Value value) {
    putEntry(markChanged(target).fields, field, value);
  }

  /** Records that {@code top} and its descendants can have children that the view lacks. */
  void markChildrenUnknown(ViewNode top) {
    List<ViewNode> nodes = new ArrayList<>(List.of(top));
    for (int index = 0; index < nodes.size(); index++) {
      ViewNode node = markChanged(nodes.get(index));
      nodes.addAll(getChildren(node));
      Scope previous = node.scope;
      node.scope = previous.carriesFields() ? Scope.ofDepth(0) : Scope.STUB;
      undoLog.add(() -> node.scope = previous);
    }
  }

  void endNode(ViewNode target) {
    ViewNode node = markChanged(target);
    node.isEnded = true;
    undoLog.add(() -> node.isEnded = false);
  }

  /** Records that a local operation inserts, ensures or moves the node, with or without effect. */
  void markPositioned(NodeId id) {
    if (positionedNodes.add(id)) {
      undoLog.add(() -> positionedNodes.remove(id));
    }
  }

  boolean isPositioned(NodeId id) {
    return positionedNodes.contains(id);
  }

  int getSavepoint() {
    return undoLog.size();
  }

  void rollBack(int savepoint) {
    while (undoLog.size() > savepoint) {
      undoLog.remove(undoLog.size() - 1).run();
    }
  }

  void clearUndoLog() {
    undoLog.clear();
  }

  private Position createPosition(NodeId parent, String name) {
    ViewNode changed = changedNodes.get(parent);
    return new Position(
        parent, changed == null ? ViewNode.BASE_INCARNATION : changed.incarnation, name);
  }

  /** Returns the last other holder that is still at {@code position}, or null. */
  private @Nullable Holder findHolder(Position position, @Nullable NodeId excludedId) {
    Holder holder = holdersByPosition.get(position);
    while (holder != null
        && (holder.id.equals(excludedId) || !isAt(changedNodes.get(holder.id), position))) {
      holder = holder.hidden;
    }
    return holder;
  }

  private static boolean isAt(@Nullable ViewNode node, Position position) {
    return node != null && !node.isEnded && position.equals(node.position);
  }

  private ViewNode markChanged(ViewNode node) {
    ViewNode changed = changedNodes.get(node.id);
    if (changed == null) {
      changed = node;
      putEntry(changedNodes, node.id, node);
    }
    logChange(changed.id, changed.position == null ? changed.id : changed.position.parent());
    return changed;
  }

  private void logChange(NodeId id, NodeId parent) {
    Change change = new Change(id, parent);
    changeLog.add(change);
    undoLog.add(() -> changeLog.add(change));
  }

  private <K, V> void putEntry(Map<K, V> map, K key, V value) {
    V previous = map.put(key, value);
    undoLog.add(previous == null ? () -> map.remove(key) : () -> map.put(key, previous));
  }
}
