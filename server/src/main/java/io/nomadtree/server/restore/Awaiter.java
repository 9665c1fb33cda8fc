package io.nomadtree.server.restore;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * How the thread of a restore waits. A command blocks, and the deterministic simulation runs its
 * events meanwhile.
 */
public interface Awaiter {
  Awaiter BLOCKING = future -> future.exceptionally(_ -> null).join();

  /** Returns once {@code future} has completed, normally or not. */
  void waitUntilDone(CompletableFuture<?> future);

  /** Returns the result of {@code future}, or throws the exception that has failed it. */
  default <T> T await(CompletableFuture<T> future) {
    waitUntilDone(future);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Runs {@code request} for up to {@code parallelism} items at a time. {@code consumer} gets the
   * results on this thread, in the order of {@code items}.
   */
  default <T, R> void awaitEach(
      List<T> items,
      int parallelism,
      Function<T, CompletableFuture<R>> request,
      BiConsumer<T, R> consumer) {
    Queue<CompletableFuture<R>> running = new ArrayDeque<>();
    for (int i = 0; i < items.size(); i++) {
      while (running.size() < parallelism && i + running.size() < items.size()) {
        running.add(request.apply(items.get(i + running.size())));
      }
      consumer.accept(items.get(i), await(running.remove()));
    }
  }

  /**
   * Runs {@code request} for up to {@code parallelism} items at a time. Unlike in {@link
   * #awaitEach}, a slow request delays no other.
   */
  default <T> void awaitAll(
      List<T> items, int parallelism, Function<T, CompletableFuture<?>> request) {
    Iterator<T> remaining = items.iterator();
    List<CompletableFuture<?>> running = new ArrayList<>();
    while (remaining.hasNext() || !running.isEmpty()) {
      if (remaining.hasNext() && running.size() < parallelism) {
        running.add(request.apply(remaining.next()));
      } else {
        await(CompletableFuture.anyOf(running.toArray(CompletableFuture<?>[]::new)));
        running.removeIf(result -> result.state() == Future.State.SUCCESS);
      }
    }
  }
}
