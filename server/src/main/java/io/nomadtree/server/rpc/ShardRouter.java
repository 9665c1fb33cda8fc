package io.nomadtree.server.rpc;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Sends requests to the leaders of shards. It resends a request when the leader changes or a
 * message may have been lost, so handlers must be idempotent. While a call is slow and its node is
 * silent, it asks all of the shard's replicas who leads, which tells a busy leader from a dead or
 * cut-off one.
 *
 * <p>Thread-safe. Futures complete on any thread, never under the router's lock.
 */
public final class ShardRouter {
  private static final long SWEEP_INTERVAL_MILLIS = 50;
  private static final long FIRST_RESEND_MILLIS = 1000;
  private static final long CALL_TIMEOUT_MILLIS = 60_000;

  /** Calls fail once no leader of their shard has answered for this long. */
  private static final long UNREACHABLE_MILLIS = 2500;

  /**
   * A node that has replied this recently would reject a call if it no longer led: its followers
   * wait longer before they elect another leader.
   */
  private static final long RESPONSIVE_MILLIS = 1000;

  /** Even a call to an unreachable shard gets this long to find a new leader. */
  private static final long MIN_CALL_MILLIS = 100;

  /** After a split, a request waits this long at a time for this node to receive the new map. */
  private static final long REROUTE_DELAY_MILLIS = 50;

  private static final int MAX_REROUTE_COUNT = 50;

  /** How many sequence numbers one call accepts from a {@link CallSequencer}. */
  private static final int MAX_SEQUENCE_COUNT = 1000;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Route {
    List<Integer> memberNodeIds;
    int leaderNodeId;
    long term;
    long silentSinceMillis = NEVER;

    Route(List<Integer> memberNodeIds) {
      this.memberNodeIds = memberNodeIds;
      leaderNodeId = memberNodeIds.getFirst();
    }
  }

  private static final class Call {
    final RpcMessage message;
    final Route route;
    final long startMillis;
    final CompletableFuture<ShardResponse> result = new CompletableFuture<>();
    int targetNodeId;
    long sentMillis;
    long resendDelayMillis = FIRST_RESEND_MILLIS;

    Call(RpcMessage message, Route route, long startMillis) {
      this.message = message;
      this.route = route;
      this.startMillis = startMillis;
    }
  }

  private final int nodeId;
  private final Environment environment;
  private final Scheduler scheduler;
  private final RpcEndpoint endpoint;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<Integer, Long> lastReplyMillisByNodeId = new HashMap<>();
  private volatile ShardMap shardMap;
  private long nextCallId;
  private boolean isSweepScheduled;

  public ShardRouter(int nodeId, ShardMap shardMap, Environment environment, Transport transport) {
    this.nodeId = nodeId;
    this.shardMap = shardMap;
    this.environment = environment;
    scheduler = environment.createScheduler("router");
    // A reply to a call of an earlier process must not match a call of this one.
    nextCallId = environment.nextRandomLong();
    addRoutes(shardMap);
    endpoint =
        new RpcEndpoint(
            nodeId,
            transport,
            environment.getCommitPool(),
            new RpcEndpoint.Listener() {
              @Override
              public void onReply(int senderNodeId, RpcMessage reply) {
                handleReply(senderNodeId, reply);
              }

              @Override
              public void onDisconnect(int peerNodeId) {
                handleDisconnect(peerNodeId);
              }
            });
    endpoint.start();
  }

  /** Returns the current map. Group keys and address their shards with the same instance. */
  public ShardMap getShardMap() {
    return shardMap;
  }

  /** Replaces the map with a later one, and keeps the splits that shards have reported. */
  public synchronized void updateShardMap(ShardMap latest) {
    ShardMap merged = latest;
    for (ShardMap.Shard known : shardMap.shards()) {
      merged = merged.observeRange(known.id(), known.range().lastKey());
    }
    addRoutes(merged);
    shardMap = merged;
  }

  /** Records that a replica of the shard has applied a range that ends at {@code lastKey}. */
  public synchronized void observeRange(int shardId, long lastKey) {
    ShardMap updated = shardMap.observeRange(shardId, lastKey);
    addRoutes(updated);
    shardMap = updated;
  }

  private void addRoutes(ShardMap map) {
    map.shards().forEach(shard -> setMembers(shard.id(), shard.nodeIds()));
  }

