package io.nomadtree.bench.nomadtree;

import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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

  private static final Pattern HORIZON_SECONDS =
      Pattern.compile("shard_horizon_timestamp_seconds\\{.*} (\\S+)");
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final int COMPARED_SECONDS = 300;

  private final LocalCluster cluster;
  private final List<Integer> syncCounts = new ArrayList<>();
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

  /**
   * Returns the rates of the first and the last five minutes as {@code name=value} pairs. A run of
   * under 15 minutes compares its thirds. Call it after {@link #close}.
   */
  String compareLastWithFirst() {
    if (syncCounts.size() < 3) {
      return "";
    }
    int count = Math.clamp(COMPARED_SECONDS / intervalSeconds, 1, syncCounts.size() / 3);
    double first = computeRate(syncCounts.subList(0, count));
    double last = computeRate(syncCounts.subList(syncCounts.size() - count, syncCounts.size()));
    return String.format(
        Locale.ROOT,
        " compared_s=%d first_syncs_per_s=%.0f last_syncs_per_s=%.0f last_over_first=%.3f",
        count * intervalSeconds,
        first,
        last,
        last / first);
  }

  private double computeRate(List<Integer> counts) {
    return counts.stream().mapToInt(Integer::intValue).average().orElseThrow() / intervalSeconds;
  }

  /** Returns the sum of what the leaders report, which is one replica of each shard. */
  static long measureStoredBytes(LocalCluster cluster) throws IOException {
    return cluster.getStatus().shards().stream().mapToLong(shard -> shard.storedBytes()).sum();
  }

  private void reportInterval() {
    long[] sorted =
        Stream.generate(latencyNanos::poll)
            .takeWhile(Objects::nonNull)
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    elapsedSeconds += intervalSeconds;
    syncCounts.add(sorted.length);
    try {
      double cpuSeconds = cluster.getServerCpuSeconds();
      Progress.report(
          String.format(
              Locale.ROOT,
              "interval_end_s=%d syncs_per_s=%d p99_ms=%.0f server_cpu_ms_per_sync=%.2f resident_mib=%d stored_mib=%d retained_s=%s",
              elapsedSeconds,
              sorted.length / intervalSeconds,
              sorted.length == 0 ? 0 : sorted[sorted.length * 99 / 100] / 1e6,
              1000 * (cpuSeconds - previousCpuSeconds) / Math.max(1, sorted.length),
              readResidentKibibytes() / 1024,
              measureStoredBytes(cluster) >> 20,
              describeRetainedSeconds()));
      previousCpuSeconds = cpuSeconds;
    } catch (IOException e) {
      Progress.report("cannot read the nodes' counters: " + e);
    }
  }

  /** Returns the age of a shard's horizon, which shows whether the history is pruned. */
  private String describeRetainedSeconds() throws IOException {
    String url = cluster.getUrls().getFirst() + "/metrics";
    try (InputStream input =
        cluster.getClient().openConnection(url, TIMEOUT_MILLIS).getInputStream()) {
      Matcher horizon =
          HORIZON_SECONDS.matcher(new String(input.readAllBytes(), StandardCharsets.UTF_8));
      return horizon.find()
          ? Long.toString(
              Instant.now().getEpochSecond() - (long) Double.parseDouble(horizon.group(1)))
          : "all";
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
