package io.nomadtree.server.tree;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.server.runtime.NodeMemory;
import org.jspecify.annotations.Nullable;

/** The {@link NetChanges} of the busy partitions. Thread-safe. */
final class NetChangeCache {
  private static final int FIXED_HEAP_BYTES = 400;

  private record Key(int treeId, long placementKey) {}

  private final Cache<Key, NetChanges> summaries;
  private final long maxSummaryBytes;

  NetChangeCache(NodeMemory memory, long maxBytes) {
    maxSummaryBytes = Math.min(maxBytes / 2, Integer.MAX_VALUE / 4);
    summaries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Key, NetChanges>weigher(
                (_, summary) -> FIXED_HEAP_BYTES + (int) summary.getHeapBytes())
            .build();
    memory.addCache(summaries);
  }

  boolean contains(int treeId, long placementKey) {
    return summaries.asMap().containsKey(new Key(treeId, placementKey));
  }

  void remove(int treeId, long placementKey) {
    summaries.invalidate(new Key(treeId, placementKey));
  }

  /** Returns a summary that covers {@code (from, to]}, or null if it is probably too large. */
  @Nullable NetChanges load(
      int treeId, TreeReader reader, long placementKey, long from, long to, boolean needsIndex) {
    Key key = new Key(treeId, placementKey);
    NetChanges summary = summaries.get(key, _ -> new NetChanges(placementKey, to, needsIndex));
    if (needsIndex && !summary.isIndexed()) {
      summaries.asMap().remove(key, summary);
      return load(treeId, reader, placementKey, from, to, true);
    }
    if (summary.refusesRange(from)) {
      return null;
    }
    long previousHeapBytes = summary.getHeapBytes();
    if (!summary.cover(reader, from, to, maxSummaryBytes)) {
      // The next download starts a summary of its own range.
      summaries.asMap().replace(key, summary, summary.createSuccessor(to));
      return null;
    }
    if (summary.getHeapBytes() != previousHeapBytes) {
      summaries.asMap().replace(key, summary, summary);
    }
    return summary;
  }
}
