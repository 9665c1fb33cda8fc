package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the nodes that an operation names exist, are authorized and are live. */
final class NodeResolver {
  /** One merge can apply several times on a path, and merges of reopened nodes can form a cycle. */
  private static final int MAX_MERGE_COUNT = 1000;

  /** The way of one node through merges. */
  private static final class MergePath {
    final List<NodeId> visitedNodes = new ArrayList<>();

    /** The visited nodes that have ended. */
    final List<NodeId> passedNodes = new ArrayList<>();

    /** The passed nodes that stood for the named node, and not for its ancestor. */
    final List<NodeId> formerTargets = new ArrayList<>();

    /** The names that were looked up below a survivor, each with its holder. */
    final Map<Cell, NodeId> holdersBySlot = new LinkedHashMap<>();
  }

  private final TreeFacts tree;
  private final TreeEffects effects;
  private final Chain chain;
  private final AccessCheck access;
  private final SuccessorGuard successors;

  /** The ended nodes that the forwarding of each node of the current operation has passed. */
  private final Map<NodeId, List<NodeId>> pathsByNode = new HashMap<>(0);

  /** The {@link MergePath#formerTargets} of the current operation. */
  private final List<NodeId> formerTargets = new ArrayList<>(0);

  private Writer writer = Writer.NONE;

  NodeResolver(
      TreeFacts tree,
      TreeEffects effects,
      Chain chain,
      AccessCheck access,
      SuccessorGuard successors) {
    this.effects = effects;
    this.successors = successors;
    this.tree = tree;
    this.chain = chain;
    this.access = access;
  }

  void beginOperation(Writer operation) {
    writer = operation;
    pathsByNode.clear();
    formerTargets.clear();
  }

  List<NodeId> getFormerTargets() {
    return formerTargets;
  }

  List<NodeId> listPassedNodes(NodeId node) {
    return pathsByNode.getOrDefault(node, List.of());
  }

  /**
   * Returns the tombstone of {@code node}, or null if it is live. {@code childName}, if not empty,
   * moves the check of {@code right} to the path of that child.
   */
  @Nullable Header findEnd(NodeId node, Grants.Right right, String childName) {
    if (isMissing(node)) {
      throw FailedGuard.ofMissingNode(node);
    }
    access.check(node, childName, right);
    successors.checkUse(node);
    return findTombstone(node);
  }

  /**
   * As {@link #findEnd}, but returns only whether {@code node} is live. So it also accepts an ID
   * that has no tombstone because only the chain forwards it.
   */
  boolean isLive(NodeId node, Grants.Right right, String childName) {
    return findUnstoredForwarding(node) == null && findEnd(node, right, childName) == null;
  }

  boolean hasNeverExisted(NodeId node) {
    NodeHistory history = tree.getHistory(node);
    if (history.isEmpty()) {
      tree.confirmAbsent(node);
    }
    return history.isEmpty() && history.forwardings().isEmpty();
  }

  private boolean isMissing(NodeId node) {
    return hasNeverExisted(node) || isTakenFromFailedWork(node);
  }

  /**
   * Returns whether failed work of this store was to insert {@code node}, and other work has that
   * ID. It contains only the nonce, which any store can use.
   */
  private boolean isTakenFromFailedWork(NodeId node) {
    NodeHistory history = tree.getHistory(node);
    if (node.isEnsured() || history.isEmpty()) {
      return false;
    }
    Writer creator = history.getLatest().creator();
    ChainLink current = chain.getCurrent();
    // A first attempt has seen what its base holds.
    boolean wasShown =
        creator.timestamp() <= chain.getBase() && !current.envelope.hasFirstAttempt();
    if (wasShown || creator.timestamp() == current.timestamp || !chain.hasFailedCreator(node)) {
      return false;
    }
    return isOtherWork(
        creator, TransactionIds.create(current.envelope.getId().getHomeKey(), node.group()));
  }

