package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.IdleGroup;
import io.nomadtree.server.replication.proto.IdleGroups;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import java.util.Map;
import java.util.TreeMap;

/**
 * The one timer of a node's replicas. Active replicas tick together, so their heartbeats and their
 * standbys' entries share packets and fsyncs. For all idle ones, one message goes to each peer. The
 * replicas whose leader is on a suspected node elect another one.
 */
final class NodeHeartbeat {
  /** Keeps two followers from campaigning at the same time again and again. */
  private static final long MAX_JITTER_MILLIS = 10;

  /** An idle replica checks its store and truncates its log once in this many ticks. */
  private static final int IDLE_TICK_DIVISOR = 10;

  private final Environment environment;
  private final int nodeId;
  private final Transport transport;
  private final FailureDetector failureDetector;
  private final Scheduler scheduler;
  private final Map<Integer, Replica> replicasByGroupId;
  private long tickCount;

  /** {@code replicasByGroupId} is a concurrent map that the caller keeps current. */
  NodeHeartbeat(
      int nodeId,
      Environment environment,
      Transport transport,
      FailureDetector failureDetector,
      Map<Integer, Replica> replicasByGroupId) {
    this.nodeId = nodeId;
    this.failureDetector = failureDetector;
    this.environment = environment;
    this.transport = transport;
    this.replicasByGroupId = replicasByGroupId;
    scheduler = environment.createScheduler("raft-heartbeat");
  }

  void scheduleTick() {
    long jitterMillis = environment.nextRandomLong() % (MAX_JITTER_MILLIS + 1);
    scheduler.schedule(this::tick, RaftTimers.HEARTBEAT_PERIOD_MILLIS + jitterMillis);
  }

  /** Any thread can call it. */
  void handleIdleGroups(int senderNodeId, IdleGroups message) {
    long nowMillis = environment.getMonotonicMillis();
    for (IdleGroup listed : message.getGroupsList()) {
      Replica replica = replicasByGroupId.get(listed.getGroupId());
      if (replica != null) {
        IdlePeriod period = replica.getIdlePeriod();
        boolean isKnown = period != null && period.recordHeartbeat(senderNodeId, listed, nowMillis);
        if (!isKnown && listed.getIsLeader()) {
          replica.onIdleLeader(senderNodeId, listed);
        }
      }
    }
  }

  private void tick() {
    scheduleTick();
    failureDetector.tick();
    boolean ticksIdleReplicas = ++tickCount % IDLE_TICK_DIVISOR == 0;
    long nowMillis = environment.getMonotonicMillis();
    Map<Integer, IdleGroups.Builder> messagesByNodeId = new TreeMap<>();
    for (Replica replica : replicasByGroupId.values()) {
      int leaderNodeId = replica.getStatus().leaderNodeId();
      if (leaderNodeId != 0 && leaderNodeId != nodeId && failureDetector.watchNode(leaderNodeId)) {
        replica.onDisconnect(leaderNodeId);
      }
      // A replica whose scheduler is blocked must look failed to its peers.
      if (replica.isTickPending()) {
        continue;
      }
      IdlePeriod period = replica.getIdlePeriod();
      if (period != null) {
        for (int peerNodeId : period.getPeerNodeIds()) {
          messagesByNodeId
              .computeIfAbsent(peerNodeId, _ -> IdleGroups.newBuilder())
              .addGroups(period.getGroup());
        }
      }
      if (period == null || ticksIdleReplicas || period.hasSilentPeer(nowMillis)) {
        replica.requestTick();
      }
    }
    messagesByNodeId.forEach(
        (peerNodeId, groups) ->
            transport.send(
                peerNodeId,
                Transport.Channel.RAFT,
                ReplicaMessage.newBuilder().setIdleGroups(groups).build()));
  }
}
