package io.nomadtree.server.storage;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store whose recent writes are in {@link WriteBuffer}s, and whose other data is in RocksDB. A
 * full buffer is frozen, written as one sorted file and added to the database. That costs about a
 * quarter of RocksDB's own memtable, whose inserts miss the CPU's caches
 * (journal/storage-layout.md).
 */
final class BufferedStore implements KeyValueStore {
  /**
   * The parts of the store at one time.
   *
   * @param buffers newest first. Only the first is active
   * @param idleCursors prefix cursors on files that include all earlier buffers
   */
  private record Version(List<WriteBuffer> buffers, CursorPool idleCursors) {
    WriteBuffer getActiveBuffer() {
      return buffers.getFirst();
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BufferedStore.class);
  private static final long PURGE_POLL_NANOS = 20_000_000;

  private final RocksStore files;
  private final WriteBufferBudget budget;
  private final KeyFilter keyFilter;

  /** Guards the active buffer and changes of {@link #version}. */
  private final Object writeLock = new Object();

  private final Object flushLock = new Object();
  private final AtomicLong writtenBytes = new AtomicLong();
  private volatile Version version;
  private volatile @Nullable StorageException flushFailure;

  /** The size of the last flushed file over that of its buffer, or a typical value. */
  private volatile double compressionRatio = 0.3;

  BufferedStore(RocksStore files, WriteBufferBudget budget, KeyFilter.Pool filterPool) {
    this.files = files;
    this.budget = budget;
    version = new Version(List.of(budget.createBuffer(null)), new CursorPool());
    try {
      boolean isComplete = files.isEmpty() || files.get(KeyFilter.RESERVED_PREFIX) != null;
      keyFilter =
          new KeyFilter(
              this,
              filterPool,
              writeLock,
              batch -> version.getActiveBuffer().write(batch),
              isComplete);
    } catch (StorageException e) {
      files.close();
      throw e;
    }
    budget.addStore(this);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    files.checkUsable();
    if (keyFilter.provesAbsence(key)) {
      return null;
    }
    for (WriteBuffer buffer : version.buffers) {
      if (!buffer.retain()) {
        // The files hold this buffer and the earlier ones.
        break;
      }
      try {
        int address = buffer.find(key);
        if (address != RecordArena.NONE) {
          return buffer.getArena().isDelete(address) ? null : buffer.getArena().copyValue(address);
        }
      } finally {
        buffer.release();
      }
    }
    return files.get(key);
  }

  @Override
  public Cursor openCursor() {
    return openCursor(false);
  }

  @Override
  public Cursor openPrefixCursor() {
    return openCursor(true);
  }

  @Override
  public Cursor openFlushedCursor() {
    CompletableFuture<Cursor> cursor;
    synchronized (writeLock) {
      checkWritable();
      freezeBuffer();
      if (version.buffers.size() == 1) {
        return openFileCursor();
      }
      cursor = version.buffers.get(1).getFlushResult().thenApply(_ -> openFileCursor());
    }
    budget.flushFrozenBuffers(this);
    return new DeferredCursor(cursor);
  }

  private Cursor openFileCursor() {
    return new MergingCursor(new BufferCursor[0], files.openCursor(false), Cursor::close, false);
  }

  private Cursor openCursor(boolean staysWithinPrefix) {
    while (true) {
      files.checkUsable();
      Version current = version;
      List<BufferCursor> buffers = new ArrayList<>(2);
      for (WriteBuffer buffer : current.buffers) {
        if (buffer.retain()) {
          buffers.add(new BufferCursor(buffer, buffer.getLastAddress(), staysWithinPrefix));
        }
      }
      Cursor idle = staysWithinPrefix ? current.idleCursors.take() : null;
      Cursor cursor =
          new MergingCursor(
              buffers.toArray(BufferCursor[]::new),
              idle != null ? idle : files.openCursor(staysWithinPrefix),
              staysWithinPrefix ? current.idleCursors::release : Cursor::close,
              staysWithinPrefix);
      // Once the active buffer is frozen, the files can hold later writes than this cursor may see.
      // An idle cursor lacks the file of a buffer that has been freed.
      if (version.getActiveBuffer() == current.getActiveBuffer()
          && buffers.size() == current.buffers.size()) {
        return cursor;
      }
      cursor.close();
    }
  }

  @Override
  public void write(WriteBatch batch) {
    boolean hasGrown;
    synchronized (writeLock) {
      checkWritable();
      WriteBuffer buffer = version.getActiveBuffer();
      long previousBytes = buffer.getByteCount();
      keyFilter.addKeys(batch);
      writtenBytes.addAndGet(buffer.write(batch));
      hasGrown = buffer.getByteCount() > previousBytes;
      if (buffer.isOverfull()) {
        budget.startFlush(this);
      }
    }
    batch.runCallbacks();
    if (hasGrown) {
      budget.enforce();
    }
  }

