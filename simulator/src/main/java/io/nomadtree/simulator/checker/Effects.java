package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;

/** Applies an evaluated operation to the model. */
final class Effects {
  private Effects() {}

  static void applyOperation(ModelTree tree, TransactionEntry entry, int index, Outcome outcome) {
    Operation operation = outcome.operation();
    Write write = outcome.createWrite(entry, index);
    outcome.lookups().stream()
        .map(Forwarding.Lookup::holder)
        .filter(ModelNode::isLive)
        .forEach(holder -> tree.addImplicitEnsure(holder.getId(), write));
    if (outcome.runsFallback()) {
      for (SetField set : FieldOperation.listOtherwise(operation)) {
        Write fallback = new Write(entry, index, OperationKind.SET, set.getNode(), false);
        tree.writeField(fallback, tree.getNode(set.getNode()), set.getField(), set.getValue());
      }
    }
    if (outcome.runsFallback() || operation.getIsErased()) {
      return;
    }

    ByteString id = outcome.nodeId();
    switch (operation.getKindCase()) {
      case INSERT -> {
        Insert insert = operation.getInsert();
        tree.insertNode(write, id, tree.getNode(insert.getParent()), insert);
      }
      case ENSURE -> applyEnsure(tree, write, outcome);
      case SET, REPOINT, ADD, MAX, MIN -> {
        FieldOperation field = FieldOperation.of(operation);
        ModelNode node = tree.getNode(id);
        Value value = field.applyTo(node.getField(field.field()).getValue());
        tree.writeField(write, node, field.field(), value);
      }
      case MOVE ->
          tree.moveNode(write, tree.getNode(id), tree.getNode(operation.getMove().getParent()));
      case RENAME -> tree.renameNode(write, tree.getNode(id), operation.getRename().getName());
      case DELETE, MERGE -> applyEnding(tree, write, operation);
      case RESOLVE -> tree.addResolve(operation.getResolve().getTransaction(), write);
      case EXPECT, EXPECT_CHILDREN, KIND_NOT_SET -> {}
    }
  }

  private static void applyEnsure(ModelTree tree, Write write, Outcome outcome) {
    Ensure ensure = outcome.operation().getEnsure();
    ByteString id = outcome.nodeId();
    // A forwarded ensure can take an inserted node, which gets no version.
    ModelNode node =
        Identifiers.isEnsured(id)
            ? tree.ensureNode(write, id, tree.getNode(ensure.getParent()), ensure.getName())
            : tree.getNode(id);
    if (!Identifiers.isEnsured(id)) {
      tree.addImplicitEnsure(id, write);
    }
    if (!outcome.isForwarded()) {
      return;
    }
    ModelNode requested = tree.findNode(outcome.redirects().getLast().getFrom());
    Position.Ending ending = requested == null ? null : requested.getPosition().ending();
    if (ending == null || !ending.top().equals(requested) || !node.equals(ending.into())) {
      ModelNode requestedParent = tree.getNode(outcome.redirects().getFirst().getFrom());
      tree.addForwardingTombstone(
          outcome.merges().getFirst(), requestedParent, ensure.getName(), node);
    }
  }

  private static void applyEnding(ModelTree tree, Write write, Operation operation) {
    ModelNode node = tree.getNode(write.nodeId());
    if (!node.isLive()) {
      return;
    }
    ModelNode into = operation.hasMerge() ? tree.getNode(operation.getMerge().getInto()) : null;
    if (into != null && write.isExpansion()) {
      Expansion.create(tree, node, into).apply(tree, write);
    } else {
      Position.Ending ending = new Position.Ending(write, node, into);
      node.listSubtree().reversed().forEach(member -> tree.endNode(member, ending));
      if (into != null) {
        tree.addImplicitEnsure(into.getId(), write);
      }
    }
  }
}
