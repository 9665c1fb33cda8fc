package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.nomadtree.Operations.appendTransaction;
import static io.nomadtree.bench.nomadtree.Operations.createAdd;
import static io.nomadtree.bench.nomadtree.Operations.createDecimal;
import static io.nomadtree.bench.nomadtree.Operations.createField;
import static io.nomadtree.bench.nomadtree.Operations.createInsert;
import static io.nomadtree.bench.nomadtree.Operations.createRequest;
import static io.nomadtree.bench.nomadtree.Operations.toOperation;
import static io.nomadtree.bench.nomadtree.TreeLayout.AMOUNT_FIELD;
import static io.nomadtree.bench.workload.Checks.checkEqual;

import com.google.protobuf.ByteString;
import io.nomadtree.bench.workload.Workers;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures a full repricing that reaches every device. In each round, devices upload orders and
 * download the price list's changes: first without a repricing, then after one. The first download
 * after a repricing encodes the delta afresh.
 */
public final class RepricingBenchmark {
  private static final int PRICE_COUNT = 100_000;
  private static final int ACCOUNT_COUNT = 1000;
  private static final int SYNCS_PER_SECOND = 50;
  private static final int DEVICES_PER_PHASE = 750;
  private static final int CONNECTION_COUNT = 48;
  private static final int WARMUP_ROUND_COUNT = 2;
  private static final int ROUND_COUNT = 3;
  private static final Subscription PRICES = Subscription.newBuilder().setPath("/prices").build();

  private record Phase(double cpuMillisPerDevice, double verdictP99Millis) {}

  private final TreeLayout layout = new TreeLayout("", 0);
  private final LocalCluster cluster;
  private final List<ApiConnection> connections;
  private final String administratorToken;
  private final AtomicInteger deviceCount = new AtomicInteger();

  private RepricingBenchmark(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    connections = ApiConnection.createAll(cluster, CONNECTION_COUNT);
    administratorToken = cluster.getAdministratorToken();
  }

  /** Takes the work directory and the server cores. */
  public static void main(String[] arguments) throws Exception {
    LocalClusterOptions options = LocalClusterOptions.createDefault().withCpuList(arguments[1]);
    try (LocalCluster cluster = LocalCluster.start(Path.of(arguments[0], "cluster"), options)) {
      new RepricingBenchmark(cluster).run();
    }
  }

  private void run() throws Exception {
    loadTree();
    SyncEnd replica = download(ByteString.EMPTY).end();
    for (int round = 1; round <= WARMUP_ROUND_COUNT + ROUND_COUNT; round++) {
      Phase unchanged = runPhase(replica, List.of());
      long startNanos = System.nanoTime();
      reprice(replica, round);
      double uploadMillis = (System.nanoTime() - startNanos) / 1e6;
      // The followers apply the repricing after it is acknowledged.
      Thread.sleep(2000);
      double startCpuSeconds = cluster.getServerCpuSeconds();
      ApiConnection.SyncReply first = download(replica.getCursor());
      double freshCpuMillis = 1000 * (cluster.getServerCpuSeconds() - startCpuSeconds);
      checkPrices(first, round);
      Phase repriced = runPhase(replica, first.chunks());
      double deltaCpuMillis = repriced.cpuMillisPerDevice - unchanged.cpuMillisPerDevice;
      System.out.printf(
          Locale.ROOT,
          "%s upload_ms=%.0f delta_kib=%d fresh_cpu_ms=%.0f cpu_ms_per_device=%.1f->%.1f"
              + " percent_of_fresh=%.1f verdict_p99_ms=%.1f->%.1f%n",
          round <= WARMUP_ROUND_COUNT ? "warm-up" : "measured",
          uploadMillis,
          first.byteCount() >> 10,
          freshCpuMillis,
          unchanged.cpuMillisPerDevice,
          repriced.cpuMillisPerDevice,
          100 * deltaCpuMillis / freshCpuMillis,
          unchanged.verdictP99Millis,
          repriced.verdictP99Millis);
      replica = first.end();
    }
  }

  private void loadTree() throws IOException {
    SyncRequest.Builder request = createRequest(createKey());
    Snapshot emptyTree = new Snapshot(0, 0);
    NodeId priceList = layout.getPrice(0);
    Transaction.Builder prices =
        TreeLoader.appendPartition(request, priceList, NodeId.ROOT, "prices", emptyTree);
    for (int priceId = 1; priceId <= PRICE_COUNT; priceId++) {
      Field amount = createField(AMOUNT_FIELD, getPrice(priceId, 0));
      prices.addOperations(
          toOperation(createInsert(priceList.toBytes(), "sku-" + priceId, amount)));
    }
    TreeLoader.appendPartition(
        request, layout.getAccountList(), NodeId.ROOT, "accounts", emptyTree);
    for (int id = 0; id < ACCOUNT_COUNT; id++) {
      TreeLoader.appendPartition(
          request, layout.getAccount(id), layout.getAccountList(), "account-" + id, emptyTree);
    }
    connections.getFirst().commit(administratorToken, request);
  }

