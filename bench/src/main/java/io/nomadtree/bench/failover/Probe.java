package io.nomadtree.bench.failover;

import io.nomadtree.simulator.device.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;

/** Times a request that is repeated during an event. */
final class Probe {
  private static final long INTERVAL_MILLIS = 100;

  private Probe() {}

  /** Runs {@code event}, and returns the longest time of {@code request} meanwhile. */
  static long measureMaxMillis(Parallel.Task request, Parallel.Task event)
      throws InterruptedException {
    CountDownLatch eventEnd = new CountDownLatch(1);
    LongAccumulator maxNanos = new LongAccumulator(Math::max, 0);
    Parallel.runAll(
        List.of(
            () -> {
              event.run();
              eventEnd.countDown();
            },
            () -> {
              do {
                long startNanos = System.nanoTime();
                request.run();
                maxNanos.accumulate(System.nanoTime() - startNanos);
              } while (!eventEnd.await(INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
            }));
    return Duration.ofNanos(maxNanos.get()).toMillis();
  }
}
