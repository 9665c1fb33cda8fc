package io.nomadtree.integration.mirror;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Derives the rows of {@link MirrorTest}'s tables from a whole snapshot, with no code of the
 * mirror.
 */
record ExpectedRows(List<Node> snapshot) {
  /**
   * Returns "id|parent|name|top's name|top's ID|x|count" for each node whose names {@code isMapped}
   * accepts. The top is its ancestor at {@code topDepth}.
   */
  List<String> listRows(int topDepth, Predicate<List<String>> isMapped) {
    Map<NodeId, List<Node>> lineagesById = new HashMap<>(Map.of(NodeId.ROOT, List.of()));
    List<String> rows = new ArrayList<>();
    for (Node node : snapshot.subList(1, snapshot.size())) {
      List<Node> lineage = new ArrayList<>(lineagesById.get(NodeId.of(node.getParent())));
      lineage.add(node);
      lineagesById.put(NodeId.of(node.getId()), lineage);
      if (isMapped.test(lineage.stream().map(Node::getName).toList())) {
        Node top = lineage.get(topDepth - 1);
        Value count = Values.findField(node.getFieldsList(), "count");
        rows.add(
            String.join(
                "|",
                NodeId.of(node.getId()).toString(),
                NodeId.of(node.getParent()).toString(),
                formatName(node),
                formatName(top),
                NodeId.of(top.getId()).toString(),
                formatValue(Values.findField(node.getFieldsList(), "x")),
                count.hasDecimal() ? count.getDecimal() : "null"));
      }
    }
    return rows;
  }

  private static String formatName(Node node) {
    return node.getName().isEmpty() ? "null" : node.getName();
  }

  private static String formatValue(Value value) {
    return switch (value.getKindCase()) {
      case TEXT -> value.getText();
      case DECIMAL -> value.getDecimal();
      case BOOLEAN -> String.valueOf(value.getBoolean());
      case REFERENCE -> NodeId.of(value.getReference().getNode()).toString();
      case KIND_NOT_SET -> "null";
    };
  }
}
