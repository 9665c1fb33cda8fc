package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.RpcMessage;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The calls of one node that await their replies. It resends a request when the leader changes or a
 * message may have been lost. While a call is slow and its node is silent, it asks all of the
 * group's replicas who leads, which tells a busy leader from a dead or cut-off one.
 *
 * <p>Thread-safe. Futures complete on any thread, never under this object's lock.
 */
final class LeaderCalls {
  private static final long SWEEP_INTERVAL_MILLIS = 50;
  private static final int MAX_QUERIES_PER_SWEEP = 64;

  /** A member is asked again once it has answered, or after this time. */
  private static final long QUERY_TIMEOUT_MILLIS = 500;

  private static final long FIRST_RESEND_MILLIS = 1000;

  /** Calls fail once no leader of their shard has answered for this long. */
  private static final long UNREACHABLE_MILLIS = 2500;

  /**
   * A node that has replied this recently would reject a call if it no longer led: its followers
   * wait longer before they elect another leader.
   */
  private static final long RESPONSIVE_MILLIS = 250;

  /** Even a call to an unreachable shard gets this long to find a new leader. */
  private static final long MIN_CALL_MILLIS = 100;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Route {
    List<Integer> memberNodeIds;
    int leaderNodeId;
    long term;
    long silentSinceMillis = NEVER;

    /** When the members whose answers are outstanding were asked who leads. */
    final Map<Integer, Long> queryMillisByNodeId = new HashMap<>(0);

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

  private final Environment environment;
  private final Scheduler scheduler;
  private final RpcEndpoint endpoint;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<Integer, Long> lastReplyMillisByNodeId = new HashMap<>();
  private long nextCallId;
  private boolean isSweepScheduled;
  private long sweepCount;

  LeaderCalls(int nodeId, Environment environment, Scheduler scheduler, Transport transport) {
    this.environment = environment;
    this.scheduler = scheduler;
    // A reply to a call of an earlier process must not match a call of this one.
    nextCallId = environment.nextRandomLong();
    endpoint =
        new RpcEndpoint(
            nodeId,
            transport,
            environment.getCommitPool(),
            scheduler,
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

  RpcEndpoint getEndpoint() {
    return endpoint;
  }

  boolean hasRoute(int groupId) {
    return routes.containsKey(groupId);
  }

  synchronized void setMembers(int groupId, List<Integer> nodeIds) {
    routes.computeIfAbsent(groupId, _ -> new Route(nodeIds)).memberNodeIds = nodeIds;
  }

  synchronized int findLeaderNodeId(int groupId) {
    return getRoute(groupId).leaderNodeId;
  }

  /** Fails with the handler's error, or with {@code UNAVAILABLE} and an unknown outcome. */
  CompletableFuture<ShardResponse> startCall(RpcMessage.Builder message) {
    Call call;
    int targetNodeId;
    synchronized (this) {
      call = addCall(message);
      targetNodeId = call.targetNodeId;
    }
    if (targetNodeId != 0) {
      endpoint.send(targetNodeId, call.message);
    }
    return call.result;
  }

  /** As {@link #startCall} for each of {@code messages}, with one message to each node. */
  List<CompletableFuture<ShardResponse>> startCalls(List<RpcMessage.Builder> messages) {
    List<CompletableFuture<ShardResponse>> results = new ArrayList<>(messages.size());
    Map<Integer, List<RpcMessage>> batchesByNodeId = new TreeMap<>();
    synchronized (this) {
      for (RpcMessage.Builder message : messages) {
        Call call = addCall(message);
        results.add(call.result);
        if (call.targetNodeId != 0) {
          batchesByNodeId
              .computeIfAbsent(call.targetNodeId, _ -> new ArrayList<>())
              .add(call.message);
        }
      }
    }
    batchesByNodeId.forEach(endpoint::sendBatch);
    return results;
  }

  private Call addCall(RpcMessage.Builder message) {
    Route route = getRoute(message.getShardId());
    Call call =
        new Call(message.setCallId(nextCallId++).build(), route, environment.getMonotonicMillis());
    call.targetNodeId = route.leaderNodeId;
    call.sentMillis = call.startMillis;
    calls.put(call.message.getCallId(), call);
    scheduleSweep();
    return call;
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

  private static void complete(Call call, RpcMessage reply) {
    if (reply.hasError()) {
      call.result.completeExceptionally(new NomadtreeException(reply.getError()));
    } else {
      call.result.complete(reply.getResponse());
    }
  }

  private void handleHint(int senderNodeId, Route route, RpcMessage reply, List<Runnable> actions) {
    route.queryMillisByNodeId.remove(senderNodeId);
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
      route.queryMillisByNodeId.remove(peerNodeId);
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
        // The shards take turns, so that a cluster that starts is not flooded with queries.
        if (isLeaderResponsive(route, nowMillis)
            || (sweepCount + shardId) % Math.ceilDiv(slowShardIds.size(), MAX_QUERIES_PER_SWEEP)
                != 0) {
          continue;
        }
        RpcMessage query =
            RpcMessage.newBuilder()
                .setCallId(nextCallId++)
                .setShardId(shardId)
                .setFindLeader(true)
                .build();
        for (int member : route.memberNodeIds) {
          Long queryMillis = route.queryMillisByNodeId.get(member);
          if (queryMillis == null || nowMillis - queryMillis >= QUERY_TIMEOUT_MILLIS) {
            route.queryMillisByNodeId.put(member, nowMillis);
            actions.add(() -> endpoint.send(member, query));
          }
        }
      }
      sweepCount++;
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
    if (!isUnreachable && ageMillis < ShardRouter.CALL_TIMEOUT_MILLIS) {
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
