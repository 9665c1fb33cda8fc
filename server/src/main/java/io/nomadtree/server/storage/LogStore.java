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

  /** Returns whether recovery has dropped a commit that had been durable, and none has followed. */
  boolean hasLostCommits();

  @Override
  void close();
}
