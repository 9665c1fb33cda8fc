package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks, versions and names of a {@link TreeReader}: from the cached rows if they tell,
 * or else from the partition's index, which is stored or derived. It holds no snapshot. Each result
 * includes all batches that were written before the reader was opened, and a node comes with all
 * that its commit wrote. For one thread at a time.
 */
final class PartitionReader implements AutoCloseable {
  /** The headers of a larger block are cached separately, so that they outlast its fields. */
  private static final int LARGE_BLOCK_BYTES = 64 << 10;

  /** The index of a block is not cached, so that of the partition is better for more records. */
  private static final int MAX_BLOCK_RECORD_COUNT = 16;

  /** Some of a log's recent records, as they were after a batch. */
  private record Listing(
      @Nullable List<ChangeLog.Position> positions, long totalCount, long batchNumber) {}

  private final KeyValueStore store;
  private final BatchCounter batches;
  private final IndexedPartitions indexedPartitions;
  private final HotState hotState;
  private final long batchNumber;

  /** The blocks that are costly to get again. */
  private final DecodedBlocks decodedBlocks = new DecodedBlocks();

  private final DecodedBlocks blocksWithoutFields = new DecodedBlocks();

  private @Nullable Block lastBlock;
  private @Nullable RangeCursor storeCursor;
  private long storeCursorBatch;

  /** The last batch that a result from an indexed partition can have included. */
  private long observedBatch;

  /** If it is a log, its derived index is cached, so its blocks get no rows. */
  private @Nullable Long traversedPartition;

  // The partition that was read last.
  private boolean hasPartition;
  private long placementKey;
  private @Nullable PartitionLog log;
  private @Nullable LogContent loadedContent;
  private @Nullable RangeCursor derivedCursor;
  private long derivedCursorBatch;

  PartitionReader(
      KeyValueStore store,
      BatchCounter batches,
      IndexedPartitions indexedPartitions,
      HotState hotState) {
    this.store = store;
    this.batches = batches;
    this.indexedPartitions = indexedPartitions;
    this.hotState = hotState;
    batchNumber = batches.getWrittenNumber();
  }

  PartitionReader openNewReader() {
    return new PartitionReader(store, batches, indexedPartitions, hotState);
  }

  long getBatchNumber() {
    return batchNumber;
  }

  HotState getHotState() {
    return hotState;
  }

  /** Returns a cursor on the store, which is valid until the next call to this reader. */
  RangeCursor getStoreCursor() {
    return getStoreCursor(observedBatch);
  }

  private RangeCursor getStoreCursor(long minBatchNumber) {
    if (storeCursor == null || storeCursorBatch < minBatchNumber) {
      close();
      storeCursorBatch = batches.awaitWrite(minBatchNumber);
      storeCursor = RangeCursor.openWithinPrefix(store);
    }
    return storeCursor;
  }

  /** Returns null if the partition is indexed. */
  @Nullable PartitionLog getLog(long key) {
    if (hasPartition && key == placementKey && (log == null || hotState.isCurrent(log))) {
      return log;
    }
    hasPartition = false;
    placementKey = key;
    loadedContent = null;
    derivedCursor = null;
    log = hotState.findLog(key);
    if (log == null && !observeIndexing()) {
      loadLog();
    }
    hasPartition = true;
    return log;
  }

  /** Returns whether the current partition is indexed. If it is, it has no log from now on. */
  private boolean observeIndexing() {
    long indexingBatch = indexedPartitions.getIndexingBatch(placementKey);
    if (indexingBatch == IndexedPartitions.NEVER) {
      return false;
    }
    observedBatch = Math.max(observedBatch, indexingBatch);
    log = null;
    return true;
  }