  @Override
  public void deleteRange(byte[] firstKey, byte[] endKey) {
    flush();
    files.deleteRange(firstKey, endKey);
    closeIdleCursors();
  }

  @Override
  public long estimateBytes(byte[] firstKey, byte[] endKey) {
    return files.estimateBytes(firstKey, endKey);
  }

  @Override
  public long estimateUnflushedBytes() {
    return (long) (compressionRatio * (getActiveBytes() + getFrozenBytes()));
  }

  void createCheckpoint(Path target) {
    flush();
    files.createCheckpoint(target);
  }

  @Override
  public void flush() {
    freezeBuffer();
    flushFrozenBuffers();
  }

  @Override
  public BooleanSupplier createFlushCondition() {
    Future<?> result = version.getActiveBuffer().getFlushResult();
    return () -> result.state() == Future.State.SUCCESS;
  }

  @Override
  public CompletableFuture<Void> purgeFiles() {
    return CompletableFuture.runAsync(
        () -> {
          flush();
          List<Path> oldFiles = files.compactFiles();
          while (oldFiles.stream().anyMatch(Files::exists)) {
            files.checkUsable();
            closeIdleCursors();
            LockSupport.parkNanos(PURGE_POLL_NANOS);
          }
        },
        Thread.ofPlatform().daemon().name("purge")::start);
  }

  /** Flushes, unless the store has failed. */
  @Override
  public void close() {
    try {
      if (flushFailure == null && files.isUsable()) {
        flush();
      }
    } catch (StorageException e) {
      LOGGER.warn("The last writes of a store were not flushed, and will be replayed", e);
    } finally {
      budget.removeStore(this);
      keyFilter.close();
      files.close();
    }
  }

  long getActiveBytes() {
    return version.getActiveBuffer().getByteCount();
  }

  long getFrozenBytes() {
    List<WriteBuffer> buffers = version.buffers;
    return buffers.stream().skip(1).mapToLong(WriteBuffer::getByteCount).sum();
  }

  /** Starts a new active buffer, unless the current one is empty. */
  void freezeBuffer() {
    synchronized (writeLock) {
      if (getActiveBytes() > 0) {
        keyFilter.writeHashes();
        List<WriteBuffer> buffers = new ArrayList<>(version.buffers);
        buffers.addFirst(budget.createBuffer(version.getActiveBuffer()));
        version = new Version(List.copyOf(buffers), version.idleCursors);
      }
    }
  }

  void flushInBackground() {
    try {
      flushFrozenBuffers();
    } catch (StorageException e) {
      LOGGER.error("A flush failed, and the store takes no more writes", e);
    }
  }

  /** Call it periodically. */
  void releaseIdleResources() {
    closeIdleCursors();
    keyFilter.releaseIfIdle();
  }

  /** Returns the size of the keys and values that were written since the last call. */
  long takeWrittenBytes() {
    return writtenBytes.getAndSet(0);
  }

  /** Blocks until the sorted runs are one, or until {@link #cancelMerge}. */
  void mergeRunsIfDue() {
    if (files.isUsable() && files.isMergeDue(estimateUnflushedBytes())) {
      flush();
      files.mergeRuns();
    }
  }

  void cancelMerge() {
    files.cancelMerge();
  }

  boolean hasLoadedKeyFilter() {
    return keyFilter.isLoaded();
  }

  private void closeIdleCursors() {
    removeOldestBuffers(0);
  }

  private void flushFrozenBuffers() {
    synchronized (flushLock) {
      try {
        checkWritable();
        while (version.buffers.size() > 1) {
          WriteBuffer buffer = version.buffers.getLast();
          compressionRatio = (double) files.ingest(buffer) / buffer.getByteCount();
          removeOldestBuffers(1);
          buffer.release();
          buffer.getFlushResult().complete(null);
          budget.signalFlush();
        }
      } catch (RuntimeException | Error e) {
        StorageException failure =
            e instanceof StorageException known
                ? known
                : new StorageException("A flush failed: " + e, e);
        synchronized (writeLock) {
          flushFailure = failure;
        }
        version.buffers.forEach(buffer -> buffer.getFlushResult().completeExceptionally(failure));
        // Its buffers will not be freed, so other stores must not wait for them.
        budget.removeStore(this);
        throw failure;
      }
    }
  }

  /** Replaces the idle cursors too, because they do not see the files of those buffers. */
  private void removeOldestBuffers(int count) {
    Version previous;
    synchronized (writeLock) {
      previous = version;
      version =
          new Version(
              List.copyOf(previous.buffers.subList(0, previous.buffers.size() - count)),
              new CursorPool());
    }
    previous.idleCursors.close();
  }

  private void checkWritable() {
    files.checkUsable();
    if (flushFailure != null) {
      throw new StorageException(String.valueOf(flushFailure.getMessage()), flushFailure);
    }
  }
}
