package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.DeletedRange;
import io.nomadtree.server.proto.LayoutState;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The versioned tree of one shard replica. Each commit appends one record to each partition that it
 * writes, and the records are all that the tree consists of. The leader derives a head and index
 * segments from them, and logs those later. The shard's scheduler applies writes; any thread opens
 * readers.
 */
public final class TreeStore {
  private final KeyValueStore store;
  private final BatchCounter batches;
  private final DirtyPartitions dirtyPartitions;
  private final ChangeFilter changeFilter;
  private final RecentChanges recentChanges;
  private final PartitionCache cache;

  /** Applies the entries that precede the first layout state in the log. */
  private final @Nullable LegacyApplier legacyApplier;

  private volatile boolean needsMigration;

  /**
   * Opens the tree in {@code store}.
   *
   * @param clock at least every commit timestamp in {@code store}
   */
  public TreeStore(KeyValueStore store, long clock, TreeCaches caches) {
    this(
        store,
        clock,
        clock,
        caches,
        new DirtyPartitions(store, caches),
        LegacyConverter.readState(store));
  }

  private TreeStore(
      KeyValueStore store,
      long clock,
      long dirtySince,
      TreeCaches caches,
      DirtyPartitions dirtyPartitions,
      @Nullable LayoutState layout) {
    this.store = store;
    this.dirtyPartitions = dirtyPartitions;
    legacyApplier = layout == null ? new LegacyApplier(store) : null;
    needsMigration = layout == null || !layout.getIsConverted();
    batches = new BatchCounter(store);
    dirtyPartitions.load(batches.getStartedNumber(), dirtySince);
    changeFilter = new ChangeFilter(store, clock, caches.reserveTables());
    recentChanges = new RecentChanges(batches.getStartedNumber());
    cache =
        new PartitionCache(
            store, batches, dirtyPartitions, caches, changeFilter, new LateRecords(store, clock));
  }

  /** Returns the tree's replacement after its keys were written directly, in earlier batches. */
  public TreeStore reopen(long clock) {
    return reopen(clock, LegacyConverter.readState(store));
  }

  /** As {@link #reopen(long)}, while a batch stores {@code layout}. */
  public TreeStore reopen(long clock, @Nullable LayoutState layout) {
    return new TreeStore(store, clock, /* dirtySince= */ 0, cache.caches, dirtyPartitions, layout);
  }

  /** Returns whether a {@link LegacyConverter} has to finish before any read. Thread-safe. */
  public boolean needsMigration() {
    return needsMigration;
  }

  public TreeReader openReader() {
    return new TreeReader(openPartitionReader());
  }

