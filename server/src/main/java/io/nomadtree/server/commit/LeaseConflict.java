package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.LeaseRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.PositionLeases;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An evaluation has changed headers that other commits can still rely on without a lock. */
final class LeaseConflict extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  private final transient List<NodeId> nodes;
  private final long through;

  private LeaseConflict(List<NodeId> nodes, long through) {
    super(ErrorCode.UNAVAILABLE, "other commits rely on the position of a node that would change");
    this.nodes = nodes;
    this.through = through;
  }

  /** Returns null if the last evaluation on {@code facts} can commit from {@code timestamp} on. */
  static @Nullable LeaseConflict find(ReadSet facts, long timestamp) {
    if (facts.leasesByNode.isEmpty() && facts.inheritedLease < timestamp) {
      return null;
    }
    List<NodeId> nodes = new ArrayList<>();
    long through = 0;
    for (int i = 0; i < facts.nodes.size(); i++) {
      NodeState state = facts.nodes.get(i);
      if (state.hasChangedHeaders()) {
        long lease = facts.leasesByNode.getOrDefault(state.node, 0L);
        through = Math.max(through, Math.max(lease, facts.inheritedLease));
        if (lease >= timestamp) {
          nodes.add(state.node);
        }
      }
    }
    return through < timestamp ? null : new LeaseConflict(nodes, through);
  }

  /** Stops the renewal of the leases, and then does as {@link #awaitEnd}. It needs no locks. */
  CompletableFuture<Void> revokeAndAwait(Leadership leadership, ShardRouter router) {
    Map<Integer, LeaseRequest.Builder> requestsByShard = new TreeMap<>();
    for (NodeId node : nodes) {
      requestsByShard
          .computeIfAbsent(router.getShardId(node), _ -> LeaseRequest.newBuilder().setRevokes(true))
          .addNodes(node.toBytes());
    }
    List<CompletableFuture<Long>> ends = new ArrayList<>();
    // The next attempt meets a shard that has failed or split.
    requestsByShard.forEach(
        (shardId, request) ->
            ends.add(
                router
                    .call(
                        router.getShardMap().getShard(shardId),
                        ShardRequest.newBuilder().setLease(request))
                    .handle(
                        (reply, _) -> reply == null ? 0 : reply.getLease().getRevokedThrough())));
    return Futures.collect(ends)
        .thenCompose(all -> awaitTimestamp(leadership, all.stream().reduce(through, Math::max)));
  }

  /** Completes on the scheduler once the leader issues only timestamps above the leases. */
  CompletableFuture<Void> awaitEnd(Leadership leadership) {
    return awaitTimestamp(leadership, through);
  }

  /** Without the wait, all commits of the shard would be dated in the future. */
  private static CompletableFuture<Void> awaitTimestamp(Leadership leadership, long timestamp) {
    return Futures.delay(
            leadership, PositionLeases.getRemainingMillis(leadership.getTime(), timestamp))
        .thenRunAsync(() -> leadership.observe(timestamp), leadership.getExecutor());
  }
}
