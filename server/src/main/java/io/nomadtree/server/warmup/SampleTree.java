package io.nomadtree.server.warmup;

import static io.nomadtree.core.Placement.INHERIT;
import static io.nomadtree.core.Placement.NEAR;
import static io.nomadtree.core.Placement.SPREAD;
import static io.nomadtree.server.warmup.SampleTransaction.createDecimal;
import static io.nomadtree.server.warmup.SampleTransaction.createField;
import static io.nomadtree.server.warmup.SampleTransaction.createSet;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A small sales tree, and random transactions on it. They vary in kind, size, placement and
 * outcome, because compiled code is discarded when it first takes a branch that its profile lacks.
 * Immutable.
 */
final class SampleTree {
  static final String PRICES_PATH = "/prices";
  static final String STOCK_PATH = "/stock";
  static final String KEY_ACCOUNT_PATH = "/key-account";
  private static final int PRODUCT_COUNT = 2000;
  private static final int STOCKED_PRODUCT_COUNT = 100;
  private static final int TERRITORY_COUNT = 200;
  private static final int ACCOUNTS_PER_TERRITORY = 8;

  record Account(String path, NodeId node, NodeId contact) {}

  record Territory(String path, NodeId node, List<Account> accounts) {}

  private final List<NodeId> products = new ArrayList<>();
  private final List<NodeId> stockItems = new ArrayList<>();
  private final List<Territory> territories = new ArrayList<>();
  private final Account keyAccount;

  /** Queues the creation of the tree on {@code loader}. */
  SampleTree(SampleDevice loader) {
    SampleTransaction catalog = loader.beginTransaction("load", "");
    NodeId prices = catalog.insertNode(NodeId.ROOT, PRICES_PATH.substring(1), SPREAD);
    NodeId stock = catalog.insertNode(NodeId.ROOT, STOCK_PATH.substring(1), SPREAD);
    for (int i = 0; i < PRODUCT_COUNT; i++) {
      products.add(
          catalog.insertNode(prices, "sku-" + i, INHERIT, createField("price", createAmount())));
    }
    for (int i = 0; i < STOCKED_PRODUCT_COUNT; i++) {
      Value available = createDecimal(1_000_000, 0);
      stockItems.add(
          catalog.insertNode(stock, "sku-" + i, INHERIT, createField("available", available)));
    }
    keyAccount = insertAccount(catalog, NodeId.ROOT, "", KEY_ACCOUNT_PATH.substring(1), true);
    NodeId parent = catalog.insertNode(NodeId.ROOT, "territories", SPREAD);
    for (int i = 0; i < TERRITORY_COUNT; i++) {
      SampleTransaction transaction = loader.beginTransaction("load", "");
      NodeId node = transaction.insertNode(parent, "territory-" + i, SPREAD);
      String path = "/territories/territory-" + i;
      List<Account> accounts = new ArrayList<>();
      for (int j = 0; j < ACCOUNTS_PER_TERRITORY; j++) {
        accounts.add(insertAccount(transaction, node, path, "account-" + i + "-" + j, i % 3 == 0));
      }
      territories.add(new Territory(path, node, accounts));
    }
  }

  List<Territory> getTerritories() {
    return territories;
  }

  /** Queues one piece of a rep's work in {@code territory}. */
  void queueRepWork(SampleDevice rep, Territory territory) {
    Account account = nextInt(20) == 0 ? keyAccount : pickElement(territory.accounts);
    int kind = nextInt(100);
    if (kind < 35) {
      queueOrder(rep, account);
    } else if (kind < 50) {
      SampleTransaction visit = rep.beginTransaction("visit", "");
      NodeId visits = visit.ensureChild(account.node, "visits");
      visit.insertNode(visits, "", INHERIT, createField("note", createText()));
      visit.raiseField(account.node, "lastVisit", Values.ofText("2027-01-" + (10 + nextInt(20))));
    } else if (kind < 99) {
      String field = kind < 52 ? "phone" : "remarks-" + nextInt(40);
      rep.beginTransaction("edit", "").setField(account.contact, field, createText());
    } else {
      String name = "account-" + createKey();
      SampleTransaction opening = rep.beginTransaction("new account", name);
      queueOrder(rep, insertAccount(opening, territory.node, territory.path, name, false));
    }
  }

  /** Queues one piece of the back office's work. */
  void queueOfficeWork(SampleDevice office) {
    SampleTransaction transaction = office.beginTransaction("office", "");
    Territory territory = pickElement(territories);
    Account account = pickElement(territory.accounts);
    switch (nextInt(8)) {
      case 0 -> transaction.deleteNode(transaction.ensureChild(account.node, "visits"));
      case 1 -> transaction.setField(account.node, "hold", Values.ofBoolean(nextInt(2) == 0));
      case 2 -> transaction.lowerField(pickElement(stockItems), "available", createDecimal(20, 0));
      case 3 -> {
        transaction.moveNode(account.node, pickElement(territories).node);
        office.beginTransaction("office", "").moveNode(account.node, territory.node);
      }
      default -> {
        int count = nextInt(20) == 0 ? PRODUCT_COUNT / 2 : 1 + nextInt(20);
        for (NodeId product : products.subList(PRODUCT_COUNT - count, PRODUCT_COUNT)) {
          transaction.setField(product, "price", createAmount());
        }
      }
    }
  }

  private void queueOrder(SampleDevice rep, Account account) {
    SampleTransaction transaction = rep.beginTransaction("order", "order-" + createKey());
    NodeId parent =
        nextInt(4) == 0 ? account.node : transaction.ensureChild(account.node, "orders");
    NodeId order = transaction.insertNode(parent, "", INHERIT, createField("note", createText()));
    for (int count = 1 + nextInt(nextInt(30) == 0 ? 40 : 4); count > 0; count--) {
      int index = nextInt(2 * STOCKED_PRODUCT_COUNT);
      Value product = Values.ofPinnedReference(products.get(index), rep.getWatermark());
      NodeId line =
          transaction.insertNode(
              order,
              "",
              INHERIT,
              createField("price", createAmount()),
              createField("product", product));
      if (index < STOCKED_PRODUCT_COUNT) {
        transaction.addToField(
            stockItems.get(index),
            "available",
            createDecimal(-1 - nextInt(9), 0),
            createSet(line, "status", Values.ofText("backorder")));
      }
    }
    transaction.addToField(account.node, "balance", createAmount());
    if (nextInt(4) != 0) {
      transaction.setField(order, "total", createAmount());
      transaction.expectField(
          account.node,
          "hold",
          Values.ofBoolean(false),
          createSet(order, "status", Values.ofText("hold")));
    }
  }

  private static Account insertAccount(
      SampleTransaction transaction,
      NodeId parent,
      String parentPath,
      String name,
      boolean isSpread) {
    NodeId node =
        transaction.insertNode(
            parent,
            name,
            isSpread ? SPREAD : NEAR,
            createField("balance", createDecimal(0, 0)),
            createField("hold", Values.ofBoolean(false)));
    NodeId contact =
        transaction.insertNode(node, "contact", INHERIT, createField("phone", createText()));
    return new Account(parentPath + "/" + name, node, contact);
  }

  private static Value createAmount() {
    return createDecimal(nextInt(50_000), nextInt(2) * 2);
  }

  private static Value createText() {
    return Values.ofText((nextInt(50) == 0 ? "é " : "") + createKey().repeat(1 + nextInt(10)));
  }

  private static String createKey() {
    return Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  private static <T> T pickElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }

  private static int nextInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }
}
