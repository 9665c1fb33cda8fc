package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.List;
import java.util.Set;

/**
 * What one erasure does to late work and to reads of the past, by docs/office/erasure.md.
 *
 * @param rewrittenTimeNanos no read that starts later returns an erased value
 */
record ModelErasure(ErasureEvent event, Set<ByteString> nodes, long rewrittenTimeNanos) {
  private static final Value PLACEHOLDER = Value.newBuilder().setText("(erased)").build();

  static ModelErasure of(HistoryEvent event) {
    return new ModelErasure(
        event.getErasure(),
        Set.copyOf(event.getErasure().getNodesList()),
        event.getTimeNanos() + event.getUncertaintyNanos());
  }

  Transaction redactTransaction(Transaction transaction) {
    Transaction.Builder result = transaction.toBuilder();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation.Builder operation = result.getOperationsBuilder(index);
      if (operation.hasInsert()) {
        redactInsert(transaction.getId(), index, operation.getInsertBuilder());
      } else if (operation.hasRename()) {
        redactRename(operation.getRenameBuilder());
      } else if (FieldOperation.isFieldOperation(operation.build())) {
        redactFieldOperation(operation);
      }
    }
    return result.build();
  }

  /** Redacts undecided work, whose forwarded additions belong to the survivor. */
  Transaction redactUpload(Transaction transaction) {
    Transaction.Builder result = redactTransaction(transaction).toBuilder();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation sent = transaction.getOperations(index);
      if (event.getForwardedNodesList().contains(sent.getAdd().getNode())) {
        Add.Builder add = sent.getAdd().toBuilder().clearOtherwise();
        add.addAllOtherwise(result.getOperations(index).getAdd().getOtherwiseList());
        result.setOperations(index, sent.toBuilder().setAdd(add));
      }
    }
    return result.build();
  }

  /** Returns whether an operation or a fallback names an erased field or renames an erased node. */
  boolean isNamedBy(Transaction transaction) {
    return !redactTransaction(transaction).equals(transaction)
        || transaction.getOperationsList().stream()
            .filter(FieldOperation::isFieldOperation)
            .map(FieldOperation::of)
            .anyMatch(access -> erasesField(access.nodeId(), access.field()));
  }

  boolean hasErased(Operation operation) {
    if (!operation.getIsErased() || !FieldOperation.isFieldOperation(operation)) {
      return false;
    }
    FieldOperation access = FieldOperation.of(operation);
    return erasesField(access.nodeId(), access.field());
  }

  boolean hasErasedValue(ModelNode node) {
    return node.getValues().keySet().stream().anyMatch(field -> erasesField(node.getId(), field));
  }

  Node redactNode(Node node) {
    return node.toBuilder()
        .setName(redactName(node.getId(), node.getName()))
        .clearFields()
        .addAllFields(listRetainedFields(node.getId(), node.getFieldsList()))
        .build();
  }

  private void redactInsert(TransactionId transaction, int index, Insert.Builder insert) {
    if (Identifiers.isNodeId(insert.getParent())) {
      ByteString id = Identifiers.getInsertedId(transaction, index, insert.build());
      List<Field> fields = listRetainedFields(id, insert.getFieldsList());
      insert.setName(redactName(id, insert.getName())).clearFields().addAllFields(fields);
    }
  }

  private void redactRename(Rename.Builder rename) {
    rename.setName(redactName(rename.getNode(), rename.getName()));
    if (rename.hasObservedName()) {
      rename.setObservedName(redactName(rename.getNode(), rename.getObservedName()));
    }
  }

  private void redactFieldOperation(Operation.Builder operation) {
    List<SetField> otherwise =
        FieldOperation.listOtherwise(operation.build()).stream()
            .map(
                set ->
                    erasesField(set.getNode(), set.getField())
                        ? set.toBuilder().setValue(ModelValues.ABSENT).build()
                        : set)
            .toList();
    if (operation.hasAdd()) {
      operation.getAddBuilder().clearOtherwise().addAllOtherwise(otherwise);
    } else if (operation.hasExpect()) {
      operation.getExpectBuilder().clearOtherwise().addAllOtherwise(otherwise);
    }
    FieldOperation access = FieldOperation.of(operation.build());
    if (!erasesField(access.nodeId(), access.field()) || !holdsValue(access.operation())) {
      return;
    }
    SetField.Builder set = SetField.newBuilder().setNode(access.nodeId()).setField(access.field());
    operation.setIsErased(true);
    switch (operation.getKindCase()) {
      case SET ->
          operation.setSet(set.setValue(ModelValues.ABSENT).setObserved(ModelValues.ABSENT));
      case REPOINT -> {
        set.getValueBuilder().getReferenceBuilder().setNode(access.nodeId());
        operation.setRepoint(set.setObserved(ModelValues.ABSENT));
      }
      case MAX -> operation.setMax(set.setValue(PLACEHOLDER));
      case MIN -> operation.setMin(set.setValue(PLACEHOLDER));
      case ADD -> {
        operation.getAddBuilder().setDelta("0");
        if (access.isGuard()) {
          operation.getAddBuilder().setMin("1").setMax("0");
        }
      }
      default -> operation.getExpectBuilder().clearMin().clearMax().setEquals(PLACEHOLDER);
    }
  }

  private static boolean holdsValue(Operation operation) {
    Expect expect = operation.getExpect();
    SetField set = operation.getSet();
    return switch (operation.getKindCase()) {
      case EXPECT ->
          expect.hasMin() || expect.hasMax() || !ModelValues.isAbsent(expect.getEquals());
      case SET ->
          set.hasObservedHash()
              || !ModelValues.isAbsent(set.getValue())
              || !ModelValues.isAbsent(set.getObserved());
      default -> true;
    };
  }

  private List<Field> listRetainedFields(ByteString node, List<Field> fields) {
    return fields.stream().filter(field -> !erasesField(node, field.getName())).toList();
  }

  private boolean erasesField(ByteString node, String field) {
    return nodes.contains(node)
        && (event.getFieldsCount() == 0 || event.getFieldsList().contains(field));
  }

  private String redactName(ByteString node, String name) {
    boolean isErased =
        event.getFieldsCount() == 0 && nodes.contains(node) && !Identifiers.isEnsured(node);
    return isErased && !name.isEmpty() ? Identifiers.formatNodeId(node) : name;
  }
}
