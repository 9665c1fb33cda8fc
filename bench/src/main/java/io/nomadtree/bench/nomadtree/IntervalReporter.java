package io.nomadtree.bench.nomadtree;

import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reports the rate, the p99 and the nodes' CPU and memory for each interval of a phase. */
final class IntervalReporter implements AutoCloseable {
  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s*(\\d+)");

  private final LocalCluster cluster;
  private final Queue<Long> latencyNanos;
  private final int intervalSeconds;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private int elapsedSeconds;
  private double previousCpuSeconds;

  /** Starts the first interval. The sessions add the latency of each sync to the queue. */
  IntervalReporter(LocalCluster cluster, Queue<Long> latencyNanos, int intervalSeconds)
      throws IOException {
    this.cluster = cluster;
    this.latencyNanos = latencyNanos;
    this.intervalSeconds = intervalSeconds;
    latencyNanos.clear();
    previousCpuSeconds = cluster.getServerCpuSeconds();
    if (intervalSeconds > 0) {
      var _ =
          timer.scheduleAtFixedRate(
              this::reportInterval, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
    }
  }

  @Override
  public void close() {
    timer.close();
  }

  private void reportInterval() {
    long[] sorted =
        Stream.generate(latencyNanos::poll)
            .takeWhile(Objects::nonNull)
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    elapsedSeconds += intervalSeconds;
    try {
      double cpuSeconds = cluster.getServerCpuSeconds();
      Progress.report(
          String.format(
              Locale.ROOT,
              "interval_end_s=%d syncs_per_s=%d p99_ms=%.0f server_cpu_ms_per_sync=%.2f resident_mib=%d",
              elapsedSeconds,
              sorted.length / intervalSeconds,
              sorted.length == 0 ? 0 : sorted[sorted.length * 99 / 100] / 1e6,
              1000 * (cpuSeconds - previousCpuSeconds) / Math.max(1, sorted.length),
              readResidentKibibytes() / 1024));
      previousCpuSeconds = cpuSeconds;
    } catch (IOException e) {
      Progress.report("cannot read the nodes' counters: " + e);
    }
  }

  private long readResidentKibibytes() throws IOException {
    long sum = 0;
    for (int nodeId : cluster.getNodeIds()) {
      for (long pid : cluster.getPid(nodeId).stream().toArray()) {
        Matcher size =
            RESIDENT_KIBIBYTES.matcher(Files.readString(Path.of("/proc/" + pid, "status")));
        sum += size.find() ? Long.parseLong(size.group(1)) : 0;
      }
    }
    return sum;
  }
}
