package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.StoredFieldVersion;
import java.util.ArrayList;
import java.util.List;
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

  private final long[] batchNumbers;
  private final int[] cellHashes;
  private final Cell[] cells;
  private final ByteString[] versions;
  private long versionCount;

  /** The buffer holds all versions of the batches after this one. */
  private long evictedBatchNumber;

  RecentVersions(long batchNumber, int sizeShift) {
    int capacity = 1 << Math.max(4, CAPACITY_BITS - sizeShift);
    batchNumbers = new long[capacity];
    cellHashes = new int[capacity];
    cells = new Cell[capacity];
    versions = new ByteString[capacity];
    evictedBatchNumber = batchNumber;
  }

  /** {@code version} is a serialized {@link StoredFieldVersion}. */
  void add(Cell cell, ByteString version, long batchNumber) {
    int index = getIndex(versionCount++);
    evictedBatchNumber = Math.max(evictedBatchNumber, batchNumbers[index]);
    batchNumbers[index] = batchNumber;
    cellHashes[index] = cell.hashCode();
    cells[index] = cell;
    // Large values are not kept. They are rare in a field that takes relative writes.
    versions[index] = version.size() <= MAX_VERSION_BYTES ? version : ByteString.EMPTY;
  }

  /**
   * Returns the last version before {@code write} and all later ones, oldest first; none if the
   * field is as its coordinator read it; or null if the buffer does not tell.
   */
  @Nullable List<ByteString> listFrom(EncodedFieldWrite write) {
    if (write.getBatchNumber() < evictedBatchNumber) {
      return null;
    }
    List<ByteString> found = new ArrayList<>(2);
    EncodedVersion oldest = null;
    int hash = write.getCell().hashCode();
    for (long number = versionCount - 1;
        number >= Math.max(0, versionCount - cells.length);
        number--) {
      int index = getIndex(number);
      if (batchNumbers[index] <= write.getBatchNumber()) {
        break;
      }
      if (cellHashes[index] == hash && cells[index].equals(write.getCell())) {
        if (versions[index].isEmpty()) {
          return null;
        }
        // A version that does not precede those found has been rewritten.
        EncodedVersion version = new EncodedVersion(versions[index]);
        if (oldest == null || version.isBefore(oldest)) {
          oldest = version;
          found.add(versions[index]);
          if (version.compareTo(write) < 0) {
            return found.reversed();
          }
        }
      }
    }
    return found.isEmpty() ? found : null;
  }

  private int getIndex(long number) {
    return (int) number & (cells.length - 1);
  }
}
