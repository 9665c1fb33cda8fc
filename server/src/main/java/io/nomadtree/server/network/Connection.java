package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.SocketPoller;
import io.nomadtree.server.runtime.Transport.Channel;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection between two nodes, with messages in both directions after its handshake. The
 * polling worker reads. The thread that flushes writes to the socket itself, so a message wakes no
 * thread on its own node; only what does not fit is left to the poller. Thread-safe.
 */
final class Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  /** The polling worker calls the first two methods. Any thread calls the last one, once. */
  interface Listener {
    void onAuthenticated(Connection connection);

    void onMessage(int senderNodeId, Channel channel, ByteString message);

    void onClose(Connection connection, String reason);
  }

  private final Handshake handshake;
  private final Listener listener;
  private final SocketPoller poller;
  private final SocketBuffers buffers;
  private final MessageReader reader;
  private final SendQueue queue;
  private final SilenceDetector silence = new SilenceDetector();
  private final Runnable flushAction = this::flush;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Lock writeLock = new ReentrantLock();
  private volatile boolean isFlushRequested;

  /** The next three fields are set once, under {@code writeLock}. */
  private volatile @Nullable SocketChannel socket;

  private volatile @Nullable TlsCodec tls;
  private @Nullable SelectionKey key;

  /** The bytes that the socket has not taken yet. Guarded by {@code writeLock}. */
  private ByteBuffer unsentBytes = EMPTY;

  /** The start of a TLS record whose end has not arrived. Only the polling worker uses it. */
  private ByteBuffer partialRecord = EMPTY;

  private volatile boolean isSocketFull;

  /** All connections of {@code poller} can share {@code buffers}. */
  Connection(
      Handshake handshake,
      Listener listener,
      SocketPoller poller,
      SocketBuffers buffers,
      PeerBacklog backlog) {
    queue = new SendQueue(backlog);
    this.handshake = handshake;
    this.listener = listener;
    this.poller = poller;
    this.buffers = buffers;
    reader =
        new MessageReader(
            (channel, message) -> listener.onMessage(handshake.getPeerNodeId(), channel, message));
  }

  Handshake getHandshake() {
    return handshake;
  }

  /** Its messages are sent by the next flush after the handshake, or dropped by the close. */
  SendQueue getQueue() {
    return queue;
  }

  /** Returns the same instance for each call. */
  Runnable getFlushAction() {
    return flushAction;
  }

  boolean isClosed() {
    return isClosed.get();
  }

  /** Takes ownership of a connected socket and its codec, and starts the handshake. */
  void start(SocketChannel connected, @Nullable TlsCodec codec) {
    writeLock.lock();
    try {
      socket = connected;
      tls = codec;
      if (isClosed()) {
        releaseResources();
        return;
      }
      connected.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      key = poller.register(connected, this::handleReadiness);
    } catch (IOException e) {
      close(Failures.describe(e));
    } finally {
      writeLock.unlock();
    }
    flush();
  }

  /** One thread calls it once in each {@link SilenceDetector#TICK_MILLIS}. */
  void tick() {
    if (isSocketFull) {
      silence.expectAnswer();
    }
    if (silence.checkTimeout(handshake.isComplete())) {
      close("the peer is silent");
    } else if (handshake.isComplete() && silence.isKeepAliveDue()) {
      queue.requestKeepAlive();
      flush();
    }
  }

  /** Packs the queued messages into few writes, or leaves that to a thread that is writing. */
  void flush() {
    isFlushRequested = true;
    while (isFlushRequested && writeLock.tryLock()) {
      try {
        isFlushRequested = false;
        if (socket != null && key != null && !isClosed()) {
          writeUntilFull(socket, key);
        }
      } catch (IOException | RuntimeException e) {
        close(Failures.describe(e));
      } finally {
        writeLock.unlock();
      }
    }
  }

  void close(String reason) {
    if (isClosed.getAndSet(true)) {
      return;
    }
    writeLock.lock();
    try {
      releaseResources();
    } finally {
      writeLock.unlock();
    }
    listener.onClose(this, reason);
  }

  private void releaseResources() {
    queue.close();
    unsentBytes = EMPTY;
    if (tls != null) {
      tls.close();
    }
    try {
      if (socket != null) {
        socket.close();
        poller.wakeUp();
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot close a socket: {}", Failures.describe(e));
    }
  }

  private void writeUntilFull(SocketChannel target, SelectionKey targetKey) throws IOException {
    if (unsentBytes.hasRemaining()) {
      target.write(unsentBytes);
    }
    SocketBuffers.Output output = buffers.acquireOutput();
    try {
      while (!unsentBytes.hasRemaining()) {
        ByteBuffer bytes = takeBytes(output);
        if (!bytes.hasRemaining()) {
          break;
        }
        target.write(bytes);
        unsentBytes = copyRemaining(bytes);
      }
    } finally {
      buffers.releaseOutput(output);
    }
    if (isSocketFull != unsentBytes.hasRemaining()) {
      isSocketFull = unsentBytes.hasRemaining();
      targetKey.interestOps(SelectionKey.OP_READ | (isSocketFull ? SelectionKey.OP_WRITE : 0));
      poller.wakeUp();
    }
  }

  private static ByteBuffer copyRemaining(ByteBuffer bytes) {
    return bytes.hasRemaining() ? ByteBuffer.allocate(bytes.remaining()).put(bytes).flip() : EMPTY;
  }

  /** Returns the next bytes for the socket, in one of the buffers of {@code output}. */
  private ByteBuffer takeBytes(SocketBuffers.Output output) throws IOException {
    TlsCodec codec = tls;
    ByteBuffer plaintext = output.plaintext().clear();
    if (codec == null || codec.isHandshakeComplete()) {
      takePlaintext(plaintext);
    }
    if (codec == null) {
      return plaintext.flip();
    }
    codec.encrypt(plaintext.flip(), output.ciphertext().clear());
    return output.ciphertext().flip();
  }

  private void takePlaintext(ByteBuffer plaintext) throws IOException {
    boolean isAuthenticated = handshake.isComplete();
    byte[] handshakeBytes = handshake.pollOutput();
    if (handshakeBytes != null) {
      plaintext.put(handshakeBytes);
    } else if (isAuthenticated && !queue.isEmpty()) {
      silence.recordWrite(queue.drainTo(plaintext));
    }
  }

  private void handleReadiness() {
    boolean wasAuthenticated = handshake.isComplete();
    try {
      ByteBuffer input = buffers.input.clear().put(partialRecord.duplicate());
      int byteCount = socket == null ? 0 : socket.read(input);
      if (byteCount < 0) {
        close("closed by the peer");
      } else if (byteCount > 0) {
        readBytes(input.flip());
      }
    } catch (IOException | RuntimeException e) {
      // A TLS alert tells the peer the cause.
      flush();
      close(Failures.describe(e));
    }
    if (isSocketFull || !wasAuthenticated) {
      flush();
    }
  }

  private void readBytes(ByteBuffer bytes) throws IOException {
    if (tls == null) {
      readPlaintext(bytes);
      return;
    }
    tls.decrypt(bytes, buffers.record, this::readPlaintext);
    partialRecord = copyRemaining(bytes);
  }

  private void readPlaintext(ByteBuffer bytes) {
    if (!handshake.isComplete()) {
      handshake.read(bytes);
      if (!handshake.isComplete()) {
        return;
      }
      listener.onAuthenticated(this);
    }
    silence.recordRead(reader.read(bytes));
  }
}
