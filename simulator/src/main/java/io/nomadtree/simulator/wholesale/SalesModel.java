package io.nomadtree.simulator.wholesale;

import static io.nomadtree.simulator.wholesale.TreeLayout.AVAILABLE;
import static io.nomadtree.simulator.wholesale.TreeLayout.BALANCE;
import static io.nomadtree.simulator.wholesale.TreeLayout.CREDIT;
import static io.nomadtree.simulator.wholesale.TreeLayout.CREDIT_HOLD;
import static io.nomadtree.simulator.wholesale.TreeLayout.ORDERS;
import static io.nomadtree.simulator.wholesale.TreeLayout.PHONE;
import static io.nomadtree.simulator.wholesale.TreeLayout.PRICE;
import static io.nomadtree.simulator.wholesale.TreeLayout.VISITS;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.simulator.plan.Distribution;
import io.nomadtree.simulator.plan.TextGenerator;
import io.nomadtree.simulator.workload.TreeSettings;
import io.nomadtree.simulator.workload.WorkSettings;
import io.nomadtree.simulator.workload.Workload;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * The business operations that reps, the back office and the loader share. Each appends operations
 * to a transaction. Immutable.
 */
public final class SalesModel {
  /** The metadata label of an order. */
  public static final String ORDER_LABEL = "order";

  /** The metadata label of a change to an earlier order. */
  public static final String AMENDMENT_LABEL = "amendment";

  static final int OPERATIONS_PER_AMENDMENT = 3;
  static final int OPERATIONS_PER_ACCOUNT = 3;
  static final int OPERATIONS_PER_VISIT = 3;

