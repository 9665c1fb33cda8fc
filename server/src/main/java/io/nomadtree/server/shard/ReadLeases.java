package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredLeases;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.NodeHistory;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The history that paged reads need for their next pages. The lowest lease is logged, and the next
 * leader renews it once. Confined to the shard's scheduler.
 */
final class ReadLeases {
  /** A paged read holds its history for at least this long after each page. */
  private static final long LEASE_MILLIS = 60_000;

  /** A term that is shorter does not count toward the expiry of inherited leases. */
  private static final long COUNTDOWN_INTERVAL_MILLIS = 2000;

  private final Leadership leadership;
  private final ShardRouter router;

  /** The lowest timestamp read in each of the last two lease periods. */
  private final NavigableMap<Long, Long> lowestReadByPeriod = new TreeMap<>();

  private final StoredLeases.Builder stored;
  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);

  /** No horizon that was planned without this shard's later leases exceeds it. */
  private long maxPlannedHorizon;

  ReadLeases(Leadership leadership, ShardRouter router) {
    this.router = router;
    // A forced rejoin by a release before 0.4.0 can have lost an agreement.
    maxPlannedHorizon = leadership.getState().getCounters().getClock();
    this.leadership = leadership;
    StoredLeases previous =
        Messages.load(
            StoredLeases.parser(), leadership.getState().getStore(), ShardKeys.getReadLeaseKey());
    stored = previous == null ? StoredLeases.newBuilder() : previous.toBuilder();
    if (previous != null && previous.getTimestamp() != NodeHistory.LATEST) {
      stored
          .addInheritedBuilder()
          .setTimestamp(previous.getTimestamp())
          .setRemainingMillis(LEASE_MILLIS);
    }
    stored.setTimestamp(NodeHistory.LATEST);
    scheduleCountdown();
  }

  private void scheduleCountdown() {
    if (stored.getInheritedCount() > 0) {
      leadership.schedule(this::shortenInheritedLeases, COUNTDOWN_INTERVAL_MILLIS);
    }
  }

  private void shortenInheritedLeases() {
    List<StoredLeases.Lease> leases = List.copyOf(stored.getInheritedList());
    stored.clearInherited();
    for (StoredLeases.Lease lease : leases) {
      long remainingMillis = lease.getRemainingMillis() - COUNTDOWN_INTERVAL_MILLIS;
      if (remainingMillis > 0) {
        stored.addInherited(lease.toBuilder().setRemainingMillis(remainingMillis));
      }
    }
    logLeases();
    scheduleCountdown();
  }

  CompletableFuture<Long> proposeHorizon(long horizon) {
    long agreed = Math.min(horizon, updateLowestLease());
    if (agreed > stored.getAgreedHorizon()) {
      stored.setAgreedHorizon(agreed);
      logLeases();
    }
    maxPlannedHorizon = stored.getAgreedHorizon();
    return lastAppend.thenApply(_ -> agreed);
  }

  /**
   * A plan in progress can have missed the lease, so the root's shard, which logs each horizon
   * first, gets it too. If it comes too late there, this shard adopts that horizon. Without an
   * answer, a lease below the agreed horizon fails with {@code UNAVAILABLE}.
   */
  CompletableFuture<Void> renewLease(long timestamp) {
    CompletableFuture<Void> logged = renewLocalLease(timestamp);
    if (timestamp >= maxPlannedHorizon) {
      return logged;
    }
    boolean needsRoot =
        timestamp < stored.getAgreedHorizon()
            && timestamp >= leadership.getState().getCounters().getHorizon();
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setReadLease(timestamp));
    return router
        .callOwner(NodeId.ROOT.placementKey(), request)
        .thenApply(response -> response.getInspection().getHorizon())
        .exceptionallyCompose(
            error ->
                needsRoot
                    ? CompletableFuture.failedFuture(error)
                    : CompletableFuture.completedFuture(0L))
        .thenComposeAsync(leadership::advanceHorizon, leadership.getExecutor())
        .thenCompose(_ -> logged);
  }

  /** Completes once the lease would survive a change of leader, or at once below the horizon. */
  CompletableFuture<Void> renewLocalLease(long timestamp) {
    if (timestamp < leadership.getState().getCounters().getHorizon()) {
      return CompletableFuture.completedFuture(null);
    }
    lowestReadByPeriod.merge(expireLeases(), timestamp, Math::min);
    if (timestamp < stored.getTimestamp()) {
      stored.setTimestamp(timestamp);
      logLeases();
    }
    return lastAppend;
  }

  /** Returns the lowest leased timestamp, or LATEST, and logs it if lower leases have expired. */
  long updateLowestLease() {
    expireLeases();
    long lowest = lowestReadByPeriod.values().stream().reduce(NodeHistory.LATEST, Math::min);
    if (lowest > stored.getTimestamp()) {
      stored.setTimestamp(lowest);
      logLeases();
    }
    return stored.getInheritedList().stream()
        .mapToLong(StoredLeases.Lease::getTimestamp)
        .reduce(lowest, Math::min);
  }

  private void logLeases() {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(writes, ShardKeys.getReadLeaseKey(), stored.build());
    lastAppend = leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  /** Returns the current lease period. */
  private long expireLeases() {
    long period = Math.floorDiv(leadership.getEnvironment().getMonotonicMillis(), LEASE_MILLIS);
    lowestReadByPeriod.headMap(period - 1).clear();
    return period;
  }
}
