package io.nomadtree.server.shard;

import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardQuorum;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * <em>Closes</em> a timestamp: the shards of a write quorum each log a ceiling at or above it. A
 * commit that begins later and has a read quorum among its participants then gets a higher
 * timestamp, whatever the clocks read. Confined to the shard's scheduler.
 */
final class TimestampCloser {
  private final Leadership leadership;
  private final ShardRouter router;
  private long closedThrough;
  private long requestedThrough;
  private CompletableFuture<Void> lastRequest = CompletableFuture.completedFuture(null);

  TimestampCloser(Leadership leadership, ShardRouter router) {
    this.leadership = leadership;
    this.router = router;
  }

  long getClosedThrough() {
    return closedThrough;
  }

  /** Completes on the scheduler, or fails with {@code UNAVAILABLE} if no write quorum answers. */
  CompletableFuture<Void> closeTimestamp(long timestamp, ShardQuorum quorum) {
    if (timestamp <= closedThrough) {
      return CompletableFuture.completedFuture(null);
    }
    if (timestamp > requestedThrough || lastRequest.isDone()) {
      leadership.observe(timestamp);
      requestedThrough = timestamp;
      lastRequest =
          callShards(timestamp, quorum)
              .thenRun(() -> closedThrough = Math.max(closedThrough, timestamp));
    }
    return lastRequest;
  }

  private CompletableFuture<Void> callShards(long timestamp, ShardQuorum quorum) {
    HeadersRequest emptyRead = HeadersRequest.newBuilder().setMinimumTimestamp(timestamp).build();
    ShardMap map = router.getShardMap();
    List<ShardMap.Shard> shards =
        quorum.getShardIds().stream().filter(map::containsShard).map(map::getShard).toList();
    List<CompletableFuture<ShardResponse>> calls =
        router.callEach(shards, _ -> ShardRequest.newBuilder().setHeaders(emptyRead));
    Set<Integer> openShardIds = new HashSet<>(quorum.getShardIds());
    Set<Integer> failedShardIds = new HashSet<>(openShardIds);
    failedShardIds.removeIf(map::containsShard);
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable checkOutcome =
        () -> {
          if (result.isDone()) {
            return;
          }
          if (!quorum.isReadQuorum(openShardIds)) {
            result.complete(null);
          } else if (quorum.isReadQuorum(failedShardIds)) {
            result.completeExceptionally(
                Futures.createUnavailable(
                    "shard %d cannot end the lease on a shared partition while shards %s are down"
                        .formatted(leadership.getShardId(), failedShardIds)));
          }
        };
    for (int i = 0; i < shards.size(); i++) {
      int shardId = shards.get(i).id();
      Futures.onComplete(
          // The shard can have split.
          calls.get(i).exceptionallyCompose(_ -> repeatCall(shardId, emptyRead)),
          leadership.getExecutor(),
          _ -> {
            openShardIds.remove(shardId);
            checkOutcome.run();
          },
          _ -> {
            failedShardIds.add(shardId);
            checkOutcome.run();
          });
    }
    return result;
  }

  private CompletableFuture<ShardResponse> repeatCall(int shardId, HeadersRequest read) {
    return router.route(
        map -> router.call(map.getShard(shardId), ShardRequest.newBuilder().setHeaders(read)));
  }
}
