package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Fails work that was built on another attempt of an insert than the redirected retry which has
 * committed it. The inserted node keeps its ID, so no other guard notices the redirect.
 */
final class RedirectGuard {
  /**
   * A redirect of the retry that has inserted {@code insertedNode}.
   *
   * @param isReadable whether the token may read its source, and so learn its target
   */
  private record MissedRedirect(Redirect redirect, NodeId insertedNode, boolean isReadable) {}

  private final TreeFacts tree;
  private final Chain chain;

  private final AccessCheck access;
  private final Attempts attempts;
  private final Map<NodeId, MissedRedirect> redirectsBySource = new LinkedHashMap<>();
  private boolean isCollected;

  RedirectGuard(TreeFacts tree, Chain chain, AccessCheck access) {
    this.access = access;
    this.tree = tree;
    this.chain = chain;

    attempts = new Attempts(tree, chain);
  }

  void beginTransaction() {
    redirectsBySource.clear();
    isCollected = false;
  }

  /** Throws if the current operation uses the source of a missed redirect. */
  void checkOperation() {
    if (!isCollected) {
      isCollected = true;
      collectRedirects();
    }
    if (redirectsBySource.isEmpty()) {
      return;
    }
    for (NodeId node : DecodedTransaction.listUsedNodes(chain.getCurrentOperation())) {
      MissedRedirect missed = redirectsBySource.get(node);
      if (missed != null && !missed.isReadable) {
        throw Failure.createInvalid(
            ErrorCode.NOT_AUTHORIZED, "the token has no read grant on node " + node);
      }
      if (missed != null) {
        throw new FailedGuard(
            GuardFailure.NODE_REDIRECTED,
            "the retry that inserted node " + missed.insertedNode + " has redirected node " + node,
            List.of(Fact.ofExistence(missed.insertedNode)));
      }
    }
  }

  /** Recovered work gets none, because its retries cannot be redirected. */
  List<Redirect> listMissedRedirects() {
    return chain.getRecoveredWork() != null
        ? List.of()
        : redirectsBySource.values().stream()
            .filter(MissedRedirect::isReadable)
            .map(MissedRedirect::redirect)
            .toList();
  }

  private void collectRedirects() {
    ChainLink current = chain.getCurrent();
    if (!isRetriedOrRestored() && !chain.hasStoredPendingPredecessor()) {
      return;
    }
    Set<NodeId> usedNodes = current.transaction.listUsedNodes();
    Set<NodeId> namedNodes = new HashSet<>();
    Set<NodeId> createdNodes = new HashSet<>();
    for (DecodedOperation operation : current.operations) {
      namedNodes.addAll(operation.listNamedNodes());
      if (operation instanceof DecodedOperation.Creation creation) {
        createdNodes.add(creation.node());
      }
    }
    usedNodes.removeAll(createdNodes);
    Set<NodeId> visitedNodes = new HashSet<>();
    Map<Long, NodeId> nodesByRetryTimestamp = new TreeMap<>();
    MissingFact.forEach(
        usedNodes,
        node -> {
          if (namedNodes.contains(node) || loadPinnedTarget(node)) {
            collectRetriedInserts(node, visitedNodes, nodesByRetryTimestamp);
          }
        });
    Map<ByteString, MissedRedirect> candidates = new HashMap<>();
    MissingFact.forEach(
        nodesByRetryTimestamp.values(),
        node -> {
          for (Redirect redirect : listUnseenRedirects(tree.getHeader(node).creator())) {
            candidates.putIfAbsent(
                redirect.getFrom(), new MissedRedirect(redirect, node, /* isReadable= */ false));
          }
        });
    current.envelope.getRedirectsList().forEach(own -> candidates.remove(own.getFrom()));
    for (NodeId node : candidates.isEmpty() ? Set.<NodeId>of() : usedNodes) {
      MissedRedirect missed = candidates.get(node.toBytes());
      if (missed != null) {
        redirectsBySource.put(
            node,
            new MissedRedirect(missed.redirect, missed.insertedNode, access.allowsRead(node)));
      }
    }
  }

  /** Returns whether it has read the history. No other guard needs the shard of {@code node}. */
  private boolean loadPinnedTarget(NodeId node) {
    return (isRetriedOrRestored()
            || (chain.hasFailedPendingPredecessor() && chain.isInsertedByPendingWork(node)))
        && tree.readOptionalFacts(() -> tree.getHistory(node)) != null;
  }

  private boolean isRetriedOrRestored() {
    ChainLink current = chain.getCurrent();
    return current.isRetry() || isFromOtherEpoch(current.envelope);
  }

  /** Visits {@code start} and its ancestors in the same partition. */
  private void collectRetriedInserts(
      NodeId start, Set<NodeId> visitedNodes, Map<Long, NodeId> nodesByRetryTimestamp) {
    NodeId node = tree.getHistory(start).isEmpty() ? null : start;
    while (node != null && visitedNodes.add(node)) {
      Header header = tree.getHeader(node);
      if (!node.isEnsured() && header.creator().nonce() != node.group()) {
        nodesByRetryTimestamp.merge(
            header.creator().timestamp(),
            node,
            BinaryOperator.maxBy(
                Comparator.comparingInt(each -> tree.getHeader(each).creator().operationIndex())));
      }
      node = Ancestry.getLocalParent(node, header);
    }
  }

  /** Returns no redirects unless the work can know the node from another attempt. */
  private List<Redirect> listUnseenRedirects(Writer insert) {
    Attempts.Attempt first = attempts.findFirstAttempt();
    if (first == null) {
      return List.of();
    }
    Transaction work = first.envelope();

    if (insert.timestamp() <= chain.getEpochs().getBase(work)
        || !(isRetriedOrRestored() || chain.hasFailedPendingPredecessor())) {
      return List.of();
    }
    Attempts.Attempt retry = attempts.findAttempt(insert);
    if (retry == null) {
      return List.of();
    }
    boolean isSeen =
        precededFirstCommit(retry, work)
            || (retry.epoch() == work.getEpoch() && retry.timestamp() <= work.getBase())
            || (work.getStoreSecret() != 0
                && work.getStoreSecret() == retry.envelope().getStoreSecret()
                && retry.timestamp() < first.timestamp());
    boolean canKnowOtherAttempt =
        isFromOtherEpoch(work)
            || retry.envelope().getFirstAttempt().getHomeKey() == work.getId().getHomeKey();
    return isSeen || !canKnowOtherAttempt
        ? List.of()
        : retry.envelope().getRedirectsList().stream()
            .filter(each -> each.getTo().size() == NodeId.BYTE_COUNT)
            .filter(each -> !each.getTo().equals(each.getFrom()))
            .toList();
  }

  /** Returns whether {@code retry} had committed before {@code work}, in a lost history. */
  private boolean precededFirstCommit(Attempts.Attempt retry, Transaction work) {
    RecoveredWork recovered = chain.getRecoveredWork();
    long firstCommit = recovered == null ? 0 : recovered.claim().getTimestamp();
    if (retry.claimedCommit() != 0) {
      return retry.claimedCommit() <= work.getBase() || retry.claimedCommit() < firstCommit;
    }
    return firstCommit != 0 && retry.timestamp() <= chain.getEpochs().findCutBelow(firstCommit);
  }

  private boolean isFromOtherEpoch(Transaction envelope) {
    return !chain.getEpochs().isCurrent(envelope.getEpoch());
  }
}
