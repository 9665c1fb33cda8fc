package io.nomadtree.server.tree;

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

  private static final class State {
    /** The timestamps of at least the records that the head lacks, or null if they are unknown. */
    long @Nullable [] recordTimestamps;

    long lastBatchNumber;

    /** Since when it waits for a head: that of its first record, or of the last attempt. */
    long timestamp;

    /** False between the start and the end of the batch that deletes the marker. */
    boolean hasMarker;
  }

  /**
   * A partition to compact.
   *
   * @param evicted spares the compactor a load
   * @param continuesPruning whether a step of pruning has left work
   */
  record Task(long placementKey, @Nullable Partition evicted, boolean continuesPruning) {}

  /** Roughly in the order of their timestamps. */
  private final SequencedMap<Long, State> statesByKey = new LinkedHashMap<>();

  private final SequencedMap<Long, Task> dueTasks = new LinkedHashMap<>();
  private @Nullable Runnable listener;
  private long additionCount;

  /**
   * Replaces the content with the markers in {@code store}, which has {@code batchNumber}. They
   * count as dirty since {@code timestamp}.
   */
  synchronized void load(KeyValueStore store, long batchNumber, long timestamp) {
    statesByKey.clear();
    dueTasks.clear();
    byte[] prefix = KeySpace.DIRTY_MARKERS.getPrefix();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        State state = new State();
        state.lastBatchNumber = batchNumber;
        state.timestamp = timestamp;
        state.hasMarker = true;
        statesByKey.put(TreeKeys.getPlacementKey(cursor.getKey()), state);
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
    return statesByKey.isEmpty();
  }

  /** Returns whether a task is queued, or a partition has been dirty since {@code timestamp}. */
  public synchronized boolean hasTask(long timestamp) {
    return !dueTasks.isEmpty()
        || (!statesByKey.isEmpty() && statesByKey.firstEntry().getValue().timestamp <= timestamp);
  }

  /** Returns null unless {@link #hasTask}. The partition then counts as dirty since {@code now}. */
  synchronized @Nullable Task takeTask(long timestamp, long now) {
    if (!hasTask(timestamp)) {
      return null;
    }
    Task task =
        dueTasks.isEmpty()
            ? new Task(statesByKey.firstEntry().getKey(), null, false)
            : dueTasks.pollFirstEntry().getValue();
    State state = statesByKey.get(task.placementKey);
    if (state != null) {
      state.timestamp = Math.max(now, timestamp + 1);
      statesByKey.putLast(task.placementKey, state);
    }
    boolean isEvictedCurrent =
        task.evicted != null
            && state != null
            && state.lastBatchNumber <= task.evicted.getLastBatchNumber();
    return isEvictedCurrent ? task : new Task(task.placementKey, null, task.continuesPruning);
  }

  synchronized boolean contains(long placementKey) {
    return statesByKey.containsKey(placementKey);
  }

  /**
   * Returns the timestamps of at least the records that the stored head lacks, or null if they are
   * unknown. Each is the only record of its commit, and can be in a batch that has only started.
   */
  synchronized long @Nullable [] listRecords(long placementKey) {
    State state = statesByKey.get(placementKey);
    return state == null ? NO_RECORDS : state.recordTimestamps;
  }

  synchronized void addRecord(EncodedWrite record, long batchNumber, WriteBatch batch) {
    State state = markDirty(record.getPlacementKey(), record.getTimestamp(), batchNumber, batch);
    long[] listed = state.recordTimestamps;
    state.recordTimestamps = null;
    if (listed != null && listed.length < MAX_LISTED_RECORD_COUNT && record.getPartIndex() == 0) {
      long[] extended = Arrays.copyOf(listed, listed.length + 1);
      extended[listed.length] = record.getTimestamp();
      state.recordTimestamps = extended;
    }
  }

  /** Takes note that the head can lack any of the partition's records. */
  synchronized void add(long placementKey, long batchNumber, WriteBatch batch) {
    markDirty(placementKey, 0, batchNumber, batch).recordTimestamps = null;
  }

  private State markDirty(long placementKey, long timestamp, long batchNumber, WriteBatch batch) {
    additionCount++;
    State state = statesByKey.get(placementKey);
    if (state == null) {
      if (statesByKey.isEmpty()) {
        notifyListener();
      }
      state = new State();
      state.timestamp = timestamp;
      state.recordTimestamps = NO_RECORDS;
      statesByKey.put(placementKey, state);
    }
    state.lastBatchNumber = batchNumber;
    if (!state.hasMarker) {
      state.hasMarker = true;
      batch.putNew(TreeKeys.createDirtyMarkerKey(placementKey), ByteString.EMPTY);
    }
    return state;
  }

  /**
   * Takes note that {@code batch} stores a head with the records up to {@code headBatchNumber}, and
   * returns whether those are all.
   */
  synchronized boolean recordHead(long placementKey, long headBatchNumber, WriteBatch batch) {
    State state = statesByKey.get(placementKey);
    if (state == null || !state.hasMarker) {
      return true;
    }
    if (state.lastBatchNumber > headBatchNumber) {
      return false;
    }
    state.hasMarker = false;
    batch.delete(TreeKeys.createDirtyMarkerKey(placementKey));
    // A load that found the partition clean before that would read the previous head.
    batch.onWritten(() -> removeIfClean(placementKey));
    return true;
  }

  private synchronized void removeIfClean(long placementKey) {
    statesByKey.computeIfPresent(placementKey, (_, state) -> state.hasMarker ? state : null);
  }

  /** Forgets the partitions whose markers were deleted with a range of keys. */
  synchronized void removeRange(byte[] firstKey, byte[] endKey) {
    statesByKey
        .keySet()
        .removeIf(
            placementKey -> {
              byte[] key = TreeKeys.createDirtyMarkerKey(placementKey);
              return Arrays.compareUnsigned(key, firstKey) >= 0
                  && Arrays.compareUnsigned(key, endKey) < 0;
            });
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
