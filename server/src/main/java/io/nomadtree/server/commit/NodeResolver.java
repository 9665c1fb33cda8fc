package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that the nodes that an operation names exist, are authorized and are live. */
final class NodeResolver {
  private final WorkingTree tree;
  private final Chain chain;
  private final KnownState known;
  private final Authorizer authorizer;

  /** An unseen merge that forwarded the current operation, or null. */
  private @Nullable Header unseenMerge;

  /**
   * The nodes that the current operation relies on and that are not live, but can have been in its
   * author's view.
   */
  private final List<NodeId> absentNodes = new ArrayList<>();

  NodeResolver(WorkingTree tree, Chain chain, KnownState known, Authorizer authorizer) {
    this.tree = tree;
    this.chain = chain;
    this.known = known;
    this.authorizer = authorizer;
  }

  void beginOperation() {
    unseenMerge = null;
    absentNodes.clear();
  }

  @Nullable Header getUnseenMerge() {
    return unseenMerge;
  }

  /** Records that the current operation is an ensure that does not find {@code node}. */
  void addAbsentNode(NodeId node) {
    absentNodes.add(node);
  }

  /**
   * Returns the tombstone that ended {@code node}, or null if it is live. {@code childName}, if not
   * empty, moves the check of {@code right} to the path of that child.
   */
  @Nullable Header findEnd(NodeId node, Grants.Right right, String childName) {
    OwnOperation alias = findAlias(node);
    if (alias == null && tree.getHistory(node).isEmpty()) {
      throw explainMissing(node);
    }
    authorizer.check(node, childName, right);
    return alias == null
        ? tree.findEnd(node, NodeHistory.LATEST)
        : findMerge(alias.link(), alias.index(), alias.getRequestedParent());
  }

  /** Returns the live header of a node for an operation that a merge does not forward. */
  Header requireLive(NodeId node, Grants.Right right) {
    Header end = findEnd(node, right, "");
    if (end != null) {
      throw explainEnded(node, end);
    }
    return tree.getHeader(node);
  }

  /** Returns the live node that an operation on {@code node} goes to, and records a redirect. */
  NodeId forward(NodeId node, Grants.Right right, String childName) {
    Header end = findEnd(node, right, childName);
    if (end == null) {
      return node;
    }
    OwnOperation alias = findAlias(node);
    Forwarding forwarding = new Forwarding(tree, chain, end);
    NodeId target = forwarding.follow(alias == null ? node : alias.node());
    if (target == null && alias != null && !tree.getHistory(node).isEmpty()) {
      // The ID also names an ended node, whose own merge can still lead somewhere.
      target = forwarding.follow(node);
    }
    Forwarding.Change cause = forwarding.getUnseenChange();
    if (target == null) {
      throw cause != null
          ? Failure.createRefusal(GuardFailure.NODE_ENDED, cause.node(), cause.header())
          : explainEnded(node, end);
    }
    if (unseenMerge == null && cause != null) {
      unseenMerge = cause.header();
    }
    chain.addRedirect(node, target);
    absentNodes.add(node);
    return target;
  }

  /** Returns false if {@link #resolveReference} certainly accepts every pinned reference. */
  boolean mayRejectPinnedReferences() {
    return chain.mayHaveFailedPredecessors();
  }

  /** Returns {@code value} with a live reference forwarded, after checking its target. */
  Value resolveReference(Value value) {
    if (!value.hasReference()) {
      return value;
    }
    NodeId target = NodeId.of(value.getReference().getNode());
    if (!value.getReference().getPinned()) {
      Header end =
          value.getReference().getIsCopy() && findAlias(target) == null
              ? findEnd(target, Grants.Right.READ, "")
              : null;
      boolean staysDangling = end != null && chain.isSeen(end.writer());
      return Values.ofLiveReference(
          staysDangling ? target : forward(target, Grants.Right.READ, ""));
    }
    Failure dependency = mayRejectPinnedReferences() ? findFailedCreator(target) : null;
    if (dependency != null && (!target.isEnsured() || tree.getHistory(target).isEmpty())) {
      if (target.isEnsured()) {
        tree.confirmAbsent(target);
      }
      throw dependency;
    }
    return value;
  }

