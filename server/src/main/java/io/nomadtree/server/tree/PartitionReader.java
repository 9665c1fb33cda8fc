package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks, versions and names of a {@link TreeReader}: from a partition's rows if they
 * tell, or else from its index. It holds no snapshot. Each result includes all batches that were
 * applied before the reader was opened, and a node comes with all that its commit wrote. For one
 * thread at a time.
 */
final class PartitionReader implements AutoCloseable {
  /** The headers of a larger block are cached separately, so that they outlast its fields. */
  private static final int LARGE_BLOCK_BYTES = 64 << 10;

  private record UnindexedReferences(long since, SortedEntries entries) {}

  private final PartitionCache cache;
  private final long batchNumber;

  /** The blocks that are costly to get again. */
  private final DecodedBlocks decodedBlocks = new DecodedBlocks();

  private final DecodedBlocks blocksWithoutFields = new DecodedBlocks();
  private final Set<TailMemory> tailReservations = new HashSet<>(0);
  private @Nullable Block lastBlock;
  private @Nullable EncodedWrite lastRecord;
  private @Nullable RangeCursor storeCursor;

  /** Of the partition that was read last. */
  private @Nullable PartitionIndex index;

  /** Unless it is large, its blocks get no rows, which would displace those of validation. */
  private @Nullable Long traversedPartition;

  /** The results of {@link #readUnindexedReferences}, by placement key. */
  private final Map<Long, UnindexedReferences> unindexedReferencesByKey = new HashMap<>(0);

  PartitionReader(PartitionCache cache) {
    this.cache = cache;
    batchNumber = cache.batches.getAppliedNumber();
  }

  PartitionReader openNewReader() {
    return new PartitionReader(cache);
  }

  long getBatchNumber() {
    return batchNumber;
  }

  PartitionCache getCache() {
    return cache;
  }

  /** Returns a cursor on the store, which is valid until the next call to this reader. */
  RangeCursor getStoreCursor() {
    if (storeCursor == null) {
      storeCursor = RangeCursor.openWithinPrefix(cache.store);
      cache.batches.awaitStartedBatch();
    }
    return storeCursor;
  }

  /** Loads the partition if it is not resident. */
  PartitionIndex getPartition(long placementKey) {
    PartitionIndex current = index;
    if (current != null
        && current.partition.getPlacementKey() == placementKey
        && current.isCurrent()) {
      return current;
    }
    while (true) {
      Partition partition = cache.getPartition(placementKey);
      LoadedHead head = partition.getHead();
      head = head != null ? head : cache.loadHead(partition);
      if (head != null) {
        index = new PartitionIndex(cache, partition, head, tailReservations);
        return index;
      }
    }
  }

  /** Returns a cursor that has at least the partition's index entries with {@code fingerprint}. */
  RangeCursor openIndex(long placementKey, int fingerprint) {
    return openIndex(placementKey, fingerprint, 0);
  }

  private RangeCursor openIndex(long placementKey, int fingerprint, long oldestTimestamp) {
    return openParts(placementKey, current -> current.openCursors(fingerprint, oldestTimestamp));
  }

  /**
   * As {@link #openIndex}, for the blocks, the headers, and the edges but those that were removed
   * up to {@code oldestTimestamp}.
   */
  RangeCursor openStructure(long placementKey, int fingerprint, long oldestTimestamp) {
    return openParts(
        placementKey, current -> current.openStructureCursors(fingerprint, oldestTimestamp));
  }

  /**
   * Returns a cursor that has each written field in the block of {@code node}: its newest versions,
   * and then an entry of the {@link FieldCatalog} if only {@link #openVersions} has all.
   */
  RangeCursor openFields(NodeId node) {
    return openParts(node.placementKey(), current -> current.openFieldCursors(node));
  }

  /** Returns a cursor on all versions of a field, for targets that begin with its prefix. */
  RangeCursor openVersions(Cell cell) {
    return openParts(cell.node().placementKey(), current -> current.openVersionCursors(cell));
  }

  private RangeCursor openSegments(long placementKey, int fingerprint) {
    return openParts(
        placementKey,
        current -> cache.segments.openCursors(placementKey, current.head.segments, fingerprint));
  }

  private RangeCursor openParts(
      long placementKey, Function<PartitionIndex, List<RangeCursor>> opener) {
    boolean[] isReopened = {false};
    return IndexCursor.open(
        () -> {
          if (isReopened[0]) {
            // The batch that deleted the segment also drops the head.
            cache.batches.awaitStartedBatch();
          }
          isReopened[0] = true;
          return opener.apply(getPartition(placementKey));
        });
  }

