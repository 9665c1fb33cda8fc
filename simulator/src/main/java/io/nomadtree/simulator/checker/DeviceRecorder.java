package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictBatch;
import java.util.List;

/**
 * Records what one device sends and receives. Thread-safe, but a device runs one sync at a time.
 *
 * <p>Record an action before it starts and a result after it arrives. Every transaction that the
 * cluster receives must be recorded, also those that load the initial tree.
 */
public final class DeviceRecorder {
  private final HistoryRecorder history;
  private final String deviceName;

  DeviceRecorder(HistoryRecorder history, String deviceName) {
    this.history = history;
    this.deviceName = deviceName;
  }

  /** Records the token that the device uses from now on. */
  public void recordCredentials(Credentials credentials) {
    history.append(createEvent().setCredentials(credentials));
  }

  /**
   * Records the local view on which {@code transaction} was made, which may be a retry. It is
   * optional, because it is as large as the replica.
   *
   * @param nodes all nodes that the view displayed directly before the first operation
   * @param stubIds those of them whose fields the view did not know
   * @param scope the scope of the replica at that moment
   */
  public void recordView(
      TransactionId transaction,
      List<Node> nodes,
      List<ByteString> stubIds,
      List<Subscription> scope) {
    history.append(
        createEvent()
            .setView(
                ViewEvent.newBuilder()
                    .setTransaction(transaction)
                    .addAllNodes(nodes)
                    .addAllStubIds(stubIds)
                    .addAllScope(scope)));
  }

  /**
   * Records the epoch of an end frame that has a watermark, before its download and replica. Only a
   * history with a restore needs it.
   */
  public void recordEpoch(SyncEnd end) {
    history.append(
        createEvent()
            .setEpoch(
                EpochEvent.newBuilder()
                    .setEpoch(end.getEpoch())
                    .addAllOrigins(end.getEpochOriginsList())));
  }

  /** Records the start of a sync, which may take several requests or never complete. */
  public void recordSyncStart(List<Subscription> subscriptions) {
    history.append(
        createEvent().setSyncStart(SyncStartEvent.newBuilder().addAllSubscriptions(subscriptions)));
  }

  /** Records a request before it is sent. Record every resend too. */
  public void recordRequest(SyncRequest request) {
    UploadEvent.Builder upload =
        UploadEvent.newBuilder()
            .setHomeKey(request.getHomeKey())
            .setOldestBase(request.getOldestBase())
            .setEpoch(request.getEpoch())
            .addAllFailedNonces(request.getFailedNoncesList())
            .putAllClaims(request.getClaimsMap())
            .putAllReceipts(request.getReceiptsMap())
            .setProtocolVersion(request.getProtocolVersion())
            .addAllEpochOrigins(request.getEpochOriginsList());
    for (Transaction transaction : request.getTransactionsList()) {
      upload.addTransactions(
          SentTransaction.newBuilder()
              .setId(transaction.getId())
              .setContent(transaction.toByteString()));
    }
    history.append(createEvent().setUpload(upload));
  }

  /** Records a frame of verdicts. Record every copy. */
  public void recordVerdicts(VerdictBatch verdicts) {
    history.append(createEvent().setVerdicts(verdicts));
  }

  /**
   * Records a retry as the cluster has stored it, with its operations. After a restore the server
   * retries waiting work, which no device sees. A retry that a device has sent is ignored.
   */
  public void recordStoredRetry(TransactionRecord retry) {
    history.append(createEvent().setStoredRetry(retry));
  }

  /** Records an erasure, once the cluster has rewritten its history. */
  public void recordErasure(ErasureEvent erasure) {
    history.append(createEvent().setErasure(erasure));
  }

  /**
   * Declares that the server has had the time to retry all waiting work, after the last transaction
   * of {@code epoch}. Work that could still commit is then a violation.
   */
  public void recordRetriesSettled(int epoch) {
    history.append(createEvent().setSettledEpoch(epoch));
  }

  /**
   * Records a part of a download, so that it is checked against the read grants. It is optional,
   * because it is as large as the download: the replica is checked in any case.
   */
  public void recordDownload(long watermark, Changes changes) {
    history.append(
        createEvent()
            .setDownload(DownloadEvent.newBuilder().setWatermark(watermark).setChanges(changes)));
  }

  /**
   * Records the replica, without pending transactions, when the latest sync has completed.
   *
   * @param scope the effective scope, from the server's {@code SyncEnd}
   * @param digest the {@link ReplicaDigest} of what the store holds
   */
  public void recordSyncEnd(long watermark, List<Subscription> scope, long digest) {
    recordReplica(createReplica(watermark, scope, digest).setCompletesSync(true));
  }

  /** As the other overload, with all nodes, so that a violation names the node that differs. */
  public void recordSyncEnd(long watermark, List<Subscription> scope, List<Node> nodes) {
    recordReplica(
        createReplica(watermark, scope, ReplicaDigest.hashNodes(nodes))
            .addAllNodes(nodes)
            .setCompletesSync(true));
  }

  /** Records a replica whose watermark may be stale: after a resumed download or a restart. */
  public void recordReplica(long watermark, List<Subscription> scope, long digest) {
    recordReplica(createReplica(watermark, scope, digest));
  }

  private void recordReplica(ReplicaEvent.Builder replica) {
    history.append(createEvent().setReplica(replica));
  }

  /** Starts to record a snapshot read. Call it before the first request is sent. */
  public ReadRecorder startRead(ReadRequest request) {
    return startRead(request, ReadRecorder.MAX_RECORDED_NODE_COUNT);
  }

  /** As {@link #startRead(ReadRequest)}, but it records no nodes, however few there are. */
  public ReadRecorder startDigestRead(ReadRequest request) {
    return startRead(request, 0);
  }

  private ReadRecorder startRead(ReadRequest request, int maxNodeCount) {
    return new ReadRecorder(
        request,
        maxNodeCount,
        history.readTimeNanos(),
        read -> history.append(createEvent().setRead(read)));
  }

  /**
   * Declares that any transaction of this device may be invalid with {@code code}: {@code
   * DEVICE_REVOKED} if the workload revokes it, {@code HISTORY_PRUNED} if its pin ends.
   */
  public void allowError(ErrorCode code) {
    history.append(createEvent().setExpectedError(ExpectedErrorEvent.newBuilder().setCode(code)));
  }

  /** Declares that the workload made {@code transaction} malformed or too large on purpose. */
  public void allowError(ErrorCode code, TransactionId transaction) {
    history.append(
        createEvent()
            .setExpectedError(
                ExpectedErrorEvent.newBuilder().setCode(code).setTransaction(transaction)));
  }

  private HistoryEvent.Builder createEvent() {
    return HistoryEvent.newBuilder().setDevice(deviceName);
  }

  private static ReplicaEvent.Builder createReplica(
      long watermark, List<Subscription> scope, long digest) {
    return ReplicaEvent.newBuilder().setWatermark(watermark).addAllScope(scope).setDigest(digest);
  }
}
