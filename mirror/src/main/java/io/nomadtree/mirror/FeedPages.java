package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Reads and parses the next pages of the feed on a thread of its own, while others are written. */
final class FeedPages implements AutoCloseable {
  static final int PAGE_SIZE = 10_000;
  private static final int QUEUED_PAGE_COUNT = 2;
  private static final int WAIT_MILLIS = 10_000;

  private final BlockingQueue<CompletableFuture<JsonNode>> pages =
      new ArrayBlockingQueue<>(QUEUED_PAGE_COUNT);
  private final Thread reader;

  /** Unless {@code isFollowing}, the last page is the first one without {@code hasMore}. */
  FeedPages(JsonClient client, String path, String cursor, boolean isFollowing) {
    reader =
        Thread.ofPlatform()
            .daemon()
            .name("feed")
            .start(() -> readPages(client, path, cursor, isFollowing));
  }

  private void readPages(JsonClient client, String path, String firstCursor, boolean isFollowing) {
    try {
      try {
        JsonNode page = null;
        do {
          String cursor = page == null ? firstCursor : page.get("cursor").textValue();
          int waitMillis = isFollowing ? WAIT_MILLIS : 0;
          page =
              client.get(
                  "/v1/feed",
                  Map.of(
                      "cursor",
                      cursor,
                      "path",
                      path,
                      "limit",
                      PAGE_SIZE,
                      "waitMillis",
                      waitMillis));
          pages.put(CompletableFuture.completedFuture(page));
        } while (isFollowing || page.get("hasMore").booleanValue());
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        pages.put(CompletableFuture.failedFuture(e));
      }
    } catch (InterruptedException _) {
      // The mirror has closed it.
    }
  }

  boolean hasQueuedPage() {
    return !pages.isEmpty();
  }

  JsonNode takePage() throws IOException, InterruptedException {
    try {
      return pages.take().get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  @Override
  public void close() {
    reader.interrupt();
  }
}
