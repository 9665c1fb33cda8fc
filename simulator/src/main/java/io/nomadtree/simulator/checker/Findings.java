package io.nomadtree.simulator.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the violations and counts of one check. Not thread-safe. */
final class Findings {
  /** The kinds of things that are checked. */
  enum Counter {
    COMMITS("commits"),
    COMMITTED_OPERATIONS("committedOperations"),
    COMMITTED_RETRIES("committedRetries"),
    FALLBACKS("fallbacks"),
    REDIRECTS("redirects"),
    REFUSALS("refusals"),
    DEPENDENT_VERDICTS("dependentVerdicts"),
    INVALID_VERDICTS("invalidVerdicts"),
    ALTERNATIVE_VERDICTS("alternativeVerdicts"),
    DISPLAYED_OPERATIONS("operationsCheckedAgainstView"),
    CAUTIOUS_FAILURES("deletesAndMergesFailedOnDisplayedData"),
    IMPRECISE_CONFLICTS("conflictsWithDisplayedResult"),
    REPEATED_VERDICTS("repeatedVerdicts"),
    RESTORES("restores"),
    RECOVERED_COMMITS("recoveredCommits"),
    SUCCESSOR_CONFLICTS("successorConflicts"),
    SERVER_RETRIES("serverRetries"),
    REDACTED_TRANSACTIONS("redactedTransactions"),
    RESOLUTIONS("resolutions"),
    SYNCS("syncs"),
    REPLICAS("replicas"),
    SNAPSHOT_READS("snapshotReads"),
    DOWNLOADED_NODES("downloadedNodes"),
    FINAL_SNAPSHOTS("finalSnapshotsOfWholeTree");

    private final String key;

    Counter(String key) {
      this.key = key;
    }
  }

  static final int MAX_LISTED_VIOLATION_COUNT = 100;

  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final List<Violation> violations = new ArrayList<>();
  private long undecidedCount;
  private long unconfirmedCount;

  /** The highest timestamp at which no undecided transaction can have committed. */
  private long certainTimestamp = Long.MAX_VALUE;

  Findings() {
    for (Counter counter : Counter.values()) {
      counts.put(counter, 0L);
    }
    for (Promise promise : Promise.values()) {
      violationCounts.put(promise, 0L);
    }
  }

  void addCount(Counter counter, long count) {
    counts.merge(counter, count, Long::sum);
  }

  /** Begins the replay of the next epoch. A restore loses what the last one left undecided. */
  void beginEpoch() {
    undecidedCount = 0;
    certainTimestamp = Long.MAX_VALUE;
  }

  /** Notes a transaction without a verdict, which may have committed above {@code timestamp}. */
  void addUndecided(long timestamp) {
    undecidedCount++;
    certainTimestamp = Math.min(certainTimestamp, timestamp);
  }

  /** Reports a violation that does not depend on the model's state. */
  void report(Promise promise, String message) {
    violationCounts.merge(promise, 1L, Long::sum);
    if (violations.size() < MAX_LISTED_VIOLATION_COUNT) {
      violations.add(new Violation(promise, message));
    }
  }

  /** Reports a difference from the model's state at {@code timestamp}. */
  void reportAt(long timestamp, Promise promise, String message) {
    if (timestamp > certainTimestamp) {
      unconfirmedCount++;
    } else {
      report(promise, message);
    }
  }

  CheckResult createResult() {
    Map<String, Long> countsByKey = new LinkedHashMap<>();
    counts.forEach((counter, count) -> countsByKey.put(counter.key, count));
    return new CheckResult(
        Collections.unmodifiableMap(violationCounts),
        List.copyOf(violations),
        undecidedCount,
        unconfirmedCount,
        Collections.unmodifiableMap(countsByKey));
  }
}
