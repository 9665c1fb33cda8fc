package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for the operations of one transaction in order, the path that each one's node has directly
 * after it. It withholds whatever lies outside one subtree. Not thread-safe.
 */
final class OperationLocator {
  /** A chain through partitions has no depth limit, and its paths would take quadratic space. */
  private static final int MAX_PATH_LENGTH = 1 << 16;

  /** The total length of one event's absolute paths that exceed {@link #MAX_PATH_LENGTH}. */
  private static final int MAX_LONG_PATH_CHARS = 16 << 20;

  private record Position(NodeId parent, String name) {}

  private record Step(NodeId node, String name) {}

  private final NodePositions positions;
  private final long timestampBefore;
  private final List<String> subtree;

  /** The positions that the operations so far have changed. */
  private final Map<NodeId, Position> newPositions = new HashMap<>();

  /** A cache, until a position changes. */
  private Map<NodeId, Location> locations = Map.of();

  private long longPathCharCount;

  /** {@code positions} has the nodes of {@link #addNodes}, up to {@code timestampBefore}. */
  OperationLocator(NodePositions positions, long timestampBefore, List<String> subtree) {
    this.positions = positions;
    this.timestampBefore = timestampBefore;
    this.subtree = subtree;
    clearLocations();
  }

  /** Adds the nodes whose positions {@code operation} of {@code transaction} needs. */
  static void addNodes(TransactionId transaction, Operation operation, Set<NodeId> nodes) {
    addNode(transaction, OperationNodes.findSubject(operation), nodes);
    addNode(transaction, OperationNodes.findDestination(operation), nodes);
  }

  private static void addNode(TransactionId transaction, @Nullable NodeId node, Set<NodeId> nodes) {
    if (node != null && node.group() != transaction.getNonce()) {
      nodes.add(node);
    }
  }

  /**
   * As {@link #locateOperation}, for a transaction that failed. Its moves and renames never took
   * place, so they must not bring a node into the subtree.
   */
  @Nullable LocatedOperation locateFailedOperation(
      int index, Operation operation, @Nullable NodeId createdNode) {
    if (subtree.isEmpty() || !(operation.hasMove() || operation.hasRename())) {
      return locateOperation(index, operation, createdNode);
    }
    NodeId node = getSubject(operation);
    boolean wasVisible = findVisibleLocation(node) != null;
    LocatedOperation located = locateOperation(index, operation, createdNode);
    newPositions.remove(node);
    clearLocations();
    return wasVisible ? located : null;
  }

  /** Returns null if the node is outside the subtree both before and after the operation. */
  @Nullable LocatedOperation locateOperation(
      int index, Operation operation, @Nullable NodeId createdNode) {
    boolean isRestricted = !subtree.isEmpty();
    if (operation.hasResolve()) {
      return isRestricted ? null : new LocatedOperation(index, operation, null, null, null, false);
    }
    NodeId node = createdNode != null ? createdNode : getSubject(operation);
    boolean changesPosition = operation.hasMove() || operation.hasRename();
    Location previous = changesPosition ? findVisibleLocation(node) : null;
    updatePosition(node, operation);
    Location location = findVisibleLocation(node);
    if (isRestricted && location == null && previous == null) {
      return null;
    }
    Location other =
        operation.hasMerge() ? findVisibleLocation(getDestination(operation)) : previous;
    return new LocatedOperation(index, operation, createdNode, location, other, isRestricted);
  }

  /** Returns {@code operation} on an ancestor of {@code top} as a delete or move of {@code top}. */
  LocatedOperation locateAncestorOperation(int index, Operation operation, NodeId top) {
    Location previous = findVisibleLocation(top);
    updatePosition(getSubject(operation), operation);
    Operation.Builder equivalent = Operation.newBuilder();
    if (operation.hasDelete() || operation.hasMerge()) {
      equivalent.getDeleteBuilder().setNode(top.toBytes());
    } else {
      equivalent
          .getMoveBuilder()
          .setNode(top.toBytes())
          .setParent(Objects.requireNonNull(findPosition(top)).parent.toBytes());
    }
    return new LocatedOperation(
        index,
        equivalent.build(),
        null,
        findVisibleLocation(top),
        previous,
        /* isRestricted= */ true);
  }

  private void updatePosition(NodeId node, Operation operation) {
    if (!operation.hasInsert()
        && !operation.hasEnsure()
        && !operation.hasMove()
        && !operation.hasRename()) {
      return;
    }
    Position previous = findPosition(node);
    Position position =
        switch (operation.getKindCase()) {
          case INSERT -> new Position(getDestination(operation), operation.getInsert().getName());
          case ENSURE -> new Position(getDestination(operation), operation.getEnsure().getName());
          case MOVE ->
              previous == null ? null : new Position(getDestination(operation), previous.name);
          case RENAME ->
              previous == null
                  ? null
                  : new Position(previous.parent, operation.getRename().getName());
          default -> null;
        };
    if (position != null) {
      newPositions.put(node, position);
      if (previous != null && !previous.equals(position)) {
        clearLocations();
      }
    }
  }

  /** Past {@link #MAX_LONG_PATH_CHARS}, a long path is relative to the ID of the node's parent. */
  @Nullable String formatPath(@Nullable Location location) {
    if (location == null) {
      return null;
    }
    if (location.getLength() > MAX_PATH_LENGTH) {
      longPathCharCount += location.getLength();
      if (longPathCharCount > MAX_LONG_PATH_CHARS) {
        return "(%s)/%s"
            .formatted(
                Objects.requireNonNull(location.getPath().parent()).node(),
                location.getPath().formatName());
      }
    }
    return location.format();
  }

  /** Returns null if the path is unknown or outside the subtree. */
  private @Nullable Location findVisibleLocation(NodeId node) {
    List<Step> steps = new ArrayList<>(2);
    NodeId current = node;
    Location location;
    while ((location = locations.get(current)) == null) {
      location = findEndedLocation(current);
      if (location != null) {
        break;
      }
      Position position = findPosition(current);
      // The moves of a failed transaction can form a cycle, which returns to the step at half the
      // distance.
      if (position == null
          || (!steps.isEmpty() && steps.get(steps.size() / 2).node.equals(current))) {
        return null;
      }
      steps.add(new Step(current, position.name));
      current = position.parent;
    }
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      location = location.createChild(step.node, step.name, subtree);
      locations.put(step.node, location);
    }
    return location.isVisible() ? location : null;
  }

  /** Later moves of its ancestors bring an ended node neither into the subtree nor out of it. */
  private @Nullable Location findEndedLocation(NodeId node) {
    NodePath path =
        subtree.isEmpty() || newPositions.containsKey(node)
            ? null
            : positions.findPathAtEnd(node, timestampBefore);
    return path == null ? null : Location.of(path, subtree);
  }

  private void clearLocations() {
    locations = new HashMap<>();
    locations.put(NodeId.ROOT, Location.ofRoot(subtree));
  }

  private @Nullable Position findPosition(NodeId node) {
    Position position = newPositions.get(node);
    Header header = position == null ? positions.findHeader(node, timestampBefore) : null;
    return header == null ? position : new Position(header.parent(), header.name());
  }

  private static NodeId getSubject(Operation operation) {
    return Objects.requireNonNull(OperationNodes.findSubject(operation));
  }

  private static NodeId getDestination(Operation operation) {
    return Objects.requireNonNull(OperationNodes.findDestination(operation));
  }
}
