package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.LockMode;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.PendingIndexException;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The semantic locks of a shard's leader. A request gets all of its locks or none. Waiters are
 * served in arrival order: a waiter claims the keys that block it against later attempts. Nobody
 * waits behind a holder that is in doubt. Confined to the shard's scheduler.
 */
final class LockTable {
  /** An undecided holder older than this is presumed to be waiting for a failed coordinator. */
  private static final long IN_DOUBT_MILLIS = 1000;

  /** In log rounds: about five holders in turn, as when a popular product sells out. */
  private static final int WAIT_ROUND_COUNT = 20;

  /** In log rounds: a holder can itself be waiting on another shard. */
  private static final int IN_DOUBT_ROUND_COUNT = 30;

  private static final int RELEASE_SLOT_COUNT = 64;

  private static final class Waiter {
    final AttemptKey attempt;
    final List<LockEntry> locks;
    final Consumer<PrepareResponse.Outcome> callback;
    Scheduler.@Nullable Timer timer;
    List<LockEntry> blockedLocks = List.of();

    Waiter(AttemptKey attempt, List<LockEntry> locks, Consumer<PrepareResponse.Outcome> callback) {
      this.attempt = attempt;
      this.locks = locks;
      this.callback = callback;
    }

    void addClaims(Map<LockKey, Lock> claims) {
      blockedLocks.forEach(
          blocked ->
              claims.merge(
                  blocked.key,
                  blocked.lock,
                  (first, second) -> first.add(second, blocked.key.isPartition())));
    }
  }

  private final Leadership leadership;
  private final Map<AttemptKey, LockHolder> holders = new LinkedHashMap<>();

  private final LockIndex index = new LockIndex();
  private final List<Waiter> waiters = new ArrayList<>();

  /** By a hash of the partition: the count after the last release of an exclusive lock on it. */
  private final long[] releaseCountsBySlot = new long[RELEASE_SLOT_COUNT];

  private long exclusiveReleaseCount;

  LockTable(Leadership leadership) {
    this.leadership = leadership;
  }

  @Nullable LockHolder getHolder(AttemptKey attempt) {
    return holders.get(attempt);
  }

  Collection<LockHolder> getHolders() {
    return holders.values();
  }

  /** Calls {@code callback} once: directly after granting the locks, or on giving up. */
  void acquire(
      AttemptKey attempt,
      List<LockEntry> locks,
      long timeoutMillis,
      Consumer<PrepareResponse.Outcome> callback) {
    Waiter waiter = new Waiter(attempt, locks, callback);
    Map<LockKey, Lock> claims = new HashMap<>();
    for (Waiter earlier : waiters) {
      earlier.addClaims(claims);
    }
    if (!tryGrant(waiter, claims)) {
      waiters.add(waiter);
      waiter.timer =
          leadership.schedule(
              () -> cancelWaiters(waiter::equals),
              leadership.getLogLatency().scaleTimeout(timeoutMillis, WAIT_ROUND_COUNT));
    }
  }

  /** Grants locks without checking for conflicts, and returns their holder. */
  LockHolder grant(AttemptKey attempt, List<LockEntry> locks, LongSupplier token) {
    LockHolder holder =
        holders.computeIfAbsent(
            attempt, _ -> new LockHolder(attempt, token.getAsLong(), getNowMillis()));
    boolean isFirstGrant = holder.locks.isEmpty();
    for (LockEntry entry : locks) {
      LockEntry own = isFirstGrant ? null : findEntry(entry, holder);
      holder.hasExclusivePartition |= entry.isExclusivePartition();
      if (own != null) {
        own.lock = own.lock.widen(entry.lock, entry.key.isPartition());
      } else {
        entry.holder = holder;
        index.add(entry);
        holder.locks.add(entry);
      }
    }
    holder.writtenPartitions = PartitionSet.listWritten(holder.locks);
    return holder;
  }

  void release(LockHolder holder) {
    if (!holders.remove(holder.attempt, holder)) {
      return;
    }
    for (LockEntry entry : holder.locks) {
      index.remove(entry);
      if (holder.hasExclusivePartition && entry.isExclusivePartition()) {
        releaseCountsBySlot[getReleaseSlot(entry.key.node())] = ++exclusiveReleaseCount;
      }
    }

    holder.setLowestTimestamp(NodeHistory.LATEST);
    serveWaiters();
  }

  long getExclusiveReleaseCount() {
    return exclusiveReleaseCount;
  }

  /** Returns false if no header of the node's partition has changed since {@code releaseCount}. */
  boolean canHaveChanged(NodeId node, long releaseCount) {
    return releaseCountsBySlot[getReleaseSlot(node)] > releaseCount;
  }

  private static int getReleaseSlot(NodeId node) {
    return Math.floorMod(Long.hashCode(node.placementKey()), RELEASE_SLOT_COUNT);
  }

  /** Returns the attempt that holds the partition of {@code node} exclusively, or null. */
  @Nullable LockHolder findExclusiveHolder(NodeId node) {
    LockEntry entry = index.findFirstSharer(new LockEntry(LockKey.ofPartition(node), Lock.READ));
    return entry != null && entry.isExclusivePartition() ? entry.holder : null;
  }

  private @Nullable LockEntry findEntry(LockEntry request, LockHolder holder) {
    LockEntry entry = index.findFirstSharer(request);
    while (entry != null && entry.holder != holder) {
      entry = entry.nextSharer;
    }
    return entry;
  }

  void cancelWaitersOf(AttemptKey attempt) {
    if (!waiters.isEmpty()) {
      cancelWaiters(waiter -> waiter.attempt.equals(attempt));
    }
  }

