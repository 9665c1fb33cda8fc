package io.nomadtree.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.nomadtree.server.auth.ClusterKey;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * One side of the handshake that {@link Hello} describes. One thread at a time calls {@link #read};
 * any thread can call the other methods.
 */
final class Handshake {
  private final ClusterKey key;
  private final int nodeId;

  /** Null on the connecting side. */
  private final @Nullable UUID acceptorNonce;

  private final Queue<byte[]> output = new ConcurrentLinkedQueue<>();
  private ByteBuffer input;
  private @Nullable Hello hello;
  private long peerProcessId;
  private volatile boolean isComplete;

  /** Starts the connecting side. */
  Handshake(ClusterKey key, Hello hello) {
    this.key = key;
    this.hello = hello;
    nodeId = hello.connectorNodeId();
    acceptorNonce = null;
    input = ByteBuffer.allocate(Hello.NONCE_BYTES + Hello.PROOF_BYTES);
    output.add(hello.encode());
  }

  /** Starts the accepting side. */
  Handshake(ClusterKey key, int nodeId, UUID acceptorNonce) {
    this.key = key;
    this.nodeId = nodeId;
    this.acceptorNonce = acceptorNonce;
    input = ByteBuffer.allocate(Hello.ENCODED_BYTES);
  }

  /** Once it is true, {@link #pollOutput} has all remaining output, and the getters are valid. */
  boolean isComplete() {
    return isComplete;
  }

  Hello getHello() {
    return Objects.requireNonNull(hello);
  }

  int getPeerNodeId() {
    return acceptorNonce == null ? getHello().acceptorNodeId() : getHello().connectorNodeId();
  }

  long getPeerProcessId() {
    return peerProcessId;
  }

  byte @Nullable [] pollOutput() {
    return output.poll();
  }

  /** Consumes {@code bytes} up to the end of the handshake, and throws if they are wrong. */
  void read(ByteBuffer bytes) {
    while (!isComplete && MessageReader.fillBuffer(input, bytes)) {
      ByteBuf message = Unpooled.wrappedBuffer(input.array());
      if (acceptorNonce == null) {
        answerAcceptor(message);
      } else if (hello == null) {
        answerHello(Hello.decode(message), acceptorNonce);
      } else {
        hello.verifyProof(key, Hello.Side.CONNECTOR, acceptorNonce, message);
        complete(hello.nonce());
      }
    }
  }

  private void answerAcceptor(ByteBuf message) {
    UUID nonce = Hello.readNonce(message);
    getHello().verifyProof(key, Hello.Side.ACCEPTOR, nonce, message);
    output.add(getHello().computeProof(key, Hello.Side.CONNECTOR, nonce));
    complete(nonce);
  }

  /** The connector can be a node that this one has not heard of yet. The key authenticates it. */
  private void answerHello(Hello received, UUID nonce) {
    if (received.acceptorNodeId() != nodeId) {
      throw new DecoderException(
          "node %d expects node %d at the address of node %d"
              .formatted(received.connectorNodeId(), received.acceptorNodeId(), nodeId));
    }
    hello = received;
    output.add(Hello.encodeNonce(nonce));
    output.add(received.computeProof(key, Hello.Side.ACCEPTOR, nonce));
    input = ByteBuffer.allocate(Hello.PROOF_BYTES);
  }

  private void complete(UUID peerNonce) {
    peerProcessId = peerNonce.getMostSignificantBits();
    isComplete = true;
  }
}
