package io.nomadtree.server.network;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The direct buffers that the connections of one poller share. A connection holds none between two
 * calls, so the few that are in use stay in the processor's caches.
 */
final class SocketBuffers {
  private static final int READ_BYTES = 256 << 10;
  private static final int WRITE_BYTES = 128 << 10;

  /** The buffers of one write. */
  record Output(ByteBuffer plaintext, ByteBuffer ciphertext) {}

  /** Only the polling worker uses it. */
  final ByteBuffer input = ByteBuffer.allocateDirect(READ_BYTES);

  /** The plaintext of one TLS record. Only the polling worker uses it. */
  final ByteBuffer record = ByteBuffer.allocateDirect(TlsCodec.MAX_RECORD_BYTES);

  private final Deque<Output> freeOutputs = new ArrayDeque<>();

  /** Any thread can call it. It allocates only if all buffers are in use. */
  synchronized Output acquireOutput() {
    return freeOutputs.isEmpty()
        ? new Output(
            ByteBuffer.allocateDirect(WRITE_BYTES), ByteBuffer.allocateDirect(2 * WRITE_BYTES))
        : freeOutputs.pop();
  }

  synchronized void releaseOutput(Output output) {
    freeOutputs.push(output);
  }
}
