package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A hash table in two arrays of a fixed size, which the garbage collector need not trace. A row is
 * appended and never changes, so any thread reads without a lock while one thread writes. A row is
 * named by its offset. Its key is a kind, a node of one partition and a name.
 */
final class RowTable {
  /** The offset of no row. */
  static final int NONE = 0;

  static final RowTable EMPTY = new RowTable(0, 0);

  // The offsets of a row's parts. The name and the value follow them.
  private static final int PREVIOUS = 0;
  private static final int GROUP = 4;
  private static final int ORDINAL = 12;
  private static final int KIND_AND_NAME_LENGTH = 16;
  private static final int VALUE_LENGTH = 20;
  private static final int IS_COMPLETE = 24;
  private static final int IS_USED = 25;
  static final int HEADER_BYTES = 26;

  private static final int FIRST_ROW = 1;
  private static final int NAME_LENGTH_BITS = 24;
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);

  private final int[] slots;
  private final byte[] bytes;
  private int end = FIRST_ROW;
  private int keyCount;

  RowTable(int maxKeyCount, int maxRowBytes) {
    slots = new int[Integer.highestOneBit(Math.max(1, maxKeyCount * 4 / 3)) * 2];
    bytes = new byte[FIRST_ROW + maxRowBytes];
  }

  /** Reads the result of {@link #serialize}. Most tables are only read, so it is full. */
  static RowTable parse(ByteString rows, int keyCount) {
    RowTable table = new RowTable(keyCount, rows.size());
    rows.copyTo(table.bytes, FIRST_ROW);
    table.end += rows.size();
    for (int row = FIRST_ROW; row < table.end; row += table.getSize(row)) {
      table.publish(row);
    }
    return table;
  }

  /** Requires that the last row of each key is published. */
  ByteString serialize() {
    return UnsafeByteOperations.unsafeWrap(bytes, FIRST_ROW, end - FIRST_ROW);
  }

  int getKeyCount() {
    return keyCount;
  }

  int getRowBytes() {
    return end - FIRST_ROW;
  }

  int getHeapBytes() {
    return bytes.length + Integer.BYTES * slots.length;
  }

  boolean hasRoom(int addedKeyCount, int addedBytes) {
    return addedBytes <= bytes.length - end && (keyCount + addedKeyCount) * 4 <= slots.length * 3;
  }

  /** Returns the published row of a key, or {@link #NONE}. */
  int find(int kind, long group, int ordinal, byte[] name) {
    int kindAndNameLength = kind << NAME_LENGTH_BITS | name.length;
    int slot = findSlot(kindAndNameLength, group, ordinal, name, 0);
    // The writer can have taken an empty slot for another key since the search.
    return slot < 0 ? NONE : (int) SLOTS.getAcquire(slots, slot);
  }

  /** Returns the slot of a key, or the complement of the empty slot that it would take. */
  private int findSlot(int kindAndNameLength, long group, int ordinal, byte[] name, int nameStart) {
    int nameEnd = nameStart + getLowBits(kindAndNameLength);
    long hash = 31 * (31 * group + kindAndNameLength) + ordinal;
    for (int i = nameStart; i < nameEnd; i++) {
      hash = 131 * hash + name[i];
    }
    int slot = Hashes.getSlot(hash, Integer.numberOfTrailingZeros(slots.length));
    for (; ; slot = (slot + 1) & (slots.length - 1)) {
      int row = (int) SLOTS.getAcquire(slots, slot);
      if (row == NONE) {
        return ~slot;
      }
      if (getOrdinal(row) == ordinal
          && getGroup(row) == group
          && BigEndian.getInt(bytes, row + KIND_AND_NAME_LENGTH) == kindAndNameLength
          && Arrays.equals(
              bytes, row + HEADER_BYTES, getValueStart(row), name, nameStart, nameEnd)) {
        return slot;
      }
    }
  }

  /** Returns the published rows. */
  int[] listRows() {
    int[] rows = new int[keyCount];
    int count = 0;
    for (int row : slots) {
      if (row != NONE) {
        rows[count++] = row;
      }
    }
    return rows;
  }

  /** Adds a row that counts as used. Readers find it once it, or a later one, is published. */
  int append(
      int kind, NodeId node, byte[] name, ByteString value, int previous, boolean isComplete) {
    int row = end;
    BigEndian.putLong(bytes, row + GROUP, node.group());
    BigEndian.putInt(bytes, row + ORDINAL, node.ordinal());
    BigEndian.putInt(bytes, row + KIND_AND_NAME_LENGTH, kind << NAME_LENGTH_BITS | name.length);
    BigEndian.putInt(bytes, row + VALUE_LENGTH, value.size());
    BigEndian.putInt(bytes, row + PREVIOUS, previous);
    bytes[row + IS_COMPLETE] = (byte) (isComplete ? 1 : 0);
    bytes[row + IS_USED] = 1;
    System.arraycopy(name, 0, bytes, row + HEADER_BYTES, name.length);
    value.copyTo(bytes, row + HEADER_BYTES + name.length);
    end += HEADER_BYTES + name.length + value.size();
    return row;
  }

  /** Adds a copy of a row of {@code source}. */
  int appendCopy(RowTable source, int sourceRow, int previous) {
    int row = end;
    int size = source.getSize(sourceRow);
    System.arraycopy(source.bytes, sourceRow, bytes, row, size);
    BigEndian.putInt(bytes, row + PREVIOUS, previous);

    end += size;
    return row;
  }

  /** Makes {@code row} the one that is found for its key. */
  void publish(int row) {
    int slot =
        findSlot(
            BigEndian.getInt(bytes, row + KIND_AND_NAME_LENGTH),
            getGroup(row),
            getOrdinal(row),
            bytes,
            row + HEADER_BYTES);
    keyCount += slot < 0 ? 1 : 0;
    SLOTS.setRelease(slots, slot < 0 ? ~slot : slot, row);
  }

  int getKind(int row) {
    return bytes[row + KIND_AND_NAME_LENGTH];
  }

  long getGroup(int row) {
    return BigEndian.getLong(bytes, row + GROUP);
  }

  int getOrdinal(int row) {
    return BigEndian.getInt(bytes, row + ORDINAL);
  }

  /** Returns the earlier row that {@code row} links to, or {@link #NONE}. */
  int getPrevious(int row) {
    return BigEndian.getInt(bytes, row + PREVIOUS);
  }

  boolean isComplete(int row) {
    return bytes[row + IS_COMPLETE] != 0;
  }

  boolean isUsed(int row) {
    return bytes[row + IS_USED] != 0;
  }

  /** Any thread can call it. */
  void markUsed(int row) {
    if (!isUsed(row)) {
      bytes[row + IS_USED] = 1;
    }
  }

  void markUnused(int row) {
    bytes[row + IS_USED] = 0;
  }

  int getSize(int row) {
    return getValueStart(row) - row + getValueLength(row);
  }

  /** Returns the array that holds all values. */
  byte[] getBytes() {
    return bytes;
  }

  int getValueStart(int row) {
    return row + HEADER_BYTES + getLowBits(BigEndian.getInt(bytes, row + KIND_AND_NAME_LENGTH));
  }

  int getValueLength(int row) {
    return BigEndian.getInt(bytes, row + VALUE_LENGTH);
  }

  ByteString getValue(int row) {
    return UnsafeByteOperations.unsafeWrap(bytes, getValueStart(row), getValueLength(row));
  }

  private static int getLowBits(int kindAndNameLength) {
    return kindAndNameLength & ((1 << NAME_LENGTH_BITS) - 1);
  }
}
