package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.StampNotice;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the stamps of the {@link DiskHistory} to the replicas' messages, and checks those that
 * arrive. So a node learns that its disk is stale before it acts on a message from a peer that can
 * prove it. Thread-safe.
 */
final class StampExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(StampExchange.class);
  private static final long NOTICE_INTERVAL_MILLIS = 250;

  private final int nodeId;
  private final Scheduler scheduler;
  private final Transport transport;
  private final SharedLog sharedLog;
  private final DiskHistory history;
  private final Collection<Replica> replicas;

  /** The latest run of this node that each peer has echoed. */
  private final Map<Integer, Long> runNumbersByNodeId = new ConcurrentHashMap<>();

  /** {@code replicas} is a view of the node's running replicas. */
  StampExchange(
      int nodeId,
      Environment environment,
      Transport transport,
      SharedLog sharedLog,
      Collection<Replica> replicas) {
    this.nodeId = nodeId;
    this.transport = transport;
    this.sharedLog = sharedLog;
    this.replicas = replicas;
    scheduler = environment.createScheduler("disk-stamps");
    history = sharedLog.getHistory();
  }

  void sendMessage(int targetNodeId, Transport.Channel channel, ReplicaMessage.Builder message) {
    // The stamp of this run replaces the one with which the target could prove the disk stale.
    if (runNumbersByNodeId.containsKey(targetNodeId)) {
      message.setSenderStamp(history.getStamp());
    }
    message.setTargetStamp(history.getPeerStamp(targetNodeId));
    transport.send(targetNodeId, channel, message.build());
  }

  /** Returns the nodes from which a message has passed {@link #checkStamps}. */
  Set<Integer> listCheckedNodeIds() {
    return new TreeSet<>(runNumbersByNodeId.keySet());
  }

  /** Call it before any replica gets {@code message}. */
  void checkStamps(int senderNodeId, ReplicaMessage message) {
    // A list of idle groups has no stamps, and so does not count as a check.
    if (!message.hasTargetStamp()) {
      return;
    }
    if (history.beginEpochIfStale(message.getTargetStamp())) {
      LOGGER.warn(
          "Node {} has seen a later state of this node's disk; all replicas on this node will rejoin",
          senderNodeId);
      sharedLog.beginEpoch(message.getTargetStamp());
      replicas.forEach(Replica::requestRestart);
    }
    if (history.addPeerStamp(senderNodeId, message.getSenderStamp())) {
      sharedLog.saveHistory();
    }
    runNumbersByNodeId.merge(senderNodeId, message.getTargetStamp().getRunNumber(), Math::max);
    if (message.getStampNotice().getNeedsReply()) {
      sendNotice(senderNodeId, /* needsReply= */ false);
    }
  }

  /** Followers exchange no other messages, so each run is announced until it has been echoed. */
  void announceRun(Collection<Integer> peerNodeIds) {
    long runNumber = history.getStamp().getRunNumber();
    for (int peerNodeId : peerNodeIds) {
      if (peerNodeId != nodeId && runNumbersByNodeId.getOrDefault(peerNodeId, 0L) < runNumber) {
        sendNotice(peerNodeId, /* needsReply= */ true);
      }
    }
  }

  void scheduleAnnouncement() {
    scheduler.schedule(
        () -> {
          announceRun(listVoterNodeIds());
          scheduleAnnouncement();
        },
        NOTICE_INTERVAL_MILLIS);
  }

  private Set<Integer> listVoterNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Replica replica : replicas) {
      GroupConfiguration configuration = replica.getStatus().configuration();
      if (configuration != null) {
        nodeIds.addAll(configuration.getVoterNodeIdsList());
      }
    }
    return nodeIds;
  }

  private void sendNotice(int targetNodeId, boolean needsReply) {
    sendMessage(
        targetNodeId,
        Transport.Channel.RAFT,
        ReplicaMessage.newBuilder()
            .setStampNotice(StampNotice.newBuilder().setNeedsReply(needsReply)));
  }
}
