package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.runtime.Transport.Channel;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of an authenticated connection into messages, with one copy of each. */
final class MessageReader {
  private final BiConsumer<Channel, ByteString> receiver;
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private @Nullable ByteBuffer message;

  MessageReader(BiConsumer<Channel, ByteString> receiver) {
    this.receiver = receiver;
  }

  /** Consumes {@code input}, and returns whether it had more than keep-alives. */
  boolean read(ByteBuffer input) {
    boolean hasMessageBytes = false;
    while (message != null || fillBuffer(header, input)) {
      if (header.getInt(0) == MessageHeader.KEEP_ALIVE_BITS) {
        header.clear();
        continue;
      }
      hasMessageBytes = true;
      MessageHeader decoded = MessageHeader.decode(header.getInt(0));
      if (message == null) {
        message = ByteBuffer.allocate(decoded.length());
      }
      if (!fillBuffer(message, input)) {
        break;
      }
      byte[] bytes = message.array();
      header.clear();
      message = null;
      receiver.accept(decoded.channel(), UnsafeByteOperations.unsafeWrap(bytes));
    }
    return hasMessageBytes;
  }

  /** Returns whether {@code target} is full. */
  static boolean fillBuffer(ByteBuffer target, ByteBuffer input) {
    int length = Math.min(target.remaining(), input.remaining());
    input.get(target.array(), target.arrayOffset() + target.position(), length);
    return !target.position(target.position() + length).hasRemaining();
  }
}
