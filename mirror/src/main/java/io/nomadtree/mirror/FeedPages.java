package io.nomadtree.mirror;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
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
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  private record Position(String cursor, boolean hasMore) {}

  private final BlockingQueue<Future<JsonNode>> pages = new ArrayBlockingQueue<>(QUEUED_PAGE_COUNT);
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
        while (isFollowing || position.hasMore) {
          byte[] page =
              client.get(
                  "/v1/feed",
                  Map.of(
                      "cursor",
                      position.cursor,
                      "path",
                      path,
                      "limit",
                      PAGE_SIZE,
                      "waitMillis",
                      waitMillis),
                  InputStream::readAllBytes);
          position = parsePosition(page);
          FutureTask<JsonNode> parsing = new FutureTask<>(() -> Json.parse(page));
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

  /** Both keys precede the events, so the next request need not wait until those are parsed. */
  private static Position parsePosition(byte[] page) throws IOException {
    String cursor = null;
    Boolean hasMore = null;
    try (JsonParser parser = JSON_FACTORY.createParser(page)) {
      parser.nextToken();
      while (cursor == null || hasMore == null) {
        switch (parser.nextFieldName()) {
          case "cursor" -> cursor = parser.nextTextValue();
          case "hasMore" -> hasMore = parser.nextBooleanValue();
          case null -> throw new IOException("a page of the feed lacks cursor or hasMore");
          default -> {
            parser.nextToken();
            parser.skipChildren();
          }
        }
      }
    }
    return new Position(cursor, hasMore);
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
