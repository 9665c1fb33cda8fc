package io.nomadtree.server.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves with one cache miss that a store lacks a key, where RocksDB would consult a filter in each
 * sorted run. The store holds the hashes of its filtered keys in reserved records, which reach the
 * disk in the same file as those keys. The first lookup loads them in the background, so a replica
 * that does not lead uses no memory for them. Hashes are never removed. Thread-safe.
 */
final class KeyFilter {
  /** What the filters of a node share. */
  static final class Pool implements AutoCloseable {
    private final Predicate<byte[]> isFiltered;
    private final Semaphore freeBytes;
    private final ExecutorService loader;

    Pool(Predicate<byte[]> isFiltered, long maxBytes, ExecutorService loader) {
      this.loader = loader;
      this.isFiltered = isFiltered;
      freeBytes = new Semaphore(Math.clamp(maxBytes, 0, Integer.MAX_VALUE));
    }

    @Override
    public void close() {
      loader.shutdown();
    }
  }

  /** The prefix of the hash records. As a key, it says that they cover all filtered keys. */
  static final byte[] RESERVED_PREFIX = new KeyBuilder(-1).addLong(-1).build();

  private static final Logger LOGGER = LoggerFactory.getLogger(KeyFilter.class);
  private static final int FIRST_RECORD_BYTES = 1 << 10;
  private static final int MAX_RECORD_BYTES = 256 << 10;
  private static final int MIN_CAPACITY = 1 << 12;

  /** After this many calls of {@link #releaseIfIdle} without a lookup, the memory is freed. */
  private static final int MAX_IDLE_PERIOD_COUNT = 120;

  private final KeyValueStore store;
  private final Pool pool;
  private final Consumer<WriteBatch> recordWriter;

  /** The store's write lock, which guards the fields that are not volatile. */
  private final Object lock;

  private ByteBuffer unwrittenHashes = ByteBuffer.allocate(FIRST_RECORD_BYTES);
  private boolean isComplete;
  private long hashCount;
  private boolean isCounted;
  private @Nullable HashFilter loadingFilter;
  private volatile @Nullable HashFilter filter;
  private volatile int idlePeriodCount;
  private volatile boolean needsLoad = true;
  private boolean isLoading;
  private boolean isClosed;

  /**
   * Creates the filter of {@code store}, which must not be written before this returns.
   *
   * @param recordWriter adds reserved records to the store, while {@code lock} is held
   * @param isComplete the store is empty or has the key {@link #RESERVED_PREFIX}
   */
  KeyFilter(
      KeyValueStore store,
      Pool pool,
      Object lock,
      Consumer<WriteBatch> recordWriter,
      boolean isComplete) {
    this.store = store;
    this.pool = pool;
    this.lock = lock;
    this.recordWriter = recordWriter;
    this.isComplete = isComplete;
  }

  /** Returns false if the store can have {@code key}. */
  boolean provesAbsence(byte[] key) {
    if (!pool.isFiltered.test(key)) {
      return false;
    }
    if (idlePeriodCount != 0) {
      idlePeriodCount = 0;
    }
    if (needsLoad) {
      startLoad();
    }
    HashFilter current = filter;
    return current != null && !current.mayContain(computeHash(key));
  }

