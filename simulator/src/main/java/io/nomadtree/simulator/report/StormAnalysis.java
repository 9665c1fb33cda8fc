package io.nomadtree.simulator.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.Promise;
import io.nomadtree.simulator.checker.Violation;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Computes the figures of the report from the devices' outcomes. Immutable. */
public final class StormAnalysis {
  private static final int LONG_OFFLINE_HOURS = 72;

  private final Workload workload;
  private final StormResult storm;
  private final List<Sync> syncs;
  private final List<Sync> uploads;

  public StormAnalysis(Workload workload, StormResult storm) {
    this.workload = workload;
    this.storm = storm;
    FleetPlan plan = new FleetPlan(workload);
    syncs =
        storm.outcomes().stream()
            .map(outcome -> new Sync(plan.getProfile(outcome.deviceIndex()), outcome))
            .toList();
    uploads = syncs.stream().filter(sync -> !sync.isFirst()).toList();
  }

  /** Combines the storm's figures with those of the other phases. */
  public Report createReport(
      List<StormAnalysis> earlierStorms,
      CheckResult check,
      Report.Audit audit,
      Report.Traffic traffic,
      List<Double> commitGapMillis,
      Map<String, Map<String, Long>> backOfficeCounts,
      Map<String, Double> phaseSeconds) {
    Report.Cohort fleet = measureCohort(_ -> true);
    Tally transactions = fleet.orders().add(fleet.otherTransactions());
    return new Report(
        listFailures(earlierStorms, check, audit),
        check.violationCount(),
        transactions.committedCount(),
        transactions.refusedCount(),
        measureSyncsPerSecond(),
        syncs.stream().mapToInt(sync -> sync.timing().requestCount()).average().orElse(0),
        syncs.stream().mapToInt(sync -> sync.timing().failedConnectCount()).average().orElse(0),
        storm.serverCpuSeconds(),
        storm.deviceCpuSeconds(),
        fleet.waitMillis(),
        measureCohorts(fleet),
        measureOrders(),
        audit,
        traffic,
        backOfficeCounts,
        storm.faults(),
        commitGapMillis,
        storm.readers(),
        storm.feed(),
        new Report.Check(
            check.violationCounts().getOrDefault(Promise.JUSTIFIED_REFUSAL, 0L),
            check.undecidedCount(),
            check.violations().stream().map(Violation::toString).toList(),
            check.counts()),
        phaseSeconds,
        workload,
        Backlog.measure(syncs.stream().map(Sync::getWait).toList(), workload.storm().seconds()));
  }

  private List<String> listFailures(
      List<StormAnalysis> earlierStorms, CheckResult check, Report.Audit audit) {
    List<String> failures = new ArrayList<>();
    if (!check.isPassed()) {
      failures.add(
          "%d violations and %d transactions without a verdict"
              .formatted(check.violationCount(), check.undecidedCount()));
    }
    for (int i = 0; i < earlierStorms.size(); i++) {
      for (String failure : earlierStorms.get(i).listStormFailures()) {
        failures.add("in earlier storm " + (i + 1) + ", " + failure);
      }
    }
    failures.addAll(listStormFailures());
    if (!audit.hasExpectedRegions()) {
      failures.add("the tree has other warehouses or territories than were loaded");
    }
    if (audit.lowestStock() < 0) {
      failures.add("stock fell to " + audit.lowestStock());
    }
    long missingCount = audit.failedOrderCount() - audit.failedOrdersInInboxCount();
    if (missingCount > 0) {
      failures.add(missingCount + " failed orders are not in the inbox with their payload");
    }
    return failures;
  }

  private List<String> listStormFailures() {
    Report.Cohort fleet = measureCohort(_ -> true);
    Tally transactions = fleet.orders().add(fleet.otherTransactions());
    List<String> failures = new ArrayList<>();
    List<Sync> incomplete = syncs.stream().filter(sync -> !sync.isComplete()).toList();
    if (!incomplete.isEmpty()) {
      Sync example = incomplete.getFirst();
      failures.add(
          "%d syncs did not complete, such as that of %s (%s)"
              .formatted(
                  incomplete.size(), example.profile().getName(), example.outcome().error()));
    }
    if (storm.readers().cutCount() > 0) {
      failures.add(storm.readers().cutCount() + " slow readers were cut off");
    }
    // A restored device has sent a part of its transactions before the storm.
    long minEventCount =
        workload.storm().hasFeedConsumer() && workload.fleet().restoredShare() == 0
            ? transactions.committedCount() + transactions.refusedCount()
            : 0;
    if (storm.feed().misorderedCount() > 0 || storm.feed().eventCount() < minEventCount) {
      failures.add(
          "the feed had %d events, %d of them out of order; expected at least %d in order"
              .formatted(storm.feed().eventCount(), storm.feed().misorderedCount(), minEventCount));
    }
    return failures;
  }

