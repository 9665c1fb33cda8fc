package io.nomadtree.server.storage;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.HeapRegions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Append-only memory for the records of a {@link WriteBuffer}, in a few large arrays that the
 * garbage collector need not trace. A later record has a higher address. One thread appends; any
 * thread reads a record whose address was safely published to it.
 *
 * <p>A record is two links to earlier records, the key length with a flag, the value length (-1 in
 * a delete), the key and the value.
 */
public final class RecordArena {
  /** The address of no record. */
  static final int NONE = 0;

  /** The offsets of the two links. */
  static final int PREFIX_LINK = 0;

  static final int SECTION_LINK = 4;

  private static final int KEY_LENGTH = 8;
  private static final int VALUE_LENGTH = 12;
  private static final int HEADER_BYTES = 16;
  private static final int NEW_KEY_FLAG = Integer.MIN_VALUE;
  private static final int OFFSET_BITS = 22;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int FIRST_SLAB_BITS = 14;

  /** Arrays that are this much smaller than a power of two waste no space in a heap region. */
  public static final int ARRAY_HEADER_BYTES = 64;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final byte[][] slabs = new byte[1 << (Integer.SIZE - 1 - OFFSET_BITS)][];
  private final SlabPool pool;
  private byte[] slab = new byte[0];
  private int slabIndex;
  private int position;
  private long allocatedBytes;

  RecordArena(SlabPool pool) {
    this.pool = pool;
  }

  /** Returns the full-size arrays to the pool. No record may be read afterwards. */
  void release() {
    for (int i = 1; i <= slabIndex; i++) {
      if (slabs[i].length == SlabPool.SLAB_BYTES) {
        pool.release(slabs[i]);
      }
    }
    Arrays.fill(slabs, null);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the address of the new record. {@code value} is null in a delete. */
  int append(
      int prefixLink, int sectionLink, byte[] key, @Nullable ByteString value, boolean isNew) {
    int size = HEADER_BYTES + key.length + (value == null ? 0 : value.size());
    if (size > slab.length - position) {
      int slabBytes = 1 << Math.min(FIRST_SLAB_BITS + 2 * slabIndex, OFFSET_BITS);
      int length = Math.max(size, slabBytes - ARRAY_HEADER_BYTES);
      slab = length == SlabPool.SLAB_BYTES ? pool.take() : new byte[length];
      slabs[++slabIndex] = slab;
      position = 0;
      allocatedBytes += HeapRegions.estimateArrayBytes(slab.length);
    }
    int start = position;
    INTS.set(slab, start + PREFIX_LINK, prefixLink);
    INTS.set(slab, start + SECTION_LINK, sectionLink);
    INTS.set(slab, start + KEY_LENGTH, key.length | (isNew ? NEW_KEY_FLAG : 0));
    INTS.set(slab, start + VALUE_LENGTH, value == null ? -1 : value.size());
    System.arraycopy(key, 0, slab, start + HEADER_BYTES, key.length);
    if (value != null) {
      value.copyTo(slab, start + HEADER_BYTES + key.length);
    }
    position += size;
    return (slabIndex << OFFSET_BITS) | start;
  }

  /** Returns the record that {@code address} links to. {@code link} is the link's offset. */
  int follow(int address, int link) {
    return readInt(address, link);
  }

  boolean isDelete(int address) {
    return readInt(address, VALUE_LENGTH) < 0;
  }

  int getKeyLength(int address) {
    return readInt(address, KEY_LENGTH) & ~NEW_KEY_FLAG;
  }

  /** Returns whether the record is from {@link WriteBatch#putNew}. */
  boolean isNew(int address) {
    return (readInt(address, KEY_LENGTH) & NEW_KEY_FLAG) != 0;
  }

  /** Returns an unsigned byte of the key. */
  int getKeyByte(int address, int index) {
    return getSlab(address)[getKeyStart(address) + index] & 0xff;
  }

  /** Returns a byte from one of the cache lines that follow the start of a record. */
  int touch(int address, int lineIndex) {
    byte[] bytes = getSlab(address);
    return bytes[Math.min((address & OFFSET_MASK) + 64 * lineIndex, bytes.length - 1)];
  }

  int getValueLength(int address) {
    return readInt(address, VALUE_LENGTH);
  }

  /** Makes the key the content of {@code target}. */
  ByteBuffer copyKey(int address, ByteBuffer target) {
    return target.clear().put(getSlab(address), getKeyStart(address), getKeyLength(address)).flip();
  }

  /** Makes the value the content of {@code target}. */
  ByteBuffer copyValue(int address, ByteBuffer target) {
    int start = getKeyStart(address) + getKeyLength(address);
    return target.clear().put(getSlab(address), start, getValueLength(address)).flip();
  }

  byte[] copyKey(int address) {
    int start = getKeyStart(address);
    return Arrays.copyOfRange(getSlab(address), start, start + getKeyLength(address));
  }

  byte[] copyValue(int address) {
    int start = getKeyStart(address) + getKeyLength(address);
    return Arrays.copyOfRange(getSlab(address), start, start + getValueLength(address));
  }

  int compareKey(int address, byte[] key) {
    int start = getKeyStart(address);
    return Arrays.compareUnsigned(
        getSlab(address), start, start + getKeyLength(address), key, 0, key.length);
  }

  /** Orders records by key, and those with one key from the newest to the oldest. */
  int compare(int left, int right) {
    int order = compareKeys(left, right);
    return order != 0 ? order : Integer.compare(right, left);
  }

  int compareKeys(int left, int right) {
    int leftStart = getKeyStart(left);
    int rightStart = getKeyStart(right);
    return Arrays.compareUnsigned(
        getSlab(left),
        leftStart,
        leftStart + getKeyLength(left),
        getSlab(right),
        rightStart,
        rightStart + getKeyLength(right));
  }

  private byte[] getSlab(int address) {
    return slabs[address >>> OFFSET_BITS];
  }

  private static int getKeyStart(int address) {
    return (address & OFFSET_MASK) + HEADER_BYTES;
  }

  private int readInt(int address, int offset) {
    return (int) INTS.get(getSlab(address), (address & OFFSET_MASK) + offset);
  }
}
