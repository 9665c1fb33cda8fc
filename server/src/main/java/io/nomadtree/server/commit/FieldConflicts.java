package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out why a guard on a field fails. The cause is an unseen write, the missing write of a
 * failed predecessor, or an own operation whose {@code otherwise} had another outcome than in the
 * author's view. Without any of these, the guard was false at the base.
 */
final class FieldConflicts {
  /** How far to look for a cause when the guard does not hold on the known value either. */
  private static final int MAX_AGE_WITHOUT_KNOWN_CAUSE = 256;

  /** Bounds the search through otherwise lists that set the fields which others guard. */
  private static final int MAX_OTHERWISE_COUNT = 256;

  /** The effect of an own operation in the author's view. */
  private record Step(OwnOperation operation, Value before, Value after) {}

  /** The {@code actual} value of a field after the own operations that are {@code isEarlier}. */
  private record Reading(Cell cell, Value actual, Predicate<OwnOperation> isEarlier) {}

  private final WorkingTree tree;
  private final Chain chain;
  private final KnownState known;
  private final NodeResolver resolver;

  FieldConflicts(WorkingTree tree, Chain chain, KnownState known, NodeResolver resolver) {
    this.tree = tree;
    this.chain = chain;
    this.known = known;
    this.resolver = resolver;
  }

  /** Throws unless the field holds the value that the author knows. */
  void requireKnownValue(Cell cell, GuardFailure guard) {
    Value current = tree.getValue(cell);
    Value knownValue = known.getValue(cell);
    if (!Values.areEqual(current, knownValue)) {
      Failure refusal = findCulprit(readCurrent(cell), guard, knownValue);
      throw refusal != null ? refusal : explainWithoutCulprit(cell, guard, true);
    }
  }

  /** Returns the verdict for an add, max, min or expect that fails with {@code guard}. */
  Failure explainFailedGuard(Operation operation, Cell cell, GuardFailure guard) {
    boolean hasOtherwise = !getFieldOperation(operation).otherwise().isEmpty();
    Predicate<Value> holds =
        value -> {
          GuardFailure failure = FieldRules.checkGuard(operation, value);
          return failure == null || (hasOtherwise && FieldRules.allowsFallback(failure));
        };
    Failure explanation = explainDifference(readCurrent(cell), known.getValue(cell), guard, holds);
    if (explanation == null) {
      explanation = explainByOwnOtherwise(cell, guard, chain.getOperationIndex(), new HashSet<>());
    }
    if (explanation == null) {
      explanation = explainByWriteAboveInheritedBase(cell, guard, holds);
    }
    if (explanation == null) {
      Header merge =
          guard == GuardFailure.PREDICATE_FALSE
              ? resolver.findMergeOfInsertedReference(cell)
              : null;
      merge =
          merge != null
              ? merge
              : resolver.findMergeOfDivertedAdd(
                  cell, getBrokenSide(operation, tree.getValue(cell)));
      explanation = merge == null ? null : Failure.createRefusal(guard, NodeId.ROOT, merge);
    }
    return explanation != null
        ? explanation
        : explainWithoutCulprit(cell, guard, !failsWithoutForwardedAdds(cell, holds));
  }

  /** Returns -1 if {@code value} breaks a lower bound, 1 if an upper one, and otherwise 0. */
  private static int getBrokenSide(Operation operation, Value value) {
    Operation.Builder lowerOnly = operation.toBuilder();
    Operation.Builder upperOnly = operation.toBuilder();
    if (operation.hasAdd()) {
      lowerOnly.getAddBuilder().clearMax();
      upperOnly.getAddBuilder().clearMin();
    } else if (operation.hasExpect() && value.hasDecimal()) {
      lowerOnly.getExpectBuilder().clearMax();
      upperOnly.getExpectBuilder().clearMin();
    }
    return Boolean.compare(
        FieldRules.checkGuard(lowerOnly.build(), value) == null,
        FieldRules.checkGuard(upperOnly.build(), value) == null);
  }

