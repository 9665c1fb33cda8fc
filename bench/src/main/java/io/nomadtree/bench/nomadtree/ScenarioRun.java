package io.nomadtree.bench.nomadtree;

import io.nomadtree.bench.workload.LoadDriver;
import io.nomadtree.bench.workload.Measurement;
import io.nomadtree.bench.workload.Scenario;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** One scenario on one tree of a running cluster. One thread calls its methods, in their order. */
final class ScenarioRun {
  private record Counters(double cpuSeconds, long replyByteCount, long retryCount) {}

  private final LocalCluster cluster;
  private final Fleet fleet;
  private final Scenario scenario;
  private final List<ApiConnection> connections;
  private final SyncLog log = new SyncLog();
  private final LoadDriver driver;

  ScenarioRun(LocalCluster cluster, Fleet fleet, Scenario scenario) throws IOException {
    this.cluster = cluster;
    this.fleet = fleet;
    this.scenario = scenario;
    connections = ApiConnection.createAll(cluster, scenario.connectionCount());
    List<NomadtreeSession> sessions =
        connections.stream()
            .map(connection -> new NomadtreeSession(connection, fleet, log, scenario.skipsPull()))
            .toList();
    driver =
        new LoadDriver(
            scenario,
            sessions,
            fleet.getLayout().getDeviceCount(),
            fleet.getInitialSnapshot().timestamp());
  }

  void warmUp() throws ExecutionException, InterruptedException {
    driver.warmUp();
  }

  /** Runs syncs until a node has stored {@code byteCount}, without its log. */
  void fillStores(long byteCount) throws IOException, ExecutionException, InterruptedException {
    while (IntervalReporter.measureStoredBytes(cluster) < byteCount) {
      driver.runUnmeasured(/* seconds= */ 5);
    }
  }

  /** Runs the measured phase, and returns its figures as {@code name=value} pairs. */
  String measure(LoadDriver.Listener onEnd) throws Exception {
    Counters start = readCounters();
    CompletableFuture<Counters> end = new CompletableFuture<>();
    Measurement measurement =
        driver.measure(
            () -> {
              end.complete(readCounters());
              onEnd.run();
            });
    return String.format(
        Locale.ROOT,
        "%s reply_kib_per_sync=%.1f retries=%d",
        measurement.format(end.join().cpuSeconds - start.cpuSeconds),
        (end.join().replyByteCount - start.replyByteCount) / 1024.0 / measurement.syncCount(),
        end.join().retryCount - start.retryCount);
  }

  /** Reports each interval from now on, unless {@code intervalSeconds} is 0. */
  IntervalReporter startReporter(int intervalSeconds) throws IOException {
    return new IntervalReporter(cluster, log.getLatencyNanos(), intervalSeconds);
  }

  void checkAnswers() throws IOException, ExecutionException, InterruptedException {
    checkAnswers(driver.getSyncCount());
  }

  /** Samples resends and downloads only from the last {@code retainedSyncCount} syncs. */
  void checkAnswers(int retainedSyncCount)
      throws IOException, ExecutionException, InterruptedException {
    int firstRetainedIndex = Math.max(0, driver.getSyncCount() - retainedSyncCount);
    RunChecker checker = new RunChecker(connections, fleet, driver, log, firstRetainedIndex);
    checker.checkResends();
    checker.checkRefusals();
    checker.checkAccounts();
    if (!scenario.skipsPull()) {
      checker.checkDownloads();
    }
  }

  private Counters readCounters() throws IOException {
    return new Counters(
        cluster.getServerCpuSeconds(),
        log.getReplyByteCount(),
        connections.stream().mapToLong(ApiConnection::getRetryCount).sum());
  }
}
