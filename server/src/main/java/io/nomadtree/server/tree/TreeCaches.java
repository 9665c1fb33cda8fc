package io.nomadtree.server.tree;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.server.storage.SortedEntries;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * The heap for the hot state of all trees on a node. Only trees that are read use it, so the
 * leaders share it whatever their number. Thread-safe.
 */
public final class TreeCaches {
  /** The index of the first {@code recordCount} records of a {@link PartitionLog}, at least. */
  record DerivedIndex(SortedEntries entries, long recordCount) {}

  private static final int HEAP_BYTES_PER_ENTRY = 160;
  private static final long FULL_SIZE_TABLE_CACHE_BYTES = 64L << 20;

  /** The hash tables of one tree have about 4 MiB at their full size. */
  private static final long FULL_SIZE_TABLE_CACHE_BYTES_PER_REPLICA = 16L << 20;

  private static final int MAX_TABLE_SIZE_SHIFT = 10;

  final RowCache rows;

  /** By {@link PartitionLog#getIndexKey}. */
  final Cache<Object, DerivedIndex> derivedIndexes;

  final NetChangeCache netChanges;
  final ChangeTail.Memory changeTail;
  final LogLimits logLimits;

  private final long maxBytes;
  private final IntSupplier replicaCount;
  private final Cache<Object, SortedEntries.Entry> homeEntries;
  private final AtomicInteger treeCount = new AtomicInteger();

  public TreeCaches(long maxBytes) {
    this(maxBytes, () -> 1);
  }

  /** {@code replicaCount} supplies the number of replicas that the map gives this node. */
  public TreeCaches(long maxBytes, IntSupplier replicaCount) {
    this.maxBytes = maxBytes;
    this.replicaCount = replicaCount;
    rows = new RowCache(maxBytes / 20 * 10);
    derivedIndexes =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes / 20 * 2)
            .<Object, DerivedIndex>weigher(
                (_, index) -> HEAP_BYTES_PER_ENTRY + (int) index.entries.estimateHeapBytes())
            .build();
    homeEntries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes / 20)
            .<Object, SortedEntries.Entry>weigher(
                (_, entry) -> HEAP_BYTES_PER_ENTRY + entry.getByteCount())
            .build();
    netChanges = new NetChangeCache(maxBytes / 20 * 4);
    changeTail = new ChangeTail.Memory(maxBytes / 20 * 3);
    logLimits = LogLimits.forCache(maxBytes);
  }

  /** A new tree's hash tables are divided by this power of two, so that those of all trees fit. */
  int getTableSizeShift() {
    long fullSizeCacheBytes =
        Math.max(
            FULL_SIZE_TABLE_CACHE_BYTES,
            FULL_SIZE_TABLE_CACHE_BYTES_PER_REPLICA * replicaCount.getAsInt());
    return Math.min(
        Long.SIZE - Long.numberOfLeadingZeros(fullSizeCacheBytes / (maxBytes + 1)),
        MAX_TABLE_SIZE_SHIFT);
  }

  /** Returns the cache for what the shards store about devices. */
  public Cache<Object, SortedEntries.Entry> getHomeEntries() {
    return homeEntries;
  }

  /** Returns a new ID. The entries of a tree that is gone are evicted like any unused ones. */
  int createTreeId() {
    return treeCount.getAndIncrement();
  }
}
