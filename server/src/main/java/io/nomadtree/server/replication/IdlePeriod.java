package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.IdleGroup;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A period in which a replica sends and expects no heartbeats of its own. Its node lists it in the
 * {@link NodeHeartbeat}, and it ends when a peer has not listed the same state for a while, for
 * whatever reason. Thread-safe.
 */
final class IdlePeriod {
  private static final long SILENCE_TIMEOUT_MILLIS = 500;

  private final IdleGroup group;
  private final List<Integer> peerNodeIds;
  private final AtomicLongArray lastHeardMillis;

  /** A leader's peers are its followers, and a follower's only peer is its leader. */
  IdlePeriod(IdleGroup group, List<Integer> peerNodeIds, long nowMillis) {
    this.group = group;
    this.peerNodeIds = peerNodeIds;
    lastHeardMillis = new AtomicLongArray(peerNodeIds.size());
    for (int i = 0; i < peerNodeIds.size(); i++) {
      lastHeardMillis.set(i, nowMillis);
    }
  }

  IdleGroup getGroup() {
    return group;
  }

  List<Integer> getPeerNodeIds() {
    return peerNodeIds;
  }

  /** Returns whether {@code listed} is a peer's part of this period. */
  boolean recordHeartbeat(int senderNodeId, IdleGroup listed, long nowMillis) {
    int peerIndex = peerNodeIds.indexOf(senderNodeId);
    if (peerIndex < 0
        || listed.getTerm() != group.getTerm()
        || listed.getLastIndex() != group.getLastIndex()) {
      return false;
    }
    lastHeardMillis.set(peerIndex, nowMillis);
    return true;
  }

  /** Returns the longest time for which a peer has been silent. */
  long getSilentMillis(long nowMillis) {
    long silentMillis = 0;
    for (int i = 0; i < peerNodeIds.size(); i++) {
      silentMillis = Math.max(silentMillis, nowMillis - lastHeardMillis.get(i));
    }
    return silentMillis;
  }

  boolean hasSilentPeer(long nowMillis) {
    return getSilentMillis(nowMillis) >= SILENCE_TIMEOUT_MILLIS;
  }
}
