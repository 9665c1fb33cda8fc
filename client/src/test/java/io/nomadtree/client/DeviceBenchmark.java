package io.nomadtree.client;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.SyncFrame;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Times a SQLite device without a network. The argument is a new store directory. The figures are
 * in docs/apps/sdk.md.
 */
final class DeviceBenchmark {
  private static final int PRODUCT_COUNT = 100_000;
  private static final int ORDER_NODE_COUNT = 400_000;
  private static final int NODES_PER_CHUNK = 5000;
  private static final int PENDING_ORDER_COUNT = 5000;
  private static final int LINES_PER_ORDER = 5;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final NodeId PRICES = new NodeId(1, 1, 0);
  private static final NodeId ACCOUNT = new NodeId(2, 1, 0);

  private final Random random = new Random(1);
  private final ScriptedServer server = new ScriptedServer();
  private final ClientOptions options =
      ClientOptions.of(List.of("http://node1"), "token").withConnection(server).withClock(server);
  private final List<NodeId> products = new ArrayList<>();

  public static void main(String[] arguments) {
    new DeviceBenchmark().run(Path.of(arguments[0]));
  }

  private void run(Path directory) {
    try (Device device = Device.open(directory, options)) {
      server.addReply(createFirstDownload());
      printTime(
          "first sync of " + (PRODUCT_COUNT + ORDER_NODE_COUNT) + " nodes", () -> sync(device));
      server.addReply(createRepricing());
      printTime("download of " + PRODUCT_COUNT + " new prices", () -> sync(device));
      printOrderLatency(device);
    }
    try (Device device = Device.open(directory, options)) {
      printTime("first order after a restart", () -> device.transact(this::placeOrder));
      for (int count : new int[] {PRODUCT_COUNT / 4, PRODUCT_COUNT / 2, PRODUCT_COUNT}) {
        List<NodeId> repriced = products.subList(0, count);
        printTime(
            "transaction of " + count + " operations",
            () -> device.transact(tx -> repriced.forEach(node -> tx.set(node, "price", count))));
      }
    }
  }

  private void printOrderLatency(Device device) {
    double[] millis = new double[PENDING_ORDER_COUNT];
    for (int i = 0; i < millis.length; i++) {
      millis[i] = measureMillis(() -> device.transact(this::placeOrder));
    }
    double[] last = Arrays.copyOfRange(millis, millis.length - 1000, millis.length);
    Arrays.sort(last);
    System.out.printf(
        "last 1000 of %d pending orders: p50 %.2f ms, p99 %.2f ms%n",
        millis.length, last[500], last[990]);
  }

  private void placeOrder(TransactionBuilder tx) {
    NodeId order = tx.insert(tx.ensure(ACCOUNT, "orders"), "", Map.of("status", "open"));
    for (int line = 0; line < LINES_PER_ORDER; line++) {
      NodeId product = tx.resolve("/prices/sku" + random.nextInt(PRODUCT_COUNT));
      BigDecimal price = tx.snapshot().getNode(product).getDecimal("price");
      tx.insert(order, "", Map.of("product", NodeReference.pinned(product), "price", price));
      tx.add(
          product, "available", -1, Bounds.atLeast(0), Fallback.set(order, "status", "backorder"));
    }
  }

  /** Nodes arrive partition by partition in ID order, and names are unrelated to IDs. */
  private SyncFrame[] createFirstDownload() {
    List<Node> nodes = new ArrayList<>();
    nodes.add(TestFrames.createNode(PRICES, NodeId.ROOT, "prices", Map.of()));
    nodes.add(TestFrames.createNode(ACCOUNT, NodeId.ROOT, "account", Map.of()));
    for (int i = 0; i < PRODUCT_COUNT; i++) {
      products.add(new NodeId(PRICES.placementKey(), random.nextLong(), 0));
      nodes.add(TestFrames.createNode(products.get(i), PRICES, "sku" + i, createFields()));
    }
    for (int i = 0; i < ORDER_NODE_COUNT; i += LINES_PER_ORDER) {
      NodeId order = new NodeId(ACCOUNT.placementKey(), random.nextLong(), 0);
      for (int line = 0; line < LINES_PER_ORDER; line++) {
        NodeId id = new NodeId(order.placementKey(), order.group(), line);
        nodes.add(
            TestFrames.createNode(
                id, line == 0 ? ACCOUNT : order, "n" + (i + line), createFields()));
      }
    }
    nodes.sort(Comparator.comparing(node -> NodeId.of(node.getId())));
    List<SyncFrame> frames = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i += NODES_PER_CHUNK) {
      List<Node> page = nodes.subList(i, Math.min(nodes.size(), i + NODES_PER_CHUNK));
      frames.add(TestFrames.createChunk(page.toArray(Node[]::new)));
      frames.add(TestFrames.createResumeToken("page-" + i));
    }
    frames.add(TestFrames.createEnd(1));
    return frames.toArray(SyncFrame[]::new);
  }

  private SyncFrame[] createRepricing() {
    List<SyncFrame> frames = new ArrayList<>();
    for (int i = 0; i < PRODUCT_COUNT; i += NODES_PER_CHUNK) {
      Changes.Builder changes = Changes.newBuilder();
      for (NodeId product : products.subList(i, i + NODES_PER_CHUNK)) {
        changes.addUpdates(
            NodeUpdate.newBuilder()
                .setId(product.toBytes())
                .addFields(TestFrames.createField("price", random.nextInt(1000))));
      }
      frames.add(SyncFrame.newBuilder().setChunk(TestFrames.compressChanges(changes)).build());
    }
    frames.add(TestFrames.createEnd(2));
    return frames.toArray(SyncFrame[]::new);
  }

  private Map<String, ?> createFields() {
    return Map.of(
        "price", BigDecimal.valueOf(random.nextInt(100_000), 2),
        "available", random.nextInt(1000),
        "description", "product " + Long.toHexString(random.nextLong()));
  }

  private static void sync(Device device) {
    if (!device.sync(Duration.ofMinutes(1)).isComplete()) {
      throw new IllegalStateException("the scripted sync is incomplete");
    }
  }

  private static void printTime(String description, Runnable action) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    double millis = measureMillis(action);
    double cpuMillis = (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1e6;
    System.out.printf("%s: %.0f ms (%.0f ms of CPU)%n", description, millis, cpuMillis);
  }

  private static double measureMillis(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
