package io.nomadtree.integration.device;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two nodes of a busy cluster are lost for good. Order N has the amount N. */
class LostMajorityTest extends RestoreTestBase {
  private static final int DEVICE_COUNT = 4;
  private static final int ORDERS_PER_SYNC = 5;

  private final AtomicInteger orderCount = new AtomicInteger();
  private final List<JsonDevice> reps = new ArrayList<>();

  @Test
  void salvageKeepsEachOrderWholeAndOnce() throws Exception {
    startShop(ClusterOrigin.EMPTY.withArchive(null), 3);
    Path salvaged = directory.resolve("salvaged");
    runSalvage(salvaged, "--accept-data-loss").assertFailure(1, "every shard has a leader");
    loseTwoNodesUnderLoad();

    assertThat(runSalvage(salvaged).assertFailure(1, "nothing has changed"))
        .contains("The cut is timestamp", "can have lost commits after");
    runSalvage(salvaged, "--accept-data-loss").assertSuccess();
    restoreCluster(salvaged, createLayout(1, 3));

    assertWholeOrdersAndResend();
  }

  @Test
  void archiveKeepsEachOrderWholeAndOnce() throws Exception {
    startShop(ClusterOrigin.EMPTY, 5);
    Path archive = clusterDirectory.resolve("archive");
    awaitArchive();
    loseTwoNodesUnderLoad();
    runSalvage(directory.resolve("salvaged")).assertFailure(1, "so restore from it");

    restoreCluster(archive, createLayout(1, 3));

    assertWholeOrdersAndResend();
  }

  @Test
  void salvageNeedsABackupIfNoReplicaOfAShardSurvives() throws Exception {
    startShop(ClusterOrigin.EMPTY.withArchive(null), 4);
    Path backup = createBackup("backup");
    Path salvaged = directory.resolve("salvaged");
    reps.forEach(this::commitOrders);
    for (int nodeId : List.of(2, 3, 4)) {
      cluster.killNode(nodeId);
    }

    runSalvage(salvaged, "--accept-data-loss").assertFailure(1, "so give it with --base");
    assertThat(runSalvage(salvaged, "--accept-data-loss", "--base=" + backup).assertSuccess())
        .contains("that of the base", "no replica has survived");
    restoreCluster(salvaged, createLayout(1, 3));

    assertWholeOrdersAndResend();
  }

  @Test
  void replaysAllButTheExcludedTransaction() throws Exception {
    startShop(ClusterOrigin.EMPTY, 1);
    Path archive = clusterDirectory.resolve("archive");
    JsonDevice rep = reps.getFirst();
    rep.sync();
    rep.commit("{'op':'set','node':'/stock','field':'available','value':999}");
    TransactionRecord mistake = listTransactions().getLast();
    reps.forEach(this::commitOrders);
    awaitArchive();
    replaceCluster(createLayout(1, 2));
    String at = "--at=" + Timestamps.format(mistake.getVerdict().getTimestamp() - 1);
    String id = TransactionIds.format(mistake.getTransaction().getId());
    String otherId = TransactionIds.format(TransactionIds.create(1, 1));

    runCommand("restore", archive, "--cluster", clusterDirectory, at, "--except=" + otherId)
        .assertFailure(1, "no verdict after the cut");
    assertThat(
            runCommand("restore", archive, "--cluster", clusterDirectory, at, "--except=" + id)
                .assertSuccess())
        .contains(DEVICE_COUNT * ORDERS_PER_SYNC + " committed,", "1 excluded");

    assertThat(countWholeOrders("auditor")).isEqualTo(orderCount.get());
    reps.forEach(JsonDevice::sync);
    assertThat(countWholeOrders("second-auditor")).isEqualTo(orderCount.get());
  }

  private void startShop(ClusterOrigin origin, int nodeCount) throws IOException {
    startCluster(createLayout(nodeCount, 6), origin);
    openDevice("office")
        .commit(
            formatInsert("/", "orders", "{}"),
            formatInsert("/", "revenue", "{'total':0}"),
            formatInsert("/", "stock", "{'available':0}"));
    IntStream.range(0, DEVICE_COUNT).forEach(index -> reps.add(openDevice("rep" + index)));
    reps.forEach(this::commitOrders);
  }

  /** The devices are in the middle of their syncs. */
  private void loseTwoNodesUnderLoad() throws Exception {
    List<Integer> nodeIds =
        cluster.getStatus().checkHasMap().getShards(2).getVoterNodeIdsList().subList(0, 2);
    AtomicBoolean isLost = new AtomicBoolean();
    CountDownLatch syncs = new CountDownLatch(60);
    try (ExecutorService pool = Executors.newFixedThreadPool(DEVICE_COUNT)) {
      List<Future<?>> loads = new ArrayList<>();
      for (JsonDevice rep : reps) {
        loads.add(
            pool.submit(
                () -> {
                  while (!isLost.get()) {
                    queueOrders(rep);
                    rep.execute("{'command':'sync','timeoutMillis':3000}");
                    syncs.countDown();
                  }
                }));
      }
      try {
        assertThat(syncs.await(1, TimeUnit.MINUTES)).isTrue();
        for (int nodeId : nodeIds) {
          cluster.killNode(nodeId);
        }
      } finally {
        isLost.set(true);
      }
      for (Future<?> load : loads) {
        load.get();
      }
    }
  }

  /** The reply to a revocation waits until the archive has all earlier commits. */
  private void awaitArchive() {
    runCommand("devices", "revoke", "nobody", "--cluster", clusterDirectory).assertSuccess();
  }

  private void commitOrders(JsonDevice rep) {
    queueOrders(rep);
    rep.syncCommit();
  }

  /** Each order writes four partitions, which are usually on several shards. */
  private void queueOrders(JsonDevice rep) {
    for (int i = 0; i < ORDERS_PER_SYNC; i++) {
      int amount = orderCount.incrementAndGet();
      rep.transact(
          formatInsert("/orders", String.valueOf(amount), "{}"),
          "{'op':'add','node':'/revenue','field':'total','delta':%d}".formatted(amount),
          "{'op':'add','node':'/stock','field':'available','delta':-1}");
    }
  }

  private void assertWholeOrdersAndResend() {
    assertThat(countWholeOrders("auditor")).isGreaterThanOrEqualTo(DEVICE_COUNT * ORDERS_PER_SYNC);
    reps.forEach(JsonDevice::sync);
    assertThat(countWholeOrders("second-auditor")).isEqualTo(orderCount.get());
  }

  /** Requires that a new device sees exactly the effects of the orders that it lists. */
  private int countWholeOrders(String subject) {
    JsonDevice auditor = openDevice(subject);
    List<String> amounts = auditor.getChildNames("/orders");
    assertThat(auditor.getField("/revenue", "total"))
        .isEqualTo(String.valueOf(amounts.stream().mapToLong(Long::parseLong).sum()));
    assertThat(auditor.getField("/stock", "available")).isEqualTo(String.valueOf(-amounts.size()));
    return amounts.size();
  }

  private List<TransactionRecord> listTransactions() {
    try (ServerClient server = createServerClient()) {
      return server.findTransactions(FindTransactionsRequest.getDefaultInstance());
    }
  }

  private CommandResult runSalvage(Path outputDirectory, String... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of("cluster", "salvage", outputDirectory, "--cluster", clusterDirectory));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }
}
