package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.DiskStamp;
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
  private static final int INTERVALS_PER_PROGRESS_NOTICE = 4;

  private final int nodeId;
  private final Scheduler scheduler;
  private final Transport transport;
  private final SharedLog sharedLog;
  private final DiskHistory history;
  private final Collection<Replica> replicas;

  /** The latest run of this node that each peer has echoed. */
  private final Map<Integer, Long> runNumbersByNodeId = new ConcurrentHashMap<>();

  private final Map<Integer, Long> sentCommitCountsByNodeId = new ConcurrentHashMap<>();

  private long intervalCount;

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
      DiskStamp stamp = history.getStamp();
      message.setSenderStamp(stamp);
      sentCommitCountsByNodeId.put(targetNodeId, stamp.getCommitCount());
    }
    message.setTargetStamp(history.getPeerStamp(targetNodeId));
    // Second, so that no concurrent change of the peer's disk can hide the stamp of its last one.
    DiskStamp earlier = history.findEarlierPeerStamp(targetNodeId);
    if (earlier != null) {
      message.setEarlierTargetStamp(earlier);
    }
    transport.send(targetNodeId, channel, message.build());
  }

  /** Returns the nodes from which a message has passed {@link #checkStamps}. */
  Set<Integer> listCheckedNodeIds() {
    return new TreeSet<>(runNumbersByNodeId.keySet());
  }

  /** Returns a number that rises with each start of the peer's process. */
  long getPeerRunNumber(int peerNodeId) {
    return history.getPeerStamp(peerNodeId).getRunNumber();
  }

  /** Call it before any replica gets {@code message}. */
  void checkStamps(int senderNodeId, ReplicaMessage message) {
    // A list of idle groups has no stamps, and so does not count as a check.
    if (!message.hasTargetStamp()) {
      return;
    }
    if (sharedLog.beginEpochIfStale(message.getTargetStamp(), message.getEarlierTargetStamp())) {
      LOGGER.warn(
          "Node {} has seen a later state of this node's disk; all replicas on this node will rejoin",
          senderNodeId);
      replicas.forEach(Replica::requestRestart);
    }
    if (history.continueAfter(message.getTargetStamp().getCommitCount())) {
      sharedLog.saveHistory();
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
          Set<Integer> voterNodeIds = listVoterNodeIds();
          announceRun(voterNodeIds);
          if (++intervalCount % INTERVALS_PER_PROGRESS_NOTICE == 0) {
            announceProgress(voterNodeIds);
          }
          scheduleAnnouncement();
        },
        NOTICE_INTERVAL_MILLIS);
  }

  /** Sends the stamp to each peer that has been sent only an older one of this process. */
  private void announceProgress(Collection<Integer> peerNodeIds) {
    long commitCount = history.getStamp().getCommitCount();
    for (int peerNodeId : peerNodeIds) {
      if (sentCommitCountsByNodeId.getOrDefault(peerNodeId, Long.MAX_VALUE) < commitCount) {
        sendNotice(peerNodeId, /* needsReply= */ false);
      }
    }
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

  /** The target answers on the thread that reads its sockets. */
  void sendPing(int targetNodeId) {
    sendNotice(targetNodeId, /* needsReply= */ true);
  }

  private void sendNotice(int targetNodeId, boolean needsReply) {
    sendMessage(
        targetNodeId,
        Transport.Channel.RAFT,
        ReplicaMessage.newBuilder()
            .setStampNotice(StampNotice.newBuilder().setNeedsReply(needsReply)));
  }
}
