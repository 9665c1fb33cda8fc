package io.nomadtree.server.office;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.retry.Replayer.Failure;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the operations of a retry that fail whatever their author observed. It leaves grants, rules
 * and limits to the commit. Not thread-safe.
 */
final class GuardTrial {
  private final DraftTree tree;
  private final DraftForwarding forwarding;

  GuardTrial(DraftTree tree, DraftForwarding forwarding) {
    this.tree = tree;
    this.forwarding = forwarding;
  }

  /** Returns null if {@code requested} holds on the tree, or if only the commit can tell. */
  @Nullable Failure findFailure(Operation requested) {
    Operation operation = forwarding.forwardOperation(requested);
    for (NodeId node : OperationNodes.listRequiredNodes(operation)) {
      if (!tree.isLive(node)) {
        return describeEndedNode(operation, node);
      }
    }
    for (NodeId node : OperationNodes.listPinnedNodes(operation)) {
      if (!tree.isLive(node) && forwarding.findEndingKind(node) == null) {
        return describeEndedNode(operation, node);
      }
    }
    Expect expect = requested.getExpect();
    if (expect.getValidFrom() != 0
        && forwarding.readValidFrom(NodeId.of(expect.getNode())) != expect.getValidFrom()) {
      return new Failure(
          GuardFailure.NODE_ENDED,
          "node " + NodeId.of(expect.getNode()) + " has ended and was created again");
    }
    boolean isForwardedEnsure = operation.hasEnsure() && !operation.equals(requested);
    return isForwardedEnsure ? null : checkLiveNodes(operation);
  }

  private Failure describeEndedNode(Operation operation, NodeId node) {
    OperationKind ending = forwarding.findEndingKind(node);
    if (ending == null) {
      return new Failure(GuardFailure.NODE_MISSING, "node " + node + " has never existed");
    }
    String problem =
        ending == OperationKind.DELETE
            ? "deleted"
            : OperationNodes.isForwardable(operation, node)
                ? "merged, and has no live counterpart"
                : "merged";
    return new Failure(GuardFailure.NODE_ENDED, "node " + node + " has been " + problem);
  }

  private @Nullable Failure checkLiveNodes(Operation operation) {
    NodeId node = OperationNodes.findSubject(operation);
    NodeId destination = OperationNodes.findDestination(operation);
    if (node == null) {
      return destination == null ? null : checkNewNode(operation, destination);
    }
    if (destination != null && tree.isWithin(destination, node)) {
      return new Failure(GuardFailure.CYCLE, "node " + destination + " is below node " + node);
    }
    return switch (operation.getKindCase()) {
      case MOVE -> checkName(Objects.requireNonNull(destination), tree.getName(node), node);
      case RENAME -> checkName(tree.getParent(node), operation.getRename().getName(), node);
      default -> checkField(operation, node);
    };
  }

  private @Nullable Failure checkNewNode(Operation operation, NodeId parent) {
    String name = operation.getEnsure().getName();
    return operation.hasInsert()
        ? checkName(parent, operation.getInsert().getName(), null)
        : checkName(parent, name, NodeId.ofEnsured(parent, name));
  }

  private @Nullable Failure checkName(NodeId parent, String name, @Nullable NodeId claimant) {
    for (String spelling : NodeNames.listConflictingNames(name)) {
      NodeId holder = tree.findChild(parent, spelling);
      if (holder != null && holder.equals(claimant) && spelling.equals(name)) {
        return null;
      }
      if (holder != null && !holder.equals(claimant)) {
        return new Failure(
            GuardFailure.NAME_TAKEN, "node " + holder + " has the name \"" + spelling + '"');
      }
    }
    return null;
  }

  private @Nullable Failure checkField(Operation operation, NodeId node) {
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    Value value = field == null ? null : tree.findValue(node, field.field());
    GuardFailure failure = value == null ? null : FieldRules.checkGuard(operation, value);
    if (field == null
        || failure == null
        || (FieldRules.allowsFallback(failure) && !field.otherwise().isEmpty())) {
      return null;
    }
    return new Failure(failure, "the value of field \"" + field.field() + "\" fails its guard");
  }
}
