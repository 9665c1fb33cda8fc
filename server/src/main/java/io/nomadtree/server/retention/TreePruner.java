package io.nomadtree.server.retention;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.PartitionCompactor;
import java.util.OptionalLong;

/**
 * Removes the replaced field versions below the horizon, in passes over the heads of all partitions
 * of a shard. A pass costs much the same however little has expired, so passes are rare and slow.
 * Confined to the shard's scheduler.
 */
final class TreePruner {
  private static final int MAX_HEADS_PER_ENTRY = 1000;

  /** A pass starts once this fraction of the retained time has expired. */
  private static final int PASSES_PER_RETAINED_SPAN = 8;

  /** After each entry, the pruner pauses for this multiple of the time that computing it took. */
  private static final int PAUSE_FACTOR = 7;

  /** It no longer pauses if its last pass began this many times the retained time ago. */
  private static final int MAX_LAG_SPAN_COUNT = 4;

  /** {@code nextKey} is empty at the end of a pass. */
  private record Step(OptionalLong nextKey, long millis) {}

  private final Leadership leadership;
  private final ShardState state;
  private final PartitionMaintainer maintainer;

  /** The horizon at the start of the last pass, or 0. */
  private long passHorizon;

  private boolean isRunning;

  TreePruner(Leadership leadership, PartitionMaintainer maintainer) {
    this.maintainer = maintainer;
    this.leadership = leadership;
    state = leadership.getState();
  }

  /** Call it after the horizon has advanced. */
  void startIfDue() {
    maintainer.startIfDue();
    if (!isRunning && getLag() > getRetainedSpan() / PASSES_PER_RETAINED_SPAN) {
      isRunning = true;
      passHorizon = maintainer.getHorizon();
      continuePass(leadership.getRange().firstKey());
    }
  }

  private long getLag() {
    return maintainer.getHorizon() - passHorizon;
  }

  private long getRetainedSpan() {
    return Math.max(0, state.getCounters().getClock() - maintainer.getHorizon());
  }

  private void continuePass(long placementKey) {
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun(
                "pruning the tree",
                maintainer.submitJob(compactor -> computeStep(compactor, placementKey))),
        leadership.getExecutor(),
        this::finishStep,
        _ -> {
          isRunning = false;
          passHorizon = 0;
        });
  }

  private Step computeStep(PartitionCompactor compactor, long placementKey) {
    long startMillis = leadership.getEnvironment().getMonotonicMillis();
    OptionalLong next = compactor.prunePartitions(placementKey, MAX_HEADS_PER_ENTRY);
    return new Step(next, leadership.getEnvironment().getMonotonicMillis() - startMillis);
  }

  private void finishStep(Step step) {
    if (step.nextKey.isEmpty()) {
      isRunning = false;
      startIfDue();
    } else {
      boolean isLate = getLag() / MAX_LAG_SPAN_COUNT > getRetainedSpan();
      leadership.schedule(
          () -> continuePass(step.nextKey.getAsLong()), isLate ? 0 : PAUSE_FACTOR * step.millis);
    }
  }
}
