package io.nomadtree.server.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of a {@link LockTable}, oldest upload first. A waiter <em>claims</em> each key that
 * has ever blocked it, until it has its answer. A younger request must commute with the claims, so
 * a key that has drained stays free while the others drain. Confined to the shard's scheduler.
 */
final class LockQueue {
  private record Claim(LockWaiter waiter, Lock lock) {}

  private final SortedSet<LockWaiter> waiters = new TreeSet<>(LockWaiter.OLDEST_FIRST);
  private final Map<LockKey, List<Claim>> claimsByKey = new HashMap<>();

  /** Returns a copy, oldest first. */
  List<LockWaiter> listWaiters() {
    return waiters.isEmpty() ? List.of() : List.copyOf(waiters);
  }

  /** Adds {@code waiter} unless it is queued, and claims its blocked locks. */
  void enqueueWaiter(LockWaiter waiter) {
    waiters.add(waiter);
    for (LockEntry blocked : waiter.blockedLocks) {
      if (!blocked.isClaimed) {
        blocked.isClaimed = true;
        waiter.claimedLocks.add(blocked);
        claimsByKey
            .computeIfAbsent(blocked.key, _ -> new ArrayList<>(1))
            .add(new Claim(waiter, blocked.lock));
      }
    }
  }

  void removeWaiter(LockWaiter waiter) {
    if (!waiters.remove(waiter)) {
      return;
    }
    for (LockEntry claimed : waiter.claimedLocks) {
      List<Claim> claims = Objects.requireNonNull(claimsByKey.get(claimed.key));
      claims.remove(new Claim(waiter, claimed.lock));
      if (claims.isEmpty()) {
        claimsByKey.remove(claimed.key);
      }
    }
  }

  /**
   * Returns the claims on {@code key} that {@code requester} must commute with: those of the older
   * waiters, unless they wait for the locks that it already has as {@code holder}.
   */
  List<Lock> listOlderClaims(LockKey key, LockWaiter requester, @Nullable LockHolder holder) {
    List<Claim> claims = claimsByKey.isEmpty() ? null : claimsByKey.get(key);
    if (claims == null) {
      return List.of();
    }
    List<Lock> locks = new ArrayList<>();
    for (Claim claim : claims) {
      if (LockWaiter.OLDEST_FIRST.compare(claim.waiter, requester) < 0
          && (holder == null || !claim.waiter.blockers.contains(holder))) {
        locks.add(claim.lock);
      }
    }
    return locks;
  }
}
