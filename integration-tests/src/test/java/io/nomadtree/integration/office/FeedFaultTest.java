package io.nomadtree.integration.office;

import static io.nomadtree.integration.office.OfficeTestBase.assertFails;
import static io.nomadtree.integration.office.OfficeTestBase.formatInsert;
import static io.nomadtree.integration.office.OfficeTestBase.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The feed and live updates on a cluster of its own, with a leader kill, a split and a short
 * retention.
 */
@Timeout(240)
class FeedFaultTest {
  private static final int WRITER_COUNT = 6;
  private static final int ORDERS_PER_PHASE = 60;

  /** A node ID in Base64 whose placement key the split gives to the new shard. */
  private static final String UPPER_NODE =
      Base64.getEncoder().encodeToString(new NodeId(1L << 62, 1, 0).toByteArray());

  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final Map<String, String> acknowledgedOrders = new ConcurrentHashMap<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private List<ApiCaller> callers;

  @Test
  void deliversEachOrderOnceInCommitOrderThroughLeaderKillAndSplit(@TempDir Path directory)
      throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withShardCount(3).withRetention(Duration.ofSeconds(1));
    try (LocalCluster cluster = LocalCluster.start(directory, options);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String token = cluster.getAdministratorToken();
      callers =
          cluster.getUrls().stream()
              .map(url -> new ApiCaller(url, token, "/shop").withoutResends())
              .toList();
      call(api -> api.post("/v1/consumers/create", "{'name':'erp'}"));
      String start =
          call(api -> api.transact("top", formatInsert("/", "shop", "{}")))
              .get("commitTimestamp")
              .textValue();
      List<JsonNode> events = new ArrayList<>();
      try {
        List<Future<?>> writers =
            IntStream.range(0, WRITER_COUNT)
                .<Future<?>>mapToObj(writer -> threads.submit(() -> writeOrders(writer)))
                .toList();
        Future<String> reader =
            threads.submit(() -> readEvents("consumer=erp", events, () -> !isStopped.get()));
        int leader = cluster.findLeader(1);
        killLeaderUnderStreams(cluster, leader, writers, start);
        cluster.startNode(leader);
        cluster.awaitHealthy();
        call(api -> api.post("/v1/cluster/split", "{'shardId':1,'splitKey':'%d'}", 1L << 61));
        waitUntil(
            () ->
                call(api -> api.post("/v1/locate", "{'node':'%s'}", UPPER_NODE))
                        .get("shardId")
                        .intValue()
                    == 4);
        awaitOrders(writers);
        isStopped.set(true);
        for (Future<?> writer : writers) {
          writer.get();
        }
        String position = readEvents(reader.get(), events, () -> false);
        checkEvents(events);
        // The device's pin would also keep the history.
        call(api -> api.post("/v1/devices/update", "{'subject':'admin','action':'RETIRE'}"));
        checkPin(position, start);
      } finally {
        isStopped.set(true);
      }
    }
  }

  /** One stream is on a surviving node, and a device's is on the node that is killed. */
  private void killLeaderUnderStreams(
      LocalCluster cluster, int leader, List<Future<?>> writers, String start) throws Exception {
    ApiCaller survivor = callers.get(leader % callers.size());
    AtomicReference<List<String>> urls = new AtomicReference<>(List.of(cluster.getUrl(leader)));
    try (WatchReader watch = new WatchReader(survivor, "{'path':'/late'}");
        Device device =
            Device.open(new MemoryStore(), ClientOptions.of(urls::get, survivor::token))) {
      device.subscribe("/late");
      try (var _ = device.startLiveSync(failure -> isStopped.set(true))) {
        waitUntil(() -> device.getWatermark() > 0);
        awaitOrders(writers);
        cluster.killNode(leader);
        urls.set(cluster.getUrls());
        awaitOrders(writers);
        // The root's partition is on shard 1, whose new leader continues without a gap.
        JsonNode late = call(api -> api.transact("late", formatInsert("/", "late", "{}")));
        assertThat(watch.readChange(start)).isEqualTo(late.get("commitTimestamp").textValue());
        waitUntil(() -> device.read(tree -> tree.findNode("/late") != null));
      }
    }
  }

  private void checkEvents(List<JsonNode> events) {
    List<String> expected =
        acknowledgedOrders.entrySet().stream()
            .map(order -> order.getValue() + " ~/" + order.getKey())
            .sorted()
            .toList();
    assertThat(
            callers
                .getFirst()
                .summarize(
                    Json.createObject().arrayNode().addAll(events),
                    "/timestamp",
                    "/effects/0/path"))
        .isEqualTo(expected);
  }

  /** The consumer has acknowledged nothing, for far longer than the retention period. */
  private void checkPin(String endPosition, String start) throws Exception {
    List<JsonNode> events = new ArrayList<>();
    readEvents("consumer=erp", events, () -> false);
    checkEvents(events);

    String cursor = endPosition.substring("cursor=".length());
    call(api -> api.post("/v1/consumers/acknowledge", "{'name':'erp','cursor':'%s'}", cursor));
    waitUntil(() -> call(api -> api.get("/v1/feed?limit=1")).get("events").isEmpty());
    assertFails(() -> call(api -> api.get("/v1/feed?from=%s", start)), "HISTORY_PRUNED");
  }

  private void writeOrders(int writer) {
    for (int number = 0; !isStopped.get(); number++) {
      String name = writer + "-" + number;
      JsonNode verdict =
          call(
              api ->
                  api.post(
                      "/v1/transact",
                      "{'idempotencyKey':'%s','metadata':{'label':'order'},'operations':[%s]}",
                      name,
                      formatInsert("~", name, "{}")));
      acknowledgedOrders.put(name, verdict.required("commitTimestamp").textValue());
    }
  }

  /** Returns the query parameter that continues after the last page. */
  private String readEvents(String start, List<JsonNode> events, BooleanSupplier isFollowing) {
    String position = start;
    JsonNode page;
    do {
      String query = position;
      page = call(api -> api.get("/v1/feed?%s&label=order&limit=17", query));
      page.get("events").forEach(events::add);
      position = "cursor=" + page.get("cursor").textValue();
    } while (isFollowing.getAsBoolean() || page.get("hasMore").booleanValue());
    return position;
  }

  private void awaitOrders(List<Future<?>> writers) throws Exception {
    int expectedCount = acknowledgedOrders.size() + ORDERS_PER_PHASE;
    waitUntil(
        () ->
            acknowledgedOrders.size() >= expectedCount
                || writers.stream().anyMatch(Future::isDone));
  }

  /** Sends each attempt to the next node, until one does not fail transiently. */
  private JsonNode call(Function<ApiCaller, JsonNode> request) {
    while (true) {
      try {
        return request.apply(callers.get(requestCount.getAndIncrement() % callers.size()));
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }
}
