package io.nomadtree.server.runtime;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Policy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * The one account of a node's heap. What cannot be evicted stays within its {@link MemoryShare},
 * and charges the account. The caches divide the rest, so they shrink as the charges grow.
 * Thread-safe.
 */
public final class NodeMemory {
  /** The caches are resized in steps of the heap divided by this. */
  private static final int STEP_COUNT = 128;

  private record ResizableCache(long fullBytes, LongConsumer limitSetter) {}

  private final long heapBytes;
  private final long capacityBytes;
  private final long stepBytes;
  private final Executor resizeExecutor;
  private final AtomicLong chargedBytes = new AtomicLong();
  private final AtomicBoolean isResizeRequested = new AtomicBoolean();
  private final TaskPools taskPools;
  private final List<ResizableCache> caches = new ArrayList<>();
  private volatile long fullCacheBytes;
  private volatile long cacheLimitBytes;

  /** {@code resizeExecutor} evicts from the caches, so that a charge never waits for that. */
  public NodeMemory(long heapBytes, Executor resizeExecutor) {
    this.heapBytes = heapBytes;
    this.resizeExecutor = resizeExecutor;
    capacityBytes = Arrays.stream(MemoryShare.values()).mapToLong(this::getShareBytes).sum();
    stepBytes = heapBytes / STEP_COUNT;
    taskPools =
        new TaskPools(getShareBytes(MemoryShare.SHARED_TASKS), this::addBytes, this::getFreeBytes);
  }

  /** Returns an account that is never full, for a component outside a node. */
  public static NodeMemory createUnlimited() {
    return new NodeMemory(1L << 50, Runnable::run);
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public long getShareBytes(MemoryShare share) {
    return share.computeBytes(heapBytes);
  }

  /** Charges up to {@code maxBytes} of {@code share} permanently, and returns that size. */
  public long reserveShare(MemoryShare share, long maxBytes) {
    long byteCount = Math.min(maxBytes, getShareBytes(share));
    addBytes(byteCount);
    return byteCount;
  }

  /** Charges {@code byteCount}, or frees it if it is negative. The caller enforces its share. */
  public void addBytes(long byteCount) {
    if (byteCount != 0
        && computeCacheLimit(chargedBytes.addAndGet(byteCount)) != cacheLimitBytes
        && !isResizeRequested.getAndSet(true)) {
      resizeExecutor.execute(this::resizeCaches);
    }
  }

  public long getChargedBytes() {
    return chargedBytes.get();
  }

  /** Returns the sum of the current limits of all caches. */
  public long getCacheLimitBytes() {
    return cacheLimitBytes;
  }

  /**
   * Adds a cache for the life of the node. {@code limitSetter} gets each new limit, which is at
   * most {@code fullBytes}, and evicts what exceeds it. Any thread can call it.
   */
  public synchronized void addCache(long fullBytes, LongConsumer limitSetter) {
    caches.add(new ResizableCache(fullBytes, limitSetter));
    fullCacheBytes += fullBytes;
    resizeCaches();
  }

  /** Adds and returns {@code cache}, whose weights are bytes of heap. */
  public <K, V> Cache<K, V> addCache(Cache<K, V> cache) {
    Policy.Eviction<K, V> eviction = cache.policy().eviction().orElseThrow();
    addCache(eviction.getMaximum(), eviction::setMaximum);
    return cache;
  }

  public <K, V> LruCache<K, V> createCache(long fullBytes) {
    LruCache<K, V> cache = new LruCache<>(fullBytes);
    addCache(fullBytes, cache::setMaxBytes);
    return cache;
  }

  TaskPools getTaskPools() {
    return taskPools;
  }

  /** Returns what can be charged before the caches are at their minimum. */
  private long getFreeBytes() {
    return capacityBytes - getShareBytes(MemoryShare.CACHES) - chargedBytes.get();
  }

  private long computeCacheLimit(long charged) {
    long freeBytes = (capacityBytes - charged) / stepBytes * stepBytes;
    return Math.min(fullCacheBytes, Math.max(freeBytes, getShareBytes(MemoryShare.CACHES)));
  }

  private synchronized void resizeCaches() {
    isResizeRequested.set(false);
    // A charge that was compared with the previous limit has requested no resize.
    do {
      cacheLimitBytes = computeCacheLimit(chargedBytes.get());
      double scale = (double) cacheLimitBytes / Math.max(1, fullCacheBytes);
      for (ResizableCache cache : caches) {
        cache.limitSetter.accept((long) (cache.fullBytes * scale));
      }
    } while (computeCacheLimit(chargedBytes.get()) != cacheLimitBytes);
  }

  /** The charge of a structure that knows its whole size. */
  public final class Charge {
    private final AtomicLong sizeBytes = new AtomicLong();

    public void setBytes(long byteCount) {
      addBytes(byteCount - sizeBytes.getAndSet(byteCount));
    }
  }
}
