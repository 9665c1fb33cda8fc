package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.RejoinResponse;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.SyncMarker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one node, on MicroRaft and one shared log. All methods are thread-safe. */
public final class RaftReplication implements Replication {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplication.class);

  private final int nodeId;
  private final Environment environment;
  private final StorageEngine engine;
  private final ReplicationOptions options;
  private final ReplicaMemory replicaMemory;
  private final SharedLog sharedLog;
  private final SnapshotThrottle snapshotThrottle;
  private final NodeHeartbeat heartbeat;
  private final StampExchange stamps;
  private final FailureDetector failureDetector;
  private volatile @Nullable IntFunction<GroupPlacement> placementSource;

  private final Map<Integer, Replica> replicasByGroupId = new ConcurrentSkipListMap<>();

  /** Recovers the log, and receives on the channels {@code RAFT} and {@code SNAPSHOT}. */
  public RaftReplication(
      int nodeId,
      Environment environment,
      Transport transport,
      StorageEngine engine,
      SyncMarker marker,
      ReplicationOptions options,
      NodeMemory memory) {
    replicaMemory = new ReplicaMemory(memory, options.heapLogBytes());
    this.nodeId = nodeId;
    this.environment = environment;
    this.engine = engine;
    this.options = options;
    snapshotThrottle = new SnapshotThrottle(options.snapshotBytesPerSecond());
    sharedLog = new SharedLog(environment, engine, marker);
    stamps =
        new StampExchange(nodeId, environment, transport, sharedLog, replicasByGroupId.values());
    failureDetector = new FailureDetector(environment, stamps::sendPing);
    heartbeat =
        new NodeHeartbeat(nodeId, environment, transport, failureDetector, replicasByGroupId);
    heartbeat.scheduleTick();
    stamps.scheduleAnnouncement();
    transport.setReceiver(Transport.Channel.RAFT, new Router());
    transport.setReceiver(Transport.Channel.SNAPSHOT, new Router());
  }

  @Override
  public synchronized ReplicatedLog startReplica(
      int groupId,
      GroupPlacement placement,
      Scheduler scheduler,
      ReplicatedStateMachine stateMachine) {
    ReplicaContext context =
        new ReplicaContext(
            groupId,
            nodeId,
            options,
            environment,
            stamps,
            failureDetector,
            snapshotThrottle,
            replicaMemory,
            this::fork);
    Replica replica = new Replica(context, placement, scheduler, sharedLog, engine, stateMachine);
    if (replicasByGroupId.putIfAbsent(groupId, replica) != null) {
      throw new IllegalArgumentException("groupId=" + groupId + " is already started");
    }
    replicaMemory.setReplicaCount(replicasByGroupId.size());
    replica.start();
    stamps.announceRun(placement.getConfiguration().getVoterNodeIdsList());
    return replica;
  }

  @Override
  public void setPlacementSource(IntFunction<GroupPlacement> source) {
    placementSource = source;
  }

  /** Tells a rejoining replica where its group is, according to this node's map. */
  private void answerWithoutReplica(int senderNodeId, ReplicaMessage request) {
    IntFunction<GroupPlacement> source = placementSource;
    if (source != null) {
      RejoinResponse.Builder response =
          RejoinResponse.newBuilder()
              .setNonce(request.getRejoinRequest().getNonce())
              .setPlacement(source.apply(request.getGroupId()));
      stamps.sendMessage(
          senderNodeId,
          Transport.Channel.RAFT,
          ReplicaMessage.newBuilder().setGroupId(request.getGroupId()).setRejoinResponse(response));
    }
  }

  @Override
  public CompletableFuture<Void> deleteReplica(int groupId) {
    return Objects.requireNonNull(replicasByGroupId.get(groupId), "the group is not started")
        .delete()
        .thenRun(
            () -> {
              replicasByGroupId.remove(groupId);
              replicaMemory.setReplicaCount(replicasByGroupId.size());
            });
  }

  @Override
  public Set<Integer> listStoredGroupIds() {
    return StateStoreFactory.listGroupIds(engine);
  }

  /** Returns whether a peer seems to have failed. Only repeated calls can find that out. */
  public boolean watchPeer(int peerNodeId) {
    return peerNodeId != nodeId && failureDetector.watchNode(peerNodeId);
  }

  @Override
  public List<String> listStoreNames() {
    return StateStoreFactory.listStoreNames(engine);
  }

  @Override
  public CompletableFuture<Void> purgeFiles(BiPredicate<Integer, KeyValueStore> isReady) {
    return new FilePurger(engine, sharedLog, environment.getBulkPool())
        .purgeFiles(new TreeMap<>(replicasByGroupId), isReady);
  }

  /** Returns how long recent log writes took to become durable. */
  public int getLogLatencyMillis() {
    return sharedLog.getLatencyMeter().getLatencyMillis();
  }

  private synchronized void fork(StateStore source, int groupId) {
    boolean hasHadReplica =
        replicasByGroupId.containsKey(groupId)
            || listStoredGroupIds().contains(groupId)
            || new ReplicaLog(groupId, sharedLog, Runnable::run).getTerm() > 0;
    if (!hasHadReplica) {
      new StateStoreFactory(engine, environment, groupId).copyStore(source);
    }
  }

  /**
   * Takes all replicas out of their groups, also after a restart. They keep their data for {@link
   * #inspectReplica}.
   */
  public synchronized CompletableFuture<Void> halt() {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    boolean wasHalted = sharedLog.isHalted();
    sharedLog.halt(() -> durable.complete(null));
    if (!wasHalted) {
      LOGGER.warn("Halting all replicas of this node for good");
      replicasByGroupId.values().forEach(Replica::requestRestart);
    }
    return durable;
  }

  public List<Integer> listStartedGroupIds() {
    return List.copyOf(replicasByGroupId.keySet());
  }

  /** Runs {@code reader} on the group's scheduler. */
  public <T> CompletableFuture<T> inspectReplica(int groupId, Function<ReplicaView, T> reader) {
    Replica replica = replicasByGroupId.get(groupId);
    return replica != null
        ? replica.inspect(reader)
        : CompletableFuture.failedFuture(
            new NomadtreeException(
                ErrorCode.MALFORMED,
                "node %d has no replica of shard %d".formatted(nodeId, groupId)));
  }

  @Override
  public CompletableFuture<Void> stop() {
    return CompletableFuture.allOf(
        replicasByGroupId.values().stream()
            .map(Replica::stop)
            .toArray(CompletableFuture<?>[]::new));
  }

  private final class Router implements Transport.Receiver {
    @Override
    public void onMessage(int senderNodeId, ByteString encoded) {
      failureDetector.recordMessage(senderNodeId);
      try {
        ReplicaMessage message = Records.parse(ReplicaMessage.parser(), encoded);
        stamps.checkStamps(senderNodeId, message);
        Replica replica = replicasByGroupId.get(message.getGroupId());
        if (message.hasIdleGroups()) {
          heartbeat.handleIdleGroups(senderNodeId, message.getIdleGroups());
        } else if (replica == null && message.hasRejoinRequest()) {
          answerWithoutReplica(senderNodeId, message);
        } else if (replica != null
            && !message.hasStampNotice()
            && message.getBodyCase() != ReplicaMessage.BodyCase.BODY_NOT_SET) {
          replica.onMessage(senderNodeId, message);
        }
      } catch (InvalidProtocolBufferException e) {
        LOGGER.warn("Dropping a malformed message from node {}: {}", senderNodeId, e.getMessage());
      }
    }

    @Override
    public void onDisconnect(int peerNodeId) {
      replicasByGroupId.values().forEach(replica -> replica.onDisconnect(peerNodeId));
    }
  }
}
