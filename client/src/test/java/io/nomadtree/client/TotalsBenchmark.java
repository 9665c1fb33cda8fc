package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createNode;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.FieldCondition;
import io.nomadtree.client.query.TotalsGroup;
import io.nomadtree.client.query.TotalsQuery;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.TransactionId;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Times a live monthly total in a SQLite store. The arguments are the store's directory and the
 * count of territories. A first run only creates the store. web/sdk/bench/totals.ts does the same
 * for TypeScript, and the figures are in docs/apps/queries.md.
 */
final class TotalsBenchmark {
  private static final int ACCOUNT_COUNT = 50;
  private static final int ORDER_COUNT = 100;
  private static final int LINE_COUNT = 20;
  private static final int ROUND_COUNT = 20;
  private static final String LINES = "/*/*/orders/*/*";
  private static final TotalsQuery MONTHLY_TOTAL =
      TotalsQuery.COUNT.groupBy("../date", 7).sum("revenue", "quantity", "price");

  private final Random random = new Random();
  private final ScriptedServer server = new ScriptedServer();
  private final Map<String, List<Long>> nanosByName = new LinkedHashMap<>();
  private final SqliteStore store;
  private final Device device;
  private List<TotalsGroup> groups = List.of();
  private long queryNanos;

  private TotalsBenchmark(Path directory) {
    store = SqliteStore.open(directory);
    device =
        Device.open(
            store,
            new ClientOptions(
                () -> List.of("http://node1"), () -> "token", server, server, random));
  }

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    boolean isNew = Files.notExists(directory);
    TotalsBenchmark benchmark = new TotalsBenchmark(directory);
    if (isNew) {
      benchmark.downloadTerritories(Integer.parseInt(arguments[1]));
    } else {
      benchmark.measureQueries();
    }
    benchmark.device.close();
  }

  private void downloadTerritories(int territoryCount) {
    List<SyncFrame> frames = new ArrayList<>();
    for (int territory = 0; territory < territoryCount; territory++) {
      NodeId parent = new NodeId(1, 1, territory);
      frames.add(createChunk(createNode(parent, NodeId.ROOT, "territory" + territory, Map.of())));
      for (int index = territory * ACCOUNT_COUNT;
          index < (territory + 1) * ACCOUNT_COUNT;
          index++) {
        List<Node> nodes = new ArrayList<>();
        nodes.add(createNode(getAccount(index), parent, "account" + index, Map.of()));
        nodes.add(createNode(getOrders(index), getAccount(index), "orders", Map.of()));
        for (int order = 0; order < ORDER_COUNT; order++) {
          nodes.addAll(createOrder(index));
        }
        frames.add(createChunk(nodes.toArray(Node[]::new)));
      }
    }
    frames.add(createChunk(createNode(new NodeId(1, 0, 1), NodeId.ROOT, "east", Map.of())));
    sync(frames.toArray(SyncFrame[]::new));
  }

  private void measureQueries() {
    // The first sync of a store checks the replica.
    sync();
    long idleBytes = measureHeap();
    time(
        "first run",
        () ->
            device.watch(
                this::queryTotal,
                result -> groups = result,
                e -> {
                  throw e;
                }));
    System.out.printf("heap of the query: %.1f MB%n", (measureHeap() - idleBytes) / 1e6);
    for (int round = 0; round < ROUND_COUNT; round++) {
      int account = round;
      NodeId other = getAccount(ROUND_COUNT + round);
      TransactionId order = save("save", tx -> insertOrder(tx, account));
      time("refusal", () -> refuse(order));
      SyncFrame chunk = createChunk(createOrder(account).toArray(Node[]::new));
      time("download", () -> sync(chunk));
      refuse(save("move", tx -> tx.move(getAccount(account), tx.resolve("/east"))));
      refuse(save("merge", tx -> tx.mergeWithChildren(getAccount(account), other)));
      refuse(save("delete", tx -> tx.delete(getAccount(account))));
    }
    // Each run erases the last account that the rounds do not use.
    int erased = ACCOUNT_COUNT - 1;
    while (store.findNode(getAccount(erased)) == null) {
      erased--;
    }
    SyncFrame removal = TestFrames.createRemoval(getAccount(erased));
    time("download of an erasure", () -> sync(removal));
    server.addReply(TestFrames.createErasureEnd(device.getWatermark() + 1));
    sync();
    refuse(save("save after the erasure", tx -> insertOrder(tx, 0)));

    TotalsQuery recomputation = MONTHLY_TOTAL.where(FieldCondition.noneOf("../", List.of()));
    if (groups.size() != 12
        || !groups.equals(device.read(r -> r.queryTotals(LINES, recomputation)))) {
      throw new IllegalStateException("the live total differs from a recomputation");
    }
    List<FieldCondition> inMay = List.of(FieldCondition.startingWith("../date", "2027-05"));
    for (int i = 0; i <= ROUND_COUNT; i++) {
      ChildQuery query =
          ChildQuery.orderBy("../date").search("lantern " + i + " white", "title").limit(20);
      time(
          i == 0 ? "first search in a month" : "search in a month",
          () -> device.read(reader -> timeQuery(() -> reader.queryNodes(LINES, inMay, query))));
    }
    nanosByName.forEach(
        (name, nanos) -> {
          nanos.sort(null);
          System.out.printf(
              "%s: median %.1f ms, slowest %.1f ms%n",
              name, nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() - 1) / 1e6);
        });
  }

  private List<TotalsGroup> queryTotal(TreeReader reader) {
    return timeQuery(() -> reader.queryTotals(LINES, MONTHLY_TOTAL));
  }

  private <T> T timeQuery(Supplier<T> query) {
    long startNanos = System.nanoTime();
    T result = query.get();
    queryNanos += System.nanoTime() - startNanos;
    return result;
  }

  private void time(String name, Runnable action) {
    queryNanos = 0;
    long startNanos = System.nanoTime();
    action.run();
    nanosByName.computeIfAbsent(name, key -> new ArrayList<>()).add(System.nanoTime() - startNanos);
    nanosByName.computeIfAbsent("  query of " + name, key -> new ArrayList<>()).add(queryNanos);
  }

  private TransactionId save(String name, Consumer<TransactionBuilder> body) {
    time(name, () -> device.transact(body));
    return device.getPendingTransactions().get(0).getId();
  }

  private void refuse(TransactionId id) {
    sync(TestFrames.createVerdicts(TestFrames.createRefusal(id, device.getWatermark() + 1)));
  }

  private void sync(SyncFrame... frames) {
    List<SyncFrame> reply = new ArrayList<>(List.of(frames));
    reply.add(createEnd(device.getWatermark() + 1));
    server.addReply(reply.toArray(SyncFrame[]::new));
    if (!device.sync(Duration.ofMinutes(10)).isComplete()) {
      throw new IllegalStateException("the scripted sync is incomplete");
    }
  }

  private void insertOrder(TransactionBuilder tx, int account) {
    NodeId order = tx.insert(getOrders(account), "", drawOrderFields());
    for (int line = 0; line < LINE_COUNT; line++) {
      tx.insert(order, "", drawLineFields());
    }
  }

  private List<Node> createOrder(int account) {
    NodeId order = new NodeId(getAccount(account).placementKey(), random.nextLong(1L << 62), 0);
    List<Node> nodes = new ArrayList<>();
    nodes.add(createNode(order, getOrders(account), "", drawOrderFields()));
    for (int line = 1; line <= LINE_COUNT; line++) {
      NodeId id = new NodeId(order.placementKey(), order.group(), line);
      nodes.add(createNode(id, order, "", drawLineFields()));
    }
    return nodes;
  }

  private Map<String, ?> drawOrderFields() {
    return Map.of("date", "2027-%02d-15".formatted(1 + random.nextInt(12)), "status", "open");
  }

  private Map<String, ?> drawLineFields() {
    return Map.of(
        "title",
        "WHITE METAL LANTERN " + random.nextInt(4000),
        "sku",
        "85123A",
        "quantity",
        1 + random.nextInt(24),
        "price",
        BigDecimal.valueOf(random.nextInt(10_000), 2));
  }

  private static NodeId getAccount(int index) {
    return new NodeId(2L + index, 1, 0);
  }

  private static NodeId getOrders(int account) {
    return NodeId.ofEnsured(getAccount(account), "orders");
  }

  private static long measureHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
