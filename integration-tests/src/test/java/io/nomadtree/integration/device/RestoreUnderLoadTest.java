package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backup of a busy cluster is one snapshot, and devices resend what it lacks exactly once. */
class RestoreUnderLoadTest extends RestoreTestBase {
  private static final int DEVICE_COUNT = 4;
  private static final int ORDERS_PER_SYNC = 5;
  private static final ReadRequest WHOLE_TREE = ReadRequest.newBuilder().setPath("/").build();

  /** Order N has the amount N, so the expected totals depend only on this count. */
  private final AtomicInteger orderCount = new AtomicInteger();

  private final List<JsonDevice> reps = new ArrayList<>();

  @Test
  void keepsEveryOrderThroughTwoRestoresOfOneBackup() throws Exception {
    startCluster(createLayout(3, 6), ClusterOrigin.EMPTY);
    JsonDevice office = openDevice("office");
    office.commit(
        formatInsert("/", "orders", "{}"),
        formatInsert("/", "revenue", "{}"),
        formatInsert("/", "stock", "{}"));
    for (int i = 0; i < 4; i++) {
      // One partition then needs several pages.
      office.commit(
          "{'op':'set','node':'/stock','field':'note','value':'%s'}"
              .formatted(String.valueOf(i).repeat(700_000)));
    }
    IntStream.range(0, DEVICE_COUNT).forEach(index -> reps.add(openDevice("rep" + index)));
    Path backup = backUpUnderLoad();
    long timestamp =
        Timestamps.parse(
            JsonDevice.parse(Files.readString(backup.resolve("manifest.json")))
                .get("timestamp")
                .asText());
    ServerClient server = createServerClient();
    List<Node> snapshot =
        server.readSubtree(WHOLE_TREE.toBuilder().setTimestamp(timestamp).build());
    List<TransactionRecord> all =
        server.findTransactions(FindTransactionsRequest.getDefaultInstance());
    List<TransactionRecord> backedUp =
        all.stream().filter(record -> record.getVerdict().getTimestamp() <= timestamp).toList();
    assertThat(backedUp)
        .hasSizeGreaterThan(DEVICE_COUNT * ORDERS_PER_SYNC)
        .hasSizeLessThan(all.size());
    reps.forEach(this::queueOrders);

    restoreCluster(backup, createLayout(1, 5));

    assertThat(server.readSubtree(WHOLE_TREE)).isEqualTo(snapshot);
    assertThat(server.findTransactions(FindTransactionsRequest.getDefaultInstance()))
        .isEqualTo(backedUp);
    syncAndAssertTotals();

    reps.forEach(this::queueOrders);
    reps.getFirst().sync();
    restoreCluster(backup, createLayout(1, 2));

    syncAndAssertTotals();
  }

  /** Kills a node as the backup begins, and has every device commit more after its end. */
  private Path backUpUnderLoad() throws Exception {
    reps.forEach(this::commitOrders);
    AtomicBoolean isBackedUp = new AtomicBoolean();
    try (ExecutorService pool = Executors.newFixedThreadPool(DEVICE_COUNT)) {
      List<Future<?>> loads = new ArrayList<>();
      for (JsonDevice rep : reps) {
        loads.add(
            pool.submit(
                () -> {
                  while (!isBackedUp.get()) {
                    commitOrders(rep);
                  }
                  commitOrders(rep);
                }));
      }
      Path backup;
      try {
        cluster.killNode(cluster.findLeader(1));
        backup = createBackup("backup");
      } finally {
        isBackedUp.set(true);
      }
      for (Future<?> load : loads) {
        load.get();
      }
      return backup;
    }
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
          formatInsert("/orders", "order" + amount, "{'amount':" + amount + "}"),
          "{'op':'add','node':'/revenue','field':'total','delta':%d}".formatted(amount),
          "{'op':'add','node':'/stock','field':'available','delta':-1}");
    }
  }

  private void syncAndAssertTotals() {
    reps.forEach(JsonDevice::syncCommit);
    long count = orderCount.get();
    for (JsonDevice rep : reps) {
      assertThat(rep.sync()).isEmpty();
      assertThat(rep.getField("/revenue", "total"))
          .isEqualTo(String.valueOf(count * (count + 1) / 2));
      assertThat(rep.getField("/stock", "available")).isEqualTo(String.valueOf(-count));
      assertThat(rep.getChildNames("/orders")).hasSize(orderCount.get());
    }
  }
}
