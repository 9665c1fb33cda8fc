package io.nomadtree.simulator.wholesale;

import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.Distribution;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.plan.TextGenerator;
import io.nomadtree.simulator.workload.WorkSettings;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One rep's days without signal. An edit that can conflict is a transaction of its own, so that it
 * never takes an order with it. Not thread-safe.
 */
public final class OfflineWork {
  private final Series series;
  private final TreeLayout layout;
  private final Workload workload;
  private final WorkSettings work;
  private final SalesModel sales;
  private final DeviceProfile rep;
  private final Device device;
  private final RandomGenerator random;
  private final List<List<TreeNode>> accountsByTerritory = new ArrayList<>();
  private final List<Transaction> transactions = new ArrayList<>();
  private int operationCount;
  private int rejectedOrderCount;

  /**
   * What the rep did.
   *
   * @param transactions in queue order
   * @param rejectedOrderCount the orders that the SDK did not save, because a guard without a
   *     fallback failed in the local view
   */
  public record Result(List<Transaction> transactions, int rejectedOrderCount) {
    public Result append(Result later) {
      return new Result(
          Stream.concat(transactions.stream(), later.transactions.stream()).toList(),
          rejectedOrderCount + later.rejectedOrderCount);
    }
  }

  /** One rep's periods without signal. A later one can amend the orders of an earlier one. */
  public static final class Series {
    private final Workload workload;
    private final SalesModel sales;
    private final DeviceProfile rep;
    private final RandomGenerator random;
    private final List<NodeId> orders = new ArrayList<>();
    private int transactionCount;

    public Series(Workload workload, SalesModel sales, DeviceProfile rep) {
      this.workload = workload;
      this.sales = sales;
      this.rep = rep;
      random = RandomStream.OFFLINE_WORK.createRandom(workload.seed(), rep.index());
    }

    /**
     * Queues {@code share} of a period's work on {@code device}, which carries the rep's
     * subscriptions.
     */
    public Result queueTransactions(Device device, double share) {
      return new OfflineWork(this, device).run(share);
    }
  }

  private OfflineWork(Series series, Device device) {
    workload = series.workload;
    layout = new TreeLayout(workload.tree());
    work = workload.work();
    this.series = series;
    sales = series.sales;
    rep = series.rep;
    random = series.random;
    this.device = device;
  }

  private Result run(double share) {
    double operationLimit =
        share
            * work.operationsPerDevice()
            * Distribution.sampleLogNormal(work.operationCountSigma(), random);
    for (int territory : rep.territories()) {
      String path = layout.getTerritoryPath(territory);
      List<TreeNode> accounts = device.read(view -> view.getChildren(view.getNode(path).id()));
      if (!accounts.isEmpty()) {
        accountsByTerritory.add(accounts);
      }
      editContestedFields(territory);
    }
    WorkSettings.Mix mix = work.mix();
    List<Runnable> activities =
        List.of(
            () -> placeOrder(pickCustomer()),
            this::visit,
            this::editRemarks,
            this::runChain,
            this::amendOrder);
    Distribution activityIndexes =
        Distribution.ofWeights(
            List.of(mix.order(), mix.visit(), mix.edit(), mix.chain(), mix.amendment()),
            Double::doubleValue);
    while (operationCount < operationLimit && !accountsByTerritory.isEmpty()) {
      activities.get(activityIndexes.sampleIndex(random)).run();
    }
    return new Result(List.copyOf(transactions), rejectedOrderCount);
  }

  /** Every rep of {@code territory} derives the same contacts, and gives them different numbers. */
  private void editContestedFields(int territory) {
    RandomGenerator shared = RandomStream.CONTESTED_EDITS.createRandom(workload.seed(), territory);
    int count =
        Distribution.roundRandomly(
            work.contestedEditShare() * getMeanEditCount() / rep.territories().size(), shared);
    for (int account :
        Distribution.sampleDistinct(count, workload.tree().accountsPerTerritory(), shared)) {
      String name = TreeLayout.getAccountName(territory, account);
      TreeNode contact = findContact(layout.getTerritoryPath(territory) + "/" + name, name);
      if (contact != null) {
        editField(contact.id(), TreeLayout.PHONE, TextGenerator.createPhoneNumber(random));
      }
    }
  }