  /**
   * Returns the cohorts by name. They overlap, and {@code other} is in none of the special ones.
   */
  private Map<String, Report.Cohort> measureCohorts(Report.Cohort fleet) {
    Map<String, Predicate<Sync>> filters = new LinkedHashMap<>();
    filters.put("keyAccount", sync -> !sync.profile().keyAccounts().isEmpty());
    filters.put(
        "offline72Hours",
        sync ->
            !sync.isFirst()
                && !workload.storm().followsEarlierSync()
                && sync.profile().offlineHours() >= LONG_OFFLINE_HOURS);
    filters.put("firstSync", Sync::isFirst);
    filters.put(
        "fault",
        sync -> storm.faults().stream().anyMatch(f -> f.interval().overlaps(sync.getWait())));
    filters.put("droppedLink", sync -> sync.timing().dropCount() > 0);
    filters.put("sqlite", sync -> sync.profile().kind() == DeviceProfile.Kind.SQLITE);
    filters.put("restored", sync -> sync.profile().isRestored());
    filters.put("concurrentResend", sync -> sync.profile().hasConcurrentResend());
    filters.put("other", filters.values().stream().reduce(_ -> false, Predicate::or).negate());
    Map<String, Report.Cohort> cohorts = new LinkedHashMap<>();
    cohorts.put("all", fleet);
    filters.forEach((name, filter) -> cohorts.put(name, measureCohort(filter)));
    return cohorts;
  }

  /** Returns the completed syncs divided by the time until the last one ended. */
  private double measureSyncsPerSecond() {
    long endMicros = syncs.stream().mapToLong(sync -> sync.getWait().endMicros()).max().orElse(1);
    return syncs.stream().filter(Sync::isComplete).count() * 1e6 / endMicros;
  }

  private Report.Orders measureOrders() {
    return new Report.Orders(
        uploads.stream().mapToLong(sync -> sync.upload().fallbackOrderCount()).sum(),
        uploads.stream().mapToLong(sync -> sync.upload().forwardedOrderCount()).sum(),
        uploads.stream().mapToLong(sync -> sync.upload().amendmentCount()).sum(),
        getFailedOrders().stream()
            .collect(groupingBy(UploadSummary.FailedOrder::cause, TreeMap::new, counting())));
  }

  public List<UploadSummary.FailedOrder> getFailedOrders() {
    return uploads.stream().flatMap(sync -> sync.upload().failedOrders().stream()).toList();
  }

  /**
   * Measures the shape of the load.
   *
   * @param getShardId maps a placement key to its shard
   * @param getRepricedShare maps a history step to the share of prices that changed from then until
   *     the storm
   */
  public Report.Traffic measureTraffic(
      LongToIntFunction getShardId, IntToDoubleFunction getRepricedShare) {
    double accountsPerDevice =
        (double) workload.fleet().territoriesPerDevice() * workload.tree().accountsPerTerritory();
    return new Report.Traffic(
        computeMean(sync -> sync.upload().operationCount()),
        uploads.stream().mapToInt(sync -> sync.upload().operationCount()).max().orElse(0),
        accountsPerDevice,
        accountsPerDevice * uploads.size() / workload.tree().getAccountCount(),
        computeMean(sync -> sync.countWrittenShards(getShardId) >= 3 ? 1 : 0),
        measureContestedEditShare(),
        getRepricedShare.applyAsDouble(
            uploads.stream().mapToInt(sync -> sync.profile().lastSyncStep()).max().orElse(0)),
        computeMean(sync -> sync.timing().uploadByteCount()),
        computeMean(sync -> sync.timing().downloadByteCount()));
  }