  private void loadLog() {
    LogLimits limits = hotState.caches.logLimits;
    RangeCursor cursor = getStoreCursor(hotState.getLastWriteBatch(placementKey));
    byte[] checkpoint = LogLoader.readCheckpoint(store, placementKey);
    PartitionLog loaded;
    if (checkpoint != null && checkpoint.length > 0) {
      loaded = LogLoader.loadFromCheckpoint(store, cursor, placementKey, checkpoint, limits);
    } else {
      loadedContent =
          checkpoint == null
              ? LogContent.readUnpacked(cursor, placementKey)
              : LogContent.read(cursor, placementKey);
      loaded = LogLoader.load(store, placementKey, loadedContent, limits);
    }
    if (!observeIndexing()) {
      loaded.setLoadedBatchNumber(storeCursorBatch);
      loaded.lastBatchNumber = hotState.getLastWriteBatch(placementKey);
      hotState.addLog(loaded);
      log = loaded;
    }
  }

  /** Returns a cursor on a partition's index, which is valid until the next call to this reader. */
  RangeCursor getIndex(long key) {
    PartitionLog current = getLog(key);
    if (current == null) {
      return getStoreCursor();
    }
    if (derivedCursor == null || derivedCursorBatch != current.lastBatchNumber) {
      SortedEntries entries = deriveIndex(current);
      // The packs are deleted when the index is stored.
      if (observeIndexing()) {
        return getStoreCursor();
      }
      derivedCursor = entries.openCursor();
    }
    return derivedCursor;
  }

  /** As {@link #getIndex}, for a caller that visits the children of a node. */
  RangeCursor getIndexForTraversal(long key) {
    traversedPartition = key;
    return getIndex(key);
  }

  /** As {@link #getIndex}, for a caller that reads only the edges of {@code slot}. */
  RangeCursor getIndexOfName(Cell slot) {
    PartitionLog current = getLog(slot.node().placementKey());
    return current == null || current.mayHaveName(slot)
        ? getIndex(slot.node().placementKey())
        : SortedEntries.EMPTY.openCursor();
  }

  /**
   * As {@link #getIndex}, for a caller that reads only the insert, the headers and the fields of
   * one block. Those of a recent block derive from its own record and the later ones.
   */
  RangeCursor getIndexOfBlock(NodeId node) {
    NodeId firstId = TreeKeys.getFirstIdOfBlock(node);
    PartitionLog current = getLog(node.placementKey());
    EncodedWrite insert =
        current == null
                || derivedCursor != null
                || hotState.caches.derivedIndexes.asMap().containsKey(current.getIndexKey())
            ? null
            : current.findInsert(firstId, this::loadRecord);
    if (current != null && insert != null) {
      // The store has the insert's commit, so the log knows all that this has modified.
      List<EncodedWrite> records =
          current.mayHaveModified(firstId)
              ? loadRecords(
                  current,
                  listRecords(
                      current,
                      recent -> recent.listAllFrom(insert.getTimestamp(), MAX_BLOCK_RECORD_COUNT)))
              : List.of(insert);
      if (records != null) {
        return IndexDeriver.extend(SortedEntries.EMPTY, records).openCursor();
      }
    }
    return getIndex(node.placementKey());
  }

  private SortedEntries deriveIndex(PartitionLog current) {
    Object cacheKey = current.getIndexKey();
    TreeCaches.DerivedIndex index = hotState.caches.derivedIndexes.getIfPresent(cacheKey);
    boolean isCached = index != null;
    if (index == null && loadedContent != null) {
      index =
          new TreeCaches.DerivedIndex(loadedContent.deriveIndex(), loadedContent.records().size());
    }
    long knownCount = index == null ? -1 : index.recordCount();
    Listing listing = listRecords(current, recent -> recent.listAfter(knownCount));
    derivedCursorBatch = listing.batchNumber;
    List<EncodedWrite> records = loadRecords(current, listing);
    SortedEntries entries;
    if (index == null || records == null) {
      RangeCursor cursor = getStoreCursor(hotState.getLastWriteBatch(placementKey));
      entries = LogContent.read(cursor, placementKey).deriveIndex();
    } else if (records.isEmpty() && isCached) {
      return index.entries();
    } else {
      entries = records.isEmpty() ? index.entries() : IndexDeriver.extend(index.entries(), records);
    }
    if (!indexedPartitions.contains(placementKey)) {
      hotState.caches.derivedIndexes.put(
          cacheKey, new TreeCaches.DerivedIndex(entries, listing.totalCount));
    }
    return entries;
  }

