package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.nomadtree.Operations.appendTransaction;
import static io.nomadtree.bench.nomadtree.Operations.createAdd;
import static io.nomadtree.bench.nomadtree.Operations.createRequest;

import io.nomadtree.bench.nomadtree.TreeLayout.KeyKind;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The devices and the back office of one tree: their credentials and requests. Thread-safe. */
final class Fleet {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final int REQUEST_CAPACITY = 28 << 10;
  private static final int TRANSACTION_CAPACITY = 1 << 10;

  private final TreeLayout layout;
  private final Registrations registrations;
  private final String administratorToken;
  private final List<String> tokens;
  private final List<Object> locks;

  /** Each element is guarded by the lock of its device. */
  private final int[] homeNodeIndexes;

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
    homeNodeIndexes =
        registrations.devices().stream().mapToInt(Registrations.Device::homeNodeIndex).toArray();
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

  /** Sends a sync to the node that the device's last reply named. The caller holds its lock. */
  ApiConnection.SyncReply syncAtHome(ApiConnection connection, int deviceId, byte[] request)
      throws IOException {
    ApiConnection.SyncReply reply =
        connection.sync(
            homeNodeIndexes[deviceId],
            getToken(deviceId),
            request,
            Workload.TRANSACTIONS_PER_UPLOAD);
    homeNodeIndexes[deviceId] = connection.findHomeNodeIndex(reply.end());
    return reply;
  }

  Object getLock(int deviceId) {
    return locks.get(deviceId);
  }

  String getAdministratorToken() {
    return administratorToken;
  }

  /**
   * Returns the {@link SyncRequest} of a device whose replica is at {@code base}.
   *
   * @param otherFields holds the fields that follow the transactions
   */
  byte[] encodeUpload(Workload.Upload upload, long base, SyncRequest.Builder otherFields) {
    long homeKey = registrations.devices().get(upload.deviceId()).homeKey();
    WireWriter request =
        new WireWriter(REQUEST_CAPACITY).addContent(createRequest(homeKey).build());
    for (int i = 0; i < Workload.TRANSACTIONS_PER_UPLOAD; i++) {
      TransactionId.Builder id =
          TransactionId.newBuilder().setHomeKey(homeKey).setNonce(createNonce(upload, i));
      Transaction.Builder header =
          Transaction.newBuilder().setId(id).setBase(base).setPendingPredecessorCount(i);
      if (i > 0 || upload.firstSequenceNumber() > 1) {
        header.setPredecessorNonce(createNonce(upload, i - 1));
      }
      WireWriter transaction = new WireWriter(TRANSACTION_CAPACITY).addContent(header.build());
      encodeOrder(
          upload,
          i,
          base,
          operation -> transaction.addField(Transaction.OPERATIONS_FIELD_NUMBER, operation));
      transaction.addVarint(Transaction.EPOCH_FIELD_NUMBER, getInitialSnapshot().epoch());
      request.addField(SyncRequest.TRANSACTIONS_FIELD_NUMBER, transaction.buildByteString());
    }
    return request
        .addContent(otherFields.setOldestBase(base).setMinimumWatermark(base).build())
        .build();
  }

  /**
   * Returns the fields that download the device's accounts since {@code base}. The workload takes
   * {@code base} from another device's sync, so the device's own cursor is signed again with that
   * watermark.
   */
  SyncRequest.Builder createDownload(int deviceId, long base) {
    CursorState cursor =
        signer.verify(
            Purpose.CURSOR, registrations.devices().get(deviceId).cursor(), CursorState.parser());
    return SyncRequest.newBuilder()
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

  /** Encodes the order, an {@code expect} and an insert for each line, the balance and the leaf. */
  private void encodeOrder(
      Workload.Upload upload, int index, long base, Consumer<byte[]> consumer) {
    int accountId = upload.accountIds()[index];
    NodeId account = layout.getAccount(accountId);
    NodeId order = new NodeId(account.placementKey(), createNonce(upload, index), 0);
    consumer.accept(OperationEncoder.encodeOrderInsert(account, upload.orderValues()[index]));
    for (int line = index * Workload.LINES_PER_ORDER;
        line < (index + 1) * Workload.LINES_PER_ORDER;
        line++) {
      long priceId = upload.priceIds()[line];
      NodeId price = layout.getPrice(priceId);
      consumer.accept(OperationEncoder.encodeExpect(price, prices.getPrice(priceId, base)));
      consumer.accept(
          OperationEncoder.encodeLineInsert(order, upload.lineAmounts()[line], price, base));
    }
    consumer.accept(
        OperationEncoder.encodeAdd(
            layout.getAccountNode(accountId, TreeLayout.BALANCE_ORDINAL),
            upload.balanceDeltas()[index]));
    consumer.accept(
        OperationEncoder.encodeSet(
            layout.getLeaf(upload, index),
            upload.leafValues()[index],
            leaves.getObservedHash(upload, index, base)));
  }
}
