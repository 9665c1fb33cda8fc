package io.nomadtree.server.storage;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the write buffers of a node's stores share, and the threads that flush them.
 * Thread-safe.
 */
final class WriteBufferBudget implements AutoCloseable {
  /** Also keeps a buffer and one more batch within the addresses of a {@link RecordArena}. */
  private static final long MAX_BUFFER_BYTES = 128 << 20;

  /** An idle cursor keeps the files on disk that a compaction has replaced. */
  private static final long CURSOR_LIFETIME_SECONDS = 5;

  private final long maxBytes;
  private final SlabPool slabs;
  private final Set<BufferedStore> stores = ConcurrentHashMap.newKeySet();
  private final ExecutorService flushers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("flush-", 1).factory());
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cursor-expiry").factory());

  private final IdleCompactor idleCompactor =
      new IdleCompactor(task -> Thread.ofPlatform().daemon().name("idle-compaction").start(task));

  WriteBufferBudget(long maxBytes) {
    this.maxBytes = maxBytes;
    slabs = new SlabPool(maxBytes);
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              stores.forEach(BufferedStore::releaseIdleResources);
              slabs.clearIfIdle();
              idleCompactor.observePeriod(stores);
            },
            CURSOR_LIFETIME_SECONDS,
            CURSOR_LIFETIME_SECONDS,
            TimeUnit.SECONDS);
  }

  WriteBuffer createBuffer(@Nullable WriteBuffer previous) {
    return new WriteBuffer(slabs, previous);
  }

  void addStore(BufferedStore store) {
    stores.add(store);
  }

  synchronized void removeStore(BufferedStore store) {
    stores.remove(store);
    notifyAll();
  }

  /**
   * Call it after a buffer has grown. It starts to flush the largest buffer once the active ones
   * use 60% of the budget, and blocks while all buffers together exceed the budget.
   */
  synchronized void enforce() {
    while (true) {
      BufferedStore largest = null;
      long activeBytes = 0;
      long frozenBytes = 0;
      for (BufferedStore store : stores) {
        activeBytes += store.getActiveBytes();
        frozenBytes += store.getFrozenBytes();
        if (largest == null || store.getActiveBytes() > largest.getActiveBytes()) {
          largest = store;
        }
      }
      if (largest != null
          && (activeBytes > maxBytes * 3 / 5 || largest.getActiveBytes() > MAX_BUFFER_BYTES)) {
        startFlush(largest);
      } else if (activeBytes + frozenBytes > maxBytes) {
        awaitFlush();
      } else {
        return;
      }
    }
  }

  void startFlush(BufferedStore store) {
    store.freezeBuffer();
    flushFrozenBuffers(store);
  }

  /** Returns at once. */
  void flushFrozenBuffers(BufferedStore store) {
    flushers.execute(store::flushInBackground);
  }

  /** Reports that a flush has ended. */
  synchronized void signalFlush() {
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private void awaitFlush() {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException("Interrupted while waiting for a flush", e);
    }
  }

  @Override
  public void close() {
    timer.shutdown();
    flushers.shutdown();
  }
}
