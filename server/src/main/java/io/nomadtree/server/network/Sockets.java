package io.nomadtree.server.network;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Connects to hosts that can have several addresses, as with dual-stack or round-robin DNS. */
public final class Sockets {
  private static final long ATTEMPT_INTERVAL_NANOS = 100_000_000;

  private Sockets() {}

  /**
   * Returns a blocking connection to the first of {@code addresses} that accepts one. The attempts
   * overlap, so an address that drops packets does not use up the caller's time.
   */
  public static SocketChannel connectToAny(List<InetAddress> addresses, int port, int timeoutMillis)
      throws IOException {
    if (addresses.size() == 1) {
      return connect(new InetSocketAddress(addresses.getFirst(), port), timeoutMillis);
    }
    CompletableFuture<SocketChannel> result = new CompletableFuture<>();
    AtomicInteger remainingCount = new AtomicInteger(addresses.size());
    for (int index = 0; index < addresses.size(); index++) {
      InetSocketAddress address = new InetSocketAddress(addresses.get(index), port);
      long delayNanos = index * ATTEMPT_INTERVAL_NANOS;
      Thread.startVirtualThread(
          () -> {
            LockSupport.parkNanos(delayNanos);
            try {
              if (!result.isDone()) {
                SocketChannel socket = connect(address, timeoutMillis);
                if (!result.complete(socket)) {
                  socket.close();
                }
              }
            } catch (IOException | RuntimeException e) {
              if (remainingCount.decrementAndGet() == 0) {
                result.completeExceptionally(e);
              }
            }
          });
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  private static SocketChannel connect(InetSocketAddress address, int timeoutMillis)
      throws IOException {
    SocketChannel socket = SocketChannel.open();
    try {
      socket.socket().connect(address, timeoutMillis);
      return socket;
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }
}
