package io.nomadtree.server.rules;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourcePartition;
import io.nomadtree.server.proto.SourcePartitionQuery;
import io.nomadtree.server.proto.SourceQuery;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The history of the fields that rules name as sources of copies, such as prices. History below a
 * final timestamp is immutable. Each load also returns what has changed in the partition since the
 * previous one, which extends all other entries. So the shard with the price list answers a node
 * only for a base that is newer than its last answer. One for each node; thread-safe.
 */
public final class SourceCache {
  private static final int MAX_ENTRY_COUNT = 500_000;
  private static final int MAX_BYTES = 128 << 20;

  /** All uploads that miss the cache wait for a load, and a cold page takes about 10 ms. */
  private static final int MAX_NEIGHBOR_PAGES_PER_LOAD = 4;

  /** So many uploads after a miss look up their sources twice, which a warm cache does not need. */
  private static final int PREFETCHED_UPLOAD_COUNT = 16;

  /** One source field at one timestamp. */
  record Key(NodeId node, String field, long timestamp) {}

  private static final class Partition {
    /** For {@link SourceHistories}. */
    final Map<String, Map<NodeId, byte[]>> historiesByField = new ConcurrentHashMap<>();

    /** It advances only after the entries that changed are removed. */
    volatile long finalThrough;

    byte @Nullable [] findHistory(NodeId node, String field) {
      Map<NodeId, byte[]> histories = historiesByField.get(field);
      return histories == null ? null : histories.get(node);
    }
  }

  private final ShardRouter router;
  private final AtomicInteger prefetchCredit = new AtomicInteger(PREFETCHED_UPLOAD_COUNT);
  private final SourcePageCache pages = new SourcePageCache();
  private final Map<Long, Partition> partitions = new ConcurrentHashMap<>();

  private final Map<Integer, SourceLoadQueue> queuesByShardId = new ConcurrentHashMap<>();

  /** An upper bound, since it does not count removals. Guarded by this. */
  private int entryCount;

  /** As {@link #entryCount}, for the serialized size of the entries. */
  private long byteCount;

  public SourceCache(ShardRouter router) {
    this.router = router;
  }

  /** Counts one upload, and returns whether one of the last few has missed the cache. */
  boolean expectsMiss() {
    return prefetchCredit.get() > 0 && prefetchCredit.getAndDecrement() > 0;
  }

  public void clear() {
    partitions.clear();
    pages.clear();
  }

  /** Returns the cache for this node's answers to the loads of all nodes. */
  public SourcePageCache getPages() {
    return pages;
  }

  RuleTree.@Nullable Source find(NodeId node, String field, long timestamp) {
    Partition partition = partitions.get(node.placementKey());
    byte[] history =
        partition == null || partition.finalThrough < timestamp
            ? null
            : partition.findHistory(node, field);
    return history == null ? null : SourceHistories.findSource(history, timestamp);
  }

  /** Puts the source of each of {@code keys} into {@code results}, which must be thread-safe. */
  CompletableFuture<?> load(
      Collection<Key> keys, long knownPast, Map<Key, RuleTree.Source> results) {
    prefetchCredit.set(PREFETCHED_UPLOAD_COUNT);
    return router.route(
        shardMap ->
            Futures.collect(
                keys.stream()
                    .collect(
                        Collectors.groupingBy(
                            key -> shardMap.getShardId(key.node.placementKey()),
                            TreeMap::new,
                            Collectors.toList()))
                    .entrySet()
                    .stream()
                    .map(
                        group ->
                            queuesByShardId
                                .computeIfAbsent(
                                    group.getKey(),
                                    _ ->
                                        new SourceLoadQueue(router.getScheduler(), this::loadBatch))
                                .addRequest(
                                    new SourceLoadQueue.Request(
                                        shardMap.getShard(group.getKey()),
                                        group.getValue(),
                                        knownPast,
                                        results)))
                    .toList()));
  }

  /** Returns the keys that the cache lacks, and puts the sources of the others into the results. */
  private List<Key> findMissingKeys(SourceLoadQueue.Request request) {
    List<Key> missing = new ArrayList<>();
    for (Key key : request.keys()) {
      RuleTree.Source source = find(key.node, key.field, key.timestamp);
      if (source == null) {
        missing.add(key);
      } else {
        request.results().put(key, source);
      }
    }
    return missing;
  }

