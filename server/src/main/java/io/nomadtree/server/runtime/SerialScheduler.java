package io.nomadtree.server.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A {@link Scheduler} without a thread of its own. All tasks that have queued up run as one task of
 * an executor, and each sees the effects of the earlier ones, whichever thread ran them.
 */
final class SerialScheduler implements Scheduler {
  /** Within this time, the tasks that a batch has queued run in the same task of the executor. */
  private static final long TIME_SLICE_NANOS = 100_000;

  private final Executor executor;
  private final ScheduledExecutorService timers;
  private final Consumer<Runnable> taskRunner;

  /** Guarded by {@code this}, as is {@code isSubmitted}. */
  private List<Runnable> queuedTasks = new ArrayList<>();

  /** True while {@link #runQueuedTasks} is queued in the executor or running. */
  private boolean isSubmitted;

  /** {@code taskRunner} runs one task on the calling thread, and must not throw. */
  SerialScheduler(
      Executor executor, ScheduledExecutorService timers, Consumer<Runnable> taskRunner) {
    this.executor = executor;
    this.timers = timers;
    this.taskRunner = taskRunner;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      queuedTasks.add(task);
      if (isSubmitted) {
        return;
      }
      isSubmitted = true;
    }
    executor.execute(this::runQueuedTasks);
  }

  @Override
  public Timer schedule(Runnable task, long delayMillis) {
    // A timer can also be cancelled when it is due and queued.
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable dueTask =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    Future<?> future = timers.schedule(() -> execute(dueTask), delayMillis, TimeUnit.MILLISECONDS);
    return () -> {
      isCancelled.set(true);
      future.cancel(false);
    };
  }

  private void runQueuedTasks() {
    long startNanos = System.nanoTime();
    List<Runnable> tasks = takeQueuedTasks();
    while (!tasks.isEmpty()) {
      tasks.forEach(taskRunner);
      if (System.nanoTime() - startNanos > TIME_SLICE_NANOS && hasQueuedTasks()) {
        executor.execute(this::runQueuedTasks);
        return;
      }
      tasks = takeQueuedTasks();
    }
  }

  private synchronized boolean hasQueuedTasks() {
    return !queuedTasks.isEmpty();
  }

  /** An empty result ends the submission. */
  private synchronized List<Runnable> takeQueuedTasks() {
    if (queuedTasks.isEmpty()) {
      isSubmitted = false;
      return List.of();
    }
    List<Runnable> tasks = queuedTasks;
    queuedTasks = new ArrayList<>();
    return tasks;
  }
}
