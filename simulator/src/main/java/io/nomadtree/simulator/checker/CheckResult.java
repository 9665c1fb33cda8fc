package io.nomadtree.simulator.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The outcome of a check.
 *
 * @param violationCounts the number of violations of each promise
 * @param violations the first 100 violations
 * @param undecidedCount the transactions that were sent and never got a verdict
 * @param unconfirmedCount the differences from the model that an undecided transaction could
 *     explain; they are not counted as violations
 * @param counts how many things of each kind were checked, so that a vacuous check shows
 */
public record CheckResult(
    Map<Promise, Long> violationCounts,
    List<Violation> violations,
    long undecidedCount,
    long unconfirmedCount,
    Map<String, Long> counts) {

  /** Returns the result of a history whose parts have {@code results}. */
  static CheckResult combine(List<CheckResult> results) {
    Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
    Map<String, Long> counts = new LinkedHashMap<>();
    for (CheckResult result : results) {
      result.violationCounts.forEach((key, count) -> violationCounts.merge(key, count, Long::sum));
      result.counts.forEach((key, count) -> counts.merge(key, count, Long::sum));
    }
    return new CheckResult(
        Collections.unmodifiableMap(violationCounts),
        results.stream()
            .flatMap(result -> result.violations.stream())
            .limit(Findings.MAX_LISTED_VIOLATION_COUNT)
            .toList(),
        results.stream().mapToLong(CheckResult::undecidedCount).sum(),
        results.stream().mapToLong(CheckResult::unconfirmedCount).sum(),
        Collections.unmodifiableMap(counts));
  }

  public long violationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether the check was complete and found no violation. */
  public boolean isPassed() {
    return violationCount() == 0 && undecidedCount == 0;
  }

  /** Returns a report for a terminal. */
  public String formatSummary() {
    List<String> lines = new ArrayList<>();
    lines.add(
        counts.entrySet().stream()
            .map(count -> count.getKey() + "=" + count.getValue())
            .collect(Collectors.joining(", ", "Checked: ", "")));
    violationCounts.forEach(
        (promise, count) -> lines.add(promise.getTitle() + ": " + count + " violations"));
    if (undecidedCount > 0) {
      lines.add(
          ("INCOMPLETE: %d transactions were sent and got no verdict; they could explain %d"
                  + " differences from the model. Drain every outbox before the check.")
              .formatted(undecidedCount, unconfirmedCount));
    }
    violations.forEach(violation -> lines.add("- " + violation));
    return String.join("\n", lines);
  }
}
