package io.nomadtree.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The tests advance the pool's clock, and run its periodic check, themselves. */
@Timeout(60)
@SuppressWarnings("ThreadPriorityCheck")
class WorkerPoolTest implements WorkerPool.Poller {
  private final BlockingQueue<Runnable> socketEvents = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Semaphore permits = new Semaphore(0);
  private final AtomicLong nowNanos = new AtomicLong();
  private final WorkerPool pool = new WorkerPool(this, nowNanos::get, Runnable::run);
  private final WorkerPool.TaskQueue highPriority = pool.addQueue(Integer.MAX_VALUE);
  private final WorkerPool.TaskQueue lowPriority = pool.addQueue(1);

  @Override
  public void poll(boolean blocks) {
    try {
      if (blocks || !socketEvents.isEmpty()) {
        socketEvents.take().run();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void wakeUp() {
    socketEvents.add(() -> {});
  }

  @AfterEach
  void closePool() throws InterruptedException {
    permits.release();
    for (Thread thread : pool.close()) {
      thread.join();
    }
  }

  @Test
  void runsShortTasksByPriorityOnThePollingThread() throws Exception {
    Executor low = runInstantTasks(lowPriority.createExecutor());
    Executor high = runInstantTasks(highPriority.createExecutor());

    socketEvents.add(
        () -> {
          Thread poller = Thread.currentThread();
          low.execute(() -> events.add("low " + poller.equals(Thread.currentThread())));
          high.execute(() -> events.add("high " + poller.equals(Thread.currentThread())));
        });

    assertThat(List.of(events.take(), events.take())).containsExactly("high true", "low true");
  }

  @Test
  void runsAnOverdueTaskBeforeThoseOfAHigherPriority() throws Exception {
    Executor low = runInstantTasks(lowPriority.createExecutor());
    Executor high = runInstantTasks(highPriority.createExecutor());

    socketEvents.add(
        () -> {
          low.execute(() -> events.add("overdue"));
          nowNanos.addAndGet(2 * WorkerPool.CHECK_PERIOD_NANOS);
          high.execute(() -> events.add("high"));
        });

    assertThat(List.of(events.take(), events.take())).containsExactly("overdue", "high");
  }

  @Test
  void handsOverThePollBeforeALongTask() throws Exception {
    Executor executor = runInstantTasks(lowPriority.createLongTaskExecutor());
    socketEvents.add(() -> executor.execute(permits::acquireUninterruptibly));
    socketEvents.add(() -> events.add("polled"));

    assertThat(events.take()).isEqualTo("polled");
  }

  @Test
  void relievesAWorkerWhoseShortTaskBlocks() throws Exception {
    Executor executor = runInstantTasks(highPriority.createExecutor());
    socketEvents.add(
        () ->
            executor.execute(
                () -> {
                  events.add("blocked");
                  permits.acquireUninterruptibly();
                }));
    events.take();
    executor.execute(() -> events.add("queued"));
    socketEvents.add(() -> events.add("polled"));
    assertThat(events).isEmpty();

    nowNanos.addAndGet(WorkerPool.CHECK_PERIOD_NANOS);
    pool.checkProgress();

    assertThat(List.of(events.take(), events.take())).containsOnly("queued", "polled");
  }

  @Test
  void runsADeferredActionOnceAfterConsecutiveShortTasks() throws Exception {
    Executor executor = runInstantTasks(highPriority.createExecutor());
    Runnable flush = () -> events.add("flush");
    Runnable send =
        () -> {
          pool.deferAction(flush);
          events.add("send");
        };

    socketEvents.add(() -> List.of(send, send).forEach(executor::execute));

    assertThat(List.of(events.take(), events.take(), events.take()))
        .containsExactly("send", "send", "flush");
    waitUntilIdle();
    assertThat(events).isEmpty();
  }

  @Test
  void runsADeferredActionBeforeALongTask() throws Exception {
    highPriority
        .createExecutor()
        .execute(
            () -> {
              pool.deferAction(() -> events.add("flush"));
              highPriority.createExecutor().execute(permits::acquireUninterruptibly);
            });

    assertThat(events.take()).isEqualTo("flush");
  }

  @Test
  void startsNoOverdueTaskBeyondTheLimitOfItsQueue() throws Exception {
    startBlockingTask(lowPriority.createExecutor());
    lowPriority.createExecutor().execute(() -> events.add("low"));
    highPriority.createExecutor().execute(() -> events.add("high"));
    nowNanos.addAndGet(2 * WorkerPool.CHECK_PERIOD_NANOS);
    pool.checkProgress();

    assertThat(events.take()).isEqualTo("high");
    assertThat(events).isEmpty();
    permits.release();
    assertThat(events.take()).isEqualTo("low");
  }

  @Test
  void discardsQueuedAndLaterTasksAtClose() throws Exception {
    Executor executor = lowPriority.createExecutor();
    startBlockingTask(executor);
    executor.execute(() -> events.add("queued"));
    pool.close();
    executor.execute(() -> events.add("later"));
    closePool();

    assertThat(events).isEmpty();
  }

  /** The clock stands still, so each task lowers the executor's mean duration. */
  private Executor runInstantTasks(Executor executor) {
    for (int i = 0; i < 100; i++) {
      CompletableFuture.runAsync(() -> {}, executor).join();
    }
    waitUntilIdle();
    return executor;
  }

  private void waitUntilIdle() {
    while (!pool.isIdle()) {
      Thread.yield();
    }
  }

  private void startBlockingTask(Executor executor) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    executor.execute(
        () -> {
          started.complete(null);
          permits.acquireUninterruptibly();
        });
    started.join();
  }
}
