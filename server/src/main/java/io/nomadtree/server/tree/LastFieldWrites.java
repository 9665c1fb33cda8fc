package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.FieldWrite;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The last write of each field in some records of one partition, as positions in their bytes. It
 * can be cleared and used again without allocating. For one thread at a time.
 */
final class LastFieldWrites {
  // The columns of one write in the array of positions.
  private static final int NODE_START = 0;
  private static final int NAME_START = 1;
  private static final int NAME_LENGTH = 2;
  private static final int OPERAND_START = 3;

  /** -1 for a relative write, whose result is not in its record. */
  private static final int OPERAND_LENGTH = 4;

  private static final int SLOT = 5;
  private static final int COLUMN_COUNT = 6;
  private static final int INITIAL_CAPACITY = 16;

  private byte[][] sources = new byte[INITIAL_CAPACITY][];
  private long[] timestamps = new long[INITIAL_CAPACITY];
  private int[] positions = new int[INITIAL_CAPACITY * COLUMN_COUNT];

  /** Open addressing: one more than the index of a write, or 0. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int count;

  void clear() {
    for (int i = 0; i < count; i++) {
      slots[positions[i * COLUMN_COUNT + SLOT]] = 0;
    }
    count = 0;
  }

  int getCount() {
    return count;
  }

  /** {@code item} is positioned on a {@link FieldWrite}. Call it in commit order. */
  void add(long timestamp, WireReader item) {
    if (count == sources.length) {
      grow();
    }
    int row = count * COLUMN_COUNT;
    boolean isRelative = false;
    positions[row + NAME_LENGTH] = 0;
    positions[row + OPERAND_LENGTH] = 0;
    for (WireReader input = item.openMessage(); input.nextField(); ) {
      switch (input.getNumber()) {
        case FieldWrite.NODE_FIELD_NUMBER -> positions[row + NODE_START] = input.getStart();
        case FieldWrite.FIELD_FIELD_NUMBER -> {
          positions[row + NAME_START] = input.getStart();
          positions[row + NAME_LENGTH] = input.getLength();
        }
        case FieldWrite.KIND_FIELD_NUMBER ->
            isRelative = FieldRules.isRelative(OperationKind.forNumber((int) input.getScalar()));
        case FieldWrite.OPERAND_FIELD_NUMBER -> {
          positions[row + OPERAND_START] = input.getStart();
          positions[row + OPERAND_LENGTH] = input.getLength();
        }
        default -> {}
      }
    }
    if (isRelative) {
      positions[row + OPERAND_LENGTH] = -1;
    } else if (positions[row + OPERAND_LENGTH] == 0) {
      positions[row + OPERAND_START] = 0;
    }
    sources[count] = item.getArray();
    int slot = findSlot(count);
    int index = slots[slot] == 0 ? count++ : slots[slot] - 1;
    slots[slot] = index + 1;
    positions[row + SLOT] = slot;
    System.arraycopy(positions, row, positions, index * COLUMN_COUNT, COLUMN_COUNT);
    sources[index] = item.getArray();
    timestamps[index] = timestamp;
  }

  /** Returns the slot of the field of the write at {@code index}, or the empty one for it. */
  private int findSlot(int index) {
    byte[] bytes = sources[index];
    int nodeStart = positions[index * COLUMN_COUNT + NODE_START];
    int nameStart = positions[index * COLUMN_COUNT + NAME_START];
    int nameEnd = nameStart + positions[index * COLUMN_COUNT + NAME_LENGTH];
    long hash = BigEndian.getLong(bytes, nodeStart + NodeId.BYTE_COUNT - Long.BYTES);
    for (int i = nameStart; i < nameEnd; i++) {
      hash = 131 * hash + bytes[i];
    }
    int slot = Hashes.getSlot(hash, Integer.numberOfTrailingZeros(slots.length));
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      byte[] other = sources[slots[slot] - 1];
      int row = (slots[slot] - 1) * COLUMN_COUNT;
      int otherNode = positions[row + NODE_START];
      int otherName = positions[row + NAME_START];
      if (Arrays.equals(
              bytes,
              nodeStart,
              nodeStart + NodeId.BYTE_COUNT,
              other,
              otherNode,
              otherNode + NodeId.BYTE_COUNT)
          && Arrays.equals(
              bytes,
              nameStart,
              nameEnd,
              other,
              otherName,
              otherName + positions[row + NAME_LENGTH])) {
        break;
      }
    }
    return slot;
  }

  private void grow() {
    sources = Arrays.copyOf(sources, 2 * count);
    timestamps = Arrays.copyOf(timestamps, 2 * count);
    positions = Arrays.copyOf(positions, 2 * count * COLUMN_COUNT);
    slots = new int[4 * count];
    for (int i = 0; i < count; i++) {
      int slot = findSlot(i);
      slots[slot] = i + 1;
      positions[i * COLUMN_COUNT + SLOT] = slot;
    }
  }

  /** Appends to a serialized {@link Changes} the value that the write at {@code index} left. */
  void writeUpdate(int index, TreeReader reader, WireWriter output) {
    byte[] bytes = sources[index];
    int row = index * COLUMN_COUNT;
    int nameStart = positions[row + NAME_START];
    int nameLength = positions[row + NAME_LENGTH];
    NodeId node = NodeId.read(bytes, positions[row + NODE_START]);
    int operandLength = positions[row + OPERAND_LENGTH];
    if (operandLength >= 0) {
      NetChanges.beginUpdate(output, node, bytes, nameStart, nameLength, operandLength)
          .addContent(bytes, positions[row + OPERAND_START], operandLength);
      return;
    }
    Cell cell = new Cell(node, new String(bytes, nameStart, nameLength, StandardCharsets.UTF_8));
    ByteString value = reader.readVersionValue(cell, timestamps[index]);
    NetChanges.beginUpdate(output, node, bytes, nameStart, nameLength, value.size())
        .addContent(value);
  }
}
