package io.nomadtree.server.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The handler of a listening socket. It passes accepted connections to the event loops only as fast
 * as those run their TLS handshakes, so a flood of connections does not delay the replies on
 * established ones. It passes the newest first: under overload, the client of an old connection has
 * already timed out. It runs on the listening socket's event loop.
 */
final class AcceptQueue extends ChannelInboundHandlerAdapter {
  /** The connections that one iteration of an event loop can start. */
  private static final int WINDOW_PER_EVENT_LOOP = 16;

  /** An event loop returns its part of the window in steps of this size, which saves wake-ups. */
  private static final int WINDOW_STEP = WINDOW_PER_EVENT_LOOP / 2;

  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MIN_CAPACITY = 64;

  private record Accepted(Channel channel, long acceptNanos) {}

  private final ConnectionTable connections;
  private final int capacity;
  private final Deque<Accepted> queue = new ArrayDeque<>();
  private final Map<EventLoop, Integer> unreturnedCountsByLoop = new HashMap<>();
  private int remainingWindow;

  AcceptQueue(ConnectionTable connections, int maxConnectionCount, int eventLoopCount) {
    this.connections = connections;
    capacity = computeCapacity(maxConnectionCount);
    remainingWindow = WINDOW_PER_EVENT_LOOP * eventLoopCount;
  }

  static int computeCapacity(int maxConnectionCount) {
    return Math.max(MIN_CAPACITY, maxConnectionCount / 8);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    queue.addLast(new Accepted((Channel) message, System.nanoTime()));
    dispatchConnections(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    while (!queue.isEmpty()) {
      closeOldest();
    }
    context.fireChannelInactive();
  }

  private void dispatchConnections(ChannelHandlerContext context) {
    while (!queue.isEmpty()
        && (queue.size() > capacity
            || System.nanoTime() - queue.getFirst().acceptNanos > MAX_WAIT_NANOS)) {
      closeOldest();
    }
    while (remainingWindow > 0 && !queue.isEmpty()) {
      Channel channel = queue.removeLast().channel;
      // After a pause, the kernel's backlog is full of these.
      if (SocketTransport.isClosedByClient(channel)) {
        closeUnregistered(channel);
        continue;
      }
      connections.addConnection(channel, () -> context.fireChannelRead(channel));
      // During a shutdown, the next handler closes the channel instead of registering it.
      if (channel.isOpen()) {
        remainingWindow--;
        countStart(context, channel.eventLoop());
      }
    }
  }

  private void countStart(ChannelHandlerContext context, EventLoop loop) {
    if (unreturnedCountsByLoop.merge(loop, 1, Integer::sum) == WINDOW_STEP) {
      unreturnedCountsByLoop.put(loop, 0);
      // Unlike a plain task, a scheduled one runs only after the loop has polled its sockets.
      var _ = loop.schedule(() -> openWindow(context), 1, TimeUnit.MILLISECONDS);
    }
  }

  private void openWindow(ChannelHandlerContext context) {
    context
        .executor()
        .execute(
            () -> {
              remainingWindow += WINDOW_STEP;
              dispatchConnections(context);
            });
  }

  private void closeOldest() {
    closeUnregistered(queue.removeFirst().channel);
  }

  /** {@link Channel#close} needs an event loop, which the channel does not have yet. */
  private static void closeUnregistered(Channel channel) {
    channel.unsafe().closeForcibly();
  }
}
