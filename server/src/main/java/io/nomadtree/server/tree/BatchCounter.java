package io.nomadtree.server.tree;

import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.StorageException;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;

/**
 * Counts the write batches of a tree, equally on every replica. A batch is <em>applied</em> once
 * the store and then the cached partitions have it. One thread starts batches; any thread reads.
 */
final class BatchCounter {
  private static final long POLL_NANOS = 20_000;
  private static final int MAX_POLL_COUNT = 500_000;

  private volatile long startedNumber;
  private volatile long appliedNumber;
  private long lastRewriteNumber;

  BatchCounter(KeyValueStore store) {
    byte[] stored = store.get(TreeKeys.createBatchNumberKey());
    if (stored != null) {
      startedNumber = BigEndian.getLong(stored, 0);
      appliedNumber = startedNumber;
      lastRewriteNumber = stored.length > Long.BYTES ? BigEndian.getLong(stored, Long.BYTES) : 0;
    }
  }

  /** Makes {@code batch} the next one, and returns its number. {@link #finishBatch} follows. */
  long startBatch(WriteBatch batch) {
    long number = startedNumber + 1;
    startedNumber = number;
    batch.put(
        TreeKeys.createBatchNumberKey(),
        ByteBuffer.allocate(2 * Long.BYTES).putLong(number).putLong(lastRewriteNumber).array());
    return number;
  }

  /** As {@link #startBatch}, for a batch that voids whatever was derived before it. */
  long startRewrite(WriteBatch batch) {
    lastRewriteNumber = startedNumber + 1;
    return startBatch(batch);
  }

  void finishBatch(long number) {
    appliedNumber = number;
  }

  long getStartedNumber() {
    return startedNumber;
  }

  long getAppliedNumber() {
    return appliedNumber;
  }

  /** For the thread that starts batches. */
  long getLastRewriteNumber() {
    return lastRewriteNumber;
  }

  /** Waits until the cached partitions have each batch that the store had before this call. */
  void awaitStartedBatch() {
    long number = startedNumber;
    for (int i = 0; appliedNumber < number; i++) {
      if (i == MAX_POLL_COUNT) {
        throw new StorageException("The tree's write batch " + number + " was not written", null);
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
