package io.nomadtree.server.storage;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The arrays of flushed write buffers, for reuse. The garbage collector would clear each new one,
 * copy it to the old generation, and mark the heap to free it. Thread-safe.
 */
final class SlabPool {
  static final int SLAB_BYTES = (4 << 20) - RecordArena.ARRAY_HEADER_BYTES;

  /** On a heap with so small a budget, one large evaluation needs the space of the idle arrays. */
  private static final long SMALL_BUDGET_BYTES = 64 << 20;

  private final Deque<byte[]> slabs = new ArrayDeque<>();
  private final long maxSlabCount;
  private boolean wasUsed;

  /** {@code budgetBytes} is the limit of all write buffers. */
  SlabPool(long budgetBytes) {
    maxSlabCount = (budgetBytes - SMALL_BUDGET_BYTES) / SLAB_BYTES;
  }

  /** Returns an array of {@link #SLAB_BYTES} bytes with any content. */
  byte[] take() {
    byte[] slab;
    synchronized (this) {
      wasUsed = true;
      slab = slabs.pollLast();
    }
    return slab != null ? slab : new byte[SLAB_BYTES];
  }

  synchronized void release(byte[] slab) {
    if (slabs.size() < maxSlabCount) {
      slabs.add(slab);
    }
  }

  /** Call it periodically. */
  synchronized void clearIfIdle() {
    if (!wasUsed) {
      slabs.clear();
    }
    wasUsed = false;
  }
}
