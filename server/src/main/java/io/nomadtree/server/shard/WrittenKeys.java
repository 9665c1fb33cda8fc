package io.nomadtree.server.shard;

import io.nomadtree.server.proto.LockMode;
import java.util.Arrays;
import java.util.List;

/** The {@link ReadKeys} of all that an attempt can write. Immutable. */
final class WrittenKeys {
  static final WrittenKeys EMPTY = new WrittenKeys(new long[0]);

  private final long[] sortedKeys;

  /** Two bits for each key, so that most absent keys need no search. */
  private final long lowFilter;

  private final long highFilter;

  private WrittenKeys(long[] sortedKeys) {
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

  static WrittenKeys listWritten(List<LockEntry> locks) {
    long[] keys = new long[2 * locks.size()];
    int partitionCount = 0;
    for (LockEntry entry : locks) {
      if (entry.key.isPartition() && entry.lock.mode() != LockMode.READ) {
        keys[partitionCount++] = entry.key.node().placementKey();
      }
    }
    Arrays.sort(keys, 0, partitionCount);
    int keyCount = partitionCount;
    for (LockEntry entry : locks) {
      if (canChangePosition(entry)
          && Arrays.binarySearch(keys, 0, partitionCount, entry.key.node().placementKey()) >= 0) {
        keys[keyCount++] = ReadKeys.hashLockKey(entry.key);
      }
    }
    Arrays.sort(keys, 0, keyCount);
    return new WrittenKeys(Arrays.copyOf(keys, keyCount));
  }

  private static boolean canChangePosition(LockEntry entry) {
    return switch (entry.key.target()) {
      case PARTITION -> entry.isExclusivePartition();
      case SLOT, GROUP -> entry.lock.mode() != LockMode.READ;
      default -> false;
    };
  }

  boolean isEmpty() {
    return sortedKeys.length == 0;
  }

  int getSize() {
    return sortedKeys.length;
  }

  long getKey(int index) {
    return sortedKeys[index];
  }

  boolean contains(long key) {
    return (lowFilter & getLowBit(key)) != 0
        && (highFilter & getHighBit(key)) != 0
        && Arrays.binarySearch(sortedKeys, key) >= 0;
  }

  boolean containsAny(long[] keys) {
    for (long key : keys) {
      if (contains(key)) {
        return true;
      }
    }
    return false;
  }

  private static long getLowBit(long key) {
    return 1L << key;
  }

  private static long getHighBit(long key) {
    return 1L << (key >>> 6);
  }
}
