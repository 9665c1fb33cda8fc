package io.nomadtree.server.warmup;

import static io.nomadtree.core.Placement.INHERIT;
import static io.nomadtree.core.Placement.NEAR;
import static io.nomadtree.server.warmup.SampleTransaction.createSet;
import static io.nomadtree.server.warmup.SampleValues.createAmount;
import static io.nomadtree.server.warmup.SampleValues.createDate;
import static io.nomadtree.server.warmup.SampleValues.createField;
import static io.nomadtree.server.warmup.SampleValues.createInteger;
import static io.nomadtree.server.warmup.SampleValues.createKey;
import static io.nomadtree.server.warmup.SampleValues.createText;
import static io.nomadtree.server.warmup.SampleValues.nextInt;
import static io.nomadtree.server.warmup.SampleValues.pickElement;
import static io.nomadtree.server.warmup.SampleValues.pickSkewedIndex;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.warmup.SampleTree.Account;
import io.nomadtree.server.warmup.SampleTree.Product;
import io.nomadtree.server.warmup.SampleTree.Territory;
import io.nomadtree.server.warmup.SampleTree.Warehouse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The random transactions of one device. They vary in kind, size, placement and outcome, because
 * compiled code is discarded when it first takes a branch that its profile lacks. Not thread-safe.
 */
final class SampleWork {
  private record Order(Account account, NodeId node, Value total, NodeId line, Value quantity) {}

  private final SampleTree tree;
  private final SampleDevice device;
  private final Warehouse warehouse;

  /** No other device writes it, so {@link #remarksByContact} is what the device would display. */
  private final String remarksField = "remarks." + createKey();

  private final Map<NodeId, Value> remarksByContact = new HashMap<>();
  private @Nullable Order amendableOrder;

  SampleWork(SampleTree tree, SampleDevice device, Warehouse warehouse) {
    this.tree = tree;
    this.device = device;
    this.warehouse = warehouse;
  }

  /** Queues one piece of a rep's work in {@code territory}. */
  void queueRepWork(Territory territory, boolean servesKeyAccount) {
    Account account =
        servesKeyAccount && nextInt(5) == 0
            ? tree.keyAccount
            : territory.accounts().get(pickSkewedIndex(territory.accounts().size()));
    int kind = nextInt(100);
    if (kind < 30) {
      queueOrder(account);
    } else if (kind < 33 && amendableOrder != null) {
      queueAmendment(amendableOrder);
    } else if (kind < 50) {
      SampleTransaction visit = device.beginTransaction("visit", "");
      Value date = createDate();
      visit.insertNode(
          visit.ensureChild(account.node(), "visits"),
          "",
          INHERIT,
          createField("date", date),
          createField("note", createText()));
      visit.raiseField(account.node(), "lastVisit", date);
    } else if (kind < 52) {
      device
          .beginTransaction("edit", "")
          .setField(account.contact(), "phone", Values.ofText(createKey()), account.phone());
    } else if (kind < 99) {
      Value remarks = createText();
      Value observed = remarksByContact.getOrDefault(account.contact(), Values.ABSENT);
      remarksByContact.put(account.contact(), remarks);
      device
          .beginTransaction("edit", "")
          .setField(account.contact(), remarksField, remarks, observed);
    } else {
      SampleTransaction opening = device.beginTransaction("new account", createKey());
      Account opened = SampleTree.insertAccount(opening, territory.node(), territory.path(), NEAR);
      queueOrder(opened);
      queueOrder(opened);
    }
  }

  /** Queues one piece of the back office's work. */
  void queueOfficeWork() {
    Territory territory = pickElement(tree.territories);
    Account account = pickElement(territory.accounts());
    int kind = nextInt(12);
    if (kind > 8) {
      queueOrder(account);
      return;
    }
    SampleTransaction transaction = device.beginTransaction("office", "");
    switch (kind) {
      case 0 -> transaction.deleteNode(transaction.ensureChild(account.node(), "visits"));
      case 1 ->
          transaction.setField(account.node(), "hold", Values.ofBoolean(nextInt(2) == 0), null);
      case 2 ->
          transaction.lowerField(pickElement(warehouse.items()), "available", createInteger(20));
      case 3 ->
          transaction.addToField(
              warehouse.items().get(pickSkewedIndex(SampleTree.STOCKED_PRODUCT_COUNT)),
              "available",
              createInteger(3000));
      case 4 -> {
        transaction.moveNode(account.node(), pickElement(tree.territories).node());
        device.beginTransaction("office", "").moveNode(account.node(), territory.node());
      }
      case 5 -> {
        for (int count = nextInt(8) == 0 ? 20 : 1; count > 0; count--) {
          var _ = SampleTree.insertTerritory(transaction, tree.territoryParent, NEAR);
        }
      }
      default -> queueRepricing(transaction);
    }
  }

  /** The prices stay the same, because no rep reads them, and the rules compare them. */
  private void queueRepricing(SampleTransaction transaction) {
    List<Product> products = tree.products;
    int stride = nextInt(20) == 0 ? 4 : products.size() / (1 + nextInt(20));
    for (int index = nextInt(stride); index < products.size(); index += stride) {
      Product product = products.get(index);
      transaction.setField(product.node(), "price", product.price(), product.price());
    }
  }

  private void queueOrder(Account account) {
    SampleTransaction transaction = device.beginTransaction("order", "order-" + createKey());
    NodeId order =
        transaction.insertNode(
            transaction.ensureChild(account.node(), "orders"),
            "",
            INHERIT,
            createField("status", Values.ofText("accepted")),
            createField("date", createDate()),
            createField("note", createText()));
    Value total = createAmount();
    for (int count = 1 + nextInt(nextInt(30) == 0 ? 40 : 6); count > 0; count--) {
      int quantity = 1 + nextInt(10);
      NodeId line = insertLine(transaction, order, quantity);
      amendableOrder = new Order(account, order, total, line, createInteger(quantity));
    }
    transaction.setField(order, "total", total, Values.ABSENT);
    transaction.addToField(account.node(), "balance", total);
    var hold = createSet(order, "status", Values.ofText("hold"));
    if (nextInt(4) == 0) {
      transaction.addToField(account.node(), "credit", createInteger(-nextInt(500)), hold);
    } else {
      transaction.expectField(account.node(), "hold", Values.ofBoolean(false), hold);
    }
  }

  private NodeId insertLine(SampleTransaction transaction, NodeId order, int quantity) {
    int index = pickSkewedIndex(tree.products.size());
    Product product = tree.products.get(index);
    NodeId line =
        transaction.insertNode(
            order,
            "",
            INHERIT,
            createField("product", Values.ofPinnedReference(product.node(), device.getWatermark())),
            createField("price", product.price()),
            createField("quantity", createInteger(quantity)));
    if (index < SampleTree.STOCKED_PRODUCT_COUNT) {
      transaction.addToField(
          warehouse.items().get(index),
          "available",
          createInteger(-quantity),
          createSet(line, "status", Values.ofText("backorder")));
    }
    return line;
  }

  private void queueAmendment(Order order) {
    amendableOrder = null;
    SampleTransaction transaction = device.beginTransaction("amendment", "");
    if (nextInt(4) == 0) {
      transaction.deleteNode(order.line());
    } else {
      transaction.setField(order.line(), "quantity", createInteger(1), order.quantity());
    }
    transaction.setField(order.node(), "total", createAmount(), order.total());
    transaction.addToField(order.account().node(), "balance", createInteger(-1));
  }
}