  /**
   * An inherited base is older than the watermark on which the device checked the guard. This names
   * a write that broke the guard, by itself or with the author's later writes on top.
   */
  private @Nullable Failure explainByWriteAboveInheritedBase(
      Cell cell, GuardFailure guard, Predicate<Value> holds) {
    return findVersion(
        cell,
        guard,
        (before, version) -> {
          Deque<OwnOperation> later = new ArrayDeque<>(chain.getOperations(cell));
          later.removeIf(
              own -> !chain.isKnown(own) || own.link().timestamp < version.writer().timestamp());
          Predicate<Value> holdsWithLater =
              value -> holds.test(new KnownState.OwnWrites(null, value, later).getResult());
          return Stream.of(holds, holdsWithLater)
              .anyMatch(test -> test.test(before) && !test.test(version.value()));
        },
        _ -> false,
        MAX_AGE_WITHOUT_KNOWN_CAUSE);
  }

  private Reading readCurrent(Cell cell) {
    return new Reading(cell, tree.getValue(cell), _ -> true);
  }

  /** Explains the actual value, if the known one or the one in the author's view {@code holds}. */
  private @Nullable Failure explainDifference(
      Reading reading, Value knownValue, GuardFailure guard, Predicate<Value> holds) {
    if (holds.test(knownValue)) {
      return findCulprit(reading, guard, knownValue);
    }
    // A forwarded add that ran its otherwise has changed this field neither in the view nor now.
    KnownState.OwnWrites writes =
        known.getOwnWrites(
            reading.cell,
            reading.isEarlier.and(
                own -> chain.isInView(own) && !(own.isFallback() && isUnexpectedAdd(own))));
    Deque<Step> steps = replay(writes, this::applyInView);
    if (!steps.isEmpty() && !holds.test(steps.getFirst().after)) {
      // On data that it does not carry, a device predicts nothing.
      steps =
          replay(
              writes, (own, value) -> chain.isFailed(own) ? own.predict(value) : own.apply(value));
    }
    Value viewValue = steps.isEmpty() ? writes.start() : steps.getFirst().after;

    if (!holds.test(viewValue)) {
      return null;
    }
    BiPredicate<Value, Value> helps = movesToward(guard, viewValue, reading.actual);
    for (Step step : steps) {
      if (chain.isFailed(step.operation)
          && (!FieldRules.isRelative(step.operation.kind())
              || helps.test(step.before, step.after))) {
        return KnownState.toDependency(guard, step.operation);
      }
    }
    if (writes.end() != null && chain.isFailed(writes.end())) {
      return KnownState.toDependency(guard, writes.end());
    }
    // Even an addition toward a bound helps, if it makes a later one run its otherwise.
    Step failed =
        steps.stream().filter(step -> chain.isFailed(step.operation)).findFirst().orElse(null);
    if (failed != null
        && steps.stream()
            .anyMatch(step -> isMispredicted(step) && step.operation.link() == chain.getCurrent())
        && !holds.test(
            writes.getResult(
                (own, value) -> chain.isFailed(own) ? value : applyInView(own, value)))) {
      return KnownState.toDependency(guard, failed.operation);
    }
    return explainDifferenceFromView(reading, guard, viewValue, steps);
  }

  /**
   * Explains why the field does not hold {@code viewValue}. While both values have one type, a
   * write that changed the type has no direction, and is named only if nothing else explains it.
   */
  private @Nullable Failure explainDifferenceFromView(
      Reading reading, GuardFailure guard, Value viewValue, Deque<Step> steps) {
    Cell cell = reading.cell;
    UnaryOperator<Value> normalize =
        guard == GuardFailure.BOUND_BROKEN ? FieldConflicts::toCounter : UnaryOperator.identity();
    BiPredicate<Value, Value> keepsType =
        (before, after) -> Values.areComparable(normalize.apply(before), normalize.apply(after));
    BiPredicate<Value, Value> isCause = movesToward(guard, reading.actual, viewValue);
    // The known value fails too, so an unseen write can have done no more than restore it.
    Failure explanation =
        explainByMisprediction(
            cell,
            steps.stream()
                .filter(step -> isCause.test(step.after, step.operation.apply(step.before)))
                .toList(),
            guard);
    if (explanation == null) {
      explanation =
          findWrite(
              cell,
              guard,
              keepsType.test(viewValue, reading.actual) ? isCause.and(keepsType) : isCause);
    }
    if (explanation == null) {
      explanation = explainByMisprediction(cell, steps, guard);
    }
    if (explanation == null) {
      explanation = findCulprit(reading, guard, viewValue);
    }
    return explanation != null
        ? explanation
        : steps.stream()
            .map(Step::operation)
            .filter(chain::isFailed)
            .findFirst()
            .map(failed -> KnownState.toDependency(guard, failed))
            .orElse(null);
  }