  /**
   * As {@link #openIndex}, for a caller that visits many nodes of the partition, and needs no edge
   * that was removed up to {@code oldestTimestamp}.
   */
  RangeCursor openIndexForTraversal(long placementKey, int fingerprint, long oldestTimestamp) {
    beginTraversal(placementKey);
    return openIndex(placementKey, fingerprint, oldestTimestamp);
  }

  /** Returns a cursor that has at least the references to {@code target} after {@code since}. */
  RangeCursor openReferences(NodeId target, long since) {
    long placementKey = target.placementKey();
    SortedEntries unindexed = readUnindexedReferences(placementKey, since);
    RangeCursor indexed = openIndex(placementKey, Fingerprints.ofEdges(target));
    return unindexed.getByteCount() == 0
        ? indexed
        : IndexCursor.merge(List.of(indexed, unindexed.openCursor()));
  }

  /** Until a head of release 0.4.0 is verified, the records have the references that it lacks. */
  private SortedEntries readUnindexedReferences(long placementKey, long since) {
    long verifiedThrough = getPartition(placementKey).head.verifiedThrough;
    if (Math.max(since, verifiedThrough) == NodeHistory.LATEST) {
      return SortedEntries.EMPTY;
    }

    UnindexedReferences known = unindexedReferencesByKey.get(placementKey);
    if (known == null || known.since > since) {
      cache.dirtyPartitions.markDue(placementKey);
      List<SortedEntries.Entry> entries = new ArrayList<>(0);
      try (var cursor =
          new RecordCursor(cache.store, placementKey, Math.max(since, verifiedThrough))) {
        for (EncodedWrite record; (record = cursor.takeRecord()) != null; ) {
          entries.addAll(
              IndexDeriver.findUnindexedReferences(
                  record, fingerprint -> openSegments(placementKey, fingerprint)));
        }
      }
      known = new UnindexedReferences(since, SortedEntries.EMPTY.addAll(entries));
      unindexedReferencesByKey.put(placementKey, known);
    }
    return known.entries;
  }

  void beginTraversal(long placementKey) {
    traversedPartition = placementKey;
  }

  /**
   * As {@link #openIndex}, for the insert, the headers and the fields of one block. Those of a
   * recent block derive from its own record and the later ones, which spares reading the tail.
   * Returns null for any other block.
   */
  private @Nullable RangeCursor openRecentBlock(NodeId node) {
    NodeId firstId = TreeKeys.getFirstIdOfBlock(node);
    PartitionIndex current = getPartition(node.placementKey());
    EncodedWrite insert = current.hasDerivedTail() ? null : findRecentInsert(current, firstId);
    if (insert != null) {
      List<EncodedWrite> records = List.of(insert);
      if (current.mayContain(Fingerprints.ofModifiedBlock(firstId))) {
        List<ChangeLog.Position> positions =
            current.queryRecords(
                recent -> recent.listAllFrom(insert.getTimestamp(), ChangeLog.MAX_GET_COUNT));
        records = positions == null ? null : current.loadRecords(positions);
      }
      if (records != null) {
        return IndexDeriver.extendTail(
                SortedEntries.EMPTY, records, _ -> SortedEntries.EMPTY.openCursor())
            .openCursor();
      }
    }
    return null;
  }

  private @Nullable EncodedWrite findRecentInsert(PartitionIndex current, NodeId firstId) {
    for (ChangeLog.Position position :
        current.queryRecords(recent -> recent.listOfGroup(firstId.group()))) {
      EncodedWrite record = loadRecord(firstId.placementKey(), position);
      if (record != null && record.findBlock(firstId) != null) {
        return record;
      }
    }
    return null;
  }

  /** Returns null if the record has been pruned. */
  @Nullable EncodedWrite loadRecord(long placementKey, ChangeLog.Position position) {
    if (lastRecord == null
        || lastRecord.getPlacementKey() != placementKey
        || !lastRecord.getPosition().equals(position)) {
      lastRecord = ChangeLog.loadRecord(cache.store, placementKey, position);
    }
    return lastRecord;
  }

