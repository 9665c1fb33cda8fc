package io.nomadtree.simulator.wholesale;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.simulator.workload.BackOfficeSettings.Activity;
import io.nomadtree.simulator.workload.TreeSettings;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What the back office does to the accounts of one territory in one period. Not thread-safe. */
final class AccountTask {
  private final TreeLayout layout;
  private final Workload workload;
  private final int territory;
  private final int warehouse;
  private final int destinationTerritory;
  private final SplittableRandom random;
  private final List<Action> actions = new ArrayList<>();

  /** In the order of execution, so that no action needs an account that an earlier one ended. */
  private enum Action {
    ORDER("onlineOrders"),
    HOLD("accountsOnHold"),
    REASSIGN("accountsReassigned"),
    ARCHIVE("accountsArchived"),
    MERGE("accountsMerged");

    final String label;

    Action(String label) {
      this.label = label;
    }
  }

  private AccountTask(Workload workload, int territory, SplittableRandom random) {
    this.workload = workload;
    layout = new TreeLayout(workload.tree());
    this.territory = territory;
    this.random = random;
    warehouse = workload.tree().getWarehouse(territory);
    int territoryCount = workload.tree().territoryCount();
    destinationTerritory =
        (territory + 1 + random.nextInt(Math.max(1, territoryCount - 1))) % territoryCount;
  }

  /** Assigns each action of {@code activity} to a random territory. */
  static List<AccountTask> planTasks(
      Workload workload, Activity activity, SplittableRandom random) {
    TreeSettings tree = workload.tree();
    double accountCount = (double) tree.getAccountCount();
    SortedMap<Action, Double> counts =
        new TreeMap<>(
            Map.of(
                Action.ORDER, (double) activity.onlineOrderCount(),
                Action.HOLD, activity.creditHoldShare() * accountCount,
                Action.REASSIGN, activity.reassignedShare() * accountCount,
                Action.ARCHIVE, activity.archivedShare() * accountCount,
                Action.MERGE, activity.mergedShare() * accountCount));
    SortedMap<Integer, AccountTask> tasks = new TreeMap<>();
    counts.forEach(
        (action, count) -> {
          for (long i = Math.round(count); i > 0; i--) {
            tasks
                .computeIfAbsent(
                    random.nextInt(tree.territoryCount()),
                    territory -> new AccountTask(workload, territory, random.split()))
                .actions
                .add(action);
          }
        });
    return List.copyOf(tasks.values());
  }

  int getTerritory() {
    return territory;
  }

  List<Subscription> getSubscriptions() {
    Subscription accounts = layout.subscribeToTerritory(territory);
    Subscription stock = TreeLayout.subscribeToSubtree(layout.getWarehousePath(warehouse));
    return actions.contains(Action.REASSIGN)
        ? List.of(accounts, stock, TreeLayout.subscribeToNode(getDestinationPath()))
        : List.of(accounts, stock);
  }

  /** Queues one transaction for each action, while the territory has two untouched accounts. */
  void queueTransactions(OfficeDevice clerk, SalesModel sales) {
    String path = layout.getTerritoryPath(territory);
    List<NodeId> accounts =
        clerk.getSdk().read(view -> view.getChildren(view.getNode(path).id())).stream()
            .map(TreeNode::id)
            .toList();
    List<NodeId> untouched = new ArrayList<>(accounts);
    Collections.shuffle(untouched, random);
    for (Action action : actions) {
      if (untouched.size() < 2) {
        return;
      }
      clerk.queue(
          action.label,
          1,
          transaction -> {
            switch (action) {
              case ORDER ->
                  sales.placeOrder(
                      transaction, pickCustomer(transaction, accounts, sales), warehouse, random);
              case HOLD -> putOnHold(transaction, untouched.removeLast());
              case REASSIGN ->
                  transaction.move(
                      untouched.removeLast(), transaction.resolve(getDestinationPath()));
              case ARCHIVE -> transaction.delete(untouched.removeLast());
              case MERGE -> merge(transaction, untouched.removeLast(), untouched.getFirst());
            }
          });
    }
  }

  /** A key account gets the same share of the online orders as of the fleet's. */
  private NodeId pickCustomer(
      TransactionBuilder transaction, List<NodeId> accounts, SalesModel sales) {
    List<TreeSettings.KeyAccount> keyAccounts = workload.tree().keyAccounts();
    for (int index = 0; index < keyAccounts.size(); index++) {
      TreeSettings.KeyAccount keyAccount = keyAccounts.get(index);
      double repShare = (double) keyAccount.repCount() / workload.fleet().deviceCount();
      if (random.nextDouble() < repShare * keyAccount.transactionShare()) {
        return transaction.resolve(layout.getKeyAccountPath(index));
      }
    }
    return sales.pickAccount(accounts, random);
  }

  private static void putOnHold(TransactionBuilder transaction, NodeId account) {
    transaction.set(account, TreeLayout.CREDIT_HOLD, true);
    transaction.min(account, TreeLayout.CREDIT, 0);
  }

  private void merge(TransactionBuilder transaction, NodeId duplicate, NodeId survivor) {
    transaction.add(
        survivor,
        TreeLayout.BALANCE,
        SalesModel.getNumber(transaction.snapshot().getNode(duplicate), TreeLayout.BALANCE));
    if (workload.backOffice().useMerge()) {
      transaction.mergeWithChildren(duplicate, survivor);
    } else {
      moveChildren(transaction, duplicate, survivor);
      transaction.delete(duplicate);
    }
  }

  private static void moveChildren(TransactionBuilder transaction, NodeId from, NodeId to) {
    for (TreeNode child : transaction.snapshot().getChildren(from)) {
      if (child.id().isEnsured()) {
        moveChildren(transaction, child.id(), transaction.ensure(to, child.name()));
      } else {
        transaction.move(child.id(), to);
      }
    }
  }

  private String getDestinationPath() {
    return layout.getTerritoryPath(destinationTerritory);
  }
}
