package io.nomadtree.bench.failover;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A loopback TCP proxy that delays all bytes to and from one port. Thread-safe. */
final class DelayProxy implements Closeable {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Stands for the TCP window, so that a receiver that does not read exerts backpressure. */
  private static final int MAX_QUEUED_SEGMENT_COUNT = 1024;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private volatile long delayNanos;

  /** One without bytes ends the stream. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Segment(long dueNanos, byte[] bytes) {}

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  DelayProxy(int targetPort) throws IOException {
    startThread(
        () -> {
          while (true) {
            Socket connector = listener.accept();
            startThread(() -> forwardConnection(connector, targetPort));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void setRoundTrip(Duration roundTrip) {
    delayNanos = roundTrip.toNanos() / 2;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void forwardConnection(Socket connector, int targetPort)
      throws IOException, InterruptedException {
    try (connector;
        Socket acceptor = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      startThread(() -> forwardBytes(acceptor, connector));
      forwardBytes(connector, acceptor);
    }
  }

  private void forwardBytes(Socket source, Socket target) throws IOException, InterruptedException {
    BlockingQueue<Segment> segments = new LinkedBlockingQueue<>(MAX_QUEUED_SEGMENT_COUNT);
    Thread reader = startThread(() -> readSegments(source, segments));
    try (target) {
      target.setTcpNoDelay(true);
      for (Segment segment = segments.take(); segment.bytes.length > 0; segment = segments.take()) {
        Thread.sleep(Duration.ofNanos(segment.dueNanos - System.nanoTime()));
        target.getOutputStream().write(segment.bytes);
      }
    } finally {
      reader.interrupt();
    }
  }

  private void readSegments(Socket source, BlockingQueue<Segment> segments)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        segments.put(new Segment(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, length)));
      }
    } finally {
      segments.put(new Segment(0, new byte[0]));
    }
  }

  private static Thread startThread(SocketTask task) {
    return Thread.ofPlatform()
        .daemon()
        .name("delay-proxy")
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException _) {
                // A socket has closed.
              }
            });
  }
}
