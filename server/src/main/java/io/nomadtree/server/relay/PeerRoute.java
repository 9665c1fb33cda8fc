package io.nomadtree.server.relay;

import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Selects the next hop of the messages to one peer, from the acks that each hop returns. The next
 * hop is the peer itself, or a relay. Time is counted in ticks, so a pause of this process does not
 * make a link look failed. Confined to the relay's scheduler, except where stated.
 */
final class PeerRoute {
  /** After this many ticks without an ack, other hops are probed. */
  private static final int SUSPICION_TICK_COUNT = 4;

  /** The direct link is used again after it has returned an ack in this many consecutive ticks. */
  private static final int RECOVERY_TICK_COUNT = 8;

  /** Probing ends after this many ticks without a message to the peer. */
  private static final int IDLE_TICK_COUNT = 40;

  private final int peerNodeId;

  /** The hops that have returned an ack since the last tick. */
  private final NavigableSet<Integer> ackedHopNodeIds = new TreeSet<>();

  private volatile int nextHopNodeId;
  private volatile boolean hasSent;

  /** The hop of the latest message from the peer, or 0 if that has been acknowledged. */
  private volatile int incomingHopNodeId;

  private int silentTickCount;
  private int directAckTickCount;
  private int idleTickCount;

  PeerRoute(int peerNodeId) {
    this.peerNodeId = peerNodeId;
    nextHopNodeId = peerNodeId;
  }

  int getPeerNodeId() {
    return peerNodeId;
  }

  /** Any thread can call it. */
  int getNextHopNodeId() {
    return nextHopNodeId;
  }

  /** Any thread can call it. */
  boolean isRelayed() {
    return nextHopNodeId != peerNodeId;
  }

  boolean isSuspected() {
    return silentTickCount >= SUSPICION_TICK_COUNT;
  }

  /** Any thread can call it. */
  void recordSend() {
    if (!hasSent) {
      hasSent = true;
    }
  }

  /** Any thread can call it. */
  void recordReceipt(int hopNodeId) {
    if (incomingHopNodeId != hopNodeId) {
      incomingHopNodeId = hopNodeId;
    }
  }

  /** Returns the hop that is due an ack, or 0. */
  int pollIncomingHopNodeId() {
    int hopNodeId = incomingHopNodeId;
    incomingHopNodeId = 0;
    return hopNodeId;
  }

  void recordAck(int hopNodeId) {
    ackedHopNodeIds.add(hopNodeId);
  }

  /** Ends a tick, and returns whether a hop that lost messages has been replaced. */
  boolean updateNextHop() {
    boolean isUsed = hasSent;
    hasSent = false;
    idleTickCount = isUsed ? 0 : Math.min(idleTickCount + 1, IDLE_TICK_COUNT);
    boolean hasDirectAck = ackedHopNodeIds.contains(peerNodeId);
    directAckTickCount = hasDirectAck ? Math.min(directAckTickCount + 1, RECOVERY_TICK_COUNT) : 0;

    boolean isAcked = ackedHopNodeIds.contains(nextHopNodeId);
    boolean isReplaced = isSuspected() && !isAcked && !ackedHopNodeIds.isEmpty();
    if (isReplaced) {
      nextHopNodeId = hasDirectAck ? peerNodeId : ackedHopNodeIds.first();
    } else if (directAckTickCount == RECOVERY_TICK_COUNT || idleTickCount == IDLE_TICK_COUNT) {
      nextHopNodeId = peerNodeId;
    }
    ackedHopNodeIds.clear();

    if (isAcked || isReplaced || idleTickCount == IDLE_TICK_COUNT) {
      silentTickCount = 0;
    } else if (isUsed || silentTickCount > 0) {
      silentTickCount = Math.min(silentTickCount + 1, SUSPICION_TICK_COUNT);
    }
    // The peer has given up the direct link, so replies to it need not time out first.
    int hopNodeId = incomingHopNodeId;
    if (!isRelayed() && hopNodeId != 0 && hopNodeId != peerNodeId) {
      silentTickCount = SUSPICION_TICK_COUNT;
    }
    return isReplaced;
  }
}