  /**
   * Returns, for each fault, the longest time during it in which some shard completed no upload.
   * That includes the devices' failover, and the time until the next upload arrives.
   *
   * @param getShardId maps a placement key to its shard
   */
  public List<Double> measureCommitGapMillis(LongToIntFunction getShardId) {
    Map<Integer, NavigableSet<Long>> verdictMicrosByShard = new HashMap<>();
    for (Sync sync : uploads) {
      if (sync.isComplete()) {
        long verdictMicros = sync.profile().arrivalMicros() + sync.timing().verdictDelayMicros();
        for (long key : sync.upload().writtenPlacementKeys()) {
          verdictMicrosByShard
              .computeIfAbsent(getShardId.applyAsInt(key), _ -> new TreeSet<>())
              .add(verdictMicros);
        }
      }
    }
    long lastArrivalMicros =
        uploads.stream().mapToLong(sync -> sync.profile().arrivalMicros()).max().orElse(0);
    // A shard that never recovers has a gap until the end of the storm.
    verdictMicrosByShard
        .values()
        .forEach(times -> times.add(Math.max(times.last(), lastArrivalMicros)));
    return storm.faults().stream()
        .map(
            fault ->
                verdictMicrosByShard.values().stream()
                        .mapToLong(times -> findLongestGap(times, fault.interval()))
                        .max()
                        .orElse(0)
                    / 1000.0)
        .toList();
  }

  /**
   * Returns the largest difference between consecutive {@code times} that overlaps {@code period}.
   */
  private static long findLongestGap(NavigableSet<Long> times, Interval period) {
    long longestGap = 0;
    long previous =
        Objects.requireNonNullElse(times.lower(period.startMicros()), period.startMicros());
    for (long time : times.tailSet(period.startMicros())) {
      if (previous > period.endMicros()) {
        break;
      }
      longestGap = Math.max(longestGap, time - previous);
      previous = time;
    }
    return longestGap;
  }

  private double measureContestedEditShare() {
    Map<Long, Integer> editorCounts = new HashMap<>();
    for (Sync sync : uploads) {
      sync.upload().editedFields().stream()
          .distinct()
          .forEach(field -> editorCounts.merge(field, 1, Integer::sum));
    }
    return uploads.stream()
        .flatMap(sync -> sync.upload().editedFields().stream())
        .mapToInt(field -> editorCounts.getOrDefault(field, 0) > 1 ? 1 : 0)
        .average()
        .orElse(0);
  }

  private double computeMean(ToDoubleFunction<Sync> getValue) {
    return uploads.stream().mapToDouble(getValue).average().orElse(0);
  }

  private Report.Cohort measureCohort(Predicate<Sync> filter) {
    List<Sync> members = syncs.stream().filter(filter).toList();
    return new Report.Cohort(
        members.size(),
        (int) members.stream().filter(sync -> !sync.isComplete()).count(),
        Percentiles.ofMicros(members.stream().mapToLong(sync -> sync.timing().waitMicros())),
        Percentiles.ofMicros(
            members.stream()
                .filter(sync -> sync.upload().operationCount() > 0)
                .mapToLong(sync -> sync.timing().verdictWaitMicros())),
        Percentiles.ofMicros(members.stream().mapToLong(sync -> sync.timing().applyMicros())),
        Percentiles.ofMicros(members.stream().mapToLong(sync -> sync.timing().startDelayMicros())),
        members.stream().map(sync -> sync.upload().orders()).reduce(Tally.EMPTY, Tally::add),
        members.stream()
            .map(sync -> sync.upload().otherTransactions())
            .reduce(Tally.EMPTY, Tally::add));
  }

  private record Sync(DeviceProfile profile, DeviceOutcome outcome) {
    SyncTiming timing() {
      return outcome.timing();
    }

    UploadSummary upload() {
      return outcome.upload();
    }

    boolean isFirst() {
      return profile.kind() == DeviceProfile.Kind.FIRST_SYNC;
    }

    boolean isComplete() {
      return outcome.error().isEmpty();
    }

    Interval getWait() {
      return new Interval(profile.arrivalMicros(), profile.arrivalMicros() + timing().waitMicros());
    }

    long countWrittenShards(LongToIntFunction getShardId) {
      return upload().writtenPlacementKeys().stream()
          .mapToInt(getShardId::applyAsInt)
          .distinct()
          .count();
    }
  }
}
