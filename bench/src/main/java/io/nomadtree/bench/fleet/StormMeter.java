package io.nomadtree.bench.fleet;

import static io.nomadtree.bench.fleet.NodeSampler.CPU_MILLIS;
import static io.nomadtree.bench.fleet.NodeSampler.THREAD_MILLIS;

import io.nomadtree.bench.workload.Profiler;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.SyncTiming;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Measures the nodes from the end of a storm's first syncs, which warm up the JIT compiler, to the
 * end of the storm. It prints the CPU of each tenth, so that an unfinished warm-up shows.
 */
final class StormMeter implements StormObserver {
  private static final int INTERVAL_COUNT = 10;

  private final int syncCount;
  private final int warmUpSyncCount;
  private final @Nullable ProfileRequest profile;
  private final List<SyncTiming> timings = new ArrayList<>();
  private final Counters totals = new Counters();
  private @Nullable NodeSampler sampler;
  private @Nullable Profiler profiler;
  private Counters intervalStart = new Counters();
  private int replyCount;
  private long startNanos;
  private long lastReplyNanos;

  /** An event of async-profiler, the file for its stacks, and a directory for temporary files. */
  record ProfileRequest(String event, Path file, Path temporaryDirectory) {}

  /**
   * The measured part of a storm.
   *
   * @param countersPerSync what {@link NodeSampler} reads
   */
  record Result(List<SyncTiming> timings, double syncsPerSecond, Counters countersPerSync) {}

  StormMeter(int syncCount, int warmUpSyncCount, @Nullable ProfileRequest profile) {
    this.syncCount = syncCount;
    this.warmUpSyncCount = warmUpSyncCount;
    this.profile = profile;
  }

  static double getCompilerMillis(Counters counters) {
    return counters.sumValues(THREAD_MILLIS + "C1 Comp")
        + counters.sumValues(THREAD_MILLIS + "C2 Comp");
  }

  @Override
  public synchronized void onStormStart(LocalCluster cluster) throws IOException {
    sampler = new NodeSampler(cluster);
    if (profile != null) {
      // Attaching takes seconds, so it precedes the storm.
      profiler = new Profiler(cluster, profile.temporaryDirectory());
    }
    // The first request of the metrics loads their classes, and is slow.
    var _ = sampler.sampleMetrics();
    intervalStart = sampler.sampleProcesses();
  }

  @Override
  public synchronized void onReply(SyncTiming timing) {
    lastReplyNanos = System.nanoTime();
    if (++replyCount > warmUpSyncCount) {
      timings.add(timing);
    }
    try {
      if (replyCount % getIntervalSyncCount() == 0) {
        printInterval();
      }
      if (replyCount == warmUpSyncCount) {
        startMeasurement();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void onStormEnd() throws IOException {
    totals.addAll(getSampler().sampleProcesses(), 1).addAll(getSampler().sampleMetrics(), 1);
    if (profiler != null && profile != null) {
      profiler.stop(profile.file());
    }
  }

  /** The nodes count the syncs, because a reply reaches this class some time after its sync. */
  synchronized Result getResult() {
    double measuredCount = totals.sumValues("nomadtree_syncs_total{outcome=\"completed\"");
    return new Result(
        List.copyOf(timings),
        measuredCount * 1e9 / (lastReplyNanos - startNanos),
        new Counters().addAll(totals, 1 / measuredCount));
  }

  private void startMeasurement() throws IOException {
    totals.addAll(getSampler().sampleMetrics(), -1);
    startNanos = System.nanoTime();
    totals.addAll(getSampler().sampleProcesses(), -1);
    if (profiler != null && profile != null) {
      profiler.start(profile.event());
    }
  }

  private void printInterval() throws IOException {
    Counters sample = getSampler().sampleProcesses();
    Counters perSync =
        new Counters()
            .addAll(sample, 1.0 / getIntervalSyncCount())
            .addAll(intervalStart, -1.0 / getIntervalSyncCount());
    intervalStart = sample;
    System.err.printf(
        Locale.ROOT,
        "up to sync %d: %.2f ms of CPU for each, and %.2f in the JIT compiler%n",
        replyCount,
        perSync.sumValues(CPU_MILLIS) - getCompilerMillis(perSync),
        getCompilerMillis(perSync));
  }

  private int getIntervalSyncCount() {
    return Math.ceilDiv(syncCount, INTERVAL_COUNT);
  }

  private NodeSampler getSampler() {
    return Objects.requireNonNull(sampler);
  }
}
