package io.nomadtree.client.view;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.Operation;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Aims a new operation at the surviving node, if a merge that this device queued has ended its
 * target. Like path resolution, this happens once, when the operation is made.
 */
final class MergeForwarding {
  /** A merge back into a recreated node can make a chain circular. */
  private static final int MAX_CHAIN_LENGTH = 1000;

  private final Overlay overlay;

  MergeForwarding(Overlay overlay) {
    this.overlay = overlay;
  }

  Operation forwardOperation(Operation operation) {
    Operation.Builder result =
        Operations.mapReferences(
            operation,
            reference ->
                reference.getPinned() || reference.getIsCopy()
                    ? reference
                    : reference.toBuilder().setNode(forwardNode(reference.getNode())).build())
            .toBuilder();
    switch (operation.getKindCase()) {
      case INSERT ->
          result.getInsertBuilder().setParent(forwardNode(operation.getInsert().getParent()));
      case ENSURE ->
          result.getEnsureBuilder().setParent(forwardNode(operation.getEnsure().getParent()));
      case MOVE -> result.getMoveBuilder().setParent(forwardNode(operation.getMove().getParent()));
      case ADD -> result.getAddBuilder().setNode(forwardNode(operation.getAdd().getNode()));
      case EXPECT -> {
        return operation;
      }
      default -> {}
    }
    return result.build();
  }

  /** Returns {@code nodeBytes} unless the node has ended in a merge and has a counterpart. */
  private ByteString forwardNode(ByteString nodeBytes) {
    NodeId id = NodeId.of(nodeBytes);
    Deque<String> relativePath = new ArrayDeque<>();
    for (int stepCount = 0; overlay.isEnded(id); stepCount++) {
      ViewNode node = overlay.findNode(id);
      if (node == null || stepCount == MAX_CHAIN_LENGTH) {
        return nodeBytes;
      }
      if (node.mergedInto != null) {
        id = node.mergedInto;
      } else if (node.isEnded || node.position == null || node.getName().isEmpty()) {
        return nodeBytes;
      } else {
        relativePath.addFirst(node.getName());
        id = node.position.parent();
      }
    }
    for (String name : relativePath) {
      ViewNode child = overlay.findChild(id, name);
      if (child == null) {
        return nodeBytes;
      }
      id = child.id;
    }
    return id.toBytes();
  }
}
