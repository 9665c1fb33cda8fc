package io.nomadtree.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.runtime.Transport.Channel;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.UUID;

/**
 * The first message of a peer connection, and the proofs that are derived from it. In the
 * handshake, each side proves that it has the cluster key, without revealing it:
 *
 * <ol>
 *   <li>connector: hello
 *   <li>acceptor: its nonce, and its proof over the hello and that nonce
 *   <li>connector: its proof over the same
 * </ol>
 *
 * <p>All three have a fixed size, so an unauthenticated peer cannot make a node allocate memory.
 * The upper half of a nonce is random for each process, and the lower half for each connection.
 */
@SuppressWarnings("EnumOrdinal") // MAGIC versions the order of the channels.
record Hello(int connectorNodeId, int acceptorNodeId, Channel channel, UUID nonce) {
  static final int NONCE_BYTES = 16;
  static final int ENCODED_BYTES = 4 * Integer.BYTES + NONCE_BYTES;
  static final int PROOF_BYTES = ClusterKey.KEY_BYTES;

  /** "NMT" and the version of the peer protocol. */
  private static final int MAGIC = 0x4e4d5406;

  /** The author of a proof. It is part of the proof, so that a peer cannot reflect one. */
  enum Side {
    CONNECTOR,
    ACCEPTOR
  }

  static Hello decode(ByteBuf input) {
    int magic = input.readInt();
    if (magic != MAGIC) {
      throw new DecoderException("expected peer protocol %08x, got %08x".formatted(MAGIC, magic));
    }
    int connectorNodeId = input.readInt();
    int acceptorNodeId = input.readInt();
    int channelIndex = input.readInt();
    if (channelIndex < 0 || channelIndex >= Channel.values().length) {
      throw new DecoderException("unknown channel " + channelIndex);
    }
    return new Hello(
        connectorNodeId, acceptorNodeId, Channel.values()[channelIndex], readNonce(input));
  }

  static UUID readNonce(ByteBuf input) {
    return new UUID(input.readLong(), input.readLong());
  }

  static byte[] encodeNonce(UUID nonce) {
    return ByteBuffer.allocate(NONCE_BYTES)
        .putLong(nonce.getMostSignificantBits())
        .putLong(nonce.getLeastSignificantBits())
        .array();
  }

  byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putInt(MAGIC)
        .putInt(connectorNodeId)
        .putInt(acceptorNodeId)
        .putInt(channel.ordinal())
        .put(encodeNonce(nonce))
        .array();
  }

  byte[] computeProof(ClusterKey key, Side side, UUID acceptorNonce) {
    ByteBuffer transcript = ByteBuffer.allocate(ENCODED_BYTES + NONCE_BYTES);
    transcript.put(encode()).put(encodeNonce(acceptorNonce));
    return key.deriveKey(side.name()).computeMac(transcript.array());
  }

  /** Reads the proof of {@code side} from {@code input}, and throws if it is wrong. */
  void verifyProof(ClusterKey key, Side side, UUID acceptorNonce, ByteBuf input) {
    byte[] proof = new byte[PROOF_BYTES];
    input.readBytes(proof);
    if (!MessageDigest.isEqual(proof, computeProof(key, side, acceptorNonce))) {
      throw new DecoderException("the peer has another cluster key, cluster ID or shard layout");
    }
  }
}
