package io.nomadtree.core.rules;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the rules to a transaction that is being made on a view. Not thread-safe. */
public final class ViewRules implements RuleTree {
  private final CompiledRules compiled;
  private final Observations.View view;
  private final Set<NodeId> insertedNodes = new HashSet<>();

  public ViewRules(CompiledRules compiled, Observations.View view) {
    this.compiled = compiled;
    this.view = view;
  }

  /** Call it for each operation of the transaction, also a replayed one. */
  public void recordOperation(Operation operation, @Nullable NodeId createdNode) {
    if (createdNode != null && operation.hasInsert() && !compiled.isEmpty()) {
      insertedNodes.add(createdNode);
    }
  }

  /**
   * Checks a well-formed operation whose pinned references are as of the view.
   *
   * @param createdNode the node that an insert or ensure yields
   */
  public void checkOperation(Operation operation, @Nullable NodeId createdNode) {
    if (compiled.isEmpty()) {
      return;
    }
    RuleChecker checker = new RuleChecker(compiled, this);
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    if (field != null) {
      checkFieldOperation(checker, field, operation.getAdd());
    } else if (createdNode != null && operation.hasInsert()) {
      Insert insert = operation.getInsert();
      checker.checkCreation(
          OperationKind.INSERT,
          createdNode,
          NodeId.of(insert.getParent()),
          insert.getName(),
          InsertedFields.encode(insert.getFieldsList()));
    } else if (createdNode != null && !view.isLive(createdNode)) {
      checker.checkCreation(
          OperationKind.ENSURE,
          createdNode,
          NodeId.of(operation.getEnsure().getParent()),
          operation.getEnsure().getName(),
          InsertedFields.NONE);
    } else if (operation.hasMove() || operation.hasRename()) {
      checkRelocation(checker, operation);
    } else if (operation.hasDelete()) {
      checker.checkEnding(NodeId.of(operation.getDelete().getNode()), null, false);
    } else if (operation.hasMerge()) {
      Merge merge = operation.getMerge();
      checker.checkEnding(
          NodeId.of(merge.getNode()), NodeId.of(merge.getInto()), merge.getWithChildren());
    }
  }

  public boolean hasRenamedField() {
    return compiled.hasRenamedField();
  }

  /**
   * Returns the name that a field of {@code node} has today.
   *
   * @param childName if not null, the field belongs to this child, which need not exist
   * @param reportedName a verdict's new name. It counts if the view lacks the path of {@code node},
   *     and some rule still has that renaming
   */
  public String getCurrentFieldName(
      NodeId node, @Nullable String childName, String field, @Nullable String reportedName) {
    RuleChecker checker = new RuleChecker(compiled, this);
    if (!checker.hasPath(node)) {
      return reportedName != null && compiled.hasRenaming(field, reportedName)
          ? reportedName
          : field;
    }
    return childName == null
        ? checker.getCurrentFieldName(node, field)
        : checker.getCurrentFieldName(node, childName, field);
  }

  @Override
  public @Nullable Position findPosition(NodeId node) {
    return !node.isRoot() && view.isLive(node)
        ? new Position(view.getParent(node), view.getName(node))
        : null;
  }

  @Override
  public boolean isInsertedByTransaction(NodeId node) {
    return insertedNodes.contains(node);
  }

  @Override
  public @Nullable Value readValue(NodeId node, String field) {
    return view.findValue(node, field);
  }

  @Override
  public long getSourceTimestamp(Reference reference, boolean isAtBase) {
    // A view has no history.
    return 0;
  }

  @Override
  public @Nullable Position findPastPosition(NodeId node, long timestamp) {
    return findPosition(node);
  }

  @Override
  public @Nullable Source findSource(NodeId node, String field, long timestamp) {
    Value value = view.findValue(node, field);
    return value == null ? null : new Source(findPosition(node), value);
  }

  private static void checkFieldOperation(
      RuleChecker checker, FieldRules.FieldOperation field, Add add) {
    NodeId node = NodeId.of(field.node());
    switch (field.kind()) {
      case ADD ->
          checker.checkAddition(
              node, field.field(), field.operand(), toBound(add.getMin()), toBound(add.getMax()));
      case EXPECT -> checker.checkExpect(node, field.field());
      default -> checker.checkWrite(field.kind(), node, field.field(), field.operand());
    }
    for (SetField set : field.otherwise()) {
      checker.checkWrite(
          OperationKind.SET, NodeId.of(set.getNode()), set.getField(), set.getValue());
    }
  }

  private void checkRelocation(RuleChecker checker, Operation operation) {
    NodeId node =
        NodeId.of(
            operation.hasMove() ? operation.getMove().getNode() : operation.getRename().getNode());
    Position position = findPosition(node);
    if (position != null && operation.hasMove()) {
      checker.checkRelocation(
          OperationKind.MOVE, node, NodeId.of(operation.getMove().getParent()), position.name());
    } else if (position != null) {
      checker.checkRelocation(
          OperationKind.RENAME, node, position.parent(), operation.getRename().getName());
    }
  }

  private static @Nullable Value toBound(String decimal) {
    return decimal.isEmpty() ? null : Value.newBuilder().setDecimal(decimal).build();
  }
}
