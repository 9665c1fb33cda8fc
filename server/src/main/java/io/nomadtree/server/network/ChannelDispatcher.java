package io.nomadtree.server.network;

import com.google.protobuf.ByteString;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.runtime.Transport.Receiver;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the receivers of channels, and keeps their exceptions out of the stream. Thread-safe. */
@SuppressWarnings("EnumOrdinal")
final class ChannelDispatcher {
  /** The channels whose small messages take the connection of {@code RAFT}. */
  static final Set<Channel> SHARING_CHANNELS =
      EnumSet.of(
          Channel.RAFT,
          Channel.COMMIT,
          Channel.BULK,
          Channel.CLOCK,
          Channel.RELAY,
          Channel.TOKEN_ENDINGS,
          Channel.NOTICES,
          Channel.PURGE);

  private static final Logger LOGGER = LoggerFactory.getLogger(ChannelDispatcher.class);

  private final AtomicReferenceArray<Receiver> receivers =
      new AtomicReferenceArray<>(Channel.values().length);
  private final Executor hintExecutor;
  private volatile boolean isClosed;

  /** Hints run on {@code hintExecutor}, because a sender that holds a lock can cause one. */
  ChannelDispatcher(Executor hintExecutor) {
    this.hintExecutor = hintExecutor;
  }

  void setReceiver(Channel channel, Receiver receiver) {
    receivers.set(channel.ordinal(), receiver);
  }

  void deliverMessage(int senderNodeId, Channel channel, ByteString message) {
    callReceiver(senderNodeId, channel, receiver -> receiver.onMessage(senderNodeId, message));
  }

  /** Informs every channel whose messages the connection of {@code owner} can have lost. */
  void reportDisconnect(int peerNodeId, Channel owner) {
    hintExecutor.execute(
        () -> {
          for (Channel channel : owner == Channel.RAFT ? SHARING_CHANNELS : Set.of(owner)) {
            callReceiver(peerNodeId, channel, receiver -> receiver.onDisconnect(peerNodeId));
          }
        });
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  private void callReceiver(int peerNodeId, Channel channel, Consumer<Receiver> call) {
    Receiver receiver = receivers.get(channel.ordinal());
    try {
      if (receiver != null && !isClosed) {
        call.accept(receiver);
      }
    } catch (RuntimeException e) {
      LOGGER.error("The receiver of channel {} failed for node {}", channel, peerNodeId, e);
    }
  }
}
