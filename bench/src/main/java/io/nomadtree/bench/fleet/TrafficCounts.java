package io.nomadtree.bench.fleet;

import static io.nomadtree.bench.fleet.TrafficMeter.CALLS;
import static io.nomadtree.bench.fleet.TrafficMeter.MESSAGES;
import static io.nomadtree.bench.fleet.TrafficMeter.PACKETS;
import static io.nomadtree.bench.fleet.TrafficMeter.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts what can grow with the cluster: around a storm, and for each of its syncs. */
final class TrafficCounts implements StormObserver {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(2);
  private static final Duration WINDOW = Duration.ofSeconds(8);
  private static final int REQUEST_COUNT = 20;
  private static final int TIMEOUT_MILLIS = 60_000;

  private final Workload workload;
  private final List<String> rows = new ArrayList<>();
  private @Nullable LocalCluster cluster;
  private @Nullable TrafficMeter meter;
  private Counters idleRates = new Counters();
  private Counters stormStart = new Counters();

  private interface Request {
    void send(int index) throws IOException, InterruptedException;
  }

  TrafficCounts(Workload workload) {
    this.workload = workload;
  }

  /** Returns a Markdown table. */
  String formatTable() {
    return "| Count | Value | Largest parts |\n|---|---|---|\n" + String.join("\n", rows);
  }

  @Override
  public void onStormStart(LocalCluster running) throws IOException, InterruptedException {
    cluster = running;
    System.err.println("counting the traffic without syncs; the first arrives in over a minute");
    running.awaitSettled();
    meter = new TrafficMeter(running);
    addRow("Live heap of the fullest node, MB", measureLiveHeapBytes() / 1e6, "");
    idleRates = measureRates();
    addTrafficRows("Idle, each second on each node", idleRates, running.getNodeIds().size());
    countLiveUpdates();
    countWaitingConsumer();
    Thread.sleep(SETTLE_TIME);
    stormStart = meter.takeSample();
  }

  @Override
  public void onStormEnd() throws IOException, InterruptedException {
    Counters storm = getMeter().measureSince(stormStart, idleRates);
    int syncCount = workload.fleet().deviceCount();
    addTrafficRows("One sync", storm, syncCount);
    Map<String, Double> callsByNode = storm.groupValues(TrafficMeter.CALLS_BY_NODE, id -> id);
    addRow(
        "Calls of the busiest node, in even shares",
        Collections.max(callsByNode.values()) * callsByNode.size() / storm.sumValues(CALLS),
        formatParts(callsByNode, syncCount));
    JsonClient client = new JsonClient(getCluster().getEndpoint());
    TreeLayout layout = new TreeLayout(workload.tree());
    Map<String, Double> callsByShard = TrafficMeter.sumByLabel(storm, CALLS, "shard");
    for (String path : List.of("/", layout.getPricesPath())) {
      JsonNode reply = client.get("/v1/tree", Map.of("node", path, "depth", 0));
      long key = NodeId.parse(reply.findValue("id").textValue()).placementKey();
      String shardId = Integer.toString(getCluster().getShardMap().getShardId(key));
      addRow(
          "One sync: calls to the shard of `" + path + "`",
          callsByShard.getOrDefault(shardId, 0.0) / syncCount,
          "an even share is %.2f"
              .formatted(storm.sumValues(CALLS) / syncCount / workload.cluster().shardCount()));
    }
    String territory = layout.getTerritoryPath(0);
    countRequests(
        "One read of a node", _ -> client.get("/v1/tree", Map.of("node", territory, "depth", 0)));
    // A guard alone changes nothing, so the checker need not know the transaction.
    countRequests(
        "One `/v1/transact`", index -> client.post("/v1/transact", createGuard(index, territory)));
  }

  private static JsonNode createGuard(int index, String path) {
    ObjectNode body = new JsonMapper().createObjectNode().put("idempotencyKey", "guard-" + index);
    body.putArray("operations")
        .addObject()
        .put("op", "expect")
        .put("node", path)
        .put("field", "absent")
        .putNull("equals");
    return body;
  }

