package io.nomadtree.client;

import io.nomadtree.client.view.GuardException;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Value;
import java.util.HashMap;
import java.util.Map;

/**
 * Rescues the descendants of a duplicate before it is merged. What stays behind has a counterpart
 * at the same relative path, so the merge forwards later work to it.
 */
final class ChildTransfer {
  private final TransactionBuilder transaction;
  private final TreeReader reader;
  private final NodeId duplicate;

  ChildTransfer(TransactionBuilder transaction, NodeId duplicate) {
    this.duplicate = duplicate;
    this.transaction = transaction;
    reader = transaction.snapshot();
  }

  void transferChildren(NodeId source, NodeId destination) {
    if (!reader.getNode(source).carriesAllChildren()) {
      throw createNotCarried("children", source);
    }
    Map<String, NodeId> counterparts = new HashMap<>();
    if (reader.findNode(destination) != null) {
      reader.getChildren(destination).forEach(child -> counterparts.put(child.name(), child.id()));
    }
    for (TreeNode child : reader.getChildren(source)) {
      NodeId counterpart = child.name().isEmpty() ? null : counterparts.get(child.name());
      if (duplicate.equals(counterpart)) {
        // Possible when merging into an ancestor. Whatever moved there would end with the
        // duplicate.
        throw new GuardException(
            GuardFailure.NAME_TAKEN,
            "node "
                + child.id()
                + " needs the name \""
                + child.name()
                + "\", which the duplicate itself holds; rename the duplicate first");
      } else if (counterpart != null) {
        transferChildren(child.id(), counterpart);
      } else if (child.id().isEnsured()) {
        transferChildren(child.id(), copyEnsuredNode(child, destination));
      } else {
        transaction.move(child.id(), destination);
      }
    }
  }

  /** An ensured node cannot move, because its ID derives from its parent. */
  private NodeId copyEnsuredNode(TreeNode node, NodeId destination) {
    if (!node.carriesFields()) {
      throw createNotCarried("fields", node.id());
    }
    NodeId copy = transaction.ensureExactName(destination, node.name());
    if (!node.fields().isEmpty() && !reader.getNode(copy).carriesFields()) {
      throw createNotCarried("fields", copy);
    }
    node.fields().forEach((field, value) -> transaction.set(copy, field, markAsCopy(value)));
    return copy;
  }

  /** A device cannot tell whether a target that it does not carry has ended. */
  private static Value markAsCopy(Value value) {
    return Values.isLiveReference(value)
        ? Value.newBuilder().setReference(value.getReference().toBuilder().setIsCopy(true)).build()
        : value;
  }

  private static NomadtreeException createNotCarried(String part, NodeId node) {
    return new NomadtreeException(
        ErrorCode.NOT_FOUND,
        "the merge would lose data: this device does not carry the " + part + " of node " + node);
  }
}
