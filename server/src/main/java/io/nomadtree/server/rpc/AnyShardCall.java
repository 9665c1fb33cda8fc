package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A read that any shard can answer. It asks one shard, and a growing number of others while none
 * has answered, so a slow shard does not make every node ask every shard. Used once.
 */
public final class AnyShardCall {
  private static final long WAVE_DELAY_MILLIS = 100;
  private static final int GROWTH_FACTOR = 8;

  public record Answer(int shardId, ShardResponse response) {}

  private final ShardRouter router;
  private final ShardRequest request;
  private final List<ShardMap.Shard> shards;
  private final AtomicInteger remainingCount;
  private final CompletableFuture<Answer> result = new CompletableFuture<>();

  private AnyShardCall(ShardRouter router, int firstShardId, ShardRequest request) {
    this.router = router;
    this.request = request;
    ShardMap map = router.getShardMap();
    shards = new ArrayList<>(map.shards());
    Collections.rotate(shards, -shards.indexOf(map.getShard(firstShardId)));
    remainingCount = new AtomicInteger(shards.size());
  }

  /** Yields the first answer, or fails with the last error once all shards have failed. */
  public static CompletableFuture<Answer> call(
      ShardRouter router, int firstShardId, ShardRequest.Builder request) {
    AnyShardCall call = new AnyShardCall(router, firstShardId, request.build());
    call.sendWave(0, 1);
    return call.result;
  }

  private void sendWave(int firstIndex, int count) {
    int endIndex = Math.min(shards.size(), firstIndex + count);
    for (ShardMap.Shard shard : shards.subList(firstIndex, endIndex)) {
      Futures.onComplete(
          router.callOwner(shard.range().firstKey(), request.toBuilder()),
          Runnable::run,
          response -> result.complete(new Answer(shard.id(), response)),
          this::recordFailure);
    }
    if (endIndex < shards.size()) {
      router
          .getScheduler()
          .schedule(
              () -> {
                if (!result.isDone()) {
                  sendWave(endIndex, GROWTH_FACTOR * count);
                }
              },
              WAVE_DELAY_MILLIS);
    }
  }

  private void recordFailure(NomadtreeException error) {
    if (remainingCount.decrementAndGet() == 0) {
      result.completeExceptionally(error);
    }
  }
}
