package io.nomadtree.server.commit;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Explains why a field differs from the author's view, which had the effects of failed predecessors
 * and the predicted outcomes of {@code otherwise} lists.
 */
record ViewDifferences(WorkingTree tree, Chain chain, KnownState known, UnseenWrites unseenWrites) {
  /** The effect of an own operation in the author's view. */
  private record Step(OwnOperation operation, Value before, Value after) {}

  /** Explains the actual value, if the known one or the one in the author's view {@code holds}. */
  @Nullable Failure explainDifference(
      FieldReading reading, Value knownValue, GuardFailure guard, Predicate<Value> holds) {
    if (holds.test(knownValue)) {
      return unseenWrites.findCulprit(reading, guard, knownValue);
    }
    // A forwarded add that ran its otherwise has changed this field neither in the view nor now.
    KnownState.OwnWrites writes =
        known.getOwnWrites(
            reading.cell(),
            reading
                .isEarlier()
                .and(own -> chain.isInView(own) && !(own.isFallback() && isUnexpectedAdd(own))));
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
    BiPredicate<Value, Value> helps = UnseenWrites.movesToward(guard, viewValue, reading.actual());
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
      FieldReading reading, GuardFailure guard, Value viewValue, Deque<Step> steps) {
    Cell cell = reading.cell();
    UnaryOperator<Value> normalize =
        guard == GuardFailure.BOUND_BROKEN ? UnseenWrites::toCounter : UnaryOperator.identity();
    BiPredicate<Value, Value> keepsType =
        (before, after) -> Values.areComparable(normalize.apply(before), normalize.apply(after));
    BiPredicate<Value, Value> isCause =
        UnseenWrites.movesToward(guard, reading.actual(), viewValue);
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
          unseenWrites.findWrite(
              cell,
              guard,
              keepsType.test(viewValue, reading.actual()) ? isCause.and(keepsType) : isCause);
    }
    if (explanation == null) {
      explanation = explainByMisprediction(cell, steps, guard);
    }
    if (explanation == null) {
      explanation = unseenWrites.findCulprit(reading, guard, viewValue);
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
                : unseenWrites.findWrite(
                    cell,
                    guard,
                    UnseenWrites.movesToward(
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
  Value getValueBefore(Cell cell, Writer writer) {
    Writer creator = tree.getHeader(cell.node()).creator();
    int age = 0;
    while (writer.isAfter(creator) && !writer.isAfter(tree.getVersion(cell, age).writer())) {
      age++;
    }
    return tree.getVersion(cell, age).value();
  }

  /**
   * Returns whether merges forwarded pending additions to the field, and are not why the guard
   * fails.
   */
  boolean failsWithoutForwardedAdds(Cell cell, Predicate<Value> holds) {
    Predicate<OwnOperation> isExpected = own -> !isUnexpectedAdd(own);
    KnownState.OwnWrites inView = known.getOwnWrites(cell, isExpected.and(chain::isInView));
    return chain.findLast(cell, ViewDifferences::isForwardedAdd) != null
        && !holds.test(known.getOwnWrites(cell, isExpected.and(chain::isKnown)).getResult())
        && !holds.test(inView.getResult())
        && !holds.test(inView.getResult(this::applyInView));
  }

  private static boolean isForwardedAdd(OwnOperation own) {
    return own.kind() == OperationKind.ADD && own.link().redirects.containsKey(own.index());
  }

  /** Returns whether the author's view had this add on another field. */
  boolean isUnexpectedAdd(OwnOperation own) {
    return isForwardedAdd(own) && chain.wasPending(own.link());
  }
}
