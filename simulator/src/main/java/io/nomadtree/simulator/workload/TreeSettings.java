package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;
import static io.nomadtree.simulator.workload.Checks.checkAtMost;
import static io.nomadtree.simulator.workload.Checks.checkShare;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;

/**
 * The size and skew of the tree before the history begins.
 *
 * @param root "/", or a new top-level node, so that the cluster can hold other data
 * @param hasArchives whether each account has a node for data that the run neither reads nor models
 * @param hasRules whether the server enforces the wholesaler's rules on the reps
 * @param hasRegions whether each warehouse and its territories are below one region node, with
 *     regional placement
 * @param ordersPerAccount the mean; the orders of a territory follow {@code accountSkew}
 * @param accountSkew the Zipf exponent of the accounts in a territory
 * @param productSkew the Zipf exponent of the products
 * @param stockedProductCount how many of the most popular products have bounded stock
 * @param textLength the characters in a note or description
 */
public record TreeSettings(
    String root,
    boolean hasArchives,
    boolean hasRules,
    boolean hasRegions,
    int territoryCount,
    int accountsPerTerritory,
    double ordersPerAccount,
    double accountSkew,
    int productCount,
    double productSkew,
    int warehouseCount,
    int stockedProductCount,
    int initialStock,
    int textLength,
    List<KeyAccount> keyAccounts) {

  public TreeSettings {
    if (!root.matches("/[\\w-]*")) {
      throw new IllegalArgumentException(
          "root is \"" + root + "\"; expected / or a path of one name, such as /run-1");
    }
    if (hasRules && !root.equals("/")) {
      throw new IllegalArgumentException(
          "hasRules needs the root /, because the rules belong to the whole cluster");
    }
    checkAtLeast("territoryCount", territoryCount, 1);
    checkAtLeast("accountsPerTerritory", accountsPerTerritory, 1);
    checkAtLeast("ordersPerAccount", ordersPerAccount, 0);
    checkAtLeast("accountSkew", accountSkew, 0);
    checkAtLeast("productCount", productCount, 1);
    checkAtLeast("productSkew", productSkew, 0);
    checkAtLeast("warehouseCount", warehouseCount, 1);
    checkAtLeast("stockedProductCount", stockedProductCount, 0);
    checkAtMost("stockedProductCount", stockedProductCount, "productCount", productCount);
    checkAtLeast("initialStock", initialStock, 0);
    checkAtLeast("textLength", textLength, 1);
  }

  /** Returns the warehouse that supplies {@code territory}. */
  public int getWarehouse(int territory) {
    return (int) ((long) territory * warehouseCount / territoryCount);
  }

  @JsonIgnore
  public long getAccountCount() {
    return (long) territoryCount * accountsPerTerritory;
  }

  /**
   * An account that many reps share, and carry without its orders and visits.
   *
   * @param orderCount the orders that it has before the history begins
   * @param transactionShare the share of each of its reps' orders and visits that go to it
   * @param arrivalSeconds its reps all reconnect within this time, in the middle of the storm; 0
   *     means that they follow the arrival curve
   */
  public record KeyAccount(
      int repCount, int orderCount, double transactionShare, double arrivalSeconds) {
    public KeyAccount {
      checkAtLeast("repCount", repCount, 1);
      checkAtLeast("orderCount", orderCount, 0);
      checkShare("transactionShare", transactionShare);
      checkAtLeast("arrivalSeconds", arrivalSeconds, 0);
    }
  }
}