  /** A device predicts the outcome of an {@code otherwise} until it has the verdict. */
  private Value applyInView(OwnOperation own, Value value) {
    return chain.wasPending(own.link()) ? own.predict(value) : own.apply(value);
  }

  /** Returns the steps of {@code writes}, newest first. */
  private static Deque<Step> replay(
      KnownState.OwnWrites writes, BiFunction<OwnOperation, Value, Value> effect) {
    Deque<Step> steps = new ArrayDeque<>();
    Value value = writes.start();
    for (OwnOperation operation : writes.operations()) {
      steps.addFirst(new Step(operation, value, effect.apply(operation, value)));
      value = steps.getFirst().after;
    }
    return steps;
  }

  /**
   * Covers an own add to the field that ran its otherwise against the view, or the reverse. One of
   * the current transaction is not committed, so the write that decided it is named.
   */
  private @Nullable Failure explainByMisprediction(
      Cell cell, Collection<Step> steps, GuardFailure guard) {
    for (Step step : steps) {
      OwnOperation add = step.operation;
      if (isMispredicted(step)) {
        Writer writer = add.link().getWriter(add.index());
        Failure refusal =
            add.link() != chain.getCurrent()
                ? Failure.createRefusal(guard, writer, add.node())
                : findWrite(
                    cell,
                    guard,
                    movesToward(
                        GuardFailure.BOUND_BROKEN, getValueBefore(cell, writer), step.before));
        if (refusal != null) {
          return refusal;
        }
      }
    }
    return null;
  }

  private boolean isMispredicted(Step step) {
    OwnOperation add = step.operation;
    return add.kind() == OperationKind.ADD
        && chain.isKnown(add)
        && chain.wasPending(add.link())
        && !isForwardedAdd(add)
        && add.isFallback() != add.predictsFallback(step.before);
  }

  /** Returns the value that an earlier operation of the current transaction found. */
  private Value getValueBefore(Cell cell, Writer writer) {
    Writer creator = tree.getHeader(cell.node()).creator();
    int age = 0;
    while (writer.isAfter(creator) && !writer.isAfter(tree.getVersion(cell, age).writer())) {
      age++;
    }
    return tree.getVersion(cell, age).value();
  }

  /**
   * Covers a field that an own {@code otherwise} list sets. Its node is new, so the device checked
   * the guard, and the list must have had another outcome there. The refusal names the guarded
   * operation, unless that is part of the current transaction and therefore not committed.
   */
  private @Nullable Failure explainByOwnOtherwise(
      Cell cell, GuardFailure guard, int readerIndex, Set<Integer> visitedIndexes) {
    Writer creator = tree.getHeader(cell.node()).creator();
    Chain.Link link = creator.timestamp() > chain.getBase() ? chain.findLink(creator) : null;
    if (link == null) {
      return null;
    }
    for (int index : listGuardedOperations(link, cell, readerIndex)) {
      FieldRules.FieldOperation guarded = getFieldOperation(link.transaction.getOperations(index));
      Cell guardedCell = new Cell(link.getEffectiveNode(index, guarded.node()), guarded.field());
      Failure explanation =
          link == chain.getCurrent()
              ? explainOutcome(index, guardedCell, guard, visitedIndexes)
              : Failure.createRefusal(guard, link.getWriter(index), guardedCell.node());
      if (explanation != null) {
        return explanation;
      }
    }
    return null;
  }

