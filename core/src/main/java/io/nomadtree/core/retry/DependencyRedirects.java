package io.nomadtree.core.retry;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.EarlierAttempt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the redirects with which the dependencies of failed work have committed. The search passes
 * through unresolved and dismissed work. Not thread-safe.
 */
public final class DependencyRedirects {
  /**
   * The work of one attempt.
   *
   * @param linkedIds its other attempts and its dependencies, unless a retry has committed
   * @param redirects those of its committed retry, or else the {@code dependency_redirects} of its
   *     verdicts
   */
  public record Work(List<TransactionId> linkedIds, List<Redirect> redirects) {
    public static final Work UNKNOWN = ofCommitted(List.of());

    public static Work ofCommitted(List<Redirect> redirects) {
      return new Work(List.of(), redirects);
    }

    public static Work ofFailed(List<EarlierAttempt> attempts) {
      List<TransactionId> dependencies = new ArrayList<>();
      List<Redirect> redirects = new ArrayList<>();
      for (EarlierAttempt attempt : attempts) {
        redirects.addAll(attempt.getDependencyRedirectsList());
        if (attempt.hasDependsOn()) {
          dependencies.add(attempt.getDependsOn());
        }
        dependencies.addAll(attempt.getOtherDependenciesList());
      }
      return new Work(dependencies, redirects);
    }
  }

  private final Function<TransactionId, Work> workLoader;

  /** The earlier results. With them, a chain of dependents in queue order takes linear time. */
  private final Map<TransactionId, Work> cache = new HashMap<>();

  public DependencyRedirects(Function<TransactionId, Work> workLoader) {
    this.workLoader = workLoader;
  }

  /**
   * Returns the redirects for a retry of {@code attempt}. The nearest dependency has precedence.
   */
  public List<Redirect> listRedirects(TransactionId attempt) {
    Map<ByteString, Redirect> redirectsBySource = new LinkedHashMap<>();
    Set<TransactionId> visitedIds = new HashSet<>();
    Deque<TransactionId> pendingIds = new ArrayDeque<>(List.of(attempt));
    while (!pendingIds.isEmpty()) {
      TransactionId id = pendingIds.remove();
      if (visitedIds.add(id)) {
        Work work = cache.computeIfAbsent(id, workLoader);
        pendingIds.addAll(work.linkedIds);
        work.redirects.forEach(each -> redirectsBySource.putIfAbsent(each.getFrom(), each));
      }
    }
    List<Redirect> redirects = new ArrayList<>(redirectsBySource.values());
    cache.put(attempt, Work.ofCommitted(redirects));
    return redirects;
  }
}
