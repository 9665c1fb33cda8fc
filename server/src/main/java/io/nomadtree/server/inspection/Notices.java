package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.NoticeMessage;
import io.nomadtree.server.proto.ShardNotice;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a node learns of the commits of all shards without asking them. A notice is a hint: it can be
 * late, lost or from a former leader, so no answer depends on it. Thread-safe.
 */
public final class Notices implements Transport.Receiver {
  private static final int PATH_HEAP_DIVISOR = 80;

  /** The changed paths that the leaders on this node have resolved lately. */
  final LruCache<Object, CompletableFuture<ChangePublisher.PathList>> pathLists;

  private final int nodeId;
  private final Transport transport;
  private final Scheduler scheduler;
  private final NoticePublisher publisher;
  private final NoticeSubscriber subscriber;

  public Notices(
      int nodeId,
      ShardRouter router,
      Environment environment,
      Transport transport,
      NodeMemory memory) {
    pathLists = memory.createCache(memory.getHeapBytes() / PATH_HEAP_DIVISOR);
    this.nodeId = nodeId;
    this.transport = transport;
    scheduler = environment.createScheduler("notices");
    publisher = new NoticePublisher(environment, scheduler, this::sendMessage);
    subscriber =
        new NoticeSubscriber(
            router,
            environment,
            scheduler,
            (targetNodeId, needsPaths) ->
                sendMessage(
                    List.of(targetNodeId),
                    NoticeMessage.newBuilder().setSubscribe(needsPaths).build()));
  }

  public void start() {
    transport.setReceiver(Transport.Channel.NOTICES, this);
  }

  /**
   * Sets the one receiver of notices with paths, or removes it. It must not block. It gets a notice
   * at least every few seconds while any leader is reachable.
   */
  public void setPathListener(@Nullable Consumer<List<ShardNotice>> listener) {
    scheduler.execute(() -> subscriber.setPathListener(listener));
  }

  /**
   * Completes with the highest clock that a shard has reported, once that is above {@code
   * timestamp} or the timeout has passed.
   */
  public CompletableFuture<Long> awaitClockAbove(long timestamp, long timeoutMillis) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    scheduler.execute(() -> subscriber.awaitClockAbove(timestamp, timeoutMillis, result));
    return result;
  }

  void addLeader(int shardId, ChangePublisher changes) {
    scheduler.execute(() -> publisher.addLeader(shardId, changes));
  }

  void removeLeader(int shardId) {
    scheduler.execute(() -> publisher.removeLeader(shardId));
  }

  @Override
  public void onMessage(int senderNodeId, ByteString message) {
    scheduler.execute(
        () -> handleMessage(senderNodeId, Messages.parse(NoticeMessage.parser(), message)));
  }

  @Override
  public void onDisconnect(int peerNodeId) {
    scheduler.execute(() -> subscriber.handleDisconnect(peerNodeId));
  }

  private void handleMessage(int senderNodeId, NoticeMessage message) {
    if (message.hasSubscribe()) {
      publisher.addSubscriber(senderNodeId, message.getSubscribe());
    } else {
      subscriber.handleNotices(senderNodeId, message.getNotices());
    }
  }

  private void sendMessage(List<Integer> targetNodeIds, NoticeMessage message) {
    ByteString bytes = targetNodeIds.isEmpty() ? ByteString.EMPTY : message.toByteString();
    for (int targetNodeId : targetNodeIds) {
      if (targetNodeId == nodeId) {
        scheduler.execute(() -> handleMessage(nodeId, message));
      } else {
        transport.send(targetNodeId, Transport.Channel.NOTICES, bytes);
      }
    }
  }
}
