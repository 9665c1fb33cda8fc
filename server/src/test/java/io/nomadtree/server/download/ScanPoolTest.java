package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The test takes the tasks of a pool with two threads from its queue, one at a time. */
final class ScanPoolTest {
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
  private final ScanPool pool = new ScanPool(queuedTasks::add, 2);
  private final List<String> finishedTasks = new ArrayList<>();

  @Test
  void resumesWaitingScansBeforeLaterTasksOfThePool() {
    startScans(1, 20);
    queuedTasks.add(() -> finishedTasks.add("later task"));

    queuedTasks.remove().run();

    assertThat(finishedTasks).isEqualTo(Collections.nCopies(20, "partition 1"));
    runAllTasks();
    assertThat(finishedTasks).hasSize(21).endsWith("later task");
  }

  @Test
  void leavesOneThreadToThePoolWhileAnotherResumesScans() {
    pool.startScan(() -> pool.resumeScan(this::runSecondThread));
    startScans(1, 20);

    queuedTasks.remove().run();

    assertThat(finishedTasks).startsWith("partition 1", "second thread is free").hasSize(21);
  }

  @Test
  void finishesMoreWaitingScansThanOneThreadResumes() {
    startScans(1, 1000);

    queuedTasks.remove().run();

    assertThat(finishedTasks).hasSizeLessThan(1000);
    runAllTasks();
    assertThat(finishedTasks).hasSize(1000);
  }

  private void runSecondThread() {
    queuedTasks.remove().run();
    finishedTasks.add("second thread is free");
  }

  /** The first scan has the partition's permit, and the others wait for it. */
  private void startScans(long placementKey, int scanCount) {
    Runnable scan =
        () -> {
          finishedTasks.add("partition " + placementKey);
          pool.limiter.release(placementKey);
        };
    assertThat(pool.limiter.acquire(placementKey)).isDone();
    pool.startScan(scan);
    IntStream.range(1, scanCount)
        .forEach(
            _ -> {
              var _ = pool.limiter.acquire(placementKey).thenRunAsync(scan, pool::resumeScan);
            });
  }

  private void runAllTasks() {
    while (!queuedTasks.isEmpty()) {
      queuedTasks.remove().run();
    }
  }
}
