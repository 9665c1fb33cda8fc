package io.nomadtree.server.relay;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Selects the next hop of the messages to one peer, from the acks that each hop returns. The next
 * hop is the peer itself, or a relay. Time is counted in ticks, so a pause of this process does not
 * make a link look failed. Confined to the relay's scheduler, except where stated.
 */
final class PeerRoute {
  /** After this many ticks without an ack, other hops are probed. */
  private static final int MIN_SUSPICION_TICK_COUNT = 4;

  /**
   * A direct ack within this many ticks of a suspicion shows an overloaded node, whose load probes
   * and relays would raise. That doubles the ticks until a suspicion, up to this count.
   */
  private static final int MAX_SUSPICION_TICK_COUNT = 16;

  /** Each time that this many ticks have passed without such an ack, that count halves. */
  private static final int DECAY_TICK_COUNT = 120;

  /** The direct link is used again after it has returned an ack in this many consecutive ticks. */
  private static final int RECOVERY_TICK_COUNT = 8;

  /** One-way acks count once no hop has worked in both directions for this many suspected ticks. */
  private static final int ONE_WAY_TICK_COUNT = 4;

  /** Probing ends after this many ticks without a message to the peer. */
  private static final int IDLE_TICK_COUNT = 40;

  /** Every path carries a message of this size in one packet. */
  private static final int MAX_SMALL_BYTES = 512;

  /** A message of this size fills a packet on any path, also one with jumbo frames. */
  private static final int MAX_PROBE_BYTES = 9216;

  private final int peerNodeId;

  /** The largest message that no ack has covered yet, or 0 if all of those are small. */
  private final AtomicInteger unackedBytes = new AtomicInteger();

  private final AtomicInteger maxReceivedBytes = new AtomicInteger();

  /** The largest size that was unacknowledged when the direct link was given up. */
  private int failedBytes;

  /** The hops that have returned an ack since the last tick. */
  private final NavigableSet<Integer> ackedHopNodeIds = new TreeSet<>();

  private volatile int nextHopNodeId;
  private volatile boolean hasSent;

  /** The hop of the latest message from the peer, or 0 if that has been acknowledged. */
  private volatile int incomingHopNodeId;

  private int suspicionTickCount = MIN_SUSPICION_TICK_COUNT;
  private int decayTickCount;

  /** The ticks without a direct ack since the direct link was first suspected, or 0. */
  private int outageTickCount;

  /** The ticks without an ack on a reverse route since the next hop was suspected, or 0. */
  private int oneWayTickCount;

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
    return silentTickCount >= suspicionTickCount;
  }

  /** Any thread can call it. */
  void recordSend(int byteCount) {
    if (!hasSent) {
      hasSent = true;
    }
    raiseSize(unackedBytes, byteCount);
  }

  /** Any thread can call it. */
  void recordReceipt(int hopNodeId, int byteCount) {
    raiseSize(maxReceivedBytes, byteCount);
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

  /** Returns the size that the next ack states. */
  int pollMaxReceivedBytes() {
    return maxReceivedBytes.getAndSet(0);
  }

  private static void raiseSize(AtomicInteger maxBytes, int byteCount) {
    int limitedCount = Math.min(byteCount, MAX_PROBE_BYTES);
    if (limitedCount > MAX_SMALL_BYTES && limitedCount > maxBytes.get()) {
      maxBytes.accumulateAndGet(limitedCount, Math::max);
    }
  }

  /** Returns the size that a hop has to prove, because a link can lose only large packets. */
  int getRequiredBytes(int hopNodeId) {
    return isRelayed() && hopNodeId == peerNodeId ? failedBytes : unackedBytes.get();
  }

  /** The ack has returned through the same hop. */
  void recordAck(int hopNodeId, int byteCount) {
    if (byteCount >= getRequiredBytes(hopNodeId)) {
      oneWayTickCount = 0;
    }
    addAck(hopNodeId, byteCount);
  }

  /** A connection that stalls in one direction is soon closed, so such a hop is the last choice. */
  void recordOneWayAck(int hopNodeId, int byteCount) {
    if (acceptsOneWayHops()) {
      addAck(hopNodeId, byteCount);
    }
  }

  private boolean acceptsOneWayHops() {
    return oneWayTickCount == ONE_WAY_TICK_COUNT;
  }

  private void addAck(int hopNodeId, int byteCount) {
    if (byteCount >= getRequiredBytes(hopNodeId)) {
      ackedHopNodeIds.add(hopNodeId);
      if (hopNodeId == nextHopNodeId) {
        unackedBytes.set(0);
      }
    }
  }

  /** Ends a tick, and returns whether a hop that lost messages has been replaced. */
  boolean updateNextHop() {
    boolean isUsed = hasSent;
    hasSent = false;
    idleTickCount = isUsed ? 0 : Math.min(idleTickCount + 1, IDLE_TICK_COUNT);
    boolean hasDirectAck = ackedHopNodeIds.contains(peerNodeId);
    directAckTickCount = hasDirectAck ? Math.min(directAckTickCount + 1, RECOVERY_TICK_COUNT) : 0;

    if (ackedHopNodeIds.isEmpty() && (isSuspected() || oneWayTickCount > 0)) {
      oneWayTickCount = Math.min(oneWayTickCount + 1, ONE_WAY_TICK_COUNT);
    }
    boolean isAcked = ackedHopNodeIds.contains(nextHopNodeId);
    boolean isReplaced = isSuspected() && !isAcked && !ackedHopNodeIds.isEmpty();
    if (isReplaced) {
      int lostBytes = unackedBytes.getAndSet(0);
      failedBytes = isRelayed() ? failedBytes : lostBytes;
      nextHopNodeId = hasDirectAck ? peerNodeId : ackedHopNodeIds.first();
    } else if (directAckTickCount == RECOVERY_TICK_COUNT || idleTickCount == IDLE_TICK_COUNT) {
      nextHopNodeId = peerNodeId;
    }
    ackedHopNodeIds.clear();
    updateSuspicionTimeout(hasDirectAck);

    if (isAcked || isReplaced || idleTickCount == IDLE_TICK_COUNT) {
      silentTickCount = 0;
    } else if (isUsed || silentTickCount > 0) {
      silentTickCount = Math.min(silentTickCount + 1, suspicionTickCount);
    }
    // The peer has given up the direct link, so replies to it need not time out first.
    int hopNodeId = incomingHopNodeId;
    if (!isRelayed() && hopNodeId != 0 && hopNodeId != peerNodeId && !acceptsOneWayHops()) {
      silentTickCount = suspicionTickCount;
    }
    return isReplaced;
  }

  private void updateSuspicionTimeout(boolean hasDirectAck) {
    if (hasDirectAck && outageTickCount > 0 && outageTickCount <= MAX_SUSPICION_TICK_COUNT) {
      suspicionTickCount = Math.min(2 * suspicionTickCount, MAX_SUSPICION_TICK_COUNT);
      decayTickCount = 0;
    } else if (++decayTickCount == DECAY_TICK_COUNT) {
      suspicionTickCount = Math.max(suspicionTickCount / 2, MIN_SUSPICION_TICK_COUNT);
      decayTickCount = 0;
    }
    if (hasDirectAck) {
      outageTickCount = 0;
    } else if (outageTickCount > 0 || isSuspected()) {
      outageTickCount = Math.min(outageTickCount + 1, MAX_SUSPICION_TICK_COUNT + 1);
    }
  }
}
