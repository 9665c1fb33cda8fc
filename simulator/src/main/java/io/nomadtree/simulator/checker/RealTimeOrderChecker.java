package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Transaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks that a commit that was acknowledged before another one was first sent has the lower
 * timestamp, if the two access one fact and do not commute there.
 */
final class RealTimeOrderChecker {
  private final Findings findings;

  /** The commits that were sent after a commit with a higher timestamp was acknowledged. */
  private final Set<TransactionEntry> overtakingCommits = new HashSet<>();

  /** For each fact and mode, the replayed overtaking commit that was sent last. */
  private final Map<Fact, Map<Object, TransactionEntry>> accessors = new HashMap<>();

  private long latestSendTimeNanos = Long.MIN_VALUE;

  /** Takes all commits in timestamp order. */
  RealTimeOrderChecker(List<TransactionEntry> commits, Findings findings) {
    this.findings = findings;
    long earliestVerdictTimeNanos = Long.MAX_VALUE;
    for (TransactionEntry commit : commits.reversed()) {
      if (earliestVerdictTimeNanos < commit.getSendTimeNanos()) {
        overtakingCommits.add(commit);
      }
      earliestVerdictTimeNanos = Math.min(earliestVerdictTimeNanos, commit.getVerdictTimeNanos());
    }
  }

  /** Checks the next commit in timestamp order. */
  void checkCommit(TransactionEntry commit, Transaction transaction) {
    if (commit.getVerdictTimeNanos() < latestSendTimeNanos) {
      streamAccesses(transaction)
          .flatMap(access -> streamViolations(commit, access))
          .findFirst()
          .ifPresent(message -> findings.report(Promise.DURABLE_ORDER, message));
    }
    latestSendTimeNanos = Math.max(latestSendTimeNanos, commit.getSendTimeNanos());
    if (overtakingCommits.contains(commit)) {
      streamAccesses(transaction).forEach(access -> addAccessor(commit, access));
    }
  }

  private Stream<String> streamViolations(TransactionEntry commit, Access access) {
    return accessors.getOrDefault(access.fact(), Map.of()).entrySet().stream()
        .filter(other -> !other.getKey().equals(access.mode()))
        .map(Map.Entry::getValue)
        .filter(other -> commit.getVerdictTimeNanos() < other.getSendTimeNanos())
        .map(
            other ->
                "%s was acknowledged before %s was sent, but is ordered after it; both use the %s"
                    .formatted(commit, other, access.fact()));
  }

  private void addAccessor(TransactionEntry commit, Access access) {
    accessors
        .computeIfAbsent(access.fact(), _ -> new LinkedHashMap<>())
        .merge(
            access.mode(),
            commit,
            (left, right) -> left.getSendTimeNanos() > right.getSendTimeNanos() ? left : right);
  }

  /** Leaves out creations: an ensure of a live node commutes with every use of it. */
  private static Stream<Access> streamAccesses(Transaction transaction) {
    return Access.listAll(transaction).stream().filter(access -> !access.isCreation());
  }
}
