package io.nomadtree.server.shard;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks the coordinators about the prepared attempts that block a read, or whose abort may have been
 * lost. An answer also shows that the attempt is not in doubt. The request <em>pushes</em> an
 * attempt that has no timestamps yet above the waiting reads, so those wait for one round trip and
 * not for its other participants. See journal/read-gate.md. Confined to the shard's scheduler.
 */
final class AttemptResolver {
  /** The finish of a reader's own commit, or of one just before it, usually arrives by then. */
  private static final long PUSH_DELAY_MILLIS = 5;

  /** An attempt that has timestamps can still start another round, or lose its coordinator. */
  private static final long REPEAT_DELAY_MILLIS = 25;

  private static final long POLL_INTERVAL_MILLIS = 250;

  /** In log rounds: twice the age of a usual attempt. */
  private static final int POLL_ROUND_COUNT = 8;

  /** Well above the time of an election. */
  private static final long OUTAGE_MILLIS = 5000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final LockTable lockTable;
  private final Consumer<AttemptKey> abortHandler;
  private boolean isPollScheduled;

  AttemptResolver(
      Leadership leadership,
      ShardRouter router,
      LockTable lockTable,
      Consumer<AttemptKey> abortHandler) {
    this.leadership = leadership;
    this.router = router;
    this.lockTable = lockTable;
    this.abortHandler = abortHandler;
  }

  /** Returns whether the decision of {@code holder} is unlikely to arrive within seconds. */
  boolean isCoordinatorDown(LockHolder holder) {
    return holder.hasFailedCall
        && !holder.isFinishing
        && leadership.getEnvironment().getMonotonicMillis() - holder.lastContactMillis
            > OUTAGE_MILLIS;
  }

  /** Call it after a read has begun to wait for {@code holder}. */
  void schedulePush(LockHolder holder) {
    schedulePush(holder, PUSH_DELAY_MILLIS);
  }

  private void schedulePush(LockHolder holder, long delayMillis) {
    if (canResolve(holder) && !holder.isPushScheduled && !holder.waitingReads.isEmpty()) {
      holder.isPushScheduled = true;
      leadership.schedule(
          () -> {
            holder.isPushScheduled = false;
            if (!holder.waitingReads.isEmpty()) {
              resolveAttempt(holder);
            }
          },
          delayMillis);
    }
  }

  private boolean canResolve(LockHolder holder) {
    return !holder.isFinishing
        && !holder.isResolving
        && holder.attempt.getShardId() != leadership.getShardId();
  }

  /** Call it after a grant. The polls go on until no attempt holds a lock. */
  void schedulePoll() {
    if (!isPollScheduled && !lockTable.getHolders().isEmpty()) {
      isPollScheduled = true;
      leadership.schedule(this::resolveOldAttempts, POLL_INTERVAL_MILLIS);
    }
  }

  private void resolveOldAttempts() {
    long oldBeforeMillis =
        leadership.getEnvironment().getMonotonicMillis()
            - leadership.getLogLatency().scaleTimeout(POLL_INTERVAL_MILLIS, POLL_ROUND_COUNT);
    for (LockHolder holder : List.copyOf(lockTable.getHolders())) {
      if (holder.grantedMillis <= oldBeforeMillis) {
        resolveAttempt(holder);
      }
    }
    isPollScheduled = false;
    lockTable.serveWaiters();
    schedulePoll();
  }

  void resolveAttempt(LockHolder holder) {
    if (!canResolve(holder)) {
      return;
    }
    holder.isResolving = true;
    long readTimestamp = holder.getHighestReadTimestamp();
    Futures.onComplete(
        router.call(
            holder.attempt.getShardId(),
            ShardRequest.newBuilder().setResolve(holder.attempt).setReadTimestamp(readTimestamp)),
        leadership.getExecutor(),
        response -> handleResponse(holder, readTimestamp, response),
        _ -> {
          holder.isResolving = false;
          holder.hasFailedCall = true;
        });
  }

  private void handleResponse(LockHolder holder, long readTimestamp, ShardResponse response) {
    holder.isResolving = false;
    holder.hasFailedCall = false;
    holder.lastContactMillis = leadership.getEnvironment().getMonotonicMillis();
    if (!response.getIsAborted()) {
      holder.setLowestTimestamp(Math.max(holder.lowestTimestamp, response.getTimestamp()));
      schedulePush(
          holder,
          response.getTimestamp() > readTimestamp ? PUSH_DELAY_MILLIS : REPEAT_DELAY_MILLIS);
    } else if (!holder.isFinishing) {
      // The reads wait for the log: a deposed leader gets this answer for a commit that it lacks.
      abortHandler.accept(holder.attempt);
    }
  }
}
