package io.nomadtree.server.network;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.runtime.Transport.Receiver;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the messages of an authenticated connection, with one copy from the socket buffer into the
 * message. In the other direction it writes keep-alive bytes, by which the {@link PeerLink} detects
 * a silent failure: soon after it has read something, and otherwise rarely, because the idle
 * connections of a cluster grow with the square of its nodes. It runs on the connection's event
 * loop.
 */
final class MessageReader extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageReader.class);
  private static final long KEEP_ALIVE_INTERVAL_MILLIS = 2_000;

  private static final int MAX_IDLE_INTERVAL_COUNT = 5;

  private final int peerNodeId;
  private final Function<Channel, Receiver> receivers;
  private final Runnable disconnectHandler;
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private @Nullable ByteBuffer message;

  /** The intervals until the next keep-alive byte. */
  private int remainingIntervalCount;

  MessageReader(int peerNodeId, Function<Channel, Receiver> receivers, Runnable disconnectHandler) {
    this.peerNodeId = peerNodeId;
    this.receivers = receivers;
    this.disconnectHandler = disconnectHandler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Future<?> keepAliveTimer =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> sendKeepAliveIfDue(context),
                KEEP_ALIVE_INTERVAL_MILLIS,
                KEEP_ALIVE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> keepAliveTimer.cancel(false));
  }

  private void sendKeepAliveIfDue(ChannelHandlerContext context) {
    if (--remainingIntervalCount <= 0) {
      remainingIntervalCount = MAX_IDLE_INTERVAL_COUNT;
      Connections.writeAndFlush(context.channel(), Unpooled.buffer(1).writeZero(1));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    remainingIntervalCount = 0;
    while (input.isReadable()) {
      if (message == null) {
        if (!fillBuffer(header, input)) {
          return;
        }
        message = ByteBuffer.allocate(decodeHeader().length());
      }
      if (fillBuffer(message, input)) {
        ByteBuffer bytes = message.flip();
        Receiver receiver = receivers.apply(decodeHeader().channel());
        header.clear();
        message = null;
        receiver.onMessage(peerNodeId, UnsafeByteOperations.unsafeWrap(bytes));
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    disconnectHandler.run();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOGGER.info("Closing a connection from node {}: {}", peerNodeId, Failures.describe(failure));
    Connections.close(context.channel());
  }

  private MessageHeader decodeHeader() {
    return MessageHeader.decode(header.getInt(0));
  }

  /** Returns whether {@code target} is full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
    int length = Math.min(target.remaining(), input.readableBytes());
    input.readBytes(target.array(), target.arrayOffset() + target.position(), length);
    return !target.position(target.position() + length).hasRemaining();
  }
}
