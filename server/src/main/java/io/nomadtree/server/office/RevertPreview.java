package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Operations;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.office.SnapshotTree.Slot;
import io.nomadtree.server.proto.Preview;
import io.nomadtree.server.proto.Trial;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has the evaluator check the rules for one revert of a dry run. Rules read only the written nodes
 * and their ancestors, so it is preceded by just the earlier reverts that write those, or the
 * previous holders of the names that it takes. Used once.
 */
final class RevertPreview {
  /** The evaluation holds their locks, and each revert of a page repeats it. */
  private static final int MAX_EARLIER_OPERATION_COUNT = 1000;

  private final ClusterAccess cluster;
  private final RevertBase base;
  private final Set<NodeId> readNodes = new HashSet<>();

  RevertPreview(ClusterAccess cluster, RevertBase base) {
    this.cluster = cluster;
    this.base = base;
  }

  /** Returns null if {@code revert} breaks no rule, or needs too many of the earlier reverts. */
  @Nullable Verdict findViolation(Transaction revert) {
    List<Transaction> queue = new ArrayList<>(List.of(revert));
    addReadNodes(revert);
    int operationCount = 0;
    for (Transaction earlier : base.getReverts().reversed()) {
      if (writesReadNode(earlier)) {
        operationCount += earlier.getOperationsCount();
        if (operationCount > MAX_EARLIER_OPERATION_COUNT) {
          return null;
        }
        addReadNodes(earlier);
        Transaction.Builder copy =
            earlier.toBuilder().setBase(revert.getBase()).setEpoch(revert.getEpoch());
        copy.getIdBuilder().setHomeKey(revert.getId().getHomeKey());
        queue.add(copy.build());
      }
    }
    Preview.Builder preview = Preview.newBuilder();
    queue.forEach(
        each ->
            preview.putGrants(
                each.getId().getNonce(), Grants.toGrantSet(cluster.principal()).toByteString()));
    List<Verdict> verdicts =
        cluster
            .getUploads()
            .uploadTrials(queue.reversed(), Trial.newBuilder().setPreview(preview).build());
    // The plan has checked the guards, on a tree with all earlier reverts.
    long commitCount =
        verdicts.stream().filter(each -> each.getStatus() == VerdictStatus.COMMITTED).count();
    return verdicts.size() == queue.size()
            && commitCount == queue.size() - 1
            && verdicts.getLast().getError().getCode() == ErrorCode.RULE_VIOLATED
        ? verdicts.getLast()
        : null;
  }

  /** A node that a revert moves has its former ancestors too. */
  private void addReadNodes(Transaction revert) {
    Deque<NodeId> pending = new ArrayDeque<>();
    for (int index = 0; index < revert.getOperationsCount(); index++) {
      Operation operation = revert.getOperations(index);
      pending.addAll(OperationNodes.listRequiredNodes(operation));
      NodeId written = findWrittenNode(revert, index);
      if (written != null && takesSlot(operation)) {
        pending.addAll(base.getTree().listPreviousHolders(written));
      }
    }
    SnapshotTree snapshot = base.getTree().getSnapshot();
    snapshot.expectNodes(pending);
    while (!pending.isEmpty()) {
      NodeId node = pending.remove();
      if (readNodes.add(node) && !node.isRoot()) {
        pending.add(base.getTree().getParent(node));
        Slot slot = snapshot.findSlot(node);
        pending.add(slot == null ? NodeId.ROOT : slot.parent());
      }
    }
  }

  private boolean writesReadNode(Transaction revert) {
    for (int index = 0; index < revert.getOperationsCount(); index++) {
      if (readNodes.contains(findWrittenNode(revert, index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean takesSlot(Operation operation) {
    return operation.hasInsert()
        || operation.hasEnsure()
        || operation.hasMove()
        || operation.hasRename();
  }

  private static @Nullable NodeId findWrittenNode(Transaction revert, int index) {
    Operation operation = revert.getOperations(index);
    NodeId created = Operations.findCreatedNode(revert.getId(), index, operation);
    return created != null ? created : OperationNodes.findSubject(operation);
  }
}
