package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.List;

/** Builds operations and values. A value is a String, a Number, a Value, or null for absent. */
final class Operations {
  private Operations() {}

  static Operation insert(ByteString parent, String name, Field... fields) {
    return Operation.newBuilder()
        .setInsert(
            Insert.newBuilder().setParent(parent).setName(name).addAllFields(List.of(fields)))
        .build();
  }

  static Operation ensure(ByteString parent, String name) {
    return Operation.newBuilder()
        .setEnsure(Ensure.newBuilder().setParent(parent).setName(name))
        .build();
  }

  static Operation set(ByteString node, String field, Object value) {
    return Operation.newBuilder().setSet(createSetField(node, field, value)).build();
  }

  static Operation repoint(ByteString node, String field, Value reference) {
    return Operation.newBuilder().setRepoint(createSetField(node, field, reference)).build();
  }

  static Operation move(ByteString node, ByteString parent) {
    return Operation.newBuilder()
        .setMove(Move.newBuilder().setNode(node).setParent(parent))
        .build();
  }

  static Operation rename(ByteString node, String name) {
    return Operation.newBuilder()
        .setRename(Rename.newBuilder().setNode(node).setName(name))
        .build();
  }

  static Operation add(ByteString node, String field, int delta) {
    return addWithin(node, field, delta, "", "");
  }

  static Operation addWithin(ByteString node, String field, int delta, String min, String max) {
    return Operation.newBuilder()
        .setAdd(
            Add.newBuilder()
                .setNode(node)
                .setField(field)
                .setDelta(Integer.toString(delta))
                .setMin(min)
                .setMax(max))
        .build();
  }

  static Operation max(ByteString node, String field, Object value) {
    return Operation.newBuilder().setMax(createSetField(node, field, value)).build();
  }

  static Operation min(ByteString node, String field, Object value) {
    return Operation.newBuilder().setMin(createSetField(node, field, value)).build();
  }

  static Operation delete(ByteString node) {
    return Operation.newBuilder().setDelete(Delete.newBuilder().setNode(node)).build();
  }

  static Operation expectEquals(ByteString node, String field, Object value) {
    return Operation.newBuilder()
        .setExpect(Expect.newBuilder().setNode(node).setField(field).setEquals(createValue(value)))
        .build();
  }

  static Operation expectAtMost(ByteString node, String field, Object max) {
    return Operation.newBuilder()
        .setExpect(Expect.newBuilder().setNode(node).setField(field).setMax(createValue(max)))
        .build();
  }

  static Operation expectChildren(ByteString node) {
    return Operation.newBuilder()
        .setExpectChildren(ExpectChildren.newBuilder().setNode(node))
        .build();
  }

  static Operation merge(ByteString node, ByteString into) {
    return Operation.newBuilder().setMerge(Merge.newBuilder().setNode(node).setInto(into)).build();
  }

  static Operation mergeWithChildren(ByteString node, ByteString into) {
    return Operation.newBuilder()
        .setMerge(Merge.newBuilder().setNode(node).setInto(into).setWithChildren(true))
        .build();
  }

  static Operation resolve(TransactionId transaction) {
    return Operation.newBuilder()
        .setResolve(Resolve.newBuilder().setTransaction(transaction))
        .build();
  }

  static Operation dismiss(TransactionId transaction) {
    return Operation.newBuilder()
        .setResolve(Resolve.newBuilder().setTransaction(transaction).setDismissed(true))
        .build();
  }

  /** Returns the add or expect {@code operation} with {@code set} as its fallback. */
  static Operation addFallback(Operation operation, Operation set) {
    Operation.Builder builder = operation.toBuilder();
    if (operation.hasAdd()) {
      builder.getAddBuilder().addOtherwise(set.getSet());
    } else {
      builder.getExpectBuilder().addOtherwise(set.getSet());
    }
    return builder.build();
  }

  static Field createField(String name, Object value) {
    return Field.newBuilder().setName(name).setValue(createValue(value)).build();
  }

  static Value createLiveReference(ByteString target) {
    return Value.newBuilder().setReference(Reference.newBuilder().setNode(target)).build();
  }

  static Value createPinnedReference(ByteString target) {
    return Value.newBuilder()
        .setReference(Reference.newBuilder().setNode(target).setPinned(true))
        .build();
  }

  private static SetField createSetField(ByteString node, String field, Object value) {
    return SetField.newBuilder().setNode(node).setField(field).setValue(createValue(value)).build();
  }

  private static Value createValue(Object value) {
    return switch (value) {
      case null -> Value.getDefaultInstance();
      case String text -> Value.newBuilder().setText(text).build();
      case Number number -> Value.newBuilder().setDecimal(number.toString()).build();
      default -> (Value) value;
    };
  }
}