  private void countLiveUpdates() throws IOException, InterruptedException {
    List<HttpURLConnection> streams = new ArrayList<>();
    try {
      for (String url : getCluster().getUrls()) {
        streams.add(getCluster().getClient().openConnection(url + "/v1/watch", TIMEOUT_MILLIS));
        streams.getLast().setRequestProperty("Content-Type", "application/json");
        streams.getLast().setDoOutput(true);
        try (OutputStream body = streams.getLast().getOutputStream()) {
          body.write(
              "{\"subscriptions\": [{\"path\": \"/prices\"}]}".getBytes(StandardCharsets.UTF_8));
        }
        var _ = streams.getLast().getInputStream();
      }
      addTrafficRows(
          "A live-update stream on each node, each second on each node",
          measureRates(),
          streams.size());
    } finally {
      streams.forEach(HttpURLConnection::disconnect);
    }
  }

  private void countWaitingConsumer() throws IOException, InterruptedException {
    // The nodes keep serving the closed streams until their next heartbeat.
    Counters earlierRates = measureRates();
    String url =
        getCluster().getUrls().getFirst() + "/v1/feed?from=latest&waitMillis=" + WINDOW.toMillis();
    Counters start = getMeter().takeSample();
    getCluster().getClient().openConnection(url, TIMEOUT_MILLIS).getInputStream().close();
    Counters counters =
        getMeter()
            .measureSince(start, idleRates)
            .addAll(earlierRates, (double) -WINDOW.toSeconds());
    addTrafficRows("A waiting feed consumer, each second", counters, (double) WINDOW.toSeconds());
  }

  private void countRequests(String title, Request request)
      throws IOException, InterruptedException {
    Counters start = getMeter().takeSample();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      request.send(index);
    }
    Counters counters = getMeter().measureSince(start, idleRates);
    addCallRow(title, counters, REQUEST_COUNT);
  }

  /** Returns the counts of one second, less the idle ones if those are known. */
  private Counters measureRates() throws IOException, InterruptedException {
    Thread.sleep(SETTLE_TIME);
    Counters start = getMeter().takeSample();
    Thread.sleep(WINDOW);
    Counters counters = getMeter().measureSince(start, idleRates);
    return new Counters().addAll(counters, 1 / counters.sumValues(SECONDS));
  }

  private double measureLiveHeapBytes() throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    double maxBytes = 0;
    for (int nodeId : getCluster().getNodeIds()) {
      new ProcessBuilder(jcmd, Long.toString(getCluster().getPid(nodeId).orElseThrow()), "GC.run")
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
      Counters metrics = new NodeSampler(getCluster()).sampleMetrics(nodeId);
      maxBytes = Math.max(maxBytes, metrics.sumValues("jvm_memory_pool_used_bytes{pool=\"G1 Old"));
    }
    return maxBytes;
  }

  private void addTrafficRows(String title, Counters counters, double unitCount) {
    addCallRow(title, counters, unitCount);
    addRow(
        title + ": messages",
        counters.sumValues(MESSAGES) / unitCount,
        formatParts(TrafficMeter.sumByLabel(counters, MESSAGES, "channel"), unitCount));
    addRow(title + ": packets", counters.sumValues(PACKETS) / unitCount, "");
  }

  private void addCallRow(String title, Counters counters, double unitCount) {
    addRow(
        title + ": calls",
        counters.sumValues(CALLS) / unitCount,
        formatParts(TrafficMeter.sumByLabel(counters, CALLS, "kind"), unitCount));
  }

  private void addRow(String title, double value, String parts) {
    rows.add(String.format(Locale.ROOT, "| %s | %.2f | %s |", title, value, parts));
  }

  private static String formatParts(Map<String, Double> parts, double unitCount) {
    return parts.entrySet().stream()
        .filter(part -> part.getValue() / unitCount >= 0.05)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(6)
        .map(
            part ->
                String.format(
                    Locale.ROOT, "%s: %.2f", part.getKey().strip(), part.getValue() / unitCount))
        .collect(Collectors.joining(", "));
  }

  private LocalCluster getCluster() {
    return Objects.requireNonNull(cluster);
  }

  private TrafficMeter getMeter() {
    return Objects.requireNonNull(meter);
  }
}
