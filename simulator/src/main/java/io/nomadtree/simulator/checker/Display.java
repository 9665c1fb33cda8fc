package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the author of one operation counts as having been shown. It reads the recorded view, the
 * text of own operations and snapshots of the committed tree, and no {@code observed} field.
 */
final class Display {
  /** Selects the own operations that a reconstructed view applies. */
  enum OperationFilter {
    ALL,
    WITHOUT_EXPANSIONS,
    WITHOUT_ENDINGS;

    boolean includes(Operation operation) {
      return switch (this) {
        case ALL -> true;
        case WITHOUT_EXPANSIONS -> !operation.getMerge().getWithChildren();
        case WITHOUT_ENDINGS -> !ModelOperations.isEnding(operation);
      };
    }
  }

  private record ViewKey(long base, boolean includesFailed, OperationFilter filter) {}

  private final ModelTree tree;
  private final TransactionEntry entry;
  private final Transaction transaction;
  private final int index;
  private final ScopeTree scope;
  private final DisplayedTree view;
  private final Set<ByteString> stubIds;
  private final Map<Long, DisplayedTree> snapshots = new HashMap<>();
  private final Map<ViewKey, DisplayedTree> reconstructedViews = new HashMap<>();
  private final Map<DisplayedTree, Set<ByteString>> losingNodesByTree = new HashMap<>();

  /** Takes operation {@code index} of {@code entry}, whose view is {@code event}. */
  Display(
      ModelTree tree, TransactionEntry entry, Transaction transaction, int index, ViewEvent event) {
    this.tree = tree;
    this.entry = entry;
    this.transaction = transaction;
    this.index = index;
    scope = ScopeTree.create(event.getScopeList());
    stubIds = new HashSet<>(event.getStubIdsList());
    view = DisplayedTree.ofNodes(event.getNodesList());
    applyAsPredicted(view, transaction, index, OperationFilter.ALL);
  }

  /** Returns the view directly before the operation. */
  DisplayedTree getView() {
    return view;
  }

  /** Returns the committed tree at {@code timestamp}. The caller must not modify it. */
  DisplayedTree getSnapshot(long timestamp) {
    return snapshots.computeIfAbsent(timestamp, _ -> DisplayedTree.ofSnapshot(tree, timestamp));
  }

  /**
   * Returns whether node {@code id} loses a fact if the operation, an ending, runs on {@code
   * state}.
   */
  boolean losesFact(DisplayedTree state, ByteString id) {
    return losingNodesByTree
        .computeIfAbsent(
            state,
            _ ->
                state.listLosses(transaction.getOperations(index)).keySet().stream()
                    .map(Fact::nodeId)
                    .collect(Collectors.toSet()))
        .contains(id);
  }

  boolean carriesWholeTree() {
    return scope.coversSubtree();
  }

  /** Returns whether the replica held {@code fact}, or would have if its node had existed. */
  boolean isCarried(Fact fact) {
    if (fact.aspect() == Fact.Aspect.FIELD && isStub(fact.nodeId())) {
      return false;
    }
    DisplayedTree snapshot = getSnapshot(transaction.getBase());
    if (!snapshot.isLive(fact.nodeId())) {
      return view.isLive(fact.nodeId())
          && (fact.aspect() != Fact.Aspect.FIELD
              || !Identifiers.isEnsured(fact.nodeId())
              || isInScope(view, fact));
    }
    return isInScope(snapshot, fact);
  }

  /** Returns whether the view has the node, but does not know its fields and children. */
  boolean isStub(ByteString id) {
    return stubIds.contains(id);
  }

  private boolean isInScope(DisplayedTree state, Fact fact) {
    ScopeTree carried = scope.findDescendant(state.getPath(fact.nodeId()));
    return carried != null && (carried.hasFields() || fact.aspect() != Fact.Aspect.FIELD);
  }

  /**
   * Returns the whole tree at {@code base} with the author's later work on top, as the author
   * predicted it or knew it from a verdict. The caller must not modify it.
   *
   * @param includesFailed whether the pending predecessors that failed are applied too
   */
  DisplayedTree reconstructView(long base, boolean includesFailed, OperationFilter filter) {
    return reconstructedViews.computeIfAbsent(
        new ViewKey(base, includesFailed, filter), _ -> buildView(base, includesFailed, filter));
  }

  private DisplayedTree buildView(long base, boolean includesFailed, OperationFilter filter) {
    List<TransactionEntry> predecessors = new ArrayList<>();
    int pendingCount = transaction.getPendingPredecessorCount();
    for (TransactionEntry predecessor = entry.getPredecessor();
        predecessor != null
            && (predecessors.size() < pendingCount || predecessor.getTimestamp() > base);
        predecessor = predecessor.getPredecessor()) {
      predecessors.add(predecessor);
    }
    DisplayedTree result = DisplayedTree.ofSnapshot(tree, base);
    for (int distance = predecessors.size() - 1; distance >= 0; distance--) {
      TransactionEntry predecessor = predecessors.get(distance);
      boolean isPending = distance < pendingCount;
      if (predecessor.isCommitted()
          ? predecessor.getTimestamp() <= base
          : !(isPending && includesFailed)) {
        continue;
      }
      Transaction content = predecessor.decodeContent();
      if (isPending) {
        applyAsPredicted(result, content, content.getOperationsCount(), filter);
        continue;
      }
      for (int i = 0; i < content.getOperationsCount(); i++) {
        Outcome outcome = predecessor.getOutcome(content, i);
        if (filter.includes(outcome.operation())) {
          result.apply(outcome.operation(), outcome.nodeId(), outcome.runsFallback());
        }
      }
    }
    applyAsPredicted(result, transaction, index, filter);
    return result;
  }

  private static void applyAsPredicted(
      DisplayedTree target, Transaction content, int count, OperationFilter filter) {
    for (int i = 0; i < count; i++) {
      Operation operation = content.getOperations(i);
      if (filter.includes(operation) && !ModelOperations.isMalformed(operation)) {
        target.apply(
            operation,
            ModelOperations.getNodeId(content.getId(), i, operation),
            FieldOperation.predictsFallback(operation));
      }
    }
  }
}
