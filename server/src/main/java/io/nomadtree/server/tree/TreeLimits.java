package io.nomadtree.server.tree;

/**
 * The sizes at which a leader reorganizes a partition. Replicas need not agree on them.
 *
 * @param tailBytes the records of a larger tail are folded into a segment
 * @param maxRowBytes the size of one partition's rows in the heap
 */
record TreeLimits(int tailBytes, int maxRowBytes) {
  private static final int MIN_TAIL_BYTES = 512;
  private static final int MAX_TAIL_BYTES = 256 << 10;
  private static final int TYPICAL_RECORD_BYTES = 512;

  /** The indexes of several tails must fit in a cache of {@code cacheBytes}. */
  static TreeLimits forCache(long cacheBytes) {
    return new TreeLimits(
        Math.clamp(cacheBytes / 64, MIN_TAIL_BYTES, MAX_TAIL_BYTES),
        Math.clamp(cacheBytes / 8, 64 << 10, 64 << 20));
  }

  boolean isFoldDue(long byteCount, long recordCount) {
    return byteCount >= tailBytes || recordCount >= Math.max(4, tailBytes / TYPICAL_RECORD_BYTES);
  }

  /** Returns the size from which a tail is folded whenever its head is stored. */
  int getIdleTailBytes() {
    return Math.max(MIN_TAIL_BYTES, tailBytes / 16);
  }

  /**
   * Returns how many bytes of records one log entry folds or prunes, unless one commit has more.
   */
  int getStepBytes() {
    return 16 * tailBytes;
  }

  /** Returns the size up to which segments are merged. A merge is one log entry. */
  int getMaxSegmentBytes() {
    return 32 * tailBytes;
  }

  int getPageBytes() {
    return Math.max(256, tailBytes / 16);
  }

  /** Returns the size up to which a head holds a segment's directory. */
  int getInlineDirectoryBytes() {
    return tailBytes / 64;
  }

  /** Returns the size from which a stored transaction shares its fields with its records. */
  int getMinSharingBytes() {
    return tailBytes / 32;
  }

  /** Returns how many record positions a head keeps. */
  int getRecentRecordCount() {
    return Math.max(2, tailBytes >> 14);
  }

  /** Returns the size of a partition's rows up to which unused ones are kept. */
  int getIdleRowBytes() {
    return tailBytes / 64;
  }

  /** Returns the size up to which a head holds the rows. */
  int getHeadRowBytes() {
    return tailBytes / 8;
  }
}
