package io.nomadtree.simulator.wholesale;

import io.nomadtree.protocol.Subscription;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.workload.TreeSettings;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * The online users of one region: a device that maintains its stock, and clerks who work on its
 * accounts. One thread at a time calls the methods.
 */
public final class BackOffice implements AutoCloseable {
  private static final int TERRITORIES_PER_SYNC = 20;

  private final TreeLayout layout;
  private final Workload workload;
  private final TreeSettings tree;
  private final Region region;
  private final SalesModel sales;
  private final OfficeDevice stockDevice;
  private final List<OfficeDevice> clerks;
  private final OfficeCounts counts = new OfficeCounts();

  public BackOffice(Workload workload, Region region, DeviceFactory devices, Templates templates) {
    this.workload = workload;
    this.region = region;
    layout = new TreeLayout(workload.tree());
    tree = workload.tree();
    sales = new SalesModel(workload);
    List<OfficeDevice> officeDevices =
        layout.listOfficePrincipals(region, countDevices(workload)).stream()
            .map(principal -> new OfficeDevice(devices, principal.subject(), principal, templates))
            .toList();
    stockDevice = officeDevices.getFirst();
    clerks = officeDevices.subList(1, officeDevices.size());
  }

  /** Returns the number of devices in each region. */
  public static int countDevices(Workload workload) {
    return 1 + Math.ceilDiv(workload.backOffice().clerkCount(), workload.fleet().processCount());
  }

  /** Returns when each of the region's transactions in {@code round} has its verdict. */
  public void runRound(OfficeRound round) throws InterruptedException {
    List<List<AccountTask>> batches =
        round.listTasks(workload).stream()
            .filter(task -> region.containsIndex(task.getTerritory(), tree.territoryCount()))
            .gather(Gatherers.windowFixed(TERRITORIES_PER_SYNC))
            .toList();
    Parallel.runAll(
        List.of(
            () -> sellOut(round),
            () ->
                Parallel.distribute(
                    batches, clerks, (clerk, batch) -> runBatch(clerk, batch, round))));
  }

  public OfficeCounts getCounts() {
    return counts;
  }

  @Override
  public void close() {
    stockDevice.close();
    clerks.forEach(OfficeDevice::close);
  }

  /** Uses {@code min}, which commutes with concurrent orders and never raises the stock. */
  private void sellOut(OfficeRound round) {
    List<Integer> products = round.listSoldOutProducts(workload);
    List<Integer> warehouses = region.listIndexes(tree.warehouseCount());
    if (products.isEmpty() || warehouses.isEmpty()) {
      return;
    }
    List<Subscription> subscriptions = new ArrayList<>();
    warehouses.forEach(
        index -> subscriptions.add(TreeLayout.subscribeToSubtree(layout.getWarehousePath(index))));
    subscriptions.add(TreeLayout.subscribeToSubtree(layout.getPricesPath()));
    stockDevice.download(subscriptions);
    for (int product : products) {
      stockDevice.queue(
          "stockEntriesSoldOut",
          warehouses.size(),
          transaction -> {
            for (int warehouse : warehouses) {
              transaction.min(
                  transaction.resolve(layout.getStockPath(warehouse, product)),
                  TreeLayout.AVAILABLE,
                  0);
            }
          });
    }
    uploadQueue(stockDevice, round);
  }

  private void runBatch(OfficeDevice clerk, List<AccountTask> batch, OfficeRound round) {
    List<Subscription> subscriptions = new ArrayList<>();
    batch.forEach(task -> subscriptions.addAll(task.getSubscriptions()));
    subscriptions.add(TreeLayout.subscribeToSubtree(layout.getPricesPath()));
    for (int index = 0; index < tree.keyAccounts().size(); index++) {
      subscriptions.add(layout.subscribeToKeyAccount(index));
    }
    clerk.download(subscriptions.stream().distinct().toList());
    batch.forEach(task -> task.queueTransactions(clerk, sales));
    uploadQueue(clerk, round);
  }

  private void uploadQueue(OfficeDevice device, OfficeRound round) {
    device.upload((kind, count) -> counts.addCount(round.period(), kind, count));
  }
}