  /**
   * Returns the verdict for a guard on {@code cells} that no unseen write to them has broken. A
   * merge still can have, by forwarding the current operation or an earlier one of its author. So
   * can a failed predecessor that was to create one of its nodes.
   */
  Failure explainWithoutCulprit(GuardFailure guard, List<Cell> cells, String problem) {
    return explainWithoutCulprit(guard, cells, _ -> true, problem);
  }

  /** Considers only those earlier operations that are {@code included}. */
  Failure explainWithoutCulprit(
      GuardFailure guard, List<Cell> cells, Predicate<OwnOperation> included, String problem) {
    Header merge = unseenMerge;
    for (Cell cell : cells) {
      // Only the last insert, move or creating ensure decides a position.
      OwnOperation attachment =
          chain.findLast(cell, own -> chain.isKnown(own) && own.parent() != null && hadEffect(own));
      for (OwnOperation own : List.copyOf(chain.getOperations(cell)).reversed()) {
        if (merge == null
            && chain.isKnown(own)
            && included.test(own)
            && (attachment == null || own.equals(attachment))
            && hadEffect(own)) {
          // A reference in the fields of an insert does not affect its position.
          Predicate<NodeId> isTarget =
              target -> own.parent() == null || target.equals(own.parent());
          merge = findUnseenMerge(own.link(), own.index(), isTarget);
          if (own.link() == chain.getCurrent()) {
            addForwardedNodes(own, isTarget);
          }
        }
      }
    }
    if (merge != null) {
      return Failure.createRefusal(guard, NodeId.ROOT, merge);
    }
    return absentNodes.stream()
        .map(node -> findFailedEnsure(guard, node))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> Failure.createFalseAtBase(guard, problem));
  }

  private void addForwardedNodes(OwnOperation own, Predicate<NodeId> isTarget) {
    own.link()
        .redirects
        .getOrDefault(own.index(), Map.of())
        .forEach(
            (from, to) -> {
              if (isTarget.test(NodeId.of(to))) {
                absentNodes.add(NodeId.of(from));
              }
            });
  }

  /**
   * Returns the unseen merge that forwarded a reference which an own insert gave to the field, or
   * null.
   */
  @Nullable Header findMergeOfInsertedReference(Cell cell) {
    FieldVersion version = tree.getVersion(cell, 0);
    Chain.Link link =
        Values.isLiveReference(version.value())
                && version.writer().kind() == OperationKind.INSERT
                && version.writer().timestamp() > chain.getBase()
            ? chain.findLink(version.writer())
            : null;
    if (link == null) {
      return null;
    }
    int index = version.writer().operationIndex();
    chain.requireOperationsAfter(chain.getBase());
    Value requested =
        Values.findField(
            link.transaction.getOperations(index).getInsert().getFieldsList(), cell.name());
    return requested.equals(version.value())
        ? null
        : findUnseenMerge(link, index, NodeId.of(version.value().getReference().getNode())::equals);
  }

  /**
   * Returns an unseen merge that forwarded an own addition away from the field, or null. Unless
   * {@code brokenSide} is 0, the addition must have the opposite sign.
   */
  @Nullable Header findMergeOfDivertedAdd(Cell cell, int brokenSide) {
    for (Chain.Link link : chain.getUnexpectedlyForwardedLinks()) {
      for (int index : link.redirects.keySet()) {
        Add add = link.transaction.getOperations(index).getAdd();
        Header merge =
            add.getNode().equals(cell.node().toBytes())
                    && add.getField().equals(cell.name())
                    && !link.fallbackIndexes.contains(index)
                    && (brokenSide == 0 || new BigDecimal(add.getDelta()).signum() == -brokenSide)
                ? findUnseenMerge(link, index, _ -> true)
                : null;
        if (merge != null) {
          return merge;
        }
      }
    }
    return null;
  }

  private boolean hadEffect(OwnOperation own) {
    return own.kind() == OperationKind.ENSURE
        ? tree.getHeader(own.node()).creator().equals(own.link().getWriter(own.index()))
        : !own.isFallback();
  }

  /** Returns an unseen merge that forwarded an own operation to a matching node, or null. */
  @Nullable Header findUnseenMerge(Chain.Link link, int index, Predicate<NodeId> isTarget) {
    for (Map.Entry<ByteString, ByteString> redirect :
        link.redirects.getOrDefault(index, Map.of()).entrySet()) {
      if (isTarget.test(NodeId.of(redirect.getValue()))) {
        Header merge = findMerge(link, index, NodeId.of(redirect.getKey()));
        if (!chain.isSeen(merge.writer())) {
          return merge;
        }
      }
      // The second redirect of an ensure follows from the first.
      if (link.transaction.getOperations(index).hasEnsure()) {
        break;
      }
    }
    return null;
  }

  /** Returns the first tombstone that forwarded an own operation away from {@code from}. */
  private Header findMerge(Chain.Link link, int index, NodeId from) {
    // That base can be older than the pin, so operations above it can be pruned.
    long base = link.base;
    chain.loadAfter(base);
    OwnOperation alias =
        findAlias(from, own -> own.isBefore(link, index) && own.link().timestamp > base);
    if (alias != null) {
      return findMerge(alias.link(), alias.index(), alias.getRequestedParent());
    }
    Header merge =
        tree.getHistory(from).isEmpty() ? null : tree.findEnd(from, link.timestamp, index - 1);
    if (merge == null) {
      chain.requireOperationsAfter(base);
      throw tree.explainInconsistency("node " + from + " was forwarded but had not ended");
    }
    return merge;
  }

  /** Returns the author's forwarded ensure for which {@code node} is the requested ID, or null. */
  private @Nullable OwnOperation findAlias(NodeId node) {
    OwnOperation alias =
        node.isEnsured() && tree.getLiveHeader(node, NodeHistory.LATEST) == null
            ? findAlias(node, chain::isKnown)
            : null;
    if (alias != null && tree.getHistory(node).isEmpty()) {
      tree.confirmAbsent(node);
    }
    return alias;
  }

  private @Nullable OwnOperation findAlias(NodeId node, Predicate<OwnOperation> included) {
    OwnOperation ensure =
        chain.findLast(
            KnownState.getHeaderCell(node),
            own ->
                own.kind() == OperationKind.ENSURE
                    && own.link().failure == null
                    && included.test(own));
    return ensure == null || ensure.node().equals(node) ? null : ensure;
  }

  private Failure explainMissing(NodeId node) {
    Failure dependency = findFailedCreator(node);
    if (dependency != null && !node.isEnsured()) {
      return dependency;
    }
    tree.confirmAbsent(node);
    return dependency != null
        ? dependency
        : Failure.createFalseAtBase(GuardFailure.NODE_MISSING, "node " + node + " does not exist");
  }

  /** Returns the verdict for an operation that needs {@code node}, which {@code end} has ended. */
  Failure explainEnded(NodeId node, Header end) {
    if (!chain.isSeen(end.writer())) {
      return Failure.createRefusal(GuardFailure.NODE_ENDED, node, end);
    }
    Failure dependency =
        node.isEnsured()
            ? findFailedEnsure(GuardFailure.NODE_MISSING, node)
            : findFailedCreator(node);
    return dependency != null
        ? dependency
        : Failure.createFalseAtBase(GuardFailure.NODE_ENDED, "node " + node + " has ended");
  }

  private @Nullable Failure findFailedCreator(NodeId node) {
    if (node.isEnsured()) {
      return known.findDependency(
          GuardFailure.NODE_MISSING, node, own -> own.kind() == OperationKind.ENSURE);
    }
    Verdict inserter = chain.findFailedInserter(node);
    return inserter == null ? null : Failure.createDependent(GuardFailure.NODE_MISSING, inserter);
  }

  /**
   * Returns a dependent verdict if a failed predecessor was to open {@code node}, or the parent
   * without which a seen merge forwarded the ensure of {@code node}.
   */
  private @Nullable Failure findFailedEnsure(GuardFailure guard, NodeId node) {
    OwnOperation alias = findAlias(node);
    for (NodeId requested = node; ; alias = findAliasOfParent(alias)) {
      Failure dependency =
          known.findDependency(guard, requested, own -> own.kind() == OperationKind.ENSURE);
      if (dependency != null || alias == null) {
        return dependency;
      }
      requested = alias.getRequestedParent();
    }
  }

  /** Returns the forwarded ensure that {@code alias} named as its parent, or null. */
  private @Nullable OwnOperation findAliasOfParent(OwnOperation alias) {
    return findAlias(alias.getRequestedParent(), own -> alias.isAfter(own) && chain.isKnown(own));
  }
}
