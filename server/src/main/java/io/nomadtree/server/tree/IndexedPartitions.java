package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The partitions whose index is stored. They are those with index keys, and each also has a marker
 * key, so that a start need not search for them. A partition never leaves the set. One thread adds;
 * any thread reads.
 */
final class IndexedPartitions {
  /** The batch of a partition that is not indexed. */
  static final long NEVER = Long.MAX_VALUE;

  private static final Long BEFORE_START = 0L;

  private final Map<Long, Long> batchNumbersByKey = new ConcurrentHashMap<>();

  IndexedPartitions(KeyValueStore store) {
    byte[] prefix = TreeKeys.createMarkerPrefix().build();
    try (RangeCursor cursor = new RangeCursor(store)) {
      // As a key, the prefix says that the markers are complete.
      if (store.get(prefix) == null) {
        addMarkers(store, cursor, prefix);
      } else {
        TreeKeys.forEachPartition(cursor, prefix, key -> batchNumbersByKey.put(key, BEFORE_START));
      }
    }
  }

  /** Up to data format 3, all partitions were indexed, and none had a marker. */
  private void addMarkers(KeyValueStore store, RangeCursor cursor, byte[] prefix) {
    WriteBatch batch = new WriteBatch();
    TreeKeys.forEachPartition(
        cursor, TreeKeys.createIndexPrefix().build(), key -> add(key, BEFORE_START, batch));
    if (batch.size() > 0) {
      batch.put(prefix, ByteString.EMPTY);
      store.write(batch);
    }
  }

  boolean contains(long placementKey) {
    return batchNumbersByKey.containsKey(placementKey);
  }

  /** Returns a write batch after which the store has the partition's index, or {@link #NEVER}. */
  long getIndexingBatch(long placementKey) {
    Long batchNumber = batchNumbersByKey.get(placementKey);
    return batchNumber == null ? NEVER : batchNumber;
  }

  void add(long placementKey, long batchNumber, WriteBatch batch) {
    if (batchNumbersByKey.putIfAbsent(placementKey, batchNumber) == null) {
      batch.put(TreeKeys.createMarkerPrefix().addLong(placementKey).build(), ByteString.EMPTY);
    }
  }
}
