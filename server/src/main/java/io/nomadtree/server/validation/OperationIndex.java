package io.nomadtree.server.validation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The operations of a {@link Chain} that meet a condition, in order and by the facts that they
 * named. It covers the loaded predecessors, and the current transaction before its current
 * operation. It does no work until it is asked, so an index of rare operations costs one test of
 * the condition for each of the others.
 *
 * <p>Of the stored predecessors it holds only operations on the facts that it was asked for, and of
 * those only the newest one with each {@link OwnOperation.Traits}.
 */
final class OperationIndex {

  /** How far the stored predecessors have been searched for one fact. */
  private static final class Search {
    final Set<OwnOperation.Traits> foundTraits = new HashSet<>();
    int searchedLinkCount;
  }

  private final Chain chain;
  private final Predicate<OwnOperation> condition;
  private final PredecessorIndex predecessors;
  private final Deque<OwnOperation> chunkOperations = new ArrayDeque<>(0);
  private final Map<Fact, Deque<OwnOperation>> operationsByFact = new HashMap<>();
  private final Map<Fact, Search> searchesByFact = new HashMap<>();

  /** The position of the link, and the index in it, of the next operation to append. */
  private int nextPosition;

  private int nextIndex;

  /**
   * {@code condition} may change for an operation only when its transaction fails. {@code
   * summaryCondition} must hold for each predecessor with such an operation.
   */
  OperationIndex(
      Chain chain,
      Predicate<OwnOperation> condition,
      Predicate<PredecessorSummary> summaryCondition) {
    this.chain = chain;
    this.condition = condition;
    predecessors = new PredecessorIndex(chain, summaryCondition);
  }

  Deque<OwnOperation> getChunkOperations() {
    update();
    return chunkOperations;
  }

  Deque<OwnOperation> getByFact(Fact fact) {
    update();
    addStoredOperations(fact);
    Deque<OwnOperation> found = operationsByFact.get(fact);
    return found != null ? found : new ArrayDeque<>(0);
  }

  /** Call it before the outcomes of the current transaction's operations change. */
  void removeCurrentTransaction() {
    int position = chain.getCurrent().position;
    while (!chunkOperations.isEmpty() && chunkOperations.getLast().link().position == position) {
      for (Fact fact : chunkOperations.removeLast().listNamedFacts()) {
        Objects.requireNonNull(operationsByFact.get(fact)).removeLast();
      }
    }
    nextIndex = nextPosition == position ? 0 : nextIndex;
  }

  private void update() {
    for (; nextPosition < chain.getCurrent().position; nextPosition++, nextIndex = 0) {
      ChainLink link = chain.getLink(nextPosition);
      appendOperations(link, link.operations.size());
    }
    appendOperations(chain.getCurrent(), chain.getOperationIndex());
  }

  private void appendOperations(ChainLink link, int endIndex) {
    for (; nextIndex < endIndex; nextIndex++) {
      OwnOperation own = OwnOperation.create(link, link.transaction, nextIndex);
      if (condition.test(own)) {
        chunkOperations.addLast(own);
        for (Fact fact : own.listNamedFacts()) {
          getOrAddOperations(fact).addLast(own);
        }
      }
    }
  }

  private void addStoredOperations(Fact fact) {
    int linkCount = -chain.getFirstPosition();
    Search search = linkCount == 0 ? null : searchesByFact.get(fact);
    int skippedCount = search == null ? 0 : search.searchedLinkCount;
    List<ChainLink> links =
        skippedCount == linkCount ? List.of() : predecessors.listCandidates(fact, skippedCount);
    if (links.isEmpty()) {
      return;
    }
    search = searchesByFact.computeIfAbsent(fact, _ -> new Search());
    for (ChainLink link : links) {
      for (OwnOperation own : chain.loadOperations(link).listByFact(fact).reversed()) {
        if (condition.test(own) && search.foundTraits.add(own.getTraits(fact))) {
          chain.reserveRetainedOperation();
          getOrAddOperations(fact).addFirst(own);
        }
      }
    }
    search.searchedLinkCount = linkCount;
  }

  private Deque<OwnOperation> getOrAddOperations(Fact fact) {
    return operationsByFact.computeIfAbsent(fact, _ -> new ArrayDeque<>(2));
  }
}
