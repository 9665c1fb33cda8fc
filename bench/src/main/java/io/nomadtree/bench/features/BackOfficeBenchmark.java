package io.nomadtree.bench.features;

import static io.nomadtree.bench.workload.Checks.checkEqual;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times the plain JSON endpoints on a new subtree with {@code nodeCount} children. */
final class BackOfficeBenchmark {
  private static final int OPERATIONS_PER_REQUEST = 50_000;
  private static final int SMALL_REQUEST_COUNT = 200;
  private static final int NODES_PER_ORDER = 10;
  private static final int NODES_PER_REFUSAL = 100;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final JsonApi api;
  private final String path;
  private final int nodeCount;
  private final Report report;

  BackOfficeBenchmark(LocalCluster cluster, String name, int nodeCount) throws IOException {
    this.cluster = cluster;
    api = JsonApi.connect(cluster);
    path = "/" + name;
    this.nodeCount = nodeCount;
    report = new Report(nodeCount);
  }

  void run() throws Exception {
    api.commit(
        Stream.of(
            "{'op':'insert','parent':'/','name':'%s','placement':'spread'}"
                .formatted(path.substring(1))));
    String inserted =
        report.measureCall(
            "JSON: insert every node",
            () ->
                commitAll(
                    i ->
                        "{'op':'insert','parent':'%s','name':'n%d','fields':{'p':1}}"
                            .formatted(path, i)));
    String repriced =
        report.measureCall(
            "JSON: set a field of every node by path", () -> commitAll(i -> formatSet(i, 2)));
    long startNanos = System.nanoTime();
    for (int i = 0; i < SMALL_REQUEST_COUNT; i++) {
      api.commit(Stream.of(formatSet(0, 3 + i)));
    }
    report.printTime(
        "JSON: set one field (mean)", (System.nanoTime() - startNanos) / SMALL_REQUEST_COUNT);
    measurePages(
        "JSON: read the subtree",
        "/v1/nodes?limit=10000&node=" + path,
        "nodes",
        "nextPageToken",
        "pageToken",
        nodeCount + 1);
    String diff = "/v1/diff?path=" + path + "&from=";
    measurePages(
        "diff: every node changed",
        diff + inserted + "&to=" + repriced,
        "changes",
        "nextAfter",
        "after",
        nodeCount);
    measurePages(
        "diff: one node changed",
        diff + repriced + "&to=latest",
        "changes",
        "nextAfter",
        "after",
        1);
    try (Device device =
        Device.open(
            new MemoryStore(),
            ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken()))) {
      device.subscribe(List.of(Subscription.newBuilder().setPath(path).setDepth(0).build()));
      measureOrders(device);
      measureInbox(device);
    }
    report.measure(
        "JSON: delete the subtree",
        () -> api.commit(Stream.of("{'op':'delete','node':'%s'}".formatted(path))));
  }

  private void measureOrders(Device device) throws Exception {
    device.sync(SYNC_TIMEOUT);
    String from = api.commit(Stream.of(formatSet(0, 0)));
    int orderCount = Math.ceilDiv(nodeCount, NODES_PER_ORDER);
    for (int i = 0; i < orderCount; i++) {
      device.transact(
          transaction -> {
            NodeId top = transaction.resolve(path);
            NodeId order = transaction.insert(top, "", Map.of("status", "new"));
            for (int line = 1; line < NODES_PER_ORDER; line++) {
              transaction.insert(order, "", Map.of("sku", "s" + line, "quantity", line));
            }
            transaction.add(top, "orderCount", 1);
          });
    }
    device.sync(SYNC_TIMEOUT);
    report.measure(
        "feed: " + orderCount + " orders",
        () -> checkEqual("events", orderCount, countEvents(from)));
    measurePages(
        "history: " + orderCount + " versions",
        "/v1/history?limit=1000&node=" + path,
        "versions",
        "nextTo",
        "to",
        orderCount + 1);
    report.measure("history: newest 100 versions", () -> api.get("/v1/history?node=" + path));
  }

  private void measureInbox(Device device) throws Exception {
    String after =
        api.commit(
            Stream.of("{'op':'set','node':'%s','field':'hold','value':true}".formatted(path)));
    int refusalCount = Math.ceilDiv(nodeCount, NODES_PER_REFUSAL);
    for (int i = 0; i < refusalCount; i++) {
      device.transact(
          transaction -> transaction.expectEquals(transaction.resolve(path), "hold", null));
    }
    device.sync(SYNC_TIMEOUT);
    report.measure(
        "inbox: " + refusalCount + " refusals",
        () ->
            checkEqual(
                "refusals",
                Math.min(refusalCount, 1000),
                api.get("/v1/inbox?limit=1000&after=" + after).get("transactions").size()));
  }

  private int countEvents(String from) throws IOException, InterruptedException {
    JsonNode page = api.get("/v1/feed?limit=1000&from=" + from);
    int eventCount = page.get("events").size();
    while (page.get("hasMore").booleanValue()) {
      page = api.get("/v1/feed?limit=1000&cursor=" + page.get("cursor").textValue());
      eventCount += page.get("events").size();
    }
    return eventCount;
  }

  /** Passes each page's {@code nextKey} as {@code parameter} to get the next one. */
  private void measurePages(
      String feature,
      String query,
      String itemsKey,
      String nextKey,
      String parameter,
      int expectedCount)
      throws Exception {
    report.measure(
        feature,
        () -> {
          JsonNode page = api.get(query);
          int itemCount = page.get(itemsKey).size();
          while (page.hasNonNull(nextKey)) {
            page = api.get(query + "&" + parameter + "=" + page.get(nextKey).textValue());
            itemCount += page.get(itemsKey).size();
          }
          checkEqual(itemsKey, expectedCount, itemCount);
        });
  }

  /** Returns the last commit timestamp. */
  private String commitAll(IntFunction<String> createOperation)
      throws IOException, InterruptedException {
    String timestamp = "";
    for (int first = 0; first < nodeCount; first += OPERATIONS_PER_REQUEST) {
      int end = Math.min(nodeCount, first + OPERATIONS_PER_REQUEST);
      timestamp = api.commit(IntStream.range(first, end).mapToObj(createOperation));
    }
    return timestamp;
  }

  private String formatSet(int nodeIndex, int value) {
    return "{'op':'set','node':'%s/n%d','field':'p','value':%d}".formatted(path, nodeIndex, value);
  }
}
