package io.nomadtree.server.tree;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.TaskKind;
import io.nomadtree.server.storage.SortedEntries;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap for the hot state of all trees on a node. Only trees that are read use it, so the
 * leaders share it whatever their number. Thread-safe.
 */
public final class TreeCaches {
  private record IndexPart(Object value, int heapBytes) {}

  private static final int HEAP_BYTES_PER_ENTRY = 160;
  private static final long FULL_SIZE_TABLE_CACHE_BYTES = 64L << 20;

  /** The hash tables of one tree. */
  private static final long FULL_SIZE_TABLE_BYTES = 4L << 20;

  private static final long FULL_SIZE_TABLE_CACHE_BYTES_PER_REPLICA = 4 * FULL_SIZE_TABLE_BYTES;

  private static final int MAX_TABLE_SIZE_SHIFT = 10;

  /** A busy partition's tail fits in it while its fold runs. */
  private static final long MIN_POOL_BYTES = 8 << 20;

  /** The evaluation of a large transaction needs as much on a small heap as on a large one. */
  private static final long SMALL_CACHE_BYTES = 64L << 20;

  final RowCache partitions;
  final NetChangeCache netChanges;
  final ChangeTail.Memory changeTail;
  final TreeLimits limits;

  /** For the derived tails that are due for a fold, while readers use them. */
  final MemoryBudget tailBudget;

  final MemoryBudget compactionBudget;

  /** Immutable values: the pages and directories of segments, and the entries of tails. */
  private final Cache<Object, IndexPart> indexParts;

  private final long maxBytes;
  private final long dirtyRowBytes;
  private final long evictedBytes;
  private final NodeMemory.Charge tableCharge;
  private final IntSupplier replicaCount;
  private final Cache<Object, SortedEntries.Entry> homeEntries;
  private final AtomicInteger treeCount = new AtomicInteger();

  public TreeCaches(long maxBytes) {
    this(NodeMemory.createUnlimited(), maxBytes, maxBytes, () -> 1);
  }

  /**
   * Creates empty caches.
   *
   * @param poolBytes the capacity of each pool of the budgets for tails and for compactions
   * @param replicaCount supplies the number of replicas that the map gives this node
   */
  public TreeCaches(NodeMemory memory, long maxBytes, long poolBytes, IntSupplier replicaCount) {
    tailBudget =
        new MemoryBudget(memory, TaskKind.DERIVED_TAILS, Math.max(MIN_POOL_BYTES, poolBytes));
    compactionBudget =
        new MemoryBudget(memory, TaskKind.COMPACTIONS, Math.max(MIN_POOL_BYTES, poolBytes));
    this.maxBytes = maxBytes;
    this.replicaCount = replicaCount;
    partitions = new RowCache(memory, maxBytes / 20 * 10);
    indexParts =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes / 20 * 2)
            .<Object, IndexPart>weigher((_, part) -> HEAP_BYTES_PER_ENTRY + part.heapBytes)
            .build();
    homeEntries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes / 20)
            .<Object, SortedEntries.Entry>weigher(
                (_, entry) -> HEAP_BYTES_PER_ENTRY + entry.getByteCount())
            .build();
    memory.addCache(indexParts);
    memory.addCache(homeEntries);
    netChanges = new NetChangeCache(memory, maxBytes / 20 * 4);
    changeTail = new ChangeTail.Memory(memory, maxBytes / 20 * 3);
    limits = TreeLimits.forCache(maxBytes);
    tableCharge = memory.new Charge();
    evictedBytes = Math.min(maxBytes / 16, memory.getShareBytes(MemoryShare.DIRTY_PARTITIONS) / 5);
    long maxRowBytes = Math.max(maxBytes / 16, (maxBytes - SMALL_CACHE_BYTES) / 4);
    dirtyRowBytes =
        memory.reserveShare(MemoryShare.DIRTY_PARTITIONS, maxRowBytes + evictedBytes)
            - evictedBytes;
  }

  <T> @Nullable T findIndexPart(Object key, Class<T> type) {
    IndexPart part = indexParts.getIfPresent(key);
    return part == null ? null : type.cast(part.value);
  }

  void putIndexPart(Object key, Object value, long heapBytes) {
    indexParts.put(key, new IndexPart(value, Math.clamp(heapBytes, 0, 1 << 30)));
  }

  /**
   * Charges the hash tables of all trees. Those of a new one are divided by the returned power of
   * two.
   */
  int reserveTables() {
    int count = replicaCount.getAsInt();
    long fullSizeCacheBytes =
        Math.max(FULL_SIZE_TABLE_CACHE_BYTES, FULL_SIZE_TABLE_CACHE_BYTES_PER_REPLICA * count);
    int shift =
        Math.min(
            Long.SIZE - Long.numberOfLeadingZeros(fullSizeCacheBytes / (maxBytes + 1)),
            MAX_TABLE_SIZE_SHIFT);
    tableCharge.setBytes(count * (FULL_SIZE_TABLE_BYTES >> shift));
    return shift;
  }

  /** Returns the limit of the rows of one tree's {@link DirtyPartitions}, beside the caches. */
  long getDirtyRowBytesPerTree() {
    return divideAmongTrees(dirtyRowBytes);
  }

  /** Returns the limit of the evicted partitions that wait for their heads in one tree. */
  long getEvictedBytesPerTree() {
    return divideAmongTrees(evictedBytes);
  }

  private long divideAmongTrees(long byteCount) {
    return byteCount / Math.max(1, replicaCount.getAsInt());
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
