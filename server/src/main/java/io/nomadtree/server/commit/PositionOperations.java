package io.nomadtree.server.commit;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The guards and effects of insert, ensure, move and rename. */
final class PositionOperations {
  private final WorkingTree tree;
  private final Chain chain;
  private final KnownState known;
  private final NodeResolver resolver;
  private final Authorizer authorizer;

  PositionOperations(
      WorkingTree tree,
      Chain chain,
      KnownState known,
      NodeResolver resolver,
      Authorizer authorizer) {
    this.tree = tree;
    this.chain = chain;
    this.known = known;
    this.resolver = resolver;
    this.authorizer = authorizer;
  }

  void insert(DecodedOperation.Insertion insertion, Writer writer) {
    NodeId node = insertion.node();
    NodeId parent = resolver.forward(insertion.parent(), Grants.Right.WRITE, insertion.name());
    checkDepth(parent);
    requireFreeName(parent, insertion.name(), null);
    if (tree.isGroupTaken(node)) {
      throw Failure.createInvalid(ErrorCode.MALFORMED, "node ID " + node + " is already in use");
    }
    List<Field> fields = insertion.fields();
    if (insertion.hasLiveReference() || resolver.mayRejectPinnedReferences()) {
      fields = resolveReferences(fields, node, writer);
    }
    tree.insert(
        node,
        Header.createLive(writer, parent, insertion.name()),
        fields,
        insertion.hasLiveReference()
            ? InsertedNodes.encodeFields(fields)
            : insertion.encodedFields());
  }

  private List<Field> resolveReferences(List<Field> requested, NodeId node, Writer writer) {
    List<Field> fields = new ArrayList<>(requested);
    for (int i = 0; i < fields.size(); i++) {
      Value value = resolver.resolveReference(fields.get(i).getValue());
      if (Values.isLiveReference(value)) {
        fields.set(i, fields.get(i).toBuilder().setValue(value).build());
        tree.addReference(NodeId.of(value.getReference().getNode()), node, writer);
      }
    }
    return fields;
  }

  void ensure(Ensure ensure, Writer writer) {
    NodeId requestedParent = NodeId.of(ensure.getParent());
    NodeId parent = resolver.forward(requestedParent, Grants.Right.WRITE, ensure.getName());
    NodeId node = NodeId.ofEnsured(parent, ensure.getName());
    if (!parent.equals(requestedParent)) {
      chain.addRedirect(NodeId.ofEnsured(requestedParent, ensure.getName()), node);
    }
    NodeHistory history =
        tree.isNew(parent) && !tree.isNew(node) ? NodeHistory.EMPTY : tree.getHistory(node);
    if (!history.isEmpty()
        && !(history.getLatest().parent().equals(parent)
            && history.getLatest().name().equals(ensure.getName()))) {
      throw Failure.createInvalid(
          ErrorCode.MALFORMED, "derived node ID " + node + " is already in use");
    }
    if (!history.isEmpty() && tree.findEnd(node, NodeHistory.LATEST) == null) {
      return;
    }
    if (!tree.isNew(parent)) {
      tree.lockEnsured(node);
    }
    checkDepth(parent);
    resolver.addAbsentNode(NodeId.ofEnsured(requestedParent, ensure.getName()));
    requireFreeName(parent, ensure.getName(), null);
    tree.create(node, history, Header.createLive(writer, parent, ensure.getName()));
  }

  void move(Move move, Writer writer) {
    NodeId node = NodeId.of(move.getNode());
    tree.lockPartition(node, Lock.EXCLUSIVE);
    Header header = resolver.requireLive(node, Grants.Right.WRITE);
    NodeId parent =
        resolver.forward(NodeId.of(move.getParent()), Grants.Right.WRITE, header.name());
    if (!header.parent().equals(parent)) {
      requireKnown(
          node, Header::parent, KnownState.Position::parent, GuardFailure.POSITION_CHANGED);
      requireOutside(parent, node);
      checkDepth(parent);
      requireFreeName(parent, header.name(), node);
    }
    tree.replaceHeader(node, header.withPosition(writer, parent, header.name()));
  }

  void rename(Rename rename, Writer writer) {
    NodeId node = NodeId.of(rename.getNode());
    tree.lockPartition(node, Lock.EXCLUSIVE);
    Header header = resolver.requireLive(node, Grants.Right.WRITE);
    if (!header.name().equals(rename.getName())) {
      authorizeNewName(node, header, rename.getName());
      requireKnown(node, Header::name, KnownState.Position::name, GuardFailure.POSITION_CHANGED);
      requireFreeName(header.parent(), rename.getName(), node);
    }
    tree.replaceHeader(node, header.withPosition(writer, header.parent(), rename.getName()));
  }

  /** The new path needs a grant too, under the current parent or the one that the author knows. */
  private void authorizeNewName(NodeId node, Header header, String name) {
    KnownState.Position position = known.getPosition(node);
    if (position == null || !authorizer.allows(position.parent(), name, Grants.Right.WRITE)) {
      authorizer.check(header.parent(), name, Grants.Right.WRITE);
    }
  }

