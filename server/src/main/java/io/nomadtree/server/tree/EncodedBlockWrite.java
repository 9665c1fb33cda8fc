package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.WireReader;
import io.nomadtree.core.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.StoredBlock;

/** A {@link BlockWrite} whose nodes stay encoded. Immutable. */
public final class EncodedBlockWrite {
  private final EncodedWrite transaction;
  private final NodeId firstId;

  /** Says how {@link #nodes} is encoded. {@link StoredBlock} has the same field numbers. */
  private int nodesFieldNumber = BlockWrite.PACKED_NODES_FIELD_NUMBER;

  private ByteString nodes = ByteString.EMPTY;

  /** {@code field} is positioned on one of the block writes of {@code transaction}. */
  public EncodedBlockWrite(EncodedWrite transaction, WireReader field) {
    this.transaction = transaction;
    int blockIndex = 0;
    for (WireReader input = field.openMessage(); input.nextField(); ) {
      switch (input.getNumber()) {
        case BlockWrite.BLOCK_INDEX_FIELD_NUMBER -> blockIndex = (int) input.getScalar();
        case BlockWrite.NODES_FIELD_NUMBER, BlockWrite.PACKED_NODES_FIELD_NUMBER -> {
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
    for (var node = new PackedNodeReader(nodes, firstId); node.nextNode(); ) {
      output.beginField(Changes.NODES_FIELD_NUMBER, node.computeNodeSize());
      node.writeNode(output, transaction.getTimestamp());
    }
    return output;
  }

  public NodeId getFirstId() {
    return firstId;
  }

  /** Requires packed nodes, which all records of a log have. */
  Block toBlock() {
    return Block.create(firstId, transaction.getWriter(), nodes);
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
