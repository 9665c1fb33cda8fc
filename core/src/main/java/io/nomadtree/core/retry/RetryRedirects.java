package io.nomadtree.core.retry;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The nodes that replace others in the retries of one transaction and its dependents. */
final class RetryRedirects {
  /** Those of this request. */
  private final Map<NodeId, NodeId> requested;

  /** Those of the committed dependencies, and of the failed retries replayed so far. */
  private final Map<NodeId, NodeId> inherited = new HashMap<>();

  /** The inherited ones that the current replay lacks. */
  private final Map<NodeId, NodeId> missing = new HashMap<>();

  /** The {@code dependency_redirects} of the first replay, including the overridden ones. */
  private final Set<Redirect> firstDependencyRedirects = new HashSet<>();

  private boolean isFirstReplay = true;

  RetryRedirects(Map<NodeId, NodeId> requested) {
    this.requested = new HashMap<>(requested);
  }

  boolean hasRequestedRedirects() {
    return !requested.isEmpty();
  }

  /**
   * Call it before the first replay, which is that of {@code refusal}. The redirects of its attempt
   * and of this request take precedence.
   */
  void inheritRedirects(TransactionRecord refusal) {
    firstDependencyRedirects.addAll(refusal.getDependencyRedirectsList());
    for (Redirect redirect : refusal.getDependencyRedirectsList()) {
      inherited.put(NodeId.of(redirect.getFrom()), NodeId.of(redirect.getTo()));
    }
    for (Redirect redirect : refusal.getTransaction().getRedirectsList()) {
      inherited.remove(NodeId.of(redirect.getFrom()));
    }
    inherited.keySet().removeAll(requested.keySet());
  }

  /**
   * Throws {@code MALFORMED} if another dependency of {@code dependent} has committed with a
   * redirect that this retry lacks. Adopting it would misdirect the other dependents.
   */
  void checkDependencyRedirects(Transaction dependent, List<Redirect> dependencyRedirects) {
    Set<NodeId> ownSources = new HashSet<>();
    dependent.getRedirectsList().forEach(redirect -> ownSources.add(NodeId.of(redirect.getFrom())));
    for (Redirect redirect : dependencyRedirects) {
      NodeId from = NodeId.of(redirect.getFrom());
      NodeId to = NodeId.of(redirect.getTo());
      if (!firstDependencyRedirects.contains(redirect)
          && !ownSources.contains(from)
          && !applyRequested(inherited.getOrDefault(from, from)).equals(applyRequested(to))) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED,
            "another dependency has redirected node "
                + from
                + " to "
                + to
                + "; retry it by its own ID");
      }
    }
  }

  /**
   * Returns the mapping for the nodes of {@code original}. It repeats none of its own redirects.
   * Throws {@code MALFORMED} for a dependent whose redirects would misdirect the other dependents.
   */
  UnaryOperator<NodeId> beginReplay(Transaction original) {
    missing.clear();
    missing.putAll(inherited);
    original.getRedirectsList().forEach(redirect -> missing.remove(NodeId.of(redirect.getFrom())));
    UnaryOperator<NodeId> mapping = node -> applyRequested(missing.getOrDefault(node, node));
    if (isFirstReplay) {
      checkRequestedRedirects(original);
    } else if (original.getRedirectsCount() > 0) {
      checkSharedRedirects(original, mapping);
    }
    isFirstReplay = false;
    for (Redirect redirect : original.getRedirectsList()) {
      inherited.putIfAbsent(NodeId.of(redirect.getFrom()), NodeId.of(redirect.getTo()));
    }
    return mapping;
  }

  /**
   * Rejects a second target for a node that {@code attempt} has redirected. Its operations do not
   * record which uses of the first target result from the redirect.
   */
  private void checkRequestedRedirects(Transaction attempt) {
    Set<NodeId> targets = new HashSet<>();
    attempt.getRedirectsList().forEach(redirect -> targets.add(NodeId.of(redirect.getTo())));
    for (Redirect redirect : attempt.getRedirectsList()) {
      NodeId from = NodeId.of(redirect.getFrom());
      NodeId to = NodeId.of(redirect.getTo());
      NodeId newTarget = requested.get(from);
      if (newTarget != null && !newTarget.equals(applyRequested(to)) && !targets.contains(from)) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED,
            "an earlier retry has redirected node " + from + "; redirect its target " + to);
      }
    }
  }

  /** A redirect to a node that {@code dependent} ensures follows from that of the node's parent. */
  private void checkSharedRedirects(Transaction dependent, UnaryOperator<NodeId> mapping) {
    Set<NodeId> ensuredNodes = new HashSet<>();
    for (int index = 0; index < dependent.getOperationsCount(); index++) {
      NodeId node =
          Operations.findCreatedNode(dependent.getId(), index, dependent.getOperations(index));
      if (node != null && node.isEnsured()) {
        ensuredNodes.add(node);
      }
    }
    for (Redirect redirect : dependent.getRedirectsList()) {
      NodeId from = NodeId.of(redirect.getFrom());
      NodeId to = NodeId.of(redirect.getTo());
      if (!ensuredNodes.contains(to)
          && !applyRequested(inherited.getOrDefault(from, from)).equals(mapping.apply(to))) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED,
            "it has its own redirect of node " + from + " to " + to + "; retry it by its own ID");
      }
    }
  }

  /**
   * Records that the retry has {@code actual} in place of the node {@code created} of the original.
   * That overrides an inherited target, whose parent a requested redirect can have replaced.
   */
  void recordCreation(NodeId created, NodeId actual) {
    NodeId inheritedTarget = missing.get(created);
    if (inheritedTarget != null && !applyRequested(inheritedTarget).equals(actual)) {
      missing.remove(created);
      inherited.remove(created);
    }
    if (!created.equals(actual)) {
      requested.putIfAbsent(created, actual);
    }
  }

  /** Returns the {@code redirects} of a retry. */
  List<Redirect> listRedirects() {
    Map<NodeId, NodeId> targets = new TreeMap<>(requested);
    inherited.forEach((from, to) -> targets.put(from, applyRequested(to)));
    List<Redirect> redirects = new ArrayList<>();
    targets.forEach(
        (from, to) ->
            redirects.add(
                Redirect.newBuilder().setFrom(from.toBytes()).setTo(to.toBytes()).build()));
    return redirects;
  }

  private NodeId applyRequested(NodeId node) {
    return requested.getOrDefault(node, node);
  }
}
