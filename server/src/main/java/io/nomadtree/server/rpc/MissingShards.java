package io.nomadtree.server.rpc;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntSupplier;

/** The unavailable shards that one listing has left out, if it may. Thread-safe. */
public final class MissingShards {
  /** Lets each call fail. */
  public static final MissingShards FORBIDDEN = new MissingShards(false);

  private final boolean isAllowed;
  private final Set<Integer> shardIds = new ConcurrentSkipListSet<>();

  public MissingShards(boolean isAllowed) {
    this.isAllowed = isAllowed;
  }

  public boolean isAllowed() {
    return isAllowed;
  }

  /** Yields {@code fallback} if the shard of {@code call} is unavailable and may be left out. */
  public <T> CompletableFuture<T> recover(
      CompletableFuture<T> call, IntSupplier shardId, T fallback) {
    return !isAllowed
        ? call
        : call.exceptionallyCompose(
            error -> {
              if (!Futures.isShardUnavailable(error)) {
                return CompletableFuture.failedFuture(error);
              }
              shardIds.add(shardId.getAsInt());
              return CompletableFuture.completedFuture(fallback);
            });
  }

  public void addShardIds(Collection<Integer> ids) {
    shardIds.addAll(ids);
  }

  /** Returns them in ascending order. */
  public List<Integer> listShardIds() {
    return List.copyOf(shardIds);
  }
}
