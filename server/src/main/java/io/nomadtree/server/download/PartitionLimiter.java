package io.nomadtree.server.download;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits how many scans work on one partition at a time. The others wait here, in order and without
 * a thread, so an expensive partition neither occupies the whole pool nor fills its queue.
 * Thread-safe.
 */
final class PartitionLimiter {
  private static final class Permits {
    final Deque<CompletableFuture<Void>> waiters = new ArrayDeque<>(0);
    int heldCount;
  }

  private final int permitCount;

  /** Has only the partitions with held permits. The map's locks guard its values. */
  private final Map<Long, Permits> permitsByPartition = new ConcurrentHashMap<>();

  PartitionLimiter(int permitCount) {
    this.permitCount = permitCount;
  }

  /** Completes once the caller holds a permit, which it must {@link #release}. */
  CompletableFuture<Void> acquire(long placementKey) {
    CompletableFuture<Void> acquired = new CompletableFuture<>();
    permitsByPartition.compute(
        placementKey,
        (_, known) -> {
          Permits permits = known != null ? known : new Permits();
          if (permits.heldCount < permitCount) {
            permits.heldCount++;
            acquired.complete(null);
          } else {
            permits.waiters.add(acquired);
          }
          return permits;
        });
    return acquired;
  }

  void release(long placementKey) {
    List<CompletableFuture<Void>> next = new ArrayList<>(0);
    permitsByPartition.computeIfPresent(
        placementKey,
        (_, permits) -> {
          if (permits.waiters.isEmpty()) {
            permits.heldCount--;
          } else {
            next.add(permits.waiters.remove());
          }
          return permits.heldCount == 0 ? null : permits;
        });
    next.forEach(waiter -> waiter.complete(null));
  }
}
