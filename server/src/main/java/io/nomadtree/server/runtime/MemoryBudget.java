package io.nomadtree.server.runtime;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.runtime.TaskPools.Pool;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits one kind of task to the {@link NodeMemory} by its estimated heap. A task reserves memory
 * before it allocates it. One that does not fit gives up all that it holds, and waits in arrival
 * order, so waiting cannot deadlock. Large tasks have their own pool, and delay no usual one.
 * Thread-safe.
 */
public final class MemoryBudget {
  /** The limits on the number of requests bound smaller tasks. */
  private static final long MIN_COUNTED_BYTES = 1 << 20;

  /** Exceeds the initial estimate of any chunk of several transactions. */
  private static final long MIN_LARGE_BYTES = 24 << 20;

  /** Of the estimates that wait for one pool. The requests of such uploads take up to 160 MiB. */
  private static final long MAX_QUEUED_BYTES = 2560L << 20;

  /** For small operations and nodes. A long text needs less. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 16;

  /** Ends a try of {@link #runRestartable} that needs more memory than is free. */
  private static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final long byteCount;

    Exhausted(long byteCount) {
      super(null, null, false, false);
      this.byteCount = byteCount;
    }
  }

  private final TaskKind kind;
  private final long poolCapacityBytes;
  private final TaskPools pools;
  private final Pool usualPool;
  private final Pool largePool;

  /** A task above {@code poolCapacityBytes}, or above the free heap, runs alone in its pool. */
  public MemoryBudget(NodeMemory memory, TaskKind kind, long poolCapacityBytes) {
    this.kind = kind;
    this.poolCapacityBytes = poolCapacityBytes;
    pools = memory.getTaskPools();
    long guaranteedBytes =
        memory.getShareBytes(MemoryShare.USUAL_TASKS) * kind.guaranteedPercent / 100;
    usualPool = pools.createPool(guaranteedBytes, poolCapacityBytes);
    largePool = pools.createPool(/* guaranteedBytes= */ 0, poolCapacityBytes);
  }

  /** Returns the estimated heap of protobuf messages with that encoded size. */
  public static long estimateParsedBytes(long encodedBytes) {
    return HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes;
  }

  public long getPoolCapacityBytes() {
    return poolCapacityBytes;
  }

  /**
   * Runs {@code task} on {@code executor}, and frees its memory when its future completes. If what
   * the task adds to its account is not free, the account throws, and the task starts again once it
   * is. So the task must have no side effect.
   */
  public <T> CompletableFuture<T> runRestartable(
      Executor executor, Function<MemoryAccount, CompletableFuture<T>> task) {
    return runRestartable(0, executor, task);
  }

  /** As {@link #runRestartable}, for a task that needs no other thread. */
  public <T> CompletableFuture<T> supplyRestartable(
      Executor executor, Function<MemoryAccount, T> task) {
    return runRestartable(
        executor, memory -> CompletableFuture.completedFuture(task.apply(memory)));
  }

  private <T> CompletableFuture<T> runRestartable(
      long initialBytes, Executor executor, Function<MemoryAccount, CompletableFuture<T>> task) {
    Reservation reservation = new Reservation(executor);
    LongConsumer reserver =
        byteCount -> {
          if (!reservation.tryGrow(byteCount)) {
            throw new Exhausted(byteCount);
          }
        };
    CompletableFuture<Void> reserved = new CompletableFuture<>();
    try {
      reservation.reserveMemory(initialBytes, () -> reserved.complete(null));
    } catch (NomadtreeException e) {
      return CompletableFuture.failedFuture(e);
    }
    return reserved
        .thenComposeAsync(_ -> task.apply(new MemoryAccount(reserver)), executor)
        .whenComplete((_, _) -> reservation.close())
        .exceptionallyCompose(
            error ->
                error.getCause() instanceof Exhausted exhausted
                    // Doubling bounds the number of restarts.
                    ? runRestartable(
                        Math.max(exhausted.byteCount, 2 * initialBytes), executor, task)
                    : CompletableFuture.failedFuture(error));
  }

  private Pool selectPool(long byteCount) {
    return byteCount < MIN_LARGE_BYTES ? usualPool : largePool;
  }

  /** The memory of one task. */
  public final class Reservation {
    private final Executor executor;
    private @Nullable Pool pool;
    private @Nullable Runnable queuedTask;
    private long sizeBytes;
    private boolean isClosed;

    /** {@code executor} is called under the lock of the memory, and must not block. */
    public Reservation(Executor executor) {
      this.executor = executor;
    }

    /**
     * Replaces the reserved memory by {@code byteCount}, and runs {@code task} once it has that.
     * Throws {@code OVERLOADED} if the queue is full.
     */
    public void reserveMemory(long byteCount, Runnable task) {
      if (byteCount < MIN_COUNTED_BYTES) {
        task.run();
        return;
      }
      synchronized (pools) {
        if (isClosed) {
          return;
        }
        releaseMemory();
        Pool target = selectPool(byteCount);
        if (!target.queue.isEmpty() && target.queuedBytes + byteCount > MAX_QUEUED_BYTES) {
          throw new NomadtreeException(
              ErrorCode.OVERLOADED,
              "%d %s wait for the memory of a node"
                  .formatted(target.queue.size(), kind.description));
        }
        pool = target;
        sizeBytes = byteCount;
        queuedTask = task;
        target.queue.addLast(this);
        target.queuedBytes += byteCount;
        pools.startWaiters();
      }
    }

    /** Raises the reserved memory to at least {@code byteCount}, unless that has to wait. */
    public boolean tryGrow(long byteCount) {
      if (byteCount < MIN_COUNTED_BYTES) {
        return true;
      }
      synchronized (pools) {
        if (byteCount <= sizeBytes) {
          return true;
        }
        Pool target = selectPool(byteCount);
        long ownBytes = target == pool ? sizeBytes : 0;
        if (isClosed
            || queuedTask != null
            || (target != pool && !target.queue.isEmpty())
            || !target.hasCapacity(ownBytes, byteCount)) {
          return false;
        }
        target.addBytes(byteCount - ownBytes);
        if (target != pool) {
          releaseMemory();
        }
        pool = target;
        sizeBytes = byteCount;
        return true;
      }
    }

    /** Frees the memory, or leaves the queue, permanently. */
    public void close() {
      synchronized (pools) {
        isClosed = true;
        releaseMemory();
      }
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    /** Call it once the reservation has left its queue. */
    void start() {
      Pool target = Objects.requireNonNull(pool);
      Runnable task = Objects.requireNonNull(queuedTask);
      queuedTask = null;
      target.queuedBytes -= sizeBytes;
      target.addBytes(sizeBytes);
      executor.execute(task);
    }

    private void releaseMemory() {
      Pool previous = pool;
      if (previous == null) {
        return;
      }
      if (queuedTask == null) {
        previous.addBytes(-sizeBytes);
      } else {
        previous.queue.remove(this);
        previous.queuedBytes -= sizeBytes;
      }
      pool = null;
      queuedTask = null;
      sizeBytes = 0;
      pools.startWaiters();
    }
  }
}
