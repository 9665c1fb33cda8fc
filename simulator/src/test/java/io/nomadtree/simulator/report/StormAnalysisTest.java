package io.nomadtree.simulator.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.Promise;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.workload.Fault;
import io.nomadtree.simulator.workload.Workload;
import io.nomadtree.simulator.workload.Workloads;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StormAnalysisTest {
  private static final Workload WORKLOAD =
      Workloads.parse("{'fleet': {'deviceCount': 1000}, 'storm': {'seconds': 20}}");
  private static final FleetPlan PLAN = new FleetPlan(WORKLOAD);
  private static final CheckResult CLEAN_CHECK =
      new CheckResult(Map.of(), List.of(), 0, 0, Map.of());
  private static final Report.Audit CLEAN_AUDIT = new Report.Audit(0, 3, 3, true);

  @Test
  void reportsPercentilesAndShares() {
    Report report = createReport(index -> 100L * (index + 1), List.of(), CLEAN_CHECK, CLEAN_AUDIT);

    assertThat(report.hasPassed()).isTrue();
    assertThat(report.syncLatencyMillis()).isEqualTo(new Percentiles(50, 99, 100));
    assertThat(report.committedCount()).isEqualTo(5000);
    assertThat(report.cohorts().get("all").orders().getCommittedShare()).isEqualTo(0.75);
    assertThat(report.traffic().threeShardUploadShare()).isEqualTo(0.5);
    assertThat(report.traffic().contestedEditShare()).isEqualTo(0.5);
    assertThat(report.backlog().isGrowing()).isFalse();
  }

  @Test
  void detectsBacklogOfServerThatFallsBehind() {
    Report report =
        createReport(
            index -> PLAN.getProfile(index).arrivalMicros() / 5,
            List.of(),
            CLEAN_CHECK,
            CLEAN_AUDIT);

    assertThat(report.backlog().isGrowing()).isTrue();
    assertThat(report.backlog().drainMillis()).isBetween(3900L, 4000L);
  }

  @Test
  void faultCohortHasTheSyncsThatOverlapTheFault() {
    Fault fault = new Fault(10, Fault.Action.KILL, Fault.Target.NODE, 1, 1);
    InjectedFault injected = new InjectedFault(fault, 1, new Interval(10_000_000, 11_000_000));

    Report report = createReport(_ -> 2_000_000, List.of(injected), CLEAN_CHECK, CLEAN_AUDIT);

    long expectedCount =
        PLAN.getProfiles(0).stream()
            .filter(rep -> rep.arrivalMicros() >= 8_000_000 && rep.arrivalMicros() <= 11_000_000)
            .count();
    assertThat(report.cohorts().get("fault").deviceCount()).isEqualTo(expectedCount);
  }

  @Test
  void commitGapIsThatOfTheShardThatStalledDuringTheFault() {
    Fault fault = new Fault(10, Fault.Action.KILL, Fault.Target.NODE, 1, 1);
    List<InjectedFault> faults =
        List.of(
            new InjectedFault(fault, 1, new Interval(10_000_000, 11_000_000)),
            new InjectedFault(fault, 1, new Interval(16_000_000, 17_000_000)));
    IntToLongFunction getWaitMicros =
        index -> {
          long arrivalMicros = PLAN.getProfile(index).arrivalMicros();
          boolean isStalled = index % 2 == 0 && arrivalMicros >= 10_000_000;
          return isStalled ? Math.max(0, 12_000_000 - arrivalMicros) : 0;
        };

    Report report = createReport(getWaitMicros, faults, CLEAN_CHECK, CLEAN_AUDIT);

    assertThat(report.commitGapMillis().getFirst()).isBetween(2000.0, 2400.0);
    assertThat(report.commitGapMillis().getLast()).isBetween(1.0, 400.0);
  }

  @Test
  void commitGapIncludesAStallThatLastsUntilTheEnd() {
    Fault fault = new Fault(10, Fault.Action.KILL, Fault.Target.NODE, 1, 1);
    List<InjectedFault> faults =
        List.of(new InjectedFault(fault, 1, new Interval(10_000_000, 11_000_000)));
    List<DeviceOutcome> outcomes =
        IntStream.range(0, 1000)
            .mapToObj(
                index -> {
                  DeviceOutcome complete = createOutcome(index, 0);
                  String error =
                      PLAN.getProfile(index).arrivalMicros() < 10_000_000 ? "" : "timeout";
                  return new DeviceOutcome(index, error, complete.timing(), complete.upload());
                })
            .toList();
    StormAnalysis analysis =
        new StormAnalysis(
            WORKLOAD,
            new StormResult(
                outcomes, faults, new Report.Readers(0, 0, 0, 0), Report.Feed.NONE, 0, 0));

    assertThat(analysis.measureCommitGapMillis(_ -> 1).getFirst()).isGreaterThan(7000);
  }

  @Test
  void failsOnViolationNegativeStockAndMissingOrder() {
    CheckResult check =
        new CheckResult(Map.of(Promise.JUSTIFIED_REFUSAL, 2L), List.of(), 0, 0, Map.of());

    Report report = createReport(_ -> 1, List.of(), check, new Report.Audit(-4, 3, 2, true));

    assertThat(report.check().unjustifiedRefusalCount()).isEqualTo(2);
    assertThat(report.failures())
        .containsExactly(
            "2 violations and 0 transactions without a verdict",
            "stock fell to -4",
            "1 failed orders are not in the inbox with their payload");
  }

  private static Report createReport(
      IntToLongFunction getWaitMicros,
      List<InjectedFault> faults,
      CheckResult check,
      Report.Audit audit) {
    List<DeviceOutcome> outcomes =
        IntStream.range(0, 1000)
            .mapToObj(index -> createOutcome(index, getWaitMicros.applyAsLong(index)))
            .toList();
    StormAnalysis analysis =
        new StormAnalysis(
            WORKLOAD,
            new StormResult(
                outcomes, faults, new Report.Readers(0, 0, 0, 0), Report.Feed.NONE, 0, 0));
    Report.Traffic traffic = analysis.measureTraffic(key -> (int) (key % 3), _ -> 0);
    return analysis.createReport(
        List.of(),
        check,
        audit,
        traffic,
        analysis.measureCommitGapMillis(key -> (int) (key % 3)),
        Map.of(),
        Map.of());
  }

  /** Even devices write three shards. Each edits one field alone, and one with a neighbor. */
  private static DeviceOutcome createOutcome(int index, long waitMicros) {
    return new DeviceOutcome(
        index,
        "",
        new SyncTiming(0, waitMicros, waitMicros, waitMicros, 0, 1, 0, 0, 0, 0),
        new UploadSummary(
            200,
            new Tally(3, 1, 0, 0, 0),
            new Tally(2, 0, 0, 0, 0),
            0,
            0,
            0,
            List.of(),
            index % 2 == 0 ? Set.of(0L, 1L, 2L) : Set.of(0L, 1L, 3L),
            List.of((long) index, -1L - index / 2)));
  }
}
