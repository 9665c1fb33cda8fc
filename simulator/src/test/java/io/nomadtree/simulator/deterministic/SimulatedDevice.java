package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Clock;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.state.ChangeCause;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.simulator.checker.Credentials;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.ReadRecorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The production SDK on a store in the heap. It records its history for the checker. */
final class SimulatedDevice {
  private final Coverage coverage;
  private final ViewRecorder views;
  private final SyncMonitor monitor;
  private final MemoryStore store;
  private final ClientOptions options;

  /** A request of a former subject can still arrive, because a restart does not recall it. */
  private final Map<String, List<Transaction>> pendingByFormerSubject = new HashMap<>();

  private final Set<TransactionId> sentIds = new HashSet<>();
  private Simulation simulation;
  private SimulatedCluster cluster;

  private long nextRequestDelayMillis;
  private Principal principal;
  private Device device;
  private SyncSession session;
  private SyncSession.Mode mode;
  private SimulatedLink link;
  private boolean isUpToDate;
  private String pinnedUrl;
  private UnaryOperator<SyncRequest> convertRequest = UnaryOperator.identity();

  SimulatedDevice(
      Simulation simulation,
      SimulatedCluster cluster,
      Coverage coverage,
      DeviceRecorder recorder,
      Principal principal,
      MemoryStore store) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.coverage = coverage;
    monitor = new SyncMonitor(recorder, store, coverage);
    this.principal = principal;
    this.store = store;
    options =
        new ClientOptions(
            () -> pinnedUrl == null ? this.cluster.getUrls() : List.of(pinnedUrl),
            () -> "token",
            new UnusedConnection(),
            new SimulatedClock(),
            new Random(simulation.getRandom().nextLong()));
    views = new ViewRecorder(recorder, store, options);
    openDevice();
  }

  /** Sends all later requests to one node, and with the SDK's own page size. */
  void pinToNode(int nodeId) {
    pinnedUrl = cluster.getUrls().get(nodeId - 1);
  }

  void unpin() {
    pinnedUrl = null;
  }

  /** Sends all later requests without claims, as the SDKs before 0.3.0 do. */
  void omitClaims() {
    convertRequest = request -> request.toBuilder().setProtocolVersion(1).clearClaims().build();
  }

  /**
   * Sends all later requests with receipts in place of claims, as SDK 0.3.0 does. It {@code
   * listsFallbacks} only for the verdicts of a node of 0.3.0.
   */
  void sendReceipts(boolean listsFallbacks) {
    convertRequest =
        request -> {
          SyncRequest.Builder converted = request.toBuilder().clearClaims();
          request
              .getClaimsMap()
              .forEach(
                  (nonce, claim) ->
                      converted.putReceipts(
                          nonce,
                          Receipt.newBuilder()
                              .setTimestamp(claim.getTimestamp())
                              .addAllFallbackIndexes(
                                  listsFallbacks ? claim.getFallbackIndexesList() : List.of())
                              .build()));
          return converted.build();
        };
  }

  /** Sends all later requests with at most this page size. */
  void setPageBytes(int pageBytes) {
    convertRequest = request -> request.toBuilder().setPageBytes(pageBytes).build();
  }

  private void openDevice() {
    device = Device.open(store, options);
    device.addChangeListener(
        cause -> {
          if (cause == ChangeCause.TRANSACTION_SAVED) {
            views.recordNewEntries().forEach(entry -> countSave(entry.transaction()));
          }
        });
  }

  private void countSave(Transaction transaction) {

    List<Operation> operations = transaction.getOperationsList();
    if (transaction.hasFirstAttempt()) {
      boolean isUnchanged = operations.stream().skip(1).allMatch(Operation::getIsReplayed);
      coverage.count(isUnchanged ? "unchangedRetries" : "consentedOrAmendedRetries");
    } else if (isSyncing()) {
      coverage.count("savesDuringSync");
    }
    if (operations.stream().anyMatch(operation -> operation.getMerge().getWithChildren())) {
      coverage.count("mergesWithChildren");
    }
  }

  static Credentials toCredentials(Principal principal) {
    return Credentials.newBuilder()
        .setAuthor(principal.subject())
        .setAdministrator(principal.isAdministrator())
        .addAllReadPaths(principal.readPaths())
        .addAllWritePaths(principal.writePaths())
        .addAllAddPaths(principal.addPaths())
        .build();
  }

  Device getDevice() {
    return device;
  }

  Principal getPrincipal() {
    return principal;
  }

  SyncMonitor getMonitor() {
    return monitor;
  }

  boolean isSyncing() {
    return session != null;
  }

  /** Returns whether the last sync completed or met a revocation, and nothing is pending. */
  boolean isUpToDate() {
    return isUpToDate && !isSyncing() && device.getPendingTransactions().isEmpty();
  }

  void setPrincipal(Principal newPrincipal) {
    pendingByFormerSubject.put(principal.subject(), device.getPendingTransactions());
    principal = newPrincipal;
    monitor.getRecorder().recordCredentials(toCredentials(newPrincipal));
  }

  /** Declares that what the device sent as the former {@code subject} can meet its revocation. */
  void allowRevocationOfFormerSubject(String subject) {
    for (Transaction sent : pendingByFormerSubject.getOrDefault(subject, List.of())) {
      monitor.getRecorder().allowError(ErrorCode.DEVICE_REVOKED, sent.getId());
    }
  }

  /** Kills the app, also during a sync, and opens the store again. */
  void restart() {
    if (link != null) {
      link.close();
    }
    session = null;
    device.close();
    openDevice();
  }

  void switchCluster(Simulation newSimulation, SimulatedCluster newCluster) {
    restart();
    simulation = newSimulation;
    cluster = newCluster;
    monitor.allowRestore();
  }

  /** Restarts with an outbox in which version 0.1 has queued the transactions that are unsent. */
  void removeUnsentObservations() {
    rewriteUnsentTransactions(ReleasedTransactions::removeObservations);
  }

  /** Restarts with the unsent transactions in the form that {@code earlierSdk} gives them. */
  void rewriteUnsentTransactions(UnaryOperator<Transaction> earlierSdk) {
    for (OutboxEntry entry : store.readEntries(0, Integer.MAX_VALUE)) {
      if (entry.verdict() == null && !sentIds.contains(entry.transaction().getId())) {
        Transaction released = earlierSdk.apply(entry.transaction());
        if (!released.equals(entry.transaction())) {
          coverage.count("unobservedTransactions");
          store.writeEntries(
              store.readState(), List.of(new OutboxEntry(entry.sequence(), released, null)));
        }
      }
    }
    restart();
  }

  /** Declares that the cluster can have the pending transactions, so that they must not change. */
  void markPendingAsSent() {
    device.getPendingTransactions().forEach(pending -> sentIds.add(pending.getId()));
  }

  /** Returns a store with the same outbox and replica, as a backup or a cloned tablet has. */
  MemoryStore copyStore() {
    MemoryStore copy = new MemoryStore();
    var state = store.readState().toBuilder().clearResumeToken().build();
    copy.writeEntries(state, store.readEntries(0, Integer.MAX_VALUE));
    copy.applyDownload(
        state,
        List.of(
            Chunks.compress(
                Changes.newBuilder().addAllNodes(monitor.listReplica()).build().toByteArray())),
        true);
    return copy;
  }

  /** Makes the next request reach its node {@code delayMillis} after the SDK has created it. */
  void delayNextRequest(long delayMillis) {
    nextRequestDelayMillis = delayMillis;
  }

  void startSync(double dropProbability) {
    startSync(SyncSession.Mode.UPLOAD_AND_DOWNLOAD, dropProbability);
  }

  void startSync(SyncSession.Mode newMode, double dropProbability) {
    if (!isSyncing()) {
      isUpToDate = false;
      mode = newMode;
      monitor.getRecorder().recordSyncStart(device.getSubscriptions());
      session = device.startSync(Duration.ofSeconds(20), mode);
      sendNextRequest(session, dropProbability);
    }
  }

  private void sendNextRequest(SyncSession current, double dropProbability) {
    if (!current.equals(session)) {
      return;
    }
    SyncSession.Request request = current.createNextRequest();
    if (request == null) {
      session = null;
      isUpToDate = current.getResult().isComplete() && mode != SyncSession.Mode.UPLOAD_ONLY;

      return;
    }
    markPendingAsSent();
    link =
        new SimulatedLink(
            simulation,
            current,
            request.message() instanceof SyncRequest sync
                ? new SyncSession.Request(request.call(), convertRequest.apply(sync))
                : request,
            monitor,
            dropProbability,
            () -> monitor.onEnd(device, current.getResult().isComplete()),
            delayMillis -> {
              if (delayMillis == SimulatedLink.REVOKED) {
                session = null;
                isUpToDate = true;
              } else if (delayMillis == 0) {
                sendNextRequest(current, dropProbability);
              } else {
                simulation.schedule(() -> sendNextRequest(current, dropProbability), delayMillis);
              }
            });
    SimulatedLink opened = link;
    Runnable send =
        () -> opened.open(cluster.findNode(request.call().url()), principal, pinnedUrl == null);
    if (nextRequestDelayMillis == 0) {
      send.run();
    } else {
      simulation.schedule(send, nextRequestDelayMillis);
      nextRequestDelayMillis = 0;
    }
  }

  /** Reads all pages, from any node. A read that fails is abandoned. */
  void startRead(ReadRequest request) {
    readPage(request, monitor.getRecorder().startRead(request));
  }

  private void readPage(ReadRequest request, ReadRecorder pages) {
    NodeCore node =
        cluster.findNode(
            cluster.getUrls().get(simulation.getRandom().nextInt(cluster.getUrls().size())));
    if (node != null) {
      String subject = principal.subject();
      Futures.onComplete(
          node.read(principal, request),
          task -> simulation.schedule(task, 1),
          page -> {
            pages.addPage(page);
            if (!page.getNextPageToken().isEmpty()) {
              readPage(request.toBuilder().setPageToken(page.getNextPageToken()).build(), pages);
            }
          },
          error -> checkReadError(error, subject));
    }
  }

  /** The device can have another subject by now than the one that made the request. */
  private void checkReadError(NomadtreeException error, String subject) {
    if (error.getCode() == ErrorCode.HISTORY_PRUNED) {
      cluster.getCoverage().count("prunedReads");
    } else if (error.getCode() != ErrorCode.DEVICE_REVOKED || !cluster.canBeRevoked(subject)) {
      assertThat(error.getCode())
          .as(error.getMessage())
          .isIn(ErrorCode.UNAVAILABLE, ErrorCode.NOT_AUTHORIZED);
    }
  }

  private final class SimulatedClock implements Clock {
    @Override
    public long getUnixMillis() {
      return simulation.getNowMillis();
    }

    @Override
    public long getMonotonicMillis() {
      return simulation.getNowMillis();
    }

    @Override
    public void sleep(long millis) {
      throw new AssertionError("a step-wise sync must not sleep");
    }
  }

  private static final class UnusedConnection implements Connection {
    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer) {
      throw new AssertionError("a step-wise sync must not use the connection");
    }

    @Override
    public <T extends Message> T send(
        Call call, String path, Message request, Parser<T> replyParser) {
      throw new AssertionError("a step-wise sync must not use the connection");
    }

    @Override
    public void close() {}
  }
}
