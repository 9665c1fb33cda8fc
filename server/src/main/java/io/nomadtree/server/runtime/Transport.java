package io.nomadtree.server.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;

/**
 * One-way messages between nodes. A message can be lost, duplicated or reordered. All methods are
 * thread-safe and do not block.
 */
public interface Transport {
  /** A larger message can be dropped. */
  int MAX_PAYLOAD_BYTES = 127 << 20;

  /** A class of traffic. Large messages on one channel do not delay those on another. */
  enum Channel {
    RAFT,
    SNAPSHOT,
    COMMIT,
    BULK,
    CLUSTER,
    MONITORING,
    CLOCK,
    RELAY,
    TOKEN_ENDINGS,
    NOTICES,
    PURGE,
    ARCHIVE
  }

  /** Called by the thread that reads all sockets, so it must not block. */
  interface Receiver {
    void onMessage(int senderNodeId, ByteString message);

    /** A hint that the connection to a peer closed or was refused. A silent peer gives none. */
    void onDisconnect(int peerNodeId);
  }

  /** Drops the message if this node does not know the target yet. */
  void send(int targetNodeId, Channel channel, ByteString message);

  /** Sends the serialized {@code message}, which saves a copy. */
  default void send(int targetNodeId, Channel channel, MessageLite message) {
    send(targetNodeId, channel, message.toByteString());
  }

  /** Sends a message that can wait up to 100 ms to share the packet of another one. */
  default void sendWithNext(int targetNodeId, Channel channel, ByteString message) {
    send(targetNodeId, channel, message);
  }

  /** Sets the one receiver of {@code channel}. Messages that arrive earlier are dropped. */
  void setReceiver(Channel channel, Receiver receiver);
}
