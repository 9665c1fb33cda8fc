package io.nomadtree.simulator.wholesale;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.plan.Distribution;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.store.CompactStore;
import io.nomadtree.simulator.workload.TreeSettings;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Creates the initial tree through ordinary recorded devices. Each loader has a fixed share of the
 * transactions, so the seed decides every node's ID and shard.
 */
public final class TreeLoader {
  public static final int LOADER_COUNT = 12;
  private static final int OPERATIONS_PER_TRANSACTION = 3000;

  private final TreeLayout layout;
  private final Workload workload;
  private final TreeSettings tree;
  private final SalesModel sales;
  private final DeviceFactory devices;

  private interface ItemWriter {
    void write(TransactionBuilder transaction, int item, RandomGenerator random);
  }

  /** The items of one transaction. */
  private record Batch(long randomKey, ItemWriter writer, List<Integer> items) {}

  public TreeLoader(Workload workload, DeviceFactory devices) {
    this.workload = workload;
    layout = new TreeLayout(workload.tree());
    this.devices = devices;
    tree = workload.tree();
    sales = new SalesModel(workload);
  }

  /** Loads what all regions share, at an unused root: the top nodes, prices and key accounts. */
  public void loadSharedNodes(Templates templates) throws InterruptedException {
    createTopNodes();
    List<Principal> principals =
        listIndexes(LOADER_COUNT).stream()
            .map(index -> layout.getOfficePrincipal("catalog-loader-" + index))
            .toList();
    runBatches(
        "price-loader",
        principals,
        devices::createCompactStore,
        List.of(TreeLayout.subscribeToNode(layout.getPricesPath())),
        splitItems("prices", listIndexes(tree.productCount()), 1, this::insertProduct));
    List<Batch> orders = new ArrayList<>();
    List<Subscription> subscriptions = new ArrayList<>();
    subscriptions.add(TreeLayout.subscribeToSubtree(layout.getPricesPath()));
    for (int index = 0; index < tree.keyAccounts().size(); index++) {
      String path = layout.getKeyAccountPath(index) + "/" + TreeLayout.ORDERS;
      subscriptions.add(layout.subscribeToKeyAccount(index));
      orders.addAll(
          splitItems(
              "orders-" + index,
              listIndexes(tree.keyAccounts().get(index).orderCount()),
              sales.getMeanOperationsPerOrder(),
              (transaction, _, random) ->
                  sales.insertPastOrder(transaction, transaction.resolve(path), random)));
    }
    runBatches("order-loader", principals, templates::createPriceStore, subscriptions, orders);
  }

  /** Loads the warehouses and territories of {@code region}, after the shared nodes. */
  public void loadRegion(Region region, Templates templates) throws InterruptedException {
    double operationsPerAccount =
        SalesModel.OPERATIONS_PER_ACCOUNT
            + tree.ordersPerAccount() * sales.getMeanOperationsPerOrder();
    List<Batch> batches =
        splitItems(
            "warehouses",
            region.listIndexes(tree.warehouseCount()),
            1 + tree.stockedProductCount(),
            this::insertWarehouse);
    batches.addAll(
        splitItems(
            "territories",
            region.listIndexes(tree.territoryCount()),
            1 + tree.accountsPerTerritory() * operationsPerAccount,
            this::insertTerritory));
    List<Subscription> subscriptions =
        Stream.concat(
                region.listIndexes(tree.territoryCount()).stream().map(layout::getTerritoriesPath),
                region.listIndexes(tree.warehouseCount()).stream().map(layout::getStockPath))
            .distinct()
            .map(TreeLayout::subscribeToNode)
            .collect(Collectors.toCollection(ArrayList::new));
    subscriptions.add(TreeLayout.subscribeToSubtree(layout.getPricesPath()));
    runBatches(
        region.qualifyName("loader"),
        layout.listOfficePrincipals(region, LOADER_COUNT),
        templates::createPriceStore,
        subscriptions,
        batches);
  }

  private void createTopNodes() {
    try (SimulatedDevice device = devices.openDevice(Principal.createAdministrator("installer"))) {
      String root = layout.getRootPath();
      boolean isWholeTree = root.equals("/");
      List<Subscription> subscriptions =
          new ArrayList<>(
              List.of(TreeLayout.subscribeToNode(root).toBuilder().setDepth(1).build()));
      if (!isWholeTree) {
        subscriptions.add(TreeLayout.subscribeToNode("/"));
      }
      device.sync(subscriptions);
      if (device
          .getSdk()
          .read(
              view ->
                  isWholeTree
                      ? !view.getChildren(NodeId.ROOT).isEmpty()
                      : view.findNode(root) != null)) {
        throw new IllegalStateException(
            "the cluster's tree is not empty at "
                + root
                + "; the checker needs every commit, so use a new cluster or another tree.root");
      }
      device.getSdk().transact(this::insertTopNodes);
      commitOutbox(device);
    }
  }

