package io.nomadtree.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries {@link RpcMessage}s between nodes, and answers the requests for this node's replicas. A
 * message to the node itself is not serialized. Thread-safe.
 */
final class RpcEndpoint {
  /** Larger messages are parsed and serialized off the network and shard threads. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  /** Receives the answers to this node's calls, on any thread. */
  interface Listener {
    void onReply(int senderNodeId, RpcMessage reply);

    void onDisconnect(int peerNodeId);
  }

  private record CallKey(int senderNodeId, long callId) {}

  private final int nodeId;
  private final Transport transport;
  private final Executor pool;
  private final Scheduler scheduler;
  private final Map<Integer, LocalReplica> replicas = new ConcurrentHashMap<>();
  private final Set<CallKey> runningCalls = ConcurrentHashMap.newKeySet();
  private final Listener listener;

  RpcEndpoint(
      int nodeId, Transport transport, Executor pool, Scheduler scheduler, Listener listener) {
    this.scheduler = scheduler;
    this.nodeId = nodeId;
    this.transport = transport;
    this.pool = pool;
    this.listener = listener;
  }

  void start() {
    for (Transport.Channel channel : List.of(Transport.Channel.COMMIT, Transport.Channel.BULK)) {
      transport.setReceiver(
          channel,
          new Transport.Receiver() {
            @Override
            public void onMessage(int senderNodeId, ByteString bytes) {
              run(
                  bytes.size(),
                  () -> receive(senderNodeId, channel, Messages.parse(RpcMessage.parser(), bytes)));
            }

            @Override
            public void onDisconnect(int peerNodeId) {
              listener.onDisconnect(peerNodeId);
            }
          });
    }
  }

  void addReplica(int shardId, LocalReplica replica) {
    replicas.put(shardId, replica);
  }

  void removeReplica(int shardId) {
    replicas.remove(shardId);
  }

  @Nullable LocalReplica findReplica(int shardId) {
    return replicas.get(shardId);
  }

  void send(int targetNodeId, RpcMessage message) {
    ShardRequest request = message.getRequest();
    if (isOversized(request)) {
      listener.onReply(
          targetNodeId,
          message.toBuilder().setError(createSizeError("request").toDetail()).build());
      return;
    }
    send(targetNodeId, selectChannel(request), message);
  }

  /** Sends {@code requests}, which are of one kind, in one message unless that would be large. */
  void sendBatch(int targetNodeId, List<RpcMessage> requests) {
    if (targetNodeId == nodeId
        || requests.size() == 1
        || requests.stream().anyMatch(ReplyBatch::isLarge)) {
      requests.forEach(request -> send(targetNodeId, request));
    } else {
      send(
          targetNodeId,
          selectChannel(requests.getFirst().getRequest()),
          ReplyBatch.combine(requests));
    }
  }

  private static Transport.Channel selectChannel(ShardRequest request) {
    boolean isBulk =
        request.hasScan()
            || request.hasReadPage()
            || request.hasCachedValues()
            || request.hasFind();
    return isBulk ? Transport.Channel.BULK : Transport.Channel.COMMIT;
  }

  private void send(int targetNodeId, Transport.Channel channel, RpcMessage message) {
    if (targetNodeId == nodeId) {
      receive(nodeId, channel, message);
    } else {
      run(message.getSerializedSize(), () -> transport.send(targetNodeId, channel, message));
    }
  }

  /** The limit also applies to a call to this node, so that no result depends on who leads. */
  private static ShardResponse checkSize(ShardResponse response) {
    if (isOversized(response)) {
      throw createSizeError("reply");
    }
    return response;
  }

  private static boolean isOversized(MessageLite message) {
    // The size overflows at 2 GiB.
    return Integer.toUnsignedLong(message.getSerializedSize()) > Transport.MAX_PAYLOAD_BYTES;
  }

  private static NomadtreeException createSizeError(String kind) {
    return new NomadtreeException(
        ErrorCode.LIMIT_EXCEEDED,
        "a " + kind + " between nodes exceeds " + Transport.MAX_PAYLOAD_BYTES + " bytes");
  }

  private void run(int byteCount, Runnable task) {
    if (byteCount <= MAX_INLINE_BYTES) {
      task.run();
    } else {
      pool.execute(task);
    }
  }

  private void receive(int senderNodeId, Transport.Channel channel, RpcMessage message) {
    Consumer<RpcMessage> sender = reply -> send(senderNodeId, channel, reply);
    if (!message.hasBatch()) {
      receive(senderNodeId, message, sender);
      return;
    }
    List<RpcMessage> parts = message.getBatch().getMessagesList();
    Consumer<RpcMessage> replySink =
        parts.getFirst().hasRequest()
            ? new ReplyBatch(parts.size(), scheduler, sender)::addReply
            : sender;
    parts.forEach(part -> receive(senderNodeId, part, replySink));
  }

  private void receive(int senderNodeId, RpcMessage message, Consumer<RpcMessage> replySink) {
    if (!message.hasRequest() && !message.hasFindLeader()) {
      listener.onReply(senderNodeId, message);
      return;
    }
    LocalReplica replica = replicas.get(message.getShardId());
    RpcMessage.Builder reply =
        RpcMessage.newBuilder().setCallId(message.getCallId()).setShardId(message.getShardId());
    if (replica == null || message.hasFindLeader()) {
      LeaderHint hint = replica == null ? LeaderHint.getDefaultInstance() : replica.getLeaderHint();
      replySink.accept(reply.setLeaderHint(hint).build());
      return;
    }
    // The router resends a slow call. Running it again would add load when there is too much.
    CallKey key = new CallKey(senderNodeId, message.getCallId());
    if (!runningCalls.add(key)) {
      return;
    }
    Futures.onComplete(
        StageEvent.start("serve", message.getRequest().getKindCase(), message.getShardId())
            .finishWith(replica.handle(message.getRequest()))
            .thenApply(RpcEndpoint::checkSize)
            .whenComplete((_, _) -> runningCalls.remove(key)),
        Runnable::run,
        response -> replySink.accept(reply.setResponse(response).build()),
        error -> {
          if (error instanceof NotLeaderException) {
            reply.setLeaderHint(replica.getLeaderHint());
          } else {
            reply.setError(error.toDetail());
          }
          replySink.accept(reply.build());
        });
  }
}
