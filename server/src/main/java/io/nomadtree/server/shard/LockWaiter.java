package io.nomadtree.server.shard;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request for locks that has no answer yet. Confined to the shard's scheduler. */
final class LockWaiter {
  static final Comparator<LockWaiter> OLDEST_FIRST =
      Comparator.<LockWaiter>comparingLong(waiter -> waiter.priority)
          .thenComparingLong(waiter -> waiter.sequence);

  final AttemptKey attempt;
  final List<LockEntry> locks;
  final long timeoutMillis;
  final Consumer<PrepareResponse.Outcome> callback;

  /** The locks that have blocked it at any time. Only {@link LockQueue} changes it. */
  final List<LockEntry> claimedLocks = new ArrayList<>(0);

  /** The holders of {@link #blockedLocks}. */
  final List<LockHolder> blockers = new ArrayList<>(0);

  /** The locks that blocked it at the last check. */
  List<LockEntry> blockedLocks = List.of();

  Scheduler.@Nullable Timer timer;

  /** The timestamp of the upload's arrival. */
  private final long priority;

  private final long sequence;

  LockWaiter(
      AttemptKey attempt,
      List<LockEntry> locks,
      long priority,
      long sequence,
      long timeoutMillis,
      Consumer<PrepareResponse.Outcome> callback) {
    this.attempt = attempt;
    this.locks = locks;
    this.priority = priority;
    this.sequence = sequence;
    this.timeoutMillis = timeoutMillis;
    this.callback = callback;
  }
}
