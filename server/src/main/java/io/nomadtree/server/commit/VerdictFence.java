package io.nomadtree.server.commit;

import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import java.util.concurrent.CompletableFuture;

/**
 * Closes a range of timestamps for the verdicts of one home shard, without blocking a commit. Call
 * it on the shard's scheduler.
 *
 * <p>The read gate makes this leader and all later ones issue only higher timestamps, and the fence
 * waits for the attempts that may have drawn lower ones before. A deposed leader cannot log their
 * decisions, so it never closes a range without them. The archive and the feed share the fence, so
 * a page of archived verdicts waits for no attempt.
 */
public final class VerdictFence {
  private final Leadership leadership;
  private final ReadGate gate;
  private final Coordinator coordinator;
  private long closedThrough;

  public VerdictFence(Leadership leadership, ReadGate gate, Coordinator coordinator) {
    this.leadership = leadership;
    this.gate = gate;
    this.coordinator = coordinator;
  }

  /** Completes once the store has every verdict up to {@code timestamp}, which is in the past. */
  public CompletableFuture<Void> closeThrough(long timestamp) {
    if (timestamp <= closedThrough) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
            gate.admit(timestamp), coordinator.awaitRunningAttempts(timestamp))
        .thenRunAsync(
            () -> closedThrough = Math.max(closedThrough, timestamp), leadership.getExecutor());
  }
}
