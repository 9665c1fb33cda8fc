package io.nomadtree.bench.failover;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.wholesale.TreeLayout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Single devices upload expensive outboxes, each transaction of which also takes stock. */
final class HeavyDevices extends Drill {
  private static final int WAREHOUSE = 0;
  private static final int INTERVAL_SECONDS = 4;

  private final Map<String, SimulatedDevice> devicesByName = new LinkedHashMap<>();

  HeavyDevices() {
    super(Deployment.THREE_NODES, 42);
  }

  @Override
  void prepareEvents(DrillRun run) {
    queueMerges(run, 500, 2);
    queueMerges(run, 2000, 2);
    queueMerges(run, 10, 5000);
    queueReopenings(run, 1500);
    queueReopenings(run, 6000);
  }

  @Override
  void runEvents(DrillRun run) throws Exception {
    JsonClient client = new JsonClient(run.nodes.getEndpoint());
    Parallel.Task readFeed = () -> client.get("/v1/feed", Map.of("from", "latest"));
    run.sleepUntil(NORMAL_START_SECONDS / 2.0);
    readFeed.run();
    double nextStart = EVENT_START_SECONDS;
    for (var entry : devicesByName.entrySet()) {
      run.sleepUntil(nextStart);
      double start = run.getSeconds();
      long feedMillis = Probe.measureMaxMillis(readFeed, () -> commitOutbox(entry.getValue()));
      double end = run.getSeconds();
      run.checkInsideStorm(entry.getKey(), end);
      run.addRow(
          entry.getKey(),
          waits -> formatFigures(waits.filterOverlapping(start, end), feedMillis, end - start));
      nextStart = Math.max(end + 1, start + INTERVAL_SECONDS);
    }
    devicesByName.values().forEach(SimulatedDevice::close);
  }

  /** Opens a device that carries {@code paths} and a new partition, which has its name. */
  static SimulatedDevice openWithPartition(DrillRun run, String name, String... paths) {
    String parentPath = run.layout.getKeyAccountsPath();
    SimulatedDevice device = run.getDevices().openDevice(run.layout.getOfficePrincipal(name));
    device.sync(List.of(TreeLayout.subscribeToNode(parentPath)));
    device
        .getSdk()
        .transact(
            transaction ->
                transaction.insert(
                    transaction.resolve(parentPath), name, Map.of(), Placement.SPREAD));
    commitOutbox(device);
    List<String> subscribedPaths = new ArrayList<>(List.of(getPartitionPath(run, name)));
    subscribedPaths.addAll(List.of(paths));
    device.sync(subscribedPaths.stream().map(TreeLayout::subscribeToSubtree).toList());
    return device;
  }

  static String getPartitionPath(DrillRun run, String name) {
    return run.layout.getKeyAccountsPath() + "/" + name;
  }

  static void commitOutbox(SimulatedDevice device) {
    for (var verdict : device.sync().verdicts()) {
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        throw new IllegalStateException("expected a commit, and got " + verdict);
      }
    }
  }

  private static String formatFigures(Waits waits, long feedMillis, double seconds) {
    return String.format(
        Locale.ROOT,
        "warehouse_max=%.0f others_max=%.0f feed_max=%d seconds=%.1f",
        waits.filterDevices(device -> device.warehouse() == WAREHOUSE).computePercentiles().max(),
        waits.filterDevices(device -> device.warehouse() != WAREHOUSE).computePercentiles().max(),
        feedMillis,
        seconds);
  }

  /** Each merge copies the copies of the one before. */
  private void queueMerges(DrillRun run, int mergeCount, int childCount) {
    String name = "merges-" + mergeCount + "x" + childCount;
    SimulatedDevice device = openDevice(run, name);
    List<NodeId> accounts = new ArrayList<>();
    device
        .getSdk()
        .transact(
            transaction -> {
              NodeId partition = transaction.resolve(getPartitionPath(run, name));
              while (accounts.size() <= mergeCount) {
                accounts.add(transaction.insert(partition, "a" + accounts.size(), Map.of()));
              }
              for (int index = 0; index < childCount; index++) {
                transaction.ensure(accounts.getFirst(), "c" + index);
              }
            });
    commitOutbox(device);
    device
        .getSdk()
        .transact(
            transaction -> {
              takeStock(run, transaction);
              for (int index = 0; index < mergeCount; index++) {
                transaction.mergeWithChildren(accounts.get(index), accounts.get(index + 1));
              }
            });
  }

  private void queueReopenings(DrillRun run, int pairCount) {
    String name = "reopenings-" + pairCount;
    SimulatedDevice device = openDevice(run, name);
    String path = getPartitionPath(run, name);
    device.getSdk().transact(transaction -> transaction.ensure(transaction.resolve(path), "cart"));
    commitOutbox(device);
    for (int index = 0; index < pairCount; index++) {
      device
          .getSdk()
          .transact(
              transaction -> {
                takeStock(run, transaction);
                transaction.delete(transaction.resolve(path + "/cart"));
                transaction.ensure(transaction.resolve(path), "cart");
              });
    }
  }

  private SimulatedDevice openDevice(DrillRun run, String name) {
    SimulatedDevice device = openWithPartition(run, name, run.layout.getWarehousePath(WAREHOUSE));
    devicesByName.put(name, device);
    return device;
  }

  /** It takes the least popular product, which does not sell out. */
  private static void takeStock(DrillRun run, TransactionBuilder transaction) {
    int product = run.workload.tree().stockedProductCount() - 1;
    NodeId stock = transaction.resolve(run.layout.getStockPath(WAREHOUSE, product));
    transaction.add(stock, TreeLayout.AVAILABLE, -1, Bounds.atLeast(0));
  }
}
