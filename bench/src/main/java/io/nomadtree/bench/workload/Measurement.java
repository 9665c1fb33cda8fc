package io.nomadtree.bench.workload;

import java.util.Locale;
import java.util.Optional;

/**
 * What the client observed in the measured phase of a scenario.
 *
 * @param keyTransactionCount the transactions on the key account
 * @param openLoop the open-loop phase that followed, if any
 */
public record Measurement(
    int connectionCount,
    int syncCount,
    double elapsedSeconds,
    double p50Millis,
    double p99Millis,
    double maxMillis,
    double clientCpuSeconds,
    long versionCount,
    long refusedCount,
    long keyTransactionCount,
    long keyRefusedCount,
    Optional<OpenLoop> openLoop) {

  /** An open-loop phase. Its latencies count from the scheduled arrivals. */
  public record OpenLoop(
      int arrivalRate, double syncsPerSecond, double p50Millis, double p99Millis) {
    String format() {
      return String.format(
          Locale.ROOT,
          " open_loop_rate=%d open_loop_syncs_per_s=%.0f open_loop_p50_ms=%.1f open_loop_p99_ms=%.1f",
          arrivalRate,
          syncsPerSecond,
          p50Millis,
          p99Millis);
    }
  }

  /** Returns the {@code name=value} pairs that both systems report. */
  public String format(double serverCpuSeconds) {
    double transactionCount = (double) syncCount * Workload.TRANSACTIONS_PER_UPLOAD;
    return String.format(
        Locale.ROOT,
        "syncs=%d elapsed_s=%.1f syncs_per_s=%.0f ops_per_s=%.0f p50_ms=%.1f p99_ms=%.1f max_ms=%.0f"
            + " server_cpu_ms_per_sync=%.2f server_cores=%.1f client_cores=%.1f pulled_rows_per_sync=%.0f"
            + " refused_percent=%.3f key_percent=%.2f key_refused_percent=%.2f connections=%d%s",
        syncCount,
        elapsedSeconds,
        syncCount / elapsedSeconds,
        transactionCount * Workload.OPERATIONS_PER_TRANSACTION / elapsedSeconds,
        p50Millis,
        p99Millis,
        maxMillis,
        1000 * serverCpuSeconds / syncCount,
        serverCpuSeconds / elapsedSeconds,
        clientCpuSeconds / elapsedSeconds,
        (double) versionCount / syncCount,
        100 * refusedCount / transactionCount,
        100 * keyTransactionCount / transactionCount,
        100.0 * keyRefusedCount / Math.max(1, keyTransactionCount),
        connectionCount,
        openLoop.map(OpenLoop::format).orElse(""));
  }
}
