package io.nomadtree.server.tree;

/**
 * The sizes at which a leader reorganizes a partition's log. Replicas need not agree on them.
 *
 * @param maxLogBytes a larger partition gets a stored index, because deriving one takes too long
 */
record LogLimits(int maxLogBytes) {
  static final int DEFAULT_MAX_LOG_BYTES = 512 << 10;

  /** Several derived indexes must fit in a cache of {@code cacheBytes}. */
  static LogLimits forCache(long cacheBytes) {
    return new LogLimits((int) Math.min(DEFAULT_MAX_LOG_BYTES, cacheBytes / 32));
  }

  /** Returns the number of records after which a checkpoint is due. */
  int getCheckpointRecordCount() {
    return Math.max(4, maxLogBytes >> 14);
  }

  /** Returns the size of the records after which a checkpoint is due. */
  int getCheckpointBytes() {
    return maxLogBytes / 16;
  }

  /** Returns how many record positions a checkpoint keeps, and how many records are packed. */
  int getRecentRecordCount() {
    return getCheckpointRecordCount() / 2;
  }

  /** Returns the size from which packed entries are never rewritten. */
  int getPackBytes() {
    return maxLogBytes / 128;
  }

  /** Returns the size of a partition's rows up to which unused ones are kept. */
  int getIdleRowBytes() {
    return maxLogBytes / 128;
  }
}
