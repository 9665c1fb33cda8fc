package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The five steps that name the cause of a failed guard. Use an instance for one failure. */
final class CauseSearch {
  /** What a verdict that did not commit names. */
  sealed interface Cause {}

  /** The transaction is refused, naming any of {@code writes}, which are of one operation. */
  record Conflict(List<Write> writes) implements Cause {}

  record Dependency(TransactionEntry predecessor) implements Cause {}

  record NoCause() implements Cause {}

  /** A write of another chain, which step 1 can name. */
  private record Candidate(Write write, boolean differsFromBase, boolean differsFromView) {}

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparing(Candidate::differsFromBase)
          .thenComparing(Candidate::differsFromView)
          .thenComparing(Candidate::write, Write.COMMIT_ORDER);

  private final ModelTree tree;
  private final Chain chain;
  private final FailedGuard failure;
  private final Set<Fact> failedFacts;

  /** The failed facts, and the existence of the nodes involved. */
  private final Set<Fact> facts;

  /** For the one counter of a broken bound. Null until it is needed. */
  private @Nullable Boolean hasOwnExtremum;

  CauseSearch(ModelTree tree, Chain chain, Evaluation evaluation) {
    this.tree = tree;
    this.chain = chain;
    failure = Objects.requireNonNull(evaluation.getFailure());
    failedFacts = new HashSet<>(failure.facts());
    facts = new LinkedHashSet<>(failure.facts());
    List<ModelNode> otherNodes = new ArrayList<>();
    for (ByteString id : evaluation.listGuardedNodes()) {
      otherNodes.addAll(evaluation.getPassedNodes(id));
      ModelNode node = tree.findNode(id);
      facts.add(Fact.ofExistence(id));
      if (node != null) {
        node.listEnsuredPath().forEach(step -> facts.add(Fact.ofExistence(step.getId())));
      }
    }

    if (failure.kind() == GuardFailure.NAME_TAKEN) {
      ModelNode holder = tree.getNode(failure.facts().iterator().next().nodeId());
      otherNodes.add(Objects.requireNonNull(holder.getParent()));
    }
    otherNodes.stream()
        .flatMap(node -> node.listEnsuredPath().stream())
        .forEach(node -> facts.add(Fact.ofExistence(node.getId())));
  }

  Cause findCause() {
    if (isErasedGuard()) {
      return Objects.requireNonNullElseGet(
          findOtherWrite(failedFacts, (_, _) -> true, null, Set.of()), NoCause::new);
    }
    Chain.OwnOperation ownCause = failure.ownCause();
    List<Chain.OwnOperation> ownOperations = chain.listOwnOperations();
    List<Fact> expectedFacts =
        failure.kind() == GuardFailure.NAME_TAKEN
            ? failedFacts.stream().filter(fact -> hasExpectedValue(fact, ownOperations)).toList()
            : List.of();
    List<Fact> factsOfStepOne =
        facts.stream().filter(fact -> !expectedFacts.contains(fact)).toList();
    Cause cause =
        ownCause == null
            ? findOtherWrite(
                factsOfStepOne,
                this::isAdverse,
                findFailedOperation(),
                listRequestedChildren(ownOperations))
            : null;
    if (cause != null) {
      return cause;
    }
    Set<Fact> factsOfStepThree = new HashSet<>(facts);
    factsOfStepThree.removeIf(
        fact -> !failedFacts.contains(fact) && tree.getHistory(fact).getValue().getBoolean());
    List<Chain.OwnOperation> related =
        ownCause == null ? filterRelated(ownOperations, facts) : List.of(ownCause);
    cause =
        findOwnCause(
            related, ownCause == null ? filterRelated(ownOperations, factsOfStepThree) : related);
    if (cause == null) {
      cause = findExpansionCause(ownOperations, related);
    }
    if (cause == null) {
      cause = findOtherWrite(expectedFacts, this::isAdverse, null, Set.of());
    }
    return cause == null ? new NoCause() : cause;
  }

  /**
   * Returns what a verdict of waiting work can name: the newest change of a failed fact, or the
   * ending of an involved node.
   */
  List<Write> listWaitingCauses() {
    return facts.stream()
        .filter(
            fact -> failedFacts.contains(fact) || !tree.getHistory(fact).getValue().getBoolean())
        .flatMap(fact -> tree.listHistories(fact).stream())
        .flatMap(
            history ->
                history.getVersionsAbove(0).reversed().stream()
                    .filter(Version::isChange)
                    .map(Version::write)
                    .filter(write -> !write.transaction().equals(chain.getEntry()))
                    .limit(1))
        .distinct()
        .toList();
  }

