package io.nomadtree.server.commit;

import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.shard.LogLatency;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Starts a coordinator's attempts in batches: all that arrived while the previous batch was being
 * prepared. Their messages, log entries and thread switches then coincide in every later phase.
 * Each attempt keeps its own locks, so one that has to wait for a lock delays no other.
 *
 * <p>It also limits the attempts that hold locks. Without that, overload lengthens the time for
 * which locks are held until all waits for them time out (journal/fault-tests.md). Confined to the
 * shard's scheduler.
 */
final class AttemptBatcher {
  /** With fewer active attempts a batch saves little, so a new attempt starts at once. */
  static final int MIN_ACTIVE_COUNT = 4;

  static final int MAX_ACTIVE_COUNT = 32;

  /** Slow links make attempts last longer, so each such step of the log's latency adds as many. */
  private static final long LATENCY_STEP_MILLIS = 10;

  static final int MAX_QUEUED_COUNT = 256;

  /** A batch that takes longer to prepare waits for locks or a slow shard, and the next starts. */
  static final long BATCH_TIMEOUT_MILLIS = 20;

  /** An attempt that lasts this long waits for another shard's recovery, and stops counting. */
  static final long ACTIVE_TIMEOUT_MILLIS = 5000;

  /** {@code start} sends the first round, and returns a future that completes with its answers. */
  private record QueuedAttempt(AttemptKey key, Supplier<CompletableFuture<?>> start) {}

  private static final class Batch {
    final long startMillis;

    /** How many more attempts must be answered before the next batch starts. */
    int awaitedCount;

    Batch(long startMillis, int awaitedCount) {
      this.startMillis = startMillis;
      this.awaitedCount = awaitedCount;
    }
  }

  private final Scheduler scheduler;
  private final LongSupplier monotonicMillis;
  private final LogLatency logLatency;
  private final Deque<QueuedAttempt> queue = new ArrayDeque<>();
  private final SequencedMap<AttemptKey, Long> startMillisByActiveAttempt = new LinkedHashMap<>();
  private Batch lastBatch = new Batch(0, 0);
  private boolean isCheckScheduled;

  AttemptBatcher(Scheduler scheduler, LongSupplier monotonicMillis, LogLatency logLatency) {
    this.scheduler = scheduler;
    this.monotonicMillis = monotonicMillis;
    this.logLatency = logLatency;
  }

  boolean isFull() {
    return queue.size() >= MAX_QUEUED_COUNT;
  }

  /** A retry goes before the attempts of later uploads. Call {@link #remove} when it has ended. */
  void add(AttemptKey key, boolean isRetry, Supplier<CompletableFuture<?>> start) {
    if (isRetry) {
      queue.addFirst(new QueuedAttempt(key, start));
    } else {
      queue.addLast(new QueuedAttempt(key, start));
    }
    startBatchIfDue();
  }

  /** Records that an attempt is decided or aborted. */
  void remove(AttemptKey key) {
    startMillisByActiveAttempt.remove(key);
    startBatchIfDue();
  }

  private void startBatchIfDue() {
    if (queue.isEmpty()) {
      return;
    }
    long nowMillis = monotonicMillis.getAsLong();
    int activeCount = countActiveAttempts(nowMillis);
    boolean isPreparing =
        lastBatch.awaitedCount > 0 && nowMillis - lastBatch.startMillis < BATCH_TIMEOUT_MILLIS;
    int maxActiveCount =
        MAX_ACTIVE_COUNT * (1 + (int) (logLatency.getMillis() / LATENCY_STEP_MILLIS));
    if (activeCount < MIN_ACTIVE_COUNT || (!isPreparing && activeCount < maxActiveCount)) {
      startBatch(Math.min(queue.size(), maxActiveCount - activeCount), nowMillis);
    }
    if (!queue.isEmpty() && !isCheckScheduled) {
      isCheckScheduled = true;
      scheduler.schedule(
          () -> {
            isCheckScheduled = false;
            startBatchIfDue();
          },
          BATCH_TIMEOUT_MILLIS);
    }
  }

  private int countActiveAttempts(long nowMillis) {
    while (!startMillisByActiveAttempt.isEmpty()
        && nowMillis - startMillisByActiveAttempt.firstEntry().getValue()
            >= ACTIVE_TIMEOUT_MILLIS) {
      startMillisByActiveAttempt.pollFirstEntry();
    }
    return startMillisByActiveAttempt.size();
  }

  private void startBatch(int attemptCount, long nowMillis) {
    // Some attempts need only this shard and some wait for a lock, so the median one decides.
    Batch batch = new Batch(nowMillis, attemptCount / 2 + 1);
    lastBatch = batch;
    for (int i = 0; i < attemptCount; i++) {
      QueuedAttempt attempt = queue.removeFirst();
      startMillisByActiveAttempt.put(attempt.key, nowMillis);
      var _ =
          attempt
              .start
              .get()
              .whenCompleteAsync(
                  (_, _) -> {
                    batch.awaitedCount--;
                    startBatchIfDue();
                  },
                  scheduler);
    }
  }
}
