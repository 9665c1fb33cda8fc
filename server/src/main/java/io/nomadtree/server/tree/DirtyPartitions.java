package io.nomadtree.server.tree;

import static io.nomadtree.server.tree.DirtyMarkers.NO_MARKER;
import static io.nomadtree.server.tree.LongRowMap.NONE;

import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions whose stored head lacks some of their records. Each has a marker key, so every
 * other partition loads with one get. The heap has a row for each marker, up to a limit. While the
 * markers exceed it, a load without a row also gets the marker, and the rows that become free take
 * up the remaining markers. On a leader, this also queues the partitions that are due for a {@link
 * PartitionCompactor}. Thread-safe.
 */
public final class DirtyPartitions {
  private static final int MAX_EVICTED_COUNT = 4096;

  private static final int MIN_ROW_LIMIT = 16;

  /** The limits follow the node's number of replicas after this many new rows. */
  private static final int LIMIT_UPDATE_INTERVAL = 1024;

  /** Bounds the delay of the shard's scheduler by a scan of the markers. */
  private static final int MAX_SCAN_STEP_COUNT = 4096;

  /** A seek is cheaper than more gets. */
  private static final int MAX_LISTED_RECORD_COUNT = 8;

  private static final long[] NO_RECORDS = {};

  /** A column of {@link #states}, as are the next ones. */
  private static final int LAST_BATCH_NUMBER = 0;

  /** Since when it waits for a head: the timestamp of its first record, or of the last attempt. */
  private static final int TIMESTAMP = 1;

  /** 1, except between the start and the end of the batch that deletes the marker. */
  private static final int HAS_MARKER = 2;

  /** How many timestamps follow, or {@link #UNKNOWN_COUNT}. */
  private static final int RECORD_COUNT = 3;

  /** The first of the timestamps of at least the records that the head lacks. */
  private static final int RECORD_TIMESTAMPS = 4;

  private static final int UNKNOWN_COUNT = -1;

  /**
   * A partition to compact.
   *
   * @param evicted spares the compactor a load
   * @param continuesPruning whether a step of pruning has left work
   */
  record Task(long placementKey, @Nullable Partition evicted, boolean continuesPruning) {}

  /** An evicted partition can change its size, so the queue keeps the one that it has counted. */
  private record QueuedTask(Task task, int heapBytes) {}

  /** By placement key, roughly in the order of their timestamps. */
  private final LongRowMap states = new LongRowMap(RECORD_TIMESTAMPS + MAX_LISTED_RECORD_COUNT);

  private final SequencedMap<Long, QueuedTask> dueTasks = new LinkedHashMap<>();
  private final KeyValueStore store;
  private final TreeCaches caches;
  private DirtyMarkers markers;
  private long maxRowCount;
  private long maxEvictedBytes;
  private long evictedBytes;
  private @Nullable Runnable listener;
  private long additionCount;

  /** {@link #load} must follow. */
  DirtyPartitions(KeyValueStore store, TreeCaches caches) {
    this.store = store;
    this.caches = caches;
    markers = new DirtyMarkers(store, 0, 0);
  }

  /**
   * Replaces the content with the markers in the store, which has {@code batchNumber}. They count
   * as dirty since {@code timestamp}.
   */
  synchronized void load(long batchNumber, long timestamp) {
    states.clear();
    clearTasks();
    markers = new DirtyMarkers(store, batchNumber, timestamp);
    updateLimits();
    cacheMarkers(Integer.MAX_VALUE);
    notifyListener();
  }

  /** Call it after a batch that can have freed rows has been written. */
  synchronized void cacheMoreMarkers() {
    if (markers.mayHaveUncached()) {
      updateLimits();
      cacheMarkers(MAX_SCAN_STEP_COUNT);
    }
  }

  private void cacheMarkers(int maxStepCount) {
    int[] stepCount = {0};
    markers.continueScan(
        (placementKey, lastBatchNumber, dirtySince) -> {
          if (stepCount[0]++ == maxStepCount) {
            return false;
          }
          if (states.findRow(placementKey) != NONE) {
            return true;
          }
          int row = tryAddRow(placementKey, dirtySince);
          if (row != NONE) {
            states.setValue(row, LAST_BATCH_NUMBER, lastBatchNumber);
            states.setValue(row, HAS_MARKER, 1);
          }
          return row != NONE;
        });
  }

  private void updateLimits() {
    maxRowCount = Math.max(MIN_ROW_LIMIT, caches.getDirtyRowBytesPerTree() / states.getRowBytes());
    maxEvictedBytes = caches.getEvictedBytesPerTree();
  }

