package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.channel.Channel;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.SystemEnvironment;
import io.nomadtree.server.runtime.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Transport}: one {@link PeerLink} for each peer and channel. Both ends of a
 * connection prove that they have the cluster key, inside mutual TLS if that is configured. A
 * message to this node itself takes the same path. A connection that is silent for 5 to 6 s after a
 * write counts as closed.
 *
 * <p>Small requests and replies share the link of {@code RAFT} unless it has a backlog, and a
 * worker writes after its task. So one write call carries all that a task has for a peer.
 */
@SuppressWarnings("EnumOrdinal")
public final class TcpTransport implements Transport, AutoCloseable {
  /** It leaves room for the envelopes of calls and relays. */
  public static final int MAX_MESSAGE_BYTES = MAX_PAYLOAD_BYTES + (1 << 20);

  private static final Logger LOGGER = LoggerFactory.getLogger(TcpTransport.class);

  /** A larger message, or one behind a larger backlog, takes its own channel's link. */
  private static final int MAX_SHARED_MESSAGE_BYTES = 32 << 10;

  private static final int MAX_SHARED_BACKLOG_BYTES = 256 << 10;
  private static final long MAX_DEFERRAL_MILLIS = 100;

  private final int nodeId;
  private final SystemEnvironment environment;
  private final Scheduler scheduler;
  private final ConnectionFactory factory;
  private final ChannelDispatcher dispatcher;
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final AtomicLongArray messageCounts = new AtomicLongArray(Channel.values().length);

  /** Each list is indexed by the ordinal of a channel. */
  private final Map<Integer, List<PeerLink>> linksByNodeId = new ConcurrentHashMap<>();

  /**
   * Creates a transport that can send. It accepts connections after {@link #listen}.
   *
   * @param addressesByNodeId the peer addresses that are known at the start
   */
  public TcpTransport(
      int nodeId,
      Map<Integer, InetSocketAddress> addressesByNodeId,
      ClusterKey key,
      @Nullable TlsFiles tls,
      SystemEnvironment environment,
      NodeMemory memory)
      throws IOException {
    this.nodeId = nodeId;
    this.environment = environment;
    scheduler = environment.createScheduler("transport");
    factory =
        new ConnectionFactory(
            nodeId, key, tls, environment.getSocketPoller(), new PeerBacklog(memory));
    dispatcher = new ChannelDispatcher(scheduler);
    addressesByNodeId.forEach(this::setPeerAddress);
    scheduler.execute(this::tick);
  }

  /** Has new connections use the current content of {@code tls}. Invalid files change nothing. */
  public void loadTlsFiles(TlsFiles tls) throws IOException {
    factory.loadTlsFiles(tls);
  }

  /** Adds a peer, or changes the address of its next connections. */
  public void setPeerAddress(int peerNodeId, InetSocketAddress address) {
    getLinks(peerNodeId).forEach(link -> link.setAddress(address));
  }

  public void listen(InetSocketAddress address) throws IOException {
    factory.listen(address, new AcceptorListener());
  }

  @Override
  public void send(int targetNodeId, Channel channel, ByteString message) {
    flushAfterTask(enqueue(targetNodeId, new SendQueue.Message(channel, message)));
  }

  @Override
  public void send(int targetNodeId, Channel channel, MessageLite message) {
    flushAfterTask(enqueue(targetNodeId, new SendQueue.Message(channel, message)));
  }

  @Override
  public void sendWithNext(int targetNodeId, Channel channel, ByteString message) {
    if (enqueue(targetNodeId, new SendQueue.Message(channel, message)) != null
        && !isFlushScheduled.getAndSet(true)) {
      scheduler.schedule(this::flushConnections, MAX_DEFERRAL_MILLIS);
    }
  }

  @Override
  public void setReceiver(Channel channel, Receiver receiver) {
    dispatcher.setReceiver(channel, receiver);
  }

  /** Closes all connections. Later messages are dropped. */
  @Override
  public void close() {
    dispatcher.close();
    flushConnections();
    factory.close();
  }

  private List<PeerLink> getLinks(int peerNodeId) {
    return linksByNodeId.computeIfAbsent(
        peerNodeId,
        _ ->
            Arrays.stream(Channel.values())
                .map(channel -> new PeerLink(peerNodeId, channel, factory, dispatcher))
                .toList());
  }

  /** Returns the messages that this node has sent, or dropped for lack of a connection. */
  public long getMessageCount(Channel channel) {
    return messageCounts.get(channel.ordinal());
  }

  /** Returns the connection that has queued {@code message}, or null if it was dropped. */
  private @Nullable Connection enqueue(int targetNodeId, SendQueue.Message message) {
    List<PeerLink> links = linksByNodeId.get(targetNodeId);
    if (links == null || dispatcher.isClosed()) {
      return null;
    }
    // The size of a protobuf message overflows at 2 GiB.
    if (message.size() < 0 || message.size() > MAX_MESSAGE_BYTES) {
      LOGGER.error(
          "Dropped a message of {} bytes on channel {}; the limit is {}",
          message.size(),
          message.channel(),
          MAX_MESSAGE_BYTES);
      return null;
    }
    messageCounts.incrementAndGet(message.channel().ordinal());
    Connection connection =
        ChannelDispatcher.SHARING_CHANNELS.contains(message.channel())
                && message.size() <= MAX_SHARED_MESSAGE_BYTES
            ? links.get(Channel.RAFT.ordinal()).selectConnection()
            : null;
    if (connection == null || connection.getQueue().getQueuedBytes() > MAX_SHARED_BACKLOG_BYTES) {
      connection = links.get(message.channel().ordinal()).selectConnection();
    }
    return connection != null && connection.getQueue().offer(message) ? connection : null;
  }

  private void flushAfterTask(@Nullable Connection connection) {
    if (connection != null) {
      environment.runAfterTask(connection.getFlushAction());
    }
  }

  private void flushConnections() {
    isFlushScheduled.set(false);
    for (Connection connection : factory.listConnections()) {
      if (connection.getQueue().getQueuedBytes() > 0) {
        connection.flush();
      }
    }
  }

  private void tick() {
    if (!dispatcher.isClosed()) {
      scheduler.schedule(this::tick, SilenceDetector.TICK_MILLIS);
      factory.listConnections().forEach(Connection::tick);
    }
  }

  private final class AcceptorListener implements Connection.Listener {
    @Override
    public void onAuthenticated(Connection connection) {
      Hello hello = connection.getHandshake().getHello();
      if (hello.connectorNodeId() < nodeId) {
        getLinks(hello.connectorNodeId()).get(hello.channel().ordinal()).setIncoming(connection);
      }
    }

    @Override
    public void onMessage(int senderNodeId, Channel channel, ByteString message) {
      dispatcher.deliverMessage(senderNodeId, channel, message);
    }

    @Override
    public void onClose(Connection connection, String reason) {
      // The connector logs the cause, once. Here it would repeat with each attempt.
      LOGGER.debug("Closed an accepted connection: {}", reason);
      if (connection.getHandshake().isComplete()) {
        Hello hello = connection.getHandshake().getHello();
        dispatcher.reportDisconnect(hello.connectorNodeId(), hello.channel());
      }
    }
  }
}
