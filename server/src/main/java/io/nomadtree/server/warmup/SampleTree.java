package io.nomadtree.server.warmup;

import static io.nomadtree.core.Placement.INHERIT;
import static io.nomadtree.core.Placement.NEAR;
import static io.nomadtree.core.Placement.SPREAD;
import static io.nomadtree.server.warmup.SampleValues.createAmount;
import static io.nomadtree.server.warmup.SampleValues.createField;
import static io.nomadtree.server.warmup.SampleValues.createInteger;
import static io.nomadtree.server.warmup.SampleValues.createKey;
import static io.nomadtree.server.warmup.SampleValues.createText;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;

/** The IDs of a small sales tree, which sample-rules.json governs. Immutable. */
final class SampleTree {
  static final String PRICES_PATH = "/prices";
  static final int STOCKED_PRODUCT_COUNT = 100;

  private static final int PRODUCT_COUNT = 4000;
  private static final int WAREHOUSE_COUNT = 3;
  private static final int TERRITORY_COUNT = 200;
  private static final int ACCOUNTS_PER_TERRITORY = 12;

  record Product(NodeId node, Value price) {}

  record Warehouse(String path, List<NodeId> items) {}

  record Account(String path, NodeId node, NodeId contact, Value phone) {}

  record Territory(String path, NodeId node, List<Account> accounts) {}

  final List<Product> products = new ArrayList<>();
  final List<Warehouse> warehouses = new ArrayList<>();
  final List<Territory> territories = new ArrayList<>();
  final NodeId territoryParent;
  final Account keyAccount;

  /** Queues the creation of the tree on {@code loader}. */
  SampleTree(SampleDevice loader) {
    SampleTransaction catalog = loader.beginTransaction("load", "");
    NodeId prices = catalog.insertNode(NodeId.ROOT, PRICES_PATH.substring(1), SPREAD);
    for (int i = 0; i < PRODUCT_COUNT; i++) {
      Value price = createAmount();
      NodeId node =
          catalog.insertNode(
              prices,
              "sku-" + i,
              INHERIT,
              createField("price", price),
              createField("description", createText()));
      products.add(new Product(node, price));
    }
    SampleTransaction top = loader.beginTransaction("load", "");
    NodeId stock = top.insertNode(NodeId.ROOT, "stock", SPREAD);
    for (int i = 0; i < WAREHOUSE_COUNT; i++) {
      warehouses.add(insertWarehouse(top, stock, "warehouse-" + i));
    }
    NodeId keyAccounts = top.insertNode(NodeId.ROOT, "key-accounts", SPREAD);
    keyAccount = insertAccount(top, keyAccounts, "/key-accounts", SPREAD);
    territoryParent = top.insertNode(NodeId.ROOT, "territories", SPREAD);
    for (int i = 0; i < TERRITORY_COUNT; i++) {
      territories.add(
          insertTerritory(
              loader.beginTransaction("load", ""), territoryParent, i % 10 == 0 ? SPREAD : NEAR));
    }
  }

  static Territory insertTerritory(
      SampleTransaction transaction, NodeId parent, Placement accountPlacement) {
    String name = "territory-" + createKey();
    String path = "/territories/" + name;
    NodeId node = transaction.insertNode(parent, name, SPREAD);
    List<Account> accounts = new ArrayList<>();
    for (int i = 0; i < ACCOUNTS_PER_TERRITORY; i++) {
      accounts.add(insertAccount(transaction, node, path, accountPlacement));
    }
    return new Territory(path, node, accounts);
  }

  static Account insertAccount(
      SampleTransaction transaction, NodeId parent, String parentPath, Placement placement) {
    String name = "account-" + createKey();
    NodeId node =
        transaction.insertNode(
            parent,
            name,
            placement,
            createField("profile", createText()),
            createField("balance", createInteger(0)),
            createField("credit", createInteger(10_000_000_000L)),
            createField("hold", Values.ofBoolean(false)));
    Value phone = Values.ofText(createKey());
    NodeId contact = transaction.insertNode(node, "contact", INHERIT, createField("phone", phone));
    transaction.ensureChild(node, "orders");
    return new Account(parentPath + "/" + name, node, contact, phone);
  }

  private static Warehouse insertWarehouse(
      SampleTransaction transaction, NodeId parent, String name) {
    NodeId node = transaction.insertNode(parent, name, SPREAD);
    List<NodeId> items = new ArrayList<>();
    for (int i = 0; i < STOCKED_PRODUCT_COUNT; i++) {
      items.add(
          transaction.insertNode(
              node, "sku-" + i, INHERIT, createField("available", createInteger(3000))));
    }
    return new Warehouse("/stock/" + name, items);
  }
}
