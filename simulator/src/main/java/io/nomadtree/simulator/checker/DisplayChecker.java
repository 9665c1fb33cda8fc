package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.simulator.checker.Display.OperationFilter;
import io.nomadtree.simulator.checker.Fact.Aspect;
import io.nomadtree.simulator.checker.Findings.Counter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asserts the invariant behind the guards: no commit overwrites or discards what its author was not
 * shown, and no effect of a failed transaction commits. It uses the recorded views and the
 * committed tree, and no guard. It also counts the failures that the contract accepts out of
 * caution.
 */
final class DisplayChecker {
  private final HistoryIndex history;
  private final ModelTree tree;
  private final Findings findings;

  DisplayChecker(HistoryIndex history, ModelTree tree, Findings findings) {
    this.history = history;
    this.tree = tree;
    this.findings = findings;
  }

  /** Checks the chain's next operation, before it is applied. */
  void checkCommittedOperation(Chain chain, Outcome outcome) {
    Operation operation = outcome.operation();
    boolean isChecked =
        switch (operation.getKindCase()) {
          case SET, REPOINT, MOVE, RENAME, DELETE, MERGE, EXPECT_CHILDREN -> true;
          default -> false;
        };
    Display display = isChecked ? findDisplay(chain) : null;
    if (display == null || !tree.getNode(outcome.nodeId()).isLive()) {
      return;
    }
    findings.addCount(Counter.DISPLAYED_OPERATIONS, 1);
    DisplayedTree committed = DisplayedTree.ofSnapshot(tree, Long.MAX_VALUE);
    if (ModelOperations.isEnding(operation)) {
      checkEnding(chain, display, committed);
    } else if (operation.hasExpectChildren()) {
      Set<ByteString> children = committed.listChildren(outcome.nodeId());
      if (!display.getView().listChildren(outcome.nodeId()).equals(children)
          && !reconstructView(chain, display).listChildren(outcome.nodeId()).equals(children)) {
        reportUnseen(chain, "validates", Fact.of(outcome.nodeId(), Aspect.CHILDREN));
      }
    } else {
      Fact fact = ModelOperations.listNamedFacts(outcome).getFirst();
      Value value = committed.getValue(fact);
      committed.apply(operation, outcome.nodeId(), /* runsFallback= */ false);
      if (!committed.hasValue(fact, value) && !isShown(chain, display, fact, value)) {
        reportUnseen(chain, "overwrites", fact);
      }
      checkConsent(chain, display, fact);
    }
  }

  /** A retry's write that is not replayed is a consent, so it must have observed the new view. */
  private void checkConsent(Chain chain, Display display, Fact fact) {
    Operation operation = chain.getOperation();
    SetField set = operation.hasRepoint() ? operation.getRepoint() : operation.getSet();
    if (chain.getTransaction().hasFirstAttempt()
        && !operation.getIsReplayed()
        && set.hasObserved()
        && display.getView().isLive(fact.nodeId())
        && !display.getView().hasValue(fact, set.getObserved())) {
      reportUnseen(chain, "claims consent to", fact);
    }
  }

  /** Counts or reports a failure of the chain's next operation that its view did not justify. */
  void checkFailure(Chain chain, FailedGuard guard, List<Write> conflictWrites) {
    Transaction transaction = chain.getTransaction();
    Display display = findDisplay(chain);
    if (display == null || chain.isRecovered() || transaction.hasFirstAttempt()) {
      return;
    }
    DisplayedTree committed = DisplayedTree.ofSnapshot(tree, Long.MAX_VALUE);
    DisplayedTree view = display.getView();
    Operation operation = chain.getOperation();
    boolean isCautious =
        guard.kind() == GuardFailure.UNSEEN_CHANGE
            && isSubset(committed.listLosses(operation), view.listLosses(operation))
            && isSubset(
                committed.listReferencesInto(operation), view.listReferencesInto(operation));
    boolean isImprecise = isResultDisplayed(chain, guard, display, conflictWrites);
    findings.addCount(Counter.CAUTIOUS_FAILURES, isCautious ? 1 : 0);
    findings.addCount(Counter.IMPRECISE_CONFLICTS, isImprecise ? 1 : 0);
    if ((isCautious || isImprecise) && isOrder(transaction)) {
      report(chain, Promise.JUSTIFIED_REFUSAL, "an order fails on data that its view displayed");
    }
    Verdict verdict = chain.getEntry().getVerdict();
    boolean isBehindExpansion =
        chain.listEarlierOperations().stream().anyMatch(own -> own.createWrite().isExpansion());
    if (verdict.getError().getCode() == ErrorCode.GUARD_FALSE_AT_BASE
        && !verdict.hasDependsOn()
        && !(guard.kind() == GuardFailure.UNSEEN_CHANGE && isBehindExpansion)
        && guard.kind() != GuardFailure.NODE_REDIRECTED // No view shows a redirect.
        && !guard.isLeftToCommit()
        && isCheckedOnDevice(chain)) {
      report(
          chain,
          Promise.JUSTIFIED_REFUSAL,
          "it is invalid for " + guard + ", but the device checked that guard on the whole tree");
    }
  }

