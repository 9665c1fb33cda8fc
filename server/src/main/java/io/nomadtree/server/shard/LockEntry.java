package io.nomadtree.server.shard;

import io.nomadtree.server.proto.LockMode;
import org.jspecify.annotations.Nullable;

/** One lock that an attempt requests or holds on this shard. Confined to the shard's scheduler. */
final class LockEntry {
  final LockKey key;
  final int hash;
  Lock lock;

  /** Whether its waiter has claimed the key in the {@link LockQueue}. */
  boolean isClaimed;

  /** Null until it is granted. */
  @Nullable LockHolder holder;

  /** The entries of the other holders of the same key. {@link LockIndex} maintains the links. */
  @Nullable LockEntry nextSharer;

  @Nullable LockEntry previousSharer;

  /** Only for the first sharer. */
  @Nullable LockEntry nextInBucket;

  LockEntry(LockKey key, Lock lock) {
    this.key = key;
    this.lock = lock;
    int keyHash = key.hashCode();
    hash = keyHash ^ (keyHash >>> 16);
  }

  /** Only such a lock lets its holder change the header of a node that exists. */
  boolean isExclusivePartition() {
    return key.isPartition() && lock.mode() == LockMode.EXCLUSIVE;
  }
}
