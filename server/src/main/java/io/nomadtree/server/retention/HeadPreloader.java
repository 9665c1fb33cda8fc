package io.nomadtree.server.retention;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.tree.TreeStore;
import java.util.concurrent.CompletableFuture;

/**
 * Loads a new leader's heads, in key order and in small steps, while the cache has room. Later
 * syncs then validate without a disk read. Confined to the shard's scheduler.
 */
public final class HeadPreloader {
  private static final int PARTITIONS_PER_STEP = 128;

  private final Leadership leadership;

  public HeadPreloader(Leadership leadership) {
    this.leadership = leadership;
  }

  public void start() {
    continueFrom(leadership.getRange().firstKey());
  }

  private void continueFrom(long placementKey) {
    TreeStore tree = leadership.getState().getTree();
    long lastKey = leadership.getRange().lastKey();
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> tree.preloadHeads(placementKey, lastKey, PARTITIONS_PER_STEP),
            leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        nextKey -> nextKey.ifPresent(this::continueFrom),
        // A request that needs the partition meets the same failure, and reports it.
        _ -> {});
  }
}
