package io.nomadtree.server.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks by priority, and polls the sockets, on as few threads as the load needs, because
 * waking a thread costs more than most tasks (journal/worker-pool.md). Thread-safe. Tasks must not
 * throw.
 *
 * <p>A worker without a task polls, unless another one does, and then runs the tasks that the
 * messages have caused. The pool knows the mean duration of each executor's tasks. It wakes another
 * worker only if a task or the poll would otherwise wait for longer than {@link #SHORT_NANOS}. So a
 * chain of short tasks stays on one thread, and a worker hands over the poll before a long task or
 * an fsync. {@link #checkProgress} corrects a wrong prediction.
 */
final class WorkerPool {
  /** A shorter wait is cheaper than a wake-up. */
  static final long SHORT_NANOS = 300_000;

  /** With this many busy workers, a task may wait that many times longer. */
  private static final int MAX_WAIT_FACTOR = 4;

  static final long CHECK_PERIOD_NANOS = 10_000_000;

  /** The weight of a task's duration in its executor's mean is one in this many. */
  private static final int SMOOTHING_DIVISOR = 8;

  private static final int WAKE_UP_SMOOTHING_DIVISOR = 32;

  /** The source of I/O events. One thread at a time polls it. */
  interface Poller {
    /** Handles the pending events, after waiting for one if {@code blocks}. */
    void poll(boolean blocks);

    /** Ends the current or next wait. */
    void wakeUp();
  }

  /** Tasks of one priority, in submission order. Its fields are guarded by the pool. */
  final class TaskQueue {
    private final Deque<Task> tasks = new ArrayDeque<>();
    private final int maxRunningCount;
    private int runningCount;

    private TaskQueue(int maxRunningCount) {
      this.maxRunningCount = maxRunningCount;
    }

    /** Returns an executor whose tasks are expected to resemble each other in duration. */
    Executor createExecutor() {
      return createExecutor(0);
    }

    /** Returns an executor whose tasks never count as short, because any one can take seconds. */
    Executor createLongTaskExecutor() {
      return createExecutor(MAX_WAIT_FACTOR * SHORT_NANOS);
    }

    private Executor createExecutor(long minNanos) {
      TaskSource source = new TaskSource(this, minNanos);
      return body -> submitTask(new Task(source, body, clock.getAsLong()));
    }

    private boolean hasOverdueTask(long nowNanos) {
      return countStartableTasks() > 0
          && nowNanos - tasks.element().queuedNanos > CHECK_PERIOD_NANOS;
    }

    private int countStartableTasks() {
      return Math.min(tasks.size(), maxRunningCount - runningCount);
    }
  }

  private static final class TaskSource {
    final TaskQueue queue;
    final long minNanos;
    long meanNanos = CHECK_PERIOD_NANOS;

    TaskSource(TaskQueue queue, long minNanos) {
      this.minNanos = minNanos;
      this.queue = queue;
    }
  }

  private record Task(TaskSource source, Runnable body, long queuedNanos) {}

  private enum Step {
    IDLE,
    WAKE,
    RUN_TASK,
    RUN_ACTIONS,
    POLL,
    POLL_BLOCKING
  }

  private final class Worker extends Thread {
    final List<Runnable> deferredActions = new ArrayList<>();
    long deferredSinceNanos;

    /** It and the next two fields change under the pool's lock. */
    volatile Step step = Step.WAKE;

    long stepStartNanos;
    @Nullable Task task;

    Worker() {
      super("worker-" + (workers.size() + 1));
      setDaemon(true);
    }

    WorkerPool getPool() {
      return WorkerPool.this;
    }

    @Override
    public void run() {
      while (!isClosed) {
        LockSupport.unpark(selectStep(this));
        // A task can leave the interrupt status set, which would end each wait and close files.
        var _ = Thread.interrupted();
        if (task != null) {
          task.body.run();
        } else if (step == Step.RUN_ACTIONS) {
          runDeferredActions();
        } else if (step == Step.POLL || step == Step.POLL_BLOCKING) {
          poller.poll(step == Step.POLL_BLOCKING);
        }
        while (step == Step.IDLE && !isClosed) {
          LockSupport.park(WorkerPool.this);
        }
      }
    }

    boolean hasOverdueActions(long nowNanos) {
      return !deferredActions.isEmpty() && nowNanos - deferredSinceNanos > SHORT_NANOS;
    }

    void runDeferredActions() {
      while (!deferredActions.isEmpty()) {
        actionRunner.accept(deferredActions.removeFirst());
      }
    }
  }

  private final Poller poller;
  private final LongSupplier clock;
  private final Consumer<Runnable> actionRunner;
  private final List<TaskQueue> queues = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();
  private final List<Worker> activeWorkers = new ArrayList<>();

  /** The worker that became idle last is woken first, because its stack is in the CPU's caches. */
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();

  private boolean isPolling;
  private long lastPollNanos;
  private long meanWakeUpNanos;
  private volatile boolean isClosed;

  /**
   * Creates a pool without threads or queues.
   *
   * @param clock returns monotonic nanoseconds
   * @param actionRunner runs one deferred action on the calling thread, and must not throw
   */
  WorkerPool(Poller poller, LongSupplier clock, Consumer<Runnable> actionRunner) {
    this.actionRunner = actionRunner;
    this.poller = poller;
    this.clock = clock;
    lastPollNanos = clock.getAsLong();
  }

  /** Adds a queue with a lower priority than all earlier ones. */
  synchronized TaskQueue addQueue(int maxRunningCount) {
    TaskQueue queue = new TaskQueue(maxRunningCount);
    queues.add(queue);
    return queue;
  }

  /**
   * Runs {@code action} once, after the calling worker's task and any short tasks that follow it
   * within {@link #SHORT_NANOS}. Any other thread runs it now.
   */
  void deferAction(Runnable action) {
    Worker worker = findCurrentWorker();
    if (worker == null) {
      action.run();
    } else if (!worker.deferredActions.contains(action)) {
      if (worker.deferredActions.isEmpty()) {
        worker.deferredSinceNanos = clock.getAsLong();
      }
      worker.deferredActions.add(action);
    }
  }

  /** A task that consists of independent parts calls this between them. */
  void runOverdueActions() {
    Worker worker = findCurrentWorker();
    if (worker != null && worker.hasOverdueActions(clock.getAsLong())) {
      worker.runDeferredActions();
    }
  }

  /** Relieves workers whose tasks block or run long. Call it once in each check period. */
  void checkProgress() {
    Thread woken;
    synchronized (this) {
      long nowNanos = clock.getAsLong();
      boolean hasOverdueTask = false;
      for (TaskQueue queue : queues) {
        hasOverdueTask |= queue.hasOverdueTask(nowNanos);
      }
      woken = hasOverdueTask ? activateWorker() : activateWorkerIfNeeded(null, nowNanos);
    }
    LockSupport.unpark(woken);
  }

  /** Returns the threads whose current task began at least {@code minNanos} ago. */
  synchronized List<Thread> listLongRunningThreads(long minNanos) {
    long nowNanos = clock.getAsLong();
    List<Thread> threads = new ArrayList<>();
    for (Worker worker : activeWorkers) {
      if (worker.task != null && nowNanos - worker.stepStartNanos >= minNanos) {
        threads.add(worker);
      }
    }
    return threads;
  }

  /** Returns how long a woken worker has recently waited for a core. */
  synchronized long getMeanWakeUpNanos() {
    return meanWakeUpNanos;
  }

  /** Returns whether one worker waits for the sockets, and no other is active. */
  synchronized boolean isIdle() {
    return activeWorkers.size() == 1 && activeWorkers.getFirst().step == Step.POLL_BLOCKING;
  }

  /** Discards the queued and all later tasks, and returns the threads, which end by themselves. */
  synchronized List<Thread> close() {
    isClosed = true;
    queues.forEach(queue -> queue.tasks.clear());
    workers.forEach(LockSupport::unpark);
    poller.wakeUp();
    return List.copyOf(workers);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Worker findCurrentWorker() {
    return Thread.currentThread() instanceof Worker worker && worker.getPool() == this
        ? worker
        : null;
  }

  private void submitTask(Task task) {
    Thread woken;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      task.source.queue.tasks.add(task);
      woken = activateWorkerIfNeeded(findCurrentWorker(), task.queuedNanos);
    }
    LockSupport.unpark(woken);
  }

  /** Ends the worker's step and sets its next one. Returns a thread to unpark, or null. */
  private synchronized @Nullable Thread selectStep(Worker worker) {
    long nowNanos = clock.getAsLong();
    finishStep(worker, nowNanos);
    worker.stepStartNanos = nowNanos;
    Task next = peekStartableTask(nowNanos);
    boolean isNextShort = next != null && next.source.meanNanos <= SHORT_NANOS;
    if (isNextShort ? worker.hasOverdueActions(nowNanos) : !worker.deferredActions.isEmpty()) {
      worker.step = Step.RUN_ACTIONS;
    } else if (!isPolling && (next == null || nowNanos - lastPollNanos > SHORT_NANOS)) {
      isPolling = true;
      worker.step = next == null ? Step.POLL_BLOCKING : Step.POLL;
    } else if (next != null) {
      worker.step = Step.RUN_TASK;
      worker.task = next.source.queue.tasks.remove();
      next.source.queue.runningCount++;
      return activateWorkerIfNeeded(null, nowNanos);
    } else {
      worker.step = Step.IDLE;
      activeWorkers.remove(worker);
      idleWorkers.push(worker);
    }
    return null;
  }

  private void finishStep(Worker worker, long nowNanos) {
    if (worker.task != null) {
      TaskSource source = worker.task.source;
      long durationNanos =
          Math.clamp(nowNanos - worker.stepStartNanos, source.minNanos, CHECK_PERIOD_NANOS);
      source.meanNanos += (durationNanos - source.meanNanos) / SMOOTHING_DIVISOR;
      source.queue.runningCount--;
      worker.task = null;
    } else if (worker.step == Step.POLL || worker.step == Step.POLL_BLOCKING) {
      isPolling = false;
      lastPollNanos = nowNanos;
    } else if (worker.step == Step.WAKE) {
      meanWakeUpNanos +=
          (nowNanos - worker.stepStartNanos - meanWakeUpNanos) / WAKE_UP_SMOOTHING_DIVISOR;
    }
  }

  /** A queue with overdue tasks gets half of its limit before any other, so that none starves. */
  private @Nullable Task peekStartableTask(long nowNanos) {
    for (TaskQueue queue : queues) {
      if (2L * queue.runningCount < queue.maxRunningCount && queue.hasOverdueTask(nowNanos)) {
        return queue.tasks.element();
      }
    }
    for (TaskQueue queue : queues) {
      if (queue.countStartableTasks() > 0) {
        return queue.tasks.element();
      }
    }
    return null;
  }

  private @Nullable Thread activateWorkerIfNeeded(@Nullable Worker submitter, long nowNanos) {
    if (isPolling && peekStartableTask(nowNanos) == null) {
      return null;
    }
    double capacity = estimateCapacity(submitter, nowNanos);
    return capacity < 1 || hasMoreWorkThan(capacity) ? activateWorker() : null;
  }

  /**
   * Returns how many workers are expected to become free soon. That includes {@code submitter},
   * because most tasks submit their successor last. The more tasks run, the longer is soon: the
   * cores are then likely to be busy, and a woken thread would wait too.
   */
  @SuppressWarnings("ReferenceEquality")
  private double estimateCapacity(@Nullable Worker submitter, long nowNanos) {
    double soonNanos =
        (double) SHORT_NANOS * Math.clamp(activeWorkers.size() - 1, 1, MAX_WAIT_FACTOR);
    double capacity = 0;
    for (Worker worker : activeWorkers) {
      long elapsedNanos = nowNanos - worker.stepStartNanos;
      if (worker == submitter || worker.step == Step.WAKE) {
        capacity += 1;
      } else if (worker.step != Step.POLL_BLOCKING && elapsedNanos < CHECK_PERIOD_NANOS) {
        long expectedNanos = worker.task == null ? 1 : Math.max(1, worker.task.source.meanNanos);
        capacity += Math.min(1, soonNanos / Math.max(expectedNanos, elapsedNanos));
      }
    }
    return capacity;
  }

  /** A long task takes one worker, and a short one its share of {@link #SHORT_NANOS}. */
  private boolean hasMoreWorkThan(double capacity) {
    double remainingNanos = capacity * SHORT_NANOS;
    for (TaskQueue queue : queues) {
      int remainingCount = queue.countStartableTasks();
      for (Task task : queue.tasks) {
        if (remainingCount-- == 0) {
          break;
        }
        remainingNanos -= Math.min(task.source.meanNanos, SHORT_NANOS);
        if (remainingNanos < 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the worker's thread, which the caller must unpark after releasing the lock. */
  private @Nullable Thread activateWorker() {
    if (isClosed) {
      return null;
    }
    Worker worker = idleWorkers.poll();
    if (worker == null) {
      worker = new Worker();
      workers.add(worker);
      worker.start();
    }
    worker.step = Step.WAKE;
    worker.stepStartNanos = clock.getAsLong();
    activeWorkers.add(worker);
    return worker;
  }
}
