package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.AnyShardCall;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the cluster's epochs, which never change once the cluster serves. Its backup
 * timestamps can be out of date. Thread-safe.
 */
final class EpochCache {
  private final ShardRouter router;
  private volatile @Nullable Epochs epochs;

  EpochCache(ShardRouter router) {
    this.router = router;
  }

  /** Without a copy, it needs an answer from any one shard. */
  CompletableFuture<Epochs> getEpochs() {
    Epochs cached = epochs;
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return AnyShardCall.call(
            router,
            router.getShardId(NodeId.ROOT),
            ShardRequest.newBuilder().setReadEpochState(true))
        .thenApply(
            answer -> {
              Epochs received = new Epochs(answer.response().getEpochState());
              epochs = received;
              return received;
            });
  }
}
