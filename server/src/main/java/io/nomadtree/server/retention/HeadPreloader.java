package io.nomadtree.server.retention;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.tree.TreeStore;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Loads a new leader's heads, in key order and in small steps, while the cache has room. Later
 * syncs then validate without a disk read. Confined to the shard's scheduler.
 */
public final class HeadPreloader {
  private static final int PARTITIONS_PER_STEP = 128;

  /** A longer step has waited for the disk, on one of the few threads that downloads need. */
  private static final long MAX_QUICK_STEP_MILLIS = 10;

  /** After such a step it pauses for this multiple of its time. */
  private static final int PAUSE_FACTOR = 7;

  /**
   * The least pause while the shard is written. Its syncs load the few heads that they need, and
   * after a failover their backlog needs all cores.
   */
  private static final long BUSY_PAUSE_MILLIS = 200;

  private record Step(OptionalLong nextKey, long millis) {}

  private final Leadership leadership;
  private long recordCount;

  public HeadPreloader(Leadership leadership) {
    this.leadership = leadership;
  }

  public void start() {
    recordCount = countRecords();
    continueFrom(leadership.getRange().firstKey());
  }

  private void continueFrom(long placementKey) {
    TreeStore tree = leadership.getState().getTree();
    long lastKey = leadership.getRange().lastKey();
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> runStep(tree, placementKey, lastKey), leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        this::finishStep,
        // A request that needs the partition meets the same failure, and reports it.
        _ -> {});
  }

  private Step runStep(TreeStore tree, long firstKey, long lastKey) {
    long startMillis = leadership.getEnvironment().getMonotonicMillis();
    OptionalLong nextKey = tree.preloadHeads(firstKey, lastKey, PARTITIONS_PER_STEP);
    return new Step(nextKey, leadership.getEnvironment().getMonotonicMillis() - startMillis);
  }

  private void finishStep(Step step) {
    long pauseMillis = step.millis > MAX_QUICK_STEP_MILLIS ? PAUSE_FACTOR * step.millis : 0;
    long previousCount = recordCount;
    recordCount = countRecords();
    long delayMillis = Math.max(pauseMillis, recordCount == previousCount ? 0 : BUSY_PAUSE_MILLIS);
    step.nextKey.ifPresent(key -> leadership.schedule(() -> continueFrom(key), delayMillis));
  }

  private long countRecords() {
    return leadership.getState().getTree().getDirtyPartitions().getAdditionCount();
  }
}