  /**
   * Returns whether the current transaction is a retry, and no attempt of its work has inserted
   * {@code node}, whose ID is in use. An ID without a node is in the block of another one.
   */
  boolean isTakenFromRetry(NodeId node) {
    Transaction retry = chain.getCurrent().envelope;
    return retry.hasFirstAttempt()
        && (hasNeverExisted(node)
            || isOtherWork(tree.getHeader(node).creator(), retry.getFirstAttempt()));
  }

  private boolean isOtherWork(Writer writer, TransactionId firstAttempt) {
    Attempts.Attempt attempt = new Attempts(tree, chain).findAttempt(writer);
    return attempt != null && !Resolutions.getFirstAttempt(attempt.envelope()).equals(firstAttempt);
  }

  private @Nullable Header findTombstone(NodeId node) {
    Header forwarding = tree.getHistory(node).findForwarding();
    return forwarding != null ? forwarding : tree.findEnd(node, NodeHistory.LATEST);
  }

  /** Returns the live header of a node for an operation that a merge does not forward. */
  Header requireLive(NodeId node, Grants.Right right) {
    if (findEnd(node, right, "") != null) {
      throw FailedGuard.ofEndedNode(node);
    }
    return tree.getHeader(node);
  }

  /** Returns the live node that an operation on {@code node} goes to, and records a redirect. */
  NodeId forward(NodeId node, Grants.Right right, String childName) {
    OwnOperation ensure = findUnstoredForwarding(node);
    if (ensure != null) {
      NodeId target = forward(ensure.getSubject(), right, childName);
      pathsByNode.put(node, listPassedNodes(ensure.getSubject()));
      chain.addRedirect(node, target);
      return target;
    }
    if (findEnd(node, right, childName) == null) {

      return node;
    }
    MergePath merges = new MergePath();
    NodeId target = followMerges(node, merges);
    merges.visitedNodes.forEach(successors::checkUse);
    List<NodeId> path = merges.passedNodes;
    pathsByNode.put(node, path);
    formerTargets.addAll(merges.formerTargets);
    if (target == null) {
      throw FailedGuard.ofEndedNode(node);
    }

    NodeId unseen = findFirstUnseenMerge(path);
    if (unseen == null
        || !access.allowsUnseenMerge(unseen, childName, right)
        || hasArrivedSinceBase(target, path)) {
      access.check(target, childName, right);
    }
    if (writer.stamp() != null) {
      merges.holdersBySlot.forEach(this::protectNameLookup);
    }
    if (!merges.holdersBySlot.isEmpty()
        && contradictsClaim(node, target, /* hasTargetExisted= */ true)) {
      throw FailedGuard.ofEndedNode(node);
    }
    chain.addRedirect(node, target);
    return target;
  }

  /**
   * Throws if an ensure goes to the same {@code parent} as at its first commit, and {@code child}
   * contradicts its claim.
   */
  void requireClaimedChild(
      NodeId requestedParent, String name, NodeId parent, NodeId child, boolean isAdopted) {
    if (listClaimedTargets(requestedParent).contains(parent)
        && contradictsClaim(NodeId.ofEnsured(requestedParent, name), child, isAdopted)) {
      throw FailedGuard.ofEndedNode(requestedParent);
    }
  }

  /**
   * Returns whether the first commit has forwarded {@code node} to a rival of the live {@code
   * target}: a sibling, or a missing node that can replace it. A change of a name has then yet to
   * return. Other differences can come from a merge that is lost for good.
   */
  private boolean contradictsClaim(NodeId node, NodeId target, boolean hasTargetExisted) {
    List<NodeId> claimed = listClaimedTargets(node);
    if (claimed.isEmpty() || claimed.contains(target) || target.isRoot()) {
      return false;
    }
    Header position = tree.getHeader(target);
    NodeId ensured = NodeId.ofEnsured(position.parent(), position.name());
    return claimed.stream()
        .anyMatch(
            first ->
                hasNeverExisted(first)
                    ? hasTargetExisted && (!first.isEnsured() || first.equals(ensured))
                    : findTombstone(first) == null
                        && !first.isRoot()
                        && tree.getHeader(first).parent().equals(position.parent()));
  }

