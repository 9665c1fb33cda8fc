package io.nomadtree.server.storage;

import io.nomadtree.core.Hashes;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter of 32-bit hashes, whose bits for one hash are in one word. Thread-safe. */
final class HashFilter {
  /** A full filter has about 1% false positives. */
  private static final int HASHES_PER_WORD = 5;

  private final AtomicLongArray words;

  HashFilter(long capacity) {
    words = new AtomicLongArray(Math.toIntExact(computeBytes(capacity) / Long.BYTES));
  }

  static long computeBytes(long capacity) {
    return Math.ceilDiv(capacity, HASHES_PER_WORD) * Long.BYTES;
  }

  long getCapacity() {
    return (long) words.length() * HASHES_PER_WORD;
  }

  void add(int hash) {
    words.accumulateAndGet(getIndex(hash), getBits(hash), (word, bits) -> word | bits);
  }

  /** As {@link #add}, while no other thread adds. The cache misses of several calls overlap. */
  void addExclusively(int hash) {
    int index = getIndex(hash);
    words.setRelease(index, words.getPlain(index) | getBits(hash));
  }

  boolean mayContain(int hash) {
    long bits = getBits(hash);
    return (words.get(getIndex(hash)) & bits) == bits;
  }

  private int getIndex(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * words.length()) >>> Integer.SIZE);
  }

  private static long getBits(int hash) {
    int mixed = Hashes.getSlot(hash, 24);
    // A shift uses the lowest 6 bits of its distance.
    return (1L << mixed) | (1L << (mixed >> 6)) | (1L << (mixed >> 12)) | (1L << (mixed >> 18));
  }
}
