package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the token endings from whichever shard answers, so that a request needs no other shard than
 * those of its own data. Thread-safe.
 */
public final class TokenEndingSource {
  /** After this time without an answer from the preferred shard, all shards are asked. */
  private static final long HEDGE_DELAY_MILLIS = 100;

  private final ShardRouter router;
  private volatile int preferredShardId;

  public TokenEndingSource(ShardRouter router) {
    this.router = router;
    preferredShardId = router.getShardId(NodeId.ROOT);
  }

  /** Fails with {@code UNAVAILABLE} if no shard answers. */
  public CompletableFuture<TokenEndingList> readEndings(long knownDigest) {
    CompletableFuture<TokenEndingList> result = new CompletableFuture<>();
    var _ = askShard(preferredShardId, knownDigest, result);
    var _ =
        Futures.delay(router.getScheduler(), HEDGE_DELAY_MILLIS)
            .thenCompose(
                _ -> {
                  List<ShardMap.Shard> shards =
                      result.isDone() ? List.of() : router.getShardMap().shards();
                  return Futures.collect(
                      shards.stream()
                          .map(shard -> askShard(shard.id(), knownDigest, result))
                          .toList());
                })
            .whenComplete(
                (_, _) -> {
                  if (!result.isDone()) {
                    result.completeExceptionally(
                        Futures.createUnavailable(
                            "no shard has a leader that this node can reach"));
                  }
                });
    return result;
  }

  /** The returned future completes normally, also if the call fails. */
  private CompletableFuture<Void> askShard(
      int shardId, long knownDigest, CompletableFuture<TokenEndingList> result) {
    InspectionRequest.Builder request = InspectionRequest.newBuilder().setTokenEndings(knownDigest);
    return router
        .call(shardId, ShardRequest.newBuilder().setInspection(request))
        .thenAccept(
            response -> {
              if (result.complete(response.getInspection().getTokenEndings())) {
                preferredShardId = shardId;
              }
            })
        .exceptionally(_ -> null);
  }
}
