package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A valid operation in the form that the planner and the evaluator use. It is built while the
 * parsed message is in the CPU's caches. Evaluation comes a round trip later, and would miss them
 * on each of the message's many objects.
 */
public sealed interface DecodedOperation {
  OperationKind kind();

  /**
   * An insert.
   *
   * @param encodedFields from {@link InsertedNodes#encodeFields}
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares it.
  record Insertion(
      NodeId node,
      NodeId parent,
      String name,
      List<Field> fields,
      byte[] encodedFields,
      boolean hasLiveReference,
      boolean hasPinnedReference)
      implements DecodedOperation {
    @Override
    public OperationKind kind() {
      return OperationKind.INSERT;
    }
  }

  /**
   * A set, repoint, add, max, min or expect.
   *
   * @param operand as in {@link FieldRules.FieldOperation}
   * @param lock what it needs on the field
   */
  record FieldAccess(OperationKind kind, Operation operation, Cell cell, Value operand, Lock lock)
      implements DecodedOperation {
    public Lock getPartitionLock() {
      return kind == OperationKind.EXPECT ? Lock.READ : Lock.WRITE;
    }

    public boolean isOverwrite() {
      return kind == OperationKind.SET || kind == OperationKind.REPOINT;
    }
  }

  /** Any other operation. */
  record Other(OperationKind kind, Operation operation) implements DecodedOperation {}

  /** {@code fieldNames} interns names, so that lookups compare references, and not cold bytes. */
  static DecodedOperation decode(
      TransactionId id, int index, Operation operation, Map<String, String> fieldNames) {
    if (operation.hasInsert()) {
      return decodeInsert(id, index, operation.getInsert());
    }
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    return field == null
        ? new Other(getKind(operation), operation)
        : new FieldAccess(
            field.kind(),
            operation,
            new Cell(
                NodeId.of(field.node()), fieldNames.computeIfAbsent(field.field(), name -> name)),
            field.operand(),
            Lock.forFieldOperation(operation));
  }

  private static Insertion decodeInsert(TransactionId id, int index, Insert insert) {
    List<Field> fields = insert.getFieldsList();
    boolean hasLiveReference = false;
    boolean hasPinnedReference = false;
    for (int i = 0; i < fields.size(); i++) {
      hasLiveReference |= Values.isLiveReference(fields.get(i).getValue());
      hasPinnedReference |= fields.get(i).getValue().getReference().getPinned();
    }
    return new Insertion(
        NodeId.ofInserted(id, index, insert),
        NodeId.of(insert.getParent()),
        insert.getName().isEmpty() ? "" : insert.getName(),
        fields,
        InsertedNodes.encodeFields(fields),
        hasLiveReference,
        hasPinnedReference);
  }

  static OperationKind getKind(Operation operation) {
    return OperationKind.forNumber(operation.getKindCase().getNumber());
  }

  /** Returns the nodes that a valid operation needs to be live, beginning with its subject. */
  static List<NodeId> listNamedNodes(Operation operation) {
    List<ByteString> nodes = new ArrayList<>(2);
    List<Value> values = new ArrayList<>(1);
    switch (operation.getKindCase()) {
      case INSERT -> {
        nodes.add(operation.getInsert().getParent());
        operation.getInsert().getFieldsList().forEach(field -> values.add(field.getValue()));
      }
      case ENSURE -> nodes.add(operation.getEnsure().getParent());
      case MOVE ->
          nodes.addAll(List.of(operation.getMove().getNode(), operation.getMove().getParent()));
      case RENAME -> nodes.add(operation.getRename().getNode());
      case DELETE -> nodes.add(operation.getDelete().getNode());
      case MERGE ->
          nodes.addAll(List.of(operation.getMerge().getNode(), operation.getMerge().getInto()));
      case EXPECT_CHILDREN -> nodes.add(operation.getExpectChildren().getNode());
      case SET, REPOINT, ADD, MAX, MIN, EXPECT -> {
        FieldRules.FieldOperation field =
            Objects.requireNonNull(FieldRules.getFieldOperation(operation));
        nodes.add(field.node());
        values.add(field.operand());
      }
      case RESOLVE, KIND_NOT_SET -> {}
    }
    values.stream()
        .filter(Values::isLiveReference)
        .forEach(value -> nodes.add(value.getReference().getNode()));
    return nodes.stream().map(NodeId::of).toList();
  }
}