  private void insertTopNodes(TransactionBuilder transaction) {
    NodeId root = NodeId.ROOT;
    for (String name : TreePaths.parse(layout.getRootPath())) {
      root = transaction.insert(root, name, Map.of(), Placement.SPREAD);
    }
    for (String path : layout.getTopPaths()) {
      transaction.insert(root, TreePaths.parse(path).getLast(), Map.of(), Placement.SPREAD);
    }
    for (int index = 0; tree.hasRegions() && index < tree.warehouseCount(); index++) {
      NodeId region =
          transaction.insert(
              transaction.resolve(layout.getRegionsPath()),
              TreeLayout.getRegionName(index),
              Map.of(),
              Placement.SPREAD);
      transaction.insert(region, TreeLayout.STOCK, Map.of(), Placement.REGIONAL);
      transaction.insert(region, TreeLayout.TERRITORIES, Map.of(), Placement.REGIONAL);
    }
    RandomGenerator random = RandomStream.LOAD.createRandom(workload.seed(), -1);
    for (int index = 0; index < tree.keyAccounts().size(); index++) {
      NodeId parent = transaction.resolve(layout.getKeyAccountsPath());
      String name = TreeLayout.getKeyAccountName(index);
      sales.insertAccount(transaction, parent, name, Placement.SPREAD, random);
    }
  }

  private Placement getRegionalPlacement() {
    return tree.hasRegions() ? Placement.REGIONAL : Placement.SPREAD;
  }

  private void insertProduct(TransactionBuilder transaction, int product, RandomGenerator random) {
    transaction.insert(
        transaction.resolve(layout.getPricesPath()),
        TreeLayout.getProductName(product),
        Map.of(
            TreeLayout.PRICE,
            SalesModel.createPrice(random),
            "description",
            sales.createText(random)));
  }

  private void insertWarehouse(TransactionBuilder transaction, int index, RandomGenerator random) {
    NodeId warehouse =
        transaction.insert(
            transaction.resolve(layout.getStockPath(index)),
            TreeLayout.getWarehouseName(index),
            Map.of(),
            getRegionalPlacement());
    for (int product = 0; product < tree.stockedProductCount(); product++) {
      transaction.insert(
          warehouse,
          TreeLayout.getProductName(product),
          Map.of(TreeLayout.AVAILABLE, tree.initialStock()));
    }
  }

  private void insertTerritory(TransactionBuilder transaction, int index, RandomGenerator random) {
    NodeId territory =
        transaction.insert(
            transaction.resolve(layout.getTerritoriesPath(index)),
            TreeLayout.getTerritoryName(index),
            Map.of(),
            getRegionalPlacement());
    List<NodeId> accounts = new ArrayList<>();
    for (int account = 0; account < tree.accountsPerTerritory(); account++) {
      String name = TreeLayout.getAccountName(index, account);
      accounts.add(sales.insertAccount(transaction, territory, name, Placement.NEAR, random));
    }
    int orderCount = Distribution.roundRandomly(tree.ordersPerAccount() * accounts.size(), random);
    for (int i = 0; i < orderCount; i++) {
      NodeId orders = NodeId.ofEnsured(sales.pickAccount(accounts, random), TreeLayout.ORDERS);
      sales.insertPastOrder(transaction, orders, random);
    }
  }

  private static List<Integer> listIndexes(int count) {
    return Region.WHOLE_TREE.listIndexes(count);
  }

  private static List<Batch> splitItems(
      String kind, List<Integer> items, double operationsPerItem, ItemWriter writer) {
    int itemsPerBatch = Math.max(1, (int) (OPERATIONS_PER_TRANSACTION / operationsPerItem));
    return items.stream()
        .gather(Gatherers.windowFixed(itemsPerBatch))
        .map(
            window -> new Batch(((long) kind.hashCode() << 32) + window.getFirst(), writer, window))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void runBatches(
      String name,
      List<Principal> principals,
      Supplier<CompactStore> createStore,
      List<Subscription> subscriptions,
      List<Batch> batches)
      throws InterruptedException {
    int loaderCount = Math.min(LOADER_COUNT, batches.size());
    Parallel.forEach(
        listIndexes(loaderCount),
        loaderCount,
        loader -> {
          try (SimulatedDevice device =
              devices.openDevice(
                  name + "-" + loader,
                  principals.get(loader),
                  createStore.get(),
                  devices.createConnection())) {
            device.sync(subscriptions);
            for (int i = loader; i < batches.size(); i += loaderCount) {
              loadBatch(device, batches.get(i));
            }
          }
        });
  }

  private void loadBatch(SimulatedDevice device, Batch batch) {
    RandomGenerator random = RandomStream.LOAD.createRandom(workload.seed(), batch.randomKey());
    device
        .getSdk()
        .transact(
            transaction ->
                batch.items().forEach(item -> batch.writer().write(transaction, item, random)));
    commitOutbox(device);
  }

  private static void commitOutbox(SimulatedDevice device) {
    for (Verdict verdict : device.sync().verdicts()) {
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        throw new IllegalStateException("a transaction of the load did not commit: " + verdict);
      }
    }
  }
}
