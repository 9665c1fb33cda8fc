package io.nomadtree.server.shard;

import io.nomadtree.server.proto.PartitionLease;
import io.nomadtree.server.proto.PartitionLeaseRenewal;
import io.nomadtree.server.proto.PartitionLeaseSet;
import io.nomadtree.server.proto.PartitionReads;
import io.nomadtree.server.proto.ReplicaSets;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardQuorum;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.time.ClusterTime;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Promises that a partition does not change through a timestamp, so that other nodes can answer
 * scans of it up to there. A lease is logged before it is granted, and is not extended while an
 * attempt can write the partition. Such an attempt gets its proposal only once the lease is closed
 * ({@link TimestampCloser}), so no sync that begins after its commit can use the lease. The leader
 * does not know who holds a lease, and clocks only decide how long a write waits. Confined to the
 * shard's scheduler.
 */
public final class PartitionLeases {
  private static final int MAX_LEASE_COUNT = 16;
  private static final long SWEEP_INTERVAL_MILLIS = 500;
  private static final byte[] LEASES_KEY = createKey(1);
  private static final byte[] QUORUM_KEY = createKey(2);

  private final Leadership leadership;
  private final LockTable lockTable;
  private final ShardRouter router;
  private final ClusterTime time;
  private final PartitionDemand demand = new PartitionDemand();
  private final TimestampCloser closer;

  /** As in the last appended entry. A lease stays until it is closed. */
  private final Map<Long, PartitionLease> leasesByPartition = new TreeMap<>();

  /** It changes only while there is no lease. */
  private ShardQuorum quorum;

  /** As in the last applied entry. */
  private PartitionLeaseSet granted;

  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
  private boolean isSweepScheduled;

  /** No lease begins below it, so no node keeps using an answer for a lower watermark. */
  private long lowestSince;

  PartitionLeases(Leadership leadership, LockTable lockTable, ShardRouter router) {
    this.leadership = leadership;
    this.lockTable = lockTable;
    this.router = router;
    time = leadership.getTime();
    closer = new TimestampCloser(leadership, router);
    KeyValueStore store = leadership.getState().getStore();
    granted =
        Objects.requireNonNullElse(
            Messages.load(PartitionLeaseSet.parser(), store, LEASES_KEY),
            PartitionLeaseSet.getDefaultInstance());
    quorum =
        new ShardQuorum(
            Objects.requireNonNullElse(
                Messages.load(ReplicaSets.parser(), store, QUORUM_KEY),
                ReplicaSets.getDefaultInstance()));
    granted.getLeasesList().forEach(lease -> leasesByPartition.put(lease.getPlacementKey(), lease));
    lowestSince = leadership.getLogicalClock() + 1;
    scheduleSweep();
  }

  /** Call it after an erasure has rewritten history, which an answer can contain. Thread-safe. */
  public void discardCachedAnswers() {
    leadership.execute(() -> lowestSince = leadership.getLogicalClock() + 1);
  }

  private static byte[] createKey(int suffix) {
    return new byte[] {(byte) KeySpace.PARTITION_LEASES.getPrefixByte(), (byte) suffix};
  }

  /**
   * Counts one scan of the distinct {@code partitions}. Returns the shard's leases if each of them
   * has one, and else null.
   */
  public @Nullable PartitionLeaseSet recordScan(long[] partitions) {
    for (long placementKey : partitions) {
      demand.recordReads(placementKey, 1, getNowMillis());
    }
    extendLeases(partitions);
    return Arrays.stream(partitions).allMatch(leasesByPartition::containsKey) ? granted : null;
  }

  public CompletableFuture<PartitionLeaseSet> renewLeases(PartitionLeaseRenewal renewal) {
    for (PartitionReads reads : renewal.getReadsList()) {
      demand.recordReads(reads.getPlacementKey(), reads.getCount(), getNowMillis());
    }
    extendLeases(
        renewal.getReadsList().stream().mapToLong(PartitionReads::getPlacementKey).toArray());
    return lastAppend.thenApply(_ -> granted);
  }

  private void extendLeases(long[] partitions) {
    if (Arrays.stream(partitions).noneMatch(this::isExtensionDue)
        // A successor of release 0.4.0 would ignore the leases.
        || !router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
      return;
    }
    ShardQuorum current = router.getShardMap().getQuorum();
    boolean isNewQuorum = !current.getDigest().equals(quorum.getDigest());
    if (!current.isUsable() || (isNewQuorum && !leasesByPartition.isEmpty())) {
      return;
    }
    boolean isExtended = false;
    for (long placementKey : partitions) {
      isExtended |= isExtensionDue(placementKey) && tryExtendLease(placementKey);
    }
    if (isExtended) {
      ShardEntry.Builder entry = ShardEntry.newBuilder();
      if (isNewQuorum) {
        quorum = current;
        ShardState.addPut(entry.getWritesBuilder(), QUORUM_KEY, current.toMessage());
      }
      logLeases(entry);
      scheduleSweep();
    }
  }

