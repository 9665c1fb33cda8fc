package io.nomadtree.server.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Keeps at most {@code maxTaskCount} tasks in a pool. The others wait in order. Thread-safe. */
public final class LimitedExecutor implements Executor {
  private final Executor pool;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int freePermitCount;

  public LimitedExecutor(Executor pool, int maxTaskCount) {
    this.pool = pool;
    freePermitCount = maxTaskCount;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      if (freePermitCount == 0) {
        waitingTasks.add(task);
        return;
      }
      freePermitCount--;
    }
    submitTask(task);
  }

  private void submitTask(Runnable task) {
    pool.execute(
        () -> {
          try {
            task.run();
          } finally {
            submitNextTask();
          }
        });
  }

  private void submitNextTask() {
    Runnable next;
    synchronized (this) {
      next = waitingTasks.poll();
      if (next == null) {
        freePermitCount++;
        return;
      }
    }
    submitTask(next);
  }
}
