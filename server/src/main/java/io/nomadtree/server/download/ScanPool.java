package io.nomadtree.server.download;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs the scans of one node on its bulk pool. A scan that has waited for a permit has already
 * passed the pool's queue, so the next thread that ends a scan resumes it. Otherwise a partition
 * would serve only as many scans as it has permits in each pass of that queue. Thread-safe.
 */
public final class ScanPool {
  /** After this many, a thread returns to the pool's queue. */
  private static final int MAX_RESUMED_COUNT = 256;

  final PartitionLimiter limiter;
  private final Executor pool;
  private final Queue<Runnable> resumableScans = new ConcurrentLinkedQueue<>();
  private final Semaphore resumingThreads;

  public ScanPool(Executor pool, int threadCount) {
    this.pool = pool;
    // One thread always remains for the other partitions.
    limiter = new PartitionLimiter(threadCount - 1);
    resumingThreads = new Semaphore(threadCount - 1);
  }

  /** Runs {@code scan} behind the pool's other tasks. */
  void startScan(Runnable scan) {
    pool.execute(
        () -> {
          scan.run();
          runResumableScans();
        });
  }

  /** Runs {@code scan} once a running one ends, or else as {@link #startScan} does. */
  void resumeScan(Runnable scan) {
    resumableScans.add(scan);
    startScan(this::runResumableScan);
  }

  private void runResumableScans() {
    if (resumableScans.isEmpty() || !resumingThreads.tryAcquire()) {
      return;
    }
    try {
      for (int count = 0; count < MAX_RESUMED_COUNT && !resumableScans.isEmpty(); count++) {
        runResumableScan();
      }
    } finally {
      resumingThreads.release();
    }
  }

  private void runResumableScan() {
    Runnable scan = resumableScans.poll();
    if (scan != null) {
      scan.run();
    }
  }
}