  private static Value getPrice(int priceId, int round) {
    return createDecimal(
        10_000L * round + new SplittableRandom(31L * priceId + round).nextInt(10_000));
  }

  private void reprice(SyncEnd replica, int round) throws IOException {
    SyncRequest.Builder request = createRequest(createKey());
    Transaction.Builder transaction = appendTransaction(request, createKey(), toSnapshot(replica));
    for (int priceId = 1; priceId <= PRICE_COUNT; priceId++) {
      transaction
          .addOperationsBuilder()
          .getSetBuilder()
          .setNode(layout.getPrice(priceId).toBytes())
          .setField(AMOUNT_FIELD)
          .setValue(getPrice(priceId, round));
    }
    connections.getFirst().commit(administratorToken, request);
  }

  private ApiConnection.SyncReply download(ByteString cursor) throws IOException {
    SyncRequest.Builder request = createRequest(createKey()).addSubscriptions(PRICES);
    return connections.getFirst().sync(administratorToken, request.setCursor(cursor).build());
  }

  private void checkPrices(ApiConnection.SyncReply reply, int round) {
    BitSet priceIds = new BitSet();
    for (ByteString chunk : reply.chunks()) {
      for (NodeUpdate update : Chunks.decode(chunk).getUpdatesList()) {
        int priceId = NodeId.of(update.getId()).ordinal();
        checkEqual("price " + priceId, getPrice(priceId, round), update.getFields(0).getValue());
        priceIds.set(priceId);
      }
    }
    checkEqual("number of changed prices", PRICE_COUNT, priceIds.cardinality());
  }

  /** Syncs new devices that hold {@code replica}, open loop. A wait counts from the arrival. */
  private Phase runPhase(SyncEnd replica, List<ByteString> expectedChunks) throws Exception {
    long[] waitNanos = new long[DEVICES_PER_PHASE];
    double startCpuSeconds = cluster.getServerCpuSeconds();
    long startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(100);
    Workers.runAll(
        connections,
        DEVICES_PER_PHASE,
        (connection, index) -> {
          long homeKey = createKey();
          Principal device =
              new Principal(
                  "device-" + homeKey, false, List.of("/prices"), List.of("/accounts"), List.of());
          String token = cluster.getTokenIssuer().issueToken(device, Duration.ofHours(1));
          SyncRequest.Builder upload = createUpload(homeKey, toSnapshot(replica));
          long arrivalNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / SYNCS_PER_SECOND;
          while (System.nanoTime() < arrivalNanos) {
            LockSupport.parkNanos(arrivalNanos - System.nanoTime());
          }
          connection.commit(token, upload);
          waitNanos[index] = System.nanoTime() - arrivalNanos;
          SyncRequest.Builder download =
              createRequest(homeKey).addSubscriptions(PRICES).setCursor(replica.getCursor());
          checkEqual(
              "the download equals the first one",
              true,
              connection.sync(token, download.build()).chunks().equals(expectedChunks));
        });
    Arrays.sort(waitNanos);
    return new Phase(
        1000 * (cluster.getServerCpuSeconds() - startCpuSeconds) / DEVICES_PER_PHASE,
        waitNanos[DEVICES_PER_PHASE * 99 / 100] / 1e6);
  }

  private SyncRequest.Builder createUpload(long homeKey, Snapshot base) {
    SplittableRandom random = new SplittableRandom(homeKey);
    SyncRequest.Builder request = createRequest(homeKey);
    for (int i = 0; i < Workload.TRANSACTIONS_PER_UPLOAD; i++) {
      long nonce = random.nextLong();
      NodeId account = layout.getAccount(random.nextInt(ACCOUNT_COUNT));
      ByteString order = new NodeId(account.placementKey(), nonce, 0).toBytes();
      Transaction.Builder transaction =
          appendTransaction(request, nonce, base)
              .addOperations(toOperation(createInsert(account.toBytes(), "")));
      for (int line = 0; line < Workload.LINES_PER_ORDER; line++) {
        NodeId price = layout.getPrice(1 + random.nextInt(PRICE_COUNT));
        Field reference =
            createField(TreeLayout.PRICE_FIELD, Values.ofPinnedReference(price, base.timestamp()));
        transaction.addOperations(toOperation(createInsert(order, "", reference)));
      }
      transaction.addOperations(createAdd(account, random.nextInt(1000)));
    }
    return request;
  }

  private static Snapshot toSnapshot(SyncEnd replica) {
    return new Snapshot(replica.getWatermark(), replica.getEpoch());
  }

  private long createKey() {
    return layout.createKey(TreeLayout.KeyKind.LOADER_HOME, deviceCount.getAndIncrement());
  }
}
