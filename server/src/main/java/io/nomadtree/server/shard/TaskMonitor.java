package io.nomadtree.server.shard;

import io.nomadtree.protocol.FailingTask;
import io.nomadtree.server.runtime.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the background tasks of a shard's leader that keep failing, in the log and in the status.
 * Such a task repeats itself, and no request sees its errors. Thread-safe.
 */
public final class TaskMonitor {
  /** Elections and restarts cause shorter series of failures. */
  static final long MIN_FAILING_MILLIS = 30_000;

  /** No task pauses for longer between its runs, unless it has no more work. */
  static final long MAX_PAUSE_MILLIS = 900_000;

  private static final long LOG_INTERVAL_MILLIS = 300_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskMonitor.class);

  /** The failures of a task since its last success. */
  private record Series(long firstMillis, long lastMillis, long nextLogMillis, String error) {
    boolean isReported() {
      return lastMillis - firstMillis >= MIN_FAILING_MILLIS;
    }
  }

  private final int shardId;
  private final LongSupplier monotonicMillis;
  private final Map<String, Series> seriesByTask = new TreeMap<>();

  TaskMonitor(int shardId, LongSupplier monotonicMillis) {
    this.shardId = shardId;
    this.monotonicMillis = monotonicMillis;
  }

  /** Records the outcome of one {@code run} of the task {@code name}, and returns {@code run}. */
  public <T> CompletableFuture<T> monitorRun(String name, CompletableFuture<T> run) {
    var _ = run.whenComplete((_, failure) -> recordOutcome(name, failure));
    return run;
  }

  public synchronized List<FailingTask> listFailingTasks() {
    long nowMillis = monotonicMillis.getAsLong();
    removeEndedSeries(nowMillis);
    List<FailingTask> tasks = new ArrayList<>();
    seriesByTask.forEach(
        (name, series) -> {
          if (series.isReported()) {
            tasks.add(
                FailingTask.newBuilder()
                    .setName(name)
                    .setError(series.error)
                    .setFailingMillis(nowMillis - series.firstMillis)
                    .build());
          }
        });
    return tasks;
  }

  private synchronized void recordOutcome(String name, @Nullable Throwable failure) {
    long nowMillis = monotonicMillis.getAsLong();
    removeEndedSeries(nowMillis);
    Series previous = seriesByTask.remove(name);
    if (failure == null) {
      if (previous != null && previous.isReported()) {
        LOGGER.info("The task '{}' of shard {} succeeds again", name, shardId);
      }
      return;
    }
    String error = Failures.describe(failure);
    long firstMillis = previous == null ? nowMillis : previous.firstMillis;
    long nextLogMillis = previous == null ? nowMillis + MIN_FAILING_MILLIS : previous.nextLogMillis;
    if (nowMillis >= nextLogMillis) {
      LOGGER.warn(
          "The task '{}' of shard {} has failed for {} s: {}",
          name,
          shardId,
          (nowMillis - firstMillis) / 1000,
          error);
      nextLogMillis = nowMillis + LOG_INTERVAL_MILLIS;
    }
    seriesByTask.put(name, new Series(firstMillis, nowMillis, nextLogMillis, error));
  }

  private void removeEndedSeries(long nowMillis) {
    seriesByTask.values().removeIf(series -> nowMillis - series.lastMillis > MAX_PAUSE_MILLIS);
  }
}
