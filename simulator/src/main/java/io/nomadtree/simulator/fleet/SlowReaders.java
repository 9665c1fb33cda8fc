package io.nomadtree.simulator.fleet;

import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.ReaderSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The workload's slow and stalled readers. Each makes one first sync of the price list, which
 * writes nothing and is not recorded. Unlike a simulated link, it exerts backpressure on its node.
 */
final class SlowReaders {
  private static final long TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

  private final Testbed testbed;
  private final DeviceFactory devices;
  private final CountDownLatch stormEnd;
  private final String path;
  private final LongAdder startedCount = new LongAdder();
  private final LongAdder completedCount = new LongAdder();
  private final LongAdder cutCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();

  SlowReaders(Testbed testbed, DeviceFactory devices, CountDownLatch stormEnd) {
    this.testbed = testbed;
    this.devices = devices;
    this.stormEnd = stormEnd;
    path = new TreeLayout(testbed.workload().tree()).getPricesPath();
  }

  /** Returns when the storm has ended. {@code startNanos} is a value of {@link System#nanoTime}. */
  void runReaders(long startNanos) throws InterruptedException {
    List<Parallel.Task> tasks = new ArrayList<>();
    for (ReaderSettings group : testbed.workload().storm().readers()) {
      for (int i = 0; i < group.count(); i++) {
        int index = tasks.size();
        long arrivalNanos = startNanos + (long) (group.arrivalSeconds() * 1e9 * i / group.count());
        tasks.add(() -> runReader(index, arrivalNanos, group.kilobitsPerSecond()));
      }
    }
    Parallel.runAll(tasks);
  }

  Report.Readers getResult() {
    return new Report.Readers(
        startedCount.sum(), completedCount.sum(), cutCount.sum(), byteCount.sum());
  }

  private void runReader(int index, long arrivalNanos, int kilobitsPerSecond) {
    List<String> urls = testbed.cluster().getUrls();
    Principal principal =
        new Principal("reader-" + index, false, List.of(path), List.of(), List.of());
    String token = testbed.issueToken(principal);
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(ThreadLocalRandom.current().nextLong() | 1)
            .addSubscriptions(TreeLayout.subscribeToSubtree(path))
            .build();
    try (Connection connection = devices.createConnection()) {
      waitUnlessEnded(arrivalNanos - System.nanoTime());
      startedCount.increment();
      connection.sync(
          new Call(urls.get(index % urls.size()), token, TIMEOUT_MILLIS, TIMEOUT_MILLIS),
          request,
          frame -> readFrame(frame, kilobitsPerSecond));
      completedCount.increment();
    } catch (IOException | NomadtreeException _) {
      cutCount.increment();
    } catch (CancellationException _) {
      // The storm has ended first.
    }
  }

  private void readFrame(SyncFrame frame, int kilobitsPerSecond) {
    if (frame.hasError()) {
      throw new NomadtreeException(frame.getError());
    }
    long size = frame.getChunk().size();
    byteCount.add(size);
    long stallNanos = size == 0 ? 0 : Long.MAX_VALUE;
    waitUnlessEnded(kilobitsPerSecond == 0 ? stallNanos : size * 8_000_000 / kilobitsPerSecond);
  }

  private void waitUnlessEnded(long nanos) {
    try {
      if (!stormEnd.await(nanos, TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new CancellationException();
  }
}
