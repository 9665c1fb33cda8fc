package io.nomadtree.server.network;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * The TLS records of one connection, in buffers that the callers own and reuse. One thread at a
 * time decrypts, and one encrypts. A method throws if the handshake or a record has failed.
 */
final class TlsCodec {
  /** Holds the ciphertext or the plaintext of the largest record. */
  static final int MAX_RECORD_BYTES = 18 << 10;

  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final SSLEngine engine;

  /** Handshake messages and alerts that have not been sent. Guarded by {@code this}. */
  private final Queue<ByteBuffer> controlRecords = new ArrayDeque<>(0);

  private volatile boolean isHandshakeComplete;
  private boolean isClosed;

  /** Starts the handshake. */
  TlsCodec(SSLEngine engine) throws SSLException {
    this.engine = engine;
    engine.beginHandshake();
    continueHandshake(engine.getHandshakeStatus());
  }

  /** Returns whether {@link #encrypt} accepts plaintext. */
  boolean isHandshakeComplete() {
    return isHandshakeComplete;
  }

  /**
   * Consumes the complete records of {@code ciphertext}, and passes each one's plaintext to {@code
   * receiver} in {@code recordBuffer}, which has {@link #MAX_RECORD_BYTES}.
   */
  void decrypt(ByteBuffer ciphertext, ByteBuffer recordBuffer, Consumer<ByteBuffer> receiver)
      throws SSLException {
    boolean hasProgress;
    do {
      SSLEngineResult result = engine.unwrap(ciphertext, recordBuffer.clear());
      if (result.getStatus() == Status.CLOSED || result.getStatus() == Status.BUFFER_OVERFLOW) {
        throw new SSLException("the TLS connection has ended with status " + result.getStatus());
      }
      // After an alert, the engine throws its cause in the next call.
      hasProgress =
          continueHandshake(result.getHandshakeStatus())
              || (result.bytesConsumed() + result.bytesProduced() > 0 && ciphertext.hasRemaining());
      if (result.bytesProduced() > 0) {
        receiver.accept(recordBuffer.flip());
      }
    } while (hasProgress);
  }

  /**
   * Appends the pending control records and all of {@code plaintext} to {@code ciphertext}, which
   * must have twice its size and at least 128 KiB.
   */
  synchronized void encrypt(ByteBuffer plaintext, ByteBuffer ciphertext) throws SSLException {
    while (!controlRecords.isEmpty()) {
      ciphertext.put(controlRecords.remove());
    }
    while (plaintext.hasRemaining()) {
      SSLEngineResult result = engine.wrap(plaintext, ciphertext);
      if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("cannot encrypt a TLS record: " + result.getStatus());
      }
    }
  }

  /** Frees the native memory. */
  synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      ReferenceCountUtil.release(engine);
    }
  }

  /** Does what the engine needs other than input, and returns whether there was anything. */
  private boolean continueHandshake(HandshakeStatus firstStatus) throws SSLException {
    boolean hasProgress = false;
    HandshakeStatus status = firstStatus;
    while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
      hasProgress = true;
      status = status == HandshakeStatus.NEED_TASK ? runTasks() : addControlRecord();
    }
    if (status == HandshakeStatus.FINISHED) {
      isHandshakeComplete = true;
    }
    return hasProgress;
  }

  private HandshakeStatus runTasks() {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    return engine.getHandshakeStatus();
  }

  private synchronized HandshakeStatus addControlRecord() throws SSLException {
    ByteBuffer record = ByteBuffer.allocate(MAX_RECORD_BYTES);
    SSLEngineResult result = engine.wrap(EMPTY, record);
    if (result.bytesProduced() == 0 && result.getStatus() != Status.OK) {
      throw new SSLException("the TLS handshake has ended with status " + result.getStatus());
    }
    controlRecords.add(record.flip());
    return result.getHandshakeStatus();
  }
}
