package io.nomadtree.server.backup;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs a limited number of requests at a time, in arrival order. Confined to {@code scheduler}. */
final class RequestLimiter {
  private final Executor scheduler;
  private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private int freeCount;

  RequestLimiter(Executor scheduler, int maxCount) {
    this.scheduler = scheduler;
    freeCount = maxCount;
  }

  <T> CompletableFuture<T> runRequest(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<Void> admitted = new CompletableFuture<>();
    waiters.add(admitted);
    admitWaiters();
    return admitted
        .thenCompose(_ -> request.get())
        .whenCompleteAsync(
            (_, _) -> {
              freeCount++;
              admitWaiters();
            },
            scheduler);
  }

  private void admitWaiters() {
    while (freeCount > 0 && !waiters.isEmpty()) {
      freeCount--;
      waiters.remove().complete(null);
    }
  }
}
