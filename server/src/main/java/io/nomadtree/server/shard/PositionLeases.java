package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.LeasedHistories;
import io.nomadtree.server.proto.PositionLease;
import io.nomadtree.server.proto.PrepareResponse;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredPositionLeases;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.tree.NodeHistory;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Promises that a node keeps its headers through a timestamp, so that commits up to then can rely
 * on its position without a lock. A header changes only under an exclusive lock on its partition.
 * That lock stops new leases, and its attempt learns the running ones and commits above them. The
 * log bounds all leases, for the next leader. Clocks only decide how long a change waits. Confined
 * to the shard's scheduler.
 */
public final class PositionLeases {
  /** Outlasts the rounds of one attempt, also between regions. */
  public static final long SHORT_LEASE_MILLIS = 500;

  /** For a node that is asked for again during its lease. It bounds the wait of a change. */
  public static final long MAX_LEASE_MILLIS = 5000;

  /** A node that has changed lately often changes again, so its lease is this part of its age. */
  private static final int AGE_DIVISOR = 16;

  private static final int MAX_LONG_LEASE_COUNT = 256;

  /** How long after its last lease a revoked node gets none. */
  private static final long REVOCATION_MILLIS = 3000;

  private final Leadership leadership;
  private final LockTable lockTable;
  private final ClusterTime time;
  private final Map<Long, Map<NodeId, Long>> leasesByPartition = new HashMap<>();
  private final Map<NodeId, Long> revocationEndMillisByNode = new HashMap<>();

  /** Earlier leaders can have leased any node through this timestamp. */
  private final long inheritedThrough;

  /** The bounds in the last appended entry, and those in the last applied one. */
  private Bounds appended;

  private Bounds applied;
  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
  private long nextSweepMillis;

  private record Bounds(long through, Map<NodeId, Long> longLeases) {}

  PositionLeases(Leadership leadership, LockTable lockTable) {
    this.leadership = leadership;
    this.lockTable = lockTable;
    time = leadership.getTime();
    StoredPositionLeases stored =
        Messages.load(
            StoredPositionLeases.parser(),
            leadership.getState().getStore(),
            KeySpace.POSITION_LEASES.getPrefix());
    stored = stored == null ? StoredPositionLeases.getDefaultInstance() : stored;
    Map<NodeId, Long> longLeases = new LinkedHashMap<>();
    for (PositionLease lease : stored.getLongLeasesList()) {
      longLeases.put(NodeId.of(lease.getNode()), lease.getThrough());
    }
    longLeases.forEach(this::recordLease);
    inheritedThrough = stored.getThrough();
    appended = new Bounds(inheritedThrough, longLeases);
    applied = appended;
  }

  /** Completes on the scheduler once the log covers a short lease. Usually it does already. */
  CompletableFuture<Void> coverShortLease() {
    if (appended.through < time.getTimestampAfter(SHORT_LEASE_MILLIS * 3 / 2)) {
      logBounds(appended.longLeases);
    }
    return applied.through >= time.getTimestampAfter(SHORT_LEASE_MILLIS / 2)
        ? CompletableFuture.completedFuture(null)
        : lastAppend;
  }

  /**
   * Leases the nodes of {@code histories}.
   *
   * @param releaseCount {@link LockTable#getExclusiveReleaseCount} from before they were read
   * @param allowsLongLeases whether the caller caches them
   */
  LeasedHistories.Builder grantLeases(
      Map<NodeId, NodeHistory> histories, long releaseCount, boolean allowsLongLeases) {
    removeExpired();
    LeasedHistories.Builder result = LeasedHistories.newBuilder();
    long shortThrough = Math.min(applied.through, time.getTimestampAfter(SHORT_LEASE_MILLIS));
    histories.forEach(
        (node, history) -> {
          // A node is created under a shared lock.
          boolean isStable = !history.isEmpty() && !lockTable.canHaveChanged(node, releaseCount);
          long limit = isStable ? findLimit(node) : 0;
          long through = Math.min(shortThrough, limit);
          if (limit == NodeHistory.LATEST && allowsLongLeases && !node.isRoot()) {
            through = Math.max(through, extendLongLease(node, history));
          }
          if (through > leadership.getLogicalClock()) {
            recordLease(node, through);
          }
          result.addFinalThrough(through);
        });
    return result;
  }

  /** Returns the timestamp above which a change of {@code node} is pending, or LATEST. */
  private long findLimit(NodeId node) {
    LockHolder holder = lockTable.findExclusiveHolder(node);
    if (holder != null) {
      return holder.token - 1;
    }
    return revocationEndMillisByNode.containsKey(node)
        ? leadership.issueTimestamp()
        : NodeHistory.LATEST;
  }