  /** Returns {@link LongRowMap#NONE} at the limit. */
  private int tryAddRow(long placementKey, long dirtySince) {
    if (states.size() >= maxRowCount) {
      return NONE;
    }
    if (states.isEmpty()) {
      notifyListener();
    }
    if (states.size() % LIMIT_UPDATE_INTERVAL == 0) {
      updateLimits();
    }
    int row = states.addRow(placementKey);
    states.setValue(row, TIMESTAMP, dirtySince);
    states.setValue(row, RECORD_COUNT, markers.mayHaveUncached() ? UNKNOWN_COUNT : 0);
    return row;
  }

  /**
   * Tasks are queued only while there is a {@code listener}. It runs, on any thread, when the first
   * partition becomes dirty or due.
   */
  public synchronized void setListener(@Nullable Runnable listener) {
    this.listener = listener;
    clearTasks();
  }

  private void clearTasks() {
    dueTasks.clear();
    evictedBytes = 0;
  }

  synchronized long estimateHeapBytes() {
    return (long) states.size() * states.getRowBytes() + evictedBytes;
  }

  /** Returns how many records have been written so far. */
  public synchronized long getAdditionCount() {
    return additionCount;
  }

  public synchronized boolean isEmpty() {
    return states.isEmpty();
  }

  /** Returns whether a task is queued, or a partition has been dirty since {@code timestamp}. */
  public synchronized boolean hasTask(long timestamp) {
    return !dueTasks.isEmpty()
        || (!states.isEmpty() && states.getValue(states.getFirstRow(), TIMESTAMP) <= timestamp);
  }

  /** Returns null unless {@link #hasTask}. The partition then counts as dirty since {@code now}. */
  synchronized @Nullable Task takeTask(long timestamp, long now) {
    if (!hasTask(timestamp)) {
      return null;
    }
    Task task =
        dueTasks.isEmpty()
            ? new Task(states.getKey(states.getFirstRow()), null, false)
            : pollTask();
    int row = states.findRow(task.placementKey);
    if (row != NONE) {
      states.setValue(row, TIMESTAMP, Math.max(now, timestamp + 1));
      states.moveToEnd(row);
    }
    boolean isEvictedCurrent =
        task.evicted != null
            && row != NONE
            && states.getValue(row, LAST_BATCH_NUMBER) <= task.evicted.getLastBatchNumber();
    return isEvictedCurrent ? task : new Task(task.placementKey, null, task.continuesPruning);
  }

  private Task pollTask() {
    QueuedTask first = dueTasks.pollFirstEntry().getValue();
    evictedBytes -= first.heapBytes;
    return first.task;
  }

  boolean contains(long placementKey) {
    long[] records = listRecords(placementKey);
    return records == null || records.length > 0;
  }

  /**
   * Returns the timestamps of at least the records that the stored head lacks, or null if they are
   * unknown. Each is the only record of its commit, and can be in a batch that has only started.
   */
  long @Nullable [] listRecords(long placementKey) {
    DirtyMarkers uncached;
    synchronized (this) {
      int row = states.findRow(placementKey);
      if (row != NONE || !markers.mayHaveUncached()) {
        return listCachedRecords(row);
      }
      uncached = markers;
    }
    return uncached.findLastBatchNumber(placementKey) == NO_MARKER ? NO_RECORDS : null;
  }

  private long @Nullable [] listCachedRecords(int row) {
    if (row == NONE) {
      return NO_RECORDS;
    }
    int count = (int) states.getValue(row, RECORD_COUNT);
    if (count == UNKNOWN_COUNT) {
      return null;
    }
    long[] timestamps = new long[count];
    Arrays.setAll(timestamps, index -> states.getValue(row, RECORD_TIMESTAMPS + index));
    return timestamps;
  }

  synchronized void addRecord(EncodedWrite record, long batchNumber, WriteBatch batch) {
    int row = markDirty(record.getPlacementKey(), record.getTimestamp(), batchNumber, batch);
    if (row == NONE) {
      return;
    }
    int count = (int) states.getValue(row, RECORD_COUNT);
    boolean isListed =
        count != UNKNOWN_COUNT && count < MAX_LISTED_RECORD_COUNT && record.getPartIndex() == 0;
    if (isListed) {
      states.setValue(row, RECORD_TIMESTAMPS + count, record.getTimestamp());
    }
    states.setValue(row, RECORD_COUNT, isListed ? count + 1 : UNKNOWN_COUNT);
  }

