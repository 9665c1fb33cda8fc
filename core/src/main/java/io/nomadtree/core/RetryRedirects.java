package io.nomadtree.core;

import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The nodes that replace others in the retries of one transaction and its dependents. */
final class RetryRedirects {
  /** Those of this request. */
  private final Map<NodeId, NodeId> requested;

  /** Those of the failed retries that have been replayed so far. */
  private final Map<NodeId, NodeId> inherited = new HashMap<>();

  RetryRedirects(Map<NodeId, NodeId> requested) {
    this.requested = new HashMap<>(requested);
  }

  /**
   * Returns the mapping for the nodes of {@code original}. It repeats none of its own redirects.
   */
  UnaryOperator<NodeId> beginReplay(Transaction original) {
    Map<NodeId, NodeId> missing = new HashMap<>(inherited);
    for (Redirect redirect : original.getRedirectsList()) {
      missing.remove(NodeId.of(redirect.getFrom()));
      inherited.putIfAbsent(NodeId.of(redirect.getFrom()), NodeId.of(redirect.getTo()));
    }
    return node -> applyRequested(missing.getOrDefault(node, node));
  }

  void addRedirect(NodeId from, NodeId to) {
    requested.putIfAbsent(from, to);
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
