package io.nomadtree.server.tree;

import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.StorageException;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Counts the write batches of a tree, equally on every replica. The store holds the count, so a
 * reader can tell when a batch has reached it. One thread starts batches; any thread reads.
 */
final class BatchCounter {
  private static final long POLL_NANOS = 20_000;
  private static final int MAX_POLL_COUNT = 500_000;

  private final KeyValueStore store;
  private final AtomicLong writtenNumber;
  private volatile long startedNumber;

  BatchCounter(KeyValueStore store) {
    this.store = store;
    startedNumber = readStoredNumber();
    writtenNumber = new AtomicLong(startedNumber);
  }

  /** Makes {@code batch} the next one, and returns its number. The previous one is written. */
  long startBatch(WriteBatch batch) {
    long number = startedNumber + 1;
    writtenNumber.set(number - 1);
    startedNumber = number;
    batch.put(
        TreeKeys.createBatchNumberKey(), ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    return number;
  }

  long getStartedNumber() {
    return startedNumber;
  }

  /** Returns the last batch that is in the store. */
  long getWrittenNumber() {
    long known = writtenNumber.get();
    return known >= startedNumber
        ? known
        : writtenNumber.accumulateAndGet(readStoredNumber(), Math::max);
  }

  /** Waits for a batch that has started, and returns the last batch that is in the store. */
  long awaitWrite(long number) {
    for (int i = 0; i < MAX_POLL_COUNT; i++) {
      long written = getWrittenNumber();
      if (written >= number) {
        return written;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    throw new StorageException("The tree's write batch " + number + " was not written", null);
  }

  private long readStoredNumber() {
    byte[] stored = store.get(TreeKeys.createBatchNumberKey());
    return stored == null ? 0 : BigEndian.getLong(stored, 0);
  }
}
