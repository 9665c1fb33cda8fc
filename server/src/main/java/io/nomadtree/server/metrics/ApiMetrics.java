package io.nomadtree.server.metrics;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.TrafficSample;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * The metrics of the requests that one node accepts. Recording takes no lock and no label look-up,
 * except for errors. Thread-safe.
 */
public final class ApiMetrics {
  static final List<Double> LATENCY_BUCKET_SECONDS =
      List.of(0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0);

  private final PrometheusRegistry registry;
  private final CounterDataPoint completedSyncs;
  private final CounterDataPoint failedSyncs;
  private final Map<VerdictStatus, CounterDataPoint> verdictsByStatus =
      new EnumMap<>(VerdictStatus.class);
  private final Counter downloadBytes;
  private final Counter errors;
  private final Histogram verdictLatency;
  private final Histogram syncLatency;
  private final LongAdder activeSyncs = new LongAdder();

  ApiMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    Counter syncs = createCounter("nomadtree_syncs", "Sync requests that have ended.", "outcome");
    completedSyncs = syncs.labelValues("completed");
    failedSyncs = syncs.labelValues("failed");
    Counter verdicts =
        createCounter("nomadtree_verdicts", "Verdicts sent, also for resends.", "status");
    for (VerdictStatus status :
        List.of(VerdictStatus.COMMITTED, VerdictStatus.REFUSED, VerdictStatus.INVALID)) {
      verdictsByStatus.put(status, verdicts.labelValues(status.name().toLowerCase(Locale.ROOT)));
    }
    downloadBytes = createCounter("nomadtree_download_bytes", "Compressed download chunks sent.");
    errors = createCounter("nomadtree_request_errors", "API requests that failed.", "code");
    // A series that starts at 0 lets rate() see the first errors.
    List.of(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.INTERNAL)
        .forEach(code -> errors.initLabelValues(code.name()));
    verdictLatency =
        createHistogram(
            "nomadtree_verdict_latency_seconds",
            "From the last byte of an upload to its last verdict.");
    syncLatency =
        createHistogram(
            "nomadtree_sync_latency_seconds",
            "From the last byte of a sync request to the last byte of its complete reply.");
  }

  public void recordError(ErrorCode code) {
    errors.labelValues(code.name()).inc();
  }

  /** Starts the measurement of a sync whose request has arrived. */
  public SyncMeter startSync() {
    activeSyncs.increment();
    return new SyncMeter();
  }

  /** Returns the counts since the node's start. */
  public TrafficSample readTotals() {
    TrafficSample.Builder totals =
        TrafficSample.newBuilder()
            .setCompletedSyncs(completedSyncs.get())
            .setFailedSyncs(failedSyncs.get())
            .setCommittedTransactions(getVerdictCounter(VerdictStatus.COMMITTED).get())
            .setFailedTransactions(
                getVerdictCounter(VerdictStatus.REFUSED).get()
                    + getVerdictCounter(VerdictStatus.INVALID).get())
            .setRejectedRequests(errors.labelValues(ErrorCode.OVERLOADED.name()).get())
            .setDownloadBytes(downloadBytes.get())
            .setActiveSyncs(activeSyncs.doubleValue());
    verdictLatency
        .collect()
        .getDataPoints()
        .getFirst()
        .getClassicBuckets()
        .forEach(bucket -> totals.addVerdictLatencyCounts((double) bucket.getCount()));
    return totals.build();
  }

  private CounterDataPoint getVerdictCounter(VerdictStatus status) {
    return Objects.requireNonNull(verdictsByStatus.get(status));
  }

  /** Measures one sync. Its methods are called one after the other. */
  public final class SyncMeter {
    private final long startNanos = System.nanoTime();
    private long verdictLatencyNanos = -1;
    private boolean hasEndFrame;

    private SyncMeter() {}

    public void recordFrame(SyncFrame frame) {
      if (frame.hasChunk()) {
        downloadBytes.inc(frame.getChunk().size());
      } else if (frame.hasEnd() || frame.hasMissingValue()) {
        hasEndFrame = true;
      } else if (frame.getVerdicts().getVerdictsCount() > 0) {
        verdictLatencyNanos = System.nanoTime() - startNanos;
        for (Verdict verdict : frame.getVerdicts().getVerdictsList()) {
          getVerdictCounter(verdict.getStatus()).inc();
        }
      }
    }

    /** Ends the measurement. {@code isWritten} is whether the socket took the whole reply. */
    public void recordEnd(boolean isWritten) {
      activeSyncs.decrement();
      if (verdictLatencyNanos >= 0) {
        verdictLatency.observe(Unit.nanosToSeconds(verdictLatencyNanos));
      }
      if (isWritten && hasEndFrame) {
        syncLatency.observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
        completedSyncs.inc();
      } else {
        failedSyncs.inc();
      }
    }
  }

  private Counter createCounter(String name, String help, String... labelNames) {
    return Counter.builder()
        .name(name + "_total")
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }

  private Histogram createHistogram(String name, String help) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .classicOnly()
        .classicUpperBounds(
            LATENCY_BUCKET_SECONDS.stream().mapToDouble(Double::doubleValue).toArray())
        .withoutExemplars()
        .register(registry);
  }
}
