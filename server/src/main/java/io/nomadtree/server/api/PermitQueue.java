package io.nomadtree.server.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking semaphore whose waiters are divided into classes. It serves the classes round
 * robin, and each class in arrival order and up to its own limit. Thread-safe.
 */
final class PermitQueue {
  /**
   * A permit that is held this long waits for a shard's recovery or a lock, not for a core. It then
   * counts only toward {@code maxHeldCount}.
   */
  static final long ACTIVE_TIMEOUT_MILLIS = 2000;

  /** Waiters that share a queue and a limit. Equal instances are the same class. */
  interface WorkClass {
    int getMaxActiveCount();

    /** Returns whether the class is served before all classes without priority. */
    boolean hasPriority();
  }

  private final int maxActiveCount;
  private final int maxHeldCount;
  private final LongSupplier monotonicMillis;
  private final SequencedMap<WorkClass, SequencedSet<Permit>> waitersByClass =
      new LinkedHashMap<>();
  private final Map<WorkClass, Integer> activeCountsByClass = new HashMap<>();
  private final SequencedSet<Permit> activePermits = new LinkedHashSet<>();
  private final SequencedSet<Permit> expiredPermits = new LinkedHashSet<>();
  private int waiterCount;
  private long nextSequence;

  PermitQueue(int maxActiveCount, int maxHeldCount, LongSupplier monotonicMillis) {
    this.maxActiveCount = maxActiveCount;
    this.maxHeldCount = maxHeldCount;
    this.monotonicMillis = monotonicMillis;
  }

  /** Returns a permit that is granted or waiting. The caller must release it in both cases. */
  synchronized Permit requestPermit(WorkClass workClass) {
    Permit permit = new Permit(workClass, nextSequence++);
    if (hasFreePermit() && isBelowLimit(workClass)) {
      activatePermit(permit);
      permit.grant.complete(null);
    } else {
      waitersByClass.computeIfAbsent(workClass, _ -> new LinkedHashSet<>()).add(permit);
      waiterCount++;
    }
    return permit;
  }

  /** Applies {@link #ACTIVE_TIMEOUT_MILLIS}. Call it periodically. */
  void expirePermits() {
    updateAndGrant(
        () -> {
          long latestGrantMillis = monotonicMillis.getAsLong() - ACTIVE_TIMEOUT_MILLIS;
          while (!activePermits.isEmpty()
              && activePermits.getFirst().grantMillis <= latestGrantMillis) {
            Permit permit = activePermits.removeFirst();
            addActiveCount(permit.workClass, -1);
            expiredPermits.add(permit);
          }
        });
  }

  synchronized boolean hasFreePermit() {
    return activePermits.size() < maxActiveCount
        && activePermits.size() + expiredPermits.size() < maxHeldCount;
  }

  /** Returns the permits that work or wait. */
  synchronized int countUnfinished() {
    return activePermits.size() + waiterCount;
  }

  synchronized int getWaiterCount() {
    return waiterCount;
  }

  synchronized int countWaiters(Predicate<WorkClass> filter) {
    return waitersByClass.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .mapToInt(entry -> entry.getValue().size())
        .sum();
  }

  synchronized int countHolders(Predicate<WorkClass> filter) {
    return (int)
        List.of(activePermits, expiredPermits).stream()
            .flatMap(SequencedSet::stream)
            .filter(permit -> filter.test(permit.workClass))
            .count();
  }

  /** Completes the futures outside the lock. */
  private void updateAndGrant(Runnable update) {
    List<Permit> grantedPermits = new ArrayList<>(1);
    synchronized (this) {
      update.run();
      WorkClass workClass;
      while (hasFreePermit() && (workClass = findNextClass()) != null) {
        SequencedSet<Permit> waiters = Objects.requireNonNull(waitersByClass.remove(workClass));
        Permit permit = waiters.removeFirst();
        waiterCount--;
        if (!waiters.isEmpty()) {
          waitersByClass.putLast(workClass, waiters);
        }
        activatePermit(permit);
        grantedPermits.add(permit);
      }
    }
    grantedPermits.forEach(permit -> permit.grant.complete(null));
  }

  private @Nullable WorkClass findNextClass() {
    WorkClass next = null;
    for (WorkClass workClass : waitersByClass.keySet()) {
      if ((next == null || workClass.hasPriority()) && isBelowLimit(workClass)) {
        next = workClass;
      }
    }
    return next;
  }

  private boolean isBelowLimit(WorkClass workClass) {
    return activeCountsByClass.getOrDefault(workClass, 0) < workClass.getMaxActiveCount();
  }

  private void activatePermit(Permit permit) {
    permit.grantMillis = monotonicMillis.getAsLong();
    activePermits.add(permit);
    addActiveCount(permit.workClass, 1);
  }

  private void addActiveCount(WorkClass workClass, int delta) {
    activeCountsByClass.merge(workClass, delta, Integer::sum);
  }

  /** A permit, from its request to its release. */
  final class Permit {
    private final CompletableFuture<Void> grant = new CompletableFuture<>();
    private final long sequence;
    private WorkClass workClass;
    private long grantMillis;

    private Permit(WorkClass workClass, long sequence) {
      this.workClass = workClass;
      this.sequence = sequence;
    }

    /** Completes when the permit is granted, and never if it is released before. */
    CompletableFuture<Void> getGrant() {
      return grant;
    }

    /** Returns about how many waiters will be served before this one. */
    int getPosition() {
      synchronized (PermitQueue.this) {
        SequencedSet<Permit> waiters = waitersByClass.get(workClass);
        return waiters == null
            ? 0
            : Math.clamp(sequence - waiters.getFirst().sequence, 0, waiterCount - 1);
      }
    }

    /** Moves a granted permit to another class, whatever that class's limit. */
    void changeClass(WorkClass newClass) {
      updateAndGrant(
          () -> {
            if (activePermits.contains(this)) {
              addActiveCount(workClass, -1);
              addActiveCount(newClass, 1);
            }
            workClass = newClass;
          });
    }

    /** Returns the permit, or removes it from the queue. Further calls have no effect. */
    void release() {
      updateAndGrant(
          () -> {
            SequencedSet<Permit> waiters = waitersByClass.get(workClass);
            if (activePermits.remove(this)) {
              addActiveCount(workClass, -1);
            } else if (!expiredPermits.remove(this) && waiters != null && waiters.remove(this)) {
              waiterCount--;
              if (waiters.isEmpty()) {
                waitersByClass.remove(workClass);
              }
            }
          });
    }
  }
}
