package io.nomadtree.server.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.HeadersResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.tree.NodeHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The header histories of upper nodes, such as territories, for authorization. History below a
 * timestamp is immutable, so it needs no lock, and uploads do not meet on the shards near the root.
 * One for each node; thread-safe.
 */
public final class AncestorCache {
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** The versions in {@code history} at or below {@code finalThrough} are complete. */
  public record Entry(NodeHistory history, long finalThrough) {}

  private final Cache<NodeId, Entry> entries =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_ENTRY_COUNT).build();
  private final ShardRouter router;

  public AncestorCache(ShardRouter router) {
    this.router = router;
  }

  @Nullable Entry get(NodeId node) {
    return entries.getIfPresent(node);
  }

  /**
   * Reads the histories of {@code nodes}, which are all on {@code shard}, and of their ancestors in
   * the same partitions. They are final through {@code minimumTimestamp}, and if that costs no
   * wait, through {@code preferredTimestamp}.
   */
  public CompletableFuture<Map<NodeId, Entry>> load(
      ShardMap.Shard shard, List<NodeId> nodes, long minimumTimestamp, long preferredTimestamp) {
    HeadersRequest.Builder request =
        HeadersRequest.newBuilder()
            .setMinimumTimestamp(minimumTimestamp)
            .setPreferredTimestamp(preferredTimestamp);
    nodes.forEach(node -> request.addNodes(node.toBytes()));
    return router
        .call(shard, ShardRequest.newBuilder().setHeaders(request))
        .thenApply(
            response -> {
              Map<NodeId, Entry> loaded = new LinkedHashMap<>();
              HeadersResponse headers = response.getHeaders();
              PackedHistories.decode(headers.getHistories())
                  .forEach(
                      (node, history) ->
                          loaded.put(node, new Entry(history, headers.getTimestamp())));
              loaded.forEach(
                  (node, entry) ->
                      entries
                          .asMap()
                          .merge(
                              node,
                              entry,
                              (old, added) -> old.finalThrough > added.finalThrough ? old : added));
              return loaded;
            });
  }
}
