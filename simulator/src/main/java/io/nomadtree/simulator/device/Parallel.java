package io.nomadtree.simulator.device;

import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/**
 * Runs blocking work on virtual threads. The first failure, or an interrupt of the caller,
 * interrupts the remaining work.
 */
public final class Parallel {
  private Parallel() {}

  /** Work that an interrupt ends. */
  public interface Task {
    void run() throws Exception;
  }

  /** Work on one item that an interrupt ends. */
  public interface Action<T> {
    void accept(T item) throws Exception;
  }

  /** Runs all tasks at once. A task's failure is the cause of a {@link CompletionException}. */
  public static void runAll(List<Task> tasks) throws InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<Task> completions = new ExecutorCompletionService<>(executor);
      try {
        for (Task task : tasks) {
          var _ =
              completions.submit(
                  () -> {
                    task.run();
                    return task;
                  });
        }
        for (int i = 0; i < tasks.size(); i++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        throw new CompletionException(e.getCause());
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Processes up to {@code threadCount} items at a time. */
  public static <T> void forEach(List<T> items, int threadCount, Action<T> action)
      throws InterruptedException {
    Queue<T> queue = new ConcurrentLinkedQueue<>(items);
    runAll(Collections.nCopies(threadCount, () -> drainQueue(queue, action)));
  }

  /** Gives each item to the next free worker. */
  public static <W, T> void distribute(List<T> items, List<W> workers, BiConsumer<W, T> action)
      throws InterruptedException {
    Queue<T> queue = new ConcurrentLinkedQueue<>(items);
    runAll(
        workers.stream()
            .<Task>map(worker -> () -> drainQueue(queue, item -> action.accept(worker, item)))
            .toList());
  }

  private static <T> void drainQueue(Queue<T> queue, Action<T> action) throws Exception {
    for (T item = queue.poll(); item != null; item = queue.poll()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      action.accept(item);
    }
  }
}
