package io.nomadtree.simulator.report;

import io.nomadtree.simulator.workload.Workload;
import java.util.List;
import java.util.Map;

/**
 * The result of a simulation, written as JSON. docs/internals/simulator.md describes each key.
 * Counts of transactions cover the reps' offline work.
 *
 * @param failures why the run did not pass; empty if it did
 */
public record Report(
    List<String> failures,
    long violationCount,
    long committedCount,
    long refusedCount,
    double syncsPerSecond,
    double requestsPerSync,
    double failedConnectsPerSync,
    double serverCpuSeconds,
    double deviceCpuSeconds,
    Percentiles syncLatencyMillis,
    Map<String, Cohort> cohorts,
    Orders orders,
    Audit audit,
    Traffic traffic,
    Map<String, Map<String, Long>> backOfficeCounts,
    List<InjectedFault> faults,
    List<Double> commitGapMillis,
    Readers readers,
    Feed feed,
    Check check,
    Map<String, Double> phaseSeconds,
    Workload workload,
    Backlog backlog) {

  public boolean hasPassed() {
    return failures.isEmpty();
  }

  /** The syncs and transactions of a group of devices. */
  public record Cohort(
      int deviceCount,
      int incompleteSyncCount,
      Percentiles waitMillis,
      Percentiles verdictWaitMillis,
      Percentiles applyMillis,
      Percentiles startDelayMillis,
      Tally orders,
      Tally otherTransactions) {}

  /**
   * The slow and stalled readers. Those that neither completed nor were cut outlasted the storm.
   *
   * @param cutCount those whose download failed while they were reading
   */
  public record Readers(long startedCount, long completedCount, long cutCount, long byteCount) {}

  /**
   * What the feed consumer received during the storm; all 0 without one.
   *
   * @param misorderedCount the events whose timestamp was not above that of the previous one
   */
  public record Feed(long eventCount, long misorderedCount) {
    public static final Feed NONE = new Feed(0, 0);
  }

  /** How orders survived conflicts, and why others failed. */
  public record Orders(
      long fallbackCount,
      long forwardedCount,
      long amendmentCount,
      Map<String, Long> failureCauses) {}

  /**
   * What the administrator found on the server after the storm.
   *
   * @param lowestStock no operation of a run raises stock, so this is the lowest level at any time
   * @param hasExpectedRegions whether the warehouses and territories are exactly the loaded ones
   */
  public record Audit(
      long lowestStock,
      long failedOrderCount,
      long failedOrdersInInboxCount,
      boolean hasExpectedRegions) {}

  /** The measured shape of the load. Means are per device that worked offline. */
  public record Traffic(
      double meanOperationCount,
      int maxOperationCount,
      double meanCarriedAccountCount,
      double meanRepsPerAccount,
      double threeShardUploadShare,
      double contestedEditShare,
      double minRepricedShare,
      double meanUploadBytes,
      double meanDownloadBytes) {}

  /**
   * The result of the history checker.
   *
   * @param unjustifiedRefusalCount the violations of the promise that only a true conflict refuses
   * @param violations the first ones
   * @param counts what was checked
   */
  public record Check(
      long unjustifiedRefusalCount,
      long undecidedCount,
      List<String> violations,
      Map<String, Long> counts) {}
}
