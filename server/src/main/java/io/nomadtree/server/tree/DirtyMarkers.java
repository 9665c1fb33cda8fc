package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The stored markers of {@link DirtyPartitions}, and the scan for those that are <em>uncached</em>:
 * they have no row in the heap. Such a marker's value is the number of its partition's last batch,
 * unless that precedes this object. Only {@link #findLastBatchNumber} is thread-safe.
 */
final class DirtyMarkers {
  static final long NO_MARKER = -1;

  interface Visitor {
    /** Returns false if the scan has to stop and later repeat this marker. */
    boolean visitMarker(long placementKey, long lastBatchNumber, long dirtySince);
  }

  /** Every uncached marker from {@code nextKey} on became dirty about {@code dirtySince}. */
  private record Scan(long nextKey, long dirtySince) {}

  private final KeyValueStore store;
  private final long initialBatchNumber;
  private @Nullable Scan scan;

  /** For the markers that became uncached at keys that {@link #scan} had passed. */
  private @Nullable Scan nextScan;

  /** All markers in {@code store}, which has {@code batchNumber}, start as uncached. */
  DirtyMarkers(KeyValueStore store, long batchNumber, long dirtySince) {
    this.store = store;
    initialBatchNumber = batchNumber;
    scan = new Scan(0, dirtySince);
  }

  boolean mayHaveUncached() {
    return scan != null;
  }

  /** Adds the marker of a partition that has a row to {@code batch}. */
  void putCached(long placementKey, WriteBatch batch) {
    byte[] key = TreeKeys.createDirtyMarkerKey(placementKey);
    if (mayHaveUncached()) {
      batch.put(key, ByteString.EMPTY);
    } else {
      batch.putNew(key, ByteString.EMPTY);
    }
  }

  void putUncached(long placementKey, long timestamp, long batchNumber, WriteBatch batch) {
    batch.put(
        TreeKeys.createDirtyMarkerKey(placementKey),
        ByteBuffer.allocate(Long.BYTES).putLong(batchNumber).array());
    if (scan == null) {
      scan = new Scan(0, timestamp);
    } else if (nextScan == null && Long.compareUnsigned(placementKey, scan.nextKey) < 0) {
      nextScan = new Scan(0, timestamp);
    }
  }

  /** For a partition without a row. Returns {@link #NO_MARKER} if it is clean. */
  long findLastBatchNumber(long placementKey) {
    byte[] value = store.get(TreeKeys.createDirtyMarkerKey(placementKey));
    return value == null ? NO_MARKER : decodeBatchNumber(value);
  }

  /** Visits the next markers, cached or not. The store must have every earlier batch. */
  void continueScan(Visitor visitor) {
    byte[] prefix = KeySpace.DIRTY_MARKERS.getPrefix();
    for (; scan != null; scan = nextScan, nextScan = null) {
      try (RangeCursor cursor = new RangeCursor(store)) {
        cursor.seek(TreeKeys.createDirtyMarkerKey(scan.nextKey));
        for (; cursor.isWithin(prefix); cursor.next()) {
          long key = TreeKeys.getPlacementKey(cursor.getKey());
          if (!visitor.visitMarker(key, decodeBatchNumber(cursor.getValue()), scan.dirtySince)) {
            scan = new Scan(key, scan.dirtySince);
            return;
          }
        }
      }
    }
  }

  private long decodeBatchNumber(byte[] value) {
    return Math.max(initialBatchNumber, value.length == 0 ? 0 : BigEndian.getLong(value, 0));
  }
}
