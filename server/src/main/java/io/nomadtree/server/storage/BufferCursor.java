package io.nomadtree.server.storage;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates the newest record of each key in a {@link WriteBuffer}, deletes included. For one thread
 * at a time.
 */
final class BufferCursor {
  private final WriteBuffer buffer;
  private final RecordArena arena;
  private final int lastAddress;
  private final boolean staysWithinPrefix;
  private int chain = -1;
  private SortedChain records = SortedChain.EMPTY;
  private int olderIndex;
  private int newerIndex;
  private byte[] target = new byte[0];
  private int address;
  private byte @Nullable [] key;

  /**
   * Creates a cursor without a position.
   *
   * @param lastAddress later records are invisible
   * @param staysWithinPrefix as in {@link KeyValueStore#openPrefixCursor}
   */
  BufferCursor(WriteBuffer buffer, int lastAddress, boolean staysWithinPrefix) {
    this.buffer = buffer;
    this.lastAddress = lastAddress;
    this.staysWithinPrefix = staysWithinPrefix;
    arena = buffer.getArena();
  }

  void seek(byte[] newTarget) {
    target = newTarget;
    enterChain(staysWithinPrefix ? buffer.getPrefixChain(target) : WriteBuffer.getSection(target));
    IntPredicate isBefore = candidate -> arena.compareKey(candidate, newTarget) < 0;
    olderIndex = SortedChain.search(records.older(), 0, isBefore);
    newerIndex = SortedChain.search(records.newer(), 0, isBefore);
    key = null;
    next();
  }

  void next() {
    do {
      address = takeRecord();
    } while (address != RecordArena.NONE
        && (address > lastAddress || (key != null && arena.compareKey(address, key) == 0)));
    key = address == RecordArena.NONE ? null : arena.copyKey(address);
    // A chain also holds the prefixes that have the same hash.
    if (key != null && staysWithinPrefix && !hasTargetPrefix(key)) {
      key = null;
    }
  }

  /** Returns null after the last record. */
  byte @Nullable [] getKey() {
    return key;
  }

  int getAddress() {
    return address;
  }

  WriteBuffer getBuffer() {
    return buffer;
  }

  RecordArena getArena() {
    return arena;
  }

  private boolean hasTargetPrefix(byte[] candidate) {
    int length = Math.min(target.length, KeyValueStore.PREFIX_BYTES);
    return candidate.length >= length && Arrays.equals(candidate, 0, length, target, 0, length);
  }

  private void enterChain(int newChain) {
    if (newChain != chain) {
      chain = newChain;
      records = buffer.sortChain(chain);
    }
    olderIndex = 0;
    newerIndex = 0;
  }

  private int takeRecord() {
    while (olderIndex == records.older().length && newerIndex == records.newer().length) {
      if (chain + 1 >= WriteBuffer.SECTION_COUNT) {
        return RecordArena.NONE;
      }
      enterChain(chain + 1);
    }
    int[] older = records.older();
    int[] newer = records.newer();
    return newerIndex == newer.length
            || (olderIndex < older.length
                && arena.compare(older[olderIndex], newer[newerIndex]) < 0)
        ? older[olderIndex++]
        : newer[newerIndex++];
  }
}
