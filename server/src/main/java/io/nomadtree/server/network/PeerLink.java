package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.Transport.Channel;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the connection for one class of messages to one peer, and connects when there is none.
 * Thread-safe.
 *
 * <p>Both nodes connect, and both then send on the connection that the node with the lower ID has
 * opened, so that replies carry the TCP acknowledgements. The other connection proves which process
 * has the peer's address. A stale copy of the peer on another machine can connect too, and must not
 * get the peer's messages.
 */
final class PeerLink implements Connection.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long RECONNECT_DELAY_NANOS = 50_000_000;

  private final int peerNodeId;
  private final Channel channel;
  private final ConnectionFactory factory;
  private final ChannelDispatcher dispatcher;
  private volatile @Nullable InetSocketAddress address;
  private volatile @Nullable Connection outgoing;
  private volatile @Nullable Connection incoming;
  private volatile long earliestConnectNanos = System.nanoTime();
  private volatile String lastLoggedFailure = "";

  PeerLink(
      int peerNodeId, Channel channel, ConnectionFactory factory, ChannelDispatcher dispatcher) {
    this.peerNodeId = peerNodeId;
    this.channel = channel;
    this.factory = factory;
    this.dispatcher = dispatcher;
  }

  void setAddress(InetSocketAddress address) {
    this.address = address;
  }

  /** Takes an authenticated connection that a peer with a lower ID has opened. */
  void setIncoming(Connection connection) {
    incoming = connection;
  }

  /** Returns null if the peer's address is unknown. */
  @Nullable Connection selectConnection() {
    Connection own = outgoing;
    if (own == null || own.isClosed()) {
      return connect();
    }
    Connection shared = incoming;
    boolean canShare =
        shared != null
            && !shared.isClosed()
            && own.getHandshake().isComplete()
            && own.getHandshake().getPeerProcessId() == shared.getHandshake().getPeerProcessId();
    return canShare ? shared : own;
  }

  private synchronized @Nullable Connection connect() {
    InetSocketAddress target = address;
    if (target != null && (outgoing == null || outgoing.isClosed())) {
      outgoing =
          factory.connect(
              peerNodeId, channel, target, earliestConnectNanos - System.nanoTime(), this);
    }
    return outgoing;
  }

  @Override
  public void onAuthenticated(Connection connection) {
    LOGGER.info("Connected to node {} on channel {}", peerNodeId, channel);
    lastLoggedFailure = "";
  }

  @Override
  public void onMessage(int senderNodeId, Channel messageChannel, ByteString message) {
    dispatcher.deliverMessage(senderNodeId, messageChannel, message);
  }

  @Override
  public void onClose(Connection connection, String reason) {
    earliestConnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
    if (!dispatcher.isClosed() && !reason.equals(lastLoggedFailure)) {
      lastLoggedFailure = reason;
      LOGGER.info("No connection to node {} on channel {}: {}", peerNodeId, channel, reason);
    }
    dispatcher.reportDisconnect(peerNodeId, channel);
  }
}
