package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * The {@link Page}s that this node has named as a leader or fetched for its devices. The key is the
 * digest of the content, so an entry never goes stale, and only a leader's answer to a device's own
 * scan decides what that device gets. One for each node; thread-safe.
 */
public final class PageCache {
  /** What happens to shared pages on this node. */
  public enum Event {
    /** A leader read and compressed a page. */
    ENCODED,
    /** A leader answered with a page of another range of timestamps and the differences. */
    PATCHED,
    /** A leader found that the changes since a page of a first sync do not affect it. */
    REVALIDATED,
    /** A page that a leader had named was in this cache, or being fetched. */
    HIT,
    /** A page was fetched from a leader. */
    FETCHED,
    /** A leader no longer had a page that it had named, so the scan was repeated. */
    LOST
  }

  private static final int HEAP_BYTES_PER_PAGE = 200;

  private final LruCache<ByteString, ByteString> chunks;
  private final Map<ByteString, CompletableFuture<ByteString>> runningFetches = new HashMap<>();
  private final Map<Event, LongAdder> eventCounts = new EnumMap<>(Event.class);

  public PageCache(NodeMemory memory, long maxBytes) {
    chunks = memory.createCache(maxBytes);
    for (Event event : Event.values()) {
      eventCounts.put(event, new LongAdder());
    }
  }

  void add(Page page) {
    chunks.put(page.digest(), page.chunk(), HEAP_BYTES_PER_PAGE + (long) page.chunk().size());
  }

  /** Returns the page's chunk, or an empty string. */
  ByteString find(ByteString digest) {
    ByteString chunk = chunks.get(digest);
    return chunk == null ? ByteString.EMPTY : chunk;
  }

  /**
   * Returns the page's chunk, or an empty string if {@code fetcher} fails or yields none.
   * Concurrent calls for one digest share a fetch.
   */
  CompletableFuture<ByteString> load(
      ByteString digest, Supplier<CompletableFuture<ByteString>> fetcher) {
    CompletableFuture<ByteString> result = new CompletableFuture<>();
    synchronized (this) {
      ByteString cached = find(digest);
      CompletableFuture<ByteString> existing =
          cached.isEmpty()
              ? runningFetches.putIfAbsent(digest, result)
              : CompletableFuture.completedFuture(cached);
      if (existing != null) {
        countEvent(Event.HIT);
        return existing;
      }
    }
    var _ =
        fetcher
            .get()
            .exceptionally(_ -> ByteString.EMPTY)
            .thenAccept(
                chunk -> {
                  finishFetch(new Page(digest, chunk));
                  result.complete(chunk);
                });
    return result;
  }

  private synchronized void finishFetch(Page page) {
    runningFetches.remove(page.digest());
    countEvent(page.chunk().isEmpty() ? Event.LOST : Event.FETCHED);
    if (!page.chunk().isEmpty()) {
      add(page);
    }
  }

  void countEvent(Event event) {
    Objects.requireNonNull(eventCounts.get(event)).increment();
  }

  public long getEventCount(Event event) {
    return Objects.requireNonNull(eventCounts.get(event)).sum();
  }
}
