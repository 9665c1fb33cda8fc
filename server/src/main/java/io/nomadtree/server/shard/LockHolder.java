package io.nomadtree.server.shard;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.replication.CommitWitness;
import io.nomadtree.server.tree.NodeHistory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An attempt that holds locks on this shard. Confined to the shard's scheduler. */
final class LockHolder {
  /** {@code admitted} completes once the attempt cannot change the snapshot at the timestamp. */
  record WaitingRead(long timestamp, CompletableFuture<Void> admitted) {}

  final AttemptKey attempt;

  /** Issued with the first lock. No transaction of the attempt gets a lower timestamp. */
  final long token;

  final long grantedMillis;
  final List<LockEntry> locks = new ArrayList<>();

  /** By read number. The release can take hours, so a read that times out removes its own. */
  final Map<Long, WaitingRead> waitingReads = new LinkedHashMap<>();

  WrittenKeys writtenKeys = WrittenKeys.EMPTY;

  /** When its coordinator last answered the {@link AttemptResolver}, or else the first grant. */
  long lastContactMillis;

  /** Until then it can be waiting for a lock on another shard. */
  long waitDeadlineMillis;

  /** The last round whose locks are known to be durable. */
  int confirmedRound;

  /**
   * The attempt commits at or above it. It is LATEST while this shard's clock has yet to bound the
   * attempt, which then exceeds each read that has arrived: until the first answer, or, if this
   * leader is the coordinator, while the attempt has no timestamps.
   */
  long lowestTimestamp = NodeHistory.LATEST;

  /** Completes once {@link #confirmedRound} includes each round that has been answered. */
  CompletableFuture<?> confirmation = CompletableFuture.completedFuture(null);

  /** Of the coordinator's log. It is from before the first answer, and so before the decision. */
  @Nullable CommitWitness witness;

  /** See {@link ProvisionalFolds#truncateIndexes}. */
  @Nullable CompletableFuture<?> truncation;

  /** Whether the {@link AttemptResolver}'s last call to its coordinator has failed. */
  boolean hasFailedCall;

  boolean hasExclusivePartition;
  boolean isFinishing;
  boolean isResolving;
  boolean isPushScheduled;

  LockHolder(AttemptKey attempt, long token, long grantedMillis) {
    this.attempt = attempt;
    this.token = token;
    this.grantedMillis = grantedMillis;
    lastContactMillis = grantedMillis;
    waitDeadlineMillis = grantedMillis;
  }

  /** Returns 0 if no read waits. */
  long getHighestReadTimestamp() {
    return waitingReads.values().stream().mapToLong(WaitingRead::timestamp).max().orElse(0);
  }

  /** Sets {@link #lowestTimestamp}, and admits the waiting reads below it. */
  void setLowestTimestamp(long timestamp) {
    lowestTimestamp = timestamp;
    for (Iterator<WaitingRead> reads = waitingReads.values().iterator(); reads.hasNext(); ) {
      WaitingRead read = reads.next();
      if (read.timestamp < timestamp) {
        reads.remove();
        read.admitted.complete(null);
      }
    }
  }
}
