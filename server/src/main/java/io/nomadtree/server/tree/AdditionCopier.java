package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredHeader;
import java.util.List;
import java.util.function.Predicate;

/**
 * Turns records that only create nodes and write fields into a serialized {@link Changes}, in one
 * pass over their bytes. That is the usual change of an account. For one thread at a time.
 */
public final class AdditionCopier {
  private final TreeReader reader;
  private final WireWriter output;
  private final LastFieldWrites fields = new LastFieldWrites();

  public AdditionCopier(TreeReader reader, WireWriter output) {
    this.reader = reader;
    this.output = output;
  }

  /**
   * Appends the net changes of {@code records}, for a device that carries their whole partition.
   * Returns false, and appends nothing, if one of them moves, renames or ends a node.
   *
   * @param acceptsEnsured returns whether the creation of an ensured node can be sent by itself
   */
  public boolean tryCopy(List<EncodedWrite> records, Predicate<NodeId> acceptsEnsured) {
    int start = output.getSize();
    fields.clear();
    for (EncodedWrite record : records) {
      for (WireReader item = record.openItems(); item.nextField(); ) {
        int number = item.getNumber();
        if (number == PartitionWrite.FIELDS_FIELD_NUMBER) {
          fields.add(record.getTimestamp(), item);
        } else if (number == PartitionWrite.BLOCKS_FIELD_NUMBER) {
          new EncodedBlockWrite(record, item).unpackNodes(output);
        } else if (number == PartitionWrite.HEADERS_FIELD_NUMBER
            && !tryCopyHeader(record.getTimestamp(), item.openMessage(), acceptsEnsured)) {
          output.truncate(start);
          return false;
        }
      }
    }
    for (int i = 0; i < fields.getCount(); i++) {
      fields.writeUpdate(i, reader, output);
    }
    return true;
  }

  /** An ensured node never moves, so each of its live headers creates it. */
  private boolean tryCopyHeader(
      long timestamp, WireReader write, Predicate<NodeId> acceptsEnsured) {
    WireReader headerField = write.copy();
    write.findField(HeaderWrite.NODE_FIELD_NUMBER);
    headerField.findField(HeaderWrite.HEADER_FIELD_NUMBER);
    NodeId node = write.getNodeId();
    NodeId parent = NodeId.ROOT;
    ByteString name = ByteString.EMPTY;
    for (WireReader header = headerField.openMessage(); header.nextField(); ) {
      switch (header.getNumber()) {
        case StoredHeader.PARENT_FIELD_NUMBER -> parent = header.getNodeId();
        case StoredHeader.NAME_FIELD_NUMBER -> name = header.getBytes();
        case StoredHeader.ENDED_ROOT_FIELD_NUMBER -> {
          return false;
        }
        default -> {}
      }
    }
    if (!node.isEnsured() || !acceptsEnsured.test(node)) {
      return false;
    }
    output
        .beginField(Changes.NODES_FIELD_NUMBER, PackedNodeReader.computeHeadSize(name.size()))
        .addField(Node.ID_FIELD_NUMBER, node)
        .addField(Node.PARENT_FIELD_NUMBER, parent);
    if (!name.isEmpty()) {
      output.addField(Node.NAME_FIELD_NUMBER, name);
    }
    output.addFixed64(Node.VALID_FROM_FIELD_NUMBER, timestamp);
    return true;
  }
}
