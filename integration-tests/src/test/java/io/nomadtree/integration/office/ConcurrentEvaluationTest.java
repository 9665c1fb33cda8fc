package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/** The evaluation of one transaction fits in the heap, and those of all devices do not. */
class ConcurrentEvaluationTest extends LargeDataTestBase {
  private static final int DEVICE_COUNT = 24;
  private static final int OPERATION_COUNT = 40_000;
  private static final int CHILD_COUNT = 15_000;

  @Override
  LocalClusterOptions getOptions() {
    return createOptions(256).withReplicaCount(1).withNodeCount(1);
  }

  @Test
  void commitsSimultaneousLargeTransactions() throws Exception {
    NodeId stock = insertAccount("stock");

    commitConcurrently(
        (tx, deviceIndex) -> {
          for (int index = 0; index < OPERATION_COUNT; index++) {
            tx.expectEquals(stock, deviceIndex + "-" + index, null);
          }
          tx.add(stock, "count", 1);
        });

    assertThat(admin.get("/v1/tree?node=~/stock").at("/node/fields/count").asInt())
        .isEqualTo(DEVICE_COUNT);
  }

  /** A delete reads its subtree to compare the hash for its verdict. */
  @Test
  void commitsSimultaneousDeletesOfLargeSubtrees() throws Exception {
    List<NodeId> accounts = new ArrayList<>();
    while (accounts.size() < DEVICE_COUNT) {
      NodeId account = insertAccount("account" + accounts.size());
      accounts.add(account);
      commitTransaction(
          device,
          tx -> {
            for (int index = 0; index < CHILD_COUNT; index++) {
              tx.insert(account, "", Map.of("a", 1, "b", 2, "c", 3), Placement.NEAR);
            }
          });
    }

    commitConcurrently((tx, deviceIndex) -> tx.delete(accounts.get(deviceIndex)));

    assertThat(admin.get("/v1/tree?node=~&depth=1").requiredAt("/node/children")).isEmpty();
  }

  /** Each transaction has few operations and facts, and 10 MB of effects. */
  @Test
  void commitsSimultaneousTransactionsWithLargeEffects() throws Exception {
    NodeId account = insertAccount("account");
    commitTransaction(device, tx -> tx.set(account, "note", "z".repeat(30_000)));

    commitConcurrently(
        (tx, _) -> {
          for (int index = 0; index < 330; index++) {
            tx.max(account, "note", "a");
          }
        });
  }

  private NodeId insertAccount(String name) {
    commitTransaction(device, tx -> tx.insert(top, name, Map.of(), Placement.SPREAD));
    return NodeId.parse(admin.getId("~/" + name));
  }

  private void commitConcurrently(ObjIntConsumer<TransactionBuilder> body) throws Exception {
    List<Callable<VerdictStatus>> uploads = new ArrayList<>();
    while (uploads.size() < DEVICE_COUNT) {
      Device author = openDevice(1);
      TransactionId id = author.transact(tx -> body.accept(tx, uploads.size())).id();
      uploads.add(
          () -> {
            syncDevice(author);
            return author.findVerdict(id).getStatus();
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<VerdictStatus> status : executor.invokeAll(uploads)) {
        assertThat(status.get()).isEqualTo(VerdictStatus.COMMITTED);
      }
    }
  }
}
