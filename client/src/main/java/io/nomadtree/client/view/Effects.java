package io.nomadtree.client.view;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.FieldRules.FieldOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies operations to the overlay without checking their guards, because a download can make a
 * queued guard false. An effect that is impossible or unknowable is skipped: its node is gone, it
 * would form a cycle, or it is relative to a value that the device does not carry.
 */
final class Effects {
  private final Overlay overlay;
  private final DisplayedTree tree;

  Effects(Overlay overlay, DisplayedTree tree) {
    this.overlay = overlay;
    this.tree = tree;
  }

  /**
   * Applies {@code operation}.
   *
   * @param createdNode the result of an insert or ensure, otherwise null
   * @param commitTimestamp 0 while the transaction is pending
   */
  void applyOperation(Operation operation, @Nullable NodeId createdNode, long commitTimestamp) {
    if (createdNode != null) {
      overlay.markPositioned(createdNode);
    }
    FieldOperation fieldOperation = FieldRules.getFieldOperation(operation);
    if (fieldOperation != null) {
      if (!operation.getIsErased()) {
        writeField(fieldOperation);
      }
    } else if (createdNode != null && operation.hasInsert()) {
      insertNode(operation.getInsert(), createdNode, commitTimestamp);
    } else if (createdNode != null) {
      NodeId parent = NodeId.of(operation.getEnsure().getParent());
      ensureNode(parent, operation.getEnsure().getName(), createdNode, commitTimestamp);
    } else if (operation.hasMove()) {
      moveNode(
          NodeId.of(operation.getMove().getNode()), NodeId.of(operation.getMove().getParent()));
    } else if (operation.hasRename()) {
      renameNode(NodeId.of(operation.getRename().getNode()), operation.getRename().getName());
    } else if (operation.hasDelete()) {
      endNode(NodeId.of(operation.getDelete().getNode()));
    } else if (operation.getMerge().getWithChildren()) {
      Merge merge = operation.getMerge();
      mergeWithChildren(NodeId.of(merge.getNode()), NodeId.of(merge.getInto()), commitTimestamp);
    } else if (operation.hasMerge()) {
      endNode(NodeId.of(operation.getMerge().getNode()));
    }
  }

  /** Applies the {@code otherwise} list of an {@code add} or {@code expect}. */
  void applyFallback(Operation operation) {
    List<SetField> otherwise =
        operation.hasAdd()
            ? operation.getAdd().getOtherwiseList()
            : operation.getExpect().getOtherwiseList();
    for (SetField set : otherwise) {
      applyOperation(Operation.newBuilder().setSet(set).build(), null, 0);
    }
  }

  private void writeField(FieldOperation operation) {
    ViewNode node = overlay.findLiveNode(NodeId.of(operation.node()));
    if (node == null || operation.kind() == OperationKind.EXPECT) {
      return;
    }
    Value value = operation.operand();
    if (FieldRules.isRelative(operation.kind())) {
      Value current = node.findValue(operation.field());
      if (current == null) {
        return;
      }
      value = FieldRules.apply(operation.kind(), current, value);
    }
    overlay.setField(node, operation.field(), value);
  }

  private void insertNode(Insert insert, NodeId id, long commitTimestamp) {
    NodeId parent = NodeId.of(insert.getParent());
    // A download has the node already if another attempt of the same work has committed.
    if (overlay.findNode(id) == null && canAttach(id, parent)) {
      ViewNode node = overlay.createNode(id, parent, insert.getName(), commitTimestamp, Scope.ALL);
      insert.getFieldsList().forEach(field -> node.fields.put(field.getName(), field.getValue()));
    }
  }

  private void ensureNode(NodeId parent, String name, NodeId id, long commitTimestamp) {
    if (overlay.findLiveNode(id) != null || !canAttach(id, parent)) {
      return;
    }
    boolean isKnownNew = tree.isKnownNew(parent, name, id);
    overlay.createNode(
        id, parent, name, isKnownNew ? commitTimestamp : 0, isKnownNew ? Scope.ALL : Scope.STUB);
  }

  private void mergeWithChildren(NodeId id, NodeId into, long commitTimestamp) {
    if (overlay.findNode(id) == null) {
      markChildrenUnknown(into);
    }
    if (!tree.isLive(id) || !canAttach(id, into)) {
      return;
    }
    MergePlan plan = MergePlan.create(tree, id, into);
    // A node that the view lacks can be both the last known ancestor of into, and a copy below it.
    List<NodeId> lineage = overlay.getLineage(into);
    if (plan.pairs().stream()
        .anyMatch(pair -> pair.isCopy() && lineage.contains(pair.destination()))) {
      return;
    }
    for (MergePlan.Pair pair : plan.pairs()) {
      if (pair.isCopy()) {
        copyNode(pair, commitTimestamp);
      } else if (!tree.getNode(pair.source()).scope.carriesAllChildren()) {
        markChildrenUnknown(pair.destination());
      }
    }
    for (MergePlan.ChildMove move : plan.moves()) {
      ViewNode child = tree.getNode(move.child());
      overlay.setPosition(child, move.parent(), child.getName());
    }
    endNode(id);
  }

  /** A child that the view lacks moves to {@code destination}, or is combined with a namesake. */
  private void markChildrenUnknown(NodeId destination) {
    ViewNode node = overlay.findLiveNode(destination);
    if (node != null && node.scope.carriesAnyChild()) {
      overlay.markChildrenUnknown(node);
    }
  }

  /** The view knows as much of a copy as of its source, unless a namesake can be hidden. */
  private void copyNode(MergePlan.Pair pair, long commitTimestamp) {
    ViewNode source = tree.getNode(pair.source());
    boolean isKnownNew =
        tree.isKnownNew(pair.destinationParent(), source.getName(), pair.destination());
    ViewNode copy =
        overlay.createNode(
            pair.destination(),
            pair.destinationParent(),
            source.getName(),
            isKnownNew ? commitTimestamp : 0,
            isKnownNew ? source.scope : Scope.STUB);
    copy.fields.putAll(source.fields);
  }

  private void moveNode(NodeId id, NodeId parent) {
    overlay.markPositioned(id);
    ViewNode node = overlay.findLiveNode(id);
    if (node != null && canAttach(id, parent)) {
      overlay.setPosition(node, parent, node.getName());
    }
  }

  private void renameNode(NodeId id, String name) {
    ViewNode node = overlay.findLiveNode(id);
    if (node != null && node.position != null) {
      overlay.setPosition(node, node.position.parent(), name);
    }
  }

  private void endNode(NodeId id) {
    ViewNode node = overlay.findLiveNode(id);
    if (node != null) {
      overlay.endNode(node);
    }
  }

  private boolean canAttach(NodeId id, NodeId parent) {
    return !overlay.isEnded(parent) && !overlay.getLineage(parent).contains(id);
  }
}
