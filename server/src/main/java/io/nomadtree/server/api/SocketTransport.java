package io.nomadtree.server.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** The event loops and the socket options of the HTTP server. It uses epoll on Linux. */
final class SocketTransport {
  private static final int ACCEPT_BACKLOG = 4_096;

  /** A usual sync's request takes one read. */
  private static final int READ_BYTES = 16 << 10;

  /**
   * By default the kernel buffers up to 4 MB for each connection, so a node computes many pages for
   * a stalled reader, and sees no progress of a slow one for a minute.
   */
  private static final long MAX_UNSENT_BYTES = 32 << 10;

  /** Without TCP_NOTSENT_LOWAT, this also bounds the bytes in flight, and so the throughput. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  private static final int TCP_ESTABLISHED = 1;

  private SocketTransport() {}

  /** Returns whether the client is known to have closed an accepted connection. */
  static boolean isClosedByClient(Channel channel) {
    try {
      return channel instanceof EpollSocketChannel socket
          && socket.tcpInfo().state() != TCP_ESTABLISHED;
    } catch (ChannelException _) {
      return true;
    }
  }

  static EventLoopGroup createEventLoops(int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("http"),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** One of the event loops also accepts, and empties the kernel's backlog each time. */
  static ServerBootstrap createBootstrap(EventLoopGroup eventLoops) {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPT_BACKLOG))
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(16));
    return Epoll.isAvailable()
        ? bootstrap
            .channelFactory(EpollServerSocketChannel::new)
            .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
        : bootstrap
            .channelFactory(NioServerSocketChannel::new)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
  }
}
