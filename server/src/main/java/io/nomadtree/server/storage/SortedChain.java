package io.nomadtree.server.storage;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The addresses of a chain of linked records, in the order of {@link RecordArena#compare}. They are
 * in two arrays, so that adding a few records to a long chain copies only the short one. Immutable.
 *
 * @param head the newest record
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never modified.
record SortedChain(int head, int[] older, int[] newer) {
  static final SortedChain EMPTY = new SortedChain(RecordArena.NONE, new int[0], new int[0]);

  private static final int MAX_INSERTION_SORT_COUNT = 16;

  /** The key bytes in one pass of the radix sort. A fourth byte says how many of them exist. */
  private static final int DIGIT_BYTES = 3;

  /** Returns this chain with the records up to {@code newHead}, which {@code link} connects. */
  SortedChain extend(RecordArena arena, int newHead, int link) {
    if (newHead <= head) {
      return this;
    }
    int[] added = new int[MAX_INSERTION_SORT_COUNT];
    int count = 0;
    for (int address = newHead; address != head; address = arena.follow(address, link)) {
      if (count == added.length) {
        added = Arrays.copyOf(added, 4 * count);
      }
      added[count++] = address;
    }
    added = Arrays.copyOf(added, count);
    sort(arena, added, 0, count, 0);
    int[] merged = merge(arena, newer, added);
    return (long) merged.length * merged.length > 16L * older.length
        ? new SortedChain(newHead, merge(arena, older, merged), EMPTY.newer)
        : new SortedChain(newHead, older, merged);
  }

  /** Returns the first index from {@code from} on whose record is not {@code isBefore}. */
  static int search(int[] addresses, int from, IntPredicate isBefore) {
    int low = from;
    int high = addresses.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore.test(addresses[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int[] merge(RecordArena arena, int[] existing, int[] added) {
    if (existing.length == 0) {
      return added;
    }
    int[] merged = new int[existing.length + added.length];
    int from = 0;
    for (int i = 0; i < added.length; i++) {
      int address = added[i];
      int to = search(existing, from, other -> arena.compare(other, address) < 0);
      System.arraycopy(existing, from, merged, from + i, to - from);
      merged[to + i] = address;
      from = to;
    }
    System.arraycopy(existing, from, merged, from + added.length, existing.length - from);
    return merged;
  }

  /**
   * Sorts records whose first {@code depth} key bytes are equal. Each pass reads a record once,
   * which costs fewer cache misses than comparing records.
   */
  static void sort(RecordArena arena, int[] addresses, int from, int to, int depth) {
    if (to - from <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(arena, addresses, from, to);
      return;
    }
    long[] items = new long[to - from];
    for (int i = 0; i < items.length; i++) {
      int address = addresses[from + i];
      long digit = readDigit(arena, address, depth) ^ Integer.MIN_VALUE;
      items[i] = (digit << Integer.SIZE) | (Integer.MAX_VALUE - address);
    }
    Arrays.sort(items);
    int groupStart = 0;
    for (int i = 0; i < items.length; i++) {
      addresses[from + i] = Integer.MAX_VALUE - (int) items[i];
      long digit = items[i] >> Integer.SIZE;
      if (i + 1 == items.length || (items[i + 1] >> Integer.SIZE) != digit) {
        if ((digit & 0xff) > DIGIT_BYTES) {
          sort(arena, addresses, from + groupStart, from + i + 1, depth + DIGIT_BYTES);
        }
        groupStart = i + 1;
      }
    }
  }

  private static int readDigit(RecordArena arena, int address, int depth) {
    int remainingBytes = arena.getKeyLength(address) - depth;
    int digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit =
          (digit << Byte.SIZE) | (i < remainingBytes ? arena.getKeyByte(address, depth + i) : 0);
    }
    return (digit << Byte.SIZE) | Math.min(remainingBytes, DIGIT_BYTES + 1);
  }

  private static void sortByInsertion(RecordArena arena, int[] addresses, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      int address = addresses[i];
      int index = i;
      for (; index > from && arena.compare(addresses[index - 1], address) > 0; index--) {
        addresses[index] = addresses[index - 1];
      }
      addresses[index] = address;
    }
  }
}
