package io.nomadtree.client.view;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.FieldRules.FieldOperation;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates guards on the local view. A guard on data that the device does not carry passes, and
 * the server judges it. The exception is {@code expectChildren}, which asserts what the user saw.
 */
final class Guards {
  private final Overlay overlay;

  Guards(Overlay overlay) {
    this.overlay = overlay;
  }

  /** Throws unless the guard of {@code operation} holds or its {@code otherwise} list applies. */
  void checkOperation(Operation operation) {
    switch (operation.getKindCase()) {
      case INSERT -> {
        NodeId parent = checkParent(operation.getInsert().getParent());
        checkNameFree(parent, operation.getInsert().getName(), null);
        operation.getInsert().getFieldsList().forEach(field -> checkTarget(field.getValue()));
      }
      case ENSURE -> {
        NodeId parent = checkParent(operation.getEnsure().getParent());
        String name = operation.getEnsure().getName();
        checkNameFree(parent, name, NodeId.ofEnsured(parent, name));
      }
      case MOVE -> {
        NodeId id = checkNotEnded(operation.getMove().getNode());
        NodeId parent = checkParent(operation.getMove().getParent());
        checkOutsideSubtree(parent, id);
        ViewNode node = overlay.findNode(id);
        checkNameFree(parent, node == null ? "" : node.getName(), id);
      }
      case RENAME -> {
        NodeId id = checkNotEnded(operation.getRename().getNode());
        NodeId parent = overlay.findParent(id);
        if (parent != null) {
          checkNameFree(parent, operation.getRename().getName(), id);
        }
      }
      case EXPECT_CHILDREN -> {
        NodeId id = checkNotEnded(operation.getExpectChildren().getNode());
        ViewNode node = overlay.findNode(id);
        if (!operation.getIsReplayed() && (node == null || !node.scope.carriesAllChildren())) {
          throw LocalView.createNotCarried("the children of node " + id);
        }
      }
      case DELETE -> {
        if (operation.getIsReplayed()) {
          checkNotEnded(operation.getDelete().getNode());
        }
      }
      case MERGE ->
          checkOutsideSubtree(
              checkNotEnded(operation.getMerge().getInto()),
              checkNotEnded(operation.getMerge().getNode()));
      default -> {
        FieldOperation fieldOperation = FieldRules.getFieldOperation(operation);
        if (fieldOperation != null) {
          checkField(operation, fieldOperation);
        }
      }
    }
  }

  /** Returns whether the {@code otherwise} list of {@code operation} would run on the view. */
  boolean runsFallback(Operation operation) {
    FieldOperation fieldOperation = FieldRules.getFieldOperation(operation);
    if (fieldOperation == null || fieldOperation.otherwise().isEmpty()) {
      return false;
    }
    Value current = findValue(fieldOperation);
    GuardFailure failure = current == null ? null : FieldRules.checkGuard(operation, current);
    return failure != null && FieldRules.allowsFallback(failure);
  }

  private void checkField(Operation operation, FieldOperation fieldOperation) {
    NodeId id = checkNotEnded(fieldOperation.node());
    checkTarget(fieldOperation.operand());
    Value current = findValue(fieldOperation);
    GuardFailure failure = current == null ? null : FieldRules.checkGuard(operation, current);
    if (current == null || failure == null || runsFallback(operation)) {
      return;
    }
    String problem =
        switch (failure) {
          case WRONG_TYPE -> "has another type than the operand";
          case BOUND_BROKEN ->
              "would break its bound after adding " + fieldOperation.operand().getDecimal();
          default -> "fails the expected condition";
        };
    throw new GuardException(
        failure,
        "field \""
            + fieldOperation.field()
            + "\" of node "
            + id
            + " is "
            + describeValue(current)
            + ", and "
            + problem);
  }

  private static String describeValue(Value value) {
    return switch (value.getKindCase()) {
      case TEXT -> '"' + TextFormat.escapeDoubleQuotesAndBackslashes(value.getText()) + '"';
      case BOOLEAN -> String.valueOf(value.getBoolean());
      case DECIMAL -> value.getDecimal();
      case REFERENCE -> "a reference to " + NodeId.of(value.getReference().getNode());
      case KIND_NOT_SET -> "absent";
    };
  }

  private @Nullable Value findValue(FieldOperation fieldOperation) {
    ViewNode node = overlay.findNode(NodeId.of(fieldOperation.node()));
    return node == null ? null : node.findValue(fieldOperation.field());
  }

  private void checkTarget(Value value) {
    if (Values.isLiveReference(value)) {
      checkNotEnded(value.getReference().getNode());
    }
  }

  private NodeId checkParent(ByteString parentBytes) {
    NodeId parent = checkNotEnded(parentBytes);
    if (overlay.getLineage(parent).size() > Limits.MAX_DEPTH) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a child of node " + parent + " would exceed the depth limit of " + Limits.MAX_DEPTH);
    }
    return parent;
  }

  private NodeId checkNotEnded(ByteString nodeBytes) {
    NodeId id = NodeId.of(nodeBytes);
    if (overlay.isEnded(id)) {
      throw new GuardException(GuardFailure.NODE_ENDED, "node " + id + " is deleted or merged");
    }
    return id;
  }

  private void checkNameFree(NodeId parent, String name, @Nullable NodeId allowedHolder) {
    for (String spelling : NodeNames.listConflictingNames(name)) {
      if (overlay.findOtherChild(parent, spelling, allowedHolder) != null
          && (spelling.equals(name) || overlay.findChild(parent, name) == null)) {
        throw new GuardException(
            GuardFailure.NAME_TAKEN,
            "node "
                + parent
                + " already has a child named \""
                + name
                + '"'
                + NodeNames.describeOtherForm(name, spelling));
      }
    }
  }

  private void checkOutsideSubtree(NodeId destination, NodeId node) {
    if (overlay.getLineage(destination).contains(node)) {
      throw new GuardException(
          GuardFailure.CYCLE, "destination " + destination + " is in the subtree of node " + node);
    }
  }
}
