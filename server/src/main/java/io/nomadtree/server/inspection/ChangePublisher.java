package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ChangedPath;
import io.nomadtree.server.proto.ChangedPaths;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardNotice;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.RecentChanges;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Tells the nodes that have live-update streams which paths changed on this shard. It works only
 * when asked, on the bulk pool, and resolves each change to a path once for all of them. Confined
 * to the shard's scheduler.
 */
final class ChangePublisher {
  /** How long a segment stays available to the nodes that its notice has not reached. */
  private static final long SEGMENT_LIFETIME_MILLIS = 2000;

  // Past one of these limits the answer is a gap, which notifies every stream.
  private static final int MAX_TARGET_COUNT = 1 << 17;
  private static final int MAX_PATH_HEAP_BYTES = 32 << 20;

  private static final int HEAP_BYTES_PER_NAME = 48;
  private static final int HEAP_BYTES_PER_SEGMENT = 256;
  private static final int READ_BYTES = 1 << 20;

  /**
   * The paths of a segment. Those of {@link #TOO_MANY} are not listed.
   *
   * @param isPartial whether it lacks paths that need an unavailable shard
   */
  record PathList(List<ChangedPath> paths, long heapBytes, boolean isPartial) {
    static final PathList TOO_MANY = new PathList(List.of(), MAX_PATH_HEAP_BYTES + 1L, false);
  }

  /** The changes of the write batches in {@code (after, last]}. */
  private record Segment(long after, long last, long createdMillis, Object cacheKey) {}

  /** A write to the fields of {@code node}, or to its edge called {@code childName}. */
  private record Target(NodeId node, @Nullable String childName) {}

  private final Leadership leadership;
  private final ShardRouter router;
  private final Executor pool;
  private final LruCache<Object, CompletableFuture<PathList>> pathLists;

  /** Consecutive, oldest first. */
  private final Deque<Segment> segments = new ArrayDeque<>();

  /** All leaders of a node share {@code pathLists}. An evicted segment is read again. */
  ChangePublisher(
      Leadership leadership,
      ShardRouter router,
      LruCache<Object, CompletableFuture<PathList>> pathLists) {
    this.pathLists = pathLists;
    this.leadership = leadership;
    this.router = router;
    pool = leadership.getEnvironment().getBulkPool();
  }

  /**
   * Yields the shard's state, with the paths that have changed since {@code previous}, if any. Any
   * thread can call it. The result need not complete once the term has ended.
   */
  CompletableFuture<ShardNotice> createNotice(@Nullable ShardNotice previous) {
    return Futures.composeOn(
        leadership,
        () -> {
          ShardState state = leadership.getState();
          long last = state.getTree().getRecentChanges().getLastBatchNumber();
          long after = previous == null ? last : previous.getChanges().getBatchNumber();
          ShardNotice.Builder notice =
              ShardNotice.newBuilder()
                  .setShardId(leadership.getShardId())
                  .setClock(state.getCounters().getClock())
                  .setTokenEndingsDigest(state.getTokenEndings().getDigest())
                  .setAfterBatchNumber(last)
                  .setChanges(ChangedPaths.newBuilder().setBatchNumber(last));
          // Without the paths, it still wakes the feed.
          return after == last
              ? CompletableFuture.completedFuture(notice.build())
              : listChanges(after)
                  .thenApply(changes -> notice.setAfterBatchNumber(after).setChanges(changes))
                  .handle((_, _) -> notice.build());
        });
  }

  CompletableFuture<ChangedPaths> listChanges(long after) {
    RecentChanges recent = leadership.getState().getTree().getRecentChanges();
    ChangedPaths.Builder reply =
        ChangedPaths.newBuilder().setBatchNumber(recent.getLastBatchNumber());
    List<CompletableFuture<PathList>> covering =
        after > recent.getLastBatchNumber() ? null : coverBatches(after, recent);
    if (covering == null) {
      return CompletableFuture.completedFuture(reply.setHasGap(true).build());
    }
    return Futures.collect(covering)
        .thenApply(
            lists -> {
              if (lists.stream().mapToLong(PathList::heapBytes).sum() > MAX_PATH_HEAP_BYTES) {
                return reply.setHasGap(true).build();
              }
              lists.forEach(list -> reply.addAllPaths(list.paths));
              boolean isPartial = lists.stream().anyMatch(PathList::isPartial);
              return reply.setHasGap(isPartial).setIsGapPartial(isPartial).build();
            });
  }

