package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Loads the redirects with which the dependencies of a failed transaction have committed. */
final class DependencyRedirects {
  private DependencyRedirects() {}

  /**
   * Returns {@code requested} and the redirects that {@code attempt} lacks. Those of the nearest
   * dependency take precedence.
   */
  static Map<NodeId, NodeId> mergeRedirects(
      ClusterAccess cluster,
      TransactionRecord attempt,
      TransactionRecord firstAttempt,
      Map<NodeId, NodeId> requested) {
    Map<NodeId, NodeId> merged = new HashMap<>();
    Set<TransactionId> visitedIds = new HashSet<>(Set.of(firstAttempt.getTransaction().getId()));
    Deque<TransactionId> pendingIds = new ArrayDeque<>(listLinkedIds(attempt));
    pendingIds.addAll(listLinkedIds(firstAttempt));
    while (!pendingIds.isEmpty()) {
      TransactionId id = pendingIds.remove();
      if (!visitedIds.add(id)) {
        continue;
      }
      var find = FindTransactionsRequest.newBuilder().setTransaction(id);
      for (TransactionRecord record :
          TransactionListing.findTransactions(cluster, find).getRecordsList()) {
        if (record.getVerdict().getStatus() != VerdictStatus.COMMITTED) {
          pendingIds.addAll(listLinkedIds(record));
          continue;
        }
        for (Redirect redirect : record.getTransaction().getRedirectsList()) {
          NodeId to = NodeId.of(redirect.getTo());
          merged.putIfAbsent(NodeId.of(redirect.getFrom()), requested.getOrDefault(to, to));
        }
      }
    }
    for (Redirect redirect : attempt.getTransaction().getRedirectsList()) {
      merged.remove(NodeId.of(redirect.getFrom()));
    }
    merged.putAll(requested);
    return merged;
  }

  /** Returns the committed retry of {@code failure}, or else its first attempt and dependency. */
  private static List<TransactionId> listLinkedIds(TransactionRecord failure) {
    if (failure.hasResolution() && !failure.getResolution().getDismissed()) {
      return List.of(failure.getResolution().getResolvedBy().getTransaction());
    }
    List<TransactionId> ids = new ArrayList<>();
    if (failure.getTransaction().hasFirstAttempt()) {
      ids.add(failure.getTransaction().getFirstAttempt());
    }
    if (failure.getVerdict().hasDependsOn()) {
      ids.add(failure.getVerdict().getDependsOn());
    }
    return ids;
  }
}
