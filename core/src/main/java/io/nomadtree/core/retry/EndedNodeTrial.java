package io.nomadtree.core.retry;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fails the replayed operations that need the node which a refusal has found ended. A device has no
 * tombstones, so its view takes that node for one that it does not carry.
 */
final class EndedNodeTrial {
  private @Nullable NodeId endedNode;
  private final boolean isDeleted;

  /**
   * {@code verdict} does not say which node of its operation had ended. One that the view shows can
   * be that node if the view is older than the conflict, or if an ensure has reopened it.
   */
  EndedNodeTrial(Transaction original, Verdict verdict, Replayer.Draft draft) {
    isDeleted = verdict.getConflict().getKind() == OperationKind.DELETE;
    if (verdict.getGuardFailure() != GuardFailure.NODE_ENDED
        || verdict.getStatus() != VerdictStatus.REFUSED
        || verdict.hasDependsOn()
        || verdict.getConflict().getTransaction().equals(original.getId())) {
      return;
    }
    Set<NodeId> nodes =
        new HashSet<>(
            OperationNodes.listRequiredNodes(original.getOperations(verdict.getOperationIndex())));
    ByteString conflictNode = verdict.getConflict().getNode();
    if (nodes.stream().anyMatch(each -> each.toBytes().equals(conflictNode))) {
      nodes = Set.of(NodeId.of(conflictNode));
    } else if (draft.getBase() >= verdict.getConflict().getCommitTimestamp()) {
      nodes.removeIf(each -> !each.isEnsured() && draft.getView().isLive(each));
    }
    NodeId node = nodes.size() == 1 ? nodes.iterator().next() : null;
    if (node != null
        && !node.isEnsured()
        && !draft.getView().isLive(node)
        && node.group() != Resolutions.getFirstAttempt(original).getNonce()) {
      endedNode = node;
    }
  }

  Replayer.@Nullable Failure findFailure(Operation operation) {
    return endedNode != null
            && OperationNodes.listRequiredNodes(operation).contains(endedNode)
            && (isDeleted || !OperationNodes.isForwardable(operation, endedNode))
        ? new Replayer.Failure(
            GuardFailure.NODE_ENDED, "node " + endedNode + " is deleted or merged")
        : null;
  }
}
