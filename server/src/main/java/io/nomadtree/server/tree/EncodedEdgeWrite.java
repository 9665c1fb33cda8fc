package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.storage.KeyBuilder;
import java.util.function.BiConsumer;

/** A decoded {@link EdgeWrite}. Immutable. */
final class EncodedEdgeWrite {
  private static final ByteString PRESENT = ByteString.copyFrom(new byte[] {1});
  private static final ByteString ABSENT = ByteString.copyFrom(new byte[] {0});

  private final long timestamp;
  private NodeId parent = NodeId.ROOT;
  private NodeId child = NodeId.ROOT;
  private String name = "";
  private int operationIndex;
  private boolean isPresent;

  /** {@code field} is positioned on one of the edge writes of {@code transaction}. */
  EncodedEdgeWrite(EncodedWrite transaction, WireReader field) {
    timestamp = transaction.getTimestamp();
    for (WireReader edge = field.openMessage(); edge.nextField(); ) {
      switch (edge.getNumber()) {
        case EdgeWrite.PARENT_FIELD_NUMBER -> parent = edge.getNodeId();
        case EdgeWrite.NAME_FIELD_NUMBER -> name = edge.getText();
        case EdgeWrite.CHILD_FIELD_NUMBER -> child = edge.getNodeId();
        case EdgeWrite.OPERATION_INDEX_FIELD_NUMBER -> operationIndex = (int) edge.getScalar();
        case EdgeWrite.PRESENT_FIELD_NUMBER -> isPresent = edge.getScalar() != 0;
        default -> {}
      }
    }
  }

  /** Returns the slot of the child's name, which can be empty. */
  Cell getSlot() {
    return new Cell(parent, name);
  }

  boolean isPresent() {
    return isPresent;
  }

  /** Returns whether the child is in another partition. */
  boolean isLink() {
    return child.placementKey() != parent.placementKey();
  }

  byte[] createKey() {
    return TreeKeys.createEdgeKey(getSlot(), child, timestamp, operationIndex);
  }

  ByteString getValue() {
    return isPresent ? PRESENT : ABSENT;
  }

  /** A move within the partition writes one link key twice, and the present edge comes last. */
  void putLink(BiConsumer<byte[], ByteString> output) {
    StoredLink.Builder link = StoredLink.newBuilder();
    if (isPresent) {
      link.setParent(parent.toBytes()).setName(name);
    }
    KeyBuilder prefix =
        TreeKeys.createLinkPrefix().addLong(parent.placementKey()).addBytes(child.toByteArray());
    output.accept(
        TreeKeys.appendVersion(prefix, timestamp, operationIndex), link.build().toByteString());
  }
}
