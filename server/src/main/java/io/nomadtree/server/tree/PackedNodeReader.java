package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BackingArray;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Steps through the nodes and fields that a {@link NodePacker} has encoded. */
final class PackedNodeReader {
  private final byte[] bytes;
  private final int base;
  private final int limit;
  private final NodeId firstId;
  private int position;
  private int nodeStart;
  private int offset;
  private int parentCode;
  private int parentStart;
  private int nameStart;
  private int nameLength;
  private int fieldsStart;
  private boolean isInFields;
  private int fieldNameStart;
  private int fieldNameLength;
  private int valueLength;

  /** Starts before the first node of the block that begins with {@code firstId}. */
  PackedNodeReader(ByteString nodes, NodeId firstId) {
    this(BackingArray.of(nodes), nodes.size(), firstId);
  }

  private PackedNodeReader(BackingArray nodes, int size, NodeId firstId) {
    this(nodes.getBytes(), nodes.getStart(), nodes.getStart() + size, firstId, 0);
  }

  /** Starts before the node at index {@code start} of the nodes in {@code [base, limit)}. */
  PackedNodeReader(byte[] bytes, int base, int limit, NodeId firstId, int start) {
    this.bytes = bytes;
    this.base = base;
    this.limit = limit;
    this.firstId = firstId;
    position = base + start;
  }

  /** Returns the size of a serialized {@link Node} without fields. */
  static int computeHeadSize(int nameLength) {
    return 2 * WireWriter.computeSize(NodeId.BYTE_COUNT)
        + (nameLength == 0 ? 0 : WireWriter.computeSize(nameLength))
        + 1
        + Long.BYTES;
  }

  /**
   * Returns the offset of the parent of the node at {@code index}, or -1 if it is outside the
   * block.
   */
  static int findParentOffset(byte[] bytes, int index) {
    // An offset is one byte, which no other parent code begins with.
    int code = bytes[index + 1];
    return code >= 0 && code < NodePacker.OUTER_PARENT ? code : -1;
  }

  /** Moves to the next node, and returns whether there is one. */
  boolean nextNode() {
    while (isInFields) {
      nextField();
    }
    if (position == limit) {
      return false;
    }
    nodeStart = position - base;
    offset = readNumber();
    parentCode = readNumber();
    parentStart =
        parentCode == NodePacker.OUTER_PARENT
            ? skip(NodeId.BYTE_COUNT)
            : base + parentCode - NodePacker.OUTER_PARENT;
    nameLength = readNumber();
    nameStart = skip(nameLength);
    fieldsStart = position;
    isInFields = true;
    return true;
  }

  /** Moves to the node's next field, and returns whether there is one. */
  boolean nextField() {
    int nameCode = readNumber();
    if (nameCode == NodePacker.END_OF_FIELDS) {
      isInFields = false;
      return false;
    }
    int next = position;
    if (nameCode != NodePacker.NEW_NAME) {
      position = base + nameCode - NodePacker.NEW_NAME;
    }
    fieldNameLength = readNumber();
    fieldNameStart = skip(fieldNameLength);
    if (nameCode != NodePacker.NEW_NAME) {
      position = next;
    }
    valueLength = readNumber();
    position += valueLength;
    return true;
  }

  int getNodeStart() {
    return nodeStart;
  }

  int getOffset() {
    return offset;
  }

  NodeId getId() {
    return createId(offset);
  }

  NodeId getParent() {
    return parentCode < NodePacker.OUTER_PARENT
        ? createId(parentCode)
        : NodeId.read(bytes, parentStart);
  }

  String getName() {
    return nameLength == 0 ? "" : new String(bytes, nameStart, nameLength, StandardCharsets.UTF_8);
  }

  boolean hasFieldName(byte[] name) {
    return Arrays.equals(
        bytes, fieldNameStart, fieldNameStart + fieldNameLength, name, 0, name.length);
  }

  /** Returns the field's serialized {@link io.nomadtree.protocol.Value}. */
  ByteString getValue() {
    return UnsafeByteOperations.unsafeWrap(bytes, position - valueLength, valueLength);
  }

  /** Returns the size of the serialized {@link Node}. Call it before the node's first field. */
  int computeNodeSize() {
    int size = computeHeadSize(nameLength);
    while (nextField()) {
      size += WireWriter.computeSize(computeFieldSize());
    }
    position = fieldsStart;
    isInFields = true;
    return size;
  }

  /** Serializes the {@link Node}, as the generated code would. Call it before the first field. */
  WireWriter writeNode(WireWriter output, long validFrom) {
    output.addField(Node.ID_FIELD_NUMBER, getId()).addField(Node.PARENT_FIELD_NUMBER, getParent());
    if (nameLength > 0) {
      output
          .beginField(Node.NAME_FIELD_NUMBER, nameLength)
          .addContent(bytes, nameStart, nameLength);
    }
    output.addFixed64(Node.VALID_FROM_FIELD_NUMBER, validFrom);
    return writeFields(output, Node.FIELDS_FIELD_NUMBER);
  }

  /** Serializes each remaining field as a {@link Field} with {@code fieldNumber}. */
  WireWriter writeFields(WireWriter output, int fieldNumber) {
    while (nextField()) {
      output
          .beginField(fieldNumber, computeFieldSize())
          .beginField(Field.NAME_FIELD_NUMBER, fieldNameLength)
          .addContent(bytes, fieldNameStart, fieldNameLength)
          .beginField(Field.VALUE_FIELD_NUMBER, valueLength)
          .addContent(bytes, position - valueLength, valueLength);
    }
    return output;
  }

  private int computeFieldSize() {
    return WireWriter.computeSize(fieldNameLength) + WireWriter.computeSize(valueLength);
  }

  private NodeId createId(int blockOffset) {
    return new NodeId(firstId.placementKey(), firstId.group(), firstId.ordinal() + blockOffset);
  }

  /** Returns the index of the first skipped byte. */
  private int skip(int byteCount) {
    position += byteCount;
    return position - byteCount;
  }

  private int readNumber() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
