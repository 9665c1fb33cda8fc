package io.nomadtree.server.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.function.Supplier;

/**
 * Configures what the options of Vert.x do not reach: the handler of the listening socket, and the
 * unsent bytes that the kernel buffers. By default those grow to 4 MB for each connection, so a
 * node computes many pages for a stalled reader, and sees no progress of a slow one for a minute.
 */
final class SocketTransport {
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

  /** Uses epoll on Linux. */
  static Transport createTransport(Supplier<ChannelHandler> acceptHandlerFactory) {
    if (Epoll.isAvailable()) {
      return new TransportInternal(
          "epoll",
          true,
          null,
          new EpollTransport() {
            @Override
            public void configure(TcpConfig config, boolean isDomain, ServerBootstrap bootstrap) {
              super.configure(config, isDomain, bootstrap);
              bootstrap
                  .handler(acceptHandlerFactory.get())
                  .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
            }
          });
    }
    return new TransportInternal(
        "nio",
        true,
        null,
        new NioTransport() {
          @Override
          public void configure(TcpConfig config, boolean isDomain, ServerBootstrap bootstrap) {
            super.configure(config, isDomain, bootstrap);
            bootstrap
                .handler(acceptHandlerFactory.get())
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
          }
        });
  }
}
