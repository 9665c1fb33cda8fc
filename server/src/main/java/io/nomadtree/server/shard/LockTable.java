package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.LockMode;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.PendingIndexException;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The semantic locks of a shard's leader. A request gets all of its locks or none. The {@link
 * LockQueue} serves the oldest upload first, and nobody waits behind a holder that is in doubt. See
 * journal/fair-locks.md. Confined to the shard's scheduler.
 */
final class LockTable {
  /** A coordinator that has not answered the {@link AttemptResolver} for this long has failed. */
  private static final long IN_DOUBT_MILLIS = 1000;

  /** A holder that outlasts its own lock timeout by this much waits for a shard that stalls. */
  private static final long STALL_MILLIS = 3000;

  /** In log rounds: about five holders in turn, as when a popular product sells out. */
  private static final int WAIT_ROUND_COUNT = 20;

  /** In log rounds: well above the delay of the first poll and its round trip. */
  private static final int IN_DOUBT_ROUND_COUNT = 30;

  private static final int RELEASE_SLOT_COUNT = 64;

  private final Leadership leadership;
  private final Map<AttemptKey, LockHolder> holders = new LinkedHashMap<>();

  private final LockIndex index = new LockIndex();
  private final LockQueue queue = new LockQueue();

  /** By a hash of the partition: the count after the last release of an exclusive lock on it. */
  private final long[] releaseCountsBySlot = new long[RELEASE_SLOT_COUNT];

  private long exclusiveReleaseCount;
  private long requestCount;

  LockTable(Leadership leadership) {
    this.leadership = leadership;
  }

  @Nullable LockHolder getHolder(AttemptKey attempt) {
    return holders.get(attempt);
  }

  Collection<LockHolder> getHolders() {
    return holders.values();
  }

