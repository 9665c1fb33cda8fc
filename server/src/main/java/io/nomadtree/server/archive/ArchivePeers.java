package io.nomadtree.server.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.Hex;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.proto.ArchivePeerMessage;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Transport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the requests of the root's leader about the stores of the other nodes, and answers them
 * for this node's store. Thread-safe.
 */
public final class ArchivePeers implements Transport.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchivePeers.class);
  private static final String PROBE_PREFIX = "probe-";
  private static final long RESEND_DELAY_MILLIS = 500;
  private static final int MAX_SEND_COUNT = 10;

  /** {@code result} is true at the first confirmation, and false if no node gives one. */
  private record Call(
      ArchivePeerMessage request, Set<Integer> pendingNodeIds, CompletableFuture<Boolean> result) {}

  private final ShardRouter router;
  private final Environment environment;
  private final Transport transport;
  private final Supplier<List<Integer>> nodeIdSource;
  private final @Nullable ObjectStore store;
  private final MarkerUpdater markers;
  private final Map<Long, Call> callsById = new ConcurrentHashMap<>();

  /** {@code store} is null if the node has no archive. */
  public ArchivePeers(
      ShardRouter router,
      Environment environment,
      Transport transport,
      Supplier<List<Integer>> nodeIdSource,
      @Nullable ObjectStore store) {
    this.router = router;
    this.environment = environment;
    this.transport = transport;
    this.nodeIdSource = nodeIdSource;
    this.store = store;
    markers = new MarkerUpdater(router, store);
  }

  public void start() {
    transport.setReceiver(Transport.Channel.ARCHIVE, this);
  }

  public CurrentArchive getCurrentArchive() {
    return markers;
  }

  /**
   * Yields whether another node can read what this one writes, or the cluster has no other node. An
   * empty mount point looks like a new archive in every other respect.
   */
  CompletableFuture<Boolean> isStoreShared() {
    if (listPeerIds().isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    ObjectStore own = Objects.requireNonNull(store);
    // A name that was never read before is in no cache of a network file system.
    long probeId = environment.nextRandomLong();
    String name = getProbeName(probeId);
    return own.putObject(name, ByteString.EMPTY)
        .thenCompose(_ -> callPeers(ArchivePeerMessage.newBuilder().setProbeId(probeId)))
        .thenCompose(isShared -> own.deleteObject(name).thenApply(_ -> isShared));
  }

  /** Has the nodes that still use another archive mark it. It skips those that do not answer. */
  CompletableFuture<?> announceArchive(ArchiveIdentity identity) {
    return canCallPeers()
        ? callPeers(ArchivePeerMessage.newBuilder().setNewArchive(identity))
        : CompletableFuture.completedFuture(null);
  }

  /** Release 0.4.0 closes a connection for the channel. */
  boolean canCallPeers() {
    router.getClusterVersion().requireKnown();
    return router.getClusterVersion().supported() >= ClusterVersion.RELEASE_0_5;
  }

  List<Integer> listPeerIds() {
    return nodeIdSource.get().stream().filter(nodeId -> nodeId != router.getNodeId()).toList();
  }

  private CompletableFuture<Boolean> callPeers(ArchivePeerMessage.Builder request) {
    long callId = environment.nextRandomLong();
    Call call =
        new Call(
            request.setCallId(callId).build(),
            new ConcurrentSkipListSet<>(listPeerIds()),
            new CompletableFuture<>());
    callsById.put(callId, call);
    sendRequests(call, MAX_SEND_COUNT);
    return call.result.whenComplete((_, _) -> callsById.remove(callId));
  }

  private void sendRequests(Call call, int remainingSendCount) {
    if (remainingSendCount == 0 || call.pendingNodeIds.isEmpty()) {
      call.result.complete(false);
    }
    if (!call.result.isDone()) {
      call.pendingNodeIds.forEach(
          nodeId -> transport.send(nodeId, Transport.Channel.ARCHIVE, call.request));
      router
          .getScheduler()
          .schedule(() -> sendRequests(call, remainingSendCount - 1), RESEND_DELAY_MILLIS);
    }
  }

  @Override
  public void onMessage(int senderNodeId, ByteString bytes) {
    ArchivePeerMessage message;
    try {
      message = ArchivePeerMessage.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      LOGGER.warn("Dropping a malformed message from node {}: {}", senderNodeId, e.getMessage());
      return;
    }
    if (message.hasIsConfirmed()) {
      recordAnswer(senderNodeId, message);
      return;
    }
    Futures.onComplete(
        Futures.recover(Futures.composeOn(router.getScheduler(), () -> runRequest(message)), false),
        Runnable::run,
        isConfirmed ->
            transport.send(
                senderNodeId,
                Transport.Channel.ARCHIVE,
                message.toBuilder().setIsConfirmed(isConfirmed).build()),
        _ -> {});
  }

  @Override
  public void onDisconnect(int peerNodeId) {}

  private CompletableFuture<Boolean> runRequest(ArchivePeerMessage request) {
    return store != null && request.hasProbeId()
        ? store.getObject(getProbeName(request.getProbeId())).thenApply(Optional::isPresent)
        : markers.markIfFormer(request.getNewArchive()).thenApply(_ -> false);
  }

  private void recordAnswer(int senderNodeId, ArchivePeerMessage answer) {
    Call call = callsById.get(answer.getCallId());
    if (call != null
        && (answer.getIsConfirmed()
            || (call.pendingNodeIds.remove(senderNodeId) && call.pendingNodeIds.isEmpty()))) {
      call.result.complete(answer.getIsConfirmed());
    }
  }

  private static String getProbeName(long probeId) {
    return PROBE_PREFIX + Hex.formatLong(probeId);
  }
}
