package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.Transport;
import java.net.InetSocketAddress;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the outgoing connections to a peer. It connects when there is a message to send. When a
 * connection closes or an attempt fails, the queued messages are dropped and the disconnect handler
 * runs. Any thread can call {@link #send} and {@link #getQueuedBytes}; all else runs on one event
 * loop.
 */
final class PeerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long QUEUE_CAPACITY_BYTES = 64 << 20;
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /**
   * Also an unused connection ends before its peer has rebooted, so that no reply is lost in it.
   */
  private static final int IDLE_TIMEOUT_SECONDS = 14;

  private static final long RECONNECT_DELAY_MILLIS = 50;

  /** The two ends of a link. {@code address} is resolved anew for each attempt. */
  record Route(int nodeId, int peerNodeId, Transport.Channel channel, InetSocketAddress address) {}

  private volatile Route route;
  private final ClusterKey key;
  private final @Nullable SslContext tls;
  private final EventLoop eventLoop;
  private final Runnable disconnectHandler;
  private final SendQueue queue = new SendQueue(QUEUE_CAPACITY_BYTES);
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();

  /** Set from the end of the handshake until the connection closes. */
  private @Nullable Channel connection;

  /** False from the start of an attempt until the reconnect delay after its failure. */
  private boolean canConnect = true;

  /** Runs from a write until the next keep-alive byte. */
  private @Nullable Future<?> silenceTimer;

  private String lastLoggedFailure = "";

  PeerLink(
      Route route,
      ClusterKey key,
      @Nullable SslContext tls,
      EventLoop eventLoop,
      Runnable disconnectHandler) {
    this.route = route;
    this.key = key;
    this.tls = tls;
    this.eventLoop = eventLoop;
    this.disconnectHandler = disconnectHandler;
  }

  void setAddress(InetSocketAddress address) {
    route = new Route(route.nodeId, route.peerNodeId, route.channel, address);
  }

  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  /** Queues {@code message}, or drops it if the queue is full. */
  void send(Transport.Channel channel, ByteString message) {
    if (queue.offer(channel, message) && !isFlushScheduled.getAndSet(true)) {
      runOnEventLoop(
          () -> {
            isFlushScheduled.set(false);
            flushQueue();
          });
    }
  }

  /** Packs all queued messages into as few writes as possible, until the socket is full. */
  private void flushQueue() {
    if (canConnect && !queue.isEmpty()) {
      canConnect = false;
      Thread.startVirtualThread(this::resolveAndConnect);
    }
    while (connection != null && connection.isWritable() && !queue.isEmpty()) {
      int length = (int) Math.min(queue.getPendingBytes() + Long.BYTES, MAX_WRITE_BYTES);
      ByteBuf buffer = connection.alloc().directBuffer(length, length);
      queue.drainTo(buffer);
      Connections.writeAndFlush(connection, buffer);
      startSilenceTimer(connection);
    }
  }

  /** Closes {@code channel} unless the peer sends a keep-alive byte in time. */
  private void startSilenceTimer(Channel channel) {
    if (silenceTimer == null) {
      silenceTimer =
          eventLoop.schedule(
              () -> channel.pipeline().fireExceptionCaught(ReadTimeoutException.INSTANCE),
              NettyTransport.SILENCE_TIMEOUT_SECONDS,
              TimeUnit.SECONDS);
    }
  }

  private void cancelSilenceTimer() {
    if (silenceTimer != null) {
      silenceTimer.cancel(false);
      silenceTimer = null;
    }
  }

  /** Runs off the event loop, because the DNS query blocks. */
  private void resolveAndConnect() {
    InetSocketAddress resolvedAddress =
        new InetSocketAddress(route.address.getHostString(), route.address.getPort());
    runOnEventLoop(() -> connect(resolvedAddress));
  }

  private void connect(InetSocketAddress address) {
    if (address.isUnresolved()) {
      handleClose("the host name does not resolve");
      return;
    }
    ConnectionMonitor monitor = new ConnectionMonitor();
    ChannelFuture attempt =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(MAX_WRITE_BYTES, 2 * MAX_WRITE_BYTES))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel, monitor);
                  }
                })
            .connect(address);
    var _ =
        attempt.addListener(
            _ -> {
              if (!attempt.isSuccess()) {
                handleClose(Failures.describe(attempt.cause()));
              }
            });
  }

  private void addHandlers(Channel channel, ConnectionMonitor monitor) {
    if (tls != null) {
      channel
          .pipeline()
          .addLast(
              tls.newHandler(
                  channel.alloc(), route.address.getHostString(), route.address.getPort()));
    }
    Hello hello = new Hello(route.nodeId, route.peerNodeId, route.channel, UUID.randomUUID());
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(NettyTransport.SILENCE_TIMEOUT_SECONDS),
            new ConnectorHandshake(key, hello, () -> handleAuthenticated(channel)),
            monitor);
  }

  private void handleAuthenticated(Channel channel) {
    LOGGER.info("Connected to node {} on channel {}", route.peerNodeId, route.channel);
    channel
        .pipeline()
        .replace(ReadTimeoutHandler.class, null, new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS));
    lastLoggedFailure = "";
    connection = channel;
    flushQueue();
  }

  private void handleClose(String reason) {
    connection = null;
    cancelSilenceTimer();
    queue.clear();
    if (eventLoop.isShuttingDown()) {
      return;
    }
    if (!reason.equals(lastLoggedFailure)) {
      lastLoggedFailure = reason;
      LOGGER.info(
          "No connection to node {} on channel {}: {}", route.peerNodeId, route.channel, reason);
    }
    disconnectHandler.run();
    var _ =
        eventLoop.schedule(
            () -> {
              canConnect = true;
              flushQueue();
            },
            RECONNECT_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private void runOnEventLoop(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a message to node {}: the transport is closed", route.peerNodeId);
    }
  }

  /** The last handler of the pipeline. */
  private final class ConnectionMonitor extends SimpleChannelInboundHandler<ByteBuf> {
    private String closeReason = "closed by the peer";

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf keepAliveBytes) {
      cancelSilenceTimer();
      // A full socket takes no write that would start the timer.
      if (!context.channel().isWritable()) {
        startSilenceTimer(context.channel());
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      flushQueue();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      closeReason = Failures.describe(failure);
      Connections.close(context.channel());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handleClose(closeReason);
    }
  }
}