  private List<NodeId> listClaimedTargets(NodeId node) {
    RecoveredWork recovered = chain.getRecoveredWork();
    return recovered == null ? List.of() : recovered.listClaimedTargets(node);
  }

  /** A change of the name's holder that returns in the other order would change the target. */
  private void protectNameLookup(Cell slot, NodeId holder) {
    successors.checkNameLookup(slot);
    if (findTombstone(holder) == null) {
      effects.addNameLookup(holder, writer);
    }
  }

  /**
   * Returns the own forwarded ensure that requested {@code node}, if nothing is stored under that
   * ID. Before data format 4, only the verdict of such an ensure recorded its target.
   */
  private @Nullable OwnOperation findUnstoredForwarding(NodeId node) {
    if (!node.isEnsured() || chain.isReplayed() || !hasNeverExisted(node)) {
      return null;
    }
    return chain
        .getView()
        .findLastCommitted(
            Fact.ofExistence(node),
            chain.getBase(),
            own -> own.getKind() == OperationKind.ENSURE && !own.getSubject().equals(node));
  }

  /**
   * Returns the first of {@code mergedNodes} whose merge is above the base, or null. The search
   * begins again after an older merge that leads out of the survivor of such a merge.
   */
  private @Nullable NodeId findFirstUnseenMerge(List<NodeId> mergedNodes) {
    NodeId first = null;
    NodeId survivor = null;
    for (NodeId node : mergedNodes) {
      Header end = findMerge(node);
      if (end != null && end.writer().timestamp() > access.getPinnedBase()) {
        first = first == null ? node : first;
        survivor = end.mergedInto();
      } else if (end != null && first != null && !isInSubtree(end.mergedInto(), survivor)) {
        first = null;
      }
    }
    return first;
  }

  /**
   * Returns whether {@code target} has come below the survivors of {@code mergedNodes} since the
   * base. Its author could then reach any node of theirs by merging a namesake of its own. An
   * ensured node counts as its parent.
   */
  private boolean hasArrivedSinceBase(NodeId target, List<NodeId> mergedNodes) {
    Set<NodeId> survivors = listSurvivors(mergedNodes);
    NodeId current = target;
    while (current.isEnsured() && !survivors.contains(current)) {
      current = tree.getHeader(current).parent();
    }
    while (!survivors.contains(current)) {
      Header atBase = tree.getHistory(current).getAt(access.getPinnedBase());
      if (atBase == null || current.isRoot()) {
        return true;
      }
      current = atBase.parent();
    }
    return false;
  }

  /** The ID that a forwarded ensure asked for stands for the merges that forward its parent. */
  private Set<NodeId> listSurvivors(List<NodeId> mergedNodes) {
    Set<NodeId> survivors = new HashSet<>();
    Set<NodeId> visited = new HashSet<>(mergedNodes);
    for (Deque<NodeId> queue = new ArrayDeque<>(mergedNodes); !queue.isEmpty(); ) {
      Header end = Objects.requireNonNull(findTombstone(queue.removeFirst()));
      if (end.isForwarding()) {
        MergePath parentPath = new MergePath();
        var _ = followMerges(end.parent(), parentPath);
        parentPath.passedNodes.stream().filter(visited::add).forEach(queue::addLast);
      } else if (end.mergedInto() != null) {
        survivors.add(end.mergedInto());
      }
    }
    return survivors;
  }

  private boolean isInSubtree(@Nullable NodeId node, @Nullable NodeId root) {
    NodeId current = node;
    while (current != null && !current.equals(root)) {
      current = current.isRoot() ? null : tree.getHeader(current).parent();
    }
    return current != null;
  }

  /** The ID that a forwarded ensure asked for counts as merged with its parent. */
  private @Nullable Header findMerge(NodeId node) {
    Header end = findTombstone(node);
    while (end != null && end.isForwarding()) {
      long timestamp = end.writer().timestamp();
      int index = end.writer().operationIndex();
      Header forwarding = tree.getHistory(end.parent()).findForwardingAt(timestamp, index);
      end = forwarding != null ? forwarding : tree.findEnd(end.parent(), timestamp, index);
    }
    return end;
  }