  /** Returns the paths of the segments that cover all batches after {@code after}, or null. */
  private @Nullable List<CompletableFuture<PathList>> coverBatches(
      long after, RecentChanges recent) {
    long nowMillis = leadership.getEnvironment().getMonotonicMillis();
    while (!segments.isEmpty()
        && segments.getFirst().createdMillis < nowMillis - SEGMENT_LIFETIME_MILLIS) {
      pathLists.remove(segments.removeFirst().cacheKey);
    }
    List<CompletableFuture<PathList>> covering = new ArrayList<>();
    boolean isUsable = segments.isEmpty() || after >= segments.getFirst().after;
    for (Segment segment : segments) {
      CompletableFuture<PathList> paths = pathLists.get(segment.cacheKey);
      if (paths == null || paths.isCompletedExceptionally()) {
        isUsable = false;
      } else if (segment.last > after) {
        covering.add(paths);
      }
    }
    if (!isUsable) {
      clearSegments();
      covering.clear();
    }
    long covered = segments.isEmpty() ? after : segments.getLast().last;
    if (covered < recent.getLastBatchNumber()) {
      Map<Long, RecentChanges.Range> ranges = recent.listChanges(covered);
      if (ranges == null) {
        clearSegments();
        return null;
      }
      Segment segment = new Segment(covered, recent.getLastBatchNumber(), nowMillis, new Object());
      segments.addLast(segment);
      CompletableFuture<PathList> paths = loadPaths(segment.cacheKey, ranges);
      if (segment.last > after) {
        covering.add(paths);
      }
    }
    return covering;
  }

  private CompletableFuture<PathList> loadPaths(
      Object cacheKey, Map<Long, RecentChanges.Range> ranges) {
    CompletableFuture<PathList> paths =
        Futures.composeOn(pool, () -> resolveTargets(readTargets(ranges)));
    pathLists.put(cacheKey, paths, HEAP_BYTES_PER_SEGMENT);
    var _ =
        paths.thenAccept(
            list -> {
              if (!list.paths.isEmpty()) {
                // The put ignores a list that is larger than the cache.
                pathLists.remove(cacheKey);
                pathLists.put(cacheKey, paths, HEAP_BYTES_PER_SEGMENT + list.heapBytes);
              }
            });
    return paths;
  }

  private void clearSegments() {
    segments.forEach(segment -> pathLists.remove(segment.cacheKey));
    segments.clear();
  }

  /** Returns the last commit timestamp of each target. Every header change also writes an edge. */
  private Map<Target, Long> readTargets(Map<Long, RecentChanges.Range> ranges) {
    Map<Target, Long> targets = new LinkedHashMap<>();
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      ranges.forEach(
          (placementKey, range) -> {
            ChangeLog.Position start = new ChangeLog.Position(range.first(), 0);
            while (start != null && targets.size() <= MAX_TARGET_COUNT) {
              ChangeLog.Page page =
                  reader
                      .getChangeLog()
                      .read(placementKey, start, range.last(), READ_BYTES, _ -> false);
              page.writes().forEach(write -> addTargets(write.parse(), targets));
              start = page.next();
            }
          });
    }
    return targets;
  }

  private static void addTargets(PartitionWrite write, Map<Target, Long> targets) {
    long timestamp = write.getWriter().getTimestamp();
    for (FieldWrite field : write.getFieldsList()) {
      targets.put(new Target(NodeId.of(field.getNode()), null), timestamp);
    }
    for (EdgeWrite edge : write.getEdgesList()) {
      targets.put(new Target(NodeId.of(edge.getParent()), edge.getName()), timestamp);
    }
  }

  /** A target that moved between two writes needs no earlier path: the move wrote edges there. */
  private CompletableFuture<PathList> resolveTargets(Map<Target, Long> targets) {
    if (targets.size() > MAX_TARGET_COUNT) {
      return CompletableFuture.completedFuture(PathList.TOO_MANY);
    }
    List<NodeId> nodes = targets.keySet().stream().map(Target::node).toList();
    long last = targets.values().stream().reduce(0L, Math::max);
    long first = targets.values().stream().reduce(last, Math::min);
    MissingShards missingShards = new MissingShards(/* isAllowed= */ true);
    return NodePositions.loadRange(router, missingShards, nodes, first, last, pool)
        .thenApply(
            positions -> listPaths(targets, positions, !missingShards.listShardIds().isEmpty()));
  }

  private static PathList listPaths(
      Map<Target, Long> targets, NodePositions positions, boolean lacksShard) {
    List<ChangedPath> paths = new ArrayList<>();
    long heapBytes = 0;
    for (Map.Entry<Target, Long> target : targets.entrySet()) {
      NodePath path = positions.findPath(target.getKey().node, target.getValue());
      if (path == null) {
        continue;
      }
      paths.add(createChangedPath(path, target.getKey().childName, target.getValue()));
      heapBytes +=
          paths.getLast().getSerializedSize()
              + HEAP_BYTES_PER_NAME * (1L + paths.getLast().getNamesCount());
      if (heapBytes > MAX_PATH_HEAP_BYTES) {
        return PathList.TOO_MANY;
      }
    }
    return new PathList(paths, heapBytes, lacksShard && paths.size() < targets.size());
  }

  private static ChangedPath createChangedPath(
      NodePath path, @Nullable String childName, long timestamp) {
    ChangedPath.Builder changed =
        ChangedPath.newBuilder().addAllNames(path.getNames()).setTimestamp(timestamp);
    return (childName == null ? changed : changed.addNames(childName).setIsStructural(true))
        .build();
  }
}