  private void checkEnding(Chain chain, Display display, DisplayedTree committed) {
    Operation operation = chain.getOperation();
    Map<Fact, Value> losses = committed.listLosses(operation);

    losses.forEach(
        (fact, value) -> {
          boolean isNodeShown =
              display.losesFact(display.getView(), fact.nodeId())
                  || isUncarriedLoss(chain, display, fact.nodeId())
                  || isHiddenSinceEffectiveBase(chain, display, fact.nodeId());
          if (!isNodeShown
              || (fact.aspect() != Aspect.EXISTENCE && !isShown(chain, display, fact, value))) {
            reportUnseen(chain, "discards", fact);
          }
        });
    committed
        .listReferencesInto(operation)
        .forEach(
            (fact, value) -> {
              if (!losses.containsKey(fact) && !isShown(chain, display, fact, value)) {
                reportUnseen(chain, "ends the target of", fact);
              }
            });
    if (operation.hasMerge()) {
      checkCopies(chain, display, committed, losses.keySet());
    }
  }

  /** Checks that a merge's transaction has not copied a value that a failed predecessor wrote. */
  private void checkCopies(
      Chain chain, Display display, DisplayedTree committed, Set<Fact> losses) {
    // A write is the author's own, and counts as a copy only if it replaces a value that the merge
    // discards.
    Map<Fact, Value> displayed = display.getView().listLosses(chain.getOperation());
    for (Chain.OwnOperation own : chain.listEarlierOperations()) {
      SetField set = own.getOperation().getSet();
      if (!own.getOperation().hasSet() || !Identifiers.isEnsured(set.getNode())) {
        continue;
      }
      displayed.forEach(
          (fact, value) -> {
            if (fact.field().equals(set.getField())
                && ModelValues.areEqual(value, set.getValue())
                && Identifiers.isEnsured(fact.nodeId())
                && tree.getNode(set.getNode()).getName().equals(getDisplayedName(display, fact))
                && losses.contains(fact)
                && !committed.hasValue(fact, value)
                && chain.findFailedWriter(Set.of(fact), _ -> true) != null) {
              report(chain, Promise.NO_UNSEEN_LOSS, "it copies a failed write to the " + fact);
            }
          });
    }
  }

  private static String getDisplayedName(Display display, Fact fact) {
    return display.getView().getValue(Fact.of(fact.nodeId(), Aspect.NAME)).getText();
  }

