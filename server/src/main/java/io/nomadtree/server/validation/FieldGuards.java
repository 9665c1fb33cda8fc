package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Writer;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The guards and effects of set, repoint, add, max, min and expect. */
record FieldGuards(
    TreeFacts tree,
    TreeEffects effects,
    Chain chain,
    AuthorHistory author,
    NodeResolver resolver,
    AccessCheck access,
    SuccessorGuard successors) {

  void evaluate(DecodedOperation.FieldAccess field, Writer writer) {
    for (DecodedOperation.FieldAccess fallback : field.otherwise()) {
      // An evaluation that only collects facts or renamed fields goes on after a failed insert.
      if (tree.getHistory(fallback.node()).isEmpty()) {
        throw FailedGuard.ofMissingNode(fallback.node());
      }
    }
    Cell cell = resolveCell(field);
    effects.lockField(cell, field);
    if (chain.hasClaimedFallback() && !field.otherwise().isEmpty()) {
      runFallback(field.otherwise(), writer);
      return;
    }
    if (field.isErased()) {
      evaluateErased(field, cell, writer);
      return;
    }
    Value operand = resolver.resolveReference(field.operand());
    Value current = readValue(field, cell);
    GuardFailure failure = checkGuard(field, cell, current);
    boolean runsFallback =
        failure != null && FieldRules.allowsFallback(failure) && !field.otherwise().isEmpty();
    boolean isNewValue = field.isOverwrite() && TextDigests.areEqual(current, operand);
    boolean isRepetition =
        isNewValue && successors.hasConcurrentEdit(Fact.ofField(cell.node(), cell.name()));
    if (field.kind() != OperationKind.EXPECT && !runsFallback && !isRepetition) {
      successors.checkField(cell, field.kind());
      if (!cell.node().equals(field.node())) {
        successors.checkForwardedAddition(resolver.getFormerTargets(), cell.name());
      }
    }
    if (failure == null && !field.otherwise().isEmpty()) {
      successors.checkUnknownFallback();
    }
    if (field.isOverwrite()) {
      Fact fact = Fact.ofField(cell.node(), cell.name());
      author.requireOverwritable(
          fact,
          () ->
              TextDigests.getReplacedBytes(current) > Failure.MAX_FOUND_VALUE_BYTES
                  ? null
                  : tree.getValue(cell),
          isRepetition || hasObserved(field, current),
          isNewValue,
          GuardFailure.VALUE_CHANGED);
      if (access.isLimitedToOwnWrites()) {
        author.requireOwnWrites(List.of(fact));
      }
    }

    if (failure == null) {
      if (field.kind() != OperationKind.EXPECT) {
        effects.writeField(cell, writer, operand);
      }
      if (Values.isLiveReference(operand)) {
        effects.addReferences(
            NodeId.of(operand.getReference().getNode()), List.of(cell.node()), writer);
      }
    } else if (runsFallback) {
      runFallback(field.otherwise(), writer);
    } else {
      throw createFailure(failure, cell, createAdverseTest(field, failure, current));
    }
  }

  /** It neither reads nor writes its field. A resend's claim proves that its guard has held. */
  private void evaluateErased(DecodedOperation.FieldAccess field, Cell cell, Writer writer) {
    RecoveredWork work = chain.getRecoveredWork();
    boolean hasHeld = work != null && work.hasClaimedOutcomes();
    GuardFailure failure = hasHeld ? null : field.checkGuard(Values.ABSENT);
    if (failure != null && field.otherwise().isEmpty()) {
      throw createFailure(failure, cell, (_, _) -> true);
    }
    if (failure != null) {
      runFallback(field.otherwise(), writer);
    }
  }

  private static FailedGuard createFailure(
      GuardFailure failure, Cell cell, BiPredicate<Value, Value> isAdverse) {
    return new FailedGuard(
        failure,
        "the guard on field \"" + cell.name() + "\" of node " + cell.node() + " is false",
        Fact.ofField(cell.node(), cell.name()),
        isAdverse);
  }

  /** Returns whether an expect of a pinned reference has its base in place of the timestamp. */
  private static boolean lacksPinnedTimestamp(DecodedOperation.FieldAccess field) {
    Value expected = field.kind() == OperationKind.EXPECT ? field.expected() : null;
    return expected != null
        && expected.getReference().getPinned()
        && expected.getReference().getPinnedTimestamp() != 0
        && !expected.getReference().getIsObserved();
  }

  /** Returns whether {@code current} is what a set observed, or what an expect must equal. */
  private static boolean hasObserved(DecodedOperation.FieldAccess field, Value current) {
    if (!TextDigests.isDigest(current)) {
      return field.hasObserved(current);
    }
    Value expected = field.expected();
    return expected != null
        ? TextDigests.areEqual(expected, current)
        : TextDigests.getHash(current).equals(field.observedHash());
  }

  private @Nullable GuardFailure checkGuard(
      DecodedOperation.FieldAccess field, Cell cell, Value current) {
    if (TextDigests.isDigest(current)) {
      return field.isOverwrite() || hasObserved(field, current)
          ? null
          : GuardFailure.PREDICATE_FALSE;
    }
    GuardFailure failure = field.checkGuard(current);
    return failure == null
            && lacksPinnedTimestamp(field)
            && author.canBeRepinned(
                Fact.ofField(cell.node(), cell.name()),
                Objects.requireNonNull(field.expected()).getReference().getPinnedTimestamp())
        ? GuardFailure.PREDICATE_FALSE
        : failure;
  }

  private Value readValue(DecodedOperation.FieldAccess field, Cell cell) {
    return field.testsOnlyEquality() ? tree.getValueOrDigest(cell) : tree.getValue(cell);
  }

  private static Grants.Right getRight(DecodedOperation.FieldAccess field) {
    return switch (field.kind()) {
      case ADD -> Grants.Right.ADD;
      case EXPECT -> Grants.Right.READ;
      default -> Grants.Right.WRITE;
    };
  }

  private Cell resolveCell(DecodedOperation.FieldAccess field) {
    Grants.Right right = getRight(field);
    if (field.validFrom() != 0
        && !hasTimestamp(resolver.requireLive(field.node(), right).creator(), field.validFrom())) {
      throw FailedGuard.ofEndedNode(field.node());
    }
    if (field.kind() == OperationKind.ADD || !field.otherwise().isEmpty()) {
      return new Cell(resolver.forward(field.node(), right, ""), field.field());
    }
    resolver.requireLive(field.node(), right);
    return new Cell(field.node(), field.field());
  }

  /** Recovered work knows a commit that a restore has repeated by its first timestamp. */
  private boolean hasTimestamp(Writer writer, long timestamp) {
    Stamp stamp = chain.getRecoveredWork() == null ? null : writer.stamp();
    return writer.timestamp() == timestamp || (stamp != null && stamp.getOrigin() == timestamp);
  }

  private void runFallback(List<DecodedOperation.FieldAccess> otherwise, Writer writer) {
    // Two sets of one field would share a version, so only the last is written.
    Map<Cell, Value> values = new LinkedHashMap<>();
    for (DecodedOperation.FieldAccess set : otherwise) {
      resolver.requireLive(set.node(), Grants.Right.NONE);
      values.put(new Cell(set.node(), set.field()), set.operand());
    }
    Writer setter = writer.withOperation(writer.operationIndex(), OperationKind.SET);
    values.forEach((cell, value) -> effects.writeField(cell, setter, value));
    chain.addFallback();
  }

  /** Returns a test that skips the writes which did not move a value toward a broken bound. */
  private static BiPredicate<Value, Value> createAdverseTest(
      DecodedOperation.FieldAccess field, GuardFailure failure, Value current) {
    Value min = field.min();
    if (failure == GuardFailure.BOUND_BROKEN) {
      Value result = FieldRules.apply(field.kind(), current, field.operand());
      boolean isLow = min != null && Values.compare(result, min) < 0;
      return (before, after) -> movesToward(isLow, toCounter(before), toCounter(after));
    }
    Value bound = min != null ? min : field.max();
    if (field.kind() == OperationKind.EXPECT
        && bound != null
        && Values.areComparable(current, bound)) {
      boolean isLow = min != null && Values.compare(current, min) < 0;
      return (before, after) -> movesToward(isLow, before, after);
    }
    return (_, _) -> true;
  }

  private static boolean movesToward(boolean isLow, Value before, Value after) {
    return !Values.areComparable(before, after)
        || Integer.signum(Values.compare(after, before)) == (isLow ? -1 : 1);
  }

  private static Value toCounter(Value value) {
    return Values.isAbsent(value) ? Values.ofDecimal(BigDecimal.ZERO) : value;
  }
}
