package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.nomadtree.Operations.appendTransaction;
import static io.nomadtree.bench.nomadtree.Operations.createDecimal;
import static io.nomadtree.bench.nomadtree.Operations.createField;
import static io.nomadtree.bench.nomadtree.Operations.createInsert;
import static io.nomadtree.bench.nomadtree.Operations.createRequest;
import static io.nomadtree.bench.nomadtree.Operations.toOperation;

import com.google.protobuf.ByteString;
import io.nomadtree.bench.nomadtree.TreeLayout.KeyKind;
import io.nomadtree.bench.workload.Workers;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Creates the initial tree and registers its devices, through the public API. */
final class TreeLoader {
  private static final int CONNECTION_COUNT = 24;
  private static final int ACCOUNTS_PER_UPLOAD = 100;
  private static final Field INITIAL_VALUE =
      createField(TreeLayout.VALUE_FIELD, Values.ofText(LeafHistory.INITIAL_TEXT));

  private final LocalCluster cluster;
  private final TreeLayout layout;
  private final List<ApiConnection> connections;
  private final String administratorToken;

  TreeLoader(LocalCluster cluster, TreeLayout layout) throws IOException {
    this.cluster = cluster;
    this.layout = layout;
    connections = ApiConnection.createAll(cluster, CONNECTION_COUNT);
    administratorToken = cluster.getAdministratorToken();
  }

  void loadTree() throws IOException, ExecutionException, InterruptedException {
    Snapshot base = connections.getFirst().commit(administratorToken, createLists());
    int[] accountIds = layout.listAccountIds();
    int uploadCount = Math.ceilDiv(accountIds.length, ACCOUNTS_PER_UPLOAD);
    Workers.runAll(
        connections,
        uploadCount,
        (connection, uploadIndex) -> {
          SyncRequest.Builder request =
              createRequest(layout.createKey(KeyKind.LOADER_HOME, 1L + uploadIndex));
          // The stride spreads the accounts with the most notes, which have the lowest IDs.
          for (int i = uploadIndex; i < accountIds.length; i += uploadCount) {
            appendAccount(request, accountIds[i], base);
          }
          connection.commit(administratorToken, request);
        });
  }

  /** Runs the first sync of each device, which records its pin and grants. */
  Registrations registerDevices() throws IOException, ExecutionException, InterruptedException {
    Registrations.Device[] devices = new Registrations.Device[layout.getDeviceCount()];
    Workers.runAll(
        connections,
        devices.length,
        (connection, deviceId) -> {
          String token = Fleet.issueToken(cluster, layout, deviceId);
          List<Subscription> subscriptions = layout.listSubscriptions(deviceId);
          long homeKey =
              connection
                  .register(
                      token,
                      RegisterRequest.newBuilder().addAllSubscriptions(subscriptions).build())
                  .getHomeKey();
          SyncRequest request = createRequest(homeKey).addAllSubscriptions(subscriptions).build();
          SyncEnd end = connection.sync(token, request).end();
          devices[deviceId] =
              new Registrations.Device(homeKey, end.getCursor(), connection.findHomeNodeIndex(end));
        });
    return new Registrations(
        connections.getFirst().readCurrentSnapshot(administratorToken), List.of(devices));
  }

  private SyncRequest.Builder createLists() {
    SyncRequest.Builder request = createRequest(layout.createKey(KeyKind.LOADER_HOME, 0));
    Snapshot emptyTree = new Snapshot(0, 0);
    appendPartition(
        request, layout.getAccountList(), NodeId.ROOT, layout.getAccountListName(), emptyTree);
    NodeId priceList = layout.getPrice(0);
    Transaction.Builder prices =
        appendPartition(request, priceList, NodeId.ROOT, layout.getPriceListName(), emptyTree);
    Field amount = createField(TreeLayout.AMOUNT_FIELD, createDecimal(PriceHistory.INITIAL_PRICE));
    for (int priceId = 1; priceId <= Workload.PRICE_COUNT; priceId++) {
      prices.addOperations(
          toOperation(createInsert(priceList.toBytes(), Integer.toString(priceId), amount)));
    }
    return request;
  }

  private void appendAccount(SyncRequest.Builder request, int accountId, Snapshot base) {
    NodeId account = layout.getAccount(accountId);
    ByteString parent = account.toBytes();
    Transaction.Builder transaction =
        appendPartition(
                request,
                account,
                layout.getAccountList(),
                Integer.toString(accountId),
                base,
                INITIAL_VALUE)
            .addOperations(
                toOperation(
                    createInsert(
                        parent, "balance", createField(TreeLayout.AMOUNT_FIELD, createDecimal(0)))))
            .addOperations(toOperation(createInsert(parent, "contact", INITIAL_VALUE)));
    for (int deviceId : layout.getDeviceIds(accountId)) {
      transaction.addOperations(
          toOperation(createInsert(parent, "note-" + deviceId, INITIAL_VALUE)));
    }
  }

  /** Appends a transaction whose first operation creates {@code node} in a new partition. */
  static Transaction.Builder appendPartition(
      SyncRequest.Builder request,
      NodeId node,
      NodeId parent,
      String name,
      Snapshot base,
      Field... fields) {
    return appendTransaction(request, node.group(), base)
        .addOperations(
            toOperation(
                createInsert(parent.toBytes(), name, fields).setPlacementKey(node.placementKey())));
  }
}
