package io.nomadtree.server.network;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.SocketPoller;
import io.nomadtree.server.runtime.Transport.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and accepts the connections of one node, and closes them at the end. Thread-safe. */
final class ConnectionFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionFactory.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final long ACCEPT_RETRY_NANOS = 100_000_000;
  private static final int ACCEPT_BACKLOG = 1024;

  private final int nodeId;
  private final ClusterKey key;
  private volatile @Nullable SslContext acceptorTls;
  private volatile @Nullable SslContext connectorTls;
  private final SocketPoller poller;
  private final PeerBacklog backlog;
  private final long processId = RANDOM.nextLong();
  private final SocketBuffers buffers = new SocketBuffers();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private volatile @Nullable ServerSocketChannel serverSocket;
  private volatile @Nullable Thread acceptorThread;
  private volatile boolean isClosed;

  ConnectionFactory(
      int nodeId, ClusterKey key, @Nullable TlsFiles tls, SocketPoller poller, PeerBacklog backlog)
      throws IOException {
    this.nodeId = nodeId;
    this.key = key;
    this.poller = poller;
    this.backlog = backlog;
    if (tls != null) {
      loadTlsFiles(tls);
    }
  }

  void loadTlsFiles(TlsFiles tls) throws IOException {
    SslContext acceptor = tls.createAcceptorContext();
    connectorTls = tls.createConnectorContext();
    acceptorTls = acceptor;
  }

  /** Returns the connections that were open at the last call, or have been created since. */
  Set<Connection> listConnections() {
    connections.removeIf(Connection::isClosed);
    return connections;
  }

  /**
   * Returns a connection that can queue messages at once, and connects after {@code delayNanos}.
   */
  Connection connect(
      int peerNodeId,
      Channel channel,
      InetSocketAddress address,
      long delayNanos,
      Connection.Listener listener) {
    Hello hello = new Hello(nodeId, peerNodeId, channel, createNonce());
    Connection connection = createConnection(new Handshake(key, hello), listener);
    Thread.startVirtualThread(
        () -> {
          LockSupport.parkNanos(delayNanos);
          try {
            SocketChannel socket = openSocket(address);
            connection.start(socket, createConnectorCodec(address));
          } catch (IOException | RuntimeException e) {
            connection.close(Failures.describe(e));
          }
        });
    return connection;
  }

  void listen(InetSocketAddress address, Connection.Listener listener) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open();
    try {
      server.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, ACCEPT_BACKLOG);
    } catch (IOException e) {
      server.close();
      throw new ListenException(address, e);
    }
    serverSocket = server;
    acceptorThread =
        Thread.ofPlatform()
            .daemon()
            .name("peer-acceptor")
            .start(() -> acceptConnections(server, listener));
  }

  /** Returns once the port is free. */
  void close() {
    isClosed = true;
    try {
      if (serverSocket != null && acceptorThread != null) {
        serverSocket.close();
        acceptorThread.join();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot close the peer port: {}", Failures.describe(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    connections.forEach(connection -> connection.close("the transport is closed"));
  }

  private void acceptConnections(ServerSocketChannel server, Connection.Listener listener) {
    while (server.isOpen()) {
      try {
        SocketChannel socket = server.accept();
        createConnection(new Handshake(key, nodeId, createNonce()), listener)
            .start(
                socket,
                acceptorTls == null
                    ? null
                    : new TlsCodec(acceptorTls.newEngine(ByteBufAllocator.DEFAULT)));
      } catch (IOException | RuntimeException e) {
        if (server.isOpen()) {
          LOGGER.warn("Cannot accept a peer's connection: {}", Failures.describe(e));
          LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
        }
      }
    }
  }

  private Connection createConnection(Handshake handshake, Connection.Listener listener) {
    Connection connection = new Connection(handshake, listener, poller, buffers, backlog);
    connections.add(connection);
    if (isClosed) {
      connection.close("the transport is closed");
    }
    return connection;
  }

  private UUID createNonce() {
    return new UUID(processId, RANDOM.nextLong());
  }

  private @Nullable TlsCodec createConnectorCodec(InetSocketAddress address) throws IOException {
    return connectorTls == null
        ? null
        : new TlsCodec(
            connectorTls.newEngine(
                ByteBufAllocator.DEFAULT, address.getHostString(), address.getPort()));
  }

  /** Resolves the host name anew, and blocks. */
  private static SocketChannel openSocket(InetSocketAddress address) throws IOException {
    try {
      List<InetAddress> addresses = List.of(InetAddress.getAllByName(address.getHostString()));
      return Sockets.connectToAny(addresses, address.getPort(), CONNECT_TIMEOUT_MILLIS);
    } catch (UnknownHostException e) {
      throw new IOException("the host name does not resolve", e);
    }
  }
}
