package io.nomadtree.server.rules;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.SourceAnswer;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourcePageQuery;
import io.nomadtree.server.proto.SourcePartition;
import io.nomadtree.server.proto.SourcePartitionQuery;
import io.nomadtree.server.proto.SourceQuery;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The history of the fields that rules name as sources of copies, such as prices. History below a
 * final timestamp is immutable. Each load also returns what has changed in the partition since the
 * previous one, which extends all other entries. So the shard with the price list answers a node
 * only for a base that is newer than its last answer. A miss loads only its own cells, and {@link
 * SourcePreloader} the rest. One for each node; thread-safe.
 */
public final class SourceCache {
  /** Without its history. A partition takes about three times as much. */
  private static final int HEAP_BYTES_PER_ENTRY = 112;

  /** The rest of the limit remains for misses, because passing it empties the cache. */
  private static final double MAX_PRELOADED_SHARE = 0.75;

  /** A column with this many entries is worth preloading, also if no rule names its partition. */
  static final int MIN_LARGE_COLUMN_SIZE = 256;

  /** So many uploads after a miss look up their sources twice, which a warm cache does not need. */
  private static final int PREFETCHED_UPLOAD_COUNT = 16;

  /** One source field at one timestamp. */
  record Key(NodeId node, String field, long timestamp) {}

  /** One field of all nodes of a partition. */
  record Column(long placementKey, String field) {}

  /**
   * An answer goes to the instance for which it was requested, so none outlives a {@link #clear}.
   */
  private static final class Contents {
    final Map<Long, CachedSources> partitions = new ConcurrentHashMap<>();

    // Guarded by the cache.
    final Set<Column> largeColumns = new LinkedHashSet<>();
    int entryCount;
    long byteCount;

    CachedSources getPartition(long placementKey) {
      return partitions.computeIfAbsent(placementKey, _ -> new CachedSources());
    }

    long estimateHeapBytes() {
      return byteCount + HEAP_BYTES_PER_ENTRY * (entryCount + 3L * partitions.size());
    }
  }

  private final long maxBytes;
  private final NodeMemory.Charge charge;
  private final ShardRouter router;
  private final Executor bulkPool;
  private final AtomicInteger prefetchCredit = new AtomicInteger(PREFETCHED_UPLOAD_COUNT);
  private final SourcePageCache pages;
  private final Map<Integer, SourceLoadQueue> queuesByShardId = new ConcurrentHashMap<>();
  private volatile Contents contents = new Contents();

  public SourceCache(ShardRouter router, Executor bulkPool, NodeMemory memory) {
    maxBytes = memory.getShareBytes(MemoryShare.RULE_SOURCES);
    charge = memory.new Charge();
    this.router = router;
    this.bulkPool = bulkPool;
    pages = new SourcePageCache(bulkPool, memory);
  }

  /** Counts one upload, and returns whether one of the last few has missed the cache. */
  boolean expectsMiss() {
    return prefetchCredit.get() > 0 && prefetchCredit.getAndDecrement() > 0;
  }

  public void clear() {
    contents = new Contents();
    charge.setBytes(0);
    pages.clear();
  }

  /** Returns the cache for this node's answers to the loads of all nodes. */
  public SourcePageCache getPages() {
    return pages;
  }

  RuleTree.@Nullable Source find(NodeId node, String field, long timestamp) {
    CachedSources partition = contents.partitions.get(node.placementKey());
    return partition == null ? null : partition.findSource(node, field, timestamp);
  }

  synchronized List<Column> listLargeColumns() {
    return List.copyOf(contents.largeColumns);
  }

  /** Learns what has changed in the partition, and returns its entries. */
  CompletableFuture<CachedSources> loadChanges(long placementKey) {
    CachedSources partition = contents.getPartition(placementKey);
    return loadInBackground(SourcePartitionQuery.newBuilder().setPlacementKey(placementKey))
        .thenApply(_ -> partition);
  }

  /**
   * Loads the page that begins at {@code first}. Returns the first node of the next, or null at the
   * end of the partition or of the room for pages.
   */
  CompletableFuture<@Nullable NodeId> loadPage(Cell first) {
    synchronized (this) {
      if (contents.estimateHeapBytes() > MAX_PRELOADED_SHARE * maxBytes) {
        return CompletableFuture.completedFuture(null);
      }
    }
    return loadInBackground(
            SourcePartitionQuery.newBuilder()
                .setPlacementKey(first.node().placementKey())
                .setPage(
                    SourcePageQuery.newBuilder()
                        .setField(first.name())
                        .setFirstNode(first.node().toBytes())))
        .thenApply(
            answer -> {
              if (!answer.hasPage()) {
                throw Futures.createUnavailable("a leader of release 0.4.0 has no source pages");
              }
              ByteString next = answer.getPage().getNextNode();
              return next.isEmpty() ? null : NodeId.of(next);
            });
  }

