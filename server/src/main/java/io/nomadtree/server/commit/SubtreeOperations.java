package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.ChangedNode;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The guards and effects of delete and merge. Participants report only the nodes of a subtree that
 * changed after the base, and a delete writes one tombstone for each partition, so the
 * coordinator's work does not grow with the subtree.
 */
final class SubtreeOperations {
  private final WorkingTree tree;
  private final Chain chain;
  private final KnownState known;
  private final NodeResolver resolver;
  private final FieldConflicts fields;
  private final PositionOperations positions;

  SubtreeOperations(
      WorkingTree tree,
      Chain chain,
      KnownState known,
      NodeResolver resolver,
      FieldConflicts fields,
      PositionOperations positions) {
    this.tree = tree;
    this.chain = chain;
    this.known = known;
    this.resolver = resolver;
    this.fields = fields;
    this.positions = positions;
  }

  void delete(Delete delete, Writer writer) {
    NodeId node = NodeId.of(delete.getNode());
    tree.lockPartition(node, Lock.EXCLUSIVE);
    if (resolver.findEnd(node, Grants.Right.WRITE, "") == null) {
      end(node, null, writer);
    }
  }

  void merge(Merge merge, Writer writer) {
    NodeId node = NodeId.of(merge.getNode());
    NodeId into = NodeId.of(merge.getInto());
    tree.lockPartition(node, Lock.EXCLUSIVE);
    Header end = resolver.findEnd(node, Grants.Right.WRITE, "");
    // As with delete, ending an ended node has no effect, unless its work now goes somewhere else.
    if (end != null
        && end.mergedInto() != null
        && !(node.equals(end.endedRoot()) && into.equals(end.mergedInto()))) {
      throw resolver.explainEnded(node, end);
    }
    if (end == null) {
      requireLiveTarget(node, into);
      positions.requireOutside(into, node);
      end(node, into, writer);
    }
  }

  private void requireLiveTarget(NodeId node, NodeId into) {
    try {
      resolver.requireLive(into, Grants.Right.WRITE);
    } catch (Failure failure) {
      // Without an unseen ensure, the node would not be live and the target would not matter.
      Writer creator = tree.getHeader(node).creator();
      Verdict verdict = failure.getVerdict();
      throw node.isEnsured()
              && verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED
              && !verdict.hasDependsOn()
              && !chain.isSeen(creator)
              && known.getPosition(node) == null
          ? Failure.createRefusal(GuardFailure.UNSEEN_CHANGE, creator, node)
          : failure;
    }
  }

  private void end(NodeId root, @Nullable NodeId into, Writer writer) {
    Map<NodeId, SubtreeFact> pieces = collectPieces(root);
    Predicate<NodeId> isMember = node -> isBelowAny(node, pieces.keySet());
    for (SubtreeFact piece : pieces.values()) {
      for (ChangedNode changed : piece.getChangedNodesList()) {
        NodeId node = NodeId.of(changed.getNode());
        if (isMember.test(node)) {
          requireSeen(node, changed.getFieldsList());
        }
      }
      for (ReferenceWrite reference : piece.getReferencesList()) {
        Writer referrer = Writer.of(reference.getWriter());
        if (!chain.isSeen(referrer) && isMember.test(NodeId.of(reference.getTarget()))) {
          throw Failure.createRefusal(
              GuardFailure.UNSEEN_CHANGE, referrer, NodeId.of(reference.getSource()));
        }
      }
    }
    requireNoForwardedWork(pieces.keySet());
    requireNoFailedMoveOut(pieces.keySet());
    for (NodeId top : pieces.keySet()) {
      Header header = tree.getHeader(top);
      if (top.equals(root) || Ancestry.getLocalParent(top, header) == null) {
        tree.replaceHeader(top, header.toTombstone(writer, root, into));
      }
    }
  }

  /**
   * Returns the stored subtrees that make up the subtree of {@code root} in the working tree: its
   * own, those of children in other partitions, and those that this chunk moved in.
   */
  private Map<NodeId, SubtreeFact> collectPieces(NodeId root) {
    Map<NodeId, SubtreeFact> pieces = new LinkedHashMap<>();
    Set<NodeId> level = Set.of(root);
    while (!level.isEmpty()) {
      Set<NodeId> candidates = new LinkedHashSet<>();
      MissingFact missing = null;
      for (NodeId top : level) {
        try {
          SubtreeFact piece = tree.getSubtree(top, chain.getBase());
          pieces.put(top, piece);
          piece.getLinkedChildrenList().forEach(child -> candidates.add(NodeId.of(child)));
          candidates.addAll(tree.getAttachedNodes(top.placementKey()));
        } catch (MissingFact e) {
          missing = e;
        }
      }
      if (missing != null) {
        throw missing;
      }
      tree.requireHistories(candidates, Lock.EXCLUSIVE);
      Set<Long> partitions = getPartitions(pieces.keySet());
      candidates.removeIf(
          node -> pieces.containsKey(node) || !isAttachedBelow(node, pieces.keySet(), partitions));
      level = candidates;
    }
    return pieces;
  }