  private void editRemarks() {
    TreeNode account = pickAccount();
    String contactName = TreeLayout.getContactName(account.name());
    for (TreeNode child : device.read(view -> view.getChildren(account.id()))) {
      if (child.name().equals(contactName)) {
        editField(child.id(), "remarks." + rep.getName(), sales.createText(random));
      }
    }
  }

  private void editField(NodeId node, String field, String value) {
    queue(
        transaction -> {
          transaction.setMetadata("edit", "");
          transaction.set(node, field, value);
        });
  }

  private void visit() {
    NodeId account = pickCustomer();
    queue(transaction -> sales.recordVisit(transaction, account, random));
  }

  /** Opens an account and places orders for it, each of which depends on the first transaction. */
  private void runChain() {
    String territoryPath = layout.getTerritoryPath(rep.territories().getFirst());
    String name = "account-of-" + rep.getName() + "-" + series.transactionCount;
    queue(
        transaction -> {
          transaction.setMetadata("new account", name);
          sales.insertAccount(
              transaction, transaction.resolve(territoryPath), name, Placement.NEAR, random);
        });
    NodeId account = resolvePath(territoryPath + "/" + name);
    for (int i = 1; i < work.chainLength(); i++) {
      placeOrder(account);
    }
  }

  private void placeOrder(NodeId account) {
    try {
      queue(transaction -> sales.placeOrder(transaction, account, rep.warehouse(), random));
      series.orders.add(getFirstInsertedNode(transactions.getLast()));
    } catch (GuardException _) {
      rejectedOrderCount++;
      operationCount += (int) sales.getMeanOperationsPerOrder();
    }
  }

  /** Places an order instead if the view lacks the selected one, or that has no lines left. */
  private void amendOrder() {
    List<NodeId> orders = series.orders;
    TreeNode order =
        orders.isEmpty()
            ? null
            : device.read(view -> view.findNode(orders.get(random.nextInt(orders.size()))));
    List<TreeNode> lines =
        order == null ? List.of() : device.read(view -> view.getChildren(order.id()));
    if (order == null || lines.isEmpty()) {
      placeOrder(pickCustomer());
      return;
    }
    NodeId account = getParent(getParent(order.id()));
    queue(transaction -> sales.amendOrder(transaction, account, order, lines, random));
  }

  private NodeId getParent(NodeId node) {
    TreeNode child = Objects.requireNonNull(device.read(view -> view.findNode(node)));
    return Objects.requireNonNull(child.parent());
  }

  private static NodeId getFirstInsertedNode(Transaction transaction) {
    int index = 0;
    while (!transaction.getOperations(index).hasInsert()) {
      index++;
    }
    return NodeId.ofInserted(
        transaction.getId(), index, transaction.getOperations(index).getInsert());
  }

  private void queue(Consumer<TransactionBuilder> body) {
    Transaction transaction = device.transact(body).transaction();
    transactions.add(transaction);
    series.transactionCount++;
    operationCount += transaction.getOperationsCount();
  }

  private NodeId pickCustomer() {
    for (int keyAccount : rep.keyAccounts()) {
      if (random.nextDouble() < workload.tree().keyAccounts().get(keyAccount).transactionShare()) {
        return resolvePath(layout.getKeyAccountPath(keyAccount));
      }
    }
    return pickAccount().id();
  }

  private TreeNode pickAccount() {
    return sales.pickAccount(
        accountsByTerritory.get(random.nextInt(accountsByTerritory.size())), random);
  }

  private NodeId resolvePath(String path) {
    return device.read(view -> view.getNode(path).id());
  }

  private @Nullable TreeNode findContact(String accountPath, String accountName) {
    return device.read(
        view -> view.findNode(accountPath + "/" + TreeLayout.getContactName(accountName)));
  }

  /** Returns the leaf edits of a rep that the mix implies. */
  private double getMeanEditCount() {
    WorkSettings.Mix mix = work.mix();
    double orderCount = mix.order() + mix.chain() * (work.chainLength() - 1);
    double operationsPerMix =
        orderCount * sales.getMeanOperationsPerOrder()
            + mix.visit() * SalesModel.OPERATIONS_PER_VISIT
            + mix.edit()
            + mix.amendment() * SalesModel.OPERATIONS_PER_AMENDMENT
            + mix.chain() * SalesModel.OPERATIONS_PER_ACCOUNT;
    double uncontestedCount = work.operationsPerDevice() * mix.edit() / operationsPerMix;
    return uncontestedCount * (1 + work.contestedEditShare());
  }
}
