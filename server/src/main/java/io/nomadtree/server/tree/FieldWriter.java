package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the field versions of indexed partitions, without a seek in most cases. A write usually
 * builds on the value that its coordinator read. If the field has changed since then, the versions
 * come from a ring buffer, or else from the store. For the thread that applies entries.
 */
final class FieldWriter {
  private static final int CELL_SLOT_BITS = 16;

  private final KeyValueStore store;
  private final IndexedPartitions indexedPartitions;
  private final WriteTracker cellWrites;
  private final RecentVersions recentVersions;

  FieldWriter(
      KeyValueStore store, IndexedPartitions indexedPartitions, long batchNumber, int sizeShift) {
    this.store = store;
    this.indexedPartitions = indexedPartitions;
    cellWrites = new WriteTracker(CELL_SLOT_BITS - sizeShift, batchNumber);
    recentVersions = new RecentVersions(batchNumber, sizeShift);
  }

  /**
   * Adds the versions of one log entry's {@code writes} to {@code batch}.
   *
   * @param isReplayed whether the coordinator read another tree, whose batch numbers prove nothing
   */
  void write(
      List<EncodedFieldWrite> writes, boolean isReplayed, long batchNumber, WriteBatch batch) {
    Map<Cell, List<EncodedFieldWrite>> contendedWrites = new LinkedHashMap<>();
    // Each loop touches one table, so that its cache misses overlap.
    for (EncodedFieldWrite write : writes) {
      if (write.isRelative()
          && (isReplayed
              || !wasReadFromIndex(write)
              || !cellWrites.isUnchangedSince(write.getCell(), write.getBatchNumber()))) {
        contendedWrites.putIfAbsent(write.getCell(), new ArrayList<>(1));
      }
    }
    writes.forEach(write -> cellWrites.recordWrite(write.getCell(), batchNumber));
    for (EncodedFieldWrite write : writes) {
      List<EncodedFieldWrite> contended =
          contendedWrites.isEmpty() ? null : contendedWrites.get(write.getCell());
      if (contended != null) {
        contended.add(write);
      } else {
        ByteString version = write.encodeVersion(null);
        batch.put(write.createKey(), version);
        recentVersions.add(write.getCell(), version, batchNumber);
      }
    }
    contendedWrites.forEach(
        (cell, pending) -> {
          byte[] prefix = TreeKeys.createVersionsPrefix(cell);
          for (ByteString version :
              VersionMerger.merge(findVersionsFrom(pending.getFirst(), isReplayed), pending)) {
            batch.put(new EncodedVersion(version).createKey(prefix), version);
            recentVersions.add(cell, version, batchNumber);
          }
        });
  }

  /** This class has not seen the writes from before the partition was indexed. */
  private boolean wasReadFromIndex(EncodedFieldWrite write) {
    return write.getBatchNumber()
        >= indexedPartitions.getIndexingBatch(write.getCell().node().placementKey());
  }

  private List<ByteString> findVersionsFrom(EncodedFieldWrite write, boolean isReplayed) {
    if (!write.isRelative()) {
      // An absolute write holds the field exclusively, so no later version exists.
      return List.of();
    }
    List<ByteString> recent =
        !isReplayed && wasReadFromIndex(write) ? recentVersions.listFrom(write) : null;
    if (recent != null) {
      return recent;
    }
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      return VersionMerger.readVersionsFrom(cursor, write);
    }
  }
}
