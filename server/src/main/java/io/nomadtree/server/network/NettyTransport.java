package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.runtime.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Transport}: one TCP connection for each peer, channel and direction. Both
 * ends prove that they have the cluster key, inside mutual TLS if that is configured. A message to
 * this node itself takes the same path. A connection that is silent for 5 s after a write counts as
 * closed.
 *
 * <p>Small requests and replies share the connection of {@code RAFT} unless it has a backlog, so
 * that one write call carries all that a node has for a peer.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  static final int SILENCE_TIMEOUT_SECONDS = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private static final Set<Channel> RAFT_CONNECTION_CHANNELS =
      EnumSet.of(Channel.RAFT, Channel.COMMIT, Channel.BULK, Channel.CLOCK, Channel.RELAY);

  /** A larger message, or one behind a larger backlog, takes its own channel's connection. */
  private static final int MAX_SHARED_MESSAGE_BYTES = 32 << 10;

  private static final int MAX_SHARED_BACKLOG_BYTES = 256 << 10;

  private final int nodeId;
  private final ClusterKey key;
  private final @Nullable SslContext acceptorTls;
  private final EventLoopGroup eventLoops;
  private final Map<Channel, Dispatcher> dispatchers = new EnumMap<>(Channel.class);
  private final @Nullable SslContext connectorTls;
  private final Map<Integer, Map<Channel, PeerLink>> linksByNodeId = new ConcurrentHashMap<>();

  /**
   * Creates a transport that can send. It receives after {@link #listen}.
   *
   * @param addressesByNodeId the peer addresses that are known at the start
   */
  public NettyTransport(
      int nodeId,
      Map<Integer, InetSocketAddress> addressesByNodeId,
      ClusterKey key,
      @Nullable TlsFiles tls)
      throws IOException {
    this.nodeId = nodeId;
    this.key = key;
    acceptorTls = tls == null ? null : tls.createAcceptorContext();
    connectorTls = tls == null ? null : tls.createConnectorContext();
    // With few event loops, one wake-up serves several connections.
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4),
            new DefaultThreadFactory("peer", true),
            NioIoHandler.newFactory());
    for (Channel channel : Channel.values()) {
      dispatchers.put(channel, new Dispatcher());
    }
    addressesByNodeId.forEach(this::setPeerAddress);
  }

  /** Adds a peer, or changes the address of its next connections. */
  public void setPeerAddress(int peerNodeId, InetSocketAddress address) {
    linksByNodeId
        .computeIfAbsent(peerNodeId, _ -> createLinks(peerNodeId, address))
        .values()
        .forEach(link -> link.setAddress(address));
  }

  private Map<Channel, PeerLink> createLinks(int peerNodeId, InetSocketAddress address) {
    Map<Channel, PeerLink> links = new EnumMap<>(Channel.class);
    for (Channel channel : Channel.values()) {
      links.put(
          channel,
          new PeerLink(
              new PeerLink.Route(nodeId, peerNodeId, channel, address),
              key,
              connectorTls,
              eventLoops.next(),
              () -> reportDisconnect(peerNodeId, channel)));
    }
    return links;
  }

  public void listen(InetSocketAddress address) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel connection) {
                    addAcceptorHandlers(connection);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ListenException(address, binding.cause());
    }
  }

  @Override
  public void send(int targetNodeId, Channel channel, ByteString message) {
    Map<Channel, PeerLink> links = linksByNodeId.get(targetNodeId);
    if (links == null) {
      return;
    }
    if (message.size() > MAX_MESSAGE_BYTES) {
      LOGGER.error(
          "Dropped a message of {} bytes on channel {}; the limit is {}",
          message.size(),
          channel,
          MAX_MESSAGE_BYTES);
      return;
    }
    PeerLink raftLink = Objects.requireNonNull(links.get(Channel.RAFT));
    boolean isShared =
        RAFT_CONNECTION_CHANNELS.contains(channel)
            && message.size() <= MAX_SHARED_MESSAGE_BYTES
            && raftLink.getQueuedBytes() <= MAX_SHARED_BACKLOG_BYTES;
    (isShared ? raftLink : Objects.requireNonNull(links.get(channel))).send(channel, message);
  }

  @Override
  public void setReceiver(Channel channel, Receiver receiver) {
    getDispatcher(channel).receiver = receiver;
  }

  /** Closes all connections. Later messages are dropped. */
  @Override
  public void close() {
    dispatchers.values().forEach(dispatcher -> dispatcher.receiver = null);
    var _ =
        eventLoops
            .shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .awaitUninterruptibly();
  }

  private void addAcceptorHandlers(SocketChannel connection) {
    if (acceptorTls != null) {
      connection.pipeline().addLast(acceptorTls.newHandler(connection.alloc()));
    }
    connection
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(SILENCE_TIMEOUT_SECONDS),
            new AcceptorHandshake(
                key,
                nodeId,
                hello ->
                    new MessageReader(
                        hello.connectorNodeId(),
                        this::getDispatcher,
                        () -> reportDisconnect(hello.connectorNodeId(), hello.channel()))));
  }

  /** Informs every channel whose messages the connection of {@code owner} can have lost. */
  private void reportDisconnect(int peerNodeId, Channel owner) {
    for (Channel channel : owner == Channel.RAFT ? RAFT_CONNECTION_CHANNELS : Set.of(owner)) {
      getDispatcher(channel).onDisconnect(peerNodeId);
    }
  }

  private Dispatcher getDispatcher(Channel channel) {
    return Objects.requireNonNull(dispatchers.get(channel));
  }

  /** Forwards to the current receiver of a channel, and keeps its exceptions out of the stream. */
  private static final class Dispatcher implements Receiver {
    volatile @Nullable Receiver receiver;

    @Override
    public void onMessage(int senderNodeId, ByteString message) {
      Receiver current = receiver;
      try {
        if (current != null) {
          current.onMessage(senderNodeId, message);
        }
      } catch (RuntimeException e) {
        LOGGER.error("Dropped a message from node {}", senderNodeId, e);
      }
    }

    @Override
    public void onDisconnect(int peerNodeId) {
      Receiver current = receiver;
      try {
        if (current != null) {
          current.onDisconnect(peerNodeId);
        }
      } catch (RuntimeException e) {
        LOGGER.error("Dropped the disconnect hint for node {}", peerNodeId, e);
      }
    }
  }
}