  /** Returns a record of the partition that was read last, or null if it has been pruned. */
  @Nullable EncodedWrite loadRecord(ChangeLog.Position position) {
    EncodedWrite loaded = loadedContent == null ? null : loadedContent.findRecord(position);
    return loaded != null ? loaded : ChangeLog.loadRecord(store, placementKey, position);
  }

  /** Runs {@code query} at a time when the store has each batch of the log, whole. */
  private Listing listRecords(
      PartitionLog current, Function<RecentRecords, @Nullable List<ChangeLog.Position>> query) {
    while (true) {
      long lastBatchNumber = current.lastBatchNumber;
      batches.awaitWrite(lastBatchNumber);
      Listing listing =
          current.queryRecords(
              recent ->
                  new Listing(
                      query.apply(recent), recent.getTotalCount(), current.lastBatchNumber));
      if (listing.batchNumber == lastBatchNumber) {
        return listing;
      }
    }
  }

  /** Returns null if the listing is not complete, or one of its records has been pruned. */
  private @Nullable List<EncodedWrite> loadRecords(PartitionLog current, Listing listing) {
    if (listing.positions == null || !hotState.isCurrent(current)) {
      return null;
    }
    List<EncodedWrite> records = new ArrayList<>(listing.positions.size());
    for (ChangeLog.Position position : listing.positions) {
      EncodedWrite record = loadRecord(position);
      if (record == null) {
        return null;
      }
      records.add(record);
    }
    return records;
  }

  /** Returns whether a transaction has already inserted the block of {@code node}. */
  boolean hasBlock(NodeId node) {
    PartitionLog current = getLog(node.placementKey());
    if (current != null && !current.mayHaveBlock(node)) {
      return false;
    }
    byte[] key = TreeKeys.createBlockKey(node);
    if (current == null) {
      batches.awaitWrite(observedBatch);
      return store.get(key) != null;
    }
    RangeCursor index = getIndexOfBlock(node);
    index.seek(key);
    return index.isWithin(key);
  }

  /** As {@link #getBlock}, for a caller that reads no inserted fields. */
  Block getBlockForHeaders(NodeId node) {
    if (lastBlock != null
        && lastBlock.getByteCount() <= LARGE_BLOCK_BYTES
        && lastBlock.contains(node)) {
      return lastBlock;
    }
    Block block = blocksWithoutFields.findBlock(TreeKeys.getFirstIdOfBlock(node));
    if (block == null) {
      block = getBlock(node);
      if (block.getByteCount() > LARGE_BLOCK_BYTES) {
        block = block.withoutFields();
        blocksWithoutFields.addBlock(block);
      }
    }
    return block;
  }

  Block getBlock(NodeId node) {
    if (lastBlock != null && lastBlock.contains(node)) {
      return lastBlock;
    }
    NodeId firstId = TreeKeys.getFirstIdOfBlock(node);
    Block block = decodedBlocks.findBlock(firstId);
    if (block == null) {
      Rows rows = findRows(HotState.createBlockKey(firstId));
      Block cached = rows == null ? null : rows.findBlock(firstId);
      observe(rows);
      block = cached != null ? cached : loadBlock(firstId);
      if (cached == null || cached.hasHeaders()) {
        decodedBlocks.addBlock(block);
      }
    }
    lastBlock = block;
    return block;
  }

