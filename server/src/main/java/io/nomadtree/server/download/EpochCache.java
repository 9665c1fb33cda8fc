package io.nomadtree.server.download;

import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import java.util.List;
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

  /** Without a copy, it asks all shards, and needs an answer from only one. */
  CompletableFuture<Epochs> getEpochs() {
    Epochs cached = epochs;
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    CompletableFuture<Epochs> result = new CompletableFuture<>();
    List<CompletableFuture<Void>> answers =
        router.getShardMap().shards().stream()
            .map(
                shard ->
                    router
                        .callOwner(
                            shard.range().firstKey(),
                            ShardRequest.newBuilder().setReadEpochState(true))
                        .thenAccept(
                            response -> {
                              Epochs received = new Epochs(response.getEpochState());
                              epochs = received;
                              result.complete(received);
                            }))
            .toList();
    Futures.onComplete(
        Futures.collect(answers), Runnable::run, _ -> {}, result::completeExceptionally);
    return result;
  }
}
