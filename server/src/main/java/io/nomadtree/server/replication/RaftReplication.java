package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.StorageEngine;
import io.nomadtree.server.storage.SyncMarker;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one node, on MicroRaft and one shared log. All methods are thread-safe. */
public final class RaftReplication implements Replication {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplication.class);

  private final int nodeId;
  private final Environment environment;
  private final Transport transport;
  private final StorageEngine engine;
  private final ReplicationOptions options;
  private final SharedLog sharedLog;
  private final SnapshotThrottle snapshotThrottle;
  private final NodeHeartbeat heartbeat;

  /**
   * The groups whose store this process has copied, and that have never run here. Guarded by {@code
   * this}.
   */
  private final Set<Integer> newGroupIds = new HashSet<>();

  private final Map<Integer, Replica> replicasByGroupId = new ConcurrentSkipListMap<>();

  /** Recovers the log, and receives on the channels {@code RAFT} and {@code SNAPSHOT}. */
  public RaftReplication(
      int nodeId,
      Environment environment,
      Transport transport,
      StorageEngine engine,
      SyncMarker marker) {
    this(nodeId, environment, transport, engine, marker, ReplicationOptions.DEFAULT);
  }

  public RaftReplication(
      int nodeId,
      Environment environment,
      Transport transport,
      StorageEngine engine,
      SyncMarker marker,
      ReplicationOptions options) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.transport = transport;
    this.engine = engine;
    this.options = options;
    snapshotThrottle = new SnapshotThrottle(options.snapshotBytesPerSecond());
    sharedLog = new SharedLog(environment, engine, marker);
    heartbeat = new NodeHeartbeat(environment, transport, replicasByGroupId);
    heartbeat.scheduleTick();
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
            groupId, nodeId, options, environment, transport, snapshotThrottle, this::fork);
    Replica replica = new Replica(context, placement, scheduler, sharedLog, engine, stateMachine);
    if (replicasByGroupId.putIfAbsent(groupId, replica) != null) {
      throw new IllegalArgumentException("groupId=" + groupId + " is already started");
    }
    replica.start(newGroupIds.remove(groupId));
    return replica;
  }

  @Override
  public CompletableFuture<Void> deleteReplica(int groupId) {
    return Objects.requireNonNull(replicasByGroupId.get(groupId), "the group is not started")
        .delete()
        .thenRun(() -> replicasByGroupId.remove(groupId));
  }

  @Override
  public Set<Integer> listStoredGroupIds() {
    return StateStoreFactory.listGroupIds(engine);
  }

  /** Returns how long recent log writes took to become durable. */
  public int getLogLatencyMillis() {
    return sharedLog.getLatencyMeter().getLatencyMillis();
  }

  private synchronized void fork(StateStore source, int groupId, boolean isFirstReplica) {
    boolean hasHadReplica =
        replicasByGroupId.containsKey(groupId)
            || listStoredGroupIds().contains(groupId)
            || new ReplicaLog(groupId, sharedLog, Runnable::run).getTerm() > 0;
    if (!hasHadReplica) {
      new StateStoreFactory(engine, environment, groupId).copyStore(source);
      if (isFirstReplica) {
        newGroupIds.add(groupId);
      }
    }
  }

  /**
   * Makes this node's replica of a group stop waiting for members that will not return.
   * Acknowledged entries that only those members hold are lost.
   *
   * @return whether there was a replica that waited without a leader
   */
  public CompletableFuture<Boolean> forceRejoin(int groupId) {
    Replica replica = replicasByGroupId.get(groupId);
    return replica == null ? CompletableFuture.completedFuture(false) : replica.forceRejoin();
  }

  /**
   * Transfers each leadership to another member, and stops all replicas. It needs running
   * schedulers and a running transport, and completes when the storage engine can be closed.
   */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.allOf(
        replicasByGroupId.values().stream()
            .map(Replica::stop)
            .toArray(CompletableFuture<?>[]::new));
  }

  private final class Router implements Transport.Receiver {
    @Override
    public void onMessage(int senderNodeId, ByteString encoded) {
      try {
        ReplicaMessage message = Records.parse(ReplicaMessage.parser(), encoded);
        Replica replica = replicasByGroupId.get(message.getGroupId());
        if (message.hasIdleGroups()) {
          heartbeat.handleIdleGroups(senderNodeId, message.getIdleGroups());
        } else if (replica != null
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
