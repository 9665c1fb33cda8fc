package io.nomadtree.server.tree;

import io.nomadtree.core.Hashes;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * In-memory hash tables that prove, without a seek, that a partition has not changed or has no
 * children in other partitions. A collision only costs the seek. One thread writes, before the
 * corresponding batch; any thread reads.
 */
public final class ChangeFilter {
  private static final int SLOT_BITS = 18;
  private static final int LINK_BITS = 22;
  private static final int HIDDEN_WRITE_BITS = 14;

  private final long initialTimestamp;
  private final AtomicLongArray lastChanges;

  /** For the records that hold only references or forwardings, which are no changes. */
  private final AtomicLongArray lastHiddenWrites;

  private final AtomicLongArray linkBits;
  private final int sizeShift;

  /**
   * Creates the filter of a store.
   *
   * @param initialTimestamp at least every commit timestamp in {@code store}
   * @param sizeShift divides the table sizes by this power of two
   */
  ChangeFilter(KeyValueStore store, long initialTimestamp, int sizeShift) {
    this.initialTimestamp = initialTimestamp;
    this.sizeShift = sizeShift;
    lastChanges = new AtomicLongArray(1 << (SLOT_BITS - sizeShift));
    lastHiddenWrites = new AtomicLongArray(1 << (HIDDEN_WRITE_BITS - sizeShift));
    linkBits = new AtomicLongArray((1 << (LINK_BITS - sizeShift)) / Long.SIZE);
    try (RangeCursor cursor = new RangeCursor(store)) {
      TreeKeys.forEachPartition(cursor, TreeKeys.createLinkPrefix().build(), this::addLink);
    }
  }

  /** Returns a timestamp that is at least that of the partition's last change. */
  public long getChangeBound(long placementKey) {
    return Math.max(initialTimestamp, lastChanges.get(getSlot(placementKey)));
  }

  /** As {@link #getChangeBound}, but it also counts the writes that no device sees. */
  public long getWriteBound(long placementKey) {
    return Math.max(
        getChangeBound(placementKey), lastHiddenWrites.get(hash(placementKey, HIDDEN_WRITE_BITS)));
  }

  public boolean mayHaveLinks(long placementKey) {
    int index = hash(placementKey, LINK_BITS);
    return (linkBits.get(index / Long.SIZE) & (1L << (index % Long.SIZE))) != 0;
  }

  void addChange(long placementKey, long timestamp) {
    lastChanges.accumulateAndGet(getSlot(placementKey), timestamp, Math::max);
  }

  void addHiddenWrite(long placementKey, long timestamp) {
    lastHiddenWrites.accumulateAndGet(hash(placementKey, HIDDEN_WRITE_BITS), timestamp, Math::max);
  }

  void addLink(long placementKey) {
    int index = hash(placementKey, LINK_BITS);
    linkBits.accumulateAndGet(
        index / Long.SIZE, 1L << (index % Long.SIZE), (left, right) -> left | right);
  }

  int getSlotCount() {
    return lastChanges.length();
  }

  int getSlot(long placementKey) {
    return hash(placementKey, SLOT_BITS);
  }

  private int hash(long placementKey, int bitCount) {
    return Hashes.getSlot(placementKey, bitCount - sizeShift);
  }
}
