package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.tree.Header;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Predicts where merges forward the operations of retries on a tree. Not thread-safe. */
final class DraftForwarding {
  /** Merges of reopened nodes can form a cycle. */
  private static final int MAX_MERGE_COUNT = 1000;

  /**
   * Why a node is not live.
   *
   * @param kind DELETE or MERGE, or null if it has never existed
   * @param into the target of the merge, or null if only the commit can tell
   * @param names the path from the merged node down to this one
   */
  private record Ending(@Nullable OperationKind kind, @Nullable NodeId into, List<String> names) {}

  private final ClusterAccess cluster;
  private final DraftTree tree;
  private final Map<NodeId, Ending> endings = new HashMap<>();

  DraftForwarding(ClusterAccess cluster, DraftTree tree) {
    this.cluster = cluster;
    this.tree = tree;
  }

  /** Returns DELETE or MERGE for a node that is not live, or null if it has never existed. */
  @Nullable OperationKind findEndingKind(NodeId node) {
    return findEnding(node).kind;
  }

  /** Returns {@code operation} with the live targets of its merged nodes, where they are known. */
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
    endings.put(
        Objects.requireNonNull(createdNode), new Ending(OperationKind.MERGE, child, List.of()));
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
        current = tree.findChild(current, names.removeFirst());
      }
    }
    return null;
  }

  private Ending findEnding(NodeId node) {
    OperationKind kind = tree.findEnding(node);
    return kind != null
        ? new Ending(kind, null, List.of())
        : endings.computeIfAbsent(node, this::loadEnding);
  }

  private Ending loadEnding(NodeId node) {
    long timestamp = tree.getSnapshot().getTimestamp();
    NodePositions positions = cluster.loadPositions(List.of(node), timestamp);
    Header header = positions.findForwarding(node, timestamp);
    header = header != null ? header : positions.findHeader(node, timestamp);
    if (header == null) {
      return new Ending(null, null, List.of());
    }
    // Any merge above it counts: forwarding goes by names, and can find another node.
    List<String> names = new ArrayList<>();
    boolean isDeleted = false;
    for (NodeId current = node; header != null && !current.isRoot(); ) {
      if (header.mergedInto() != null && current.equals(header.endedRoot())) {
        return new Ending(
            OperationKind.MERGE, isDeleted ? null : header.mergedInto(), names.reversed());
      }
      isDeleted |= header.isTombstone() && header.mergedInto() == null;
      names.add(header.name());
      current = header.parent();
      header = positions.findHeader(current, timestamp);
    }
    return new Ending(OperationKind.DELETE, null, List.of());
  }
}
