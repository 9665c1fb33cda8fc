package io.nomadtree.server.replication;

import io.nomadtree.server.runtime.Environment;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;

/**
 * Suspects a watched node once it has been silent for {@link #TIMEOUT_MILLIS}. Any Raft message
 * counts, and a silent node is pinged. The thread that reads its sockets answers, so neither a busy
 * shard nor a slow disk makes a node look failed. A suspicion is only a hint, and no promise
 * depends on it. Thread-safe, except that one scheduler calls {@link #tick}.
 */
final class FailureDetector {
  static final long TIMEOUT_MILLIS = 400;

  /** Above the period of the heartbeats, so that a node that sends them gets no ping. */
  private static final long PING_DELAY_MILLIS = 150;

  /** Another member's suspicion is shared after this silence, if a ping is overdue too. */
  private static final long CONFIRMATION_MILLIS = 300;

  private static final long WATCH_MILLIS = 200;

  /** A suspected node stays watched for this long, so that later questions need not wait. */
  private static final long SUSPECT_WATCH_MILLIS = 30_000;

  /** The rest of a longer tick is a stall of this process, and does not count as silence. */
  private static final long MAX_TICK_MILLIS = 150;

  /** A stall extends the timeout by twice its length, because the peers can be as starved. */
  private static final long MAX_EXTENSION_MILLIS =
      RaftTimers.HEARTBEAT_TIMEOUT_MILLIS - TIMEOUT_MILLIS;

  /**
   * A longer wait for other processes means an overloaded host, where a collection can take
   * seconds.
   */
  private static final long MAX_HEALTHY_WAKE_UP_MICROS = 400;

  private static final long EXTENSION_MILLIS_PER_WAKE_UP_MILLI = 500;

  /** An overload that needs the whole extension comes in bursts, so it counts for this long. */
  private static final long SEVERE_OVERLOAD_MILLIS = 60_000;

  /** For each tick. The extension halves in about 3.5 s. */
  private static final double EXTENSION_DECAY = 0.98;

  private static final class Peer {
    /** The start of the silence, moved forward by the stalls of this process. */
    volatile long silentSinceMillis;

    volatile long lastInterestMillis;
    volatile boolean isPinged;
    volatile boolean isPingOverdue;
    volatile boolean isSuspected;
  }

  private final Environment environment;
  private final IntConsumer pingSender;
  private final Map<Integer, Peer> peersByNodeId = new ConcurrentSkipListMap<>();
  private long lastTickMillis;
  private long severeOverloadEndMillis = Long.MIN_VALUE;
  private double extensionMillis;

  /** The part of the extension that is due to waits for a core. */
  private volatile double overloadMillis;

  FailureDetector(Environment environment, IntConsumer pingSender) {
    this.environment = environment;
    this.pingSender = pingSender;
    lastTickMillis = environment.getMonotonicMillis();
  }

  void recordMessage(int senderNodeId) {
    Peer peer = peersByNodeId.get(senderNodeId);
    if (peer != null) {
      peer.silentSinceMillis = environment.getMonotonicMillis();
      peer.isPinged = false;
      peer.isPingOverdue = false;
      peer.isSuspected = false;
    }
  }

  /** Returns whether the node is suspected. It is watched as long as the calls go on. */
  boolean watchNode(int nodeId) {
    long nowMillis = environment.getMonotonicMillis();
    Peer peer = peersByNodeId.get(nodeId);
    if (peer == null) {
      peer = new Peer();
      peer.silentSinceMillis = nowMillis;
      peer.lastInterestMillis = nowMillis;
      peersByNodeId.putIfAbsent(nodeId, peer);
    }
    peer.lastInterestMillis = nowMillis;
    return peer.isSuspected;
  }

  /** Returns whether a watched node has been silent for long enough to share a suspicion. */
  boolean confirmsSuspicion(int nodeId) {
    Peer peer = peersByNodeId.get(nodeId);
    return peer != null
        && peer.isPingOverdue
        && environment.getMonotonicMillis() - peer.silentSinceMillis
            >= CONFIRMATION_MILLIS + overloadMillis;
  }

  /** Call it once in each heartbeat period. */
  void tick() {
    long nowMillis = environment.getMonotonicMillis();
    long stallMillis = Math.max(0, nowMillis - lastTickMillis - MAX_TICK_MILLIS);
    lastTickMillis = nowMillis;
    long excessMicros = environment.measureStarvationMicros() - MAX_HEALTHY_WAKE_UP_MICROS;
    long neededMillis = excessMicros * EXTENSION_MILLIS_PER_WAKE_UP_MILLI / 1000;
    if (neededMillis >= MAX_EXTENSION_MILLIS) {
      severeOverloadEndMillis = nowMillis + SEVERE_OVERLOAD_MILLIS;
    }
    overloadMillis =
        updateExtension(
            overloadMillis,
            nowMillis < severeOverloadEndMillis ? MAX_EXTENSION_MILLIS : neededMillis);
    extensionMillis = Math.max(overloadMillis, updateExtension(extensionMillis, 2 * stallMillis));
    peersByNodeId
        .values()
        .removeIf(
            peer ->
                nowMillis - stallMillis - peer.lastInterestMillis
                    > (peer.isSuspected ? SUSPECT_WATCH_MILLIS : WATCH_MILLIS));
    peersByNodeId.forEach(
        (nodeId, peer) -> {
          if (stallMillis > 0) {
            peer.silentSinceMillis = Math.min(nowMillis, peer.silentSinceMillis + stallMillis);
          }
          long silentMillis = nowMillis - peer.silentSinceMillis;
          peer.isPingOverdue = peer.isPinged;
          peer.isPinged = silentMillis >= PING_DELAY_MILLIS;
          if (peer.isPinged) {
            pingSender.accept(nodeId);
          }
          // A message that races with this assignment is corrected by the next tick.
          peer.isSuspected =
              silentMillis >= TIMEOUT_MILLIS + (peer.isSuspected ? 0 : extensionMillis);
        });
  }

  private static double updateExtension(double previousMillis, long neededMillis) {
    return Math.max(
        EXTENSION_DECAY * previousMillis, (double) Math.min(neededMillis, MAX_EXTENSION_MILLIS));
  }
}
