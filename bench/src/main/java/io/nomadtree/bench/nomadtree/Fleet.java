package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.nomadtree.Operations.appendTransaction;
import static io.nomadtree.bench.nomadtree.Operations.createAdd;
import static io.nomadtree.bench.nomadtree.Operations.createDecimal;
import static io.nomadtree.bench.nomadtree.Operations.createField;
import static io.nomadtree.bench.nomadtree.Operations.createInsert;
import static io.nomadtree.bench.nomadtree.Operations.createRequest;
import static io.nomadtree.bench.nomadtree.Operations.toOperation;
import static io.nomadtree.bench.nomadtree.TreeLayout.AMOUNT_FIELD;
import static io.nomadtree.bench.nomadtree.TreeLayout.PRICE_FIELD;
import static io.nomadtree.bench.nomadtree.TreeLayout.VALUE_FIELD;

import com.google.protobuf.ByteString;
import io.nomadtree.bench.nomadtree.TreeLayout.KeyKind;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.download.TokenSigner;
import io.nomadtree.server.download.TokenSigner.Purpose;
import io.nomadtree.server.proto.CursorState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** The devices and the back office of one tree: their credentials and requests. Thread-safe. */
final class Fleet {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);

  private final TreeLayout layout;
  private final Registrations registrations;
  private final String administratorToken;
  private final List<String> tokens;
  private final List<Object> locks;
  private final TokenSigner signer;
  private final PriceHistory prices = new PriceHistory();
  private final LeafHistory leaves;
  private final AtomicLong priceUpdateCount = new AtomicLong();

  Fleet(LocalCluster cluster, Path clusterDirectory, TreeLayout layout, Registrations registrations)
      throws IOException {
    this.layout = layout;
    this.registrations = registrations;
    leaves = new LeafHistory(registrations.initialSnapshot().timestamp());
    administratorToken = cluster.getAdministratorToken();
    tokens =
        IntStream.range(0, layout.getDeviceCount())
            .parallel()
            .mapToObj(deviceId -> issueToken(cluster, layout, deviceId))
            .toList();
    locks = tokens.stream().map(_ -> new Object()).toList();
    ClusterKey key = ClusterKey.read(ClusterDirectory.open(clusterDirectory).getKeyFile());
    signer = new TokenSigner(key.deriveKey("service").toByteArray());
  }

  static String issueToken(LocalCluster cluster, TreeLayout layout, int deviceId) {
    return cluster.getTokenIssuer().issueToken(layout.createPrincipal(deviceId), TOKEN_LIFETIME);
  }

  TreeLayout getLayout() {
    return layout;
  }

  Snapshot getInitialSnapshot() {
    return registrations.initialSnapshot();
  }

  PriceHistory getPrices() {
    return prices;
  }

  LeafHistory getLeaves() {
    return leaves;
  }

  String getToken(int deviceId) {
    return tokens.get(deviceId);
  }

  Object getLock(int deviceId) {
    return locks.get(deviceId);
  }

  String getAdministratorToken() {
    return administratorToken;
  }

  /** Returns the upload of a device whose replica is at {@code base}, with no subscriptions. */
  SyncRequest.Builder createUpload(Workload.Upload upload, long base) {
    SyncRequest.Builder request =
        createRequest(registrations.devices().get(upload.deviceId()).homeKey())
            .setOldestBase(base)
            .setMinimumWatermark(base);
    Snapshot snapshot = new Snapshot(base, getInitialSnapshot().epoch());
    for (int i = 0; i < Workload.TRANSACTIONS_PER_UPLOAD; i++) {
      addOrder(appendTransaction(request, createNonce(upload, i), snapshot), upload, i);
    }
    if (upload.firstSequenceNumber() > 1) {
      request.getTransactionsBuilder(0).setPredecessorNonce(createNonce(upload, -1));
    }
    return request;
  }

  /**
   * Adds the download of the device's accounts since {@code base}. The workload takes {@code base}
   * from another device's sync, so the device's own cursor is signed again with that watermark.
   */
  void addDownload(SyncRequest.Builder request, int deviceId, long base) {
    CursorState cursor =
        signer.verify(
            Purpose.CURSOR, registrations.devices().get(deviceId).cursor(), CursorState.parser());
    request
        .addAllSubscriptions(layout.listSubscriptions(deviceId))
        .setCursor(signer.sign(Purpose.CURSOR, cursor.toBuilder().setWatermark(base).build()));
  }

  void incrementPrice(ApiConnection connection, long priceId) throws IOException {
    long key = layout.createKey(KeyKind.PRICE_UPDATE, priceUpdateCount.getAndIncrement());
    SyncRequest.Builder request = createRequest(key);
    appendTransaction(request, key, getInitialSnapshot())
        .addOperations(createAdd(layout.getPrice(priceId), 1));
    CompletableFuture<Long> commitTimestamp = prices.beginIncrement(priceId);
    try {
      commitTimestamp.complete(connection.commit(administratorToken, request).timestamp());
    } catch (IOException | RuntimeException e) {
      commitTimestamp.completeExceptionally(e);
      throw e;
    }
  }

  private long createNonce(Workload.Upload upload, int transactionIndex) {
    long sequenceNumber = upload.firstSequenceNumber() + transactionIndex;
    return layout.createKey(
        KeyKind.ORDER_NONCE, sequenceNumber * Workload.DEVICE_COUNT + upload.deviceId());
  }

  /** Adds the order, an {@code expect} and an insert for each line, the balance and the leaf. */
  private void addOrder(Transaction.Builder transaction, Workload.Upload upload, int index) {
    int accountId = upload.accountIds()[index];
    NodeId account = layout.getAccount(accountId);
    ByteString order =
        new NodeId(account.placementKey(), transaction.getId().getNonce(), 0).toBytes();
    transaction.addOperations(
        toOperation(
            createInsert(
                account.toBytes(),
                "",
                createField(VALUE_FIELD, Values.ofText(upload.orderValues()[index])))));
    for (int line = index * Workload.LINES_PER_ORDER;
        line < (index + 1) * Workload.LINES_PER_ORDER;
        line++) {
      long priceId = upload.priceIds()[line];
      NodeId price = layout.getPrice(priceId);
      Expect.Builder expect =
          Expect.newBuilder()
              .setNode(price.toBytes())
              .setField(AMOUNT_FIELD)
              .setEquals(createDecimal(prices.getPrice(priceId, transaction.getBase())));
      transaction.addOperations(Operation.newBuilder().setExpect(expect));
      transaction.addOperations(
          toOperation(
              createInsert(
                  order,
                  "",
                  createField(AMOUNT_FIELD, createDecimal(upload.lineAmounts()[line])),
                  createField(
                      PRICE_FIELD, Values.ofPinnedReference(price, transaction.getBase())))));
    }
    transaction.addOperations(
        createAdd(
            layout.getAccountNode(accountId, TreeLayout.BALANCE_ORDINAL),
            upload.balanceDeltas()[index]));
    SetField.Builder edit =
        SetField.newBuilder()
            .setNode(layout.getLeaf(upload, index).toBytes())
            .setField(VALUE_FIELD)
            .setValue(Values.ofText(upload.leafValues()[index]))
            .setObservedHash(leaves.getObservedHash(upload, index, transaction.getBase()));
    transaction.addOperations(Operation.newBuilder().setSet(edit));
  }
}
