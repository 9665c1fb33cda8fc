package io.nomadtree.core;

import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.util.Objects;

/** The operations on fields whose operands an erasure has removed. See docs/office/erasure.md. */
public final class ErasedOperations {
  private static final Value PLACEHOLDER = Values.ofText("(erased)");

  private ErasedOperations() {}

  /**
   * Returns {@code operation} with well-formed placeholders in place of its operands, or unchanged
   * if it holds no value. It keeps its kind, node, field and fallback.
   */
  public static Operation erase(Operation operation) {
    if (!holdsValue(operation)) {
      return operation;
    }
    Operation.Builder result = operation.toBuilder().setIsErased(true);
    switch (operation.getKindCase()) {
      case SET -> result.setSet(createRemoval(operation));
      case REPOINT -> {
        Reference.Builder self = Reference.newBuilder().setNode(operation.getRepoint().getNode());
        result.setRepoint(createRemoval(operation).setValue(Value.newBuilder().setReference(self)));
      }
      case MAX -> result.getMaxBuilder().setValue(PLACEHOLDER).clearObservation();
      case MIN -> result.getMinBuilder().setValue(PLACEHOLDER).clearObservation();
      case ADD -> {
        result.getAddBuilder().setDelta("0");
        if (hasBounds(operation.getAdd())) {
          result.getAddBuilder().setMin("1").setMax("0");
        }
      }
      default -> result.getExpectBuilder().clearMin().clearMax().setEquals(PLACEHOLDER);
    }
    return result.build();
  }

  /** Returns whether {@code operation} of {@code transaction} is erased, by any release. */
  public static boolean isErased(Transaction transaction, Operation operation) {
    return operation.getIsErased()
        || (transaction.getMetadata().getIsRedacted()
            && (operation.getExpect().getEquals().equals(PLACEHOLDER)
                || (operation.getSet().hasObserved() && !holdsValue(operation))));
  }

  /**
   * Returns {@code transaction} for a node or an SDK of release 0.4.0, which has no erased
   * operations. A write becomes a removal that has observed no value, and a guard a false expect.
   */
  public static Transaction toRelease04(Transaction transaction) {
    Transaction.Builder result = transaction.toBuilder().clearOperations();
    for (Operation operation : transaction.getOperationsList()) {
      result.addOperations(operation.getIsErased() ? toRelease04(operation) : operation);
    }
    return result.build();
  }

  private static Operation toRelease04(Operation operation) {
    Operation.Builder result = operation.toBuilder().clearIsErased();
    Add add = operation.getAdd();
    if (hasBounds(add)) {
      Expect.Builder expect =
          result
              .getExpectBuilder()
              .setNode(add.getNode())
              .setField(add.getField())
              .setEquals(PLACEHOLDER)
              .addAllOtherwise(add.getOtherwiseList());
      if (add.hasPredictsFallback()) {
        expect.setPredictsFallback(add.getPredictsFallback());
      }
    } else if (!operation.hasExpect() && FieldRules.getFieldOperation(operation) != null) {
      result.setSet(createRemoval(operation));
    }
    return result.build();
  }

  private static boolean holdsValue(Operation operation) {
    SetField set = operation.getSet();
    Expect expect = operation.getExpect();
    return switch (operation.getKindCase()) {
      case SET ->
          !Values.isAbsent(set.getValue())
              || !Values.isAbsent(set.getObserved())
              || set.hasObservedHash();
      case EXPECT -> expect.hasMin() || expect.hasMax() || !Values.isAbsent(expect.getEquals());
      case REPOINT, ADD, MAX, MIN -> true;
      default -> false;
    };
  }

  private static boolean hasBounds(Add add) {
    return !add.getMin().isEmpty() || !add.getMax().isEmpty();
  }

  private static SetField.Builder createRemoval(Operation operation) {
    FieldRules.FieldOperation field =
        Objects.requireNonNull(FieldRules.getFieldOperation(operation));
    return SetField.newBuilder()
        .setNode(field.node())
        .setField(field.field())
        .setValue(Values.ABSENT)
        .setObserved(Values.ABSENT);
  }
}