  private static Set<Long> getPartitions(Set<NodeId> tops) {
    return tops.stream().map(NodeId::placementKey).collect(Collectors.toSet());
  }

  private boolean isAttachedBelow(NodeId node, Set<NodeId> tops, Set<Long> partitions) {
    Header header = tree.getHeader(node);
    return partitions.contains(header.parent().placementKey())
        && tree.findEnd(node, NodeHistory.LATEST) == null
        && isBelowAny(header.parent(), tops);
  }

  /** Returns whether {@code node} is live and, within its partition, at or below a top. */
  private boolean isBelowAny(NodeId node, Set<NodeId> tops) {
    for (NodeId current = node;
        current != null;
        current = Ancestry.getLocalParent(current, tree.getHeader(current))) {
      if (tops.contains(current)) {
        return tree.findEnd(node, NodeHistory.LATEST) == null;
      }
      if (tree.getHeader(current).isTombstone()) {
        return false;
      }
    }
    return false;
  }

  private void requireSeen(NodeId node, List<String> changedFields) {
    Writer creator = tree.getHeader(node).creator();
    if (!node.isEnsured() && !chain.isSeen(creator)) {
      throw Failure.createRefusal(GuardFailure.UNSEEN_CHANGE, creator, node);
    }
    positions.requireKnown(
        node, Header::parent, KnownState.Position::parent, GuardFailure.UNSEEN_CHANGE);
    positions.requireKnown(
        node, Header::name, KnownState.Position::name, GuardFailure.UNSEEN_CHANGE);
    for (String field : changedFields) {
      Cell cell = new Cell(node, field);
      if (!Values.isAbsent(tree.getValue(cell))) {
        fields.requireKnownValue(cell, GuardFailure.UNSEEN_CHANGE);
      }
    }
  }

  /** Like {@link #isBelowAny}, for a node that can be anywhere or missing. */
  private Predicate<NodeId> createMemberTest(Set<NodeId> tops) {
    Set<Long> partitions = getPartitions(tops);
    return node ->
        partitions.contains(node.placementKey())
            && !tree.getHistory(node).isEmpty()
            && isBelowAny(node, tops);
  }

  /** Throws if a merge has sent the author's own work into the subtree without its knowledge. */
  private void requireNoForwardedWork(Set<NodeId> tops) {
    for (Chain.Link link : chain.getUnexpectedlyForwardedLinks()) {
      for (int index : link.redirects.keySet()) {
        // An ensure alone writes nothing that could be lost.
        Header merge =
            link.transaction.getOperations(index).hasEnsure()
                    || link.fallbackIndexes.contains(index)
                ? null
                : resolver.findUnseenMerge(link, index, createMemberTest(tops));
        if (merge != null) {
          throw Failure.createRefusal(GuardFailure.UNSEEN_CHANGE, NodeId.ROOT, merge);
        }
      }
    }
  }

  /** Throws if the author believed that a failed predecessor had moved a node out. */
  private void requireNoFailedMoveOut(Set<NodeId> tops) {
    if (!chain.mayHaveFailedPredecessors()) {
      return;
    }
    Predicate<NodeId> isMember = createMemberTest(tops);

    NodeId root = tops.iterator().next();
    for (OwnOperation failed : chain.getFailedStructuralOperations()) {
      if (failed.kind() == OperationKind.MOVE
          && !failed.node().equals(root)
          && isMember.test(failed.node())
          && !(isBelowInView(failed, root, false) && isBelowInView(failed, root, true))) {
        throw KnownState.toDependency(GuardFailure.UNSEEN_CHANGE, failed);
      }
    }
  }

  /**
   * Returns whether the node of the failed {@code move} was below {@code root} in the view that the
   * author had. A pending operation that a merge forwarded has put its node under another parent
   * there, which counts if {@code usesRequestedParents}.
   */
  private boolean isBelowInView(OwnOperation move, NodeId root, boolean usesRequestedParents) {
    Set<NodeId> visited = new HashSet<>();
    NodeId current = move.node();
    while (!current.equals(root)) {
      // A failed move under an uncarried descendant forms a cycle, and took the node out of the
      // view.
      if (current.isRoot() || !visited.add(current)) {
        return false;
      }
      OwnOperation last =
          chain.findLast(
              KnownState.getHeaderCell(current),
              own -> chain.isInView(own) && own.kind() != OperationKind.RENAME);
      if (usesRequestedParents
          && last != null
          && last.isForwardedAttachment()
          && chain.wasPending(last.link())) {
        current = last.getRequestedParent();
        continue;
      }
      KnownState.Position position = known.getPosition(current, chain::isInView);
      if (position == null) {
        // If the author went on to delete it there, nothing that it meant to keep is lost.
        return known.getPosition(
                current, own -> chain.isInView(own) && !(own.isEnding() && own.isAfter(move)))
            != null;
      }

      current = position.parent();
    }
    return true;
  }
}