  /**
   * Calls {@code callback} once: directly after granting the locks, or on giving up.
   *
   * @param priority the timestamp of the upload's arrival
   */
  void acquire(
      AttemptKey attempt,
      List<LockEntry> locks,
      long priority,
      long timeoutMillis,
      Consumer<PrepareResponse.Outcome> callback) {
    LockWaiter waiter =
        new LockWaiter(
            attempt,
            locks,
            priority,
            requestCount++,
            leadership.getLogLatency().scaleTimeout(timeoutMillis, WAIT_ROUND_COUNT),
            callback);
    if (!tryGrant(waiter)) {
      waiter.timer = leadership.schedule(() -> cancelWaiters(waiter::equals), waiter.timeoutMillis);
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
    holder.writtenKeys = WrittenKeys.listWritten(holder.locks);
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
    cancelWaiters(waiter -> waiter.attempt.equals(attempt));
  }

  private void cancelWaiters(Predicate<LockWaiter> condition) {
    boolean hasCancelled = false;
    for (LockWaiter waiter : queue.listWaiters()) {
      if (condition.test(waiter)) {
        finish(waiter, PrepareResponse.Outcome.LOCK_TIMEOUT);
        hasCancelled = true;
      }
    }
    if (hasCancelled) {
      serveWaiters();
    }
  }

  /** Answers the waiters that can have their locks, or whose blocker is in doubt. */
  void serveWaiters() {
    queue.listWaiters().forEach(this::tryGrant);
  }

  /** Answers the waiter and returns true, or queues it. Its callback must not call the table. */
  private boolean tryGrant(LockWaiter waiter) {
    LockHolder self = holders.get(waiter.attempt);
    waiter.blockers.clear();
    try (ValueSource values = new ValueSource()) {
      // Most releases do not free the keys that blocked it, and then the others do not matter.
      waiter.blockedLocks = findBlocked(waiter.blockedLocks, waiter, self, values);
      if (waiter.blockedLocks.isEmpty()) {
        waiter.blockedLocks = findBlocked(waiter.locks, waiter, self, values);
      }
    } catch (PendingIndexException _) {
      // Without the value it shares nothing, and waits for a release.
      waiter.blockedLocks = waiter.locks;
      waiter.locks.forEach(request -> addBlockers(index.findFirstSharer(request), waiter, self));
    }
    if (waiter.blockedLocks.isEmpty()) {
      LockHolder holder = grant(waiter.attempt, waiter.locks, leadership::issueTimestamp);
      holder.waitDeadlineMillis =
          Math.max(holder.waitDeadlineMillis, getNowMillis() + waiter.timeoutMillis);
      finish(waiter, PrepareResponse.Outcome.PREPARED);
      return true;
    }
    if (waiter.blockers.stream().anyMatch(this::isInDoubt)) {
      finish(waiter, PrepareResponse.Outcome.BLOCKED_IN_DOUBT);
      return true;
    }
    queue.enqueueWaiter(waiter);
    return false;
  }

  /** Returns whether the decision of {@code holder} depends on a shard that does not answer. */
  boolean isInDoubt(LockHolder holder) {
    // The next attempt of an upload arrives while the abort of its previous one is being logged.
    if (holder.isFinishing) {
      return false;
    }
    long nowMillis = getNowMillis();
    boolean isCoordinatorUnreachable =
        holder.attempt.getShardId() != leadership.getShardId()
            && nowMillis - holder.lastContactMillis
                > leadership.getLogLatency().scaleTimeout(IN_DOUBT_MILLIS, IN_DOUBT_ROUND_COUNT);
    return isCoordinatorUnreachable || nowMillis - holder.waitDeadlineMillis > STALL_MILLIS;
  }

  /** Returns those of {@code requests} that must wait, and adds to the waiter's blockers. */
  private List<LockEntry> findBlocked(
      List<LockEntry> requests, LockWaiter waiter, @Nullable LockHolder self, ValueSource values) {
    List<LockEntry> blocked = new ArrayList<>(0);
    for (LockEntry request : requests) {
      LockEntry first = index.findFirstSharer(request);
      if (first != null && !canShare(request, first, self, List.of(), values)) {
        blocked.add(request);
        addBlockers(first, waiter, self);
        continue;
      }
      List<Lock> claims = queue.listOlderClaims(request.key, waiter, self);
      if (!claims.isEmpty()
          && !canOnlyFallBack(request, claims, values)
          && !canShare(request, first, self, claims, values)) {
        blocked.add(request);
      }
    }
    return blocked;
  }

  private static void addBlockers(
      @Nullable LockEntry firstSharer, LockWaiter waiter, @Nullable LockHolder self) {
    for (LockEntry sharer = firstSharer; sharer != null; sharer = sharer.nextSharer) {
      if (sharer.holder != self) {
        waiter.blockers.add(Objects.requireNonNull(sharer.holder));
      }
    }
  }

  /** An addition that can only fall back delays no waiting one, and so may pass it. */
  private static boolean canOnlyFallBack(LockEntry request, List<Lock> claims, ValueSource values) {
    Escrow escrow = request.lock.escrow();
    if (escrow == null) {
      return false;
    }
    List<Escrow> claimed = new ArrayList<>(claims.size());
    for (Lock claim : claims) {
      if (claim.escrow() == null) {
        return false;
      }
      claimed.add(claim.escrow());
    }
    return escrow.fallsBackAfter(claimed, values.read(request.key));
  }

  /** Returns whether {@code request} commutes with its key's holders and with {@code claims}. */
  private boolean canShare(
      LockEntry request,
      @Nullable LockEntry firstSharer,
      @Nullable LockHolder self,
      List<Lock> claims,
      ValueSource values) {
    LockEntry own = self == null ? null : findEntry(request, self);
    Lock lock =
        own == null ? request.lock : own.lock.widen(request.lock, request.key.isPartition());
    if (own != null && lock.equals(own.lock)) {
      return true;
    }
    List<Escrow> escrows = new ArrayList<>(0);
    boolean isShared = !claims.isEmpty();
    for (LockEntry sharer = firstSharer; sharer != null; sharer = sharer.nextSharer) {
      if (sharer != own) {
        isShared = true;
        if (!addIfCompatible(lock, sharer.lock, escrows)) {
          return false;
        }
      }
    }
    for (Lock claim : claims) {
      if (!addIfCompatible(lock, claim, escrows)) {
        return false;
      }
    }
    if (isShared && lock.mode() == LockMode.ENSURE) {
      return values.hasEnsuredChild(request.key);
    }
    if (escrows.isEmpty()) {
      return true;
    }
    escrows.add(Objects.requireNonNull(lock.escrow()));
    return Escrow.canShare(escrows, () -> values.read(request.key));
  }

  /** Returns whether the modes allow sharing, and adds the escrow of {@code other}, if any. */
  private static boolean addIfCompatible(Lock lock, Lock other, List<Escrow> escrows) {
    if (!lock.isCompatible(other)) {
      return false;
    }
    if (other.escrow() != null) {
      escrows.add(other.escrow());
    }
    return true;
  }

  private void finish(LockWaiter waiter, PrepareResponse.Outcome outcome) {
    queue.removeWaiter(waiter);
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