  /**
   * A value counts as shown if the view displayed it. Otherwise it must follow from a snapshot and
   * the author's own committed work, and the view must have had a reason not to display it.
   */
  private boolean isShown(Chain chain, Display display, Fact fact, Value value) {
    Write lastWrite = tree.getHistory(fact).findLastWrite();
    if (lastWrite == null) {
      // Nobody has ever written the field.
      return true;
    }
    boolean isOwn = chain.isOwn(lastWrite);
    // A view also lacks a field that it does not carry.
    if (display.getView().hasValue(fact, value)
        && (!ModelValues.isAbsent(value)
            || isOwn
            || chain.isReplayed()
            || display.isCarried(fact))) {
      return true;
    }
    if (chain.isReplayed()) {
      return lastWrite.transaction().equals(chain.getEntry());
    }
    // The author named this parent, although the move can have formed a cycle in the view.
    if (lastWrite.kind() == OperationKind.MOVE
        && chain.isOwn(lastWrite)
        && !chain.getOwnOperation(lastWrite).getOutcome().isForwarded()) {
      return true;
    }
    if (isChangedByOthersAboveBase(chain, display, fact, value)) {
      return false;
    }
    // An own delete or merge can hide a value in the view, and leave it in place at its commit.
    if (isHiddenByOwnEnding(chain, display, fact)
        && (reconstructWithoutEndings(chain, display).hasValue(fact, value)
            || display
                .reconstructView(
                    chain.getEffectiveBase(), false, OperationFilter.WITHOUT_EXPANSIONS)
                .hasValue(fact, value))) {
      return true;
    }
    boolean isHidden =
        !chain.getFailedPredecessors().isEmpty()
            || !display.isCarried(fact)
            || isLastChangedByChain(chain, fact);
    return isHidden
        && (reconstructView(chain, display).hasValue(fact, value)
            || (!display.isCarried(fact)
                && Stream.of(false, true)
                    .anyMatch(
                        includesFailed ->
                            display
                                .reconstructView(
                                    chain.getBase(), includesFailed, OperationFilter.ALL)
                                .hasValue(fact, value))));
  }

  /** Returns whether only writes that changed nothing follow the last own write of a fact. */
  private boolean isLastChangedByChain(Chain chain, Fact fact) {
    return tree.getHistory(fact).getVersionsAbove(0).reversed().stream()
        .filter(version -> version.isChange() || chain.isOwn(version.write()))
        .limit(1)
        .anyMatch(version -> chain.isOwn(version.write()));
  }

  /** Own work cannot have hidden a {@code value} that another chain changed above the base. */
  private boolean isChangedByOthersAboveBase(Chain chain, Display display, Fact fact, Value value) {
    return tree.getHistory(fact).getVersionsAbove(chain.getBase()).reversed().stream()
            .takeWhile(version -> !chain.isOwn(version.write()) || version.write().isRelative())
            .anyMatch(version -> !chain.isOwn(version.write()) && version.isChange())
        && !display.getSnapshot(chain.getBase()).hasValue(fact, value)
        && !display
            .reconstructView(chain.getBase(), true, OperationFilter.ALL)
            .hasValue(fact, value);
  }

  /** Returns whether an own delete or merge can have changed what the view has for {@code fact}. */
  private static boolean isHiddenByOwnEnding(Chain chain, Display display, Fact fact) {
    if (chain.listOwnOperations().stream()
        .noneMatch(own -> ModelOperations.isEnding(own.getOperation()))) {
      return false;
    }
    return !display.getView().isLive(fact.nodeId())
        || !display.isCarried(fact)
        || Stream.of(chain.getBase(), chain.getEffectiveBase())
            .anyMatch(base -> isChangedByEndings(display, fact, base, /* includesFailed= */ true))
        || (chain.findFailedWriter(Set.of(fact), _ -> true) != null
            && isChangedByEndings(
                display, fact, chain.getEffectiveBase(), /* includesFailed= */ false));
  }

  private static boolean isChangedByEndings(
      Display display, Fact fact, long base, boolean includesFailed) {
    DisplayedTree withoutEndings =
        display.reconstructView(base, includesFailed, OperationFilter.WITHOUT_ENDINGS);
    return !display
        .reconstructView(base, includesFailed, OperationFilter.ALL)
        .hasValue(fact, withoutEndings.getValue(fact));
  }

