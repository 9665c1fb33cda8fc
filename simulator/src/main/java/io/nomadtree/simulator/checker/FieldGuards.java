package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The guards and effects of set, repoint, add, max, min and expect. */
record FieldGuards(Evaluation evaluation) {
  void evaluateSet(SetField set) {
    ModelNode node = evaluation.requireLive(set.getNode());
    Value newValue = evaluation.requireTarget(set.getValue());
    if (node == null) {
      return;
    }
    setEffect(node, set.getField(), FieldEffect.createSet(newValue));
    Value value = evaluation.getState().getValue(node, set.getField());
    if (evaluation.isAtBase() || ModelValues.areEqual(value, newValue)) {
      return;
    }
    List<Value> knownValues = evaluation.getKnown().getPossibleValues(node, set.getField());
    Predicate<Value> isCurrent = knownValue -> ModelValues.areEqual(knownValue, value);
    if (!knownValues.stream().allMatch(isCurrent)) {
      Predicate<Value> guard = candidate -> ModelValues.areEqual(candidate, knownValues.getFirst());
      Failure failure =
          createFailure(
              GuardFailure.VALUE_CHANGED,
              set.getNode(),
              new Failure.ValueGuard(node, set.getField(), guard, 0),
              version -> divergesFromKnown(node, set.getField(), version));
      evaluation.addFailure(failure.withRequired(knownValues.stream().noneMatch(isCurrent)));
    }
  }

  void evaluateAdd(Add add) {
    ModelNode node = evaluation.requireLiveOrForward(add.getNode());
    FieldEffect effect =
        new FieldEffect(FieldEffect.Kind.ADD, ModelValues.createDecimal(add.getDelta()));
    Bounds bounds = Bounds.of(add);
    Predicate<Value> isWithinBounds = value -> bounds.contain(effect.applyTo(value));
    Predicate<Value> restOfGuard = isWithinBounds.or(_ -> add.getOtherwiseCount() > 0);
    if (node == null || !requireType(add.getNode(), node, add.getField(), effect, restOfGuard)) {
      return;
    }
    evaluation.setEffect(
        () -> {
          Write write = evaluation.createWrite(node.getId());
          evaluation.getTree().writeField(write, node, add.getField(), effect);
          if (!node.getId().equals(add.getNode())) {
            evaluation
                .getTree()
                .addDivertedAdd(
                    StateItem.ofField(add.getNode(), add.getField()),
                    new ModelTree.DivertedAdd(write, new BigDecimal(add.getDelta()).signum()));
          }
        });
    checkFallbackTargets(add.getOtherwiseList());
    Value result = effect.applyTo(evaluation.getState().getValue(node, add.getField()));
    if (bounds.contain(result) || applyFallback(add.getOtherwiseList())) {
      return;
    }
    Failure.ValueGuard guard =
        new Failure.ValueGuard(node, add.getField(), isWithinBounds, bounds.getBrokenSide(result));
    evaluation.addFailure(
        createFailure(
            GuardFailure.BOUND_BROKEN,
            add.getNode(),
            guard,
            version -> movesTowardBound(guard, version, ModelValues::replaceAbsentWithZero)));
  }

  void evaluateExtremum(SetField write, FieldEffect.Kind kind) {
    ModelNode node = evaluation.requireLive(write.getNode());
    FieldEffect effect = new FieldEffect(kind, write.getValue());
    if (node != null && requireType(write.getNode(), node, write.getField(), effect, _ -> true)) {
      setEffect(node, write.getField(), effect);
    }
  }

  void evaluateExpect(Expect expect) {
    ModelNode node = evaluation.requireLive(expect.getNode());
    if (node == null) {
      return;
    }
    checkFallbackTargets(expect.getOtherwiseList());
    Bounds bounds = new Bounds(expect.getMin(), expect.getMax());
    Predicate<Value> predicate =
        expect.hasEquals()
            ? value -> ModelValues.areEqual(value, expect.getEquals())
            : bounds::contain;
    Value value = evaluation.getState().getValue(node, expect.getField());
    if (predicate.test(value) || applyFallback(expect.getOtherwiseList())) {
      return;
    }
    Failure.ValueGuard guard =
        new Failure.ValueGuard(node, expect.getField(), predicate, bounds.getBrokenSide(value));
    evaluation.addFailure(
        createFailure(
            GuardFailure.PREDICATE_FALSE,
            expect.getNode(),
            guard,
            version ->
                guard.brokenSide() == 0
                    ? divergesFromKnown(node, expect.getField(), version)
                    : movesTowardBound(guard, version, UnaryOperator.identity())));
  }

