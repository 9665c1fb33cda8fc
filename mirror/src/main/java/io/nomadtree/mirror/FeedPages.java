package io.nomadtree.mirror;

import io.nomadtree.mirror.FeedPage.Position;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feed ahead. A reply begins with its cursor, so the node prepares the next page while
 * earlier ones are transferred, parsed and written. For one thread.
 */
final class FeedPages implements AutoCloseable {
  private static final int PAGE_SIZE = 10_000;
  private static final int QUEUED_PAGE_COUNT = 2;
  private static final int WAIT_MILLIS = 10_000;

  /** The next request has started at {@code announced}, which is null after a failure. */
  private record Reply(@Nullable Position announced, Future<FeedPage> page) {}

  private final JsonClient client;
  private final String path;
  private final boolean isFollowing;
  private BlockingQueue<Reply> replies = new ArrayBlockingQueue<>(QUEUED_PAGE_COUNT);
  private Thread reader;

  /** Unless {@code isFollowing}, the last page is the first one without {@code hasMore}. */
  FeedPages(JsonClient client, String path, String cursor, boolean isFollowing) {
    this.client = client;
    this.path = path;
    this.isFollowing = isFollowing;
    reader = startReader(new Position(cursor, /* hasMore= */ true), replies);
  }

  private Thread startReader(Position start, BlockingQueue<Reply> queue) {
    return Thread.ofPlatform().daemon().name("feed").start(() -> readPages(start, queue));
  }

  private void readPages(Position start, BlockingQueue<Reply> queue) {
    Position position = start;
    Future<FeedPage> lastPage = CompletableFuture.completedFuture(null);
    try {
      while (position != null && (isFollowing || position.hasMore())) {
        CompletableFuture<@Nullable Position> announced = new CompletableFuture<>();
        lastPage = requestPage(position.cursor(), announced);
        position = announced.get();
        queue.put(new Reply(position, lastPage));
      }
    } catch (InterruptedException | ExecutionException _) {
      // The mirror has closed it.
      lastPage.cancel(true);
    }
  }

  private Future<FeedPage> requestPage(
      String cursor, CompletableFuture<@Nullable Position> announced) {
    int waitMillis = isFollowing ? WAIT_MILLIS : 0;
    Map<String, Object> query =
        Map.of("cursor", cursor, "path", path, "limit", PAGE_SIZE, "waitMillis", waitMillis);
    FutureTask<FeedPage> page =
        new FutureTask<>(
            () -> {
              try {
                return client.get(
                    "/v1/feed", query, input -> FeedPage.parse(input, announced::complete));
              } finally {
                announced.complete(null);
              }
            });
    Thread.startVirtualThread(page);
    return page;
  }

  boolean hasQueuedPage() {
    Reply next = replies.peek();
    return next != null && next.page.isDone();
  }

  FeedPage takePage() throws IOException, InterruptedException {
    Reply reply = replies.take();
    try {
      FeedPage page = reply.page.get();
      // The request was repeated after a part of its reply, and the new page ends elsewhere.
      if (!page.position().equals(reply.announced)) {
        close();
        replies = new ArrayBlockingQueue<>(QUEUED_PAGE_COUNT);
        reader = startReader(page.position(), replies);
      }
      return page;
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
    replies.forEach(reply -> reply.page.cancel(true));
  }
}
