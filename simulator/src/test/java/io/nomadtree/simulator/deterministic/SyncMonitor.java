package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.nomadtree.client.Device;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.ReplicaDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Watches the syncs of one device. It records them for the checker, and asserts the promises that a
 * history does not show: pins hold history, a revocation takes effect, and the local view of a
 * device without pending work is its replica.
 */
final class SyncMonitor {
  private final DeviceRecorder recorder;
  private final MemoryStore store;
  private final Coverage coverage;

  /** The chunks of the current download, whose watermark only the end frame tells. */
  private final List<Changes> downloadedChanges = new ArrayList<>();

  private Consumer<Message> messageListener = _ -> {};
  private SyncEnd lastEnd;
  private SyncRequest request;
  private boolean canLosePin;
  private boolean canMeetRestore;
  private boolean canBeRevoked;

  /**
   * The transactions that can have been decided before the revocation; null until it is
   * acknowledged.
   */
  private Set<TransactionId> idsBeforeRevocation;

  private boolean isRequestRevoked;

  SyncMonitor(DeviceRecorder recorder, MemoryStore store, Coverage coverage) {
    this.recorder = recorder;
    this.store = store;
    this.coverage = coverage;
  }

  DeviceRecorder getRecorder() {
    return recorder;
  }

  void allowPinLoss() {
    canLosePin = true;
    recorder.allowError(ErrorCode.HISTORY_PRUNED);
  }

  void allowRestore() {
    canMeetRestore = true;
  }

  boolean canMeetRestore() {
    return canMeetRestore;
  }

  void allowRevocation() {
    canBeRevoked = true;
    recorder.allowError(ErrorCode.DEVICE_REVOKED);
  }

  boolean canBeRevoked() {
    return canBeRevoked;
  }

  /** Declares that the cluster has acknowledged the revocation. */
  void requireRevocation(List<Transaction> pending) {
    idsBeforeRevocation = pending.stream().map(Transaction::getId).collect(Collectors.toSet());
  }

  /** Passes each later request and frame to {@code listener}. */
  void setMessageListener(Consumer<Message> listener) {
    messageListener = listener;
  }

  void onRequest(SyncRequest sent) {
    messageListener.accept(sent);
    request = sent;
    isRequestRevoked = idsBeforeRevocation != null;
    recorder.recordRequest(addNamedTransaction(sent));
    if (sent.getResumeToken().isEmpty()) {
      downloadedChanges.clear();
    }
  }

  private SyncRequest addNamedTransaction(SyncRequest sent) {
    if (sent.getTransactionDigest().isEmpty()) {
      return sent;
    }
    coverage.count("namedTransactions");
    Transaction named =
        store.readEntries(1, Integer.MAX_VALUE).stream()
            .map(OutboxEntry::transaction)
            .filter(
                each ->
                    Hashes.computeSha256(each.toByteString()).equals(sent.getTransactionDigest()))
            .findAny()
            .orElseThrow();
    return sent.toBuilder().addTransactions(named).build();
  }

  /** Call it before the session gets the frame. */
  void onFrame(SyncFrame frame) {
    messageListener.accept(frame);
    if (frame.hasVerdicts()) {
      recorder.recordVerdicts(frame.getVerdicts());
      frame.getVerdicts().getVerdictsList().forEach(this::checkRevocation);
      frame.getVerdicts().getVerdictsList().forEach(this::countError);
    } else if (frame.hasMissingValue()) {
      coverage.count("missingValues");
    } else if (frame.hasEnd()) {
      lastEnd = frame.getEnd();
    } else if (frame.hasChunk()) {
      assertThat(isRequestRevoked).as("a revoked device got a download").isFalse();
      downloadedChanges.add(Chunks.decode(frame.getChunk()));
    }
  }

  private void countError(Verdict verdict) {
    if (verdict.hasError() && !verdict.hasDependsOn()) {
      coverage.count("verdicts" + verdict.getError().getCode());
    }
  }

  private void checkRevocation(Verdict verdict) {
    if (isRequestRevoked && !idsBeforeRevocation.contains(verdict.getTransaction())) {
      assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.DEVICE_REVOKED);
      coverage.count("revokedTransactions");
    }
  }

  /** Call it after the session has applied an end frame. */
  void onEnd(Device device, boolean completesSync) {
    if (request.getSkipDownload()) {
      coverage.count("uploadsWithoutDownload");
      return;
    }
    long watermark = device.getWatermark();
    recorder.recordEpoch(lastEnd);
    downloadedChanges.forEach(changes -> recorder.recordDownload(watermark, changes));
    downloadedChanges.clear();
    if (!request.getResumeToken().isEmpty()) {
      coverage.count("resumedDownloads");
    }
    List<Node> replica = listReplica();
    List<Subscription> scope = store.readState().getScopeList();
    if (!completesSync) {
      recorder.recordReplica(watermark, scope, ReplicaDigest.hashNodes(replica));
      return;
    }
    recorder.recordSyncEnd(watermark, scope, replica);
    if (!replica.isEmpty() && device.getPendingTransactions().isEmpty()) {
      assertThat(
              ReplicaDigest.hashNodes(device.read(view -> ViewRecorder.listNodes(view, List.of()))))
          .as("digest of the local view at watermark %x", watermark)
          .isEqualTo(ReplicaDigest.hashNodes(replica));
      coverage.count("localViews");
    }
  }

  void onError(NomadtreeException error) {
    boolean isExpected =
        switch (error.getCode()) {
          case UNAVAILABLE, OVERLOADED, CURSOR_INVALID -> true;
          case EPOCH_CHANGED -> canMeetRestore;
          case HISTORY_PRUNED -> canLosePin;
          case DEVICE_REVOKED -> canBeRevoked;
          default -> false;
        };
    if (!isExpected) {
      throw new AssertionError(
          "a sync failed with " + error.getCode() + ": " + error.getMessage(), error);
    }
  }

  List<Node> listReplica() {
    List<Node> nodes = new ArrayList<>();
    Optional.ofNullable(store.findNode(NodeId.ROOT)).ifPresent(nodes::add);
    for (int i = 0; i < nodes.size(); i++) {
      nodes.addAll(store.getChildren(NodeId.of(nodes.get(i).getId())));
    }
    return nodes;
  }
}
