package io.nomadtree.simulator.wholesale;

import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.workload.TreeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The names in the wholesaler's tree, and who carries and may change which part of it. */
public final class TreeLayout {
  public static final String ORDERS = "orders";
  static final String VISITS = "visits";
  static final String STOCK = "stock";
  static final String TERRITORIES = "territories";

  public static final String AVAILABLE = "available";
  public static final String BALANCE = "balance";
  public static final String PHONE = "phone";
  static final String CREDIT = "credit";
  static final String CREDIT_HOLD = "creditHold";
  static final String PRICE = "price";

  /**
   * The path from a contact to the first node in its account's archive, whose content no device
   * carries. With that node, the checker expects what imported rows cause: that a delete of the
   * account ends unobserved data.
   */
  static final List<String> ARCHIVE_NAMES = List.of("history", "archive", "origin");

  /** The level of order lines and of archive nodes below their territory. */
  private static final int TERRITORY_DEPTH = 4;

  private final String root;
  private final TreeSettings tree;

  public TreeLayout(TreeSettings tree) {
    root = tree.root();
    this.tree = tree;
  }

  public String getRootPath() {
    return root;
  }

  public String getPricesPath() {
    return getTopPath("prices");
  }

  /** Returns the parent of {@code warehouse}. */
  public String getStockPath(int warehouse) {
    return getRegionalPath(getRegionName(warehouse), STOCK);
  }

  /** Returns the parent of {@code territory}. */
  public String getTerritoriesPath(int territory) {
    return getRegionalPath(getRegionName(tree.getWarehouse(territory)), TERRITORIES);
  }

  /** Returns the path of the directory {@code name}, which each region has, or else the root. */
  String getRegionalPath(String regionName, String name) {
    return tree.hasRegions() ? getRegionsPath() + "/" + regionName + "/" + name : getTopPath(name);
  }

  /** The node exists only in a tree with regions. */
  public String getRegionsPath() {
    return getTopPath("regions");
  }

  static String getRegionName(int warehouse) {
    return "region-" + warehouse;
  }

  public String getKeyAccountsPath() {
    return getTopPath("key-accounts");
  }

  List<String> getTopPaths() {
    return tree.hasRegions()
        ? List.of(getPricesPath(), getRegionsPath(), getKeyAccountsPath())
        : List.of(
            getPricesPath(), getTopPath(STOCK), getTopPath(TERRITORIES), getKeyAccountsPath());
  }

  private String getTopPath(String name) {
    return (root.equals("/") ? root : root + "/") + name;
  }

  /** Returns a principal that may read what all reps of a warehouse carry. */
  public Principal getTemplatePrincipal() {
    return new Principal(
        "template",
        false,
        List.of(getPricesPath(), tree.hasRegions() ? getRegionsPath() : getTopPath(STOCK)),
        List.of(),
        List.of());
  }

  /** Returns a subscription to a territory, without the content of archives. */
  public Subscription subscribeToTerritory(int territory) {
    Subscription.Builder subscription =
        Subscription.newBuilder().setPath(getTerritoryPath(territory));
    return (tree.hasArchives() ? subscription.setDepth(TERRITORY_DEPTH) : subscription).build();
  }

  static String getProductName(int product) {
    return "sku-" + product;
  }

  public String getProductPath(int product) {
    return getPricesPath() + "/" + getProductName(product);
  }

  public static String getWarehouseName(int warehouse) {
    return "warehouse-" + warehouse;
  }

  public String getWarehousePath(int warehouse) {
    return getStockPath(warehouse) + "/" + getWarehouseName(warehouse);
  }

  public String getStockPath(int warehouse, int product) {
    return getWarehousePath(warehouse) + "/" + getProductName(product);
  }

  public static String getTerritoryName(int territory) {
    return "territory-" + territory;
  }

  public String getTerritoryPath(int territory) {
    return getTerritoriesPath(territory) + "/" + getTerritoryName(territory);
  }

  /** The name is unique in the whole tree, so that the account can move to any territory. */
  static String getAccountName(int territory, int account) {
    return "account-" + territory + "-" + account;
  }

  /** The name is unique in the whole tree, so that a merge can move the contact. */
  static String getContactName(String accountName) {
    return "contact-of-" + accountName;
  }

  static String getKeyAccountName(int keyAccount) {
    return "key-account-" + keyAccount;
  }

  public String getKeyAccountPath(int keyAccount) {
    return getKeyAccountsPath() + "/" + getKeyAccountName(keyAccount);
  }

  public static Subscription subscribeToSubtree(String path) {
    return Subscription.newBuilder().setPath(path).build();
  }

  public static Subscription subscribeToNode(String path) {
    return Subscription.newBuilder().setPath(path).setDepth(0).build();
  }

  Subscription subscribeToKeyAccount(int keyAccount) {
    String path = getKeyAccountPath(keyAccount);
    return Subscription.newBuilder()
        .setPath(path)
        .addExcludedPaths(path + "/" + ORDERS)
        .addExcludedPaths(path + "/" + VISITS)
        .build();
  }

  /** The first subscription is the rep's own territory, so that its home shard is there. */
  public List<Subscription> getRepSubscriptions(DeviceProfile rep) {
    List<Subscription> subscriptions = new ArrayList<>();
    rep.territories().forEach(index -> subscriptions.add(subscribeToTerritory(index)));
    rep.keyAccounts().forEach(index -> subscriptions.add(subscribeToKeyAccount(index)));
    subscriptions.add(subscribeToSubtree(getWarehousePath(rep.warehouse())));
    subscriptions.add(subscribeToSubtree(getPricesPath()));
    return subscriptions;
  }

  /** A rep reads prices, adds to the stock of one warehouse, and writes its own accounts. */
  public Principal getRepPrincipal(DeviceProfile rep) {
    List<String> writePaths = new ArrayList<>();
    rep.territories().forEach(index -> writePaths.add(getTerritoryPath(index)));
    rep.keyAccounts().forEach(index -> writePaths.add(getKeyAccountPath(index)));
    return new Principal(
        rep.getName(),
        false,
        List.of(getPricesPath()),
        writePaths,
        List.of(getWarehousePath(rep.warehouse())));
  }

  /**
   * Returns the principals of a region's loaders, clerks and auditors. Concurrent devices need one
   * each, because a node paces the concurrent requests of a subject.
   */
  public List<Principal> listOfficePrincipals(Region region, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> getOfficePrincipal(region.qualifyName("office-" + index)))
        .toList();
  }

  public Principal getOfficePrincipal(String name) {
    return new Principal(name, false, List.of(), getTopPaths(), List.of())
        .withRoles(List.of("office"));
  }
}