  private Block loadBlock(NodeId firstId) {
    PartitionLog current = getLog(firstId.placementKey());
    if (current != null && !current.mayHaveBlock(firstId)) {
      return Block.createEmpty(firstId);
    }
    if (current != null
        && traversedPartition != null
        && traversedPartition == firstId.placementKey()) {
      return Block.read(getIndex(firstId.placementKey()), firstId);
    }
    Cell key = HotState.createBlockKey(firstId);
    RangeCursor index = getIndexOfBlock(firstId);
    Block block = Block.read(index, firstId);
    if (!block.isEmpty()) {
      FieldLoader fields = new FieldLoader(index, log == null);
      boolean hasAllFields = fields.loadBlock(firstId);
      addIndexRows(key, rows -> rows.addBlock(block, fields.getFields(), hasAllFields));
    }
    return block;
  }

  /** See {@link TreeReader#forEachVersion}. */
  void forEachVersion(
      Cell cell, long timestamp, int limit, long base, Consumer<ByteString> action) {
    Cell key = HotState.createBlockKey(cell.node());
    Rows rows = findRows(key);
    List<ByteString> versions =
        rows == null ? null : rows.findVersions(cell, timestamp, limit, base);
    observe(rows);
    if (versions != null) {
      versions.forEach(action);
      return;
    }
    if (log != null && !log.mayHaveModified(cell.node())) {
      return;
    }
    boolean lacksNewest = rows == null || rows.findVersions(cell, NodeHistory.LATEST, 1, 0) == null;
    if (lacksNewest) {
      // It caches the block, which the field's rows need.
      getBlock(cell.node());
    }
    RangeCursor index = getIndexOfBlock(cell.node());
    if (lacksNewest) {
      Rows.Versions newest = FieldLoader.loadField(index, cell);
      addIndexRows(key, loaded -> loaded.addVersions(newest));
      if (newest.versions().isEmpty() || (limit == 1 && timestamp == NodeHistory.LATEST)) {
        newest.versions().stream().limit(1).forEach(action);
        return;
      }
    }
    byte[] prefix = TreeKeys.createVersionsPrefix(cell);
    int versionCount = 0;
    for (index.seek(TreeKeys.getVersionBound(prefix, timestamp));
        index.isWithin(prefix);
        index.next()) {
      action.accept(UnsafeByteOperations.unsafeWrap(index.getValue()));
      if (++versionCount == limit || TreeKeys.getTimestamp(index.getKey()) <= base) {
        break;
      }
    }
  }

  /** Returns the child that has a name, if it is cached. */
  @Nullable Edge findHolder(Cell slot) {
    Rows rows = findRows(slot);
    Edge holder = rows == null ? null : rows.findHolder(slot);
    observe(rows);
    return holder;
  }

  /** Offers the child that has a name, as this reader has read it. */
  void addHolder(Cell slot, Edge holder) {
    getLog(slot.node().placementKey());
    addIndexRows(slot, rows -> rows.addHolder(slot, holder));
  }

  private @Nullable Rows findRows(Cell key) {
    PartitionLog current = getLog(key.node().placementKey());
    return current != null ? current : hotState.findIndexedRows(key);
  }

  /** Call it after reading {@code rows}, so that no later cursor is older than the result. */
  private void observe(@Nullable Rows rows) {
    if (rows != null && log == null) {
      observedBatch = Math.max(observedBatch, rows.lastBatchNumber);
    }
  }

  /** Adds what was read from the index of the current partition. */
  private void addIndexRows(Cell key, Consumer<Rows> addition) {
    PartitionLog current = log;
    if (current == null) {
      // The writes from before the index was stored are not tracked under key.
      if (indexedPartitions.getIndexingBatch(placementKey) <= batchNumber) {
        hotState.addRows(null, key, batchNumber, addition);
      }
      return;
    }
    int previousBytes = current.getRowBytes();
    hotState.addRows(current, key, batchNumber, addition);
    if (derivedCursor != null && current.getRowBytes() > previousBytes) {
      current.recordCostlyRows();
      hotState.reportIfDue(current);
    }
  }

  @Override
  public void close() {
    if (storeCursor != null) {
      storeCursor.close();
      storeCursor = null;
    }
  }
}
