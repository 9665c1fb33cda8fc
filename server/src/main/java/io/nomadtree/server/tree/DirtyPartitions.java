package io.nomadtree.server.tree;

import static io.nomadtree.server.tree.LongRowMap.NONE;

import com.google.protobuf.ByteString;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions whose stored head lacks some of their records. Each has a marker key, so every
 * other partition loads with one get. On a leader, this also queues the partitions that are due for
 * a {@link PartitionCompactor}. Thread-safe.
 */
public final class DirtyPartitions {
  private static final int MAX_EVICTED_COUNT = 4096;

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

  /** By placement key, roughly in the order of their timestamps. */
  private final LongRowMap states = new LongRowMap(RECORD_TIMESTAMPS + MAX_LISTED_RECORD_COUNT);

  private final SequencedMap<Long, Task> dueTasks = new LinkedHashMap<>();
  private @Nullable Runnable listener;
  private long additionCount;

  /**
   * Replaces the content with the markers in {@code store}, which has {@code batchNumber}. They
   * count as dirty since {@code timestamp}.
   */
  synchronized void load(KeyValueStore store, long batchNumber, long timestamp) {
    states.clear();
    dueTasks.clear();
    byte[] prefix = KeySpace.DIRTY_MARKERS.getPrefix();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        int row = states.addRow(TreeKeys.getPlacementKey(cursor.getKey()));
        states.setValue(row, LAST_BATCH_NUMBER, batchNumber);
        states.setValue(row, TIMESTAMP, timestamp);
        states.setValue(row, HAS_MARKER, 1);
        states.setValue(row, RECORD_COUNT, UNKNOWN_COUNT);
      }
    }
    notifyListener();
  }

  /**
   * Tasks are queued only while there is a {@code listener}. It runs, on any thread, when the first
   * partition becomes dirty or due.
   */
  public synchronized void setListener(@Nullable Runnable listener) {
    this.listener = listener;
    dueTasks.clear();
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
            : dueTasks.pollFirstEntry().getValue();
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

  synchronized boolean contains(long placementKey) {
    return states.findRow(placementKey) != NONE;
  }

  /**
   * Returns the timestamps of at least the records that the stored head lacks, or null if they are
   * unknown. Each is the only record of its commit, and can be in a batch that has only started.
   */
  synchronized long @Nullable [] listRecords(long placementKey) {
    int row = states.findRow(placementKey);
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
    states.setValue(markDirty(placementKey, 0, batchNumber, batch), RECORD_COUNT, UNKNOWN_COUNT);
  }

  /** Returns the partition's row. */
  private int markDirty(long placementKey, long timestamp, long batchNumber, WriteBatch batch) {
    additionCount++;
    int row = states.findRow(placementKey);
    if (row == NONE) {
      if (states.isEmpty()) {
        notifyListener();
      }
      row = states.addRow(placementKey);
      states.setValue(row, TIMESTAMP, timestamp);
    }
    states.setValue(row, LAST_BATCH_NUMBER, batchNumber);
    if (!hasMarker(row)) {
      states.setValue(row, HAS_MARKER, 1);
      batch.putNew(TreeKeys.createDirtyMarkerKey(placementKey), ByteString.EMPTY);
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
    if (row == NONE || !hasMarker(row)) {
      return true;
    }
    if (states.getValue(row, LAST_BATCH_NUMBER) > headBatchNumber) {
      return false;
    }
    states.setValue(row, HAS_MARKER, 0);
    batch.delete(TreeKeys.createDirtyMarkerKey(placementKey));
    // A load that found the partition clean before that would read the previous head.
    batch.onWritten(() -> removeIfClean(placementKey));
    return true;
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
   * backlog.
   */
  synchronized void recordEviction(Partition partition) {
    long[] records = listRecords(partition.getPlacementKey());
    boolean isWorthwhile =
        records == null
            || records.length >= MAX_LISTED_RECORD_COUNT / 2
            || (records.length > 0
                && partition.hasLoadedRows()
                && dueTasks.size() < MAX_EVICTED_COUNT / 16);
    if (isWorthwhile && dueTasks.size() < MAX_EVICTED_COUNT) {
      addTask(new Task(partition.getPlacementKey(), partition, false));
    }
  }

  synchronized void addTask(Task task) {
    if (listener != null) {
      if (dueTasks.isEmpty()) {
        notifyListener();
      }
      dueTasks.merge(
          task.placementKey, task, (first, second) -> first.continuesPruning ? first : second);
    }
  }

  private void notifyListener() {
    if (listener != null) {
      listener.run();
    }
  }
}
