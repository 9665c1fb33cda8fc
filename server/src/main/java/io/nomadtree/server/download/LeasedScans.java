package io.nomadtree.server.download;

import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardQuorum;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers scans of shared partitions, such as the root's and the price list's, on the node that
 * serves the device. A lease makes a cached answer exact at a watermark. That the watermark covers
 * the acknowledged commits follows from a read quorum: a write closes the lease on a write quorum
 * before it commits, so a sync that begins later would have met a timestamp above the lease. One
 * for each node; thread-safe.
 */
public final class LeasedScans {
  /** More tasks on one shard are rarely the same for many devices. */
  private static final int MAX_TASK_COUNT = 8;

  private final ShardRouter router;
  private final ClusterClock clock;
  private final ScanResultCache results;
  private final Map<Integer, HeldLeases> leasesByShard = new ConcurrentHashMap<>();
  private final QuorumProbes probes;

  public LeasedScans(ShardRouter router, ClusterClock clock, NodeMemory memory, long maxBytes) {
    this.router = router;
    this.clock = clock;
    results = new ScanResultCache(memory, maxBytes);
    probes = new QuorumProbes(router.getNodeId(), clock, router.getScheduler());
  }

  public void clear() {
    results.clear();
  }

  /** Returns whether the next scan of the shard will probably need no call. */
  boolean expectsLocalScan(int shardId) {
    HeldLeases leases = leasesByShard.get(shardId);
    return leases != null && leases.expectsLocalScan();
  }

  /**
   * Starts the probe of a sync that will use a lease, if its commit cannot have a read quorum
   * within the scope of {@code tasks}. Returns null otherwise.
   */
  QuorumProbes.@Nullable Probe startEarlyProbe(List<ScanTask> tasks, long homeKey) {
    if (leasesByShard.isEmpty()) {
      return null;
    }
    ShardMap shardMap = router.getShardMap();
    int homeShardId = shardMap.getShardId(homeKey);
    Set<Integer> writableShardIds = new HashSet<>(Set.of(homeShardId));
    boolean usesLease = false;
    for (ScanTask task : tasks) {
      int shardId = shardMap.getShardId(task.node().placementKey());
      HeldLeases leases = leasesByShard.get(shardId);
      if (leases != null && leases.isRenewing()) {
        usesLease = true;
      } else {
        writableShardIds.add(shardId);
      }
    }
    return usesLease && !shardMap.getQuorum().isReadQuorum(writableShardIds)
        ? startProbe(shardMap, Set.of(homeShardId))
        : null;
  }

  private QuorumProbes.@Nullable Probe startProbe(ShardMap shardMap, Set<Integer> shardIds) {
    return probes.startProbe(shardMap.getQuorum(), shardIds, id -> !leasesByShard.containsKey(id));
  }

  /** {@code committedShardIds} have prepared this sync's upload, as in {@link Download.Start}. */
  Round startRound(
      ShardMap shardMap,
      int scanCount,
      Set<Integer> committedShardIds,
      QuorumProbes.@Nullable Probe earlyProbe) {
    return new Round(shardMap, scanCount, committedShardIds, earlyProbe);
  }

  /** The scans of one {@link ScanRound}. For one thread at a time. */
  final class Round {
    private final ShardMap shardMap;
    private final Set<Integer> committedShardIds;

    /** One scan goes to a leader, which checks the subject's access and logs the watermark. */
    private int remainingLocalCount;

    private QuorumProbes.@Nullable Probe probe;

    private Round(
        ShardMap shardMap,
        int scanCount,
        Set<Integer> committedShardIds,
        QuorumProbes.@Nullable Probe earlyProbe) {
      probe = earlyProbe;
      this.shardMap = shardMap;
      this.committedShardIds = committedShardIds;
      remainingLocalCount = scanCount - 1;
    }

    /** Completes with the answer to {@code request}, from the cache or else from {@code sender}. */
    CompletableFuture<ScanResponse> runScan(
        int shardId,
        List<ScanTask> tasks,
        ScanRequest request,
        Function<ScanRequest, CompletableFuture<ScanResponse>> sender) {
      if (committedShardIds.contains(shardId)
          || !shardMap.getQuorum().isUsable()
          || tasks.size() > MAX_TASK_COUNT
          || !tasks.stream().allMatch(ScanTask::hasCheck)) {
        return sender.apply(request);
      }
      long[] partitions = ScanTask.listDistinctPartitions(tasks);
      HeldLeases leases = leasesByShard.get(shardId);
      HeldLeases.Range range = leases == null ? null : leases.findRange(partitions);
      ScanResponse cached = range == null ? null : results.findResponse(request, range);
      if (leases == null || range == null || cached == null || remainingLocalCount == 0) {
        return callLeader(shardId, partitions, request, sender);
      }
      remainingLocalCount--;
      return (request.getNeedsClock()
              ? confirmOpen(shardId, range)
              : CompletableFuture.completedFuture(true))
          .thenCompose(
              isCovered -> {
                if (!isCovered) {
                  return callLeader(shardId, partitions, request, sender);
                }
                leases.recordScan(partitions, /* isLocal= */ true);
                return CompletableFuture.completedFuture(cached);
              });
    }

    /**
     * Completes with whether a read quorum proves that the lease was not closed when the sync
     * began. The watermark, which is within the lease, exceeds the clocks of the committed shards.
     */
    private CompletableFuture<Boolean> confirmOpen(int shardId, HeldLeases.Range range) {
      ShardQuorum quorum = shardMap.getQuorum();
      if (!quorum.getDigest().equals(range.replicaSetsDigest()) || committedShardIds.isEmpty()) {
        return CompletableFuture.completedFuture(false);
      }
      if (quorum.isReadQuorum(committedShardIds)) {
        return CompletableFuture.completedFuture(true);
      }
      if (probe == null || !probe.completesQuorum(quorum, committedShardIds)) {
        // Between distant nodes, a probe that begins now would only time out.
        probe = clock.isDistant(shardId) ? null : startProbe(shardMap, committedShardIds);
      }
      return probe == null
          ? CompletableFuture.completedFuture(false)
          : probe
              .awaitAnswer()
              .thenApply(hasAnswered -> hasAnswered && clock.getKnownPast() < range.through());
    }
  }

  private CompletableFuture<ScanResponse> callLeader(
      int shardId,
      long[] partitions,
      ScanRequest request,
      Function<ScanRequest, CompletableFuture<ScanResponse>> sender) {
    return sender
        .apply(request.toBuilder().setAcceptsLeases(true).build())
        .thenApply(
            response -> {
              if (response.hasLeases()) {
                HeldLeases leases =
                    leasesByShard.computeIfAbsent(
                        shardId, _ -> new HeldLeases(shardId, router, clock));
                leases.recordScan(partitions, /* isLocal= */ false);
                leases.addLeases(response.getLeases());
              }
              if (response.hasNextChange()) {
                results.addResponse(request, response);
              }
              return response;
            });
  }
}
