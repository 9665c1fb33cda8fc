package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set, repoint, add, max, min or expect, with the rules that depend on its field's value alone.
 *
 * @param operand the new value, delta or candidate; absent for expect
 */
record FieldOperation(Operation operation, ByteString nodeId, String field, Value operand) {
  static boolean isFieldOperation(Operation operation) {
    return switch (operation.getKindCase()) {
      case SET, REPOINT, ADD, MAX, MIN, EXPECT -> true;
      default -> false;
    };
  }

  static FieldOperation of(Operation operation) {
    if (operation.hasAdd()) {
      Add add = operation.getAdd();
      return new FieldOperation(
          operation, add.getNode(), add.getField(), ModelValues.createDecimal(add.getDelta()));
    }
    if (operation.hasExpect()) {
      Expect expect = operation.getExpect();
      return new FieldOperation(operation, expect.getNode(), expect.getField(), ModelValues.ABSENT);
    }
    SetField set = getSetField(operation);
    return new FieldOperation(operation, set.getNode(), set.getField(), set.getValue());
  }

  static SetField getSetField(Operation operation) {
    return switch (operation.getKindCase()) {
      case SET -> operation.getSet();
      case REPOINT -> operation.getRepoint();
      case MAX -> operation.getMax();
      case MIN -> operation.getMin();
      default -> throw new IllegalStateException(operation.getKindCase() + " has no SetField");
    };
  }

  /** Returns the {@code otherwise} list of any operation, which is empty for most. */
  static List<SetField> listOtherwise(Operation operation) {
    return operation.hasAdd()
        ? operation.getAdd().getOtherwiseList()
        : operation.getExpect().getOtherwiseList();
  }

  static boolean hasPrediction(Operation operation) {
    return operation.getAdd().hasPredictsFallback() || operation.getExpect().hasPredictsFallback();
  }

  static boolean predictsFallback(Operation operation) {
    return operation.getAdd().getPredictsFallback() || operation.getExpect().getPredictsFallback();
  }

  Fact getFact() {
    return Fact.ofField(nodeId, field);
  }

  /** Returns whether it is an expect, or an add with bounds. */
  boolean isGuard() {
    return operation.hasExpect()
        || !ModelValues.isAbsent(getMin())
        || !ModelValues.isAbsent(getMax());
  }

  boolean isOverwrite() {
    return operation.hasSet() || operation.hasRepoint();
  }

  /** Returns whether this is an expect of a pinned reference that has recorded only its base. */
  boolean lacksPinnedTimestamp() {
    Value expected = operation.getExpect().getEquals();
    return ModelValues.getPinnedTimestamp(expected) != 0
        && !expected.getReference().getIsObserved();
  }

  /** Returns why an add, max, min or expect fails on {@code value}, or null. */
  @Nullable GuardFailure checkValue(Value value) {
    if (operation.getIsErased()) {
      return isGuard() ? GuardFailure.PREDICATE_FALSE : null;
    }
    if (operation.hasExpect()) {
      boolean isTrue =
          operation.getExpect().hasEquals()
              ? ModelValues.matchesExpected(value, operation.getExpect().getEquals())
              : isComparableWithBounds(value) && getBrokenSide(value) == 0;
      return isTrue ? null : GuardFailure.PREDICATE_FALSE;
    }
    if (!acceptsType(value)) {
      return GuardFailure.WRONG_TYPE;
    }
    return getBrokenSide(value) == 0 ? null : GuardFailure.BOUND_BROKEN;
  }

  /** Returns -1 or 1 if the operation breaks its lower or upper bound on {@code value}, or 0. */
  int getBrokenSide(Value value) {
    if (operation.getIsErased()) {
      return 0;
    }
    Value result = applyTo(value);
    if (ModelValues.areComparable(result, getMin()) && ModelValues.compare(result, getMin()) < 0) {
      return -1;
    }
    return ModelValues.areComparable(result, getMax()) && ModelValues.compare(result, getMax()) > 0
        ? 1
        : 0;
  }

  /** Returns the new value, which is {@code value} itself if it has another type. */
  Value applyTo(Value value) {
    if (operation.hasExpect() || operation.getIsErased() || !acceptsType(value)) {
      return value;
    }
    if (isOverwrite() || ModelValues.isAbsent(value)) {
      return operand;
    }
    if (operation.hasAdd()) {
      return ModelValues.createDecimal(
          new BigDecimal(value.getDecimal())
              .add(new BigDecimal(operand.getDecimal()))
              .toPlainString());
    }
    int order = ModelValues.compare(operand, value);
    return (operation.hasMax() ? order > 0 : order < 0) ? operand : value;
  }

  private boolean acceptsType(Value value) {
    return isOverwrite()
        || ModelValues.isAbsent(value)
        || ModelValues.areComparable(value, operand);
  }

  private boolean isComparableWithBounds(Value value) {
    return ModelValues.areComparable(value, getMin()) || ModelValues.areComparable(value, getMax());
  }

  private Value getMin() {
    return operation.hasAdd()
        ? parseBound(operation.getAdd().getMin())
        : operation.getExpect().getMin();
  }

  private Value getMax() {
    return operation.hasAdd()
        ? parseBound(operation.getAdd().getMax())
        : operation.getExpect().getMax();
  }

  private static Value parseBound(String decimal) {
    return decimal.isEmpty() ? ModelValues.ABSENT : ModelValues.createDecimal(decimal);
  }
}
