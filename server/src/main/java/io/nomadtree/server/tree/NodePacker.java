package io.nomadtree.server.tree;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.storage.Messages;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the inserted nodes of one block, without what the block's key and writer say and without
 * repeating a field name or parent. An order with five lines takes 300 bytes instead of 710. {@link
 * PackedNodeReader} can start at any node. All numbers are varints.
 *
 * <pre>
 * node    offset parent nameLength name field... 0
 * parent  its offset in this block; or 32 and its ID; or 32 + the index of an earlier copy of the ID
 * field   1, the name's length and the name; or 1 + the index of an earlier such length
 *         then the length of the serialized Value, and that
 * </pre>
 */
public final class NodePacker {
  static final int OUTER_PARENT = TreeKeys.BLOCK_SIZE;
  static final int END_OF_FIELDS = 0;
  static final int NEW_NAME = 1;

  /** Bounds the search for an earlier copy. */
  private static final int MAX_NAME_COUNT = 32;

  private final WireWriter output = new WireWriter(512);

  /** For each field name, its length and the index of its bytes. */
  private final int[] nameLengths = new int[MAX_NAME_COUNT];

  private final int[] nameStarts = new int[MAX_NAME_COUNT];
  private int nameCount;
  private int nextNameIndex;
  private @Nullable NodeId lastOuterParent;
  private int lastOuterParentStart;
  private int unpackedBytes;

  /** Returns the packed form of the nodes in a field of a {@link StoredBlock} or a block write. */
  static ByteString toPacked(int fieldNumber, ByteString nodes) {
    return switch (fieldNumber) {
      case StoredBlock.NODES_FIELD_NUMBER -> repack(nodes);
      case StoredBlock.COMPRESSED_NODES_FIELD_NUMBER ->
          UnsafeByteOperations.unsafeWrap(Zstd.decompress(nodes.toByteArray()));
      default -> nodes;
    };
  }

  /** Converts the nodes of a block of data format 2. */
  static ByteString repack(ByteString changes) {
    NodePacker packer = new NodePacker();
    for (Node node : Messages.parse(Changes.parser(), changes).getNodesList()) {
      packer.add(
          NodeId.of(node.getId()),
          NodeId.of(node.getParent()),
          node.getName(),
          InsertedFields.encode(node.getFieldsList()));
    }
    return packer.getOutput().buildByteString();
  }

  public void add(NodeId id, NodeId parent, String name, InsertedFields fields) {
    output.addNumber(TreeKeys.getBlockOffset(id));
    if (TreeKeys.areInSameBlock(id, parent)) {
      output.addNumber(TreeKeys.getBlockOffset(parent));
    } else if (parent.equals(lastOuterParent)) {
      output.addNumber(OUTER_PARENT + lastOuterParentStart);
    } else {
      lastOuterParent = parent;
      lastOuterParentStart = output.addNumber(OUTER_PARENT).getSize();
      output.addContent(parent);
    }
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    output.addNumber(nameBytes.length).addContent(nameBytes, 0, nameBytes.length);
    for (InsertedFields.Cursor field = fields.openCursor(); field.nextField(); ) {
      addFieldName(field.getArray(), field.getNameStart(), field.getNameLength());
      output
          .addNumber(field.getValueLength())
          .addContent(field.getArray(), field.getValueStart(), field.getValueLength());
    }
    output.addNumber(END_OF_FIELDS);
    unpackedBytes +=
        WireWriter.computeSize(
            PackedNodeReader.computeHeadSize(nameBytes.length) + fields.getSerializedSize());
  }

  /** Returns the size of the nodes in a download. */
  public int getUnpackedBytes() {
    return unpackedBytes;
  }

  /** Returns the nodes so far. The result is valid until the next call. */
  public WireWriter getOutput() {
    return output;
  }

  /** Starts another block. */
  public void clear() {
    output.clear();
    nameCount = 0;
    nextNameIndex = 0;
    lastOuterParent = null;
    unpackedBytes = 0;
  }

  private void addFieldName(byte[] source, int start, int length) {
    // Nodes usually list their fields in the same order.
    for (int i = 0; i < nameCount; i++) {
      int index = nextNameIndex < nameCount ? nextNameIndex : 0;
      nextNameIndex = index + 1;
      if (nameLengths[index] == length
          && output.hasContent(nameStarts[index], source, start, length)) {
        output.addNumber(
            NEW_NAME + nameStarts[index] - CodedOutputStream.computeUInt32SizeNoTag(length));
        return;
      }
    }
    output.addNumber(NEW_NAME).addNumber(length);
    if (nameCount < MAX_NAME_COUNT) {
      nameLengths[nameCount] = length;
      nameStarts[nameCount++] = output.getSize();
    }
    output.addContent(source, start, length);
  }
}
