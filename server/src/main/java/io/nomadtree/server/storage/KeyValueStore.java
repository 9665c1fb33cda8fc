package io.nomadtree.server.storage;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of byte strings, in unsigned lexicographic order. One thread writes; any thread
 * can read. A write is durable only after {@link #flush}, and a crash keeps a prefix of the
 * batches. An I/O error or corruption throws {@link StorageException}. The keys that begin with
 * {@link #PREFIX_BYTES} bytes of 255 are reserved.
 */
public interface KeyValueStore extends AutoCloseable {
  /** The number of leading key bytes that a {@linkplain #openPrefixCursor prefix cursor} keeps. */
  int PREFIX_BYTES = 9;

  byte @Nullable [] get(byte[] key);

  /** Opens a cursor on a consistent view of all batches written so far. */
  Cursor openCursor();

  /**
   * Like {@link #openCursor}, but the cursor sees only the keys that share their first {@link
   * #PREFIX_BYTES} bytes with the key of its last seek, which must be at least that long. A seek
   * then skips the files that have no such key.
   */
  Cursor openPrefixCursor();

  /**
   * Like {@link #openCursor}, for a cursor that stays open for long. It keeps no unflushed writes
   * in memory, so its first seek can wait for a flush.
   */
  Cursor openFlushedCursor();

  /** Applies {@code batch} atomically. */
  void write(WriteBatch batch);

  /**
   * Deletes the keys from {@code firstKey} up to but excluding {@code endKey}. After a crash during
   * the call, the range has undefined content until it is deleted again.
   */
  void deleteRange(byte[] firstKey, byte[] endKey);

  /** Estimates the flushed size of that range, without reading it. */
  long estimateBytes(byte[] firstKey, byte[] endKey);

  /** Estimates the size that all unflushed writes will have after a flush. */
  long estimateUnflushedBytes();

  /** Blocks until all earlier writes are durable. Any thread can call it. */
  void flush();

  /**
   * Returns a condition that holds only once all writes so far are durable. It starts no flush, and
   * can stay false if the last flush has already covered them.
   */
  BooleanSupplier createFlushCondition();

  /**
   * Completes once no file of the store has a value that an earlier write has replaced or deleted.
   * It rewrites all files in the background, and then waits for the cursors on the old ones.
   */
  CompletableFuture<Void> purgeFiles();

  /** Waits for calls in progress on other threads. Later calls throw, also on open cursors. */
  @Override
  void close();

  /** A forward iterator for one thread at a time. It starts without a position. */
  interface Cursor extends AutoCloseable {
    /** Moves to the first entry whose key is at least {@code key}. */
    void seek(byte[] key);

    void next();

    /** Returns the key at the position, or null after the last entry. Do not modify it. */
    byte @Nullable [] getKey();

    byte[] getValue();

    @Override
    void close();
  }
}