  /** Sets the nodes that are asked who leads a group, which need not be a shard. */
  public synchronized void setMembers(int groupId, List<Integer> nodeIds) {
    routes.computeIfAbsent(groupId, _ -> new Route(nodeIds)).memberNodeIds = nodeIds;
  }

  public int getShardId(NodeId node) {
    return shardMap.getShardId(node.placementKey());
  }

  /** Returns the node that last led the shard, as far as this router knows, or 0. */
  public synchronized int findLeaderNodeId(int shardId) {
    return getRoute(shardId).leaderNodeId;
  }

  /** Returns a scheduler for short timers that belong to no shard. */
  public Scheduler getScheduler() {
    return scheduler;
  }

  public void addReplica(int shardId, LocalReplica replica) {
    endpoint.addReplica(shardId, new CallSequencer(nodeId, shardId, replica));
  }

  public void removeReplica(int shardId) {
    endpoint.removeReplica(shardId);
  }

  /** Runs {@code step} with the current map, and again while it fails because that is stale. */
  public <T> CompletableFuture<T> route(Function<ShardMap, CompletableFuture<T>> step) {
    return route(step, MAX_REROUTE_COUNT);
  }

  private <T> CompletableFuture<T> route(
      Function<ShardMap, CompletableFuture<T>> step, int remainingCount) {
    ShardMap usedMap = shardMap;
    return step.apply(usedMap)
        .exceptionallyCompose(
            error -> {
              Throwable cause = error instanceof CompletionException ? error.getCause() : error;
              if (!(cause instanceof StaleShardMapException) || remainingCount == 0) {
                return CompletableFuture.failedFuture(error);
              }
              boolean hasNewShard = shardMap.shards().size() > usedMap.shards().size();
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
    return route(
        map -> Futures.collect(map.shards().stream().map(shard -> call(shard, request)).toList()));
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
    if (!routes.containsKey(shardId)) {
      return CompletableFuture.failedFuture(new StaleShardMapException(shardId));
    }
    return sendRequest(shardId, request.build(), MAX_SEQUENCE_COUNT);
  }

  private CompletableFuture<ShardResponse> sendRequest(
      int shardId, ShardRequest request, int remainingCount) {
    return startCall(RpcMessage.newBuilder().setShardId(shardId).setRequest(request))
        .thenCompose(
            response -> {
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

  private CompletableFuture<ShardResponse> startCall(RpcMessage.Builder message) {
    Route route = getRoute(message.getShardId());
    List<Runnable> actions = new ArrayList<>(1);
    Call call;
    synchronized (this) {
      long nowMillis = environment.getMonotonicMillis();
      call = new Call(message.setCallId(nextCallId++).build(), route, nowMillis);
      calls.put(call.message.getCallId(), call);
      dispatch(call, nowMillis, actions);
      scheduleSweep();
    }
    actions.forEach(Runnable::run);
    return call.result;
  }

  private Route getRoute(int shardId) {
    return Objects.requireNonNull(routes.get(shardId), "unknown shard");
  }

  private void dispatch(Call call, long nowMillis, List<Runnable> actions) {
    int targetNodeId = call.route.leaderNodeId;
    call.targetNodeId = targetNodeId;
    call.sentMillis = nowMillis;
    if (targetNodeId != 0) {
      actions.add(() -> endpoint.send(targetNodeId, call.message));
    }
  }

  private void handleReply(int senderNodeId, RpcMessage reply) {
    List<Runnable> actions = new ArrayList<>(1);
    synchronized (this) {
      lastReplyMillisByNodeId.put(senderNodeId, environment.getMonotonicMillis());
      Route route = routes.get(reply.getShardId());
      if (route == null) {
        // The reply is for an earlier process, which knew a later map.
        return;
      }
      if (reply.hasLeaderHint()) {
        handleHint(senderNodeId, route, reply, actions);
      } else {
        route.silentSinceMillis = NEVER;
        Call call = calls.remove(reply.getCallId());
        if (call != null) {
          actions.add(() -> complete(call, reply));
        }
      }
    }
    actions.forEach(Runnable::run);
  }

  private void complete(Call call, RpcMessage reply) {
    if (reply.hasError()) {
      call.result.completeExceptionally(new NomadtreeException(reply.getError()));
    } else if (reply.getResponse().hasActualLastKey()) {
      observeRange(reply.getShardId(), reply.getResponse().getActualLastKey());
      call.result.completeExceptionally(new StaleShardMapException(reply.getShardId()));
    } else {
      call.result.complete(reply.getResponse());
    }
  }

  private void handleHint(int senderNodeId, Route route, RpcMessage reply, List<Runnable> actions) {
    LeaderHint hint = reply.getLeaderHint();
    Call rejected = calls.get(reply.getCallId());
    if (rejected != null && rejected.targetNodeId == senderNodeId) {
      rejected.targetNodeId = 0;
    }
    boolean isServing = hint.getNodeId() == senderNodeId && hint.getTerm() >= route.term;
    if (isServing) {
      route.silentSinceMillis = NEVER;
    } else if (route.leaderNodeId == senderNodeId) {
      route.leaderNodeId = 0;
    }
    if (isServing || (hint.getNodeId() != 0 && hint.getTerm() > route.term)) {
      route.leaderNodeId = hint.getNodeId();
      route.term = hint.getTerm();
      for (Call call : calls.values()) {
        if (call.route.equals(route) && call.targetNodeId != route.leaderNodeId) {
          dispatch(call, environment.getMonotonicMillis(), actions);
        }
      }
    }
  }

  private synchronized void handleDisconnect(int peerNodeId) {
    for (Route route : routes.values()) {
      if (route.leaderNodeId == peerNodeId) {
        route.leaderNodeId = 0;
      }
    }
    for (Call call : calls.values()) {
      if (call.targetNodeId == peerNodeId) {
        call.targetNodeId = 0;
      }
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !calls.isEmpty()) {
      isSweepScheduled = true;
      scheduler.schedule(this::sweep, SWEEP_INTERVAL_MILLIS);
    }
  }

  private void sweep() {
    List<Runnable> actions = new ArrayList<>();
    synchronized (this) {
      long nowMillis = environment.getMonotonicMillis();
      Set<Integer> slowShardIds = new TreeSet<>();
      calls.values().removeIf(call -> expire(call, nowMillis, actions));
      for (Call call : calls.values()) {
        if (call.targetNodeId == 0 || nowMillis - call.startMillis >= SWEEP_INTERVAL_MILLIS) {
          slowShardIds.add(call.message.getShardId());
        }
        if (nowMillis - call.sentMillis >= call.resendDelayMillis) {
          call.resendDelayMillis *= 2;
          dispatch(call, nowMillis, actions);
        }
      }
      for (int shardId : slowShardIds) {
        Route route = getRoute(shardId);
        route.silentSinceMillis = Math.min(route.silentSinceMillis, nowMillis);
        if (isLeaderResponsive(route, nowMillis)) {
          continue;
        }
        RpcMessage query =
            RpcMessage.newBuilder()
                .setCallId(nextCallId++)
                .setShardId(shardId)
                .setFindLeader(true)
                .build();
        route.memberNodeIds.forEach(member -> actions.add(() -> endpoint.send(member, query)));
      }
      isSweepScheduled = false;
      scheduleSweep();
    }
    actions.forEach(Runnable::run);
  }

  /** Under load many calls are slow, and a query for each would cost more than the calls. */
  private boolean isLeaderResponsive(Route route, long nowMillis) {
    Long lastReplyMillis = lastReplyMillisByNodeId.get(route.leaderNodeId);
    return lastReplyMillis != null
        && nowMillis - Math.min(lastReplyMillis, route.silentSinceMillis) < RESPONSIVE_MILLIS;
  }

  private static boolean expire(Call call, long nowMillis, List<Runnable> actions) {
    long ageMillis = nowMillis - call.startMillis;
    boolean isUnreachable =
        call.route.silentSinceMillis <= nowMillis - UNREACHABLE_MILLIS
            && ageMillis >= MIN_CALL_MILLIS;
    if (!isUnreachable && ageMillis < CALL_TIMEOUT_MILLIS) {
      return false;
    }
    String message =
        "shard "
            + call.message.getShardId()
            + (isUnreachable ? " has no reachable leader" : " did not answer in time");
    actions.add(() -> call.result.completeExceptionally(Futures.createUnavailable(message)));
    return true;
  }
}
