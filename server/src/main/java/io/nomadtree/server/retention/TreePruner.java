package io.nomadtree.server.retention;

import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Removes the records and the replaced field versions below the horizon, in passes over all
 * partitions of a shard. A pass costs much the same however little has expired, so passes are rare
 * and slow. Confined to the shard's scheduler.
 */
final class TreePruner {
  private static final int MAX_STEPS_PER_ENTRY = 2000;

  /** A pass starts once this fraction of the retained time has expired. */
  private static final int PASSES_PER_RETAINED_SPAN = 8;

  /** After each entry, the pruner pauses for this multiple of the time that computing it took. */
  private static final int PAUSE_FACTOR = 7;

  /** It no longer pauses if its last pass began this many times the retained time ago. */
  private static final int MAX_LAG_SPAN_COUNT = 4;

  /** {@code nextPosition} is null at the end of a pass. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never modified.
  private record Step(ShardWrites.Builder writes, byte @Nullable [] nextPosition, long millis) {}

  private final Leadership leadership;
  private final ShardState state;

  /** The horizon at the start of the last pass, or 0. */
  private long passHorizon;

  private boolean isRunning;

  TreePruner(Leadership leadership) {
    this.leadership = leadership;
    state = leadership.getState();
  }

  /** Call it after the horizon has advanced. */
  void startIfDue() {
    if (!isRunning && getLag() > getRetainedSpan() / PASSES_PER_RETAINED_SPAN) {
      isRunning = true;
      passHorizon = state.getCounters().getHorizon();
      continuePass(new byte[0]);
    }
  }

  private long getLag() {
    return state.getCounters().getHorizon() - passHorizon;
  }

  private long getRetainedSpan() {
    return Math.max(0, state.getCounters().getClock() - state.getCounters().getHorizon());
  }

  private void continuePass(byte[] position) {
    long horizon = state.getCounters().getHorizon();
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> computeStep(horizon, position), leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        step -> {
          if (step.writes.getDeletedKeysCount() + step.writes.getLogUpdatesCount() == 0) {
            finishStep(step);
          } else {
            leadership.whenDone(
                leadership.append(ShardEntry.newBuilder().setWrites(step.writes)),
                () -> finishStep(step));
          }
        },
        _ -> {
          isRunning = false;
          passHorizon = 0;
        });
  }

  private Step computeStep(long horizon, byte[] position) {
    long startMillis = leadership.getEnvironment().getMonotonicMillis();
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    byte[] next = state.getTree().collectGarbage(horizon, position, MAX_STEPS_PER_ENTRY, writes);
    return new Step(writes, next, leadership.getEnvironment().getMonotonicMillis() - startMillis);
  }

  private void finishStep(Step step) {
    byte[] position = step.nextPosition;
    if (position == null) {
      isRunning = false;
      startIfDue();
    } else {
      boolean isLate = getLag() / MAX_LAG_SPAN_COUNT > getRetainedSpan();
      leadership.schedule(() -> continuePass(position), isLate ? 0 : PAUSE_FACTOR * step.millis);
    }
  }
}
