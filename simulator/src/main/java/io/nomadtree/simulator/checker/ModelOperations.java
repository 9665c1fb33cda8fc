package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;

/** What the text of an operation says: the nodes and facts that it names, and its format. */
final class ModelOperations {
  private ModelOperations() {}

  /** Returns the node that {@code operation} creates or acts on. It is empty for a resolve. */
  static ByteString getNodeId(TransactionId transaction, int index, Operation operation) {
    return switch (operation.getKindCase()) {
      case INSERT -> Identifiers.getInsertedId(transaction, index, operation.getInsert());
      case ENSURE ->
          Identifiers.getEnsuredId(
              operation.getEnsure().getParent(), operation.getEnsure().getName());
      case RESOLVE, KIND_NOT_SET -> ByteString.EMPTY;
      default -> listNamedNodes(operation).getFirst();
    };
  }

  /** Returns the subject, then the parent or merge target, and then the live references. */
  static List<ByteString> listNamedNodes(Operation operation) {
    return switch (operation.getKindCase()) {
      case INSERT -> {
        List<ByteString> ids = new ArrayList<>(List.of(operation.getInsert().getParent()));
        listReferenceFields(operation.getInsert())
            .forEach(field -> ids.add(field.getValue().getReference().getNode()));
        yield ids;
      }
      case ENSURE -> List.of(operation.getEnsure().getParent());
      case SET, REPOINT, ADD, MAX, MIN, EXPECT -> {
        FieldOperation field = FieldOperation.of(operation);
        yield ModelValues.isLiveReference(field.operand())
            ? List.of(field.nodeId(), field.operand().getReference().getNode())
            : List.of(field.nodeId());
      }
      case MOVE -> List.of(operation.getMove().getNode(), operation.getMove().getParent());
      case RENAME -> List.of(operation.getRename().getNode());
      case DELETE -> List.of(operation.getDelete().getNode());
      case MERGE -> List.of(operation.getMerge().getNode(), operation.getMerge().getInto());
      case EXPECT_CHILDREN -> List.of(operation.getExpectChildren().getNode());
      case RESOLVE, KIND_NOT_SET -> List.of();
    };
  }

  /** Returns the facts that the operation of {@code outcome} names. */
  static List<Fact> listNamedFacts(Outcome outcome) {
    Operation operation = outcome.operation();
    ByteString nodeId = outcome.nodeId();
    List<Fact> facts = new ArrayList<>();
    FieldOperation.listOtherwise(operation)
        .forEach(set -> facts.add(Fact.ofField(set.getNode(), set.getField())));
    switch (operation.getKindCase()) {
      case INSERT, ENSURE -> {
        facts.addAll(Fact.listPosition(nodeId));
        facts.add(Fact.of(listNamedNodes(operation).getFirst(), Fact.Aspect.CHILDREN));
        listReferenceFields(operation.getInsert())
            .forEach(field -> facts.add(Fact.ofField(nodeId, field.getName())));
      }
      case SET, REPOINT, ADD, MAX, MIN -> facts.add(FieldOperation.of(operation).getFact());
      case MOVE -> {
        facts.add(Fact.of(nodeId, Fact.Aspect.PARENT));
        facts.add(Fact.of(operation.getMove().getParent(), Fact.Aspect.CHILDREN));
      }
      case RENAME -> facts.add(Fact.of(nodeId, Fact.Aspect.NAME));
      case DELETE, MERGE -> facts.add(Fact.ofExistence(nodeId));
      case EXPECT, EXPECT_CHILDREN, RESOLVE, KIND_NOT_SET -> {}
    }
    return facts;
  }

  /** Returns the existence, parent or name that {@code operation} is to give its node. */
  static Value getRequestedValue(Operation operation, Fact.Aspect aspect) {
    List<ByteString> ids = listNamedNodes(operation);
    return switch (aspect) {
      case EXISTENCE -> ModelValues.createBoolean(!isEnding(operation));
      case PARENT ->
          ModelValues.createReference(operation.hasMove() ? ids.getLast() : ids.getFirst());
      case NAME ->
          ModelValues.createText(
              switch (operation.getKindCase()) {
                case INSERT -> operation.getInsert().getName();
                case ENSURE -> operation.getEnsure().getName();
                default -> operation.getRename().getName();
              });
      case FIELD, CHILDREN -> throw new IllegalArgumentException(aspect + " is not a position");
    };
  }

  /** Returns whether {@code operation} is a delete or merge. */
  static boolean isEnding(Operation operation) {
    return operation.hasDelete() || operation.hasMerge();
  }

  /**
   * Returns whether {@code transaction} breaks a rule that the model relies on. The workload
   * declares other malformed input with {@link DeviceRecorder#allowError}.
   */
  static boolean isMalformed(Transaction transaction) {
    return transaction.getOperationsList().stream().anyMatch(ModelOperations::isMalformed)
        || !hasValidRetryFormat(transaction);
  }

  static boolean isMalformed(Operation operation) {
    List<ByteString> ids = listNamedNodes(operation);
    if (!ids.stream().allMatch(Identifiers::isNodeId)) {
      return true;
    }
    boolean isRelocation =
        operation.hasMove() || operation.hasRename() || operation.getMerge().getWithChildren();
    if (isRelocation && Identifiers.isEnsured(ids.getFirst())) {
      return true;
    }
    if ((isRelocation || isEnding(operation)) && ids.getFirst().equals(Identifiers.ROOT_ID)) {
      return true;
    }
    return operation.getKindCase() == Operation.KindCase.KIND_NOT_SET
        || ((operation.hasMove() || operation.hasMerge()) && ids.getFirst().equals(ids.getLast()));
  }

  private static boolean hasValidRetryFormat(Transaction transaction) {
    boolean isRetry = transaction.hasFirstAttempt();
    Resolve resolve = Resolve.newBuilder().setTransaction(transaction.getFirstAttempt()).build();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      ByteString id = operation.getInsert().getId();
      boolean isIdValid =
          isRetry
              ? Identifiers.isNodeId(id)
                  && Identifiers.getGroup(id) == transaction.getFirstAttempt().getNonce()
              : id.isEmpty();
      if ((operation.hasInsert() && !isIdValid)
          || (isRetry && operation.getResolve().equals(resolve) != (index == 0))) {
        return false;
      }
    }
    return true;
  }

  private static List<Field> listReferenceFields(Insert insert) {
    List<Field> fields = new ArrayList<>(0);
    for (Field field : insert.getFieldsList()) {
      if (ModelValues.isLiveReference(field.getValue())) {
        fields.add(field);
      }
    }
    return fields;
  }
}
