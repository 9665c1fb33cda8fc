package io.nomadtree.bench.workload;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;

/**
 * Schedules and times the syncs of a scenario. Both systems run under this class, so their uploads,
 * base ages, price updates and clocks are the same. One thread calls its methods.
 */
public final class LoadDriver {
  /** Samples the servers' counters. */
  public interface Listener {
    void run() throws Exception;
  }

  /** The syncs from {@code firstIndex} to {@code endIndex}, exclusive. */
  private record Phase(int firstIndex, int endIndex, long elapsedNanos) {
    double getRate() {
      return (endIndex - firstIndex) * 1e9 / elapsedNanos;
    }
  }

  private static final double OPEN_LOOP_UTILIZATION = 0.9;
  private static final Duration THREAD_START_TIME = Duration.ofMillis(200);
  static final int WARMUP_SYNC_COUNT = 3000;
  private static final int MAX_SYNC_COUNT = 16_000_000;

  private final Scenario scenario;
  private final List<? extends Session> sessions;
  private final int deviceCount;
  private final long initialSnapshot;
  private final AtomicReferenceArray<Session.Result> results =
      new AtomicReferenceArray<>(MAX_SYNC_COUNT);
  private final long[] bases = new long[MAX_SYNC_COUNT];
  private final long[] latencyNanos = new long[MAX_SYNC_COUNT];
  private int syncCount;
  private int connectionCount;

  /** The first {@code deviceCount} devices of the workload sync in turn. */
  public LoadDriver(
      Scenario scenario, List<? extends Session> sessions, int deviceCount, long initialSnapshot) {
    this.scenario = scenario;
    this.sessions = sessions;
    this.deviceCount = deviceCount;
    this.initialSnapshot = initialSnapshot;
    connectionCount = sessions.size();
  }

  /** Runs the syncs that give the measured ones their bases, and the sweep. A storm has neither. */
  public void warmUp() throws ExecutionException, InterruptedException {
    if (!scenario.isStorm()) {
      runSyncs(Math.max(WARMUP_SYNC_COUNT, scenario.baseLag()), () -> true, _ -> System.nanoTime());
    }
    if (scenario.connectionCounts().size() > 1) {
      connectionCount = findBestConnectionCount();
    }
  }

  /** Runs syncs that are not measured, as fast as possible. */
  public void runUnmeasured(int seconds) throws ExecutionException, InterruptedException {
    runClosedLoop(seconds);
  }

  /**
   * Runs the measured phase, and calls {@code onEnd} as soon as its last sync has completed. Then
   * it runs the scenario's open-loop phase, if there is one.
   */
  public Measurement measure(Listener onEnd) throws Exception {
    Duration startCpuTime = getClientCpuTime();
    Phase phase =
        scenario.arrivalRate() > 0
            ? runOpenLoop(scenario.arrivalRate(), scenario.durationSeconds())
            : runClosedLoop(scenario.durationSeconds());
    Duration clientCpuTime = getClientCpuTime().minus(startCpuTime);
    onEnd.run();
    return summarize(
        phase,
        clientCpuTime,
        scenario.openLoopSeconds() > 0 ? Optional.of(measureOpenLoop(phase)) : Optional.empty());
  }

  /** Returns the number of completed syncs, including the warm-up. */
  public int getSyncCount() {
    return syncCount;
  }

  public Workload.Upload createUpload(int syncIndex) {
    return Workload.createUpload(
        syncIndex / deviceCount * Workload.DEVICE_COUNT + syncIndex % deviceCount);
  }

  public long getBase(int syncIndex) {
    return bases[syncIndex];
  }

  public Session.Result getResult(int syncIndex) {
    return results.get(syncIndex);
  }

