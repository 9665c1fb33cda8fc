package io.nomadtree.server.inspection;

import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.rpc.AnyShardCall;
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
  private final ShardRouter router;
  private volatile int preferredShardId;

  public TokenEndingSource(ShardRouter router) {
    this.router = router;
    // Each node reads twice a second, so they must not all ask one leader.
    List<ShardMap.Shard> shards = router.getShardMap().shards();
    preferredShardId = shards.get(Math.floorMod(router.getNodeId() - 1, shards.size())).id();
  }

  /** Fails with {@code UNAVAILABLE} if no shard answers. */
  public CompletableFuture<TokenEndingList> readEndings(long knownDigest) {
    InspectionRequest.Builder request = InspectionRequest.newBuilder().setTokenEndings(knownDigest);
    return AnyShardCall.call(
            router, preferredShardId, ShardRequest.newBuilder().setInspection(request))
        .handle(
            (answer, error) -> {
              if (error != null) {
                throw Futures.createUnavailable("no shard has a leader that this node can reach");
              }
              preferredShardId = answer.shardId();
              return answer.response().getInspection().getTokenEndings();
            });
  }
}
