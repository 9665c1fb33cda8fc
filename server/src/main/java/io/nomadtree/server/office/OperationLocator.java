package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.tree.Header;
import java.io.IOException;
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

  private final StableLocations stableLocations;
  private final NodePositions positions;
  private final long timestampBefore;
  private final List<String> subtree;

  /** The positions that the operations so far have changed. */
  private final Map<NodeId, Position> newPositions = new HashMap<>();

  /** A cache, until a position changes. */
  private Map<NodeId, Location> locations = new HashMap<>();

  /** Until then, the operations have only added nodes. */
  private boolean hasChangedPosition;

  private long longPathCharCount;

  /** {@code stableLocations} has the positions of the nodes of {@link #addNodes}. */
  OperationLocator(StableLocations stableLocations, long timestampBefore) {
    this.stableLocations = stableLocations;
    this.timestampBefore = timestampBefore;
    positions = stableLocations.getPositions();
    subtree = stableLocations.getSubtree();
  }

  /** Adds the nodes whose positions {@code operation} of {@code transaction} needs. */
  static void addNodes(TransactionId transaction, Operation operation, Set<NodeId> nodes) {
    addNode(transaction, OperationNodes.findSubject(operation), nodes);
    addNode(transaction, OperationNodes.findDestination(operation), nodes);
  }

  /**
   * As the other overload, for the effects among {@link EventSource#plainOperations}. An ensure
   * states the position of its node, so the usual insert below it needs no header of that.
   */
  static void addNodes(
      TransactionId transaction, List<DecodedOperation> operations, Set<NodeId> nodes) {
    NodeId ensured = null;
    for (DecodedOperation operation : operations) {
      NodeId node =
          operation instanceof DecodedOperation.Creation creation
              ? creation.parent()
              : getSubject(operation);
      if (operation.kind() != OperationKind.EXPECT && !node.equals(ensured)) {
        addNode(transaction, node, nodes);
      }
      if (operation instanceof DecodedOperation.Ensuring ensure) {
        ensured = ensure.node();
      }
    }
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
  @Nullable LocatedOperation locateFailedOperation(int index, DecodedOperation operation) {
    if (subtree.isEmpty() || !LocatedOperation.changesPosition(operation)) {
      return locateOperation(index, operation);
    }
    NodeId node = getSubject(operation);
    boolean wasVisible = findVisibleLocation(node) != null;
    LocatedOperation located = locateOperation(index, operation);
    newPositions.remove(node);
    clearLocations();
    return wasVisible ? located : null;
  }

  /** Returns null if the node is outside the subtree both before and after the operation. */
  @Nullable LocatedOperation locateOperation(int index, DecodedOperation operation) {
    boolean isRestricted = !subtree.isEmpty();
    if (operation.kind() == OperationKind.RESOLVE) {
      return isRestricted ? null : new LocatedOperation(index, operation, null, null, false);
    }
    NodeId node = getSubject(operation);
    Location previous =
        LocatedOperation.changesPosition(operation) ? findVisibleLocation(node) : null;
    updatePosition(node, operation);
    Location location = findVisibleLocation(node);
    if (isRestricted && location == null && previous == null) {
      return null;
    }
    Location other =
        operation.kind() == OperationKind.MERGE
            ? findVisibleLocation(getDestination(operation))
            : previous;
    return new LocatedOperation(index, operation, location, other, isRestricted);
  }

  /** Returns {@code operation} on an ancestor of {@code top} as a delete or move of {@code top}. */
  LocatedOperation locateAncestorOperation(int index, DecodedOperation operation, NodeId top) {
    Location previous = findVisibleLocation(top);
    updatePosition(getSubject(operation), operation);
    Operation.Builder equivalent = Operation.newBuilder();
    if (operation.isEnding()) {
      equivalent.getDeleteBuilder().setNode(top.toBytes());
    } else {
      equivalent
          .getMoveBuilder()
          .setNode(top.toBytes())
          .setParent(Objects.requireNonNull(findPosition(top)).parent.toBytes());
    }
    return new LocatedOperation(
        index,
        new DecodedOperation.Other(equivalent.build()),
        findVisibleLocation(top),
        previous,
        /* isRestricted= */ true);
  }

  private void updatePosition(NodeId node, DecodedOperation operation) {
    if (operation instanceof DecodedOperation.FieldAccess) {
      return;
    }
    Position previous = findPosition(node);
    Position position = null;
    if (operation instanceof DecodedOperation.Creation creation) {
      position = new Position(creation.parent(), creation.name());
    } else if (previous != null && operation.kind() == OperationKind.MOVE) {
      position = new Position(getDestination(operation), previous.name);
    } else if (previous != null && operation.kind() == OperationKind.RENAME) {
      position = new Position(previous.parent, getMessage(operation).getRename().getName());
    }
    if (position != null) {
      newPositions.put(node, position);
      if (previous != null
          && !(previous.parent.equals(position.parent) && previous.name.equals(position.name))) {
        clearLocations();
      }
    }
  }

  /** Past {@link #MAX_LONG_PATH_CHARS}, a long path is relative to the ID of the node's parent. */
  void writePath(JsonGenerator json, @Nullable Location location) throws IOException {
    if (location == null) {
      json.writeNull();
    } else if (location.getLength() > MAX_PATH_LENGTH
        && (longPathCharCount += location.getLength()) > MAX_LONG_PATH_CHARS) {
      NodePath path = location.getPath();
      json.writeString(
          "(%s)/%s".formatted(Objects.requireNonNull(path.parent()).node(), path.formatName()));
    } else {
      location.write(json);
    }
  }

  /** Returns null if the path is unknown or outside the subtree. */
  private @Nullable Location findVisibleLocation(NodeId node) {
    List<Step> steps = new ArrayList<>(2);
    NodeId current = node;
    Location location;
    while ((location = locations.get(current)) == null) {
      location = findUnchangedLocation(current);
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

  /**
   * Returns the location of {@code node} if that needs no walk to the root. Later moves of its
   * ancestors bring an ended node neither into the subtree nor out of it.
   */
  private @Nullable Location findUnchangedLocation(NodeId node) {
    if (node.isRoot()) {
      return stableLocations.findLocation(node, timestampBefore);
    }
    if (newPositions.containsKey(node)) {
      return null;
    }
    Location stable =
        hasChangedPosition ? null : stableLocations.findLocation(node, timestampBefore);
    NodePath path =
        stable != null || subtree.isEmpty() ? null : positions.findPathAtEnd(node, timestampBefore);
    return path == null ? stable : Location.of(path, subtree);
  }

  private void clearLocations() {
    hasChangedPosition = true;
    locations = new HashMap<>();
  }

  private @Nullable Position findPosition(NodeId node) {
    Position position = newPositions.get(node);
    Header header = position == null ? positions.findHeader(node, timestampBefore) : null;
    return header == null ? position : new Position(header.parent(), header.name());
  }

  /** Returns the node that {@code operation} yields or acts on. */
  private static NodeId getSubject(DecodedOperation operation) {
    return switch (operation) {
      case DecodedOperation.Creation creation -> creation.node();
      case DecodedOperation.FieldAccess access -> access.node();
      case DecodedOperation.Other other ->
          Objects.requireNonNull(OperationNodes.findSubject(other.operation()));
    };
  }

  private static NodeId getDestination(DecodedOperation moveOrMerge) {
    return Objects.requireNonNull(OperationNodes.findDestination(getMessage(moveOrMerge)));
  }

  private static Operation getMessage(DecodedOperation other) {
    return ((DecodedOperation.Other) other).operation();
  }
}