  /** Inclusive bounds, of which an absent one does not apply. */
  record Bounds(Value min, Value max) {
    static Bounds of(Add add) {
      return new Bounds(parseBound(add.getMin()), parseBound(add.getMax()));
    }

    boolean contain(Value value) {
      return (ModelValues.isAbsent(min) || ModelValues.areComparable(value, min))
          && (ModelValues.isAbsent(max) || ModelValues.areComparable(value, max))
          && getBrokenSide(value) == 0;
    }

    int getBrokenSide(Value value) {
      if (liesBeyond(value, min, -1)) {
        return -1;
      }
      return liesBeyond(value, max, 1) ? 1 : 0;
    }
  }

  private static boolean liesBeyond(Value value, Value other, int side) {
    return ModelValues.areComparable(value, other) && side * ModelValues.compare(value, other) > 0;
  }

  private static Value parseBound(String decimal) {
    return decimal.isEmpty() ? ModelValues.ABSENT : ModelValues.createDecimal(decimal);
  }

  private boolean requireType(
      ByteString namedId,
      ModelNode node,
      String field,
      FieldEffect effect,
      Predicate<Value> restOfGuard) {
    if (effect.acceptsType(evaluation.getState().getValue(node, field))) {
      return true;
    }
    evaluation.addFailure(
        createFailure(
            GuardFailure.WRONG_TYPE,
            namedId,
            new Failure.ValueGuard(
                node, field, value -> effect.acceptsType(value) && restOfGuard.test(value), 0),
            version -> divergesFromKnown(node, field, version)));
    return false;
  }

  private void setEffect(ModelNode node, String field, FieldEffect effect) {
    evaluation.setEffect(
        () ->
            evaluation
                .getTree()
                .writeField(evaluation.createWrite(node.getId()), node, field, effect));
  }

  /** A fallback on a node that its transaction has ended may fail it, also if it does not run. */
  private void checkFallbackTargets(List<SetField> otherwise) {
    for (SetField set : otherwise) {
      if (evaluation.findLive(set.getNode()) == null) {
        evaluation.addFailure(evaluation.createNotLiveFailure(set.getNode()).withRequired(false));
      }
    }
  }

  /** Makes {@code otherwise} the effect, and returns whether there is one. */
  private boolean applyFallback(List<SetField> otherwise) {
    if (otherwise.isEmpty()) {
      return false;
    }
    List<Runnable> writes = new ArrayList<>();
    for (SetField set : otherwise) {
      ModelNode node = evaluation.requireLive(set.getNode());
      if (node != null) {
        Write write = evaluation.createWrite(node.getId(), OperationKind.SET);
        writes.add(
            () ->
                evaluation
                    .getTree()
                    .writeField(
                        write, node, set.getField(), FieldEffect.createSet(set.getValue())));
      }
    }
    evaluation.setFallback(() -> writes.forEach(Runnable::run));
    return true;
  }

  /** Returns whether the version changed or overwrote the field, and left it other than known. */
  private boolean divergesFromKnown(ModelNode node, String field, FieldHistory.Version version) {
    Value knownValue =
        evaluation.getKnown().getValueAt(node, field, version.write().getTimestamp());
    return (isOverwrite(version) || !ModelValues.areEqual(version.before(), version.after()))
        && !ModelValues.areEqual(version.after(), knownValue);
  }

  /** Returns whether the version moved the value toward the broken bound. */
  private boolean movesTowardBound(
      Failure.ValueGuard guard, FieldHistory.Version version, UnaryOperator<Value> normalize) {
    int side = guard.brokenSide();
    if (liesBeyond(normalize.apply(version.after()), normalize.apply(version.before()), side)) {
      return true;
    }
    if (!isOverwrite(version) && ModelValues.areComparable(version.before(), version.after())) {
      return false;
    }
    // The version replaced the value, so it accounts for the whole distance from the known one:
    // the distance then, or after the author's later writes. A min yields more on an absent field
    // than on a small one.
    KnownView known = evaluation.getKnown();
    List<FieldHistory.Version> laterVersions =
        guard
            .node()
            .getField(guard.field())
            .getVersions(version.write().getTimestamp(), Long.MAX_VALUE);
    Value knownThen = known.getValueAt(guard.node(), guard.field(), version.write().getTimestamp());
    if (isOverwrite(version)
        && liesBeyond(normalize.apply(version.after()), normalize.apply(knownThen), side)) {
      return true;
    }
    Value value =
        normalize.apply(known.applySeenVersions(guard.node(), version.after(), laterVersions));
    Value knownValue = normalize.apply(known.getValue(guard.node(), guard.field()));
    return ModelValues.areComparable(value, knownValue)
        ? liesBeyond(value, knownValue, side)
        : !ModelValues.areEqual(value, knownValue);
  }

