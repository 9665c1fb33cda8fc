package io.nomadtree.server.download;

import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The confirmations of leaders that one sync asks for during its upload, so that the scans need not
 * wait for a round of heartbeats. Each is a further call, so only the shards with distant replicas
 * get one, and the shard that a lease needs for its read quorum. Immutable.
 */
final class EarlyConfirmations {
  static final EarlyConfirmations NONE = new EarlyConfirmations(Map.of(), null);

  private final Map<Integer, CompletableFuture<Long>> termsByShard;
  private final QuorumProbes.@Nullable Probe probe;

  private EarlyConfirmations(
      Map<Integer, CompletableFuture<Long>> termsByShard, QuorumProbes.@Nullable Probe probe) {
    this.probe = probe;
    this.termsByShard = termsByShard;
  }

  /** Asks the shards of {@code tasks}, except that of {@code homeKey}, which the upload covers. */
  static EarlyConfirmations start(ReadServices services, List<ScanTask> tasks, long homeKey) {
    QuorumProbes.Probe probe = services.leasedScans().startEarlyProbe(tasks, homeKey);
    if (!services.clock().hasDistantShards()) {
      return new EarlyConfirmations(Map.of(), probe);
    }
    // Unlike a probe, it waits for no earlier one, and logs a ceiling for the coming watermark.
    ScanRequest emptyScan =
        ScanRequest.newBuilder().setTo(services.clock().getKnownPast()).setNeedsClock(true).build();
    ShardRouter router = services.router();
    ShardMap shardMap = router.getShardMap();
    Map<Integer, CompletableFuture<Long>> termsByShard = new HashMap<>();
    for (ScanTask task : tasks) {
      int shardId = shardMap.getShardId(task.node().placementKey());
      if (shardId != shardMap.getShardId(homeKey)
          && services.clock().isDistant(shardId)
          && !services.leasedScans().expectsLocalScan(shardId)) {
        termsByShard.computeIfAbsent(
            shardId,
            _ ->
                router
                    .call(shardMap.getShard(shardId), ShardRequest.newBuilder().setScan(emptyScan))
                    .thenApply(response -> response.getScan().getTerm())
                    .exceptionally(_ -> 0L));
      }
    }
    return new EarlyConfirmations(termsByShard, probe);
  }

  /** Returns the result of {@link LeasedScans#startEarlyProbe}. */
  QuorumProbes.@Nullable Probe findProbe() {
    return probe;
  }

  /** Returns null if the shard was not asked. The result is its confirmed term, or 0. */
  @Nullable CompletableFuture<Long> findTerm(int shardId) {
    return termsByShard.get(shardId);
  }
}
