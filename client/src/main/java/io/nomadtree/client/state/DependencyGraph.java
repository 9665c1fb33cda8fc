package io.nomadtree.client.state;

import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.ResolvedWork;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.retry.DependencyRedirects;
import io.nomadtree.core.retry.DependencyRedirects.Work;
import io.nomadtree.protocol.EarlierAttempt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The failed work of a store, with the redirects that it passes on to its dependents. */
final class DependencyGraph {
  private final Map<TransactionId, Work> workByAttempt = new HashMap<>();
  private final DependencyRedirects redirects =
      new DependencyRedirects(id -> workByAttempt.getOrDefault(id, Work.UNKNOWN));

  /** A pending retry counts as committed, because it precedes the retries of its dependents. */
  DependencyGraph(
      List<ResolvedWork> resolved,
      Collection<OutboxEntry> unresolved,
      Collection<OutboxEntry> pending) {
    resolved.forEach(work -> addWork(work.getAttemptsList(), toWork(work)));
    Map<TransactionId, Work> retriedWork = new HashMap<>();
    for (OutboxEntry entry : pending) {
      Transaction retry = entry.transaction();
      if (retry.hasFirstAttempt()) {
        retriedWork.put(retry.getFirstAttempt(), Work.ofCommitted(retry.getRedirectsList()));
      }
    }
    groupAttempts(unresolved)
        .forEach(
            (id, attempts) ->
                addWork(attempts, retriedWork.getOrDefault(id, Work.ofFailed(attempts))));
  }

  /** See {@link DependencyRedirects#listRedirects}. */
  List<Redirect> listRedirects(TransactionId attempt) {
    return redirects.listRedirects(attempt);
  }

  /**
   * Returns what the dependents of the {@code failed} work in {@code resolutions} still need of it.
   *
   * @param resolutions by first attempt
   */
  static List<ResolvedWork> summarizeResolvedWork(
      Collection<OutboxEntry> failed, Map<TransactionId, Resolution> resolutions) {
    List<ResolvedWork> summaries = new ArrayList<>();
    groupAttempts(failed)
        .forEach(
            (id, attempts) -> {
              Resolution resolution = resolutions.get(id);
              if (resolution != null) {
                summaries.add(
                    ResolvedWork.newBuilder()
                        .addAllAttempts(attempts)
                        .addAllRedirects(resolution.getRedirectsList())
                        .setIsDismissed(resolution.getDismissed())
                        .build());
              }
            });
    summaries.removeIf(work -> toWork(work).equals(Work.UNKNOWN));
    return summaries;
  }

  /** Returns those of {@code resolved} on which one of {@code unresolved} depends. */
  static List<ResolvedWork> selectDependencies(
      List<ResolvedWork> resolved, Collection<OutboxEntry> unresolved) {
    if (resolved.isEmpty()) {
      return resolved;
    }
    DependencyGraph graph = new DependencyGraph(resolved, unresolved, List.of());
    Deque<TransactionId> pendingIds = new ArrayDeque<>();
    unresolved.forEach(entry -> pendingIds.add(entry.transaction().getId()));
    Set<TransactionId> reachedIds = new HashSet<>();
    while (!pendingIds.isEmpty()) {
      TransactionId id = pendingIds.remove();
      if (reachedIds.add(id)) {
        pendingIds.addAll(graph.workByAttempt.getOrDefault(id, Work.UNKNOWN).linkedIds());
      }
    }
    return resolved.stream()
        .filter(
            work ->
                work.getAttemptsList().stream()
                    .anyMatch(attempt -> reachedIds.contains(attempt.getTransaction())))
        .collect(Collectors.toList());
  }

  private void addWork(List<EarlierAttempt> attempts, Work work) {
    attempts.forEach(attempt -> workByAttempt.put(attempt.getTransaction(), work));
  }

  private static Work toWork(ResolvedWork work) {
    return work.getIsDismissed()
        ? Work.ofFailed(work.getAttemptsList())
        : Work.ofCommitted(work.getRedirectsList());
  }

  private static Map<TransactionId, List<EarlierAttempt>> groupAttempts(
      Collection<OutboxEntry> failed) {
    Map<TransactionId, List<EarlierAttempt>> attemptsByWork = new LinkedHashMap<>();
    for (OutboxEntry entry : failed) {
      attemptsByWork
          .computeIfAbsent(
              Resolutions.getFirstAttempt(entry.transaction()), key -> new ArrayList<>())
          .add(Resolutions.summarizeAttempt(Outbox.getVerdict(entry)));
    }
    return attemptsByWork;
  }
}
