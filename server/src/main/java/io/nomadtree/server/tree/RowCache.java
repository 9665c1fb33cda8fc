package io.nomadtree.server.tree;

import io.nomadtree.server.runtime.NodeMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of the {@link Rows} of all trees on a node, with the CLOCK algorithm. A hit only
 * sets a flag in the entry. Thread-safe.
 */
final class RowCache {
  /** Something that a tree keeps up to date for as long as it is cached. */
  abstract static class Entry {
    private volatile @Nullable RowCache cache;
    private @Nullable Runnable remover;
    private boolean isUsed;
    private int weight;

    abstract int estimateHeapBytes();

    final boolean isCached() {
      return cache != null;
    }

    final void markUsed() {
      if (!isUsed) {
        isUsed = true;
      }
    }

    /** Call it after the result of {@link #estimateHeapBytes} has changed. */
    final void updateWeight() {
      RowCache owner = cache;
      if (owner != null) {
        owner.weigh(this);
      }
    }
  }

  private long maxBytes;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long byteCount;

  RowCache(NodeMemory memory, long fullBytes) {
    memory.addCache(fullBytes, this::setMaxBytes);
  }

  /** {@code remover} runs after the eviction of {@code entry}, which can happen in this call. */
  synchronized void add(Entry entry, Runnable remover) {
    entry.cache = this;
    entry.remover = remover;
    entries.add(entry);
    weigh(entry);
  }

  synchronized boolean isNearlyFull() {
    return byteCount > maxBytes / 4 * 3;
  }

  /** Its memory is freed when it is next in turn. */
  synchronized void evict(Entry entry) {
    if (entry.isCached()) {
      entry.cache = null;
      Objects.requireNonNull(entry.remover).run();
    }
  }

  private synchronized void weigh(Entry entry) {
    if (!entry.isCached()) {
      return;
    }
    int weight = entry.estimateHeapBytes();
    byteCount += weight - entry.weight;
    entry.weight = weight;
    evictExcess();
  }

  private synchronized void setMaxBytes(long value) {
    maxBytes = value;
    evictExcess();
  }

  private void evictExcess() {
    for (int sparedCount = 0; byteCount > maxBytes; ) {
      Entry oldest = entries.remove();
      if (oldest.isUsed && oldest.isCached() && sparedCount++ < entries.size()) {
        oldest.isUsed = false;
        entries.add(oldest);
      } else {
        byteCount -= oldest.weight;
        evict(oldest);
      }
    }
  }
}
