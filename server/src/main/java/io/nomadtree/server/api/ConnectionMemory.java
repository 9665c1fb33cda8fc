package io.nomadtree.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpRequest;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap of a node's HTTP connections, from which it derives their limit. A decoder keeps the
 * buffer of its longest request head until its connection closes. Thread-safe.
 */
final class ConnectionMemory {
  private static final int HEAP_DIVISOR = 5;

  /** With TLS, an idle live-update stream, and a head of {@link #USUAL_HEAD_BYTES}. */
  private static final long BYTES_PER_CONNECTION = 8 << 10;

  private static final long USUAL_HEAD_BYTES = 2 << 10;

  /** The decoder's buffer, which grows by doubling, and the decoded strings. */
  private static final int HEAP_BYTES_PER_HEAD_BYTE = 3;

  private final long capacityBytes;
  private final NodeMemory.Charge charge;
  private final AtomicLong longHeadBytes = new AtomicLong();

  ConnectionMemory(NodeMemory memory) {
    capacityBytes = memory.getHeapBytes() / HEAP_DIVISOR;
    charge = memory.new Charge();
  }

  /** Charges {@code connectionCount} open connections, and returns how many fit. */
  int chargeConnections(int connectionCount) {
    long usedBytes =
        BYTES_PER_CONNECTION * connectionCount + HEAP_BYTES_PER_HEAD_BYTE * longHeadBytes.get();
    charge.setBytes(usedBytes);
    long limit =
        usedBytes <= capacityBytes
            ? connectionCount + (capacityBytes - usedBytes) / BYTES_PER_CONNECTION
            : connectionCount * capacityBytes / usedBytes;
    return Math.clamp(limit, 1, Integer.MAX_VALUE);
  }

  /** Appends {@code decoder} to {@code pipeline}, between two handlers that measure its heads. */
  void addDecoder(ChannelPipeline pipeline, ChannelHandler decoder) {
    HeadMeter meter = new HeadMeter();
    pipeline.addLast(meter.new InputCounter(), decoder, meter);
    var _ = pipeline.channel().closeFuture().addListener(_ -> meter.close());
  }

  /** Runs on the event loop of its connection. */
  private final class HeadMeter extends ChannelInboundHandlerAdapter {
    /** Received since the last decoded message, so they are a part of a head. */
    private long undecodedBytes;

    private long longestBytes = USUAL_HEAD_BYTES;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      undecodedBytes = 0;
      if (message instanceof HttpRequest head) {
        long byteCount = head.uri().length();
        for (Iterator<Map.Entry<CharSequence, CharSequence>> headers =
                head.headers().iteratorCharSequence();
            headers.hasNext(); ) {
          Map.Entry<CharSequence, CharSequence> header = headers.next();
          byteCount += header.getKey().length() + header.getValue().length();
        }
        recordHead(byteCount);
      }
      context.fireChannelRead(message);
    }

    private void recordHead(long byteCount) {
      if (byteCount > longestBytes) {
        longHeadBytes.addAndGet(byteCount - longestBytes);
        longestBytes = byteCount;
      }
    }

    private void close() {
      longHeadBytes.addAndGet(USUAL_HEAD_BYTES - longestBytes);
      // A decoder can still emit what it has buffered.
      longestBytes = Long.MAX_VALUE;
    }

    private final class InputCounter extends ChannelInboundHandlerAdapter {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        undecodedBytes += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        recordHead(undecodedBytes);
      }
    }
  }
}
