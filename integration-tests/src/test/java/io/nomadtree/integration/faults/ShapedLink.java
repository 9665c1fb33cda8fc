package io.nomadtree.integration.faults;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/** A TCP proxy in front of one node, which limits the rate of each connection. */
final class ShapedLink implements AutoCloseable {
  private static final int SEGMENT_BYTES = 1400;
  private static final int RECEIVE_BUFFER_BYTES = 64 << 10;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final URI nodeUrl;

  /** In kbit/s, where 0 is unlimited. */
  volatile int uploadRate;

  volatile int downloadRate;

  ShapedLink(String nodeUrl) throws IOException {
    this.nodeUrl = URI.create(nodeUrl);
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return nodeUrl.getScheme() + "://127.0.0.1:" + listener.getLocalPort();
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket device = listener.accept();
        connectionCount.incrementAndGet();
        Socket node = new Socket();
        node.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
        node.connect(new InetSocketAddress(nodeUrl.getHost(), nodeUrl.getPort()));
        Thread.startVirtualThread(() -> copyBytes(device, node, () -> uploadRate));
        Thread.startVirtualThread(() -> copyBytes(node, device, () -> downloadRate));
      }
    } catch (IOException _) {
      // The link was closed.
    }
  }

  private static void copyBytes(Socket source, Socket target, IntSupplier rateSupplier) {
    try (source;
        target) {
      byte[] segment = new byte[SEGMENT_BYTES];
      for (int length; (length = source.getInputStream().read(segment)) > 0; ) {
        int rate = rateSupplier.getAsInt();
        if (rate > 0) {
          Thread.sleep(Duration.ofNanos(length * 8_000_000L / rate));
        }
        target.getOutputStream().write(segment, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // One side has closed its connection.
    }
  }
}