  /** Explains why the otherwise of the earlier operation {@code index} ran, or did not. */
  private @Nullable Failure explainOutcome(
      int index, Cell guardedCell, GuardFailure guard, Set<Integer> visitedIndexes) {
    if (visitedIndexes.size() == MAX_OTHERWISE_COUNT || !visitedIndexes.add(index)) {
      return null;
    }
    Chain.Link link = chain.getCurrent();
    Operation operation = link.transaction.getOperations(index);
    Reading reading =
        new Reading(
            guardedCell,
            getValueBefore(guardedCell, link.getWriter(index)),
            own -> own.isBefore(link, index));
    Failure explanation =
        explainDifference(
            reading,
            known.getOwnWrites(guardedCell, reading.isEarlier.and(chain::isKnown)).getResult(),
            guard,
            value ->
                (FieldRules.checkGuard(operation, value) == null)
                    == link.fallbackIndexes.contains(index));
    if (explanation == null) {
      explanation = explainByOwnOtherwise(guardedCell, guard, index, visitedIndexes);
    }
    if (explanation != null) {
      return explanation;
    }
    // A merge can have sent the guarded operation, or an add before it, to another field than the
    // one in the view.
    Predicate<NodeId> isTarget = guardedCell.node()::equals;
    Header merge = resolver.findUnseenMerge(link, index, isTarget);
    for (OwnOperation own : List.copyOf(chain.getOperations(guardedCell)).reversed()) {
      if (merge == null
          && reading.isEarlier.test(own)
          && chain.isKnown(own)
          && isUnexpectedAdd(own)
          && !own.isFallback()) {
        merge = resolver.findUnseenMerge(own.link(), own.index(), isTarget);
      }
    }
    return merge == null ? null : Failure.createRefusal(guard, NodeId.ROOT, merge);
  }

  /**
   * Returns the operations whose otherwise sets {@code cell}: those that ran first, newest first.
   */
  private List<Integer> listGuardedOperations(Chain.Link link, Cell cell, int readerIndex) {
    ByteString node = cell.node().toBytes();
    int operationCount =
        link == chain.getCurrent() ? readerIndex : link.transaction.getOperationsCount();
    List<Integer> indexes = new ArrayList<>();
    for (int index = operationCount - 1; index >= 0; index--) {
      FieldRules.FieldOperation field =
          FieldRules.getFieldOperation(link.transaction.getOperations(index));
      if (field != null
          && field.otherwise().stream()
              .anyMatch(set -> set.getNode().equals(node) && set.getField().equals(cell.name()))) {
        indexes.add(index);
      }
    }
    indexes.sort(Comparator.comparing(index -> !link.fallbackIndexes.contains(index)));
    return indexes;
  }

  private static FieldRules.FieldOperation getFieldOperation(Operation operation) {
    return Objects.requireNonNull(FieldRules.getFieldOperation(operation));
  }

  /**
   * Returns a test of whether a write moved the value in the direction from {@code origin} to
   * {@code target}.
   */
  private static BiPredicate<Value, Value> movesToward(
      GuardFailure guard, Value target, Value origin) {
    if (guard != GuardFailure.BOUND_BROKEN) {
      return (before, after) -> movesToward(target, origin, before, after);
    }
    return (before, after) ->
        movesToward(toCounter(target), toCounter(origin), toCounter(before), toCounter(after));
  }

  private static boolean movesToward(Value target, Value origin, Value before, Value after) {
    if (!Values.areComparable(before, after)) {
      return !Values.areEqual(before, after);
    }
    Value start = toCounter(origin);
    // A write that keeps the type is not why the types differ.
    if (!Values.areComparable(target, start) || !Values.areComparable(target, after)) {
      return false;
    }
    int direction = Integer.signum(Values.compare(after, before));
    return direction != 0 && direction == Integer.signum(Values.compare(target, start));
  }

  private static Value toCounter(Value value) {
    return Values.isAbsent(value) ? Values.ofDecimal(BigDecimal.ZERO) : value;
  }

  /** Names the unseen operation because of which the field does not hold {@code knownValue}. */
  private @Nullable Failure findCulprit(Reading reading, GuardFailure guard, Value knownValue) {
    Cell cell = reading.cell;
    BiPredicate<Value, Value> isCause = movesToward(guard, reading.actual, knownValue);
    Failure refusal = findWrite(cell, guard, isCause);
    // A write also matters if it decides what an own max or min finds: a value, or none.
    return refusal != null
        ? refusal
        : findWrite(cell, guard, (before, after) -> before.getKindCase() != after.getKindCase());
  }

