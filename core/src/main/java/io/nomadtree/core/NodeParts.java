package io.nomadtree.core;

import io.nomadtree.protocol.Node;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the consecutive parts in which a snapshot read returns a large node. Not thread-safe. */
public final class NodeParts {
  private Node.@Nullable Builder incompleteNode;

  /** Returns the whole nodes of all pages of a read. */
  public static List<Node> joinParts(List<Node> parts) {
    NodeParts joiner = new NodeParts();
    List<Node> nodes = new ArrayList<>(parts.size());
    for (Node part : parts) {
      Node node = joiner.addPart(part);
      if (node != null) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  /** Returns the whole node if {@code part} is its last one, or else null. */
  public @Nullable Node addPart(Node part) {
    Node node =
        incompleteNode == null
            ? part
            : incompleteNode
                .addAllFields(part.getFieldsList())
                .setHasMoreFields(part.getHasMoreFields())
                .build();
    incompleteNode = node.getHasMoreFields() ? node.toBuilder() : null;
    return incompleteNode == null ? node : null;
  }
}
