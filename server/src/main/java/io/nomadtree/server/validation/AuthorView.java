package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches the operations of a {@link Chain} that the author's view had on top of its base, and
 * tells which of them had another effect there than on the server.
 */
final class AuthorView {
  private final Chain chain;
  private final OperationIndex allOperations;

  /** A guard that passes scans no others. */
  private final OperationIndex misleadingOperations;

  /** Only for the chunk. */
  private final OperationIndex divergentOperations;

  /** The stored predecessors with an operation that failed or is unpredicted. */
  private final List<ChainLink> divergentStoredLinks = new ArrayList<>(0);

  /** The stored predecessors with a {@code mergeWithChildren}. */
  private final List<ChainLink> mergingStoredLinks = new ArrayList<>(0);

  AuthorView(Chain chain) {
    this.chain = chain;
    allOperations = new OperationIndex(chain, _ -> true, _ -> true);
    misleadingOperations =
        new OperationIndex(
            chain, OwnOperation::isMisleading, summary -> summary.hasMisleadingOperation);
    divergentOperations = new OperationIndex(chain, OwnOperation::isDivergent, _ -> false);
  }

  /** {@code link} is older than all that were added before. */
  void addStoredLink(ChainLink link) {
    if (link.getSummary().hasMergeWithChildren) {
      mergingStoredLinks.add(link);
    }
    if (link.getSummary().hasMergeWithChildren || link.getSummary().hasMisleadingOperation) {
      divergentStoredLinks.add(link);
    }
  }

  /** Call it before the outcomes of the current transaction's operations change. */
  void removeCurrentTransaction() {
    allOperations.removeCurrentTransaction();
    misleadingOperations.removeCurrentTransaction();
    divergentOperations.removeCurrentTransaction();
  }

  /** Returns the last own delete or merge that has hidden a download from the view, or null. */
  @Nullable OwnOperation findLastHidingEnding() {
    chain.requireOperationsAfter(chain.getBase());
    for (ChainLink link : chain.listLinksNewestFirst()) {
      if (link.timestamp <= chain.getBase()) {
        break;
      }
      if (link.failure == null && link.base < chain.getBase() && chain.hidesDownload(link)) {
        int index = link.getOperationCount() - 1;
        while (!chain.loadOperation(link, index).getOperation().isEnding()) {
          index--;
        }
        return chain.loadOperation(link, index);
      }
    }
    return null;
  }

  /**
   * Returns the failed predecessors that were to insert a node which the current transaction names.
   * Each was pending, or had committed in its lost view.
   */
  Set<TransactionId> listInsertDependencies() {
    if (!chain.hasFailedPendingPredecessor() && !chain.hasLostView()) {
      return Set.of();
    }
    Set<TransactionId> ids = new LinkedHashSet<>();
    for (NodeId node : chain.getCurrent().transaction.listUsedNodes()) {
      OwnOperation insert =
          findLastFailed(
              Fact.ofExistence(node),
              own ->
                  own.getOperation() instanceof DecodedOperation.Insertion insertion
                      && insertion.node().equals(node));
      if (insert != null) {
        ids.add(insert.link().envelope.getId());
      }
      Verdict resend = chain.hasLostView() ? chain.findCreatorFailure(node) : null;
      if (resend != null
          && resend.getClaim().getTimestamp() != 0
          && resend.getEpoch() == chain.getEpochs().getCurrent()) {
        ids.add(resend.getTransaction());
      }
    }
    return ids;
  }

  /** Returns the last operation of a failed pending predecessor that named {@code fact}. */
  @Nullable OwnOperation findLastFailed(Fact fact, Predicate<OwnOperation> condition) {
    return chain.hasFailedPendingPredecessor()
        ? findLast(
            misleadingOperations.getByFact(fact), own -> isFailedInView(own) && condition.test(own))
        : null;
  }

  /** Returns the last operation above {@code base} that named {@code fact} and has not failed. */
  @Nullable OwnOperation findLastCommitted(
      Fact fact, long base, Predicate<OwnOperation> condition) {
    chain.requireOperationsAfter(base);
    return findLastCommitted(allOperations.getByFact(fact), base, condition);
  }

  /** Returns whether a mispredicted operation above {@code base} named {@code fact}. */
  boolean hasMispredicted(Fact fact, long base) {
    chain.requireOperationsAfter(base);
    return findLastCommitted(misleadingOperations.getByFact(fact), base, this::isMispredicted)
        != null;
  }

  /** Returns whether the view was the tree at the base, with no own operation on top. */
  boolean isTreeAtBase() {
    if (chain.getOperationIndex() > 0
        || chain.getCurrent().envelope.getPendingPredecessorCount() != 0
        || chain.getEffectiveBase() != chain.getBase()) {
      return false;
    }
    for (ChainLink link : chain.listLinksNewestFirst()) {
      if (link.position < chain.getCurrent().position) {
        return link.timestamp <= chain.getBase();
      }
    }
    return true;
  }