  /**
   * Returns the live node at the same relative path as {@code start}, or null. Fills {@code path}.
   */
  private @Nullable NodeId followMerges(NodeId start, MergePath path) {
    Deque<String> names = new ArrayDeque<>();
    int mergeCount = 0;
    NodeId current = start;
    while (current != null) {
      if (tree.getHistory(current).findForwarding() == null) {
        // This waits for a node that a commit has linked, and its shard has yet to create.
        tree.getHeader(current);
      }
      path.visitedNodes.add(current);
      Header end = findTombstone(current);
      if (end == null && names.isEmpty()) {
        return current;
      }
      if (end == null) {
        Cell slot = new Cell(current, names.removeFirst());
        current = findHolder(slot.node(), slot.name());
        if (current != null) {
          path.holdersBySlot.put(slot, current);
        }
        continue;
      }
      path.passedNodes.add(current);
      if (names.isEmpty()) {
        path.formerTargets.add(current);
      }

      if (end.mergedInto() == null
          || canHaveBeenReopened(current)
          || ++mergeCount > MAX_MERGE_COUNT) {
        return null;
      }
      for (; !current.equals(end.endedRoot()); current = tree.getHeader(current).parent()) {
        names.addFirst(tree.getHeader(current).name());
      }
      current = names.contains("") ? null : end.mergedInto();
    }
    return null;
  }

  /** Returns whether lost work can have ensured the merged {@code node} again before this work. */
  private boolean canHaveBeenReopened(NodeId node) {
    Header end = chain.getRecoveredWork() != null && node.isEnsured() ? findMerge(node) : null;
    return end != null && end.getEndedRoot().isEnsured() && !end.isCombined();
  }

  /** Returns the child that has {@code name}, or the last one if it ended with it, or null. */
  private @Nullable NodeId findHolder(NodeId parent, String name) {
    TreeFacts.Slot slot = tree.getSlot(parent, name, /* isTaking= */ false);
    NodeId child = slot.child();
    if (child == null || slot.isPresent()) {
      return child;
    }
    Header header = tree.getHeader(child);
    boolean endedInSlot =
        child.equals(header.endedRoot())
            && header.parent().equals(parent)
            && header.name().equals(name);
    return endedInSlot ? child : null;
  }

  /**
   * Returns whether pinned targets need a check that they have existed. The failed work that was to
   * create it is no pending predecessor of a retry. A resend repeats the pins of its first commit.
   */
  boolean requiresPinTargets() {
    RecoveredWork recovered = chain.getRecoveredWork();
    return chain.getCurrent().envelope.hasFirstAttempt()
        && (recovered == null || !recovered.isResend());
  }

  /** Returns false if {@link #resolveReference} accepts every pinned reference. */
  boolean canPinTargetBeMissing() {
    return requiresPinTargets() || chain.hasFailedPendingCreator();
  }

  /** A restore can have lost the target for good, which a first attempt would have ignored. */
  private boolean requiresPinTarget(NodeId target) {
    return requiresPinTargets()
        && (chain.getRecoveredWork() == null || chain.hasFailedCreator(target));
  }

  /** Returns {@code value} with a live reference forwarded, after checking its target. */
  Value resolveReference(Value value) {
    if (!value.hasReference()) {
      return value;
    }
    NodeId target = NodeId.of(value.getReference().getNode());

    if (value.getReference().getPinned()) {
      OwnOperation failedCreator =
          chain
              .getView()
              .findLastFailed(
                  Fact.ofExistence(target),
                  own ->
                      own.getKind() == OperationKind.INSERT
                          || own.getKind() == OperationKind.ENSURE);
      if ((failedCreator != null
              || chain.findPlaceholderVerdict(List.of()) != null
              || (!value.getReference().getIsCopy() && requiresPinTarget(target)))
          && isMissing(target)) {
        throw FailedGuard.ofMissingNode(target);
      }
      return Values.ofPinnedReference(target, value.getReference().getPinnedTimestamp());
    }
    return Values.ofLiveReference(forward(target, Grants.Right.READ, ""));
  }
}