  /** Runs the counts forwards and backwards, which cancels a linear drift of the rate. */
  private int findBestConnectionCount() throws ExecutionException, InterruptedException {
    Map<Integer, Long> ratesByCount = new TreeMap<>();
    for (List<Integer> counts :
        List.of(scenario.connectionCounts(), scenario.connectionCounts().reversed())) {
      for (int count : counts) {
        connectionCount = count;
        long rate = Math.round(runClosedLoop(scenario.sweepSeconds()).getRate());
        ratesByCount.merge(count, rate, (first, second) -> (first + second) / 2);
      }
    }
    System.err.println("syncs/s by connection count: " + ratesByCount);
    return Collections.max(ratesByCount.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private Measurement.OpenLoop measureOpenLoop(Phase measuredPhase)
      throws ExecutionException, InterruptedException {
    int rate =
        scenario.openLoopRate() > 0
            ? scenario.openLoopRate()
            : (int) Math.ceil(OPEN_LOOP_UTILIZATION * measuredPhase.getRate());
    Phase phase = runOpenLoop(rate, scenario.openLoopSeconds());
    long[] sorted = sortLatencies(phase);
    return new Measurement.OpenLoop(
        rate, phase.getRate(), getPercentileMillis(sorted, 0.5), getPercentileMillis(sorted, 0.99));
  }

  private Phase runClosedLoop(int seconds) throws ExecutionException, InterruptedException {
    int firstIndex = syncCount;
    long startNanos = System.nanoTime();
    long endNanos = startNanos + Duration.ofSeconds(seconds).toNanos();
    runSyncs(
        scenario.isStorm() ? deviceCount : MAX_SYNC_COUNT,
        () -> System.nanoTime() < endNanos,
        _ -> System.nanoTime());
    return new Phase(firstIndex, syncCount, System.nanoTime() - startNanos);
  }

  private Phase runOpenLoop(int rate, int seconds) throws ExecutionException, InterruptedException {
    int firstIndex = syncCount;
    // Sorted uniform arrival times are a Poisson process conditioned on the arrival count.
    long[] offsetNanos =
        new SplittableRandom(1)
            .longs((long) rate * seconds, 0, Duration.ofSeconds(seconds).toNanos())
            .sorted()
            .toArray();
    long startNanos = System.nanoTime() + THREAD_START_TIME.toNanos();
    runSyncs(
        firstIndex + offsetNanos.length,
        () -> true,
        index -> startNanos + offsetNanos[index - firstIndex]);
    return new Phase(firstIndex, syncCount, System.nanoTime() - startNanos);
  }

  /** Latency counts from the time that {@code arrivalNanos} returns for a sync index. */
  private void runSyncs(int endIndex, BooleanSupplier condition, IntToLongFunction arrivalNanos)
      throws ExecutionException, InterruptedException {
    syncCount =
        Workers.runWhile(
            sessions.subList(0, connectionCount),
            syncCount,
            endIndex,
            condition,
            (session, syncIndex) -> {
              Workload.Upload upload = createUpload(syncIndex);
              long startNanos = arrivalNanos.applyAsLong(syncIndex);
              while (System.nanoTime() < startNanos) {
                LockSupport.parkNanos(startNanos - System.nanoTime());
              }
              bases[syncIndex] = selectBase(syncIndex);
              results.set(syncIndex, session.sync(syncIndex, upload, bases[syncIndex]));
              latencyNanos[syncIndex] = System.nanoTime() - startNanos;
              if (syncIndex % Workload.SYNCS_PER_PRICE_UPDATE == 0) {
                session.updatePrice(upload.priceIds()[0]);
              }
            });
  }

  private long selectBase(int syncIndex) {
    for (int i = syncIndex - scenario.baseLag(); i >= 0 && !scenario.isStorm(); i--) {
      Session.Result result = results.get(i);
      if (result != null) {
        return result.watermark();
      }
    }
    return initialSnapshot;
  }

  private Measurement summarize(
      Phase phase, Duration clientCpuTime, Optional<Measurement.OpenLoop> openLoop) {
    long versionCount = 0;
    long refusedCount = 0;
    long keyTransactionCount = 0;
    long keyRefusedCount = 0;
    for (int syncIndex = phase.firstIndex; syncIndex < phase.endIndex; syncIndex++) {
      Session.Result result = getResult(syncIndex);
      versionCount += result.versionCount();
      refusedCount += Integer.bitCount(result.refusedMask());
      int[] accountIds = createUpload(syncIndex).accountIds();
      for (int i = 0; i < accountIds.length; i++) {
        if (accountIds[i] == Workload.KEY_ACCOUNT_ID) {
          keyTransactionCount++;
          keyRefusedCount += result.isRefused(i) ? 1 : 0;
        }
      }
    }
    long[] sorted = sortLatencies(phase);
    return new Measurement(
        connectionCount,
        sorted.length,
        phase.elapsedNanos / 1e9,
        getPercentileMillis(sorted, 0.5),
        getPercentileMillis(sorted, 0.99),
        sorted[sorted.length - 1] / 1e6,
        clientCpuTime.toMillis() / 1e3,
        versionCount,
        refusedCount,
        keyTransactionCount,
        keyRefusedCount,
        openLoop);
  }

  private long[] sortLatencies(Phase phase) {
    return Arrays.stream(latencyNanos, phase.firstIndex, phase.endIndex).sorted().toArray();
  }

  private static double getPercentileMillis(long[] sortedNanos, double fraction) {
    return sortedNanos[(int) (sortedNanos.length * fraction)] / 1e6;
  }

  private static Duration getClientCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