  /** An uncarried node counts as shown where the base and the author's own work put it. */
  private boolean isUncarriedLoss(Chain chain, Display display, ByteString id) {
    Operation operation = chain.getOperation();
    if (chain.isReplayed()) {
      return tree.getNode(id).getCreation().transaction().equals(chain.getEntry());
    }
    boolean wasToBeMovedOut = isBelowFailedExpansion(chain, id);
    return !isNamesake(operation, id)
        && (!display.isCarried(Fact.ofExistence(id)) || isCreatedOutsideView(chain, display, id))
        // No view can show what an own delete or merge does with uncarried nodes.
        && (wasToBeMovedOut ? Stream.of(OperationFilter.ALL) : Stream.of(OperationFilter.values()))
            .filter(
                filter ->
                    filter != OperationFilter.WITHOUT_ENDINGS
                        || isKnownAt(chain, id, chain.getBase()))
            .map(filter -> display.reconstructView(chain.getBase(), true, filter))
            .anyMatch(state -> display.losesFact(state, id));
  }

  /** Returns whether this transaction created the node below one that the view lacks. */
  private boolean isCreatedOutsideView(Chain chain, Display display, ByteString id) {
    return tree.getNode(id).getCreation().transaction().equals(chain.getEntry())
        && !display.getView().isAttached(id);
  }

  /** The view lacks the named node and this one, which the effective base had in its subtree. */
  private boolean isHiddenSinceEffectiveBase(Chain chain, Display display, ByteString id) {
    Operation operation = chain.getOperation();
    ByteString topId = ModelOperations.listNamedNodes(operation).getFirst();
    Set<Fact> parents =
        tree.getNode(id).listLineage().stream()
            .map(ModelNode::getId)
            .takeWhile(step -> !step.equals(topId))
            .map(step -> Fact.of(step, Aspect.PARENT))
            .collect(Collectors.toSet());
    return !chain.isReplayed()
        && !isNamesake(operation, id)
        && isKnownAt(chain, id, chain.getEffectiveBase())
        && chain.findFailedWriter(parents, Operation::hasMove) == null
        && !isBelowFailedExpansion(chain, id)
        && !display.getView().isLive(topId)
        && !display.getView().isLive(id)
        && Stream.of(reconstructView(chain, display), reconstructWithoutEndings(chain, display))
            .anyMatch(state -> display.losesFact(state, id));
  }

  /** Returns false if only another device has created the node, or ensured it again, above base. */
  private boolean isKnownAt(Chain chain, ByteString id, long base) {
    Write creation = tree.getNode(id).getCreation();
    return creation.getTimestamp() <= base
        || chain.isOwn(creation)
        || chain.listOwnOperations().stream()
            .filter(own -> own.entry().getTimestamp() > creation.getTimestamp())
            .anyMatch(
                own -> own.getOperation().hasEnsure() && own.getOutcome().nodeId().equals(id));
  }

  /** A namesake that the view lacked was never shown as a duplicate. */
  private static boolean isNamesake(Operation operation, ByteString id) {
    return operation.getMerge().getWithChildren() && !id.equals(operation.getMerge().getNode());
  }

  /** Returns whether a failed mergeWithChildren named an ancestor, up to the named node. */
  private boolean isBelowFailedExpansion(Chain chain, ByteString id) {
    ByteString topId = ModelOperations.listNamedNodes(chain.getOperation()).getFirst();
    Set<Fact> ancestors =
        Stream.concat(
                tree.getNode(id).listLineage().stream()
                    .map(ModelNode::getId)
                    .takeWhile(step -> !step.equals(topId)),
                Stream.of(topId))
            .skip(1)
            .map(Fact::ofExistence)
            .collect(Collectors.toSet());
    return chain.findFailedWriter(ancestors, own -> own.getMerge().getWithChildren()) != null;
  }

  /** Returns the view that the author would have had without the predecessors that failed. */
  private static DisplayedTree reconstructView(Chain chain, Display display) {
    return display.reconstructView(
        chain.getEffectiveBase(), /* includesFailed= */ false, OperationFilter.ALL);
  }

  private static DisplayedTree reconstructWithoutEndings(Chain chain, Display display) {
    return display.reconstructView(
        chain.getEffectiveBase(), /* includesFailed= */ false, OperationFilter.WITHOUT_ENDINGS);
  }

