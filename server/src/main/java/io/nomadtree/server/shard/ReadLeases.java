package io.nomadtree.server.shard;

import com.google.protobuf.Int64Value;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.NodeHistory;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The history that paged reads need for their next pages. The lowest lease is logged, and the next
 * leader renews it. Confined to the shard's scheduler.
 */
final class ReadLeases {
  /** A paged read holds its history for at least this long after each page. */
  private static final long LEASE_MILLIS = 60_000;

  private final Leadership leadership;
  private final ShardRouter router;

  /** The lowest timestamp read in each of the last two lease periods. */
  private final NavigableMap<Long, Long> lowestReadByPeriod = new TreeMap<>();

  private long loggedTimestamp;
  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);

  /** No horizon that was planned without this shard's later leases exceeds it. */
  private long maxPlannedHorizon;

  private boolean hasSeenPlan;

  ReadLeases(Leadership leadership, ShardRouter router) {
    this.router = router;
    // Each plan that an earlier leader has answered raised the clock above its horizon.
    maxPlannedHorizon = leadership.getState().getCounters().getClock();
    this.leadership = leadership;
    Int64Value stored =
        Messages.load(
            Int64Value.parser(), leadership.getState().getStore(), ShardKeys.getReadLeaseKey());
    loggedTimestamp = stored == null ? NodeHistory.LATEST : stored.getValue();
    lowestReadByPeriod.put(expireLeases(), loggedTimestamp);
  }

  void recordPlannedHorizon(long maxHorizon) {
    maxPlannedHorizon = hasSeenPlan ? Math.max(maxPlannedHorizon, maxHorizon) : maxHorizon;
    hasSeenPlan = true;
  }

  /**
   * A plan in progress can have missed the lease, so the root's shard, which logs each horizon
   * first, gets it too. If it comes too late there, this shard adopts that horizon.
   */
  CompletableFuture<Void> renewLease(long timestamp) {
    CompletableFuture<Void> logged = renewLocalLease(timestamp);
    if (timestamp >= maxPlannedHorizon) {
      return logged;
    }
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setReadLease(timestamp));
    return router
        .callOwner(NodeId.ROOT.placementKey(), request)
        // The read does not need that shard. Its next leader collects the leases again.
        .handle((response, error) -> error == null ? response.getInspection().getHorizon() : 0L)
        .thenComposeAsync(leadership::advanceHorizon, leadership.getExecutor())
        .thenCompose(_ -> logged);
  }

  /** Completes once the lease would survive a change of leader, or at once below the horizon. */
  CompletableFuture<Void> renewLocalLease(long timestamp) {
    if (timestamp < leadership.getState().getCounters().getHorizon()) {
      return CompletableFuture.completedFuture(null);
    }
    lowestReadByPeriod.merge(expireLeases(), timestamp, Math::min);
    if (timestamp < loggedTimestamp) {
      logLease(timestamp);
    }
    return lastAppend;
  }

  /** Returns the lowest leased timestamp, or LATEST, and logs it if lower leases have expired. */
  long updateLowestLease() {
    expireLeases();
    long lowest = lowestReadByPeriod.values().stream().reduce(NodeHistory.LATEST, Math::min);
    if (lowest > loggedTimestamp) {
      logLease(lowest);
    }
    return lowest;
  }

  private void logLease(long timestamp) {
    loggedTimestamp = timestamp;
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(writes, ShardKeys.getReadLeaseKey(), Int64Value.of(timestamp));
    lastAppend = leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  /** Returns the current lease period. */
  private long expireLeases() {
    long period = Math.floorDiv(leadership.getEnvironment().getMonotonicMillis(), LEASE_MILLIS);
    lowestReadByPeriod.headMap(period - 1).clear();
    return period;
  }
}
