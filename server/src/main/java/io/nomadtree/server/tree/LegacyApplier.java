package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Applies the log entries of data formats 1 to 5 as their releases did, so that all replicas have
 * the same keys when the {@link LegacyConverter} starts, wherever each was upgraded. In those
 * formats, a partition with a marker stored its index as keys. Any other had records and packs.
 */
final class LegacyApplier {
  /** An entry with more records for one partition gave it a stored index. */
  private static final int MAX_LOG_BYTES = 512 << 10;

  private final KeyValueStore store;

  /** The markers that the current batch adds. */
  private final Set<Long> addedMarkers = new HashSet<>();

  LegacyApplier(KeyValueStore store) {
    this.store = store;
    // Up to data format 3, all partitions were indexed, and none had a marker.
    byte[] completeKey = KeySpace.INDEX_MARKERS.getPrefix();
    if (store.get(completeKey) == null) {
      WriteBatch batch = new WriteBatch();
      try (RangeCursor cursor = new RangeCursor(store)) {
        TreeKeys.forEachPartition(
            cursor,
            KeySpace.NODES.getPrefix(),
            key -> batch.put(TreeKeys.createIndexMarkerKey(key), ByteString.EMPTY));
      }
      if (batch.size() > 0) {
        batch.put(completeKey, ByteString.EMPTY);
        store.write(batch);
      }
    }
  }

  void apply(ShardWrites writes, WriteBatch batch) {
    addedMarkers.clear();
    writes.getLogUpdatesList().forEach(update -> applyUpdate(update, batch));
    List<EncodedWrite> records = new ArrayList<>();
    for (ByteString serialized : writes.getIndexedPartitionWritesList()) {
      records.add(new EncodedWrite(serialized));
      storeIndex(records.getLast().getPlacementKey(), batch);
    }
    List<EncodedWrite> logRecords =
        writes.getPartitionWritesList().stream().map(EncodedWrite::new).toList();
    listOverfilledPartitions(logRecords).forEach(key -> storeIndex(key, batch));
    records.addAll(logRecords);
    List<EncodedWrite> indexedRecords = new ArrayList<>();
    for (EncodedWrite record : records) {
      boolean isIndexed = isIndexed(record.getPlacementKey());
      if (isIndexed) {
        indexedRecords.add(record);
      }
      if (!isIndexed || record.changesTree()) {
        batch.put(record.createKey(), record.getSerialized());
      }
      record.forEachEdge(
          edge -> {
            if (edge.isLink()) {
              edge.putLink(batch::put);
            }
          });
    }
    try (RangeCursor index = RangeCursor.openWithinPrefix(store)) {
      IndexDeriver.deriveEntries(indexedRecords, EncodedBlockWrite::encodeBlock, _ -> index)
          .forEach(entry -> batch.put(entry.key(), entry.value()));
    }
  }

  /** Call it for each key that an entry puts directly. */
  void recordPut(byte[] key, WriteBatch batch) {
    if (TreeKeys.isIndexKey(key)) {
      batch.put(TreeKeys.createIndexMarkerKey(TreeKeys.getPlacementKey(key)), ByteString.EMPTY);
    }
  }

  private boolean isIndexed(long placementKey) {
    return addedMarkers.contains(placementKey)
        || store.get(TreeKeys.createIndexMarkerKey(placementKey)) != null;
  }

  private static Set<Long> listOverfilledPartitions(List<EncodedWrite> records) {
    Map<Long, Long> bytesByKey = new TreeMap<>();
    Set<Long> keysWithRelativeWrites = new HashSet<>();
    for (EncodedWrite record : records) {
      bytesByKey.merge(record.getPlacementKey(), (long) record.getSerialized().size(), Long::sum);
      record.forEachField(
          field -> {
            if (field.isRelative()) {
              keysWithRelativeWrites.add(record.getPlacementKey());
            }
          });
    }
    bytesByKey.keySet().removeAll(keysWithRelativeWrites);
    bytesByKey.values().removeIf(byteCount -> byteCount <= MAX_LOG_BYTES);
    return bytesByKey.keySet();
  }

  private void applyUpdate(LogUpdate update, WriteBatch batch) {
    if (update.getStoresIndex()) {
      storeIndex(update.getPlacementKey(), batch);
    } else if (!isIndexed(update.getPlacementKey())) {
      for (int i = 0; i < update.getPutKeysCount(); i++) {
        batch.put(update.getPutKeys(i).toByteArray(), update.getPutValues(i));
      }
      update.getDeletedKeysList().forEach(key -> batch.delete(key.toByteArray()));
    }
  }

  private void storeIndex(long placementKey, WriteBatch batch) {
    if (isIndexed(placementKey)) {
      return;
    }
    LegacyPacks packs = LegacyPacks.read(store, placementKey);
    try (RecordCursor cursor = new RecordCursor(store, placementKey, packs.through())) {
      IndexDeriver.extendTail(
              packs.entries(),
              cursor.takeCommits(NodeHistory.LATEST, _ -> false),
              _ -> SortedEntries.EMPTY.openCursor())
          .getEntries()
          .forEach(entry -> batch.put(entry.key(), entry.value()));
    }
    packs.keys().forEach(batch::delete);
    batch.put(TreeKeys.createIndexMarkerKey(placementKey), ByteString.EMPTY);
    addedMarkers.add(placementKey);
  }
}