  /** Returns the size from which a stored transaction shares its fields with its records. */
  public int getMinSharingBytes() {
    return cache.caches.limits.getMinSharingBytes();
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  public ChangeFilter getChangeFilter() {
    return changeFilter;
  }

  /** The result is the same after {@link #reopen}. */
  public DirtyPartitions getDirtyPartitions() {
    return dirtyPartitions;
  }

  /**
   * Any thread can call it.
   *
   * @param isOwned selects the partitions in the shard's range
   * @param finalTimestamps gives for a partition a timestamp up to which all records are applied
   * @param memory an account of {@link #getCompactionBudget}
   */
  public PartitionCompactor createCompactor(
      LongPredicate isOwned,
      LongUnaryOperator finalTimestamps,
      long horizon,
      ClusterVersion version,
      MemoryAccount memory) {
    return new PartitionCompactor(cache, isOwned, finalTimestamps, horizon, version, memory);
  }

  /** All trees of a node have the same. */
  public MemoryBudget getCompactionBudget() {
    return cache.caches.compactionBudget;
  }

  /**
   * Adds the records and partition updates of {@code writes} to {@code batch}. The batch of the
   * previous call has been written.
   */
  public void apply(ShardWrites writes, WriteBatch batch) {
    for (DeletedRange range : writes.getDeletedRangesList()) {
      byte[] firstKey = range.getFirstKey().toByteArray();
      if (KeySpace.DIRTY_MARKERS.contains(firstKey)) {
        dirtyPartitions.removeRange(firstKey, range.getEndKey().toByteArray());
        batch.onWritten(dirtyPartitions::cacheMoreMarkers);
      }
    }
    if (writes.getPartitionWritesCount()
            + writes.getPartitionUpdatesCount()
            + writes.getIndexedPartitionWritesCount()
            + writes.getLogUpdatesCount()
        == 0) {
      return;
    }
    long batchNumber = batches.startBatch(batch);
    if (legacyApplier != null) {
      legacyApplier.apply(writes, batch);
    } else {
      writes.getPartitionUpdatesList().forEach(update -> applyUpdate(update, batchNumber, batch));
      if (writes.getPartitionUpdatesCount() > 0) {
        batch.onWritten(dirtyPartitions::cacheMoreMarkers);
      }
      List<EncodedWrite> records = listRecords(writes);
      records.forEach(record -> addRecord(record, batchNumber, batch));
      batch.onWritten(() -> cache.applyRecords(records, batchNumber));
    }
    batch.onWritten(() -> batches.finishBatch(batchNumber));
  }

  static List<EncodedWrite> listRecords(ShardWrites writes) {
    List<EncodedWrite> records = new ArrayList<>(writes.getPartitionWritesCount());
    // A decision of an earlier release can still be finished after the migration.
    writes.getIndexedPartitionWritesList().forEach(bytes -> records.add(new EncodedWrite(bytes)));
    writes.getPartitionWritesList().forEach(bytes -> records.add(new EncodedWrite(bytes)));
    return records;
  }

  /** Adds a key that an entry puts directly, as a restore does, to {@code batch}. */
  public void applyPut(byte[] key, ByteString value, WriteBatch batch) {
    if (legacyApplier != null) {
      legacyApplier.recordPut(key, batch);
    } else if (KeySpace.RECORDS.contains(key) || KeySpace.DIRTY_MARKERS.contains(key)) {
      dirtyPartitions.add(TreeKeys.getPlacementKey(key), batches.getStartedNumber(), batch);
    } else if (LegacyConverter.recordRestoredKey(key, needsMigration, batch)) {
      needsMigration = true;
    }
    batch.put(key, value);
  }

  /**
   * Applies an entry of release 0.4.0, which replaces the partitions' stored records up to {@code
   * through}, and drops all that derives from them. The records are written before {@code batch},
   * in steps, since they can exceed the heap. A replay of the entry completes them.
   *
   * @param rewriter keeps each record's position, nodes and edges, and is idempotent
   */
  public void rewriteRecords(
      List<Long> placementKeys,
      long through,
      UnaryOperator<PartitionWrite> rewriter,
      WriteBatch batch) {
    for (long placementKey : placementKeys) {
      for (long from = 0; from < through; ) {
        from = rewriteNextRecords(placementKey, from, through, rewriter);
      }
    }
    placementKeys.forEach(placementKey -> dropIndex(placementKey, batch));
  }

  /** Returns the timestamp that it has reached. */
  private long rewriteNextRecords(
      long placementKey, long from, long through, UnaryOperator<PartitionWrite> rewriter) {
    List<EncodedWrite> records;
    try (RecordCursor cursor = new RecordCursor(store, placementKey, from)) {
      records =
          cursor.takeCommits(through, RecordCursor.limitBytes(cache.caches.limits.getStepBytes()));
    }
    WriteBatch step = new WriteBatch();
    records.forEach(record -> PartitionRewriter.rewriteRecord(record, rewriter, step::put));
    if (step.size() > 0) {
      store.write(step);
    }
    return records.isEmpty() ? through : records.getLast().getTimestamp();
  }

  private void dropIndex(long placementKey, WriteBatch batch) {
    long batchNumber = batches.startRewrite(batch);
    batch.delete(TreeKeys.createHeadKey(placementKey));
    byte[] prefix = KeySpace.SEGMENTS.startKey().addLong(placementKey).build();
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        batch.delete(cursor.getKey());
      }
    }
    dirtyPartitions.add(placementKey, batchNumber, batch);
    batch.onWritten(
        () -> {
          cache.removePartition(placementKey);
          dirtyPartitions.markDue(placementKey);
          batches.finishBatch(batchNumber);
        });
  }

  /**
   * Loads up to {@code maxCount} stored heads, from {@code firstKey} on. Any thread can call it.
   *
   * @return the key to continue with, unless {@code lastKey} is passed or the cache is nearly full
   */
  public OptionalLong preloadHeads(long firstKey, long lastKey, int maxCount) {
    NavigableSet<Long> keys = new TreeSet<>(Long::compareUnsigned);
    try (RangeCursor cursor = new RangeCursor(store)) {
      TreeKeys.forEachPartition(
          cursor, KeySpace.HEADS.getPrefix(), firstKey, maxCount + 1, keys::add);
    }
    try (PartitionReader reader = openPartitionReader()) {
      int count = 0;
      for (long key : keys.headSet(lastKey, true)) {
        if (cache.caches.partitions.isNearlyFull()) {
          break;
        }
        if (count++ == maxCount) {
          return OptionalLong.of(key);
        }
        reader.getPartition(key);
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
    cache.registerReader();
    return new PartitionReader(cache);
  }

  private void applyUpdate(PartitionUpdate update, long batchNumber, WriteBatch batch) {
    if (update.getBaseBatchNumber() < batches.getLastRewriteNumber()) {
      return;
    }
    long placementKey = update.getPlacementKey();
    batch.put(TreeKeys.createHeadKey(placementKey), update.getHead());
    cache.lateRecords.recordHead(placementKey, update.getHead());
    for (int i = 0; i < update.getPutKeysCount(); i++) {
      batch.put(update.getPutKeys(i).toByteArray(), update.getPutValues(i));
    }
    update.getDeletedKeysList().forEach(key -> batch.delete(key.toByteArray()));
    boolean isClean =
        update.getHasSummary()
            && dirtyPartitions.recordHead(placementKey, update.getHeadBatchNumber(), batch);
    if (update.getChangesIndex()) {
      if (!isClean) {
        // It also outdates an evicted copy of the partition.
        dirtyPartitions.add(placementKey, batchNumber, batch);
      }
      batch.onWritten(
          update.getDropsRows()
              ? () -> cache.removePartition(placementKey)
              : () -> cache.dropHead(placementKey));
    }
  }

  private void addRecord(EncodedWrite record, long batchNumber, WriteBatch batch) {
    long placementKey = record.getPlacementKey();
    batch.put(record.createKey(), record.getSerialized());
    dirtyPartitions.addRecord(record, batchNumber, batch);
    if (cache.lateRecords.addIfLate(record)) {
      batch.onWritten(() -> dirtyPartitions.markDue(placementKey));
    }
    record.forEachEdge(
        edge -> {
          if (edge.isLink()) {
            changeFilter.addLink(placementKey);
            edge.putLink(batch::put);
          }
        });
    if (record.changesTree()) {
      if (cache.hasReaders()) {
        cache.changeTail.add(record);
      }
      changeFilter.addChange(placementKey, record.getTimestamp());
      recentChanges.addChange(batchNumber, placementKey, record.getTimestamp());
    } else {
      changeFilter.addHiddenWrite(placementKey, record.getTimestamp());
    }
  }
}
