package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A read that any shard can answer. It asks one shard, and three more if that is slow. It asks
 * growing numbers of others only while none of the asked ones has a leader, because a cluster that
 * is slow from overload must not get further calls. Used once.
 */
public final class AnyShardCall {
  private static final long WAVE_DELAY_MILLIS = 100;
  private static final int HEDGED_SHARD_COUNT = 4;
  private static final int GROWTH_FACTOR = 3;

  public record Answer(int shardId, ShardResponse response) {}

  private final ShardRouter router;
  private final ShardRequest request;
  private final List<ShardMap.Shard> shards;
  private final Set<Integer> failedShardIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Answer> result = new CompletableFuture<>();

  private AnyShardCall(ShardRouter router, int firstShardId, ShardRequest request) {
    this.router = router;
    this.request = request;
    ShardMap map = router.getShardMap();
    shards = new ArrayList<>(map.shards());
    Collections.rotate(shards, -shards.indexOf(map.getShard(firstShardId)));
  }

  /** Yields the first answer, or fails with the last error once all shards have failed. */
  public static CompletableFuture<Answer> call(
      ShardRouter router, int firstShardId, ShardRequest.Builder request) {
    AnyShardCall call = new AnyShardCall(router, firstShardId, request.build());
    call.sendWave(0, 1);
    return call.result;
  }

  private void sendWave(int firstIndex, int endIndex) {
    for (ShardMap.Shard shard : shards.subList(firstIndex, endIndex)) {
      Futures.onComplete(
          router.callOwner(shard.range().firstKey(), request.toBuilder()),
          Runnable::run,
          response -> result.complete(new Answer(shard.id(), response)),
          error -> recordFailure(shard, error));
    }
    if (endIndex < shards.size()) {
      scheduleWave(endIndex);
    }
  }

  private void scheduleWave(int askedCount) {
    router.getScheduler().schedule(() -> continueCall(askedCount), WAVE_DELAY_MILLIS);
  }

  private void continueCall(int askedCount) {
    if (result.isDone()) {
      return;
    }
    if (askedCount < HEDGED_SHARD_COUNT) {
      sendWave(askedCount, Math.min(shards.size(), HEDGED_SHARD_COUNT));
    } else if (shards.subList(0, askedCount).stream().anyMatch(this::canStillAnswer)) {
      scheduleWave(askedCount);
    } else {
      sendWave(askedCount, Math.min(shards.size(), GROWTH_FACTOR * askedCount));
    }
  }

  private boolean canStillAnswer(ShardMap.Shard shard) {
    return !failedShardIds.contains(shard.id()) && router.findLeaderNodeId(shard.id()) != 0;
  }

  private void recordFailure(ShardMap.Shard shard, NomadtreeException error) {
    failedShardIds.add(shard.id());
    if (failedShardIds.size() == shards.size()) {
      result.completeExceptionally(error);
    }
  }
}