  /** Returns whether a transaction has already inserted the block of {@code node}. */
  boolean hasBlock(NodeId node) {
    int fingerprint = Fingerprints.ofBlock(node);
    if (!getPartition(node.placementKey()).mayContain(fingerprint)) {
      return false;
    }
    byte[] key = TreeKeys.createBlockKey(node);
    RangeCursor recent = openRecentBlock(node);
    RangeCursor cursor =
        recent != null
            ? recent
            : openStructure(node.placementKey(), fingerprint, NodeHistory.LATEST);
    cursor.seek(key);
    return cursor.isWithin(key);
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
      PartitionIndex current = getPartition(firstId.placementKey());
      Block cached = current.partition.findBlock(firstId);
      block = cached != null ? cached : loadBlock(current, firstId);
      if (cached == null || cached.hasHeaders()) {
        decodedBlocks.addBlock(block);
      }
    }
    lastBlock = block;
    return block;
  }

  private Block loadBlock(PartitionIndex current, NodeId firstId) {
    if (!current.mayContain(Fingerprints.ofBlock(firstId))) {
      return Block.createEmpty(firstId);
    }
    long placementKey = firstId.placementKey();
    long readBatchNumber = current.partition.getLastBatchNumber();
    boolean isTraversed = traversedPartition != null && traversedPartition == placementKey;
    RangeCursor whole = isTraversed ? null : openRecentBlock(firstId);
    if (whole == null && !current.head.hasFieldCatalog()) {
      // Among few segments, one seek finds the block and its fields.
      whole = openIndex(placementKey, Fingerprints.ofBlock(firstId));
    }
    RangeCursor structure =
        whole != null
            ? whole
            : openStructure(placementKey, Fingerprints.ofBlock(firstId), NodeHistory.LATEST);
    Block block = Block.read(structure, firstId, position -> loadInsert(firstId, position));
    boolean isLarge = current.head.getIndexBytes() > 2L * cache.caches.limits.tailBytes();
    if (!block.isEmpty() && (!isTraversed || isLarge)) {
      FieldLoader fields =
          new FieldLoader(whole != null ? whole : openFields(firstId), this::openVersions);
      boolean hasAllFields = fields.loadBlock(firstId);
      current.partition.addRows(
          readBatchNumber, rows -> rows.addBlock(block, fields.getFields(), hasAllFields));
    }
    return block;
  }

  private Block loadInsert(NodeId firstId, ChangeLog.Position position) {
    EncodedWrite record = loadRecord(firstId.placementKey(), position);
    EncodedBlockWrite block = record == null ? null : record.findBlock(firstId);
    if (block == null) {
      throw Futures.createUnavailable(
          "the record of node " + firstId + " is deleted, as after a split of its shard");
    }
    return block.toBlock();
  }

  /** See {@link TreeReader#forEachVersion}. */
  void forEachVersion(
      Cell cell, long timestamp, int limit, long base, Consumer<ByteString> action) {
    PartitionIndex current = getPartition(cell.node().placementKey());
    Partition partition = current.partition;
    // Some of the earlier versions can remain in the rows and in older segments.
    long oldestTimestamp = Math.max(base, current.head.prunedThrough);
    List<ByteString> versions = partition.findVersions(cell, timestamp, limit, oldestTimestamp);
    if (versions != null) {
      versions.forEach(action);
      return;
    }
    if (!current.mayContainFields(cell.node())) {
      return;
    }
    boolean lacksNewest = partition.findVersions(cell, NodeHistory.LATEST, 1, 0) == null;
    if (lacksNewest) {
      // It caches the block, which the field's rows need.
      getBlock(cell.node());
    }
    long readBatchNumber = partition.getLastBatchNumber();
    RangeCursor recent = openRecentBlock(cell.node());
    RangeCursor cursor = recent != null ? recent : openVersions(cell);
    if (lacksNewest) {
      Rows.Versions newest = FieldLoader.loadField(cursor, cell);
      partition.addRows(readBatchNumber, rows -> rows.addVersions(newest));
      if (newest.versions().isEmpty() || (limit == 1 && timestamp == NodeHistory.LATEST)) {
        newest.versions().stream().limit(1).forEach(action);
        return;
      }
    }
    byte[] prefix = TreeKeys.createVersionsPrefix(cell);
    int versionCount = 0;
    for (cursor.seek(TreeKeys.getVersionBound(prefix, timestamp));
        cursor.isWithin(prefix);
        cursor.next()) {
      action.accept(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
      if (++versionCount == limit || TreeKeys.getTimestamp(cursor.getKey()) <= oldestTimestamp) {
        break;
      }
    }
  }

  /** Returns the child that has a name, if it is cached. */
  @Nullable Edge findHolder(Cell slot) {
    return getPartition(slot.node().placementKey()).partition.findHolder(slot);
  }

  /** Offers the child that has a name, as this reader has read it. */
  void addHolder(Cell slot, Edge holder) {
    getPartition(slot.node().placementKey())
        .partition
        .addRows(batchNumber, rows -> rows.addHolder(slot, holder));
  }

  @Override
  public void close() {
    tailReservations.forEach(TailMemory::removeReader);
    tailReservations.clear();
    index = null;
    if (storeCursor != null) {
      storeCursor.close();
      storeCursor = null;
    }
  }
}
