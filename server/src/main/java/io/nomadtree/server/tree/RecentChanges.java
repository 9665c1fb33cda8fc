package io.nomadtree.server.tree;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of the latest change records of a replica, for live updates. It is addressed by the
 * tree's write batch number, which is the same on all replicas, so a reader continues on a new
 * leader. It grows to its capacity as records arrive. Confined to the shard's scheduler.
 */
public final class RecentChanges {
  private static final int CAPACITY = 1 << 14;

  /** The commit timestamps of some of a partition's change records, both inclusive. */
  public record Range(long first, long last) {
    Range merge(Range other) {
      return new Range(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private long[] batchNumbers = {};
  private long[] placementKeys = {};
  private long[] timestamps = {};
  private long recordCount;
  private long lastBatchNumber;

  /** The buffer holds all records of the batches after this one. */
  private long evictedBatchNumber;

  RecentChanges(long batchNumber) {
    lastBatchNumber = batchNumber;
    evictedBatchNumber = batchNumber;
  }

  void addChange(long batchNumber, long placementKey, long timestamp) {
    int index = (int) (recordCount++ % CAPACITY);
    if (index == timestamps.length) {
      int length = Math.max(1, 2 * index);
      batchNumbers = Arrays.copyOf(batchNumbers, length);
      placementKeys = Arrays.copyOf(placementKeys, length);
      timestamps = Arrays.copyOf(timestamps, length);
    }
    evictedBatchNumber = Math.max(evictedBatchNumber, batchNumbers[index]);
    batchNumbers[index] = batchNumber;
    placementKeys[index] = placementKey;
    timestamps[index] = timestamp;
    lastBatchNumber = batchNumber;
  }

  public long getLastBatchNumber() {
    return lastBatchNumber;
  }

  /** Returns the changes after a batch by placement key, or null if some have been evicted. */
  public @Nullable Map<Long, Range> listChanges(long afterBatchNumber) {
    if (afterBatchNumber < evictedBatchNumber) {
      return null;
    }
    Map<Long, Range> ranges = new TreeMap<>();
    for (long number = recordCount - 1; number >= Math.max(0, recordCount - CAPACITY); number--) {
      int index = (int) (number % CAPACITY);
      if (batchNumbers[index] <= afterBatchNumber) {
        break;
      }
      ranges.merge(
          placementKeys[index], new Range(timestamps[index], timestamps[index]), Range::merge);
    }
    return ranges;
  }
}
