package io.nomadtree.server.validation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The operations of a {@link Chain} that meet a condition, in order and by the facts that they
 * named. It holds the loaded predecessors, and the current transaction before its current
 * operation. It does no work until it is asked, so an index of rare operations costs one test of
 * the condition for each of the others.
 */
final class OperationIndex {
  private final Chain chain;
  private final Predicate<OwnOperation> condition;
  private final Deque<OwnOperation> operations = new ArrayDeque<>(0);
  private final Map<Fact, Deque<OwnOperation>> operationsByFact = new HashMap<>();

  /**
   * The failed stored links whose facts on the nodes of their own nonce are not indexed yet. Those
   * are three for each insert, and few transactions ask for any.
   */
  private final Map<Long, Chain.Link> deferredLinksByNonce = new HashMap<>();

  /** The position of the oldest indexed link. */
  private int firstPosition;

  /** The position of the link, and the index in it, of the next operation to append. */
  private int nextPosition;

  private int nextIndex;

  /** {@code condition} may change for an operation only when its transaction fails. */
  OperationIndex(Chain chain, Predicate<OwnOperation> condition) {
    this.chain = chain;
    this.condition = condition;
  }

  Deque<OwnOperation> getAll() {
    update();
    return operations;
  }

  Deque<OwnOperation> getByFact(Fact fact) {
    update();
    Chain.Link deferred = deferredLinksByNonce.remove(fact.node().group());
    if (deferred != null) {
      indexDeferredFacts(deferred);
    }
    Deque<OwnOperation> found = operationsByFact.get(fact);
    return found != null ? found : new ArrayDeque<>(0);
  }

  /** Call it before the outcomes of the current transaction's operations change. */
  void removeCurrentTransaction() {
    int position = chain.getCurrent().position;
    while (!operations.isEmpty() && operations.getLast().link().position == position) {
      for (Fact fact : operations.removeLast().listNamedFacts()) {
        Objects.requireNonNull(operationsByFact.get(fact)).removeLast();
      }
    }
    nextIndex = nextPosition == position ? 0 : nextIndex;
  }

  private void update() {
    while (firstPosition > chain.getFirstPosition()) {
      Chain.Link link = chain.getLink(--firstPosition);
      if (link.failure != null) {
        deferredLinksByNonce.put(link.envelope.getId().getNonce(), link);
      }
      for (int index = link.operations.size() - 1; index >= 0; index--) {
        add(new OwnOperation(link, index), Deque::addFirst);
      }
    }
    for (; nextPosition < chain.getCurrent().position; nextPosition++, nextIndex = 0) {
      Chain.Link link = chain.getLink(nextPosition);
      appendOperations(link, link.operations.size());
    }
    appendOperations(chain.getCurrent(), chain.getOperationIndex());
  }

  private void appendOperations(Chain.Link link, int endIndex) {
    for (; nextIndex < endIndex; nextIndex++) {
      add(new OwnOperation(link, nextIndex), Deque::addLast);
    }
  }

  private void add(OwnOperation own, BiConsumer<Deque<OwnOperation>, OwnOperation> inserter) {
    if (condition.test(own)) {
      inserter.accept(operations, own);
      for (Fact fact : own.listNamedFacts()) {
        if (!isDeferred(own.link(), fact)) {
          inserter.accept(operationsByFact.computeIfAbsent(fact, _ -> new ArrayDeque<>(2)), own);
        }
      }
    }
  }

  private void indexDeferredFacts(Chain.Link link) {
    Map<Fact, List<OwnOperation>> additionsByFact = new HashMap<>();
    for (int index = 0; index < link.operations.size(); index++) {
      OwnOperation own = new OwnOperation(link, index);
      for (Fact fact : own.listNamedFacts()) {
        if (isDeferred(link, fact) && condition.test(own)) {
          additionsByFact.computeIfAbsent(fact, _ -> new ArrayList<>(1)).add(own);
        }
      }
    }
    additionsByFact.forEach(
        (fact, merged) -> {
          merged.addAll(operationsByFact.getOrDefault(fact, new ArrayDeque<>(0)));
          merged.sort(Comparator.naturalOrder());
          operationsByFact.put(fact, new ArrayDeque<>(merged));
        });
  }

  private static boolean isDeferred(Chain.Link link, Fact fact) {
    return link.position < 0
        && link.failure != null
        && fact.node().group() == link.envelope.getId().getNonce();
  }
}
