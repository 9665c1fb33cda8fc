package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.StoredBlock;
import java.util.function.Consumer;

/** A {@link BlockWrite} whose nodes stay encoded. Immutable. */
public final class EncodedBlockWrite {
  private final EncodedWrite transaction;
  private final WireReader message;
  private final NodeId firstId;

  /** Says how {@link #nodes} is encoded. {@link StoredBlock} has the same field numbers. */
  private int nodesFieldNumber = BlockWrite.PACKED_NODES_FIELD_NUMBER;

  private ByteString nodes = ByteString.EMPTY;

  /** {@code field} is positioned on one of the block writes of {@code transaction}. */
  public EncodedBlockWrite(EncodedWrite transaction, WireReader field) {
    this.transaction = transaction;
    message = field.openMessage();
    int blockIndex = 0;
    for (WireReader input = message.copy(); input.nextField(); ) {
      switch (input.getNumber()) {
        case BlockWrite.BLOCK_INDEX_FIELD_NUMBER -> blockIndex = (int) input.getScalar();
        case BlockWrite.NODES_FIELD_NUMBER,
            BlockWrite.PACKED_NODES_FIELD_NUMBER,
            BlockWrite.COMPRESSED_NODES_FIELD_NUMBER -> {
          nodesFieldNumber = input.getNumber();
          nodes = input.getBytes();
        }
        default -> {}
      }
    }
    firstId =
        new NodeId(
            transaction.getPlacementKey(),
            transaction.getNonce(),
            blockIndex * TreeKeys.BLOCK_SIZE);
  }

  /** Appends the nodes to a serialized {@link Changes}, and returns {@code output}. */
  public WireWriter unpackNodes(WireWriter output) {
    if (nodesFieldNumber == BlockWrite.NODES_FIELD_NUMBER) {
      return output.addContent(nodes);
    }
    ByteString packed = NodePacker.toPacked(nodesFieldNumber, nodes);
    for (var node = new PackedNodeReader(packed, firstId); node.nextNode(); ) {
      output.beginField(Changes.NODES_FIELD_NUMBER, node.computeNodeSize());
      node.writeNode(output, transaction.getTimestamp());
    }
    return output;
  }

  PackedNodeReader openNodes() {
    return new PackedNodeReader(NodePacker.toPacked(nodesFieldNumber, nodes), firstId);
  }

  /** Passes the parents of the nodes to {@code action}, except those in this block. */
  void forEachOuterParent(Consumer<NodeId> action) {
    for (WireReader input = message.copy();
        input.findField(BlockWrite.OUTER_PARENTS_FIELD_NUMBER); ) {
      action.accept(input.getNodeId());
    }
  }

  /** Passes the nodes whose parent is in another partition to {@code action}. */
  void forEachTop(Consumer<NodeId> action) {
    // A migrated block does not list its outer parents.
    boolean mayHaveTop = !transaction.changesTree();
    for (WireReader input = message.copy();
        !mayHaveTop && input.findField(BlockWrite.OUTER_PARENTS_FIELD_NUMBER); ) {
      mayHaveTop = input.getNodeId().placementKey() != firstId.placementKey();
    }
    if (mayHaveTop) {
      for (var node = new PackedNodeReader(NodePacker.toPacked(nodesFieldNumber, nodes), firstId);
          node.nextNode(); ) {
        if (node.getParent().placementKey() != firstId.placementKey()) {
          action.accept(node.getId());
        }
      }
    }
  }

  public NodeId getFirstId() {
    return firstId;
  }

  Block toBlock() {
    return Block.create(
        firstId, transaction.getWriter(), NodePacker.toPacked(nodesFieldNumber, nodes));
  }

  /** Returns a serialized {@link StoredBlock} that has only the position of the record. */
  ByteString encodePointer() {
    return StoredBlock.newBuilder()
        .setRecordTimestamp(transaction.getTimestamp())
        .setPartIndex(transaction.getPartIndex())
        .build()
        .toByteString();
  }

  /** Returns the serialized {@link StoredBlock}. */
  ByteString encodeBlock() {
    ByteString writer = transaction.getWriter();
    return new WireWriter(
            WireWriter.computeSize(writer.size()) + WireWriter.computeSize(nodes.size()))
        .addField(StoredBlock.WRITER_FIELD_NUMBER, writer)
        .addField(nodesFieldNumber, nodes)
        .buildByteString();
  }
}