  /** Throws unless the node's parent, or its name, is the one that the author knows. */
  void requireKnown(
      NodeId node,
      Function<Header, Object> aspect,
      Function<KnownState.Position, Object> knownAspect,
      GuardFailure guard) {
    KnownState.Position position = known.getPosition(node);
    if (position == null
        || !knownAspect.apply(position).equals(aspect.apply(tree.getHeader(node)))) {
      Header change = known.findUnseenChange(node, aspect);
      if (change != null) {
        throw Failure.createRefusal(guard, node, change);
      }
    }
  }

  /** Throws if {@code candidate} is {@code node} or lies below it. */
  void requireOutside(NodeId candidate, NodeId node) {
    List<NodeId> path = new ArrayList<>();
    for (NodeId current = candidate;
        !current.equals(node);
        current = tree.getHeader(current).parent()) {
      if (current.isRoot()) {
        return;
      }
      path.add(current);
    }
    Failure explanation = null;
    for (NodeId step : path) {
      KnownState.Position position = known.getPosition(step);
      Header change = known.findUnseenChange(step, Header::parent);
      if (change != null && (position == null || !position.parent().equals(change.parent()))) {
        explanation = Failure.createRefusal(GuardFailure.CYCLE, step, change);
        if (!change.isCreation()) {
          throw explanation;
        }
      }
    }
    for (int i = 0; explanation == null && i < path.size(); i++) {
      explanation =
          known.findDependency(
              GuardFailure.CYCLE, path.get(i), own -> own.kind() == OperationKind.MOVE);
    }
    throw explanation != null
        ? explanation
        : resolver.explainWithoutCulprit(
            GuardFailure.CYCLE,
            path.stream().map(KnownState::getHeaderCell).toList(),
            "node " + candidate + " is in the subtree of " + node);
  }

  /**
   * Throws if a child of {@code parent} has {@code name}. {@code claimant} is null if it is new.
   */
  private void requireFreeName(NodeId parent, String name, @Nullable NodeId claimant) {
    Facts.Slot slot =
        name.isEmpty() ? Facts.Slot.UNUSED : tree.getSlot(new Cell(parent, name), Lock.EXCLUSIVE);
    if (!slot.isPresent()) {
      return;
    }
    NodeId holder = Objects.requireNonNull(slot.child());
    tree.getHeader(holder);
    List<NodeId> involved = claimant == null ? List.of(holder) : List.of(holder, claimant);
    for (NodeId node : involved) {
      Header change = findUnknownPositionChange(node);
      if (change != null) {
        throw Failure.createRefusal(GuardFailure.NAME_TAKEN, node, change);
      }
    }
    for (NodeId node : involved) {
      Failure dependency =
          known.findDependency(
              GuardFailure.NAME_TAKEN,
              node,
              own ->
                  own.kind() != OperationKind.ENSURE && (node.equals(holder) || !own.isEnding()));
      if (dependency != null) {
        throw dependency;
      }
    }
    // The author can know the holder only through an own ensure that a merge forwarded to it.
    Header creation = holder.isEnsured() ? known.findUnseenChange(holder, Header::parent) : null;
    if (creation != null) {
      throw Failure.createRefusal(GuardFailure.NAME_TAKEN, holder, creation);
    }
    Failure dependency = known.findResetDependency(GuardFailure.NAME_TAKEN, parent);
    if (dependency == null) {
      dependency = known.findEndedAncestorDependency(GuardFailure.NAME_TAKEN, holder);
    }
    throw dependency != null
        ? dependency
        : resolver.explainWithoutCulprit(
            GuardFailure.NAME_TAKEN,
            // Where a node is moved from does not affect its name.
            involved.stream()
                .filter(node -> tree.getHeader(node).parent().equals(parent))
                .map(KnownState::getHeaderCell)
                .toList(),
            "name \"" + name + "\" is taken under node " + parent);
  }

  /** Returns the unseen version that made the node's parent or name differ from the known one. */
  private @Nullable Header findUnknownPositionChange(NodeId node) {
    KnownState.Position position = known.getPosition(node);
    Header header = tree.getHeader(node);
    Header move =
        position != null && position.parent().equals(header.parent())
            ? null
            : known.findUnseenChange(node, Header::parent);
    Header rename =
        position != null && position.name().equals(header.name())
            ? null
            : known.findUnseenChange(node, Header::name);
    return move == null || (rename != null && rename.writer().isAfter(move.writer()))
        ? rename
        : move;
  }

  /** Bounds the walks of {@link Ancestry}, which stay within one partition. */
  private void checkDepth(NodeId parent) {
    int depth = 0;
    for (NodeId current = parent;
        current != null && !current.isRoot();
        current = Ancestry.getLocalParent(current, tree.getHeader(current))) {
      if (++depth >= Limits.MAX_DEPTH) {
        throw Failure.createInvalid(
            ErrorCode.LIMIT_EXCEEDED,
            "a child of node " + parent + " would be deeper than " + Limits.MAX_DEPTH + " levels");
      }
    }
  }
}
