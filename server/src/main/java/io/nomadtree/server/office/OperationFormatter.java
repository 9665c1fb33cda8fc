package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.tree.Header;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the operations of one transaction in order, each with the path that its node has directly
 * after it. It withholds whatever lies outside one subtree. Not thread-safe.
 */
final class OperationFormatter {
  /** A chain through partitions has no depth limit, and its paths would take quadratic space. */
  private static final int MAX_PATH_LENGTH = 1 << 16;

  /** The total length of one event's absolute paths that exceed {@link #MAX_PATH_LENGTH}. */
  private static final int MAX_LONG_PATH_CHARS = 16 << 20;

  private record Position(NodeId parent, String name) {}

  private record Location(NodePath path, int depth, long length, boolean isVisible) {}

  private final NodePositions positions;
  private final long timestampBefore;
  private final List<String> subtree;

  /** The positions that the operations so far have changed. */
  private final Map<NodeId, Position> newPositions = new HashMap<>();

  /** A cache, until a position changes. */
  private Map<NodeId, Location> locations = Map.of();

  private long longPathCharCount;

  /** {@code positions} has the nodes of {@link #addNodes}, up to {@code timestampBefore}. */
  OperationFormatter(NodePositions positions, long timestampBefore, List<String> subtree) {
    this.positions = positions;
    this.timestampBefore = timestampBefore;
    this.subtree = subtree;
    clearLocations();
  }

  /** Adds the nodes whose positions {@code operation} of {@code transaction} needs. */
  static void addNodes(TransactionId transaction, Operation operation, Set<NodeId> nodes) {
    Stream.of(OperationNodes.findSubject(operation), OperationNodes.findDestination(operation))
        .filter(node -> node != null && node.group() != transaction.getNonce())
        .forEach(nodes::add);
  }

  /**
   * As {@link #formatOperation}, for a transaction that failed. Its moves and renames never took
   * place, so they must not bring a node into the subtree.
   */
  @Nullable ObjectNode formatFailedOperation(
      int index, Operation operation, @Nullable NodeId createdNode) {
    if (subtree.isEmpty() || !(operation.hasMove() || operation.hasRename())) {
      return formatOperation(index, operation, createdNode);
    }
    NodeId node = getSubject(operation);
    boolean wasVisible = findVisibleLocation(node) != null;
    ObjectNode json = formatOperation(index, operation, createdNode);
    newPositions.remove(node);
    clearLocations();
    return wasVisible ? json : null;
  }

  /** Returns null if the node is outside the subtree both before and after the operation. */
  @Nullable ObjectNode formatOperation(
      int index, Operation operation, @Nullable NodeId createdNode) {
    ObjectNode json =
        TransactionJson.formatOperation(operation, createdNode).put("operationIndex", index);
    if (operation.hasResolve()) {
      return subtree.isEmpty() ? json.putNull("path") : null;
    }
    NodeId node = createdNode != null ? createdNode : getSubject(operation);
    boolean changesPosition = operation.hasMove() || operation.hasRename();
    Location previous = changesPosition ? findVisibleLocation(node) : null;
    updatePosition(node, operation);
    Location location = findVisibleLocation(node);
    json.put("path", formatPath(location));
    if (changesPosition) {
      json.put("previousPath", formatPath(previous));
    } else if (operation.hasMerge()) {
      json.put("intoPath", formatPath(findVisibleLocation(getDestination(operation))));
    }
    if (subtree.isEmpty()) {
      return json;
    }
    json.remove("otherwise");
    if (location == null) {
      json.remove(List.of("parent", "name"));
    }
    return location == null && previous == null ? null : json;
  }

  /** Formats {@code operation} on an ancestor of {@code top} as a delete or move of {@code top}. */
  ObjectNode formatAncestorOperation(int index, Operation operation, NodeId top) {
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
    Location location = findVisibleLocation(top);
    ObjectNode json =
        TransactionJson.formatOperation(equivalent.build(), null)
            .put("operationIndex", index)
            .put("path", formatPath(location));
    if (location == null) {
      json.remove("parent");
    }
    return equivalent.hasMove() ? json.put("previousPath", formatPath(previous)) : json;
  }

  private void updatePosition(NodeId node, Operation operation) {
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
  private @Nullable String formatPath(@Nullable Location location) {
    if (location == null) {
      return null;
    }
    if (location.length > MAX_PATH_LENGTH) {
      longPathCharCount += location.length;
      if (longPathCharCount > MAX_LONG_PATH_CHARS) {
        return "(%s)/%s"
            .formatted(
                Objects.requireNonNull(location.path.parent()).node(), location.path.formatName());
      }
    }
    return location.path.format();
  }

  /** Returns null if the path is unknown or outside the subtree. */
  private @Nullable Location findVisibleLocation(NodeId node) {
    // The moves of a failed transaction can form a cycle.
    SequencedMap<NodeId, String> steps = new LinkedHashMap<>();
    NodeId current = node;
    Location location;
    while ((location = locations.get(current)) == null) {
      location = findEndedLocation(current);
      if (location != null) {
        break;
      }
      Position position = findPosition(current);
      if (position == null || steps.put(current, position.name) != null) {
        return null;
      }
      current = position.parent;
    }
    for (Map.Entry<NodeId, String> step : steps.reversed().entrySet()) {
      NodePath path = new NodePath(location.path, step.getKey(), step.getValue());
      boolean isVisible =
          location.depth < subtree.size() ? path.isWithin(subtree) : location.isVisible;
      location =
          new Location(
              path,
              location.depth + 1,
              location.length + 1 + path.formatName().length(),
              isVisible);
      locations.put(step.getKey(), location);
    }
    return location.isVisible ? location : null;
  }

  /** Later moves of its ancestors bring an ended node neither into the subtree nor out of it. */
  private @Nullable Location findEndedLocation(NodeId node) {
    NodePath path =
        subtree.isEmpty() || newPositions.containsKey(node)
            ? null
            : positions.findPathAtEnd(node, timestampBefore);
    return path == null
        ? null
        : new Location(
            path, path.getNames().size(), path.format().length(), path.isWithin(subtree));
  }

  private void clearLocations() {
    locations = new HashMap<>();
    locations.put(NodeId.ROOT, new Location(NodePath.ROOT, 0, 0, subtree.isEmpty()));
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
