package io.nomadtree.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Environment}: real clocks and daemon threads. Schedulers, the commit pool
 * and the bulk pool share one {@link WorkerPool}, in this order of priority. A task that throws
 * halts the process. After {@link #close}, tasks are discarded.
 */
public final class SystemEnvironment implements Environment, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SystemEnvironment.class);
  private static final int TASK_FAILURE_EXIT_CODE = 70;
  private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private static final SecureRandom SEED_SOURCE = new SecureRandom();
  private static final ThreadLocal<SplittableRandom> RANDOM =
      ThreadLocal.withInitial(() -> new SplittableRandom(SEED_SOURCE.nextLong()));

  private final Consumer<Throwable> failureHandler;
  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("timer").factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final SocketPoller poller = new SocketPoller(this::runTask);
  private final WorkerPool workers = new WorkerPool(poller, System::nanoTime, this::runTask);
  private final HungTaskDetector hungTasks = new HungTaskDetector();
  private final WorkerPool.TaskQueue schedulerQueue;
  private final StarvationMeter starvation;
  private final Executor commitPool;
  private final Executor bulkPool;
  private final int bulkThreadCount;
  private volatile boolean isClosed;
  private volatile boolean isWarmingUp;

  public SystemEnvironment() {
    this(SystemEnvironment::haltProcess);
  }

  /** Passes a task's exception to {@code failureHandler} instead of halting the process. */
  public SystemEnvironment(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    int coreCount = Runtime.getRuntime().availableProcessors();
    starvation = new StarvationMeter(coreCount, System.nanoTime(), SYSTEM.getProcessCpuTime());
    timers.setRemoveOnCancelPolicy(true);
    timers.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    // Without a limit, so that a scheduler that blocks never stops another.
    schedulerQueue = workers.addQueue(Integer.MAX_VALUE);
    // Commit tasks wait for the disk when data is cold, so they get more threads than cores.
    commitPool = createPool(workers.addQueue(2 * coreCount).createExecutor());
    // Bulk tasks leave cores for commits and Raft.
    bulkThreadCount = Math.max(2, coreCount * 3 / 4);
    bulkPool = createPool(workers.addQueue(bulkThreadCount).createLongTaskExecutor());
    var _ =
        timers.scheduleWithFixedDelay(
            () -> runTask(workers::checkProgress),
            0,
            WorkerPool.CHECK_PERIOD_NANOS,
            TimeUnit.NANOSECONDS);
    long sampleNanos = TimeUnit.MILLISECONDS.toNanos(HungTaskDetector.SAMPLE_PERIOD_MILLIS);
    Runnable sampler = () -> hungTasks.recordSamples(workers.listLongRunningThreads(sampleNanos));
    var _ =
        timers.scheduleWithFixedDelay(
            () -> runTask(sampler), sampleNanos, sampleNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public double measureCpuLoad() {
    // The first call, and a platform without the figure, give a negative number or NaN.
    double load = SYSTEM.getCpuLoad();
    return load > 0 ? load : 0;
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWakeUpMicros() {
    return TimeUnit.NANOSECONDS.toMicros(workers.getMeanWakeUpNanos());
  }

  @Override
  public long measureStarvationMicros() {
    return starvation.addSample(System.nanoTime(), SYSTEM.getProcessCpuTime(), getWakeUpMicros());
  }

  @Override
  public int getHungTaskMillis() {
    return hungTasks.getHungMillis();
  }

  @Override
  public long nextRandomLong() {
    return RANDOM.get().nextLong();
  }

  @Override
  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  public void setWarmingUp(boolean value) {
    isWarmingUp = value;
  }

  @Override
  public Scheduler createScheduler(String name) {
    return new SerialScheduler(
        schedulerQueue.createExecutor(),
        timers,
        task -> {
          workers.runOverdueActions();
          runTask(task);
        });
  }

  public SocketPoller getSocketPoller() {
    return poller;
  }

  /**
   * Runs {@code action} after the caller's task, and once for all calls of that task and of the
   * short tasks that directly follow it. Outside a task, it runs now.
   */
  public void runAfterTask(Runnable action) {
    workers.deferAction(action);
  }

  @Override
  public Executor getCommitPool() {
    return commitPool;
  }

  @Override
  public Executor getBulkPool() {
    return bulkPool;
  }

  @Override
  public int getBulkThreadCount() {
    return bulkThreadCount;
  }

  /** Discards the queued tasks and waits for the running ones, without interrupting them. */
  @Override
  public void close() {
    isClosed = true;
    timers.shutdown();
    List<Thread> threads = workers.close();
    try {
      if (!awaitTermination(threads, getMonotonicMillis() + CLOSE_TIMEOUT_MILLIS)) {
        LOGGER.warn("A task is still running {} ms after close", CLOSE_TIMEOUT_MILLIS);
      }
      poller.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close the selector", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean awaitTermination(List<Thread> threads, long deadlineMillis)
      throws InterruptedException {
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofMillis(deadlineMillis - getMonotonicMillis()))) {
        return false;
      }
    }
    return timers.awaitTermination(deadlineMillis - getMonotonicMillis(), TimeUnit.MILLISECONDS);
  }

  private Executor createPool(Executor queue) {
    return task -> queue.execute(() -> runTask(task));
  }

  private void runTask(Runnable task) {
    if (isClosed) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }

  /** Skips the shutdown hooks, because they would act on the state that the task left behind. */
  public static void haltProcess(Throwable failure) {
    try {
      LOGGER.error("Halting: a task failed", failure);
      System.err.println("nomadtree: halted: " + Failures.describe(failure));
    } finally {
      Runtime.getRuntime().halt(TASK_FAILURE_EXIT_CODE);
    }
  }
}
