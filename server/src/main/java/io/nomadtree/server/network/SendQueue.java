package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.nomadtree.server.runtime.Transport.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A queue of messages, bounded by the {@link PeerBacklog}, that is consumed as a byte stream with a
 * {@link MessageHeader} before each. Any thread can call {@link #offer}, {@link #requestKeepAlive}
 * and {@link #getQueuedBytes}; one thread at a time calls the other methods.
 */
final class SendQueue {
  /** Counted for each message in addition to its size: its header and its objects. */
  private static final int OVERHEAD_BYTES = 64;

  /** {@code content} is a {@link ByteString}, or a message that is serialized into the stream. */
  record Message(Channel channel, Object content, int size) {
    Message(Channel channel, ByteString bytes) {
      this(channel, bytes, bytes.size());
    }

    Message(Channel channel, MessageLite message) {
      this(channel, message, message.getSerializedSize());
    }
  }

  private final PeerBacklog backlog;
  private final Queue<Message> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The part of the current message that did not fit into the last buffer. */
  private ByteString remainder = ByteString.EMPTY;

  private volatile boolean isKeepAliveRequested;
  private volatile boolean isClosed;

  SendQueue(PeerBacklog backlog) {
    this.backlog = backlog;
  }

  /** Returns false if the queue is full. The last accepted message can exceed the limit. */
  boolean offer(Message message) {
    if (queuedBytes.get() >= backlog.getQueueLimitBytes()) {
      return false;
    }
    addQueuedBytes(getCost(message));
    messages.add(message);
    if (isClosed) {
      dropMessages();
    }
    return true;
  }

  /** Makes the stream continue, with a keep-alive if it has no message. */
  void requestKeepAlive() {
    isKeepAliveRequested = true;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  boolean isEmpty() {
    return remainder.isEmpty() && messages.isEmpty() && !isKeepAliveRequested;
  }

  /** Returns at least the length of the byte stream that is queued now. */
  long getPendingBytes() {
    return remainder.size() + queuedBytes.get();
  }

  /**
   * Moves the next bytes of the stream to {@code target}, as far as they fit.
   *
   * @return whether they include a part of a message
   */
  boolean drainTo(ByteBuffer target) throws IOException {
    int startPosition = target.position();
    while (target.remaining() > Integer.BYTES && (!remainder.isEmpty() || startMessage(target))) {
      int length = Math.min(remainder.size(), target.remaining());
      remainder.substring(0, length).copyTo(target);
      remainder = remainder.substring(length);
    }
    boolean hasMessageBytes = target.position() > startPosition;
    if (isKeepAliveRequested && !hasMessageBytes) {
      target.putInt(MessageHeader.KEEP_ALIVE_BITS);
    }
    isKeepAliveRequested = false;
    return hasMessageBytes;
  }

  /** Writes the next header, and leaves what it does not write in {@code remainder}. */
  private boolean startMessage(ByteBuffer target) throws IOException {
    Message message = messages.poll();
    if (message == null) {
      return false;
    }
    addQueuedBytes(-getCost(message));
    target.putInt(new MessageHeader(message.channel, message.size).encode());
    if (!(message.content instanceof MessageLite content)) {
      remainder = (ByteString) message.content;
    } else if (message.size > target.remaining()) {
      remainder = content.toByteString();
    } else {
      CodedOutputStream encoder =
          CodedOutputStream.newInstance(target.slice(target.position(), message.size));
      content.writeTo(encoder);
      encoder.flush();
      target.position(target.position() + message.size);
    }
    return true;
  }

  /** Drops the queued messages, and all later ones. */
  void close() {
    isClosed = true;
    remainder = ByteString.EMPTY;
    dropMessages();
  }

  private void addQueuedBytes(long byteCount) {
    long oldBytes = queuedBytes.getAndAdd(byteCount);
    backlog.recordResize(oldBytes, oldBytes + byteCount);
  }

  private void dropMessages() {
    for (Message message = messages.poll(); message != null; message = messages.poll()) {
      addQueuedBytes(-getCost(message));
    }
  }

  private static long getCost(Message message) {
    return (long) message.size + OVERHEAD_BYTES;
  }
}