  private static final int OPERATIONS_PER_ORDER_WITHOUT_LINES = 5;
  private static final long CREDIT_LIMIT = 10_000_000_000L;
  private static final int MAX_QUANTITY = 10;
  private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 1);
  private static final String STATUS = "status";
  private static final String QUANTITY = "quantity";
  private static final String TOTAL = "total";

  private final TreeLayout layout;
  private final TreeSettings tree;
  private final WorkSettings work;
  private final Distribution products;
  private final Distribution accountRanks;

  private record Line(NodeId id, int product, int quantity) {}

  private record Order(NodeId id, BigDecimal total, List<Line> lines) {}

  public SalesModel(Workload workload) {
    tree = workload.tree();
    layout = new TreeLayout(tree);
    work = workload.work();
    products = Distribution.ofZipf(tree.productCount(), tree.productSkew());
    accountRanks = Distribution.ofZipf(tree.accountsPerTerritory(), tree.accountSkew());
  }

  /**
   * Places an order at the prices of the local view, and returns its total. Every operation on an
   * existing node is relative or has a fallback, so concurrent orders commute.
   */
  public BigDecimal placeOrder(
      TransactionBuilder transaction, NodeId account, int warehouse, RandomGenerator random) {
    transaction.setMetadata(ORDER_LABEL, "order-" + Long.toHexString(random.nextLong()));
    Order order = insertOrder(transaction, transaction.ensure(account, ORDERS), random);
    for (Line line : order.lines()) {
      if (line.product() < tree.stockedProductCount()) {
        NodeId stock = transaction.resolve(layout.getStockPath(warehouse, line.product()));
        if (work.useStockBounds()) {
          transaction.add(
              stock,
              AVAILABLE,
              -line.quantity(),
              Bounds.atLeast(0),
              createFallbacks(line.id(), "backorder"));
        } else {
          transaction.add(stock, AVAILABLE, -line.quantity());
        }
      }
    }
    transaction.add(account, BALANCE, order.total());
    Fallback[] hold = createFallbacks(order.id(), "hold");
    switch (work.creditCheck()) {
      case EXPECT -> transaction.expectEquals(account, CREDIT_HOLD, false, hold);
      case BOUNDED_ADD ->
          transaction.add(account, CREDIT, order.total().negate(), Bounds.atLeast(0), hold);
    }
    return order.total();
  }

  /**
   * Lowers the quantity of one of {@code lines}, or deletes it, and corrects the total of {@code
   * order} and the balance of {@code account}. It returns no stock.
   */
  void amendOrder(
      TransactionBuilder transaction,
      NodeId account,
      TreeNode order,
      List<TreeNode> lines,
      RandomGenerator random) {
    transaction.setMetadata(AMENDMENT_LABEL, "");
    TreeNode line = lines.get(random.nextInt(lines.size()));
    int oldQuantity = getNumber(line, QUANTITY).intValueExact();
    int quantity = random.nextInt(oldQuantity);
    if (quantity == 0) {
      transaction.delete(line.id());
    } else {
      transaction.set(line.id(), QUANTITY, quantity);
    }
    BigDecimal difference =
        getNumber(line, PRICE).multiply(BigDecimal.valueOf((long) quantity - oldQuantity));
    // Without the validation, a total that includes a refused earlier amendment would commit.
    BigDecimal total = Values.toNumber(transaction.readValidated(order.id(), TOTAL));
    transaction.set(order.id(), TOTAL, total.add(difference));
    transaction.add(account, BALANCE, difference);
  }

  /** Inserts an order that was delivered and paid before the history begins. */
  void insertPastOrder(TransactionBuilder transaction, NodeId orders, RandomGenerator random) {
    insertOrder(transaction, orders, random);
  }

  /** Inserts an account with its contact and its empty {@code orders} child. */
  NodeId insertAccount(
      TransactionBuilder transaction,
      NodeId parent,
      String name,
      Placement placement,
      RandomGenerator random) {
    Map<String, ?> fields =
        Map.of("profile", createText(random), BALANCE, 0, CREDIT, CREDIT_LIMIT, CREDIT_HOLD, false);
    NodeId account = transaction.insert(parent, name, fields, placement);
    NodeId descendant =
        transaction.insert(
            account,
            TreeLayout.getContactName(name),
            Map.of(PHONE, TextGenerator.createPhoneNumber(random), "role", "buyer"));
    if (tree.hasArchives()) {
      for (String archiveName : TreeLayout.ARCHIVE_NAMES) {
        descendant = transaction.insert(descendant, archiveName, Map.of());
      }
    }
    transaction.ensure(account, ORDERS);
    return account;
  }

  void recordVisit(TransactionBuilder transaction, NodeId account, RandomGenerator random) {
    transaction.setMetadata("visit", "");
    String date = createDate(random);
    transaction.insert(
        transaction.ensure(account, VISITS), "", Map.of("date", date, "note", createText(random)));
    transaction.max(account, "lastVisit", date);
  }

  /** Returns one of {@code accounts}, the first ones more often. */
  <T> T pickAccount(List<T> accounts, RandomGenerator random) {
    return accounts.get(accountRanks.sampleIndex(random) % accounts.size());
  }

  double getMeanOperationsPerOrder() {
    double lineCount = (work.minLinesPerOrder() + work.maxLinesPerOrder()) / 2.0;
    return OPERATIONS_PER_ORDER_WITHOUT_LINES
        + lineCount * (1 + products.getProbabilityBelow(tree.stockedProductCount()));
  }

  String createText(RandomGenerator random) {
    return TextGenerator.createText(tree.textLength(), random);
  }

  static BigDecimal getNumber(TreeNode node, String field) {
    return Objects.requireNonNull(node.getDecimal(field), field);
  }

  static BigDecimal createPrice(RandomGenerator random) {
    return BigDecimal.valueOf(random.nextInt(100, 50_000), 2);
  }

  private Order insertOrder(TransactionBuilder transaction, NodeId orders, RandomGenerator random) {
    NodeId order =
        transaction.insert(
            orders,
            "",
            Map.of(STATUS, "accepted", "date", createDate(random), "note", createText(random)));
    List<Line> lines = new ArrayList<>();
    BigDecimal total = BigDecimal.ZERO;
    int lineCount = random.nextInt(work.minLinesPerOrder(), work.maxLinesPerOrder() + 1);
    for (int i = 0; i < lineCount; i++) {
      int productIndex = products.sampleIndex(random);
      TreeNode product = transaction.snapshot().getNode(layout.getProductPath(productIndex));
      BigDecimal price = getNumber(product, PRICE);
      int quantity = random.nextInt(1, MAX_QUANTITY + 1);
      Map<String, ?> fields =
          Map.of("product", NodeReference.pinned(product.id()), PRICE, price, QUANTITY, quantity);
      lines.add(new Line(transaction.insert(order, "", fields), productIndex, quantity));
      total = total.add(price.multiply(BigDecimal.valueOf(quantity)));
    }
    transaction.set(order, TOTAL, total);
    return new Order(order, total, lines);
  }

  private Fallback[] createFallbacks(NodeId node, String status) {
    return work.useOtherwise()
        ? new Fallback[] {Fallback.set(node, STATUS, status)}
        : new Fallback[0];
  }

  private static String createDate(RandomGenerator random) {
    return FIRST_DATE.plusDays(random.nextInt(7)).toString();
  }
}
