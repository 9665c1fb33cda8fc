package io.nomadtree.mirror;

import io.nomadtree.mirror.FeedPage.Position;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Reads the next page of the feed while earlier ones are parsed and written. */
final class FeedPages implements AutoCloseable {
  private static final int PAGE_SIZE = 10_000;
  private static final int QUEUED_PAGE_COUNT = 2;
  private static final int WAIT_MILLIS = 10_000;

  private final BlockingQueue<Future<FeedPage>> pages = new ArrayBlockingQueue<>(QUEUED_PAGE_COUNT);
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
        Position position = new Position(firstCursor, /* hasMore= */ true);
        int waitMillis = isFollowing ? WAIT_MILLIS : 0;
        while (isFollowing || position.hasMore()) {
          byte[] page =
              client.get(
                  "/v1/feed",
                  Map.of(
                      "cursor",
                      position.cursor(),
                      "path",
                      path,
                      "limit",
                      PAGE_SIZE,
                      "waitMillis",
                      waitMillis),
                  InputStream::readAllBytes);
          position = FeedPage.parsePosition(page);
          FutureTask<FeedPage> parsing = new FutureTask<>(() -> FeedPage.parse(page));
          pages.put(parsing);
          Thread.startVirtualThread(parsing);
        }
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

  FeedPage takePage() throws IOException, InterruptedException {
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
