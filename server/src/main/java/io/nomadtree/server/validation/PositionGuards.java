package io.nomadtree.server.validation;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The guards and effects of insert, ensure, move and rename. */
record PositionGuards(
    TreeFacts tree,
    TreeEffects effects,
    Chain chain,
    AuthorHistory author,
    NodeResolver resolver,
    AccessCheck access,
    SuccessorGuard successors) {

  void insert(DecodedOperation.Insertion insertion, Writer writer) {
    NodeId node = insertion.node();
    NodeId parent = forwardParent(insertion.parent(), insertion.name());
    InsertedFields fields = insertion.fields();
    if (fields.hasLiveReference()
        || (fields.hasPinnedReference() && resolver.canPinTargetBeMissing())) {
      fields = resolveReferences(fields);
    }
    checkDepth(parent);
    requireFreeName(parent, insertion.name(), node);
    if (tree.isIdTaken(node)) {
      throw Failure.createInvalid(
          resolver.isTakenFromRetry(node)
              ? GuardFailure.NAME_TAKEN
              : GuardFailure.GUARD_FAILURE_UNSPECIFIED,
          ErrorCode.MALFORMED,
          "node ID " + node + " is already in use");
    }

    effects.insert(node, Header.createLive(writer, parent, insertion.name()), fields);
    if (fields.hasLiveReference()) {
      for (NodeId target : new LinkedHashSet<>(fields.listLiveReferences().values())) {
        effects.addReferences(target, List.of(node), writer);
      }
    }
  }

  private NodeId forwardParent(NodeId parent, String childName) {
    return resolver.forward(parent, Grants.Right.WRITE, childName);
  }

  private InsertedFields resolveReferences(InsertedFields requested) {
    List<Field> fields = requested.decode();
    for (int i = 0; i < fields.size(); i++) {
      Value value = resolver.resolveReference(fields.get(i).getValue());
      if (value.hasReference()) {
        fields.set(i, fields.get(i).toBuilder().setValue(value).build());
      }
    }
    return InsertedFields.encode(fields);
  }

  void ensure(DecodedOperation.Ensuring ensure, Writer writer) {
    String name = ensure.name();
    NodeId requestedParent = ensure.parent();
    NodeId parent = forwardParent(requestedParent, name);
    boolean isForwarded = !parent.equals(requestedParent);
    NodeId node = isForwarded ? NodeId.ofEnsured(parent, name) : ensure.node();
    NodeHistory history = getEnsuredHistory(parent, name, node);
    successors.checkNotEnded(node);
    if (isForwarded) {
      successors.checkForwardedEnsure(resolver.getFormerTargets(), parent, name);
    }
    boolean isLive = !history.isEmpty() && tree.findEnd(node, NodeHistory.LATEST) == null;
    TreeFacts.Slot slot = isLive ? null : tree.getSlot(parent, name, /* isTaking= */ true);
    if (slot != null && !(isForwarded && slot.isPresent())) {
      checkDepth(parent);
      requireFreeName(parent, name, node);
      effects.open(node, history, Header.createLive(writer, parent, name));
    } else {
      node = slot == null ? node : Objects.requireNonNull(slot.child());
      if (writer.stamp() != null) {
        // This waits for a child that its shard has yet to create.
        tree.getHeader(node);
        effects.addPresenceMark(node, writer);
      }
    }
    if (isForwarded) {
      successors.checkUse(node);
      resolver.requireClaimedChild(
          requestedParent, name, parent, node, /* isAdopted= */ slot == null || slot.isPresent());
      forwardEnsuredId(requestedParent, name, node, writer);
    }
  }

  /** Returns the history of the ID of an ensured child, and throws if another node has that ID. */
  NodeHistory getEnsuredHistory(NodeId parent, String name, NodeId node) {
    NodeHistory history = tree.getEnsuredHistory(parent, node);
    Header position = history.findLastPosition();
    if (position != null && !(position.parent().equals(parent) && position.name().equals(name))) {
      throw Failure.createInvalid(
          ErrorCode.MALFORMED, "derived node ID " + node + " is already in use");
    }
    return history;
  }

  /** The author goes on to use the ID that it derived itself, so that ID leads to {@code node}. */
  private void forwardEnsuredId(NodeId requestedParent, String name, NodeId node, Writer writer) {
    NodeId requested = NodeId.ofEnsured(requestedParent, name);
    chain.addRedirect(requested, node);
    if (resolver.hasNeverExisted(requestedParent)) {
      // A stored forwarding needs a stored parent. The chain forwards this ID, as it did that one.
      return;
    }
    NodeHistory history = tree.getHistory(requested);
    if (history.isEmpty()) {
      tree.confirmAbsent(requested);
    }
    Header last = history.findLastPosition();
    if (last == null || !requested.equals(last.endedRoot()) || !node.equals(last.mergedInto())) {
      effects.addForwarding(
          requested, Header.createForwarding(writer, requested, requestedParent, name, node));
    }
  }

  void move(Move move, Writer writer) {
    NodeId node = NodeId.of(move.getNode());
    effects.lockStructure(node);
    Header header = resolver.requireLive(node, Grants.Right.WRITE);
    NodeId parent = forwardParent(NodeId.of(move.getParent()), header.name());
    boolean isInPlace = header.parent().equals(parent);
    requireRelocatable(
        Fact.ofParent(node),
        () -> Values.ofLiveReference(header.parent()),
        header.parent().toBytes().equals(move.getObservedParent()),
        isInPlace);
    if (!isInPlace) {

      requireOutside(parent, node);
      checkDepth(parent);
      requireFreeName(parent, header.name(), node);
    }
    if (access.isLimitedToOwnWrites()) {
      author.requireOwnWrites(List.of(Fact.ofParent(node)));
    }
    effects.replaceHeader(node, header.withPosition(writer, parent, header.name()));
  }

  void rename(Rename rename, Writer writer) {
    NodeId node = NodeId.of(rename.getNode());
    effects.lockStructure(node);
    Header header = resolver.requireLive(node, Grants.Right.WRITE);
    boolean hasName = header.name().equals(rename.getName());
    authorizeNewName(node, header, rename.getName());
    requireRelocatable(
        Fact.ofName(node),
        () -> Values.ofText(header.name()),
        rename.hasObservedName() && rename.getObservedName().equals(header.name()),
        hasName);
    if (!hasName) {

      requireFreeName(header.parent(), rename.getName(), node);
    }
    if (access.isLimitedToOwnWrites()) {
      author.requireOwnWrites(List.of(Fact.ofName(node)));
    }
    effects.replaceHeader(node, header.withPosition(writer, header.parent(), rename.getName()));
  }

  private void requireRelocatable(
      Fact position, Supplier<@Nullable Value> current, boolean isObserved, boolean isNewValue) {
    if (!(isNewValue && successors.hasConcurrentEdit(position))) {
      successors.checkRelocation(position);
      author.requireOverwritable(
          position, current, isObserved, isNewValue, GuardFailure.POSITION_CHANGED);
    }
  }

  /**
   * The new path needs a grant too. The parent at the base counts unless the author moved the node.
   */
  private void authorizeNewName(NodeId node, Header header, String name) {
    NodeHistory history = tree.getHistory(node);
    Header atBase =
        Objects.requireNonNullElse(history.getAt(chain.getBase()), history.headers().getFirst());
    if (atBase.parent().equals(header.parent())
        || history.headers().stream().map(Header::writer).anyMatch(this::isOwnMoveAboveBase)
        || !access.allowsAtBase(atBase.parent(), name, Grants.Right.WRITE)) {
      access.check(header.parent(), name, Grants.Right.WRITE);
    }
  }

  private boolean isOwnMoveAboveBase(Writer writer) {
    return writer.kind() == OperationKind.MOVE
        && writer.timestamp() > chain.getBase()
        && chain.findLink(writer) != null;
  }

  /** Throws if {@code candidate} is {@code node} or lies below it. */
  void requireOutside(NodeId candidate, NodeId node) {
    List<Fact> path = new ArrayList<>();
    for (NodeId current = candidate;
        !current.equals(node);
        current = access.getLockedParent(current)) {
      if (current.isRoot()) {
        return;
      }
      // Floyd's method, which compares with the node at half the distance.
      if (!path.isEmpty() && path.get(path.size() / 2).node().equals(current)) {
        throw Failure.createPartlyLost("node " + current + " is its own ancestor");
      }
      path.add(Fact.ofParent(current));
    }
    throw new FailedGuard(
        GuardFailure.CYCLE, "node " + candidate + " is in the subtree of " + node, path);
  }

  /** Throws if a child of {@code parent} has {@code name}, which {@code claimant} is to take. */
  private void requireFreeName(NodeId parent, String name, NodeId claimant) {
    if (!name.isEmpty()) {
      requireFreeSpelling(parent, name, name, claimant, claimant);
      requireFreeOtherSpellings(parent, name, claimant, claimant);
    }
  }

  /** Throws if a child other than {@code allowedHolder} has another spelling of {@code name}. */
  void requireFreeOtherSpellings(
      NodeId parent, String name, NodeId claimant, NodeId allowedHolder) {
    if (NodeNames.canHaveOtherSpellings(name)) {
      for (String spelling : tree.listSpellings(parent, name)) {
        if (!spelling.equals(name)) {
          requireFreeSpelling(parent, name, spelling, claimant, allowedHolder);
        }
      }
    }
  }

  private void requireFreeSpelling(
      NodeId parent, String name, String spelling, NodeId claimant, NodeId allowedHolder) {
    TreeFacts.Slot slot = tree.getSlot(parent, spelling, /* isTaking= */ true);
    if (slot.isPresent() && !allowedHolder.equals(slot.child())) {
      NodeId holder = Objects.requireNonNull(slot.child());
      // This waits for a holder that its shard has yet to create. A lost one holds no name.
      if (tree.findHeader(holder) == null) {
        return;
      }
      List<Fact> facts = new ArrayList<>(Fact.listPosition(holder));
      facts.add(Fact.ofParent(claimant));
      facts.add(Fact.ofName(claimant));
      throw new FailedGuard(
          GuardFailure.NAME_TAKEN,
          "name \""
              + name
              + "\" is taken under node "
              + parent
              + NodeNames.describeOtherForm(name, spelling),
          facts);
    }
  }

  /** Bounds the walks of {@link Ancestry}, which stay within one partition. */
  void checkDepth(NodeId parent) {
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
