package io.nomadtree.server.commit;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches the versions of a field for the unseen write that a refusal names. */
record UnseenWrites(WorkingTree tree, Chain chain, KnownState known) {
  /** How far to look for a cause when the guard does not hold on the known value either. */
  private static final int MAX_AGE_WITHOUT_KNOWN_CAUSE = 256;

  /**
   * An inherited base is older than the watermark on which the device checked the guard. This names
   * a write that broke the guard, by itself or with the author's later writes on top.
   */
  @Nullable Failure explainByWriteAboveInheritedBase(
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

  /**
   * Returns a test of whether a write moved the value in the direction from {@code origin} to
   * {@code target}.
   */
  static BiPredicate<Value, Value> movesToward(GuardFailure guard, Value target, Value origin) {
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

  static Value toCounter(Value value) {
    return Values.isAbsent(value) ? Values.ofDecimal(BigDecimal.ZERO) : value;
  }

  /** Names the unseen operation because of which the field does not hold {@code knownValue}. */
  @Nullable Failure findCulprit(FieldReading reading, GuardFailure guard, Value knownValue) {
    Cell cell = reading.cell();
    BiPredicate<Value, Value> isCause = movesToward(guard, reading.actual(), knownValue);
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
  @Nullable Failure findWrite(Cell cell, GuardFailure guard, BiPredicate<Value, Value> isCause) {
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
}
