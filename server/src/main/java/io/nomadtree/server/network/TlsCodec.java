package io.nomadtree.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Queue;

/**
 * Netty's TLS handler without a socket or an event loop, so that any thread can use it. A method
 * throws if the handshake or a record has failed. The caller releases the returned buffers.
 * Thread-safe.
 */
final class TlsCodec {
  private final EmbeddedChannel channel;

  TlsCodec(SslHandler handler) {
    // The connection has its own timeout.
    handler.setHandshakeTimeoutMillis(0);
    channel = new EmbeddedChannel(handler);
  }

  /** Consumes {@code ciphertext}, and returns the plaintext of the records that it completes. */
  synchronized ByteBuf decrypt(ByteBuffer ciphertext) throws IOException {
    if (!channel.isOpen()) {
      throw new ClosedChannelException();
    }
    channel.writeInbound(
        channel.alloc().directBuffer(ciphertext.remaining()).writeBytes(ciphertext));
    return drainBuffers(channel.inboundMessages());
  }

  /** Takes ownership of {@code plaintext}, and returns all ciphertext that is ready to be sent. */
  synchronized ByteBuf encrypt(ByteBuf plaintext) throws IOException {
    if (plaintext.isReadable()) {
      // Before the end of the handshake, writeOutbound would wait for the write.
      var _ = channel.writeAndFlush(plaintext);
      channel.checkException();
    } else {
      plaintext.release();
    }
    return drainBuffers(channel.outboundMessages());
  }

  synchronized void close() {
    // The handler frees its native memory when it is removed.
    if (channel.pipeline().first() != null) {
      channel.pipeline().removeFirst();
    }
    channel.releaseInbound();
    channel.releaseOutbound();
    var _ = channel.close();
  }

  private static ByteBuf drainBuffers(Queue<Object> queue) {
    ByteBuf[] buffers = queue.toArray(new ByteBuf[0]);
    queue.clear();
    return Unpooled.wrappedBuffer(buffers.length, buffers);
  }
}