  /** Returns the nodes that own work placed, and that are or are not children as it requested. */
  private Set<ByteString> listRequestedChildren(List<Chain.OwnOperation> newestFirst) {
    if (failure.kind() != GuardFailure.CHILDREN_CHANGED) {
      return Set.of();
    }
    ModelNode parent = tree.getNode(chain.getOperation().getExpectChildren().getNode());
    Set<ByteString> visited = new HashSet<>(Set.of(parent.getId()));
    Set<ByteString> requested = new HashSet<>();
    for (Chain.OwnOperation own : newestFirst) {
      Outcome plain = Outcome.createPlain(own.transaction(), own.index());
      Operation operation = plain.operation();
      boolean setsParent = operation.hasInsert() || operation.hasEnsure() || operation.hasMove();
      if ((setsParent || ModelOperations.isEnding(operation)) && visited.add(plain.nodeId())) {
        boolean requestsEdge =
            setsParent
                && ModelOperations.getRequestedValue(operation, Fact.Aspect.PARENT)
                    .equals(ModelValues.createReference(parent.getId()));
        ModelNode child = tree.findNode(plain.nodeId());
        if (requestsEdge == (child != null && child.getPosition().isLiveChildOf(parent))) {
          requested.add(plain.nodeId());
        }
      }
    }
    return requested;
  }

  private @Nullable Cause findFailedOperation() {
    Chain.OwnOperation failed = chain.findFailedWriter(facts, _ -> true);
    return failed == null ? null : new Dependency(failed.entry());
  }

  /**
   * Step 1. {@code failedCause} comes before the writes to facts that do not differ from the base.
   * The facts of {@code requestedChildren} count as such.
   */
  private @Nullable Cause findOtherWrite(
      Collection<Fact> searchedFacts,
      BiPredicate<Fact, Version> isAdverse,
      @Nullable Cause failedCause,
      Set<ByteString> requestedChildren) {
    long base = chain.getEffectiveBase();
    List<Candidate> candidates = new ArrayList<>();
    for (Fact fact : searchedFacts) {
      for (Map.Entry<ByteString, FactHistory> entry : tree.getHistoriesByNode(fact).entrySet()) {
        FactHistory history = entry.getValue();
        boolean differs =
            !requestedChildren.contains(entry.getKey())
                && !ModelValues.areEqual(history.getValueAt(base), history.getValue());
        for (Version version : history.getVersionsAbove(base).reversed()) {
          if (isOtherChange(version) && isAdverse.test(fact, version)) {
            candidates.add(
                new Candidate(version.write(), differs, differs && !canOwnWorkDisplay(fact)));
            break;
          }
        }
      }
    }
    if (candidates.isEmpty()) {
      return null;
    }
    Candidate best = Collections.max(candidates, PREFERENCE);
    if (!best.differsFromBase && failedCause != null) {
      return failedCause;
    }
    return createRefusal(
        candidates.stream()
            .filter(candidate -> PREFERENCE.compare(candidate, best) == 0)
            .map(Candidate::write)
            .distinct()
            .toList());
  }

  /** Returns whether a delete or merge failed, and an own operation was to write {@code fact}. */
  private boolean canOwnWorkDisplay(Fact fact) {
    return failure.kind() == GuardFailure.UNSEEN_CHANGE
        && fact.aspect() != Fact.Aspect.CHILDREN
        && chain.listOwnOperations().stream().anyMatch(own -> own.namesAny(Set.of(fact)));
  }

  private boolean isErasedGuard() {
    return failure.kind() == GuardFailure.PREDICATE_FALSE && chain.getOperation().getIsErased();
  }

  /** Each write of the field of an erased guard counts as a change. */
  private boolean isOtherChange(Version version) {
    return !chain.isOwn(version.write()) && (isErasedGuard() || version.isChange());
  }

  /** Returns whether a change moved {@code fact} toward the failure. */
  private boolean isAdverse(Fact fact, Version version) {
    if (!failedFacts.contains(fact) || failure.kind() == GuardFailure.NODE_ENDED) {
      return !version.after().getBoolean() && !tree.getNode(fact.nodeId()).isLive();
    }
    if (failure.kind() != GuardFailure.BOUND_BROKEN
        && failure.kind() != GuardFailure.PREDICATE_FALSE) {
      return true;
    }
    return movesTowardBrokenSide(fact, version) || hasOwnExtremum(fact);
  }

