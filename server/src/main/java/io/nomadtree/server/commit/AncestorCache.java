package io.nomadtree.server.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.LeaseRequest;
import io.nomadtree.server.proto.LeasedHistories;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.shard.PackedHistories;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The header histories of upper nodes, such as the directory of territories, for grants and rules.
 * Each has a lease, so it needs no lock, and uploads do not meet on the shards near the root. One
 * for each node; thread-safe.
 */
public final class AncestorCache {
  private static final int HEAP_DIVISOR = 80;
  private static final int HEAP_BYTES_PER_ENTRY = 192;
  private static final int HEAP_BYTES_PER_HEADER = 160;

  /** The versions in {@code history} at or below {@code finalThrough} are complete. */
  public record Entry(NodeHistory history, long finalThrough) {}

  /** A use above {@code renewalTimestamp}, the middle of the lease, starts the one renewal. */
  private record Cached(Entry entry, long renewalTimestamp, AtomicBoolean isRenewed) {}

  private final Cache<NodeId, Cached> entries;
  private final ShardRouter router;
  private final ClusterTime time;

  public AncestorCache(ShardRouter router, ClusterTime time, NodeMemory memory) {
    this.router = router;
    this.time = time;
    entries =
        memory.addCache(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(memory.getHeapBytes() / HEAP_DIVISOR)
                .<NodeId, Cached>weigher((_, cached) -> estimateHeapBytes(cached.entry.history))
                .build());
  }

  private static int estimateHeapBytes(NodeHistory history) {
    long byteCount = HEAP_BYTES_PER_ENTRY;
    for (Header header : history.headers()) {
      byteCount += HEAP_BYTES_PER_HEADER + header.name().length();
    }
    return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
  }

  /** Returns the entry however old it is, or null. */
  @Nullable Entry get(NodeId node) {
    Cached cached = entries.getIfPresent(node);
    return cached == null ? null : cached.entry;
  }

  /** Returns an entry that is final through {@code timestamp}, or null, and renews it in time. */
  public @Nullable Entry findFinal(NodeId node, long timestamp) {
    Cached cached = entries.getIfPresent(node);
    if (cached == null || cached.entry.finalThrough < timestamp) {
      return null;
    }
    if (timestamp > cached.renewalTimestamp && !cached.isRenewed.getAndSet(true)) {
      var _ = load(router.getShardMap().getOwner(node.placementKey()), List.of(node), 0);
    }
    return cached.entry;
  }

  /**
   * Reads and leases the histories of {@code nodes}, which are all on {@code shard}, and of their
   * ancestors in the same partitions. They are final at least through {@code minimumTimestamp}.
   */
  public CompletableFuture<Map<NodeId, Entry>> load(
      ShardMap.Shard shard, List<NodeId> nodes, long minimumTimestamp) {
    LeaseRequest.Builder request = LeaseRequest.newBuilder().setMinimumTimestamp(minimumTimestamp);
    nodes.forEach(node -> request.addNodes(node.toBytes()));
    return router
        .call(shard, ShardRequest.newBuilder().setLease(request))
        .thenApply(
            response -> {
              Map<NodeId, Entry> loaded = decodeEntries(response.getLease());
              loaded.forEach(this::addEntry);
              return loaded;
            });
  }

  static Map<NodeId, Entry> decodeEntries(LeasedHistories leased) {
    Map<NodeId, Entry> decoded = new LinkedHashMap<>();
    PackedHistories.decode(
        leased.getHistories(),
        (node, history) ->
            decoded.put(node, new Entry(history, leased.getFinalThrough(decoded.size()))));
    return decoded;
  }

  private void addEntry(NodeId node, Entry entry) {
    long remainder = Math.max(0, entry.finalThrough - time.getCurrentTimestamp());
    Cached cached = new Cached(entry, entry.finalThrough - remainder / 2, new AtomicBoolean());
    entries
        .asMap()
        .merge(
            node, cached, (old, _) -> old.entry.finalThrough > entry.finalThrough ? old : cached);
  }
}
