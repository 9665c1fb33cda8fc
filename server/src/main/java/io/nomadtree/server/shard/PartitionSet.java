package io.nomadtree.server.shard;

import io.nomadtree.server.proto.LockMode;
import java.util.Arrays;
import java.util.List;

/** The partitions that an attempt can write, by placement key. Immutable. */
final class PartitionSet {
  static final PartitionSet EMPTY = new PartitionSet(new long[0]);

  private final long[] sortedKeys;

  /** Two bits for each key, so that most absent keys need no search. */
  private final long lowFilter;

  private final long highFilter;

  private PartitionSet(long[] sortedKeys) {
    this.sortedKeys = sortedKeys;
    long low = 0;
    long high = 0;
    for (long key : sortedKeys) {
      low |= getLowBit(key);
      high |= getHighBit(key);
    }
    lowFilter = low;
    highFilter = high;
  }

  /** Returns the partitions that {@code locks} hold in a mode that allows writes. */
  static PartitionSet listWritten(List<LockEntry> locks) {
    long[] keys = new long[locks.size()];
    int keyCount = 0;
    for (LockEntry entry : locks) {
      if (entry.key.isPartition() && entry.lock.mode() != LockMode.READ) {
        keys[keyCount++] = entry.key.node().placementKey();
      }
    }
    Arrays.sort(keys, 0, keyCount);
    return new PartitionSet(Arrays.copyOf(keys, keyCount));
  }

  boolean isEmpty() {
    return sortedKeys.length == 0;
  }

  boolean contains(long placementKey) {
    return (lowFilter & getLowBit(placementKey)) != 0
        && (highFilter & getHighBit(placementKey)) != 0
        && Arrays.binarySearch(sortedKeys, placementKey) >= 0;
  }

  boolean containsAny(long[] placementKeys) {
    for (long key : placementKeys) {
      if (contains(key)) {
        return true;
      }
    }
    return false;
  }

  private static long getLowBit(long placementKey) {
    return 1L << placementKey;
  }

  private static long getHighBit(long placementKey) {
    return 1L << (placementKey >>> 6);
  }
}