  /** Call it with the lock, before {@code batch} is written. */
  void addKeys(WriteBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      if (pool.isFiltered.test(batch.getKey(i)) && batch.getValue(i) != null) {
        addHash(computeHash(batch.getKey(i)));
      }
    }
  }

  /** Call it with the lock, before the active buffer is frozen. */
  void writeHashes() {
    WriteBatch batch = new WriteBatch();
    if (unwrittenHashes.position() > 0) {
      batch.put(
          new KeyBuilder(RESERVED_PREFIX).addText(UUID.randomUUID().toString()).build(),
          UnsafeByteOperations.unsafeWrap(unwrittenHashes.flip()));
      unwrittenHashes = ByteBuffer.allocate(FIRST_RECORD_BYTES);
    }
    if (isComplete) {
      batch.put(RESERVED_PREFIX, ByteString.EMPTY);
    }
    recordWriter.accept(batch);
  }

  /** Call it periodically. It also allows another load after one that failed or had no memory. */
  void releaseIfIdle() {
    synchronized (lock) {
      idlePeriodCount = Math.min(idlePeriodCount + 1, MAX_IDLE_PERIOD_COUNT);
      if (idlePeriodCount == MAX_IDLE_PERIOD_COUNT) {
        replaceFilter(null);
      }
      HashFilter current = filter;
      needsLoad = !isLoading && !isClosed && (current == null || hashCount > current.getCapacity());
    }
  }

  void close() {
    synchronized (lock) {
      isClosed = true;
      needsLoad = false;
      replaceFilter(null);
    }
  }

  boolean isLoaded() {
    return filter != null;
  }

  private void addHash(int hash) {
    if (unwrittenHashes.position() == MAX_RECORD_BYTES) {
      writeHashes();
    } else if (!unwrittenHashes.hasRemaining()) {
      unwrittenHashes =
          ByteBuffer.allocate(4 * unwrittenHashes.capacity()).put(unwrittenHashes.flip());
    }
    unwrittenHashes.putInt(hash);
    hashCount++;
    if (loadingFilter != null) {
      loadingFilter.add(hash);
    }
    HashFilter current = filter;
    if (current != null) {
      current.addExclusively(hash);
      if (hashCount == current.getCapacity() && !isLoading) {
        needsLoad = true;
      }
    }
  }

  private void startLoad() {
    synchronized (lock) {
      if (needsLoad) {
        needsLoad = false;
        isLoading = true;
        pool.loader.execute(this::load);
      }
    }
  }

  private void load() {
    try {
      hashExistingKeys();
      loadHashes();
    } catch (StorageException e) {
      LOGGER.info("A key filter was not loaded: {}", e.getMessage());
    } finally {
      synchronized (lock) {
        release(loadingFilter);
        loadingFilter = null;
        isLoading = false;
      }
    }
  }

  /** Reads every key once, if an earlier version has written the store. */
  private void hashExistingKeys() {
    synchronized (lock) {
      if (isComplete) {
        return;
      }
    }
    try (KeyValueStore.Cursor cursor = store.openFlushedCursor()) {
      cursor.seek(new byte[0]);
      for (byte[] key; (key = cursor.getKey()) != null; cursor.next()) {
        if (pool.isFiltered.test(key)) {
          synchronized (lock) {
            addHash(computeHash(key));
          }
        }
      }
    }
    synchronized (lock) {
      isComplete = true;
    }
  }

  /** Reads the records only once, because a filter without memory is retried in each period. */
  private long countHashes() {
    synchronized (lock) {
      if (isCounted) {
        return hashCount;
      }
    }
    long[] storedCount = {0};
    forEachRecord(hashes -> storedCount[0] += hashes.remaining());
    synchronized (lock) {
      isCounted = true;
      hashCount = storedCount[0] + unwrittenHashes.position() / Integer.BYTES;
      return hashCount;
    }
  }

  private void loadHashes() {
    long capacity = Math.max(MIN_CAPACITY, 2 * countHashes());
    if (!pool.freeBytes.tryAcquire(
        Math.clamp(HashFilter.computeBytes(capacity), 0, Integer.MAX_VALUE))) {
      return;
    }
    HashFilter loaded = new HashFilter(capacity);
    synchronized (lock) {
      writeHashes();
      loadingFilter = loaded;
    }
    forEachRecord(
        hashes -> {
          while (hashes.hasRemaining()) {
            loaded.add(hashes.get());
          }
        });
    synchronized (lock) {
      if (!isClosed) {
        replaceFilter(loaded);
        loadingFilter = null;
      }
    }
  }

  private void forEachRecord(Consumer<IntBuffer> action) {
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      for (cursor.seek(RESERVED_PREFIX); cursor.isWithin(RESERVED_PREFIX); cursor.next()) {
        action.accept(ByteBuffer.wrap(cursor.getValue()).asIntBuffer());
      }
    }
  }

  private void replaceFilter(@Nullable HashFilter next) {
    release(filter);
    filter = next;
  }

  private void release(@Nullable HashFilter unused) {
    if (unused != null) {
      pool.freeBytes.release((int) HashFilter.computeBytes(unused.getCapacity()));
    }
  }

  private static int computeHash(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return (int) checksum.getValue();
  }
}
