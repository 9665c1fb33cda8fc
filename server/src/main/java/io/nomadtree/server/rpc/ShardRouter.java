package io.nomadtree.server.rpc;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.replication.CommitWitness;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.StageEvent;
import io.nomadtree.server.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leaders of shards, by the shard map. A request can be sent again, so
 * handlers must be idempotent. Thread-safe. Futures complete on any thread, never under a lock.
 */
public final class ShardRouter {
  /** After this, nobody awaits the response to a call. */
  public static final long CALL_TIMEOUT_MILLIS = 60_000;

  /** Of the copies of one request to all shards that are in flight together. */
  private static final int MAX_BROADCAST_BYTES = 16 << 20;

  /** After a split, a request waits this long at a time for this node to receive the new map. */
  private static final long REROUTE_DELAY_MILLIS = 50;

  private static final int MAX_REROUTE_COUNT = 50;

  /** How many sequence numbers one call accepts from a {@link CallSequencer}. */
  private static final int MAX_SEQUENCE_COUNT = 1000;

  private final int nodeId;
  private final Environment environment;
  private final Scheduler scheduler;
  private final LeaderCalls calls;

  /** Updated under its own lock. */
  private final AtomicReference<ShardMap> shardMap;

  private final AtomicReference<ClusterVersion> clusterVersion;
  private final IntConsumer callListener;

  public ShardRouter(int nodeId, ShardMap shardMap, Environment environment, Transport transport) {
    this.nodeId = nodeId;
    this.shardMap = new AtomicReference<>(shardMap);
    clusterVersion = new AtomicReference<>(new ClusterVersion(0, 0));
    this.environment = environment;
    scheduler = environment.createScheduler("router");
    calls = new LeaderCalls(nodeId, environment, scheduler, transport);
    callListener = _ -> {};
    setShardMap(shardMap);
  }

  private ShardRouter(ShardRouter base, IntConsumer callListener) {
    nodeId = base.nodeId;
    environment = base.environment;
    scheduler = base.scheduler;
    calls = base.calls;
    shardMap = base.shardMap;
    clusterVersion = base.clusterVersion;
    this.callListener = callListener;
  }

  /** Returns a view of this router that passes the shard ID of each call to {@code listener}. */
  public ShardRouter withCallListener(IntConsumer listener) {
    return new ShardRouter(this, listener);
  }

  /** Returns the current map. Group keys and address their shards with the same instance. */
  public ShardMap getShardMap() {
    return Objects.requireNonNull(shardMap.get());
  }

  public ClusterVersion getClusterVersion() {
    return Objects.requireNonNull(clusterVersion.get());
  }

  public void setClusterVersion(ClusterVersion latest) {
    clusterVersion.set(latest);
  }

  /** Replaces the map with a later one, and keeps the splits that shards have reported. */
  public void updateShardMap(ShardMap latest) {
    synchronized (shardMap) {
      ShardMap merged = latest;
      for (ShardMap.Shard known : getShardMap().shards()) {
        merged = merged.observeRange(known.id(), known.range().lastKey());
      }
      setShardMap(merged);
    }
  }

  /** Records that a replica of the shard has applied a range that ends at {@code lastKey}. */
  public void observeRange(int shardId, long lastKey) {
    synchronized (shardMap) {
      setShardMap(getShardMap().observeRange(shardId, lastKey));
    }
  }

  private void setShardMap(ShardMap map) {
    map.shards().forEach(shard -> setMembers(shard.id(), shard.nodeIds()));
    shardMap.set(map);
  }

  /** Sets the nodes that are asked who leads a group, which need not be a shard. */
  public void setMembers(int groupId, List<Integer> nodeIds) {
    calls.setMembers(groupId, nodeIds);
  }

  public int getNodeId() {
    return nodeId;
  }

  public int getShardId(NodeId node) {
    return getShardMap().getShardId(node.placementKey());
  }

  /** Returns the node that last led the shard, as far as this router knows, or 0. */
  public int findLeaderNodeId(int shardId) {
    return calls.findLeaderNodeId(shardId);
  }

  /** Returns a scheduler for short timers that belong to no shard. */
  public Scheduler getScheduler() {
    return scheduler;
  }

  public void addReplica(int shardId, LocalReplica replica) {
    calls.getEndpoint().addReplica(shardId, new CallSequencer(nodeId, shardId, replica));
  }

  /** Returns null unless this node has a follower of the shard. */
  public @Nullable CommitWitness findWitness(int shardId) {
    LocalReplica replica = calls.getEndpoint().findReplica(shardId);
    return replica == null ? null : replica.getWitness();
  }

  public void removeReplica(int shardId) {
    calls.getEndpoint().removeReplica(shardId);
  }

  /** Runs {@code step} with the current map, and again while it fails because that is stale. */
  public <T> CompletableFuture<T> route(Function<ShardMap, CompletableFuture<T>> step) {
    return route(step, MAX_REROUTE_COUNT);
  }

