package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.PartitionLease;
import io.nomadtree.server.proto.PartitionLeaseRenewal;
import io.nomadtree.server.proto.PartitionLeaseSet;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.PositionLeases;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * This node's leases on the partitions of one shard. They arrive with the answers to scans, and are
 * renewed while they are in use. A lease is a fact about a range of timestamps, so it never becomes
 * wrong, and nobody revokes it. Thread-safe.
 */
final class HeldLeases {
  /** The renewals end this long after the last use. */
  private static final long IDLE_MILLIS = 3000;

  private static final long MIN_RENEWAL_DELAY_MILLIS = 50;

  /** The intersection of the leases on several partitions. */
  record Range(long since, long through, ByteString replicaSetsDigest) {
    boolean contains(long timestamp) {
      return since <= timestamp && timestamp <= through;
    }
  }

  private final int shardId;
  private final ShardRouter router;
  private final ClusterClock clock;
  private final Map<Long, PartitionLease> leasesByPartition = new HashMap<>();

  /** The partitions to renew, with their reads since the last renewal. */
  private final Map<Long, Integer> readCountsByPartition = new TreeMap<>();

  private ByteString replicaSetsDigest = ByteString.EMPTY;
  private long lastUseMillis;
  private boolean isRenewing;
  private boolean wasLastScanLocal;

  HeldLeases(int shardId, ShardRouter router, ClusterClock clock) {
    this.shardId = shardId;
    this.router = router;
    this.clock = clock;
  }

  /** Returns null unless each of {@code partitions} has a lease, which can have expired. */
  synchronized @Nullable Range findRange(long[] partitions) {
    long since = 0;
    long through = Long.MAX_VALUE;
    for (long placementKey : partitions) {
      PartitionLease lease = leasesByPartition.get(placementKey);
      if (lease == null) {
        return null;
      }
      since = Math.max(since, lease.getSince());
      through = Math.min(through, lease.getThrough());
    }
    return new Range(since, through, replicaSetsDigest);
  }

  /** Records a scan of leased {@code partitions}. The leader has counted it unless it is local. */
  synchronized void recordScan(long[] partitions, boolean isLocal) {
    lastUseMillis = clock.getMonotonicMillis();
    wasLastScanLocal = isLocal;
    for (long placementKey : partitions) {
      readCountsByPartition.merge(placementKey, isLocal ? 1 : 0, Integer::sum);
    }
  }

  synchronized boolean isRenewing() {
    return isRenewing;
  }

  /** Returns whether the next scan of the shard will probably need no call. */
  synchronized boolean expectsLocalScan() {
    return isRenewing && wasLastScanLocal;
  }

  /** Takes the leases that end later than the known ones, and then renews them in time. */
  synchronized void addLeases(PartitionLeaseSet granted) {
    if (!granted.getReplicaSetsDigest().equals(replicaSetsDigest)) {
      replicaSetsDigest = granted.getReplicaSetsDigest();
      leasesByPartition.clear();
    }
    Map<Long, PartitionLease> previous = Map.copyOf(leasesByPartition);
    leasesByPartition.clear();
    long firstNewEnd = Long.MAX_VALUE;
    for (PartitionLease lease : granted.getLeasesList()) {
      PartitionLease known = previous.get(lease.getPlacementKey());
      if (known != null && known.getThrough() >= lease.getThrough()) {
        leasesByPartition.put(lease.getPlacementKey(), known);
      } else {
        leasesByPartition.put(lease.getPlacementKey(), lease);
        firstNewEnd = Math.min(firstNewEnd, lease.getThrough());
      }
    }
    if (firstNewEnd != Long.MAX_VALUE && !isRenewing) {
      isRenewing = true;
      long remainingMillis = PositionLeases.getRemainingMillis(clock.getTime(), firstNewEnd);
      router
          .getScheduler()
          .schedule(this::renewLeases, Math.max(MIN_RENEWAL_DELAY_MILLIS, remainingMillis / 2));
    }
  }

  private void renewLeases() {
    PartitionLeaseRenewal renewal = takeRenewal();
    if (renewal.getReadsCount() == 0) {
      finishRenewal(null);
      return;
    }
    Futures.onComplete(
        router.call(
            router.getShardMap().getShard(shardId),
            ShardRequest.newBuilder().setRenewPartitionLeases(renewal)),
        Runnable::run,
        response -> finishRenewal(response.getPartitionLeases()),
        _ -> finishRenewal(null));
  }

  private synchronized PartitionLeaseRenewal takeRenewal() {
    boolean isIdle = clock.getMonotonicMillis() - lastUseMillis > IDLE_MILLIS;
    readCountsByPartition.keySet().removeIf(key -> isIdle || !leasesByPartition.containsKey(key));
    PartitionLeaseRenewal.Builder renewal = PartitionLeaseRenewal.newBuilder();
    readCountsByPartition.forEach(
        (placementKey, count) ->
            renewal.addReadsBuilder().setPlacementKey(placementKey).setCount(count));
    readCountsByPartition.replaceAll((_, _) -> 0);
    return renewal.build();
  }

  /** Without a later lease the renewals end, until the answer to a scan has one. */
  private synchronized void finishRenewal(@Nullable PartitionLeaseSet granted) {
    isRenewing = false;
    if (granted != null) {
      addLeases(granted);
    }
  }
}
