package io.nomadtree.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open connections of a node, including those in their TLS handshake. Past the limit it
 * closes the connection that has been idle for longest, which is the new one only if all others are
 * busy. A connection is busy while it has an admitted request, so clients without a token cannot
 * keep devices out. Thread-safe.
 */
final class ConnectionTable {
  private int maxConnectionCount;
  private final SequencedSet<Channel> idleConnections = new LinkedHashSet<>();

  /** A connection's next request can begin before the previous one has released its resources. */
  private final Map<Channel, Integer> requestCountsByBusyConnection = new HashMap<>();

  ConnectionTable(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Adds {@code channel}, and runs {@code registration}, which gives it its event loop. */
  void addConnection(Channel channel, Runnable registration) {
    Channel evicted = addAndEvict(channel);
    registration.run();
    var _ = channel.closeFuture().addListener(_ -> removeConnection(channel));
    if (evicted != null) {
      evictChannel(evicted);
    }
  }

  synchronized int countConnections() {
    return idleConnections.size() + requestCountsByBusyConnection.size();
  }

  synchronized List<Channel> listChannels() {
    return Stream.concat(idleConnections.stream(), requestCountsByBusyConnection.keySet().stream())
        .toList();
  }

  /** Changes the limit, and closes the idle connections that exceed it. */
  void setLimit(int limit) {
    List<Channel> evicted;
    synchronized (this) {
      maxConnectionCount = limit;
      evicted =
          idleConnections.stream()
              .filter(Channel::isRegistered)
              .limit(Math.max(0, countConnections() - limit))
              .toList();
      evicted.forEach(idleConnections::remove);
    }
    evicted.forEach(ConnectionTable::evictChannel);
  }

  synchronized void beginRequest(Channel channel) {
    if (idleConnections.remove(channel) || requestCountsByBusyConnection.containsKey(channel)) {
      requestCountsByBusyConnection.merge(channel, 1, Integer::sum);
    }
  }

  synchronized void endRequest(Channel channel) {
    if (requestCountsByBusyConnection.remove(channel, 1)) {
      idleConnections.addLast(channel);
    } else {
      requestCountsByBusyConnection.computeIfPresent(channel, (_, count) -> count - 1);
    }
  }

  private static void evictChannel(Channel channel) {
    channel.eventLoop().execute(() -> abortChannel(channel));
  }

  /**
   * A close first waits for the pending writes, which a stalled reader never takes. Closing at the
   * head of the Netty pipeline bypasses that wait.
   */
  static void abortChannel(Channel channel) {
    ChannelHandlerContext head = channel.pipeline().firstContext();
    var _ = head != null ? head.close() : channel.close();
  }

  private synchronized @Nullable Channel addAndEvict(Channel channel) {
    idleConnections.addLast(channel);
    return countConnections() > maxConnectionCount ? idleConnections.removeFirst() : null;
  }

  private synchronized void removeConnection(Channel channel) {
    idleConnections.remove(channel);
    requestCountsByBusyConnection.remove(channel);
  }
}
