package io.nomadtree.server.runtime;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache that evicts the least recently used entries. Unlike Caffeine, it admits every new entry
 * and uses no randomness: its hits decide which messages are sent, and a simulation must replay
 * those exactly. Thread-safe.
 */
public final class LruCache<K, V> {
  private record Slot<V>(V value, long byteCount) {}

  private final SequencedMap<K, Slot<V>> slots = new LinkedHashMap<>(16, 0.75f, true);
  private long maxBytes;
  private long totalBytes;

  /** A cache that outlives a task comes from {@link NodeMemory#createCache} instead. */
  public LruCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public synchronized @Nullable V get(K key) {
    Slot<V> slot = slots.get(key);
    return slot == null ? null : slot.value;
  }

  public synchronized long getByteCount() {
    return totalBytes;
  }

  public synchronized void setMaxBytes(long value) {
    maxBytes = value;
    evictFor(0);
  }

  public synchronized void remove(K key) {
    Slot<V> slot = slots.remove(key);
    totalBytes -= slot == null ? 0 : slot.byteCount;
  }

  public synchronized void clear() {
    slots.clear();
    totalBytes = 0;
  }

  /** Does nothing if {@code byteCount} exceeds the size of the cache. */
  public synchronized void put(K key, V value, long byteCount) {
    if (byteCount > maxBytes) {
      return;
    }
    Slot<V> replaced = slots.put(key, new Slot<>(value, byteCount));
    totalBytes += byteCount - (replaced == null ? 0 : replaced.byteCount);
    evictFor(0);
  }

  /** Makes room for an entry of {@code byteCount} before the caller allocates it. */
  public synchronized void evictFor(long byteCount) {
    while (!slots.isEmpty() && totalBytes + byteCount > maxBytes) {
      totalBytes -= slots.pollFirstEntry().getValue().byteCount;
    }
  }
}
