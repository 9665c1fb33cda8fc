package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Proves to a follower's node that an entry is committed, a round trip before the leader could tell
 * it. The leader's copy and this follower's are a majority; see {@link
 * ReplicatedLog#offerToWitness}. Thread-safe.
 *
 * <p>A leader can lose its disk after its offer, and rejoin while the entry is still in transit. So
 * each rejoin request closes the witness, and a proof counts only from an instance that the caller
 * got before the leader made the offer.
 */
public final class CommitWitness {
  private record Waiter(LogPosition offered, CompletableFuture<Boolean> result) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private int ackedTerm;
  private long ackedIndex;
  private boolean isClosed;

  /**
   * Completes with true once the entry is committed, or with false if this instance cannot tell.
   * The caller needs a timeout, at which it completes the future itself.
   */
  public CompletableFuture<Boolean> awaitCommit(LogPosition offered) {
    Waiter waiter = new Waiter(offered, new CompletableFuture<>());
    synchronized (this) {
      waiters.add(waiter);
    }
    completeWaiters();
    return waiter.result;
  }

  /** Records that the leader's log of {@code term} is durable here through {@code index}. */
  void recordAck(int term, long index) {
    synchronized (this) {
      ackedIndex = term == ackedTerm ? Math.max(ackedIndex, index) : index;
      ackedTerm = term;
      if (waiters.isEmpty()) {
        return;
      }
    }
    completeWaiters();
  }

  void close() {
    synchronized (this) {
      isClosed = true;
    }
    completeWaiters();
  }

  private void completeWaiters() {
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      waiters.removeIf(
          waiter -> {
            int term = waiter.offered.getTerm();
            boolean isCommitted =
                !isClosed && term == ackedTerm && waiter.offered.getIndex() <= ackedIndex;
            boolean hasResult =
                isCommitted || isClosed || term < ackedTerm || waiter.result.isDone();
            return hasResult && completions.add(() -> waiter.result.complete(isCommitted));
          });
    }
    completions.forEach(Runnable::run);
  }
}
