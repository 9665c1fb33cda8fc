package io.nomadtree.server.commit;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation of the author's own queue, as it took effect: with forwarded node IDs.
 *
 * @param node the node that it creates, edits, moves, renames or ends
 * @param field empty for a structural operation
 * @param parent the new parent in an insert, ensure or move
 * @param name the new name in an insert, ensure or rename
 * @param isFallback whether it is a guard whose {@code otherwise} ran, or one of those sets
 */
record OwnOperation(
    Chain.Link link,
    int index,
    OperationKind kind,
    NodeId node,
    String field,
    Value operand,
    @Nullable NodeId parent,
    String name,
    boolean isFallback) {

  /** Returns the writes of one operation of {@code link}. */
  static List<OwnOperation> describe(Chain.Link link, int index) {
    Operation operation = link.transaction.getOperations(index);
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    if (field != null) {
      return describeFieldOperation(link, index, field);
    }
    OperationKind kind = Evaluator.getKind(operation);
    NodeId parent = null;
    String name = "";
    NodeId node;
    switch (operation.getKindCase()) {
      case INSERT -> {
        node = NodeId.ofInserted(link.transaction.getId(), index, operation.getInsert());
        parent = link.getEffectiveNode(index, operation.getInsert().getParent());
        name = operation.getInsert().getName();
      }
      case ENSURE -> {
        parent = link.getEffectiveNode(index, operation.getEnsure().getParent());
        name = operation.getEnsure().getName();
        node = NodeId.ofEnsured(parent, name);
      }
      case MOVE -> {
        node = NodeId.of(operation.getMove().getNode());
        parent = link.getEffectiveNode(index, operation.getMove().getParent());
      }
      case RENAME -> {
        node = NodeId.of(operation.getRename().getNode());
        name = operation.getRename().getName();
      }
      case DELETE -> node = NodeId.of(operation.getDelete().getNode());
      case MERGE -> node = NodeId.of(operation.getMerge().getNode());
      default -> {
        return List.of();
      }
    }
    return List.of(
        new OwnOperation(link, index, kind, node, "", Values.ABSENT, parent, name, false));
  }

  private static List<OwnOperation> describeFieldOperation(
      Chain.Link link, int index, FieldRules.FieldOperation field) {
    boolean isFallback = link.fallbackIndexes.contains(index);
    List<OwnOperation> writes = new ArrayList<>(1);
    if (field.kind() != OperationKind.EXPECT) {
      // The node of a set is never forwarded, but the target of its reference can be.
      NodeId node =
          field.kind() == OperationKind.ADD
              ? link.getEffectiveNode(index, field.node())
              : NodeId.of(field.node());
      writes.add(
          new OwnOperation(
              link,
              index,
              field.kind(),
              node,
              field.field(),
              link.getEffectiveValue(index, field.operand()),
              null,
              "",
              isFallback));
    }
    if (isFallback) {
      for (SetField set : field.otherwise()) {
        writes.add(
            new OwnOperation(
                link,
                index,
                OperationKind.SET,
                NodeId.of(set.getNode()),
                set.getField(),
                set.getValue(),
                null,
                "",
                true));
      }
    }
    return writes;
  }

  /** Returns the parent that the author named in an insert, ensure or move. */
  NodeId getRequestedParent() {
    return NodeId.of(
        switch (kind) {
          case INSERT -> getOperation().getInsert().getParent();
          case MOVE -> getOperation().getMove().getParent();
          default -> getOperation().getEnsure().getParent();
        });
  }

  /** Returns whether this is an insert or move that a merge sent to another parent. */
  boolean isForwardedAttachment() {
    return (kind == OperationKind.INSERT || kind == OperationKind.MOVE)
        && !getRequestedParent().equals(parent);
  }

  private Operation getOperation() {
    return link.transaction.getOperations(index);
  }

  boolean isEnding() {
    return kind == OperationKind.DELETE || kind == OperationKind.MERGE;
  }

  boolean isAfter(OwnOperation other) {
    return other.isBefore(link, index);
  }

  boolean isBefore(Chain.Link otherLink, int otherIndex) {
    return link.position < otherLink.position
        || (link.position == otherLink.position && index < otherIndex);
  }

  /** Returns {@code value} after this operation, with the outcome that it had at commit. */
  Value apply(Value value) {
    return apply(value, isFallback);
  }

  /** Returns {@code value} after this operation, with the outcome that {@code value} calls for. */
  Value predict(Value value) {
    return apply(value, predictsFallback(value));
  }

  /** Returns whether this is an add whose {@code otherwise} runs on {@code value}. */
  boolean predictsFallback(Value value) {
    return getOperation().getAdd().getOtherwiseCount() > 0
        && FieldRules.checkGuard(getOperation(), value) == GuardFailure.BOUND_BROKEN;
  }

  private Value apply(Value value, boolean runsFallback) {
    return runsFallback && kind == OperationKind.ADD
        ? value
        : FieldRules.apply(kind, value, operand);
  }
}
