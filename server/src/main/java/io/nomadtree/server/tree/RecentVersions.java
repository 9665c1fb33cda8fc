package io.nomadtree.server.tree;

import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.Messages;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of the field versions that a replica wrote last, so that concurrent additions to a
 * field need no seek. A write that precedes stored versions rewrites them, so the versions of a
 * field since any batch are all its versions from the oldest of them on. For the thread that
 * applies entries.
 */
final class RecentVersions {
  private static final int CAPACITY_BITS = 12;
  private static final int MAX_VERSION_BYTES = 256;
  private static final byte[] UNKNOWN = {};
  private static final Comparator<Writer> ORDER =
      Comparator.comparingLong(Writer::timestamp).thenComparingInt(Writer::operationIndex);

  private final long[] batchNumbers;
  private final int[] cellHashes;
  private final Cell[] cells;
  private final byte[][] versions;
  private long versionCount;

  /** The buffer holds all versions of the batches after this one. */
  private long evictedBatchNumber;

  RecentVersions(long batchNumber, int sizeShift) {
    int capacity = 1 << Math.max(4, CAPACITY_BITS - sizeShift);
    batchNumbers = new long[capacity];
    cellHashes = new int[capacity];
    cells = new Cell[capacity];
    versions = new byte[capacity][];
    evictedBatchNumber = batchNumber;
  }

  /** {@code version} is a serialized {@link StoredFieldVersion}. */
  void add(Cell cell, byte[] version, long batchNumber) {
    int index = getIndex(versionCount++);
    evictedBatchNumber = Math.max(evictedBatchNumber, batchNumbers[index]);
    batchNumbers[index] = batchNumber;
    cellHashes[index] = cell.hashCode();
    cells[index] = cell;
    // Large values are not kept. They are rare in a field that takes relative writes.
    versions[index] = version.length <= MAX_VERSION_BYTES ? version : UNKNOWN;
  }

  /**
   * Returns the versions of {@code cell} that were written after {@code batchNumber}, by writer, or
   * null if some of them are unknown.
   */
  @Nullable NavigableMap<Writer, FieldVersion> list(Cell cell, long batchNumber) {
    if (batchNumber < evictedBatchNumber) {
      return null;
    }
    NavigableMap<Writer, FieldVersion> found = new TreeMap<>(ORDER);
    int hash = cell.hashCode();
    for (long number = versionCount - 1;
        number >= Math.max(0, versionCount - cells.length);
        number--) {
      int index = getIndex(number);
      if (batchNumbers[index] <= batchNumber) {
        break;
      }
      if (cellHashes[index] == hash && cells[index].equals(cell)) {
        if (versions[index].length == 0) {
          return null;
        }
        FieldVersion version =
            FieldVersion.of(Messages.parse(StoredFieldVersion.parser(), versions[index]));
        found.putIfAbsent(version.writer(), version);
      }
    }
    return found;
  }

  private int getIndex(long number) {
    return (int) number & (cells.length - 1);
  }
}
