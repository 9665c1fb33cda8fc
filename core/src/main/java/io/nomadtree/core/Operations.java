package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rewrites the node IDs and references inside an operation. */
public final class Operations {
  private Operations() {}

  /** Returns the node that an {@code insert} or {@code ensure} yields, or null for other kinds. */
  public static @Nullable NodeId findCreatedNode(
      TransactionId transaction, int index, Operation operation) {
    if (operation.hasEnsure()) {
      return NodeId.ofEnsured(
          NodeId.of(operation.getEnsure().getParent()), operation.getEnsure().getName());
    }
    return operation.hasInsert()
        ? NodeId.ofInserted(transaction, index, operation.getInsert())
        : null;
  }

  /** Returns whether {@code transaction} has a delete or merge. */
  public static boolean hasEnding(Transaction transaction) {
    return transaction.getOperationsList().stream().anyMatch(Operations::isEnding);
  }

  public static boolean isEnding(Operation operation) {
    return operation.hasDelete() || operation.hasMerge();
  }

  /** Returns every node ID, including the targets of references. */
  public static List<NodeId> listNodes(Operation operation) {
    List<NodeId> nodes = new ArrayList<>();
    mapNodes(
        operation,
        node -> {
          nodes.add(node);
          return node;
        });
    return nodes;
  }

  /** Maps every node ID, including the targets of references. */
  public static Operation mapNodes(Operation operation, UnaryOperator<NodeId> mapping) {
    return mapNodes(operation, mapping, /* mapsPinnedReferences= */ true);
  }

  /** A merge forwards no pinned reference, so a redirect does not map it. */
  static Operation mapNodes(
      Operation operation, UnaryOperator<NodeId> mapping, boolean mapsPinnedReferences) {
    UnaryOperator<ByteString> mapId = id -> mapping.apply(NodeId.of(id)).toBytes();
    Operation.Builder result =
        mapReferences(
            operation,
            reference ->
                reference.getPinned() && !mapsPinnedReferences
                    ? reference
                    : reference.toBuilder().setNode(mapId.apply(reference.getNode())).build())
            .toBuilder();
    switch (operation.getKindCase()) {
      case INSERT ->
          result.getInsertBuilder().setParent(mapId.apply(operation.getInsert().getParent()));
      case ENSURE ->
          result.getEnsureBuilder().setParent(mapId.apply(operation.getEnsure().getParent()));
      case SET -> mapTarget(result.getSetBuilder(), mapId);
      case REPOINT -> mapTarget(result.getRepointBuilder(), mapId);
      case MAX -> mapTarget(result.getMaxBuilder(), mapId);
      case MIN -> mapTarget(result.getMinBuilder(), mapId);
      case MOVE ->
          result
              .getMoveBuilder()
              .setNode(mapId.apply(operation.getMove().getNode()))
              .setParent(mapId.apply(operation.getMove().getParent()));
      case RENAME ->
          result.getRenameBuilder().setNode(mapId.apply(operation.getRename().getNode()));
      case ADD ->
          result
              .getAddBuilder()
              .setNode(mapId.apply(operation.getAdd().getNode()))
              .getOtherwiseBuilderList()
              .forEach(set -> mapTarget(set, mapId));
      case DELETE ->
          result.getDeleteBuilder().setNode(mapId.apply(operation.getDelete().getNode()));
      case EXPECT ->
          result
              .getExpectBuilder()
              .setNode(mapId.apply(operation.getExpect().getNode()))
              .getOtherwiseBuilderList()
              .forEach(set -> mapTarget(set, mapId));
      case EXPECT_CHILDREN ->
          result
              .getExpectChildrenBuilder()
              .setNode(mapId.apply(operation.getExpectChildren().getNode()));
      case MERGE ->
          result
              .getMergeBuilder()
              .setNode(mapId.apply(operation.getMerge().getNode()))
              .setInto(mapId.apply(operation.getMerge().getInto()));
      case RESOLVE, KIND_NOT_SET -> {}
    }
    return result.build();
  }

  /** Gives each pinned reference the timestamp {@code base}, unless it has an observed one. */
  public static Operation pinReferences(Operation operation, long base) {
    return mapReferences(
        operation,
        reference ->
            reference.getIsObserved()
                ? reference
                : reference.toBuilder()
                    .setPinnedTimestamp(reference.getPinned() ? base : 0)
                    .build());
  }

  public static Operation mapReferences(Operation operation, UnaryOperator<Reference> mapping) {
    UnaryOperator<Value> mapValue =
        value ->
            value.hasReference()
                ? Value.newBuilder().setReference(mapping.apply(value.getReference())).build()
                : value;
    Operation.Builder result = operation.toBuilder();
    switch (operation.getKindCase()) {
      case INSERT ->
          result
              .getInsertBuilder()
              .getFieldsBuilderList()
              .forEach(field -> field.setValue(mapValue.apply(field.getValue())));
      case SET -> mapOperand(result.getSetBuilder(), mapValue);
      case REPOINT -> mapOperand(result.getRepointBuilder(), mapValue);
      case ADD ->
          result
              .getAddBuilder()
              .getOtherwiseBuilderList()
              .forEach(set -> mapOperand(set, mapValue));
      case EXPECT -> {
        Expect.Builder expect = result.getExpectBuilder();
        expect.getOtherwiseBuilderList().forEach(set -> mapOperand(set, mapValue));
        if (expect.hasEquals()) {
          expect.setEquals(mapValue.apply(expect.getEquals()));
        }
      }
      default -> {
        return operation;
      }
    }
    return result.build();
  }

  private static void mapTarget(SetField.Builder set, UnaryOperator<ByteString> mapId) {
    set.setNode(mapId.apply(set.getNode()));
  }

  private static void mapOperand(SetField.Builder set, UnaryOperator<Value> mapValue) {
    set.setValue(mapValue.apply(set.getValue()));
  }
}
