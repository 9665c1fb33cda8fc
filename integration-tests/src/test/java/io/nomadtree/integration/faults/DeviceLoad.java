package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;

import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.simulator.deterministic.RandomTransactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Devices that transact and sync in a loop, each on its own thread. Orders never have a true
 * conflict, so each must commit. The other transactions contend, and the checker judges them.
 */
final class DeviceLoad {
  private static final Duration SYNC_INTERVAL = Duration.ofMillis(100);

  private record Worker(AtomicInteger syncCount, Future<?> task) {}

  private final List<Worker> workers = new ArrayList<>();
  private volatile boolean isStopped;

  /** Adds a rep that places orders on three shards, and overwrites a contested field. */
  void addRep(RecordedDevice rep, int territoryId) {
    Random random = new Random(workers.size());
    addWorker(
        () -> {
          rep.transact(
              transaction ->
                  transaction.set(transaction.resolve("/key-account"), "phone", random.nextInt()));
          rep.commit(
              transaction -> {
                List<TreeNode> accounts =
                    transaction
                        .snapshot()
                        .getChildren(transaction.resolve("/territory-" + territoryId));
                SalesTree.placeOrder(
                    transaction,
                    accounts.get(random.nextInt(accounts.size())).id(),
                    1 + random.nextInt(SalesTree.PRODUCT_COUNT - 1));
                transaction.add(transaction.resolve("/key-account"), "loadOrderCount", 1);
              });
        });
  }

  /** Adds a clerk that reprices, moves an account between shards, and inserts and deletes notes. */
  void addClerk(RecordedDevice clerk, int territoryCount) {
    Random random = new Random(workers.size());
    NodeId account =
        clerk
            .transact(
                transaction ->
                    transaction.insert(
                        transaction.resolve("/territory-1"), "moving", Map.of(), Placement.NEAR))
            .insertedNodes()
            .getFirst();
    addWorker(
        () ->
            clerk.commit(
                transaction -> {
                  String territory = "/territory-" + (1 + random.nextInt(territoryCount));
                  transaction.move(account, transaction.resolve(territory));
                  transaction.set(
                      transaction.resolve("/prices/sku-1"), "price", 1 + random.nextInt(100));
                  TreeNode note = transaction.snapshot().findNode("/key-account/note");
                  if (note == null) {
                    transaction.insert(
                        transaction.resolve("/key-account"), "note", Map.of(), Placement.SPREAD);
                  } else {
                    transaction.delete(note.id());
                  }
                }));
  }

  /** Adds an administrator that makes every kind of operation under /a, /b and /c. */
  void addRandomWorker(RecordedDevice device) {
    RandomTransactions transactions = new RandomTransactions(new Random(workers.size()));
    device.sync("/a", "/b", "/c");
    addWorker(
        () -> {
          if (Stream.of("/a", "/b", "/c").noneMatch(device::hasNode)) {
            device.transact(transactions::populate);
          }
          for (int i = 0; i < 3; i++) {
            transactions.transact(device.getSdk());
          }
          device.sync();
        });
  }

  /** Adds an administrator that uploads 500 KB in each sync, so that write buffers fill. */
  void addBulkWriter(RecordedDevice device) {
    Random random = new Random(workers.size());
    device.sync("/bulk");
    byte[] bytes = new byte[7500];
    addWorker(
        () -> {
          for (int i = 0; i < 50; i++) {
            random.nextBytes(bytes);
            String text = Base64.getEncoder().encodeToString(bytes);
            device.transact(SalesTree.createEdit("/bulk", "text", text));
          }
          device.sync();
        });
  }

  /** Waits until every device has started and completed a sync since the call. */
  void awaitProgress() throws Exception {
    List<Integer> startCounts = workers.stream().map(worker -> worker.syncCount.get()).toList();
    for (int i = 0; i < workers.size(); i++) {
      Worker worker = workers.get(i);
      int expectedCount = startCounts.get(i) + 2;
      waitUntil(
          "device " + i + " syncs",
          () -> worker.syncCount.get() >= expectedCount || worker.task.isDone());
      if (worker.task.isDone()) {
        stop();
      }
    }
  }

  /** Lets the running syncs complete, and throws the failure of any device. */
  void stop() throws Exception {
    isStopped = true;
    for (Worker worker : workers) {
      worker.task.get();
    }
  }

  private void addWorker(Runnable syncOnce) {
    AtomicInteger syncCount = new AtomicInteger();
    Future<?> task =
        FaultTestBase.startTask(
            () -> {
              while (!isStopped) {
                syncOnce.run();
                syncCount.incrementAndGet();
                Thread.sleep(SYNC_INTERVAL);
              }
              return null;
            });
    workers.add(new Worker(syncCount, task));
  }
}
