package io.nomadtree.simulator.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.simulator.report.Report;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CountDownLatch;

/** Follows the change feed during a storm, as an order system does. Not thread-safe. */
final class FeedConsumer {
  /** The limit of the API. On many shards, a page takes nearly the same time at any size. */
  private static final int PAGE_EVENT_COUNT = 10_000;

  /** Short, because the nodes' CPU is measured until the last request has ended. */
  private static final int WAIT_MILLIS = 250;

  private final JsonClient client;
  private String cursor;
  private String lastTimestamp = "";
  private long eventCount;
  private long misorderedCount;

  /** Starts after the latest event. */
  FeedConsumer(ClusterEndpoint endpoint) throws IOException, InterruptedException {
    client = new JsonClient(endpoint);
    client.retryWithoutTimeout(_ -> {});
    cursor = client.get("/v1/feed", Map.of("from", "latest")).get("cursor").textValue();
  }

  /** Reads until {@code drained} is open and the feed has no further event. */
  void readEvents(CountDownLatch drained) throws IOException, InterruptedException {
    boolean isDone = false;
    while (!isDone) {
      boolean wasDrained = drained.getCount() == 0;
      JsonNode page =
          client.get(
              "/v1/feed",
              Map.of(
                  "cursor",
                  cursor,
                  "limit",
                  PAGE_EVENT_COUNT,
                  "waitMillis",
                  wasDrained ? 0 : WAIT_MILLIS));
      for (JsonNode event : page.get("events")) {
        String timestamp = event.get("timestamp").textValue();
        misorderedCount += timestamp.compareTo(lastTimestamp) > 0 ? 0 : 1;
        lastTimestamp = timestamp;
        eventCount++;
      }
      cursor = page.get("cursor").textValue();
      isDone = wasDrained && page.get("events").isEmpty() && !page.get("hasMore").booleanValue();
    }
  }

  Report.Feed getResult() {
    return new Report.Feed(eventCount, misorderedCount);
  }
}
