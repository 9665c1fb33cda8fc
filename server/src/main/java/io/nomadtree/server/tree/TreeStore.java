package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The versioned tree of one shard replica. Each commit appends one record to each partition that it
 * writes. That is all that a replica stores for a small partition, a <em>log</em>: a leader derives
 * the index of nodes, edges and versions when it needs one. For a large partition, each replica
 * stores that index too. The shard's scheduler applies writes; any thread opens readers.
 */
public final class TreeStore {
  private final KeyValueStore store;
  private final BatchCounter batches;
  private final IndexedPartitions indexedPartitions;
  private final ChangeFilter changeFilter;
  private final RecentChanges recentChanges;
  private final DueLogs dueLogs;
  private final HotState hotState;
  private final FieldWriter fieldWriter;

  /**
   * Opens the tree in {@code store}.
   *
   * @param clock at least every commit timestamp in {@code store}
   */
  public TreeStore(KeyValueStore store, long clock, TreeCaches caches) {
    this(store, clock, caches, new DueLogs());
  }

  private TreeStore(KeyValueStore store, long clock, TreeCaches caches, DueLogs dueLogs) {
    this.store = store;
    this.dueLogs = dueLogs;
    batches = new BatchCounter(store);
    long batchNumber = batches.getStartedNumber();
    indexedPartitions = new IndexedPartitions(store);
    changeFilter = new ChangeFilter(store, clock, caches.getTableSizeShift());
    recentChanges = new RecentChanges(batchNumber);
    hotState = new HotState(caches, changeFilter, dueLogs, batchNumber);
    fieldWriter =
        new FieldWriter(store, indexedPartitions, batchNumber, caches.getTableSizeShift());
  }

  /** Returns the tree's replacement after its keys were written directly. */
  public TreeStore reopen(long clock) {
    return new TreeStore(store, clock, hotState.caches, dueLogs);
  }

  public TreeReader openReader() {
    return new TreeReader(openPartitionReader());
  }

