package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.Checkpoint;
import io.nomadtree.server.storage.SortedEntries;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about a partition whose records are its only stored form: the rows that are
 * in use, what the records have never written, and where the latest ones are. A {@link Checkpoint}
 * stores this, so that a load reads only the records that follow it. Thread-safe.
 */
final class PartitionLog extends Rows {
  private static final int SPARE_ROW_BYTES = 1 << 10;
  private static final int FIXED_HEAP_BYTES = 160;
  private static final int MAX_ROW_BYTES_PER_RECORD_BYTE = 4;

  /** A block in a larger transaction is found faster in the derived index. */
  private static final int MAX_SEARCHED_PART_COUNT = 2;

  private final long placementKey;
  private final LogLimits limits;
  private final Fingerprints fingerprints;
  private final RecentRecords recentRecords;

  /** The key of the derived index in its cache. */
  private volatile Object indexKey = new Object();

  /** It had all writes up to this batch when it was loaded. */
  private long loadedBatchNumber;

  private long checkpointedThrough;
  private long logBytes;

  // What a load would read after the checkpoint.
  private int tailRecordCount;
  private long tailBytes;
  private boolean hasCostlyRows;

  PartitionLog(long placementKey, Checkpoint checkpoint, LogLimits limits) {
    super(
        checkpoint.getRows().isEmpty()
            ? RowTable.EMPTY
            : RowTable.parse(checkpoint.getRows(), checkpoint.getRowKeyCount(), SPARE_ROW_BYTES),
        SPARE_ROW_BYTES);
    this.placementKey = placementKey;
    this.limits = limits;
    fingerprints = new Fingerprints(checkpoint.getFingerprints());
    recentRecords = new RecentRecords(checkpoint.getRecentRecords(), checkpoint.getRecentBound());
    checkpointedThrough = checkpoint.getThrough();
    logBytes = checkpoint.getLogBytes();
  }

  long getPlacementKey() {
    return placementKey;
  }

  Object getIndexKey() {
    return indexKey;
  }

  long getLoadedBatchNumber() {
    return loadedBatchNumber;
  }

  /** Call it before the log is shared. */
  void setLoadedBatchNumber(long batchNumber) {
    loadedBatchNumber = batchNumber;
  }

  @Override
  int estimateHeapBytes() {
    return FIXED_HEAP_BYTES
        + super.estimateHeapBytes()
        + fingerprints.getHeapBytes()
        + recentRecords.getHeapBytes();
  }

  boolean mayHaveBlock(NodeId node) {
    return fingerprints.contains(Fingerprints.ofBlock(node));
  }

  /** Returns false if the block of {@code node} has neither header nor field versions. */
  boolean mayHaveModified(NodeId node) {
    return fingerprints.contains(Fingerprints.ofModifiedBlock(node));
  }

  /** Returns false if no edge with the name was written. An edge within a block is not. */
  boolean mayHaveName(Cell slot) {
    return slot.name().isEmpty() || fingerprints.contains(Fingerprints.ofName(slot));
  }

  /** Runs {@code query} on the latest records. */
  synchronized <T extends @Nullable Object> T queryRecords(Function<RecentRecords, T> query) {
    return query.apply(recentRecords);
  }

  /**
   * Returns the recent record that inserted a block, or null if none is found.
   *
   * @param records returns null for a record that the store lacks
   */
  @Nullable EncodedWrite findInsert(
      NodeId firstId, Function<ChangeLog.Position, @Nullable EncodedWrite> records) {
    List<ChangeLog.Position> parts = queryRecords(recent -> recent.listOfGroup(firstId.group()));
    for (int i = 0; i < Math.min(parts.size(), MAX_SEARCHED_PART_COUNT); i++) {
      EncodedWrite record = records.apply(parts.get(i));
      if (record != null && record.findBlock(firstId) != null) {
        return record;
      }
    }
    return null;
  }