  private boolean isExtensionDue(long placementKey) {
    long millis = demand.computeLeaseMillis(placementKey, getNowMillis());
    if (millis == 0 || !leadership.getRange().contains(placementKey)) {
      return false;
    }
    PartitionLease lease = leasesByPartition.get(placementKey);
    return lease == null
        ? leasesByPartition.size() < MAX_LEASE_COUNT
        : lease.getThrough() < time.getTimestampAfter(millis * 3 / 4);
  }

  private boolean tryExtendLease(long placementKey) {
    long nowMillis = getNowMillis();
    for (LockHolder holder : lockTable.getHolders()) {
      if (holder.writtenKeys.contains(placementKey)) {
        demand.recordPendingWrite(placementKey, nowMillis);
        return false;
      }
    }
    long through = time.getTimestampAfter(demand.computeLeaseMillis(placementKey, nowMillis));
    PartitionLease previous = leasesByPartition.get(placementKey);
    // The logical clock is at least each timestamp that was closed, also on another quorum.
    if (through <= leadership.getLogicalClock()
        || (previous != null && through <= previous.getThrough())) {
      return false;
    }
    long changeBound =
        leadership.getState().getTree().getChangeFilter().getChangeBound(placementKey);
    leasesByPartition.put(
        placementKey,
        PartitionLease.newBuilder()
            .setPlacementKey(placementKey)
            .setSince(Math.max(lowestSince, changeBound))
            .setThrough(through)
            .build());
    return true;
  }

  private void logLeases(ShardEntry.Builder entry) {
    PartitionLeaseSet leases =
        PartitionLeaseSet.newBuilder()
            .addAllLeases(leasesByPartition.values())
            .setReplicaSetsDigest(quorum.getDigest())
            .build();
    ShardState.addPut(entry.getWritesBuilder(), LEASES_KEY, leases);
    lastAppend = leadership.append(entry).thenRun(() -> granted = leases);
  }

  /**
   * Completes once the leases on the partitions that {@code holder} can write are closed, and this
   * leader issues only timestamps above them.
   */
  CompletableFuture<Void> closeLeases(LockHolder holder) {
    demand.recordWrites(holder.writtenKeys, getNowMillis());
    long through = 0;
    for (PartitionLease lease : leasesByPartition.values()) {
      if (holder.writtenKeys.contains(lease.getPlacementKey())) {
        through = Math.max(through, lease.getThrough());
      }
    }
    return through <= closer.getClosedThrough()
        ? CompletableFuture.completedFuture(null)
        : closeAfterExpiry(through);
  }

  /** Without the wait, the commits of all shards would be dated in the future. */
  private CompletableFuture<Void> closeAfterExpiry(long through) {
    return Futures.delay(leadership, PositionLeases.getRemainingMillis(time, through))
        .thenCompose(_ -> closer.closeTimestamp(through, quorum));
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !leasesByPartition.isEmpty()) {
      isSweepScheduled = true;
      leadership.schedule(this::sweepLeases, SWEEP_INTERVAL_MILLIS);
    }
  }

  /** Closes and removes the expired leases, so that a later write needs no other shard. */
  private void sweepLeases() {
    long now = Math.max(time.getCurrentTimestamp(), leadership.getLogicalClock());
    long expired =
        leasesByPartition.values().stream()
            .mapToLong(PartitionLease::getThrough)
            .filter(through -> through <= now)
            .max()
            .orElse(0);
    Futures.onComplete(
        closer.closeTimestamp(expired, quorum),
        leadership.getExecutor(),
        _ -> finishSweep(),
        _ -> finishSweep());
  }

  private void finishSweep() {
    long closed = closer.getClosedThrough();
    if (leasesByPartition.values().removeIf(lease -> lease.getThrough() <= closed)) {
      // This shard need not be in the write quorum, and its next leader no longer has the leases.
      logLeases(ShardEntry.newBuilder().setCounters(ShardCounters.newBuilder().setCeiling(closed)));
    }
    isSweepScheduled = false;
    scheduleSweep();
  }

  private long getNowMillis() {
    return leadership.getEnvironment().getMonotonicMillis();
  }
}
