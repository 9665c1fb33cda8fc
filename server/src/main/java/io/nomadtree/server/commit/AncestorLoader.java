package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Reads the headers of ancestors for one attempt, without locks.
 *
 * @param downShardIds those whose last such read failed; shared by the attempts of a leader
 */
record AncestorLoader(
    Upload upload, ShardRouter router, ShardMap shardMap, Set<Integer> downShardIds) {
  boolean isShardDown(NodeId node) {
    return downShardIds.contains(shardMap.getShardId(node.placementKey())) || isShardBlocked(node);
  }

  boolean isShardBlocked(NodeId node) {
    return upload.context().blockedShardIds().contains(shardMap.getShardId(node.placementKey()));
  }

  /** Loads histories that are final through the given timestamps, or fails. */
  CompletableFuture<List<Map<NodeId, AncestorCache.Entry>>> loadRequired(
      Map<NodeId, Long> timestampsByNode) {
    long timestamp = timestampsByNode.values().stream().reduce(0L, Math::max);
    return loadByShard(
        timestampsByNode.keySet(),
        (shardId, nodes) ->
            readHeaders(shardId, nodes, timestamp)
                .exceptionallyCompose(error -> locateRequired(shardId, nodes, timestamp, error)));
  }

  /**
   * Loads present positions. If a commit is in progress, an entry can end before the upload's
   * arrival. It is empty if the node's shard is down, and no path of the grants leads to the node.
   */
  CompletableFuture<Map<NodeId, Optional<AncestorCache.Entry>>> loadRecent(Set<NodeId> requested) {
    long arrival = upload.context().getArrivalTimestamp();
    return loadByShard(
            requested,
            (shardId, nodes) ->
                readHeaders(shardId, nodes, 0)
                    .exceptionallyCompose(
                        error -> locateNodes(shardId, nodes, arrival, arrival, error)))
        .thenApply(
            answers -> {
              Map<NodeId, Optional<AncestorCache.Entry>> entries = new LinkedHashMap<>();
              requested.forEach(node -> entries.put(node, Optional.empty()));
              for (Map<NodeId, AncestorCache.Entry> answer : answers) {
                answer.forEach((node, entry) -> entries.put(node, Optional.of(entry)));
              }
              return entries;
            });
  }

  private <T> CompletableFuture<List<T>> loadByShard(
      Set<NodeId> nodes, BiFunction<Integer, List<NodeId>, CompletableFuture<T>> loader) {
    if (nodes.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Map<Integer, List<NodeId>> nodesByShard =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    node -> shardMap.getShardId(node.placementKey()),
                    TreeMap::new,
                    Collectors.toList()));
    return Futures.collect(
        nodesByShard.entrySet().stream()
            .map(group -> loader.apply(group.getKey(), group.getValue()))
            .toList());
  }

  private CompletableFuture<Map<NodeId, AncestorCache.Entry>> readHeaders(
      int shardId, List<NodeId> nodes, long minimumTimestamp) {
    return upload
        .context()
        .ancestors()
        .load(shardMap.getShard(shardId), nodes, minimumTimestamp)
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                downShardIds.remove(shardId);
              } else {
                downShardIds.add(shardId);
              }
            });
  }

  /**
   * Finds all of {@code nodes} without their shard, or else fails with that shard's {@code error}.
   */
  private CompletableFuture<Map<NodeId, AncestorCache.Entry>> locateRequired(
      int shardId, List<NodeId> nodes, long timestamp, Throwable error) {
    long from =
        upload.chunk().stream()
            .mapToLong(QueuedTransaction::base)
            .reduce(upload.context().request().getKnownPast(), Math::min);
    return locateNodes(shardId, nodes, from, Math.max(from, timestamp), error)
        .thenApply(
            found -> {
              if (!found.keySet().containsAll(nodes)) {
                throw Futures.toError(error);
              }
              return found;
            });
  }

  private CompletableFuture<Map<NodeId, AncestorCache.Entry>> locateNodes(
      int shardId, List<NodeId> nodes, long from, long to, Throwable error) {
    NomadtreeException cause = Futures.toError(error);
    if (!Futures.isShardUnavailable(cause)) {
      throw cause;
    }
    return new AncestorLocator(router, shardId, from, to)
        .locateNodes(nodes, upload.context().claims());
  }
}
