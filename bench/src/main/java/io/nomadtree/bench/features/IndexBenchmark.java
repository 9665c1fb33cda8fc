package io.nomadtree.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import io.nomadtree.simulator.report.Percentiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The program behind {@code bench/time-indexes}. Each account has its own partition and a contact,
 * and each fifth has an order. Every answer is checked.
 */
public final class IndexBenchmark {
  private static final int ACCOUNTS_PER_TERRITORY = 500;
  private static final int ACCOUNTS_PER_ORDER = 5;
  private static final int ACCOUNTS_PER_HOLD = 100;
  private static final int LOOKUP_COUNT = 2000;
  private static final int LOADER_COUNT = 8;

  private final LocalCluster cluster;
  private final int accountCount;
  private final Random random = new Random();

  private IndexBenchmark(LocalCluster cluster, int accountCount) {
    this.cluster = cluster;
    this.accountCount = accountCount;
  }

  /** Takes the work directory and the number of territories. */
  public static void main(String[] arguments) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withShardCount(6).withBasePort(0);
    try (LocalCluster cluster = LocalCluster.start(Path.of(arguments[0], "cluster"), options)) {
      new IndexBenchmark(cluster, Integer.parseInt(arguments[1]) * ACCOUNTS_PER_TERRITORY).run();
    }
  }

  /** Declares the indexes "phone" and "status", and returns once they are built. */
  public static void buildIndexes(JsonClient client) throws IOException, InterruptedException {
    for (Map.Entry<String, String> index :
        List.of(
            Map.entry("phone", "/territories/*/*/*"),
            Map.entry("status", "/territories/*/*/orders/*"))) {
      ObjectNode request =
          Json.createObject().put("name", index.getKey()).put("field", index.getKey());
      request.putArray("paths").add(index.getValue());
      client.post("/v1/indexes/create", request);
    }
    while (client.get("/v1/indexes", Map.of()).findValuesAsText("state").contains("building")) {
      Thread.sleep(100);
    }
  }

  private void run() throws Exception {
    loadTree();
    long startNanos = System.nanoTime();
    buildIndexes(new JsonClient(cluster.getEndpoint()));
    System.out.printf(
        Locale.ROOT,
        "accounts=%d build_seconds=%.1f%n",
        accountCount,
        (System.nanoTime() - startNanos) / 1e9);
    timeQueries("after the build");
    for (int nodeId : cluster.getNodeIds()) {
      cluster.stopNode(nodeId);
    }
    cluster.startMissingNodes();
    cluster.awaitHealthy();
    cluster.awaitWarm();
    timeQueries("after a restart");
  }

  private void loadTree() throws Exception {
    JsonApi api = JsonApi.connect(cluster);
    api.commit(Stream.of("{'op':'insert','parent':'/','name':'territories'}"));
    List<Callable<String>> loads = new ArrayList<>();
    for (int first = 0; first < accountCount; first += ACCOUNTS_PER_TERRITORY) {
      int firstAccount = first;
      loads.add(() -> api.commit(listOperations(firstAccount).stream()));
    }
    try (ExecutorService loaders = Executors.newFixedThreadPool(LOADER_COUNT)) {
      for (Future<String> load : loaders.invokeAll(loads)) {
        load.get();
      }
    }
  }

  private static List<String> listOperations(int firstAccount) {
    List<String> operations = new ArrayList<>();
    operations.add(
        "{'op':'insert','parent':'/territories','name':'t%d','placement':'spread','as':'t'}"
            .formatted(firstAccount / ACCOUNTS_PER_TERRITORY));
    for (int account = firstAccount; account < firstAccount + ACCOUNTS_PER_TERRITORY; account++) {
      operations.add(
          """
          {'op':'insert','parent':'$t','name':'a%1$d','placement':'near','as':'a%1$d',
           'fields':{'company':'Company %1$d','balance':0,'credit':5000}},
          {'op':'insert','parent':'$a%1$d','name':'contact','fields':{'phone':'%2$s'}}
          """
              .formatted(account, formatPhone(account)));
      if (account % ACCOUNTS_PER_ORDER == 0) {
        operations.add(
            """
            {'op':'ensure','parent':'$a%1$d','name':'orders','as':'o%1$d'},
            {'op':'insert','parent':'$o%1$d','name':'%1$d','fields':{'status':'%2$s','total':12.50}}
            """
                .formatted(account, account % ACCOUNTS_PER_HOLD == 0 ? "hold" : "accepted"));
      }
    }
    return operations;
  }

  /** The factor is odd, so the numbers are distinct, and in another order than the accounts. */
  private static String formatPhone(int account) {
    return "555-" + Integer.toUnsignedString(account * 0x9e3779b1);
  }

  private void timeQueries(String phase) throws IOException, InterruptedException {
    JsonApi api = JsonApi.connect(cluster);
    LongStream.Builder lookupMicros = LongStream.builder();
    for (int i = 0; i < LOOKUP_COUNT; i++) {
      int account = random.nextInt(accountCount);
      JsonNode page = timeRequest(api, "index=phone&equals=" + formatPhone(account), lookupMicros);
      String path =
          "/territories/t%d/a%d/contact".formatted(account / ACCOUNTS_PER_TERRITORY, account);
      if (!page.findValuesAsText("path").equals(List.of(path))) {
        throw new IOException("the phone number of " + path + " finds " + page);
      }
    }
    LongStream.Builder pageMicros = LongStream.builder();
    Set<String> heldNames = new HashSet<>();
    for (String query = "index=status&equals=hold"; query != null; ) {
      JsonNode page = timeRequest(api, query, pageMicros);
      for (String name : page.findValuesAsText("name")) {
        if (Integer.parseInt(name) % ACCOUNTS_PER_HOLD != 0 || !heldNames.add(name)) {
          throw new IOException("order " + name + " is not on hold, or was listed twice");
        }
      }
      query =
          page.hasNonNull("nextPageToken")
              ? "pageToken=" + page.get("nextPageToken").textValue()
              : null;
    }
    if (heldNames.size() != accountCount / ACCOUNTS_PER_HOLD) {
      throw new IOException("only " + heldNames.size() + " orders on hold were listed");
    }
    Percentiles lookups = Percentiles.ofMicros(lookupMicros.build());
    Percentiles pages = Percentiles.ofMicros(pageMicros.build());
    System.out.printf(
        Locale.ROOT,
        "%s: phone_p50_ms=%.1f phone_p99_ms=%.1f phone_max_ms=%.1f page_p50_ms=%.1f page_p99_ms=%.1f page_max_ms=%.1f%n",
        phase,
        lookups.p50(),
        lookups.p99(),
        lookups.max(),
        pages.p50(),
        pages.p99(),
        pages.max());
  }

  private static JsonNode timeRequest(JsonApi api, String query, LongStream.Builder micros)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    JsonNode page = api.get("/v1/query?" + query);
    micros.add((System.nanoTime() - startNanos) / 1000);
    return page;
  }
}
