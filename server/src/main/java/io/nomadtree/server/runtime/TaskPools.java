package io.nomadtree.server.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The heap of all {@link MemoryBudget}s of a node. What a pool holds beyond its guaranteed part
 * comes from {@link MemoryShare#SHARED_TASKS}. Its callers synchronize on it.
 */
final class TaskPools {
  /** The running tasks of one kind and size, and those that wait behind them. */
  final class Pool {
    final Deque<MemoryBudget.Reservation> queue = new ArrayDeque<>();
    long queuedBytes;
    private final long guaranteedBytes;
    private final long capacityBytes;
    private long reservedBytes;

    private Pool(long guaranteedBytes, long capacityBytes) {
      this.guaranteedBytes = guaranteedBytes;
      this.capacityBytes = capacityBytes;
    }

    /**
     * Returns whether a task that holds {@code ownBytes} here can have {@code byteCount} instead.
     * The only task of a pool always can, because the tasks of other pools can be waiting for it.
     */
    boolean hasCapacity(long ownBytes, long byteCount) {
      long poolBytes = reservedBytes - ownBytes + byteCount;
      long addedSharedBytes = computeSharedBytes(poolBytes) - computeSharedBytes(reservedBytes);
      return reservedBytes == ownBytes
          || (poolBytes <= capacityBytes
              && (addedSharedBytes == 0 || addedSharedBytes <= computeFreeSharedBytes()));
    }

    void addBytes(long byteCount) {
      sharedBytes -= computeSharedBytes(reservedBytes);
      reservedBytes += byteCount;
      sharedBytes += computeSharedBytes(reservedBytes);
      charger.accept(byteCount);
    }

    private long computeSharedBytes(long poolBytes) {
      return Math.max(0, poolBytes - guaranteedBytes);
    }
  }

  private final long sharedCapacityBytes;
  private final LongConsumer charger;
  private final LongSupplier freeNodeBytes;
  private final List<Pool> pools = new ArrayList<>();
  private long sharedBytes;

  TaskPools(long sharedCapacityBytes, LongConsumer charger, LongSupplier freeNodeBytes) {
    this.freeNodeBytes = freeNodeBytes;
    this.sharedCapacityBytes = sharedCapacityBytes;
    this.charger = charger;
  }

  synchronized Pool createPool(long guaranteedBytes, long capacityBytes) {
    pools.add(new Pool(guaranteedBytes, capacityBytes));
    return pools.getLast();
  }

  /** The tasks yield to the charges that have no share, or exceed theirs. */
  private long computeFreeSharedBytes() {
    return Math.min(sharedCapacityBytes - sharedBytes, freeNodeBytes.getAsLong());
  }

  void startWaiters() {
    for (Pool pool : pools) {
      while (!pool.queue.isEmpty() && pool.hasCapacity(0, pool.queue.getFirst().getSizeBytes())) {
        pool.queue.removeFirst().start();
      }
    }
  }
}