  private static boolean isOverwrite(FieldHistory.Version version) {
    return version.effect().kind() == FieldEffect.Kind.SET;
  }

  /**
   * Creates a failure whose causes are looked up by timestamp, since a counter has many versions.
   *
   * @param namedId the ID in the operation, which a merge may have forwarded to the guard's node
   */
  private Failure createFailure(
      GuardFailure kind,
      ByteString namedId,
      Failure.ValueGuard guard,
      Predicate<FieldHistory.Version> isCause) {
    ModelNode node = guard.node();
    evaluation.getInvolvedNodes().add(node);
    Stream.ofNullable(
            evaluation
                .getTree()
                .findNode(node.getField(guard.field()).getValue().getReference().getNode()))
        .forEach(evaluation.getInvolvedNodes()::add);
    String description =
        "field \"%s\" of %s holds %s"
            .formatted(
                guard.field(),
                node,
                ModelValues.formatValue(evaluation.getState().getValue(node, guard.field())));
    List<StateItem> items =
        Stream.concat(
                Stream.of(namedId, node.getId()).map(id -> StateItem.ofField(id, guard.field())),
                StateItem.streamOf(
                    evaluation.getState().getEnsuredLineage(node), StateItem.Aspect.EXISTENCE))
            .toList();
    return new Failure(
        kind, true, description, timestamp -> findCauses(guard, isCause, timestamp), items, guard);
  }

  private Stream<Write> findCauses(
      Failure.ValueGuard guard, Predicate<FieldHistory.Version> isCause, long timestamp) {
    FieldHistory history = guard.node().getField(guard.field());
    List<FieldHistory.Version> versions = history.getVersionsAt(timestamp);
    List<FieldHistory.Version> laterVersions = history.getVersions(timestamp, Long.MAX_VALUE);
    Predicate<Value> holdsWithLaterWrites =
        value ->
            guard
                .predicate()
                .test(evaluation.getKnown().applySeenVersions(guard.node(), value, laterVersions));
    Predicate<FieldHistory.Version> breaksGuard =
        version ->
            Stream.of(guard.predicate(), holdsWithLaterWrites)
                .anyMatch(holds -> holds.test(version.before()) && !holds.test(version.after()));
    Stream<Write> writes =
        versions.stream().filter(breaksGuard.or(isCause)).map(FieldHistory.Version::write);
    // Two operations change a field without writing it: the ensure that opens its node again, and
    // a merge that forwards the author's own writes to it or away from it, or the reference in it.
    Stream<Write> creations =
        guard
            .node()
            .streamWrites(
                version -> versions.isEmpty() && version.kind() == PositionVersion.Kind.CREATE);
    Stream<Write> referenceInserts =
        guard
            .node()
            .streamWrites(
                version ->
                    version.kind() == PositionVersion.Kind.CREATE
                        && laterVersions.isEmpty()
                        && ModelValues.isLiveReference(history.getValue()));
    Stream<Write> divertedAdds =
        evaluation
            .getTree()
            .getDivertedAdds(StateItem.ofField(guard.node().getId(), guard.field()))
            .stream()
            .filter(add -> guard.brokenSide() == 0 || add.deltaSign() == -guard.brokenSide())
            .map(ModelTree.DivertedAdd::write);
    Stream<Write> merges =
        Stream.of(
                laterVersions.stream().map(FieldHistory.Version::write),
                referenceInserts,
                divertedAdds)
            .flatMap(Function.identity())
            .filter(evaluation.getKnown()::hasSeen)
            .flatMap(write -> write.merges().stream());
    return Stream.of(writes, creations, merges)
        .flatMap(Function.identity())
        .filter(write -> write.getTimestamp() == timestamp);
  }
}