  /** Takes note that the head can lack any of the partition's records. */
  synchronized void add(long placementKey, long batchNumber, WriteBatch batch) {
    int row = markDirty(placementKey, 0, batchNumber, batch);
    if (row != NONE) {
      states.setValue(row, RECORD_COUNT, UNKNOWN_COUNT);
    }
  }

  /** Returns the partition's row, or {@link LongRowMap#NONE} if its marker is uncached. */
  private int markDirty(long placementKey, long timestamp, long batchNumber, WriteBatch batch) {
    additionCount++;
    int row = states.findRow(placementKey);
    if (row == NONE) {
      row = tryAddRow(placementKey, timestamp);
    }
    if (row == NONE) {
      markers.putUncached(placementKey, timestamp, batchNumber, batch);
      return NONE;
    }
    states.setValue(row, LAST_BATCH_NUMBER, batchNumber);
    if (!hasMarker(row)) {
      states.setValue(row, HAS_MARKER, 1);
      markers.putCached(placementKey, batch);
    }
    return row;
  }

  private boolean hasMarker(int row) {
    return states.getValue(row, HAS_MARKER) != 0;
  }

  /**
   * Takes note that {@code batch} stores a head with the records up to {@code headBatchNumber}, and
   * returns whether those are all.
   */
  synchronized boolean recordHead(long placementKey, long headBatchNumber, WriteBatch batch) {
    int row = states.findRow(placementKey);
    long lastBatchNumber = findLastBatchNumber(placementKey, row);
    if (lastBatchNumber == NO_MARKER) {
      return true;
    }
    if (lastBatchNumber > headBatchNumber) {
      return false;
    }
    batch.delete(TreeKeys.createDirtyMarkerKey(placementKey));
    if (row != NONE) {
      states.setValue(row, HAS_MARKER, 0);
      // A load that found the partition clean before that would read the previous head.
      batch.onWritten(() -> removeIfClean(placementKey));
    }
    return true;
  }

  private long findLastBatchNumber(long placementKey, int row) {
    if (row != NONE) {
      return hasMarker(row) ? states.getValue(row, LAST_BATCH_NUMBER) : NO_MARKER;
    }
    return markers.mayHaveUncached() ? markers.findLastBatchNumber(placementKey) : NO_MARKER;
  }

  private synchronized void removeIfClean(long placementKey) {
    int row = states.findRow(placementKey);
    if (row != NONE && !hasMarker(row)) {
      states.removeRow(row);
    }
  }

  /** Forgets the partitions whose markers were deleted with a range of keys. */
  synchronized void removeRange(byte[] firstKey, byte[] endKey) {
    for (int row = states.getFirstRow(), next; row != NONE; row = next) {
      next = states.getNextRow(row);
      byte[] key = TreeKeys.createDirtyMarkerKey(states.getKey(row));
      if (Arrays.compareUnsigned(key, firstKey) >= 0 && Arrays.compareUnsigned(key, endKey) < 0) {
        states.removeRow(row);
      }
    }
  }

  synchronized void markDue(long placementKey) {
    addTask(new Task(placementKey, null, false));
  }

  /**
   * Asks for the head of {@code partition} to be stored, if it is dirty. A head costs more than a
   * few gets, so one that lacks few records is stored only for new rows, and only without a
   * backlog. The queue keeps {@code partition} in the heap, so a full one leaves it dirty.
   */
  synchronized void recordEviction(Partition partition) {
    long[] records = listCachedRecords(states.findRow(partition.getPlacementKey()));
    boolean isWorthwhile =
        records == null
            || records.length >= MAX_LISTED_RECORD_COUNT / 2
            || (records.length > 0
                && partition.hasLoadedRows()
                && dueTasks.size() < MAX_EVICTED_COUNT / 16);
    if (isWorthwhile && dueTasks.size() < MAX_EVICTED_COUNT && evictedBytes < maxEvictedBytes) {
      addTask(new Task(partition.getPlacementKey(), partition, false));
    }
  }

  synchronized void addTask(Task task) {
    if (listener != null) {
      if (dueTasks.isEmpty()) {
        notifyListener();
      }
      QueuedTask previous = dueTasks.get(task.placementKey);
      if (previous == null || !previous.task.continuesPruning) {
        int heapBytes = task.evicted == null ? 0 : task.evicted.estimateHeapBytes();
        evictedBytes += heapBytes - (previous == null ? 0 : previous.heapBytes);
        dueTasks.put(task.placementKey, new QueuedTask(task, heapBytes));
      }
    }
  }

  private void notifyListener() {
    if (listener != null) {
      listener.run();
    }
  }
}