  private void cancelWaiters(Predicate<Waiter> condition) {
    List<Waiter> cancelled = waiters.stream().filter(condition).toList();
    if (!cancelled.isEmpty()) {
      waiters.removeAll(cancelled);
      cancelled.forEach(waiter -> finish(waiter, PrepareResponse.Outcome.LOCK_TIMEOUT));
      serveWaiters();
    }
  }

  private void serveWaiters() {
    Map<LockKey, Lock> claims = new HashMap<>();
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (tryGrant(waiter, claims)) {
        iterator.remove();
      } else {
        waiter.addClaims(claims);
      }
    }
  }

  /** Returns whether the waiter has its answer. Its callback must not call the table again. */
  private boolean tryGrant(Waiter waiter, Map<LockKey, Lock> claims) {
    LockHolder self = holders.get(waiter.attempt);
    List<LockHolder> blockers = new ArrayList<>(0);
    try (ValueSource values = new ValueSource()) {
      // Most releases do not free the keys that blocked it, and then the others do not matter.
      waiter.blockedLocks = findBlocked(waiter.blockedLocks, self, claims, values, blockers);
      if (waiter.blockedLocks.isEmpty()) {
        waiter.blockedLocks = findBlocked(waiter.locks, self, claims, values, blockers);
      }
    } catch (PendingIndexException _) {
      // Without the value it shares nothing, and waits for a release.
      waiter.blockedLocks = waiter.locks;
    }
    if (waiter.blockedLocks.isEmpty()) {
      grant(waiter.attempt, waiter.locks, leadership::issueTimestamp);

      finish(waiter, PrepareResponse.Outcome.PREPARED);
      return true;
    }
    if (blockers.stream().anyMatch(this::isInDoubt)) {
      finish(waiter, PrepareResponse.Outcome.BLOCKED_IN_DOUBT);
      return true;
    }
    return false;
  }

  /** The next attempt of an upload arrives while the abort of its previous one is being logged. */
  private boolean isInDoubt(LockHolder holder) {
    return !holder.isFinishing
        && holder.grantedMillis
            < getNowMillis()
                - leadership.getLogLatency().scaleTimeout(IN_DOUBT_MILLIS, IN_DOUBT_ROUND_COUNT);
  }

  /** Returns those of {@code requests} that must wait, and adds for whom to {@code blockers}. */
  private List<LockEntry> findBlocked(
      List<LockEntry> requests,
      @Nullable LockHolder self,
      Map<LockKey, Lock> claims,
      ValueSource values,
      List<LockHolder> blockers) {
    List<LockEntry> blocked = new ArrayList<>(0);
    for (LockEntry request : requests) {
      LockEntry first = index.findFirstSharer(request);
      if (first != null && !canShare(request, first, self, values)) {
        blocked.add(request);
        for (LockEntry sharer = first; sharer != null; sharer = sharer.nextSharer) {
          if (sharer.holder != self) {
            blockers.add(Objects.requireNonNull(sharer.holder));
          }
        }
      } else if (self == null
          && !claims.isEmpty()
          && isClaimed(request, claims.get(request.key), values)) {
        // An attempt that holds locks passes the waiters, which can be waiting for it.
        blocked.add(request);
      }
    }
    return blocked;
  }

  /** A sale that can only fall back delays no waiting sale, and so may pass it. */
  private static boolean isClaimed(LockEntry request, @Nullable Lock claim, ValueSource values) {
    Escrow escrow = request.lock.escrow();
    if (claim == null || escrow == null || claim.escrow() == null) {
      return claim != null;
    }
    Value value = values.read(request.key);
    return !value.hasDecimal()
        || !escrow.fallsBackUpTo(Values.toNumber(value).add(claim.escrow().increase()));
  }

  private boolean canShare(
      LockEntry request, LockEntry firstSharer, @Nullable LockHolder self, ValueSource values) {
    LockEntry own = self == null ? null : findEntry(request, self);
    Lock lock =
        own == null ? request.lock : own.lock.widen(request.lock, request.key.isPartition());
    if (own != null && lock.equals(own.lock)) {
      return true;
    }
    List<Escrow> escrows = new ArrayList<>(0);
    for (LockEntry sharer = firstSharer; sharer != null; sharer = sharer.nextSharer) {
      if (sharer == own) {
        continue;
      }
      if (!lock.isCompatible(sharer.lock)) {
        return false;
      }
      if (lock.mode() == LockMode.ENSURE) {
        // All sharers have this mode, and there are several only if the child exists.
        return values.hasEnsuredChild(request.key);
      }
      if (sharer.lock.escrow() != null) {
        escrows.add(sharer.lock.escrow());
      }
    }
    if (escrows.isEmpty()) {
      return true;
    }
    escrows.add(Objects.requireNonNull(lock.escrow()));
    return Escrow.canShare(escrows, () -> values.read(request.key));
  }

  private static void finish(Waiter waiter, PrepareResponse.Outcome outcome) {
    if (waiter.timer != null) {
      waiter.timer.cancel();
    }
    waiter.callback.accept(outcome);
  }

  private long getNowMillis() {
    return leadership.getEnvironment().getMonotonicMillis();
  }

  /** Reads current values, and opens a reader only if one is needed. */
  private final class ValueSource implements AutoCloseable {
    private @Nullable TreeReader reader;

    Value read(LockKey field) {
      return getReader().readValue(new Cell(field.node(), field.name()), NodeHistory.LATEST);
    }

    boolean hasEnsuredChild(LockKey slot) {
      return !getReader().getHistory(NodeId.ofEnsured(slot.node(), slot.name())).isEmpty();
    }

    private TreeReader getReader() {
      if (reader == null) {
        reader = leadership.getState().getTree().openReader();
      }
      return reader;
    }

    @Override
    public void close() {
      if (reader != null) {
        reader.close();
      }
    }
  }
}