  private CompletableFuture<SourcePartition> loadInBackground(SourcePartitionQuery.Builder query) {
    Contents target = contents;
    query.setSince(target.getPartition(query.getPlacementKey()).getFinalThrough());
    return router
        .callOwner(
            query.getPlacementKey(),
            createRequest(
                SourceQuery.newBuilder()
                    .setIsBackground(true)
                    .setPreferredTimestamp(query.getSince())
                    .addPartitions(query)))
        .thenApplyAsync(
            response -> {
              SourcePartition answer = response.getInspection().getSources().getPartitions(0);
              install(target, query.build(), answer, readHistories(answer));
              return answer;
            },
            bulkPool);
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
    Contents target = contents;
    SourceQuery.Builder query = createQuery(target, keys, knownPast);
    return router
        .call(shard, createRequest(query))
        .thenAccept(
            response -> {
              SourceAnswer answer = response.getInspection().getSources();
              Map<Cell, byte[]> loaded = new HashMap<>();
              for (int i = 0; i < query.getPartitionsCount(); i++) {
                Map<Cell, byte[]> histories = readHistories(answer.getPartitions(i));
                install(target, query.getPartitions(i), answer.getPartitions(i), histories);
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

  private static SourceQuery.Builder createQuery(Contents target, List<Key> keys, long knownPast) {
    Map<Cell, List<Long>> timestampsByCell = new LinkedHashMap<>();
    keys.forEach(
        key ->
            timestampsByCell
                .computeIfAbsent(new Cell(key.node, key.field), _ -> new ArrayList<>())
                .add(key.timestamp));
    Map<Long, SourcePartitionQuery.Builder> queries = new LinkedHashMap<>();
    timestampsByCell.forEach(
        (cell, timestamps) ->
            queries
                .computeIfAbsent(
                    cell.node().placementKey(),
                    key ->
                        SourcePartitionQuery.newBuilder()
                            .setPlacementKey(key)
                            .setSince(target.getPartition(key).getFinalThrough()))
                .addReadsBuilder()
                .setNode(cell.node().toBytes())
                .setField(cell.name())
                .addAllTimestamps(timestamps));
    SourceQuery.Builder query =
        SourceQuery.newBuilder()
            .setMinimumTimestamp(keys.stream().mapToLong(Key::timestamp).max().orElseThrow())
            .setPreferredTimestamp(knownPast);
    queries.values().forEach(query::addPartitions);
    return query;
  }

  private static ShardRequest.Builder createRequest(SourceQuery.Builder query) {
    return ShardRequest.newBuilder()
        .setInspection(InspectionRequest.newBuilder().setSources(query));
  }

  private static Map<Cell, byte[]> readHistories(SourcePartition answer) {
    Map<Cell, byte[]> histories = new LinkedHashMap<>();
    if (answer.hasPage()) {
      SourceHistories.addPage(
          Chunks.decompress(answer.getPage().getHistories().toByteArray(), _ -> {}), histories);
    }
    for (SourceHistory history : answer.getHistoriesList()) {
      SourceHistories.addHistory(history.toByteArray(), histories);
    }
    return histories;
  }

  private synchronized void install(
      Contents target,
      SourcePartitionQuery query,
      SourcePartition answer,
      Map<Cell, byte[]> histories) {
    CachedSources partition = target.getPartition(query.getPlacementKey());
    partition.applyChanges(answer);
    histories.forEach(
        (cell, history) -> {
          int replacedBytes = partition.putHistory(cell, history, answer.getFinalThrough());
          target.byteCount += history.length - replacedBytes;
          if (replacedBytes == 0) {
            target.entryCount++;
            if (partition.countEntries(cell.name()) == MIN_LARGE_COLUMN_SIZE) {
              target.largeColumns.add(new Column(query.getPlacementKey(), cell.name()));
            }
          }
        });
    if (contents.estimateHeapBytes() > maxBytes) {
      contents = new Contents();
    }
    charge.setBytes(contents.estimateHeapBytes());
  }
}
