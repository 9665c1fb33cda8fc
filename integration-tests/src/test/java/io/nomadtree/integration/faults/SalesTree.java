package io.nomadtree.integration.faults;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.ShardMap;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The tree of the fault tests, in which each subtree is on a known shard.
 *
 * <pre>
 * /                        shard 1
 * /prices/sku-N            shard 2
 * /key-account             shard 2
 * /stock/sku-N             shard 3
 * /territory-S/account-N   shard S, for each shard
 * </pre>
 */
final class SalesTree {
  static final int ROOT_SHARD_ID = 1;
  static final int PRICES_SHARD_ID = 2;
  static final int STOCK_SHARD_ID = 3;
  static final int PRODUCT_COUNT = 4;
  static final int ACCOUNT_COUNT = 4;
  static final int INITIAL_STOCK = 1_000_000;

  private SalesTree() {}

  static void insertNodes(TransactionBuilder transaction, ShardMap shardMap) {
    NodeId prices = insertTopNode(transaction, "prices", shardMap, PRICES_SHARD_ID);
    NodeId stock = insertTopNode(transaction, "stock", shardMap, STOCK_SHARD_ID);
    insertTopNode(transaction, "key-account", shardMap, PRICES_SHARD_ID);
    for (int i = 0; i < PRODUCT_COUNT; i++) {
      transaction.insert(prices, "sku-" + i, Map.of("price", 10));
      transaction.insert(stock, "sku-" + i, Map.of("available", INITIAL_STOCK));
    }
    for (ShardMap.Shard shard : shardMap.shards()) {
      NodeId territory =
          insertTopNode(transaction, "territory-" + shard.id(), shardMap, shard.id());
      for (int i = 0; i < ACCOUNT_COUNT; i++) {
        transaction.insert(territory, "account-" + i, Map.of("balance", 0), Placement.NEAR);
      }
    }
  }

  /** Returns a rep that writes one territory and the key account, and adds to the stock. */
  static Principal createRep(String subject, int territoryId) {
    return new Principal(
        subject,
        false,
        List.of("/prices"),
        List.of("/key-account", "/territory-" + territoryId),
        List.of("/stock"));
  }

  /** Orders one unit at the snapshot's price. It writes the account's and the stock's shard. */
  static void placeOrder(TransactionBuilder transaction, NodeId account, int productIndex) {
    TreeNode product = transaction.snapshot().getNode("/prices/sku-" + productIndex);
    BigDecimal price = product.getDecimal("price");
    transaction.setMetadata("order", "");
    transaction.insert(
        transaction.ensure(account, "orders"),
        "",
        Map.of("product", NodeReference.pinned(product.id()), "price", price));
    transaction.add(account, "balance", price);
    transaction.add(
        transaction.resolve("/stock/sku-" + productIndex), "available", -1, Bounds.atLeast(0));
  }

  /** Orders sku-0 for account-0 of the territory. */
  static Consumer<TransactionBuilder> createOrder(int territoryId) {
    return transaction ->
        placeOrder(transaction, transaction.resolve(formatAccountPath(territoryId, 0)), 0);
  }

  /** As {@link #createOrder}, and counts the order on the key account, which is a third shard. */
  static Consumer<TransactionBuilder> createThreeShardOrder(int territoryId) {
    return createOrder(territoryId)
        .andThen(
            transaction -> transaction.add(transaction.resolve("/key-account"), "orderCount", 1));
  }

  /** Gives each of {@code count} catalog pages in the price list 10 KB of new random text. */
  static Consumer<TransactionBuilder> createCatalogUpdate(int count) {
    return transaction -> {
      NodeId prices = transaction.resolve("/prices");
      byte[] bytes = new byte[7500];
      for (int i = 0; i < count; i++) {
        ThreadLocalRandom.current().nextBytes(bytes);
        transaction.set(
            transaction.ensure(prices, "page-" + i),
            "text",
            Base64.getEncoder().encodeToString(bytes));
      }
    };
  }

  static Consumer<TransactionBuilder> createEdit(String path, String field, Object value) {
    return transaction -> transaction.set(transaction.resolve(path), field, value);
  }

  static String formatAccountPath(int territoryId, int accountIndex) {
    return "/territory-" + territoryId + "/account-" + accountIndex;
  }

  private static NodeId insertTopNode(
      TransactionBuilder transaction, String name, ShardMap shardMap, int shardId) {
    long placementKey =
        Placement.NEAR.createKey(shardMap.getShard(shardId).range().firstKey(), name.hashCode());
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(NodeId.ROOT.toBytes())
            .setName(name)
            .setPlacementKey(placementKey);
    return transaction.append(Operation.newBuilder().setInsert(insert).build());
  }
}
