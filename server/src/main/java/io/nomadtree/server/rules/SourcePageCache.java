package io.nomadtree.server.rules;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nomadtree.server.tree.Cell;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The compressed pages of neighboring sources that this node's leaders have answered. Each node
 * fills its {@link SourceCache} with the same pages, so the leader of a price list reads them once.
 * Thread-safe.
 */
public final class SourcePageCache {
  private static final int MAX_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 200;

  /**
   * A cold page takes 10 to 20 ms, for which all uploads with a miss wait. Without this limit, a
   * node that takes over in a storm would spend over a core on prefetching.
   */
  private static final long READ_INTERVAL_MILLIS = 50;

  private static final int MAX_READ_BURST_COUNT = 4;

  private record Page(long finalThrough, ByteString serialized) {}

  private final Cache<Cell, Page> pages =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Cell, Page>weigher((_, page) -> ENTRY_BYTES + page.serialized.size())
          .build();

  private long nextReadMillis = Long.MIN_VALUE;

  SourcePageCache() {}

  /**
   * Returns the page that begins at {@code first}, as of {@code finalThrough}, or null if it is not
   * cached and too many have been read lately. Concurrent callers wait for one run of {@code
   * reader}.
   *
   * @param writeBound at least the timestamp of the last write in the page's partition
   * @param nowMillis from the monotonic clock
   */
  @Nullable ByteString findPage(
      Cell first, long finalThrough, long writeBound, long nowMillis, Supplier<ByteString> reader) {
    Page found =
        pages
            .asMap()
            .compute(
                first,
                (_, page) -> {
                  if (page != null && writeBound <= Math.min(page.finalThrough, finalThrough)) {
                    return page;
                  }
                  return tryAcquireRead(nowMillis) ? new Page(finalThrough, reader.get()) : null;
                });
    return found == null ? null : found.serialized;
  }

  private synchronized boolean tryAcquireRead(long nowMillis) {
    nextReadMillis =
        Math.max(nextReadMillis, nowMillis - (MAX_READ_BURST_COUNT - 1) * READ_INTERVAL_MILLIS);
    if (nextReadMillis > nowMillis) {
      return false;
    }
    nextReadMillis += READ_INTERVAL_MILLIS;
    return true;
  }

  void clear() {
    pages.invalidateAll();
  }
}
