package io.nomadtree.core;

/**
 * Where an inserted node is stored, relative to its parent. The constants go from the closest
 * placement to the farthest.
 */
public enum Placement {
  /** In the parent's partition. */
  INHERIT(0),
  /** In a new partition beside the parent's, usually on the same shard. */
  NEAR(0xffff_ffffL),
  /**
   * In a new partition of the parent's region, which is on one shard until it outgrows that. A
   * split of the region keeps the node with its {@link #NEAR} descendants.
   */
  REGIONAL(0xffff_ffff_ffffL),
  /** In a new partition on any shard. It begins a new region. */
  SPREAD(-1);

  private final long randomMask;

  Placement(long randomMask) {
    this.randomMask = randomMask;
  }

  /** Returns the bits in which the placement key can differ from the parent's. */
  public long getRandomMask() {
    return randomMask;
  }

  /** Returns the placement key, given the parent's and 64 random bits. */
  public long createKey(long parentKey, long randomBits) {
    return (parentKey & ~randomMask) | (randomBits & randomMask);
  }
}