  private boolean movesTowardBrokenSide(Fact fact, Version version) {
    int side =
        FieldOperation.of(chain.getOperation()).getBrokenSide(tree.getHistory(fact).getValue());
    boolean isAdd = chain.getOperation().hasAdd();
    Value before = isAdd ? ModelValues.replaceAbsentWithZero(version.before()) : version.before();
    Value after = isAdd ? ModelValues.replaceAbsentWithZero(version.after()) : version.after();
    return side == 0
        || !ModelValues.areComparable(before, after)
        || side * ModelValues.compare(after, before) > 0;
  }

  /** Behind an own max or min, a write in either direction can have broken the bound. */
  private boolean hasOwnExtremum(Fact fact) {
    if (hasOwnExtremum == null) {
      hasOwnExtremum =
          chain.listOwnOperations().stream()
              .filter(own -> own.getOperation().hasMax() || own.getOperation().hasMin())
              .anyMatch(own -> !own.hasFailed() && own.namesAny(Set.of(fact)));
    }
    return hasOwnExtremum;
  }

  /** Returns the operations that named or wrote one of the facts. */
  private List<Chain.OwnOperation> filterRelated(
      List<Chain.OwnOperation> operations, Set<Fact> searchedFacts) {
    Set<Write> writes = new TreeSet<>(Write.COMMIT_ORDER);
    searchedFacts.stream()
        .flatMap(fact -> tree.listHistories(fact).stream())
        .flatMap(history -> history.getVersionsAbove(chain.getEffectiveBase()).stream())
        .map(Version::write)
        .filter(chain::isOwn)
        .forEach(writes::add);
    return operations.stream()
        .filter(own -> own.namesAny(searchedFacts) || writes.contains(own.createWrite()))
        .toList();
  }

  /** Step 2 on {@code operations}, and then step 3 on {@code possibleCauses}. */
  private @Nullable Cause findOwnCause(
      List<Chain.OwnOperation> operations, List<Chain.OwnOperation> possibleCauses) {
    for (Chain.OwnOperation own : operations) {
      if (own.hasFailed()) {
        return new Dependency(own.entry());
      }
      Write merge = own.getOutcome().merges().stream().max(Write.COMMIT_ORDER).orElse(null);
      if (merge != null && isEarlierCommit(merge.transaction())) {
        return createRefusal(List.of(merge));
      }
    }
    return possibleCauses.stream()
        .sorted(
            Comparator.comparingInt(
                own -> !isUnpredicted(own) ? 2 : own.getOutcome().runsFallback() ? 0 : 1))
        .filter(own -> isEarlierCommit(own.entry()))
        .findFirst()
        .map(own -> createRefusal(List.of(own.createWrite())))
        .orElse(null);
  }

  /**
   * Step 4. Behind an expansion, or a redirect of a {@code related} operation of this transaction,
   * any difference can be the cause.
   */
  private @Nullable Cause findExpansionCause(
      List<Chain.OwnOperation> operations, List<Chain.OwnOperation> related) {
    boolean hasExpansion =
        operations.stream().anyMatch(own -> own.getOperation().getMerge().getWithChildren());
    if ((!hasExpansion || isIndependentOfExpansions())
        && related.stream()
            .noneMatch(
                own -> own.entry().equals(chain.getEntry()) && own.getOutcome().isForwarded())) {
      return null;
    }
    Cause cause = findOtherWrite(chain.getExpansionFacts(), (_, _) -> true, null, Set.of());
    if (cause != null) {
      return cause;
    }
    List<Chain.OwnOperation> earlier =
        operations.stream().filter(own -> !own.entry().equals(chain.getEntry())).toList();
    return Stream.concat(
            earlier.stream().filter(own -> own.hasFailed() || own.createWrite().isExpansion()),
            earlier.stream()
                .filter(
                    own ->
                        own.getOutcome().isForwarded()
                            || (hasExpansion && own.getOutcome().isMispredicted())))
        .findFirst()
        .map(
            own ->
                own.hasFailed()
                    ? new Dependency(own.entry())
                    : createRefusal(List.of(own.createWrite())))
        .orElse(null);
  }

  private boolean isIndependentOfExpansions() {
    boolean observesNothing =
        switch (chain.getOperation().getKindCase()) {
          case INSERT, ENSURE, ADD, MAX, MIN, EXPECT -> true;
          default -> false;
        };
    return observesNothing
        && chain.listEarlierOperations().stream()
            .noneMatch(own -> own.getOperation().getMerge().getWithChildren())
        && facts.stream()
            .filter(
                fact ->
                    fact.aspect() == Fact.Aspect.EXISTENCE && Identifiers.isEnsured(fact.nodeId()))
            .allMatch(
                fact ->
                    isLiveSinceEffectiveBase(tree.findNode(fact.nodeId()))
                        || !canBeCopy(fact.nodeId()));
  }

