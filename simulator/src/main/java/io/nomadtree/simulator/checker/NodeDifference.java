package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The first difference between a dump of nodes and the model.
 *
 * @param isLostWrite whether the dump shows the state before a committed write
 */
record NodeDifference(String description, boolean isLostWrite) {
  static Optional<NodeDifference> find(ModelTree tree, List<Node> expected, List<Node> actual) {
    Map<ByteString, Node> remaining = new LinkedHashMap<>();
    for (Node node : actual) {
      if (remaining.put(node.getId(), node) != null) {
        return create("node " + Identifiers.formatNodeId(node.getId()) + " occurs twice", false);
      }
    }
    for (Node expectedNode : expected) {
      ModelNode node = Objects.requireNonNull(tree.findNode(expectedNode.getId()));
      Node actualNode = remaining.remove(expectedNode.getId());
      if (actualNode == null) {
        return create(
            "%s is missing; %s put it there"
                .formatted(node, node.getLatestVersion().write().transaction()),
            true);
      }
      if (ReplicaDigest.hashNode(expectedNode) != ReplicaDigest.hashNode(actualNode)) {
        return compareNodes(node, expectedNode, actualNode);
      }
    }
    if (remaining.isEmpty()) {
      return Optional.empty();
    }
    ByteString id = remaining.keySet().iterator().next();
    ModelNode node = tree.findNode(id);
    if (node == null) {
      return create("no commit created node " + Identifiers.formatNodeId(id), false);
    }
    Position.Ending ending = node.getPosition().ending();
    return ending == null
        ? create(node + " is outside the scope", false)
        : create(node + " is present, but " + ending.write().transaction() + " ended it", true);
  }

  private static Optional<NodeDifference> compareNodes(ModelNode node, Node expected, Node actual) {
    Map<String, Value> expectedValues = getValues(expected);
    Map<String, Value> actualValues = getValues(actual);
    Set<String> fields = new LinkedHashSet<>(expectedValues.keySet());
    fields.addAll(actualValues.keySet());
    for (String field : fields) {
      Value expectedValue = expectedValues.getOrDefault(field, ModelValues.ABSENT);
      Value actualValue = actualValues.getOrDefault(field, ModelValues.ABSENT);
      if (ReplicaDigest.hashField(node.getId(), field, expectedValue)
          != ReplicaDigest.hashField(node.getId(), field, actualValue)) {
        List<Version> versions = node.getField(field).getVersionsAbove(0);
        return create(
            "field \"%s\" of %s is %s; expected %s%s"
                .formatted(
                    field,
                    node,
                    ModelValues.formatValue(actualValue),
                    ModelValues.formatValue(expectedValue),
                    versions.isEmpty() ? "" : " after " + versions.getLast().write().transaction()),
            versions.stream()
                .anyMatch(version -> ModelValues.areEqual(version.before(), actualValue)));
      }
    }
    return create(
        "%s has %s; expected %s".formatted(node, formatHeader(actual), formatHeader(expected)),
        node.getLatestVersion().previous() != null);
  }

  private static Map<String, Value> getValues(Node node) {
    Map<String, Value> values = new TreeMap<>();
    node.getFieldsList().forEach(field -> values.put(field.getName(), field.getValue()));
    return values;
  }

  private static String formatHeader(Node node) {
    return "parent=%s, name=\"%s\", valid_from=%s and %d fields"
        .formatted(
            Identifiers.formatNodeId(node.getParent()),
            node.getName(),
            Identifiers.formatTimestamp(node.getValidFrom()),
            node.getFieldsCount());
  }

  private static Optional<NodeDifference> create(String description, boolean isLostWrite) {
    return Optional.of(new NodeDifference(description, isLostWrite));
  }
}