  /** Returns whether the partition's index is stored. Thread-safe. */
  public boolean isIndexed(long placementKey) {
    return indexedPartitions.contains(placementKey);
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  public ChangeFilter getChangeFilter() {
    return changeFilter;
  }

  /** Returns the size above which a partition's log should get a stored index. */
  public int getMaxLogBytes() {
    return hotState.caches.logLimits.maxLogBytes();
  }

  public DueLogs getDueLogs() {
    return dueLogs;
  }

  /**
   * Adds the records and log updates of {@code writes} to {@code batch}. The batch of the previous
   * call has been written.
   */
  public void apply(ShardWrites writes, WriteBatch batch) {
    if (writes.getPartitionWritesCount()
            + writes.getIndexedPartitionWritesCount()
            + writes.getLogUpdatesCount()
        == 0) {
      return;
    }
    long batchNumber = batches.startBatch(batch);
    writes.getLogUpdatesList().forEach(update -> applyUpdate(update, batchNumber, batch));
    List<EncodedWrite> logRecords = new ArrayList<>(writes.getPartitionWritesCount());
    List<EncodedWrite> indexedRecords = new ArrayList<>(0);
    for (ByteString serialized : writes.getIndexedPartitionWritesList()) {
      indexedRecords.add(new EncodedWrite(serialized));
      storeIndex(indexedRecords.getLast().getPlacementKey(), batchNumber, batch);
    }
    List<EncodedWrite> records = new ArrayList<>(writes.getPartitionWritesCount());
    long byteCount = 0;
    for (ByteString serialized : writes.getPartitionWritesList()) {
      records.add(new EncodedWrite(serialized));
      byteCount += serialized.size();
    }
    if (byteCount > LogLimits.DEFAULT_MAX_LOG_BYTES) {
      listOverfilledPartitions(records).forEach(key -> storeIndex(key, batchNumber, batch));
    }
    for (EncodedWrite record : records) {
      (indexedPartitions.contains(record.getPlacementKey()) ? indexedRecords : logRecords)
          .add(record);
    }
    hotState.apply(logRecords, indexedRecords, batchNumber);
    addHiddenWrites(logRecords);
    addHiddenWrites(indexedRecords);
    logRecords.forEach(record -> putRecord(record, batchNumber, batch));
    if (!indexedRecords.isEmpty()) {
      putIndexedRecords(indexedRecords, writes.getIsReplayed(), batchNumber, batch);
    }
  }

  /**
   * Returns the partitions for which {@code records} alone are more than a log holds. Those with a
   * relative write are left out: it needs the versions of an index that the store already has.
   */
  private static List<Long> listOverfilledPartitions(List<EncodedWrite> records) {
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
    bytesByKey.values().removeIf(byteCount -> byteCount <= LogLimits.DEFAULT_MAX_LOG_BYTES);
    return List.copyOf(bytesByKey.keySet());
  }

  /** Call it for each key that an entry puts directly, as a restore does. */
  public void recordPut(byte[] key, WriteBatch batch) {
    if (TreeKeys.isIndexKey(key)) {
      indexedPartitions.add(TreeKeys.getPlacementKey(key), 0, batch);
    } else if (TreeKeys.isPackKey(key)) {
      batch.put(TreeKeys.createCheckpointKey(TreeKeys.getPlacementKey(key)), ByteString.EMPTY);
    }
  }

  /**
   * Adds to {@code writes} the next step of pruning the history up to {@code horizon}. Any thread
   * can call it, once the previous step is applied.
   *
   * @param position where to continue, or empty to start
   * @return the next position, or null once every partition has been visited
   */
  public byte @Nullable [] collectGarbage(
      long horizon, byte[] position, int maxSteps, ShardWrites.Builder writes) {
    long batchNumber = batches.getWrittenNumber();
    try (RangeCursor cursor = new RangeCursor(store)) {
      return new TreeGarbage(
              store,
              cursor,
              key -> indexedPartitions.getIndexingBatch(key) <= batchNumber,
              hotState.caches.logLimits,
              horizon,
              writes)
          .collect(position, maxSteps);
    }
  }

  /**
   * Caches up to {@code maxCount} logs, from {@code firstKey} on. Any thread can call it.
   *
   * @return the key to continue with, unless {@code lastKey} is passed or the cache is nearly full
   */
  public OptionalLong preloadLogs(long firstKey, long lastKey, int maxCount) {
    // A log has records, or a checkpoint key, or both.
    NavigableSet<Long> keys = new TreeSet<>(Long::compareUnsigned);
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (KeyBuilder prefix :
          List.of(TreeKeys.createChangePrefix(), TreeKeys.createCheckpointPrefix())) {
        TreeKeys.forEachPartition(cursor, prefix.build(), firstKey, maxCount + 1, keys::add);
      }
    }
    try (PartitionReader reader = openPartitionReader()) {
      int count = 0;
      for (long key : keys.headSet(lastKey, true)) {
        if (hotState.caches.rows.isNearlyFull()) {
          break;
        }
        if (count++ == maxCount) {
          return OptionalLong.of(key);
        }
        reader.getLog(key);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns the next nodes in the order of their IDs, from {@code first} through the partition
   * {@code lastKey}, whether or not they have ended. It returns fewer than {@code minCount} only at
   * the end. Any thread can call it.
   */
  public List<NodeId> listNodes(NodeId first, long lastKey, int minCount) {
    try (PartitionReader reader = openPartitionReader()) {
      return NodeLister.listNodes(store, reader, first, lastKey, minCount);
    }
  }

  private PartitionReader openPartitionReader() {
    hotState.registerReader();
    return new PartitionReader(store, batches, indexedPartitions, hotState);
  }

  private void applyUpdate(LogUpdate update, long batchNumber, WriteBatch batch) {
    long placementKey = update.getPlacementKey();
    if (update.getStoresIndex()) {
      storeIndex(placementKey, batchNumber, batch);
    } else if (!indexedPartitions.contains(placementKey)) {
      for (int i = 0; i < update.getPutKeysCount(); i++) {
        batch.put(update.getPutKeys(i).toByteArray(), update.getPutValues(i));
      }
      update.getDeletedKeysList().forEach(key -> batch.delete(key.toByteArray()));
      if (update.getDeletedKeysCount() > 0) {
        hotState.recordPacking(placementKey, update.getAddedBytes());
      }
    }
  }

  private void storeIndex(long placementKey, long batchNumber, WriteBatch batch) {
    if (indexedPartitions.contains(placementKey)) {
      return;
    }
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      for (SortedEntries.Entry entry :
          LogContent.read(cursor, placementKey).deriveIndex().getEntries()) {
        batch.put(entry.key(), entry.value());
      }
      for (byte[] prefix :
          List.of(
              TreeKeys.createCheckpointKey(placementKey),
              TreeKeys.createPackPrefix().addLong(placementKey).build())) {
        for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
          batch.delete(cursor.getKey());
        }
      }
    }
    indexedPartitions.add(placementKey, batchNumber, batch);
    hotState.removeLog(placementKey, batchNumber);
  }

  private void addHiddenWrites(List<EncodedWrite> records) {
    for (EncodedWrite record : records) {
      if (!record.changesTree()) {
        changeFilter.addHiddenWrite(record.getPlacementKey(), record.getTimestamp());
      }
    }
  }

  private void putIndexedRecords(
      List<EncodedWrite> records, boolean isReplayed, long batchNumber, WriteBatch batch) {
    List<EncodedFieldWrite> fields = new ArrayList<>();
    for (EncodedWrite record : records) {
      IndexDeriver.putStructure(record, batch::put);
      record.forEachField(fields::add);
      if (record.changesTree()) {
        putRecord(record, batchNumber, batch);
      }
    }
    fieldWriter.write(fields, isReplayed, batchNumber, batch);
  }

  private void putRecord(EncodedWrite record, long batchNumber, WriteBatch batch) {
    long placementKey = record.getPlacementKey();
    batch.put(record.createKey(), record.getSerialized());
    record.forEachEdge(
        edge -> {
          if (edge.isLink()) {
            changeFilter.addLink(placementKey);
            edge.putLink(batch);
          }
        });
    if (record.changesTree()) {
      if (hotState.hasReaders()) {
        hotState.changeTail.add(record);
      }
      changeFilter.addChange(placementKey, record.getTimestamp());
      recentChanges.addChange(batchNumber, placementKey, record.getTimestamp());
    }
  }
}
