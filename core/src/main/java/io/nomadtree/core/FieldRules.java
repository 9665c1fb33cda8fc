package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The guards and effects that depend on one field's value alone. The device applies them to its
 * local view and the server to the committed state.
 */
public final class FieldRules {
  private FieldRules() {}

  /**
   * An operation on one field, in a uniform shape.
   *
   * @param operand the new value, delta or candidate; absent for {@code expect}
   */
  public record FieldOperation(
      OperationKind kind, ByteString node, String field, Value operand, List<SetField> otherwise) {}

  /** Returns the field that {@code operation} reads or writes, or null if it is structural. */
  public static @Nullable FieldOperation getFieldOperation(Operation operation) {
    return switch (operation.getKindCase()) {
      case SET -> toFieldOperation(OperationKind.SET, operation.getSet());
      case REPOINT -> toFieldOperation(OperationKind.REPOINT, operation.getRepoint());
      case MAX -> toFieldOperation(OperationKind.MAX, operation.getMax());
      case MIN -> toFieldOperation(OperationKind.MIN, operation.getMin());
      case ADD -> {
        Add add = operation.getAdd();
        Value delta = Value.newBuilder().setDecimal(add.getDelta()).build();
        yield new FieldOperation(
            OperationKind.ADD, add.getNode(), add.getField(), delta, add.getOtherwiseList());
      }
      case EXPECT -> {
        Expect expect = operation.getExpect();
        yield new FieldOperation(
            OperationKind.EXPECT,
            expect.getNode(),
            expect.getField(),
            Values.ABSENT,
            expect.getOtherwiseList());
      }
      default -> null;
    };
  }

  private static FieldOperation toFieldOperation(OperationKind kind, SetField set) {
    return new FieldOperation(kind, set.getNode(), set.getField(), set.getValue(), List.of());
  }

  /**
   * Returns why {@code add}, {@code max}, {@code min} or {@code expect} fails on {@code current},
   * or null if it holds or is another operation.
   */
  public static @Nullable GuardFailure checkGuard(Operation operation, Value current) {
    FieldOperation field = getFieldOperation(operation);
    if (field == null) {
      return null;
    }
    Add add = operation.getAdd();
    if (operation.getIsErased()) {
      return checkErasedGuard(field.kind, !add.getMin().isEmpty() || !add.getMax().isEmpty());
    }
    if (operation.hasAdd()) {
      return checkGuard(
          field.kind, field.operand, null, toBound(add.getMin()), toBound(add.getMax()), current);
    }
    Expect expect = operation.getExpect();
    return checkGuard(
        field.kind,
        field.operand,
        expect.hasEquals() ? expect.getEquals() : null,
        expect.hasMin() ? expect.getMin() : null,
        expect.hasMax() ? expect.getMax() : null,
        current);
  }

  /** The condition of an erased operation is unknown, so it counts as false. */
  public static @Nullable GuardFailure checkErasedGuard(OperationKind kind, boolean hasBounds) {
    return kind == OperationKind.EXPECT || hasBounds ? GuardFailure.PREDICATE_FALSE : null;
  }

  private static @Nullable Value toBound(String decimal) {
    return decimal.isEmpty() ? null : Value.newBuilder().setDecimal(decimal).build();
  }

  /** As {@link #checkGuard(Operation, Value)}, for the parts of an operation. */
  public static @Nullable GuardFailure checkGuard(
      OperationKind kind,
      Value operand,
      @Nullable Value expected,
      @Nullable Value min,
      @Nullable Value max,
      Value current) {
    if (kind == OperationKind.EXPECT) {
      boolean isTrue =
          expected != null
              ? Values.matchesExpected(current, expected)
              : isWithin(current, min, max);
      return isTrue ? null : GuardFailure.PREDICATE_FALSE;
    }
    if (isRelative(kind) && !Values.isAbsent(current) && !Values.areComparable(current, operand)) {
      return GuardFailure.WRONG_TYPE;
    }
    return (min == null && max == null) || isWithin(apply(kind, current, operand), min, max)
        ? null
        : GuardFailure.BOUND_BROKEN;
  }

  /** Returns whether an {@code otherwise} list replaces an operation that failed this way. */
  public static boolean allowsFallback(GuardFailure failure) {
    return failure == GuardFailure.BOUND_BROKEN || failure == GuardFailure.PREDICATE_FALSE;
  }

  /**
   * Returns the value after a write of {@code kind}. A relative write leaves a value of another
   * type unchanged.
   */
  public static Value apply(OperationKind kind, Value current, Value operand) {
    if (kind == OperationKind.EXPECT) {
      return current;
    }
    if (!isRelative(kind) || Values.isAbsent(current)) {
      return operand;
    }
    if (!Values.areComparable(current, operand)) {
      return current;
    }
    if (kind == OperationKind.ADD) {
      return Values.ofDecimal(Values.toNumber(current).add(Values.toNumber(operand)));
    }
    int order = Values.compare(operand, current);
    return (kind == OperationKind.MAX ? order > 0 : order < 0) ? operand : current;
  }

  /** Returns whether the result of a write of {@code kind} depends on the previous value. */
  public static boolean isRelative(OperationKind kind) {
    return kind == OperationKind.ADD || kind == OperationKind.MAX || kind == OperationKind.MIN;
  }

  private static boolean isWithin(Value value, @Nullable Value min, @Nullable Value max) {
    return (min == null || isOrdered(min, value)) && (max == null || isOrdered(value, max));
  }

  private static boolean isOrdered(Value lower, Value upper) {
    return Values.areComparable(lower, upper) && Values.compare(lower, upper) <= 0;
  }
}
