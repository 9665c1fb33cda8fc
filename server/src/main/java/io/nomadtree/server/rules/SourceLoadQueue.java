package io.nomadtree.server.rules;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Runs one load of sources at a time for one shard, because each answer extends the one before. A
 * load serves all requests that have arrived during the previous one. Thread-safe.
 */
final class SourceLoadQueue {
  private static final int MAX_BATCH_KEY_COUNT = 4096;

  /** What one upload lacks. */
  record Request(
      ShardMap.Shard shard,
      List<SourceCache.Key> keys,
      long knownPast,
      Map<SourceCache.Key, RuleTree.Source> results) {}

  private record Waiter(Request request, CompletableFuture<Void> done, boolean runsAlone) {}

  private final Executor executor;
  private final Function<List<Request>, CompletableFuture<Void>> loader;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private boolean isLoading;

  SourceLoadQueue(Executor executor, Function<List<Request>, CompletableFuture<Void>> loader) {
    this.executor = executor;
    this.loader = loader;
  }

  CompletableFuture<Void> addRequest(Request request) {
    Waiter waiter = new Waiter(request, new CompletableFuture<>(), false);
    synchronized (this) {
      waiters.add(waiter);
      if (isLoading) {
        return waiter.done;
      }
      isLoading = true;
    }
    startLoad();
    return waiter.done;
  }

  private void startLoad() {
    List<Waiter> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    Futures.onComplete(
        Futures.composeOn(
            Runnable::run, () -> loader.apply(batch.stream().map(Waiter::request).toList())),
        executor,
        _ -> {
          batch.forEach(waiter -> waiter.done.complete(null));
          startLoad();
        },
        error -> {
          takeFailedWaiters(batch, error).forEach(each -> each.done.completeExceptionally(error));
          startLoad();
        });
  }

  private synchronized List<Waiter> takeBatch() {
    List<Waiter> batch = new ArrayList<>();
    int keyCount = 0;
    while (!waiters.isEmpty()) {
      Waiter next = waiters.element();
      keyCount += next.request.keys.size();
      if (!batch.isEmpty()
          && (keyCount > MAX_BATCH_KEY_COUNT
              || batch.getFirst().runsAlone
              || !next.request.shard.equals(batch.getFirst().request.shard))) {
        break;
      }
      batch.add(waiters.remove());
    }
    isLoading = !batch.isEmpty();
    return batch;
  }

  /** An unavailable shard fails all waiters. A limit must fail only the request that exceeds it. */
  private synchronized List<Waiter> takeFailedWaiters(
      List<Waiter> batch, NomadtreeException error) {
    List<Waiter> failed = new ArrayList<>(batch);
    if (error.getCode() == ErrorCode.UNAVAILABLE) {
      failed.addAll(waiters);
      waiters.clear();
    } else if (batch.size() > 1) {
      batch.reversed().forEach(each -> waiters.addFirst(new Waiter(each.request, each.done, true)));
      failed.clear();
    }
    return failed;
  }
}
