package io.nomadtree.server.commit;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the estimated heap of the evaluations that a node coordinates, on all of its shards. One
 * that does not fit waits in arrival order, and holds no lock meanwhile. Large evaluations have
 * their own pool, so they delay no usual upload. Thread-safe.
 */
public final class EvaluationMemory {
  /** {@link AttemptBatcher} bounds smaller evaluations by their count. */
  private static final long MIN_COUNTED_BYTES = 1 << 20;

  /** Exceeds the initial estimate of any chunk of several transactions. */
  private static final long MIN_LARGE_BYTES = 24 << 20;

  /** Of the estimates that wait for one pool. Their requests take at most 160 MiB. */
  private static final long MAX_QUEUED_BYTES = 2560L << 20;

  /** Measured in journal/bugs/concurrent-evaluations-exhaust-heap.md. */
  private static final int HEAP_BYTES_PER_OPERATION = 768;

  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 16;
  private static final int HEAP_BYTES_PER_FACT_BYTE = 64;

  /** The decision, its log entry, and the messages to followers and participants copy effects. */
  private static final int HEAP_BYTES_PER_EFFECT_BYTE = 6;

  /** The estimate of an operation covers these, so a usual upload's reservation never grows. */
  private static final int INCLUDED_FACT_BYTES_PER_OPERATION = 128;

  private static final class Pool {
    final Deque<Reservation> queue = new ArrayDeque<>();
    long reservedBytes;
    long queuedBytes;
  }

  private final long poolCapacityBytes;
  private final Pool usualPool = new Pool();
  private final Pool largePool = new Pool();

  /** An evaluation above {@code poolCapacityBytes} runs alone in its pool. */
  public EvaluationMemory(long poolCapacityBytes) {
    this.poolCapacityBytes = poolCapacityBytes;
  }

  /** {@code encodedBytes} is the size of the transactions, whose estimate covers usual effects. */
  long estimateHeapBytes(long operationCount, long encodedBytes, long factBytes, long effectBytes) {
    long excessFactBytes = factBytes - INCLUDED_FACT_BYTES_PER_OPERATION * operationCount;
    long inputBytes =
        HEAP_BYTES_PER_OPERATION * operationCount
            + HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes
            + Math.clamp(HEAP_BYTES_PER_FACT_BYTE * excessFactBytes, 0, poolCapacityBytes);
    return Math.max(inputBytes, HEAP_BYTES_PER_EFFECT_BYTE * effectBytes);
  }

  private Pool selectPool(long byteCount) {
    return byteCount < MIN_LARGE_BYTES ? usualPool : largePool;
  }

  private boolean hasCapacity(long otherBytes, long byteCount) {
    return otherBytes == 0 || otherBytes + byteCount <= poolCapacityBytes;
  }

  private void startWaiters(Pool pool) {
    while (!pool.queue.isEmpty()
        && hasCapacity(pool.reservedBytes, pool.queue.getFirst().sizeBytes)) {
      Reservation next = pool.queue.removeFirst();
      Runnable task = Objects.requireNonNull(next.queuedTask);
      next.queuedTask = null;
      pool.queuedBytes -= next.sizeBytes;
      pool.reservedBytes += next.sizeBytes;
      next.executor.execute(task);
    }
  }

  /** The memory of one upload. */
  final class Reservation {
    private final Executor executor;
    private @Nullable Pool pool;
    private @Nullable Runnable queuedTask;
    private long sizeBytes;
    private boolean isClosed;

    /** {@code executor} is called under the lock of the memory, and must not block. */
    Reservation(Executor executor) {
      this.executor = executor;
    }

    /**
     * Replaces the reserved memory by {@code byteCount}, and runs {@code task} once it has that.
     * Throws {@code OVERLOADED} if the queue is full.
     */
    void reserveMemory(long byteCount, Runnable task) {
      if (byteCount < MIN_COUNTED_BYTES) {
        task.run();
        return;
      }
      synchronized (EvaluationMemory.this) {
        if (isClosed) {
          return;
        }
        releaseMemory();
        Pool target = selectPool(byteCount);
        if (!target.queue.isEmpty() && target.queuedBytes + byteCount > MAX_QUEUED_BYTES) {
          throw new NomadtreeException(
              ErrorCode.OVERLOADED,
              target.queue.size()
                  + " large uploads wait for the memory of the home shard's leader");
        }
        pool = target;
        sizeBytes = byteCount;
        queuedTask = task;
        target.queue.addLast(this);
        target.queuedBytes += byteCount;
        startWaiters(target);
      }
    }

    /** Raises the reserved memory to at least {@code byteCount}, unless that has to wait. */
    boolean tryGrow(long byteCount) {
      if (byteCount < MIN_COUNTED_BYTES) {
        return true;
      }
      synchronized (EvaluationMemory.this) {
        if (byteCount <= sizeBytes) {
          return true;
        }
        Pool target = selectPool(byteCount);
        long ownBytes = target == pool ? sizeBytes : 0;
        if (isClosed
            || (target != pool && !target.queue.isEmpty())
            || !hasCapacity(target.reservedBytes - ownBytes, byteCount)) {
          return false;
        }
        target.reservedBytes += byteCount;
        releaseMemory();
        pool = target;
        sizeBytes = byteCount;
        return true;
      }
    }

    /** Frees the memory, or leaves the queue, permanently. */
    void close() {
      synchronized (EvaluationMemory.this) {
        isClosed = true;
        releaseMemory();
      }
    }

    private void releaseMemory() {
      Pool previous = pool;
      if (previous == null) {
        return;
      }
      if (queuedTask == null) {
        previous.reservedBytes -= sizeBytes;
      } else {
        previous.queue.remove(this);
        previous.queuedBytes -= sizeBytes;
      }
      pool = null;
      queuedTask = null;
      sizeBytes = 0;
      startWaiters(previous);
    }
  }
}
