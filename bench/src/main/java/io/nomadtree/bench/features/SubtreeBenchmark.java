package io.nomadtree.bench.features;

import static io.nomadtree.bench.workload.Checks.checkEqual;

import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Times the life of one price list through the SDK with SQLite stores: an office creates, reprices,
 * moves and deletes it, and a tablet downloads each change.
 */
final class SubtreeBenchmark implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int ORDER_COUNT = 101;
  private static final int LINES_PER_ORDER = 5;

  private final int entryCount;
  private final String rootPath;
  private final Report report;
  private final CountingConnection tabletConnection;
  private final Device office;
  private final Device tablet;
  private final SplittableRandom random = new SplittableRandom(1);

  /** {@code name} is that of a new top-level node, and of the stores' directory. */
  SubtreeBenchmark(LocalCluster cluster, Path workDirectory, String name, int entryCount)
      throws IOException {
    this.entryCount = entryCount;
    rootPath = "/" + name;
    report = new Report(entryCount);
    ClientOptions tabletOptions =
        ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken());
    tabletConnection = new CountingConnection(tabletOptions.connection());
    tablet =
        Device.open(
            workDirectory.resolve(name + "-tablet"),
            tabletOptions.withConnection(tabletConnection));
    office =
        Device.open(
            workDirectory.resolve(name + "-office"),
            ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken()));
  }

  void run() throws Exception {
    office.subscribe(rootPath);
    tablet.subscribe(rootPath + "/live");
    measureWrite("create", this::createPriceList);
    long createdTimestamp = office.getWatermark();
    List<Node> created = report.measureCall("snapshot read", () -> readPriceList(createdTimestamp));
    checkEqual("nodes in the snapshot", entryCount + 1, created.size());
    measureDownload("first sync", Changes.newBuilder().addAllNodes(created));
    report.measure("sync without changes", () -> checkCommitted(tablet.sync(TIMEOUT)));

    List<Node> entries = created.subList(1, created.size());
    measureRepricing("reprice all", entries);
    measureRepricing("reprice 1%", entries.stream().filter(_ -> random.nextInt(100) == 0).toList());
    checkEqual(
        "nodes in the earlier snapshot",
        created.size(),
        report
            .measureCall(
                "snapshot read before the repricing", () -> readPriceList(createdTimestamp))
            .size());
    measureLocalOrders(entries);

    NodeId priceList = NodeId.of(created.getFirst().getId());
    measureMove("move within the scope", priceList, "/live/drafts");
    measureMove("move out of the scope", priceList, "/archive");
    measureMove("move into the scope", priceList, "/live");
    checkEqual(
        "entries on the tablet",
        entryCount,
        tablet.read(reader -> reader.getChildren(priceList).size()));
    measureWrite("delete", transaction -> transaction.delete(priceList));
    report.measure("delete: other device's sync", () -> checkCommitted(tablet.sync(TIMEOUT)));
    checkEqual(
        "deleted list is absent", true, tablet.read(reader -> reader.findNode(priceList) == null));
  }

  @Override
  public void close() {
    office.close();
    tablet.close();
  }

  private void createPriceList(TransactionBuilder transaction) {
    NodeId root =
        transaction.insert(NodeId.ROOT, rootPath.substring(1), Map.of(), Placement.SPREAD);
    NodeId live = transaction.insert(root, "live", Map.of());
    transaction.insert(live, "drafts", Map.of());
    transaction.insert(live, "orders", Map.of());
    transaction.insert(root, "archive", Map.of(), Placement.SPREAD);
    NodeId priceList = transaction.insert(live, "prices", Map.of(), Placement.SPREAD);
    for (int i = 0; i < entryCount; i++) {
      transaction.insert(
          priceList,
          "sku-" + i,
          Map.of(
              "title", "Product " + Long.toHexString(random.nextLong()), "price", createPrice()));
    }
  }

  private BigDecimal createPrice() {
    return BigDecimal.valueOf(random.nextInt(100, 100_000), 2);
  }

  private List<Node> readPriceList(long timestamp) {
    return office
        .getServer()
        .readSubtree(
            ReadRequest.newBuilder()
                .setPath(rootPath + "/live/prices")
                .setTimestamp(timestamp)
                .build());
  }

  private void measureRepricing(String feature, List<Node> entries) throws Exception {
    Changes.Builder netChange = Changes.newBuilder();
    measureWrite(
        feature,
        transaction -> {
          for (Node entry : entries) {
            BigDecimal price = createPrice();
            transaction.set(NodeId.of(entry.getId()), "price", price);
            netChange.addUpdates(
                NodeUpdate.newBuilder()
                    .setId(entry.getId())
                    .addFields(
                        Field.newBuilder().setName("price").setValue(Values.ofDecimal(price))));
          }
        });
    measureDownload(feature + ": other device's sync", netChange);
  }

  private void measureLocalOrders(List<Node> entries) throws Exception {
    long[] nanos = new long[ORDER_COUNT];
    for (int i = 0; i < ORDER_COUNT; i++) {
      long startNanos = System.nanoTime();
      tablet.transact(
          transaction -> {
            NodeId order =
                transaction.insert(transaction.resolve(rootPath + "/live/orders"), "", Map.of());
            for (int line = 0; line < LINES_PER_ORDER; line++) {
              NodeId entry = NodeId.of(entries.get(random.nextInt(entryCount)).getId());
              transaction.insert(
                  order, "", Map.of("price", transaction.readValidated(entry, "price")));
            }
          });
      nanos[i] = System.nanoTime() - startNanos;
    }
    report.printDistribution("durable local order", nanos);

    report.measure("sync of those orders", () -> checkCommitted(tablet.sync(TIMEOUT)));
  }

  private void measureMove(String feature, NodeId node, String parentPath) throws Exception {
    measureWrite(
        feature, transaction -> transaction.move(node, transaction.resolve(rootPath + parentPath)));
    report.measure(feature + ": other device's sync", () -> checkCommitted(tablet.sync(TIMEOUT)));
  }

  private void measureWrite(String feature, Consumer<TransactionBuilder> body) throws Exception {
    report.measure(feature + ": local commit", () -> office.transact(body));
    report.measure(feature + ": upload", () -> checkCommitted(office.upload(TIMEOUT)));
    report.measure(feature + ": author's sync", () -> checkCommitted(office.sync(TIMEOUT)));
  }

  private void measureDownload(String feature, Changes.Builder netChange) throws Exception {
    tabletConnection.takeByteCount();
    report.measure(feature, () -> checkCommitted(tablet.sync(TIMEOUT)));
    report.printSize(
        feature,
        tabletConnection.takeByteCount(),
        Chunks.compress(netChange.build().toByteArray()).size());
  }

  static void checkCommitted(SyncResult result) {
    checkEqual("sync is complete", true, result.isComplete());
    checkEqual(
        "failed transactions",
        List.of(),
        result.verdicts().stream()
            .filter(verdict -> verdict.getStatus() != VerdictStatus.COMMITTED)
            .toList());
  }
}
