package io.nomadtree.server.tree;

import io.nomadtree.server.runtime.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The reservation for one derived tail. Its readers share it, and the last one to close frees it.
 * Thread-safe.
 */
final class TailMemory {
  private final MemoryBudget budget;
  private MemoryBudget.@Nullable Reservation reservation;
  private int readerCount;

  TailMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  synchronized void addReader() {
    readerCount++;
  }

  synchronized void removeReader() {
    if (--readerCount == 0 && reservation != null) {
      reservation.close();
      reservation = null;
    }
  }

  /** A reader can wait for a fold instead, so no tail may exceed its pool. Needs a reader. */
  synchronized boolean tryGrow(long byteCount) {
    if (reservation == null) {
      reservation = budget.new Reservation(Runnable::run);
    }
    return byteCount <= budget.getPoolCapacityBytes() && reservation.tryGrow(byteCount);
  }
}
