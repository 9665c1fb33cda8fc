package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.util.List;
import java.util.Objects;

/**
 * Keeps merges from forwarding an operation of a signed resend to another node than its effect had
 * reached in the lost history. For other transactions it reads nothing.
 */
record ResendForwarding(TreeFacts tree, ResendOrder order) {
  /** What an operation leaves at its target, which decides whether a later merge passes it on. */
  enum Effect {
    CHILD,
    FIELD,
    REFERENCE
  }

  /**
   * Throws unless {@code target} is where the operation on {@code node} has its original effect.
   *
   * @param passedNodes the ended nodes that lead to {@code target}
   */
  void checkTarget(NodeId node, List<NodeId> passedNodes, NodeId target, Effect effect) {
    NodeId original = order.isSigned() ? order.resend.findOriginalTarget(node) : null;
    if (original == null || !passedNodes.stream().allMatch(order::areEndingsOrdered)) {
      return;
    }
    int index = passedNodes.indexOf(original);
    boolean isReached =
        target.equals(original)
            || (index >= 0
                && passedNodes.subList(index, passedNodes.size()).stream()
                    .allMatch(passed -> isPassedOn(passed, effect)));
    // A reference names a node whatever its validity interval.
    if (!isReached || (effect != Effect.REFERENCE && order.isEndedLater(target))) {
      throw createFailure(node);
    }
  }

  /** As {@link #checkTarget}, for the node that a forwarded ensure of {@code requested} takes. */
  void checkEnsured(NodeId requested, NodeId requestedParent, NodeId parent, NodeId node) {
    NodeId original = order.isSigned() ? order.resend.findOriginalTarget(requested) : null;
    if (original == null || !order.areEndingsOrdered(requestedParent)) {
      return;
    }
    boolean isCopy =
        original.isEnsured()
            && node.isEnsured()
            && !parent.equals(order.resend.findOriginalTarget(requestedParent));
    if (!(node.equals(original) || isCopy) || order.isEndedLater(node)) {
      throw createFailure(requested);
    }
  }

  /** Returns whether one later merge has ended {@code node}, and would have kept {@code effect}. */
  private boolean isPassedOn(NodeId node, Effect effect) {
    if (effect == Effect.REFERENCE || order.listLaterEndings(node).size() != 1) {
      return false;
    }
    if (tree.getHistory(node).findForwarding() != null) {
      return true;
    }
    Header end = Objects.requireNonNull(tree.findEnd(node, NodeHistory.LATEST));
    return end.isCombined()
        && (effect == Effect.CHILD
            || tree.getHeader(Objects.requireNonNull(end.mergedInto()))
                .creator()
                .equals(end.writer()));
  }

  private static FailedGuard createFailure(NodeId node) {
    return new FailedGuard(
        GuardFailure.NODE_ENDED,
        "node " + node + " does not lead to the node that the first commit used",
        List.of());
  }
}
