package io.nomadtree.server.storage;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The arrays of flushed write buffers, for reuse. The garbage collector would clear each new one,
 * copy it to the old generation, and mark the heap to free it. Thread-safe.
 */
final class SlabPool {
  static final int SLAB_BYTES = (4 << 20) - RecordArena.ARRAY_HEADER_BYTES;

  private final Deque<byte[]> slabs = new ArrayDeque<>();
  private boolean wasUsed;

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
    slabs.add(slab);
  }

  /** Call it periodically. */
  synchronized void clearIfIdle() {
    if (!wasUsed) {
      slabs.clear();
    }
    wasUsed = false;
  }
}
