package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An insertion-ordered set of entries that are found by a node and a name, without removal. An
 * attempt comes back to its tables a round trip later, when they have left the CPU's caches. So an
 * entry is one object that holds its key and all that is known about it, and the entries lie in
 * memory in the order in which the evaluation visits them. For one thread at a time.
 */
final class EntryTable<E extends EntryTable.Entry> {
  /** The key of an entry. The name is empty in a table of nodes. */
  static class Entry {
    final NodeId node;
    final String name;
    private final int hash;

    Entry(NodeId node, String name) {
      this.node = node;
      this.name = name;
      hash = computeHash(node, name);
    }

    public final NodeId getNode() {
      return node;
    }
  }

  private static final int MIN_CAPACITY = 4;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final Entry[] NO_BUCKETS = {null};
  private static final Entry[] NO_ENTRIES = {};

  /** Open addressing, at most half full. */
  private @Nullable Entry[] buckets = NO_BUCKETS;

  private Entry[] entries = NO_ENTRIES;
  private final int initialCapacity;
  private int size;

  /** Allocates for {@code expectedSize} entries on the first insertion. */
  EntryTable(int expectedSize) {
    initialCapacity = Math.max(MIN_CAPACITY, expectedSize);
  }

  int size() {
    return size;
  }

  /** Returns the entry that was added after {@code index} others. */
  @SuppressWarnings("unchecked") // Only add stores entries.
  E get(int index) {
    return (E) entries[index];
  }

  @SuppressWarnings("unchecked") // Only add stores entries.
  @Nullable E find(NodeId node, String name) {
    int mask = buckets.length - 1;
    int hash = computeHash(node, name);
    for (int bucket = hash & mask; ; bucket = (bucket + 1) & mask) {
      Entry entry = buckets[bucket];
      if (entry == null
          || (entry.hash == hash && entry.node.equals(node) && entry.name.equals(name))) {
        return (E) entry;
      }
    }
  }

  /** Adds and returns {@code entry}, whose key the table must lack. */
  E add(E entry) {
    if (size == entries.length) {
      grow();
    }
    entries[size++] = entry;
    addToBuckets(entry);
    return entry;
  }

  private void addToBuckets(Entry entry) {
    int mask = buckets.length - 1;
    int bucket = entry.hash & mask;
    while (buckets[bucket] != null) {
      bucket = (bucket + 1) & mask;
    }
    buckets[bucket] = entry;
  }

  private void grow() {
    entries = Arrays.copyOf(entries, Math.max(initialCapacity, 2 * size));
    buckets = new Entry[Integer.highestOneBit(4 * entries.length - 1)];
    for (int index = 0; index < size; index++) {
      addToBuckets(entries[index]);
    }
  }

  private static int computeHash(NodeId node, String name) {
    long hash = node.placementKey() + HASH_MULTIPLIER * node.group();
    hash = HASH_MULTIPLIER * (hash ^ (hash >>> Integer.SIZE)) + node.ordinal();
    hash = HASH_MULTIPLIER * (hash ^ (hash >>> Integer.SIZE)) + name.hashCode();
    return (int) ((HASH_MULTIPLIER * hash) >>> Integer.SIZE);
  }
}
