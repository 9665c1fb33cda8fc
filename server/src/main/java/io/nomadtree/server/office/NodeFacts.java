package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.NodeFact.Kind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates {@link NodeFact}s. */
final class NodeFacts {
  private NodeFacts() {}

  static NodeFact createFact(Kind kind, NodeId node) {
    return createFact(kind, node, "");
  }

  static NodeFact createFact(Kind kind, NodeId node, String field) {
    return NodeFact.newBuilder().setKind(kind).setNode(node.toBytes()).setField(field).build();
  }

  /** Returns the fact that an operation of a revert reverses. */
  static NodeFact getReversedFact(Operation operation, @Nullable NodeId createdNode) {
    NodeId node =
        createdNode != null
            ? createdNode
            : Objects.requireNonNull(OperationNodes.findSubject(operation));
    return switch (operation.getKindCase()) {
      case SET -> createFact(Kind.FIELD, node, operation.getSet().getField());
      case ADD -> createFact(Kind.COUNTER_ORIGIN, node, operation.getAdd().getField());
      case MOVE -> createFact(Kind.PARENT, node);
      case RENAME -> createFact(Kind.NAME, node);
      case DELETE -> createFact(Kind.SUBTREE, node);
      default -> createFact(Kind.EXISTENCE, node);
    };
  }
}
