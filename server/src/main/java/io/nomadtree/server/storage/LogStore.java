package io.nomadtree.server.storage;

import org.jspecify.annotations.Nullable;

/**
 * An unordered map for values that are written once, rarely read, and deleted roughly in the order
 * of their writes. One thread commits; any thread can read. An I/O error or corruption throws
 * {@link StorageException}.
 */
public interface LogStore extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  /** Applies {@code batch} atomically, and blocks until it is durable. */
  void commit(WriteBatch batch);

  /**
   * Blocks until no file has a value that was replaced or deleted. Only the committing thread may
   * call it, directly after a commit.
   */
  void purgeDeleted();

  /** Returns whether recovery has dropped a commit that had been durable, and none has followed. */
  boolean hasLostCommits();

  @Override
  void close();
}