  /** Returns whether the device had the whole tree, and each node that was named so far. */
  private boolean isCheckedOnDevice(Chain chain) {
    Transaction transaction = chain.getTransaction();
    for (int index = 0; index <= chain.getIndex(); index++) {
      Display display = Objects.requireNonNull(createDisplay(chain.getEntry(), transaction, index));
      if (!display.carriesWholeTree()
          || !ModelOperations.listNamedNodes(transaction.getOperations(index)).stream()
              .allMatch(id -> display.getView().isLive(id) && !display.isStub(id))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the display of the attempt that made the chain's next operation, or null. */
  private @Nullable Display findDisplay(Chain chain) {
    Operation operation = chain.getOperation();
    if (!history.hasViews() || history.isInherited(chain.getEntry())) {
      return null;
    }
    if (!operation.getIsReplayed()) {
      return createDisplay(chain.getEntry(), chain.getTransaction(), chain.getIndex());
    }
    Operation original = operation.toBuilder().clearIsReplayed().build();
    for (TransactionEntry attempt :
        history.listAttempts(chain.getTransaction().getFirstAttempt())) {
      Transaction content = attempt.decodeContent();
      int index = content.getOperationsList().indexOf(original);
      if (index >= 0) {
        return createDisplay(attempt, content, index);
      }
    }
    return null;
  }

  private @Nullable Display createDisplay(TransactionEntry entry, Transaction content, int index) {
    ViewEvent event = history.findView(entry.getId());
    return event == null ? null : new Display(tree, entry, content, index, event);
  }

  /** Returns whether the view showed all that the operation of {@code writes} changed. */
  private boolean isResultDisplayed(
      Chain chain, FailedGuard guard, Display display, List<Write> writes) {
    DisplayedTree committed = DisplayedTree.ofSnapshot(tree, Long.MAX_VALUE);
    DisplayedTree view = display.getView();
    // No view shows where a merge forwards this operation or an earlier one.
    boolean isForwarded =
        ModelOperations.listNamedNodes(chain.getOperation()).stream()
                .anyMatch(
                    id ->
                        !view.isLive(id)
                            || (!committed.isLive(id) && guard.kind() != GuardFailure.NODE_MISSING))
            || chain.listOwnOperations().stream()
                .anyMatch(own -> !Collections.disjoint(own.getOutcome().merges(), writes));
    List<Fact> changedFacts = listChangedFacts(writes);
    return !isForwarded
        && !changedFacts.isEmpty()
        && changedFacts.stream()
            .allMatch(
                fact ->
                    view.isLive(fact.nodeId())
                        && view.hasValue(fact, committed.getValue(fact))
                        && display.isCarried(fact));
  }

  private List<Fact> listChangedFacts(List<Write> writes) {
    List<Fact> facts = new ArrayList<>();
    for (ModelNode node : writes.isEmpty() ? List.<ModelNode>of() : tree.getNodes()) {
      facts.addAll(Fact.listPosition(node.getId()));
      node.getFields().keySet().forEach(field -> facts.add(Fact.ofField(node.getId(), field)));
    }
    facts.removeIf(
        fact ->
            tree.getHistory(fact).getVersionsAbove(0).stream()
                .noneMatch(version -> version.isChange() && writes.contains(version.write())));
    return facts;
  }

  /** An order has only inserts, ensures, additions and guards with {@code otherwise}. */
  private static boolean isOrder(Transaction transaction) {
    return transaction.getOperationsList().stream()
        .allMatch(
            operation ->
                operation.hasInsert()
                    || operation.hasEnsure()
                    || operation.hasAdd()
                    || operation.getExpect().getOtherwiseCount() > 0);
  }

  private static boolean isSubset(Map<Fact, Value> part, Map<Fact, Value> whole) {
    return part.entrySet().stream()
        .allMatch(
            entry ->
                ModelValues.areEqual(
                    entry.getValue(), whole.getOrDefault(entry.getKey(), ModelValues.ABSENT)));
  }

  private void reportUnseen(Chain chain, String verb, Fact fact) {
    report(
        chain,
        Promise.NO_UNSEEN_LOSS,
        "operation %d %s the %s, which its author was not shown"
            .formatted(chain.getIndex(), verb, fact));
  }

  private void report(Chain chain, Promise promise, String message) {
    findings.reportAt(chain.getEntry().getTimestamp(), promise, chain.getEntry() + ": " + message);
  }
}