  private <T> CompletableFuture<T> route(
      Function<ShardMap, CompletableFuture<T>> step, int remainingCount) {
    ShardMap usedMap = getShardMap();
    return step.apply(usedMap)
        .exceptionallyCompose(
            error -> {
              Throwable cause = error instanceof CompletionException ? error.getCause() : error;
              if (!(cause instanceof StaleShardMapException) || remainingCount == 0) {
                return CompletableFuture.failedFuture(error);
              }
              boolean hasNewShard = getShardMap().shards().size() > usedMap.shards().size();
              return Futures.delay(scheduler, hasNewShard ? 0 : REROUTE_DELAY_MILLIS)
                  .thenComposeAsync(
                      _ -> route(step, remainingCount - 1), environment.getCommitPool());
            });
  }

  /**
   * Calls every shard, and completes with the responses in key order. Their ranges cover each key
   * once: after a split, all shards are called again.
   */
  public CompletableFuture<List<ShardResponse>> callAll(ShardRequest.Builder request) {
    int groupSize = Math.max(1, MAX_BROADCAST_BYTES / (1 + request.build().getSerializedSize()));
    return route(map -> Futures.collect(callInGroups(map.shards(), request, groupSize)));
  }

  /** Calls each group of {@code groupSize} shards once the previous one has answered or failed. */
  private List<CompletableFuture<ShardResponse>> callInGroups(
      List<ShardMap.Shard> shards, ShardRequest.Builder request, int groupSize) {
    List<CompletableFuture<ShardResponse>> responses = new ArrayList<>();
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    for (int start = 0; start < shards.size(); start += groupSize) {
      List<ShardMap.Shard> group =
          shards.subList(start, Math.min(shards.size(), start + groupSize));
      CompletableFuture<List<CompletableFuture<ShardResponse>>> sent =
          previous.handle((_, _) -> callEach(group, _ -> request));
      IntStream.range(0, group.size())
          .forEach(index -> responses.add(sent.thenCompose(replies -> replies.get(index))));
      previous = sent.thenCompose(Futures::collect);
    }
    return responses;
  }

  /**
   * As {@link #call(ShardMap.Shard, ShardRequest.Builder)} for each of {@code shards}. The requests
   * to one node share a message, as do its prompt replies.
   */
  public List<CompletableFuture<ShardResponse>> callEach(
      List<ShardMap.Shard> shards, Function<ShardMap.Shard, ShardRequest.Builder> createRequest) {
    List<RpcMessage.Builder> messages = new ArrayList<>(shards.size());
    for (ShardMap.Shard shard : shards) {
      callListener.accept(shard.id());
      messages.add(
          createMessage(
              shard.id(),
              createRequest.apply(shard).setExpectedLastKey(shard.range().lastKey()).build()));
    }
    List<CompletableFuture<ShardResponse>> replies = calls.startCalls(messages);
    return IntStream.range(0, shards.size())
        .mapToObj(index -> handleReply(messages.get(index), replies.get(index), MAX_SEQUENCE_COUNT))
        .toList();
  }

  /** Calls the shard that owns {@code placementKey}, also across a split. */
  public CompletableFuture<ShardResponse> callOwner(
      long placementKey, ShardRequest.Builder request) {
    return route(map -> call(map.getOwner(placementKey), request));
  }

  /** Also fails with {@link StaleShardMapException}, unless the shard has exactly this range. */
  public CompletableFuture<ShardResponse> call(ShardMap.Shard shard, ShardRequest.Builder request) {
    return call(shard.id(), request.setExpectedLastKey(shard.range().lastKey()));
  }

  /**
   * Sends a request that does not depend on the shard's range. Fails with the handler's error, or
   * with {@code UNAVAILABLE} and an unknown outcome.
   */
  public CompletableFuture<ShardResponse> call(int shardId, ShardRequest.Builder request) {
    if (!calls.hasRoute(shardId)) {
      return CompletableFuture.failedFuture(new StaleShardMapException(shardId));
    }
    callListener.accept(shardId);
    return sendRequest(shardId, request.build(), MAX_SEQUENCE_COUNT);
  }

  private CompletableFuture<ShardResponse> sendRequest(
      int shardId, ShardRequest request, int remainingCount) {
    RpcMessage.Builder message = createMessage(shardId, request);
    StageEvent call = StageEvent.start("call", request.getKindCase(), shardId);
    return handleReply(message, call.finishWith(calls.startCall(message)), remainingCount);
  }

  private static RpcMessage.Builder createMessage(int shardId, ShardRequest request) {
    return RpcMessage.newBuilder().setShardId(shardId).setRequest(request);
  }

  private CompletableFuture<ShardResponse> handleReply(
      RpcMessage.Builder message, CompletableFuture<ShardResponse> reply, int remainingCount) {
    int shardId = message.getShardId();
    ShardRequest request = message.getRequest();
    return reply.thenCompose(
        response -> {
          if (response.hasActualLastKey()) {
            observeRange(shardId, response.getActualLastKey());
            throw new StaleShardMapException(shardId);
          }
          if (!response.hasSequence() || request.hasIssueSequence()) {
            return CompletableFuture.completedFuture(response);
          }
          if (remainingCount == 0) {
            throw Futures.createUnavailable(
                "concurrent requests to shard " + shardId + " keep preceding this one");
          }
          return sendRequest(
              shardId,
              request.toBuilder().setSequence(response.getSequence()).build(),
              remainingCount - 1);
        });
  }
}
