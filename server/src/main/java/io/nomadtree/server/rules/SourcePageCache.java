package io.nomadtree.server.rules;

import io.nomadtree.server.proto.SourcePage;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.tree.Cell;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The compressed pages of sources that this node's leaders have answered. Each node fills its
 * {@link SourceCache} with the same pages, so the leader of a price list reads them once.
 * Thread-safe.
 */
public final class SourcePageCache {
  private static final int HEAP_DIVISOR = 80;
  private static final int ENTRY_BYTES = 200;

  /** An erasure under another leader changes no timestamp, so a page ends with its term. */
  record Key(long term, long horizon, Cell first) {}

  record Page(long finalThrough, SourcePage content) {}

  private final Executor bulkPool;
  private final LruCache<Key, Page> pages;
  private final AtomicLong clearCount = new AtomicLong();
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  SourcePageCache(Executor bulkPool, NodeMemory memory) {
    pages = memory.createCache(memory.getHeapBytes() / HEAP_DIVISOR);
    this.bulkPool = bulkPool;
  }

  /**
   * Queues {@code task} in the bulk pool once the previous one has ended. So the preloads of all
   * nodes take one thread, and a download never has more than one of them before it.
   */
  synchronized void runInBackground(Runnable task) {
    lastTask = lastTask.whenCompleteAsync((_, _) -> task.run(), bulkPool);
  }

  /** Replaces the page of {@code key}. {@code updater} gets the cached one, or null. */
  Page updatePage(Key key, Function<@Nullable Page, Page> updater) {
    long previousClearCount = clearCount.get();
    Page page = updater.apply(pages.get(key));
    synchronized (pages) {
      // A page that was being read during a clear can hold erased values.
      if (clearCount.get() == previousClearCount) {
        pages.put(key, page, ENTRY_BYTES + page.content.getSerializedSize());
      }
    }
    return page;
  }

  void clear() {
    synchronized (pages) {
      pages.clear();
      clearCount.incrementAndGet();
    }
  }
}
