package io.nomadtree.server.shard;

import org.jspecify.annotations.Nullable;

/**
 * The granted locks by key, as a hash table whose links are in the entries. Adding allocates
 * nothing, and removing compares no key. Confined to the shard's scheduler.
 */
final class LockIndex {
  private static final int MIN_BUCKET_COUNT = 1 << 12;

  /** Each bucket lists the first sharers of its keys. */
  private @Nullable LockEntry[] buckets = new LockEntry[MIN_BUCKET_COUNT];

  private int keyCount;

  /** Returns the first of the entries that hold the key of {@code request}, or null. */
  @Nullable LockEntry findFirstSharer(LockEntry request) {
    LockEntry entry = buckets[getBucket(request)];
    while (entry != null && !(entry.hash == request.hash && entry.key.equals(request.key))) {
      entry = entry.nextInBucket;
    }
    return entry;
  }

  void add(LockEntry entry) {
    LockEntry first = findFirstSharer(entry);
    if (first == null) {
      linkFirstSharer(entry);
      if (++keyCount > buckets.length / 2) {
        resize(2 * buckets.length);
      }
      return;
    }
    entry.previousSharer = first;
    entry.nextSharer = first.nextSharer;
    if (first.nextSharer != null) {
      first.nextSharer.previousSharer = entry;
    }
    first.nextSharer = entry;
  }

  void remove(LockEntry entry) {
    LockEntry next = entry.nextSharer;
    if (next != null) {
      next.previousSharer = entry.previousSharer;
    }
    if (entry.previousSharer != null) {
      entry.previousSharer.nextSharer = next;
      return;
    }
    unlinkFirstSharer(entry);
    if (next != null) {
      linkFirstSharer(next);
    } else if (--keyCount < buckets.length / 64 && buckets.length > MIN_BUCKET_COUNT) {
      resize(buckets.length / 2);
    }
  }

  private void linkFirstSharer(LockEntry entry) {
    int bucket = getBucket(entry);
    entry.nextInBucket = buckets[bucket];
    buckets[bucket] = entry;
  }

  private void unlinkFirstSharer(LockEntry entry) {
    int bucket = getBucket(entry);
    LockEntry previous = null;
    for (LockEntry other = buckets[bucket]; other != null && other != entry; ) {
      previous = other;
      other = other.nextInBucket;
    }
    if (previous == null) {
      buckets[bucket] = entry.nextInBucket;
    } else {
      previous.nextInBucket = entry.nextInBucket;
    }
  }

  private void resize(int bucketCount) {
    @Nullable LockEntry[] oldBuckets = buckets;
    buckets = new LockEntry[bucketCount];
    for (LockEntry entry : oldBuckets) {
      while (entry != null) {
        LockEntry next = entry.nextInBucket;
        linkFirstSharer(entry);
        entry = next;
      }
    }
  }

  private int getBucket(LockEntry entry) {
    return entry.hash & (buckets.length - 1);
  }
}