  /** Takes note of an entry of a pack, in a load without a checkpoint. */
  synchronized void addPackedEntry(SortedEntries.Entry entry) {
    byte[] key = entry.key();
    NodeId firstId = TreeKeys.getFirstId(key);
    Cell slot = TreeKeys.findSlot(key);
    if (slot != null) {
      fingerprints.add(Fingerprints.ofName(slot));
    } else if (TreeKeys.isBlockKey(key)) {
      fingerprints.add(Fingerprints.ofBlock(firstId));
    } else if (TreeKeys.isHeaderKey(key) || TreeKeys.isFieldKey(key)) {
      fingerprints.add(Fingerprints.ofBlock(firstId));
      fingerprints.add(Fingerprints.ofModifiedBlock(firstId));
    }
    logBytes += entry.getByteCount();
    tailBytes += entry.getByteCount();
  }

  /**
   * Applies all of {@code record} but the rows of its headers, which {@code headerSink} gets.
   *
   * @return whether the log {@link #needsIndex} or {@link #needsCheckpoint}
   */
  synchronized boolean apply(
      EncodedWrite record, long batchNumber, BiConsumer<NodeId, ByteString> headerSink) {
    lastBatchNumber = batchNumber;
    int previousHeapBytes = fingerprints.getHeapBytes() + recentRecords.getHeapBytes();
    recentRecords.add(record);
    // A block can follow the writes to its nodes.
    record.forEachBlock(block -> fingerprints.add(Fingerprints.ofBlock(block.getFirstId())));
    record.forEachModification(
        field -> {
          recordModification(field.getCell().node());
          applyField(field);
        },
        (node, header) -> {
          recordModification(node);
          headerSink.accept(node, header);
        },
        slot -> {
          fingerprints.add(Fingerprints.ofName(slot));
          applyName(slot);
        });
    logBytes += record.getSerialized().size();
    tailBytes += record.getSerialized().size();
    tailRecordCount++;
    if (fingerprints.getHeapBytes() + recentRecords.getHeapBytes() != previousHeapBytes) {
      updateWeight();
    }
    return needsIndex() || needsCheckpoint();
  }

  private void recordModification(NodeId node) {
    if (fingerprints.add(Fingerprints.ofModifiedBlock(node)) && !mayHaveBlock(node)) {
      // An ensured node, which the next transactions will probably use.
      addBlock(Block.createEmpty(TreeKeys.getFirstIdOfBlock(node)), List.of(), true);
    }
    fingerprints.add(Fingerprints.ofBlock(node));
  }

  /** Reports that rows were added from the derived index, which a load should not repeat. */
  synchronized void recordCostlyRows() {
    hasCostlyRows = logBytes >= limits.getCheckpointBytes();
  }

  synchronized void recordPacking(long addedBytes) {
    logBytes = Math.max(0, logBytes + addedBytes);
    indexKey = new Object();
  }

  synchronized boolean needsIndex() {
    return logBytes > limits.maxLogBytes();
  }

  synchronized boolean needsCheckpoint() {
    return hasLongTail() || (hasCostlyRows && getRowBytes() <= limits.getCheckpointBytes());
  }

  /** Many rows make checkpoints rarer, so that their size stays in proportion to the records. */
  private boolean hasLongTail() {
    return (tailRecordCount >= limits.getCheckpointRecordCount()
            || tailBytes >= limits.getCheckpointBytes())
        && tailBytes >= getRowBytes() / MAX_ROW_BYTES_PER_RECORD_BYTE;
  }

  /**
   * Returns a serialized {@link Checkpoint}. No entry may be partly applied.
   *
   * @param through this log has all records that the partition will ever have up to it
   */
  synchronized ByteString createCheckpoint(long through, long horizon) {
    checkpointedThrough = Math.max(checkpointedThrough, Math.max(through, horizon));
    recentRecords.trim(checkpointedThrough, limits.getRecentRecordCount());
    if (hasLongTail() && getRowBytes() > limits.getIdleRowBytes()) {
      dropUnusedRows();
    }
    tailRecordCount = 0;
    tailBytes = 0;
    hasCostlyRows = false;
    RowTable rows = copyRows(horizon);
    return Checkpoint.newBuilder()
        .setThrough(checkpointedThrough)
        .setLogBytes(logBytes)
        .setRows(rows.serialize())
        .setRowKeyCount(rows.getKeyCount())
        .setFingerprints(fingerprints.serialize())
        .setRecentRecords(recentRecords.serialize())
        .setRecentBound(recentRecords.getBound())
        .build()
        .toByteString();
  }
}