  /**
   * Names the last unseen write whose values before and after meet {@code isCause}, unless it left
   * the field with the value that the author knows for that moment.
   */
  private @Nullable Failure findWrite(
      Cell cell, GuardFailure guard, BiPredicate<Value, Value> isCause) {
    return findVersion(
        cell,
        guard,
        (before, version) -> isCause.test(before, version.value()),
        version -> restoresKnownValue(cell, version),
        Integer.MAX_VALUE);
  }

  private boolean restoresKnownValue(Cell cell, FieldVersion version) {
    long timestamp = version.writer().timestamp();
    KnownState.OwnWrites earlier =
        known.getOwnWrites(cell, own -> chain.isKnown(own) && own.link().timestamp < timestamp);
    return Values.areEqual(version.value(), earlier.getResult());
  }

  /**
   * Names the last unseen version, among {@code maxAge}, that meets {@code isCause} with the value
   * before it, unless it {@code isHarmless}.
   */
  private @Nullable Failure findVersion(
      Cell cell,
      GuardFailure guard,
      BiPredicate<Value, FieldVersion> isCause,
      Predicate<FieldVersion> isHarmless,
      int maxAge) {
    Writer creator = tree.getHeader(cell.node()).creator();
    for (int age = 0; age < maxAge; age++) {
      FieldVersion version = tree.getVersion(cell, age);
      if (version.writer().timestamp() <= chain.getBase()) {
        return null;
      }
      boolean isCreation = version.writer().equals(creator);
      Header reset =
          isCreation && maxAge == Integer.MAX_VALUE ? known.findUnseenReset(cell.node()) : null;
      if (reset != null && wasSetBefore(cell, reset.writer())) {
        return Failure.createRefusal(guard, cell.node(), reset);
      }
      // A relative write shows what it changed only while the version before it is retained.
      if (FieldRules.isRelative(version.writer().kind())
          && tree.isBelowHorizon(version.writer().timestamp() - 1)) {
        return null;
      }
      if (!chain.isSeen(version.writer())
          && isCause.test(
              isCreation ? Values.ABSENT : tree.getVersion(cell, age + 1).value(), version)) {
        return isHarmless.test(version)
            ? null
            : Failure.createRefusal(guard, version.writer(), cell.node());
      }
      if (isCreation) {
        return null;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code reset} removed something that the known value of the field builds on.
   */
  private boolean wasSetBefore(Cell cell, Writer reset) {
    KnownState.OwnWrites writes = known.getOwnWrites(cell, chain::isKnown);
    return !Values.isAbsent(writes.start())
        || writes.operations().stream().anyMatch(own -> own.link().timestamp < reset.timestamp());
  }

  /**
   * Returns whether merges forwarded pending additions to the field, and are not why the guard
   * fails.
   */
  private boolean failsWithoutForwardedAdds(Cell cell, Predicate<Value> holds) {
    Predicate<OwnOperation> isExpected = own -> !isUnexpectedAdd(own);
    KnownState.OwnWrites inView = known.getOwnWrites(cell, isExpected.and(chain::isInView));
    return chain.findLast(cell, FieldConflicts::isForwardedAdd) != null
        && !holds.test(known.getOwnWrites(cell, isExpected.and(chain::isKnown)).getResult())
        && !holds.test(inView.getResult())
        && !holds.test(inView.getResult(this::applyInView));
  }

  private static boolean isForwardedAdd(OwnOperation own) {
    return own.kind() == OperationKind.ADD && own.link().redirects.containsKey(own.index());
  }

  /** Returns whether the author's view had this add on another field. */
  private boolean isUnexpectedAdd(OwnOperation own) {
    return isForwardedAdd(own) && chain.wasPending(own.link());
  }

  private Failure explainWithoutCulprit(Cell cell, GuardFailure guard, boolean includesAdds) {
    if (tree.isBelowHorizon(chain.getBase())
        && tree.getVersion(cell, 0).writer().timestamp() > chain.getBase()) {
      return Failure.createHistoryPruned();
    }
    return resolver.explainWithoutCulprit(
        guard,
        List.of(cell),
        own -> includesAdds || own.kind() != OperationKind.ADD,
        "the guard on field \"" + cell.name() + "\" of node " + cell.node() + " is false");
  }
}