  /** Returns the logged bound of the node, or 0. A later request profits from the extension. */
  private long extendLongLease(NodeId node, NodeHistory history) {
    long ageMillis =
        time.estimateUnixMillis() - time.getDateMillis(history.getLatest().writer().timestamp());
    long millis = Math.min(MAX_LEASE_MILLIS, ageMillis / AGE_DIVISOR);
    Long bound = appended.longLeases.get(node);
    boolean isDue =
        bound == null
            ? findLease(node) > time.getCurrentTimestamp()
                && appended.longLeases.size() < MAX_LONG_LEASE_COUNT
            : bound < time.getTimestampAfter(millis * 3 / 4);
    if (isDue && millis > 2 * SHORT_LEASE_MILLIS) {
      Map<NodeId, Long> extended = new LinkedHashMap<>(appended.longLeases);
      extended.put(node, time.getTimestampAfter(millis));
      logBounds(extended);
    }
    return applied.longLeases.getOrDefault(node, 0L);
  }

  private void logBounds(Map<NodeId, Long> longLeases) {
    long through = Math.max(appended.through, time.getTimestampAfter(3 * SHORT_LEASE_MILLIS));
    // A node keeps its entry through a pause in its use.
    long expiry = Math.min(through, time.getTimestampAfter(-MAX_LEASE_MILLIS));
    Map<NodeId, Long> retained = new LinkedHashMap<>(longLeases);
    retained.values().removeIf(bound -> bound < expiry);
    StoredPositionLeases.Builder stored = StoredPositionLeases.newBuilder().setThrough(through);
    retained.forEach((node, bound) -> stored.addLongLeases(createLease(node, bound)));
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(writes, KeySpace.POSITION_LEASES.getPrefix(), stored.build());
    Bounds bounds = new Bounds(through, retained);
    appended = bounds;
    lastAppend =
        leadership
            .append(ShardEntry.newBuilder().setWrites(writes))
            .thenRun(() -> applied = bounds);
  }

  /** Adds the leases that a change by {@code holder} has to outlast. */
  void addRunningLeases(LockHolder holder, PrepareResponse.Builder response) {
    if (!holder.hasExclusivePartition) {
      return;
    }
    long clock = leadership.getLogicalClock();
    response.setInheritedLease(inheritedThrough);
    for (LockEntry entry : holder.locks) {
      if (entry.isExclusivePartition()) {
        leasesByPartition
            .getOrDefault(entry.key.node().placementKey(), Map.of())
            .forEach(
                (node, through) -> {
                  if (through > clock) {
                    response.addLeases(createLease(node, through));
                  }
                });
      }
    }
  }

  /** Stops leasing {@code nodes} for a while, and returns the end of their last lease. */
  long revokeLeases(Collection<NodeId> nodes) {
    long through = nodes.stream().mapToLong(this::findLease).max().orElse(0);
    long endMillis = getNowMillis() + getRemainingMillis(time, through) + REVOCATION_MILLIS;
    nodes.forEach(node -> revocationEndMillisByNode.put(node, endMillis));
    return through;
  }

  /** Returns how long a change waits for a lease that ends at {@code through}. */
  public static long getRemainingMillis(ClusterTime time, long through) {
    long endMillis = time.getTimeline().toUnixMillis(through);
    return Math.clamp(endMillis + 1 - time.estimateUnixMillis(), 0, MAX_LEASE_MILLIS);
  }

  private long findLease(NodeId node) {
    return leasesByPartition.getOrDefault(node.placementKey(), Map.of()).getOrDefault(node, 0L);
  }

  private void recordLease(NodeId node, long through) {
    leasesByPartition
        .computeIfAbsent(node.placementKey(), _ -> LinkedHashMap.newLinkedHashMap(1))
        .merge(node, through, Math::max);
  }

  private void removeExpired() {
    long nowMillis = getNowMillis();
    if (nowMillis >= nextSweepMillis) {
      nextSweepMillis = nowMillis + SHORT_LEASE_MILLIS;
      // All later proposals exceed it.
      long clock = leadership.issueTimestamp();
      leasesByPartition.values().forEach(leases -> leases.values().removeIf(end -> end <= clock));
      leasesByPartition.values().removeIf(Map::isEmpty);
      revocationEndMillisByNode.values().removeIf(endMillis -> endMillis <= nowMillis);
    }
  }

  private static PositionLease createLease(NodeId node, long through) {
    return PositionLease.newBuilder().setNode(node.toBytes()).setThrough(through).build();
  }

  private long getNowMillis() {
    return leadership.getEnvironment().getMonotonicMillis();
  }
}
