package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.office.SnapshotTree.Slot;
import io.nomadtree.server.tree.Header;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Predicts where merges forward the operations of retries on a tree. Not thread-safe. */
final class DraftForwarding {
  /** Merges of reopened nodes can form a cycle. */
  private static final int MAX_MERGE_COUNT = 1000;

  /**
   * Why a node is not live.
   *
   * @param kind DELETE or MERGE, or null if it has never existed
   * @param into the target of the merge, or null
   * @param names the path from the merged node down to this one
   * @param slot the last position, if the merge named this very node
   */
  private record Ending(
      @Nullable OperationKind kind,
      @Nullable NodeId into,
      List<String> names,
      @Nullable Slot slot) {
    static Ending withoutTarget(@Nullable OperationKind kind) {
      return new Ending(kind, null, List.of(), null);
    }
  }

  private final ClusterAccess cluster;
  private final DraftTree tree;
  private final Map<NodeId, Ending> endings = new HashMap<>();

  /** The IDs that forwarded ensures have asked for. Their {@link #endings} override the tree's. */
  private final Set<NodeId> forwardedIds = new HashSet<>();

  DraftForwarding(ClusterAccess cluster, DraftTree tree) {
    this.cluster = cluster;
    this.tree = tree;
  }

  /** Returns DELETE or MERGE for a node that is not live, or null if it has never existed. */
  private @Nullable OperationKind findEndingKind(NodeId node) {
    return findEnding(node).kind;
  }

  /** Returns {@code operation} with the live targets of its merged nodes, where they have one. */
  Operation forwardOperation(Operation operation) {
    Map<NodeId, NodeId> targets = new HashMap<>();
    for (NodeId node : OperationNodes.listRequiredNodes(operation)) {
      if (!tree.isLive(node) && OperationNodes.isForwardable(operation, node)) {
        targets.put(node, Objects.requireNonNullElse(findTarget(node), node));
      }
    }
    return targets.isEmpty()
        ? operation
        : Operations.mapNodes(operation, node -> targets.getOrDefault(node, node));
  }

  /** Applies {@code requested} to the tree, after forwarding. */
  void applyOperation(Operation requested, @Nullable NodeId createdNode) {
    Operation operation = forwardOperation(requested);
    if (!requested.hasEnsure() || tree.isLive(NodeId.of(requested.getEnsure().getParent()))) {
      tree.applyOperation(operation, createdNode);
      forwardedIds.remove(createdNode);
      return;
    }
    if (findEndingKind(NodeId.of(requested.getEnsure().getParent())) != OperationKind.MERGE) {
      return;
    }
    // A forwarded ensure takes whichever child has the name.
    NodeId parent = NodeId.of(operation.getEnsure().getParent());
    String name = operation.getEnsure().getName();
    NodeId child = tree.isLive(parent) ? tree.findChild(parent, name) : null;
    if (child == null && tree.isLive(parent)) {
      child = NodeId.ofEnsured(parent, name);
      tree.applyOperation(operation, child);
    }
    if (!Objects.requireNonNull(createdNode).equals(child)) {
      endings.put(createdNode, new Ending(OperationKind.MERGE, child, List.of(), null));
      forwardedIds.add(createdNode);
    }
  }

  private @Nullable NodeId findTarget(NodeId node) {
    Deque<String> names = new ArrayDeque<>();
    NodeId current = node;
    for (int mergeCount = 0; current != null && mergeCount <= MAX_MERGE_COUNT; ) {
      if (!tree.isLive(current)) {
        Ending ending = findEnding(current);
        ending.names.reversed().forEach(names::addFirst);
        current = ending.names.contains("") ? null : ending.into;
        mergeCount++;
      } else if (names.isEmpty()) {
        return current;
      } else {
        current = findHolder(new Slot(current, names.removeFirst()));
      }
    }
    return null;
  }

  /** Returns the child that has the name, or else the last one if a merge ended it there. */
  private @Nullable NodeId findHolder(Slot slot) {
    NodeId child = tree.findChild(slot.parent(), slot.name());
    if (child != null) {
      return child;
    }
    NodeId former = tree.findLastHolder(slot);
    return former != null && !tree.isLive(former) && slot.equals(findEnding(former).slot)
        ? former
        : null;
  }

  private Ending findEnding(NodeId node) {
    OperationKind kind = tree.findEnding(node);
    if (kind == null || forwardedIds.contains(node)) {
      return endings.computeIfAbsent(node, this::loadEnding);
    }
    return kind == OperationKind.DELETE
        ? Ending.withoutTarget(kind)
        : createMergeEnding(
            node,
            tree::findMergeTarget,
            each -> new Slot(tree.getParent(each), tree.getName(each)));
  }

  private Ending loadEnding(NodeId node) {
    long timestamp = tree.getSnapshot().getTimestamp();
    NodePositions positions = cluster.getPaths().loadPositions(List.of(node), timestamp);
    Header forwarding = positions.findForwarding(node, timestamp);
    if (forwarding != null) {
      return new Ending(OperationKind.MERGE, forwarding.mergedInto(), List.of(), null);
    }
    if (positions.findHeader(node, timestamp) == null) {
      return Ending.withoutTarget(null);
    }
    Header end = positions.findEnd(node, timestamp);
    if (end == null || end.mergedInto() == null) {
      return Ending.withoutTarget(OperationKind.DELETE);
    }
    return createMergeEnding(
        node,
        each -> each.equals(end.endedRoot()) ? end.mergedInto() : null,
        each -> {
          Header header = Objects.requireNonNull(positions.findHeader(each, timestamp));
          return new Slot(header.parent(), header.name());
        });
  }

  /** Ascends from {@code node} to the first node for which {@code findMergeTarget} has a result. */
  private static Ending createMergeEnding(
      NodeId node,
      Function<NodeId, @Nullable NodeId> findMergeTarget,
      Function<NodeId, Slot> getSlot) {
    List<String> names = new ArrayList<>();
    for (NodeId current = node; !current.isRoot(); ) {
      NodeId into = findMergeTarget.apply(current);
      Slot slot = getSlot.apply(current);
      if (into != null) {
        return new Ending(
            OperationKind.MERGE, into, names.reversed(), names.isEmpty() ? slot : null);
      }
      names.add(slot.name());
      current = slot.parent();
    }
    return Ending.withoutTarget(OperationKind.MERGE);
  }
}