  private boolean canBeCopy(ByteString nodeId) {
    ModelNode node = tree.findNode(nodeId);
    if (node == null) {
      return canBeBelowExpansion(nodeId, _ -> true, new HashSet<>());
    }
    ByteString parentId = Objects.requireNonNull(node.getParent()).getId();
    Predicate<Chain.OwnOperation> isIntoParent =
        own ->
            own.getOperation().getMerge().getWithChildren()
                && own.getOperation().getMerge().getInto().equals(parentId);
    return canBeBelowExpansion(nodeId, isIntoParent.negate(), new HashSet<>())
        || chain.listOwnOperations().stream()
            .filter(isIntoParent)
            .anyMatch(merge -> canHaveSource(merge, node.getName()));
  }

  private boolean canHaveSource(Chain.OwnOperation merge, String name) {
    ByteString duplicateId = merge.getOperation().getMerge().getNode();
    ByteString sourceId = Identifiers.getEnsuredId(duplicateId, name);
    return tree.findNode(sourceId) != null
        || chain.listOwnOperations().stream()
            .anyMatch(own -> own.namesAny(Set.of(Fact.ofExistence(sourceId))))
        || canBeBelowExpansion(
            duplicateId,
            own -> !own.entry().equals(merge.entry()) || own.index() != merge.index(),
            new HashSet<>());
  }

  private boolean canBeBelowExpansion(
      ByteString nodeId, Predicate<Chain.OwnOperation> isCounted, Set<ByteString> visited) {
    if (!visited.add(nodeId)) {
      return false;
    }
    Fact fact = Fact.of(nodeId, Fact.Aspect.PARENT);
    List<Value> parents = new ArrayList<>();
    for (Chain.OwnOperation own : chain.listOwnOperations()) {
      Operation operation = own.getOperation();
      if (operation.getMerge().getWithChildren()
          && isCounted.test(own)
          && ModelOperations.listNamedNodes(operation).contains(nodeId)) {
        return true;
      }
      if (ModelOperations.listNamedFacts(Outcome.createPlain(own.transaction(), own.index()))
          .contains(fact)) {
        parents.add(ModelOperations.getRequestedValue(operation, Fact.Aspect.PARENT));
      }
    }
    if (nodeId.equals(Identifiers.ROOT_ID)) {
      return false;
    }
    Value parentAtBase = tree.getHistory(fact).getValueAt(chain.getBase());
    if (ModelValues.isAbsent(parentAtBase)
        || chain.listOwnOperations().stream().anyMatch(own -> own.namesAny(Set.of(fact)))) {
      tree.getHistory(fact).getVersionsAbove(0).forEach(version -> parents.add(version.after()));
    } else {
      parents.add(parentAtBase);
    }
    return parents.isEmpty()
        || parents.stream()
            .anyMatch(
                parent -> canBeBelowExpansion(parent.getReference().getNode(), isCounted, visited));
  }

  private boolean isLiveSinceEffectiveBase(@Nullable ModelNode node) {
    return node != null
        && node.isLive()
        && node.getCreation().getTimestamp() <= chain.getEffectiveBase();
  }

  private static boolean isUnpredicted(Chain.OwnOperation own) {
    Outcome outcome = own.getOutcome();
    return outcome.isForwarded() || outcome.isMispredicted() || own.createWrite().isExpansion();
  }

  /** {@code fact} is an existence, parent or name, and {@code operations} are newest first. */
  private boolean hasExpectedValue(Fact fact, List<Chain.OwnOperation> operations) {
    FactHistory history = tree.getHistory(fact);
    Value expected =
        operations.stream()
            .map(own -> Outcome.createPlain(own.transaction(), own.index()))
            .filter(plain -> ModelOperations.listNamedFacts(plain).contains(fact))
            .findFirst()
            .map(plain -> ModelOperations.getRequestedValue(plain.operation(), fact.aspect()))
            .orElseGet(() -> history.getValueAt(chain.getBase()));
    return ModelValues.areEqual(expected, history.getValue());
  }

  private boolean isEarlierCommit(TransactionEntry entry) {
    return !entry.equals(chain.getEntry()) && entry.getTimestamp() > chain.getEffectiveBase();
  }

  /** A write at or below the base was hidden by the predecessor that lowered the base. */
  private Cause createRefusal(List<Write> writes) {
    if (writes.getFirst().getTimestamp() > chain.getBase()) {
      return new Conflict(writes);
    }
    return chain.getFailedPredecessors().stream()
        .filter(predecessor -> predecessor.getEffectiveBase() == chain.getEffectiveBase())
        .<Cause>map(Dependency::new)
        .findFirst()
        .orElseGet(() -> new Conflict(writes));
  }
}