  private CompletableFuture<Void> loadBatch(List<SourceLoadQueue.Request> batch) {
    List<List<Key>> missing = batch.stream().map(this::findMissingKeys).toList();
    List<Key> keys = missing.stream().flatMap(List::stream).distinct().toList();
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long knownPast = batch.stream().mapToLong(SourceLoadQueue.Request::knownPast).max().orElse(0);
    Map<Key, RuleTree.Source> loaded = new HashMap<>();
    return loadFromShard(batch.getFirst().shard(), keys, knownPast, loaded)
        .thenRun(
            () -> {
              for (int i = 0; i < batch.size(); i++) {
                for (Key key : missing.get(i)) {
                  batch.get(i).results().put(key, Objects.requireNonNull(loaded.get(key)));
                }
              }
            });
  }

  private CompletableFuture<Void> loadFromShard(
      ShardMap.Shard shard, List<Key> keys, long knownPast, Map<Key, RuleTree.Source> results) {
    SourceQuery query = createQuery(keys, knownPast);
    return router
        .call(
            shard,
            ShardRequest.newBuilder()
                .setInspection(InspectionRequest.newBuilder().setSources(query)))
        .thenAccept(
            response -> {
              Map<Cell, byte[]> loaded = new HashMap<>();
              for (int i = 0; i < query.getPartitionsCount(); i++) {
                SourcePartition answer = response.getInspection().getSources().getPartitions(i);
                Map<Cell, byte[]> histories = new HashMap<>();
                for (ByteString page : answer.getNeighborPagesList()) {
                  SourceHistories.addPage(
                      Chunks.decompress(page.toByteArray(), _ -> {}), histories);
                }
                for (SourceHistory history : answer.getHistoriesList()) {
                  SourceHistories.addHistory(history.toByteArray(), histories);
                }
                install(query.getPartitions(i), answer, histories);
                loaded.putAll(histories);
              }
              for (Key key : keys) {
                byte[] history = Objects.requireNonNull(loaded.get(new Cell(key.node, key.field)));
                results.put(
                    key,
                    Objects.requireNonNull(SourceHistories.findSource(history, key.timestamp)));
              }
            });
  }

  private SourceQuery createQuery(List<Key> keys, long knownPast) {
    Map<Cell, List<Long>> timestampsByCell = new LinkedHashMap<>();
    keys.forEach(
        key ->
            timestampsByCell
                .computeIfAbsent(new Cell(key.node, key.field), _ -> new ArrayList<>())
                .add(key.timestamp));
    Map<Long, SourcePartitionQuery.Builder> queries = new LinkedHashMap<>();
    int pageCount = 0;
    for (Map.Entry<Cell, List<Long>> entry : timestampsByCell.entrySet()) {
      Cell cell = entry.getKey();
      Partition partition = partitions.get(cell.node().placementKey());
      boolean isCold = partition == null || partition.findHistory(cell.node(), cell.name()) == null;
      queries
          .computeIfAbsent(
              cell.node().placementKey(),
              key ->
                  SourcePartitionQuery.newBuilder()
                      .setPlacementKey(key)
                      .setSince(partition == null ? 0 : partition.finalThrough))
          .addReadsBuilder()
          .setNode(cell.node().toBytes())
          .setField(cell.name())
          .addAllTimestamps(entry.getValue())
          .setIncludesNeighbors(isCold && pageCount++ < MAX_NEIGHBOR_PAGES_PER_LOAD);
    }
    SourceQuery.Builder query =
        SourceQuery.newBuilder()
            .setMinimumTimestamp(keys.stream().mapToLong(Key::timestamp).max().orElseThrow())
            .setPreferredTimestamp(knownPast);
    queries.values().forEach(query::addPartitions);
    return query.build();
  }

  private synchronized void install(
      SourcePartitionQuery query, SourcePartition answer, Map<Cell, byte[]> histories) {
    if (entryCount > MAX_ENTRY_COUNT || byteCount > MAX_BYTES) {
      partitions.clear();
      entryCount = 0;
      byteCount = 0;
    }
    byteCount += histories.values().stream().mapToLong(history -> history.length).sum();
    Partition partition = partitions.computeIfAbsent(query.getPlacementKey(), _ -> new Partition());
    if (answer.getFinalThrough() < partition.finalThrough) {
      return;
    }
    if (answer.getFinalThrough() > partition.finalThrough) {
      if (answer.getIsReset() || query.getSince() > partition.finalThrough) {
        partition.historiesByField.clear();
      }
      for (ByteString node : answer.getChangedNodesList()) {
        partition.historiesByField.values().forEach(entries -> entries.remove(NodeId.of(node)));
      }
      partition.finalThrough = answer.getFinalThrough();
    }
    histories.forEach(
        (cell, history) -> {
          if (partition
                  .historiesByField
                  .computeIfAbsent(cell.name(), _ -> new ConcurrentHashMap<>())
                  .put(cell.node(), history)
              == null) {
            entryCount++;
          }
        });
  }
}
