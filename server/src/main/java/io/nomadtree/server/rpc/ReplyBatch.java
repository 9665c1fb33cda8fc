package io.nomadtree.server.rpc;

import io.nomadtree.server.proto.RpcBatch;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the replies to a batch of requests into one message. A large or late reply is sent
 * alone, so a slow shard delays the others by at most {@link #MAX_DELAY_MILLIS}. Thread-safe.
 */
final class ReplyBatch {
  /** Below the time after which a caller looks for another leader. */
  private static final long MAX_DELAY_MILLIS = 30;

  private static final int MAX_MESSAGE_BYTES = 16 << 10;

  private final Consumer<RpcMessage> sender;
  private final Scheduler.Timer timer;

  /** Null once they have been sent. */
  private @Nullable List<RpcMessage> replies = new ArrayList<>();

  private int missingCount;

  ReplyBatch(int requestCount, Scheduler scheduler, Consumer<RpcMessage> sender) {
    this.sender = sender;
    missingCount = requestCount;
    timer = scheduler.schedule(this::flush, MAX_DELAY_MILLIS);
  }

  static boolean isLarge(RpcMessage message) {
    return Integer.toUnsignedLong(message.getSerializedSize()) > MAX_MESSAGE_BYTES;
  }

  static RpcMessage combine(List<RpcMessage> messages) {
    return messages.size() == 1
        ? messages.getFirst()
        : RpcMessage.newBuilder().setBatch(RpcBatch.newBuilder().addAllMessages(messages)).build();
  }

  void addReply(RpcMessage reply) {
    boolean isAdded;
    boolean isLast;
    synchronized (this) {
      isAdded = replies != null && !isLarge(reply) && replies.add(reply);
      isLast = --missingCount == 0;
    }
    if (!isAdded) {
      sender.accept(reply);
    }
    if (isLast) {
      timer.cancel();
      flush();
    }
  }

  private void flush() {
    List<RpcMessage> collected;
    synchronized (this) {
      collected = replies;
      replies = null;
    }
    if (collected != null && !collected.isEmpty()) {
      sender.accept(combine(collected));
    }
  }
}
