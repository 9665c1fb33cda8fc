package io.nomadtree.server.rules;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nomadtree.server.tree.Cell;
import java.util.function.Supplier;

/**
 * The serialized pages of neighboring sources that this node's leaders have answered. Each node
 * fills its {@link SourceCache} with the same pages, so the leader of a price list reads them once.
 * Thread-safe.
 */
public final class SourcePageCache {
  private static final int MAX_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 200;

  private record Page(long finalThrough, ByteString serialized) {}

  private final Cache<Cell, Page> pages =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Cell, Page>weigher((_, page) -> ENTRY_BYTES + page.serialized.size())
          .build();

  SourcePageCache() {}

  /**
   * Returns the page that begins at {@code first}, as of {@code finalThrough}. Concurrent callers
   * wait for one run of {@code reader}.
   *
   * @param writeBound at least the timestamp of the last write in the page's partition
   */
  ByteString getPage(Cell first, long finalThrough, long writeBound, Supplier<ByteString> reader) {
    return pages
        .asMap()
        .compute(
            first,
            (_, page) ->
                page != null && writeBound <= Math.min(page.finalThrough, finalThrough)
                    ? page
                    : new Page(finalThrough, reader.get()))
        .serialized;
  }

  void clear() {
    pages.invalidateAll();
  }
}