  /** Returns whether the view had a delete or merge. */
  boolean hasEnding() {
    chain.requireOperationsAfter(chain.getEffectiveBase());
    ChainLink current = chain.getCurrent();
    for (ChainLink link : chain.listLinksNewestFirst()) {
      if (link.position < current.position && isInView(link) && link.hasEnding()) {
        return true;
      }
    }
    return current.operations.subList(0, chain.getOperationIndex()).stream()
        .anyMatch(DecodedOperation::isEnding);
  }

  /** Returns whether the view had an operation that failed or is mispredicted. */
  boolean hasMisleadingOperation() {
    chain.requireOperationsAfter(chain.getEffectiveBase());
    return findLast(
                misleadingOperations.getChunkOperations(),
                own -> isInView(own) && (own.hasFailed() || isMispredicted(own)))
            != null
        || divergentStoredLinks.stream()
            .anyMatch(link -> isInView(link) && link.getSummary().hasMisleadingOperation);
  }

  private static @Nullable OwnOperation findLastCommitted(
      Deque<OwnOperation> operations, long base, Predicate<OwnOperation> condition) {
    for (OwnOperation own : operations.reversed()) {
      if (own.link().timestamp <= base) {
        break;
      }
      if (!own.hasFailed() && condition.test(own)) {
        return own;
      }
    }
    return null;
  }

  /**
   * Returns the operations that named {@code fact} and that the view had on top of its base. Of
   * stored ones with equal {@link OwnOperation.Traits}, it has only the newest.
   */
  List<OwnOperation> listOperationsInView(Fact fact) {
    chain.requireOperationsAfter(chain.getEffectiveBase());
    return allOperations.getByFact(fact).stream().filter(this::isInView).toList();
  }

  /**
   * Returns the last operation in the view that failed or is unpredicted, and meets a condition.
   */
  @Nullable OwnOperation findLastDivergent(Predicate<OwnOperation> condition) {
    return findLastDivergent(divergentStoredLinks, condition);
  }

  /** Returns the last {@code mergeWithChildren} in the view that meets a condition. */
  @Nullable OwnOperation findLastMergeWithChildren(Predicate<OwnOperation> condition) {
    return findLastDivergent(
        mergingStoredLinks, own -> own.isMergeWithChildren() && condition.test(own));
  }

  /** Searches the chunk, and then {@code candidates}, which grows as predecessors are loaded. */
  private @Nullable OwnOperation findLastDivergent(
      List<ChainLink> candidates, Predicate<OwnOperation> condition) {
    chain.requireOperationsAfter(chain.getEffectiveBase());
    OwnOperation found =
        findLast(
            divergentOperations.getChunkOperations(), own -> isInView(own) && condition.test(own));
    for (int i = 0; found == null && i < candidates.size(); i++) {
      if (isInView(candidates.get(i))) {
        found = findLast(chain.loadOperations(candidates.get(i)).listDivergent(), condition);
      }
    }
    return found;
  }

  /**
   * Returns the last own {@code mergeWithChildren} that a guard must allow for. A replayed
   * operation relies on no predecessor, whose operations can have been pruned.
   */
  @Nullable OwnOperation findLastExpansion() {
    if (!chain.isReplayed()) {
      return findLastMergeWithChildren(_ -> true);
    }
    return findLastCurrentMergeWithChildren();
  }

  /** Returns the last {@code mergeWithChildren} before the current operation in its transaction. */
  @Nullable OwnOperation findLastCurrentMergeWithChildren() {
    return findLast(
        divergentOperations.getChunkOperations(),
        own -> isCurrent(own) && own.isMergeWithChildren());
  }

  /** Returns whether {@code own} is an earlier operation of the current transaction. */
  boolean isCurrent(OwnOperation own) {
    return own.link().position == chain.getCurrent().position;
  }

  /** Returns whether an own operation that took effect can have had another one in the view. */
  private boolean isMispredicted(OwnOperation own) {
    return own.isForwarded() || own.hasUnexpectedOutcome(isCurrent(own));
  }

  private boolean isInView(OwnOperation own) {
    return isInView(own.link());
  }

  private boolean isInView(ChainLink link) {
    return link.failure != null ? chain.isPending(link) : link.timestamp > chain.getEffectiveBase();
  }

  private boolean isFailedInView(OwnOperation own) {
    return own.hasFailed() && chain.isPending(own.link());
  }

  private static @Nullable OwnOperation findLast(
      SequencedCollection<OwnOperation> operations, Predicate<OwnOperation> condition) {
    for (OwnOperation own : operations.reversed()) {
      if (condition.test(own)) {
        return own;
      }
    }
    return null;
  }
}
