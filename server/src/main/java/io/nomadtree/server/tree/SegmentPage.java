package io.nomadtree.server.tree;

import com.github.luben.zstd.Zstd;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Consecutive index entries of a segment. It is stored as one zstd frame, in which each entry is
 * the length of its key, the length of its value, the key and the value. Immutable.
 */
final class SegmentPage {
  private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;

  private final byte[] bytes;
  private final int[] entryStarts;

  SegmentPage(byte[] stored) {
    bytes = Zstd.decompress(stored);
    IntStream.Builder starts = IntStream.builder();
    for (int start = 0; start < bytes.length; start = getValueEnd(start)) {
      starts.add(start);
    }
    entryStarts = starts.build().toArray();
  }

  static void appendEntry(WireWriter page, byte[] key, byte[] value) {
    byte[] header =
        ByteBuffer.allocate(ENTRY_HEADER_BYTES).putInt(key.length).putInt(value.length).array();
    page.addContent(header, 0, header.length)
        .addContent(key, 0, key.length)
        .addContent(value, 0, value.length);
  }

  int getEntryCount() {
    return entryStarts.length;
  }

  int getHeapBytes() {
    return bytes.length + Integer.BYTES * entryStarts.length;
  }

  /** Returns the index of the first entry whose key is at least {@code key}. */
  int search(byte[] key) {
    int low = 0;
    for (int high = entryStarts.length; low < high; ) {
      int middle = (low + high) >>> 1;
      int start = entryStarts[middle];
      if (Arrays.compareUnsigned(
              bytes, start + ENTRY_HEADER_BYTES, getKeyEnd(start), key, 0, key.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  byte[] copyKey(int index) {
    int start = entryStarts[index];
    return Arrays.copyOfRange(bytes, start + ENTRY_HEADER_BYTES, getKeyEnd(start));
  }

  byte[] copyValue(int index) {
    int start = entryStarts[index];
    return Arrays.copyOfRange(bytes, getKeyEnd(start), getValueEnd(start));
  }

  private int getKeyEnd(int start) {
    return start + ENTRY_HEADER_BYTES + BigEndian.getInt(bytes, start);
  }

  private int getValueEnd(int start) {
    return getKeyEnd(start) + BigEndian.getInt(bytes, start + Integer.BYTES);
  }
}
