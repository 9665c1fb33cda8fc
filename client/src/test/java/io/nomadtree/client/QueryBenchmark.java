package io.nomadtree.client;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.SyncFrame;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Times the queries of 100,000 products in a SQLite store. The argument is the store's directory. A
 * first run creates the store, and each later one times a start-up. The figures are in
 * docs/apps/queries.md.
 */
final class QueryBenchmark {
  private static final int PRODUCT_COUNT = 100_000;
  private static final int NODES_PER_CHUNK = 5000;
  private static final int REPETITION_COUNT = 20;
  private static final NodeId PRODUCTS = new NodeId(1, 1, 0);
  private static final String WORDS =
      "Crème Jalapeño Müsli organic smoked whole roasted sweet bread flour sugar butter olive salmon"
          + " coffee almond tomato pepper garlic lemon honey cheese yogurt walnut vanilla cocoa";

  private final Random random = new Random(1);
  private final ScriptedServer server = new ScriptedServer();

  public static void main(String[] arguments) {
    new QueryBenchmark().run(Path.of(arguments[0]));
  }

  private void run(Path directory) {
    boolean isNew = Files.notExists(directory);
    long startNanos = System.nanoTime();
    ClientOptions options =
        new ClientOptions(() -> List.of("http://node1"), () -> "token", server, server, random);
    try (Device device = Device.open(directory, options)) {
      if (isNew) {
        download(device, 0, PRODUCT_COUNT);
        printSlowest("first query, which builds the index", 1, () -> query(device, search("")));
        printSlowest("download of 500 new products", 1, () -> download(device, PRODUCT_COUNT, 500));
        return;
      }
      System.out.printf("open: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
      if (query(device, search("")).nodes().size() != 20) {
        throw new IllegalStateException("the first page does not have 20 nodes");
      }
      System.out.printf("start-up: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
      List.of(
              Map.entry("first 20", search("")),
              Map.entry("last 20", search("").descending()),
              Map.entry("from a title", search("").min("m")),
              Map.entry("common word", search("creme")),
              Map.entry("one SKU", search("sku-99999")),
              Map.entry("no match", search("e a missing")))
          .forEach(
              each ->
                  printSlowest(
                      each.getKey(), REPETITION_COUNT, () -> query(device, each.getValue())));
      printSlowest("getChildren", 1, () -> device.read(reader -> reader.getChildren(PRODUCTS)));
    }
  }

  private static ChildQuery search(String text) {
    return ChildQuery.orderBy("title").search(text, "title", ChildQuery.NODE_NAME).limit(20);
  }

  private static ChildPage query(Device device, ChildQuery query) {
    return device.read(reader -> reader.queryChildren(PRODUCTS, query));
  }

  private void download(Device device, int firstIndex, int count) {
    List<String> words = List.of(WORDS.split(" ", -1));
    List<SyncFrame> frames = new ArrayList<>();
    List<Node> nodes = new ArrayList<>();
    nodes.add(TestFrames.createNode(PRODUCTS, NodeId.ROOT, "products", Map.of()));
    for (int index = firstIndex; index < firstIndex + count; index++) {
      String title =
          random.ints(4, 0, words.size()).mapToObj(words::get).collect(Collectors.joining(" "));
      Map<String, ?> fields =
          Map.of(
              "title",
              title + " " + random.nextInt(1000) + " g",
              "price",
              BigDecimal.valueOf(random.nextInt(10_000), 2),
              "unit",
              "Case of 12");
      nodes.add(TestFrames.createNode(new NodeId(1, 2, index), PRODUCTS, "sku-" + index, fields));
      if (nodes.size() == NODES_PER_CHUNK || index == firstIndex + count - 1) {
        frames.add(TestFrames.createChunk(nodes.toArray(Node[]::new)));
        nodes.clear();
      }
    }
    frames.add(TestFrames.createEnd(1 + firstIndex));
    server.addReply(frames.toArray(SyncFrame[]::new));
    if (!device.sync(Duration.ofMinutes(1)).isComplete()) {
      throw new IllegalStateException("the scripted sync is incomplete");
    }
  }

  private static void printSlowest(String description, int repetitionCount, Runnable action) {
    long maxNanos = 0;
    for (int i = 0; i < repetitionCount; i++) {
      long startNanos = System.nanoTime();
      action.run();
      maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
    }
    System.out.printf("%s: %.1f ms%n", description, maxNanos / 1e6);
  }
}
