package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Predicts the shards that the download of a new scope will read, so that only those are probed. It
 * downloads the changes of an empty range of timestamps, which follows the names and the links
 * between partitions and reads no content. Its steps run one after another.
 */
final class ShardDiscovery {
  /** A scope that needs more rounds than this is assumed to reach every shard. */
  private static final int MAX_ROUND_COUNT = 12;

  private final ReadServices services;
  private final ScanRequest template;
  private final Deque<ScanTask> tasks = new ArrayDeque<>();
  private final Set<Integer> shardIds = new TreeSet<>();
  private int roundCount;

  private ShardDiscovery(ReadServices services, String subject) {
    this.services = services;
    long timestamp = Math.max(1, services.clock().getKnownPast());
    template =
        ScanRequest.newBuilder()
            .setFrom(timestamp)
            .setTo(timestamp)
            .setPageBytes(DownloadRequest.MAX_PAGE_BYTES)
            .setSubject(subject)
            .build();
  }

  /** After a failure, which the download itself will meet, the result is incomplete. */
  static CompletableFuture<Set<Integer>> findShardIds(
      ReadServices services, String subject, Scope scope) {
    ShardDiscovery discovery = new ShardDiscovery(services, subject);
    discovery.tasks.add(ScanTask.createDelta(NodeId.ROOT, scope, scope));
    return Futures.recover(
        Futures.repeat(services.executor(), () -> services.router().route(discovery::runRound))
            .thenApply(_ -> discovery.shardIds),
        discovery.shardIds);
  }

  /** Completes with whether another round is needed. */
  private CompletableFuture<Boolean> runRound(ShardMap shardMap) {
    if (roundCount++ == MAX_ROUND_COUNT) {
      shardMap.shards().forEach(shard -> shardIds.add(shard.id()));
    }
    tasks.forEach(task -> shardIds.add(shardMap.getShardId(task.node().placementKey())));
    if (tasks.isEmpty() || shardIds.size() >= shardMap.shards().size()) {
      return CompletableFuture.completedFuture(false);
    }
    ScanRound round = new ScanRound(shardMap, tasks, template.getPageBytes());
    return round
        .send(services, template, _ -> false, Set.of(), EarlyConfirmations.NONE)
        .thenApply(
            _ -> {
              for (ScanResponse response : round.takeResponses(tasks)) {
                tasks.addAll(ScanTask.decode(response.getRemainingTasks()));
              }
              return true;
            });
  }
}
