package io.nomadtree.server.tree;

import io.nomadtree.server.proto.PartitionHead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a leader keeps in the heap about one partition: its head, and the rows that validation uses.
 * It gets each record after the store has it, until it is evicted. A change of the segments drops
 * the head, which the next reader loads again, and keeps the rows. Thread-safe.
 */
final class Partition extends Rows {
  /** A stored head, and the last batch whose records it includes. */
  record Snapshot(PartitionHead.Builder head, long batchNumber) {}

  /** Held during a load, so that the thread that applies records never waits for a disk. */
  final Object loadLock = new Object();

  /** The cache of a reopened tree replaces that of its predecessor. */
  final int treeId;

  private final long placementKey;
  private final TreeLimits limits;
  private volatile @Nullable LoadedHead head;
  private volatile long lastBatchNumber;
  private volatile boolean isEvicted;
  private volatile boolean hasLoadedRows;

  /** Until then only the loading thread uses the rows. */
  private boolean hasRows;

  /** The records that have arrived during a load. Null if none runs, or if it has become void. */
  private @Nullable List<EncodedWrite> pendingRecords;

  Partition(int treeId, long placementKey, TreeLimits limits) {
    super(limits.maxRowBytes());
    this.treeId = treeId;
    this.placementKey = placementKey;
    this.limits = limits;
  }

  long getPlacementKey() {
    return placementKey;
  }

  /** Returns null if it has to be loaded. */
  @Nullable LoadedHead getHead() {
    return head;
  }

  /** Returns a batch up to which it has all records. It changes with each later one. */
  long getLastBatchNumber() {
    return lastBatchNumber;
  }

  boolean isEvicted() {
    return isEvicted;
  }

  /** Returns whether a reader has added rows from the index, which no record brings back. */
  boolean hasLoadedRows() {
    return hasLoadedRows;
  }

  void markEvicted() {
    isEvicted = true;
  }

  @Override
  int estimateHeapBytes() {
    LoadedHead current = head;
    return super.estimateHeapBytes() + (current == null ? 0 : current.estimateHeapBytes());
  }

  /** Starts to collect the records after {@code batchNumber}. Returns whether it needs rows too. */
  synchronized boolean startLoad(long batchNumber) {
    lastBatchNumber = Math.max(lastBatchNumber, batchNumber);
    pendingRecords = new ArrayList<>(0);
    return !hasRows;
  }

  /** Publishes {@code loaded}, or returns false if the segments have changed during the load. */
  synchronized boolean finishLoad(LoadedHead loaded) {
    List<EncodedWrite> records = pendingRecords;
    if (records == null) {
      return false;
    }
    pendingRecords = null;
    if (!records.isEmpty()) {
      Set<ChangeLog.Position> listed =
          new HashSet<>(loaded.recentRecords.listAbove(loaded.getThrough()));
      records.removeIf(
          record ->
              record.getTimestamp() <= loaded.getThrough()
                  || listed.contains(record.getPosition()));
      addRecords(loaded, records, !hasRows);
    }
    hasRows = true;
    head = loaded;
    return true;
  }

  /** Call it after a batch has changed the segments, and after a load has failed. */
  synchronized void dropHead() {
    head = null;
    pendingRecords = null;
  }

  /** Applies all of a batch's records for this partition, and returns whether a fold is due. */
  synchronized boolean applyRecords(List<EncodedWrite> records, long batchNumber) {
    lastBatchNumber = batchNumber;
    if (pendingRecords != null) {
      pendingRecords.addAll(records);
    }
    LoadedHead current = head;
    int previousBytes = current == null ? 0 : current.estimateHeapBytes();
    addRecords(current, records, hasRows);
    if (current != null && current.estimateHeapBytes() != previousBytes) {
      updateWeight();
    }
    return current != null && current.isFoldDue(limits);
  }

  /** Needs the monitor, except in the thread that loads the first rows. */
  void addRecords(@Nullable LoadedHead target, List<EncodedWrite> records, boolean updatesRows) {
    boolean mayCreateTop = false;
    for (EncodedWrite record : records) {
      if (updatesRows) {
        addEnsuredBlocks(target, record);
        record.forEachField(this::applyField);
        record.forEachEdge(edge -> applyName(edge.getSlot()));
      }
      if (target != null) {
        mayCreateTop |= target.segments.isEmpty() && target.fingerprints.isEmpty();
        target.addRecord(record);
      }
    }
    if (updatesRows) {
      // The creator of a node locks none of its fields, so a reader must see them before the node.
      records.forEach(record -> record.forEachHeader(this::applyHeader));
      if (target != null && mayCreateTop) {
        addFirstBlock(target, records.getFirst());
      }
    }
  }

  /** The next transactions will probably use a newly ensured node. */
  private void addEnsuredBlocks(@Nullable LoadedHead target, EncodedWrite record) {
    if (target != null) {
      record.forEachHeader(
          (node, _) -> {
            if (node.isEnsured() && !target.mayContainWithoutRead(Fingerprints.ofBlock(node))) {
              addBlock(Block.createEmpty(TreeKeys.getFirstIdOfBlock(node)), List.of(), true);
            }
          });
    }
  }

  /** Nearly every later transaction reads the top node of the partition. */
  private void addFirstBlock(LoadedHead target, EncodedWrite record) {
    record.forEachBlock(
        block -> {
          if (getRowBytes() < limits.getIdleRowBytes()
              && !target.fingerprints.contains(Fingerprints.ofModifiedBlock(block.getFirstId()))) {
            addBlock(block.toBlock(), List.of(), true);
          }
        });
  }

  /** Runs {@code addition} on the rows, unless a record has arrived after {@code batchNumber}. */
  synchronized void addRows(long batchNumber, Consumer<Rows> addition) {
    if (lastBatchNumber <= batchNumber) {
      addition.accept(this);
      hasLoadedRows = true;
    }
  }

  /** Runs {@code query} on the latest records of {@code loaded}, between two batches. */
  synchronized <T extends @Nullable Object> T queryRecords(
      LoadedHead loaded, Function<RecentRecords, T> query) {
    return query.apply(loaded.recentRecords);
  }

  /** Returns null if the head has to be loaded. See {@link LoadedHead#serialize}. */
  synchronized @Nullable Snapshot createSnapshot(long finalThrough, long horizon) {
    LoadedHead current = head;
    if (current == null) {
      return null;
    }
    PartitionHead.Builder stored = current.serialize(finalThrough, limits);
    // The rows of a large partition are a cache of many readers, and stay in the heap only.
    if (getRowBytes() > limits.getIdleRowBytes() && getRowBytes() <= limits.tailBytes()) {
      dropUnusedRows();
    }
    if (getRowBytes() <= limits.getHeadRowBytes()) {
      RowTable rows = copyRows(horizon);
      stored.getSummaryBuilder().setRows(rows.serialize()).setRowKeyCount(rows.getKeyCount());
    }
    return new Snapshot(stored, lastBatchNumber);
  }
}
