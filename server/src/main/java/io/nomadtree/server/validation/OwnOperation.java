package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An operation of the author's chain, with the outcome that it had. Ordered as in the queue.
 *
 * @param hasDefect whether it is malformed
 */
record OwnOperation(ChainLink link, int index, DecodedOperation operation, boolean hasDefect)
    implements Comparable<OwnOperation> {

  /**
   * All that guards and the search for a cause can tell about the operations on one fact, except
   * their order. Of those with equal traits they use only the newest. A new test of operations that
   * come from {@link OperationIndex#getByFact} needs its component here.
   *
   * @param requestedParent set only for the parent of its requested subject
   */
  record Traits(
      OperationKind kind,
      boolean hasFailed,
      boolean isOnSubject,
      boolean isOnRequestedSubject,
      boolean isForwarded,
      List<NodeId> forwardedNodes,
      boolean isMergeWithChildren,
      boolean hasUnexpectedOutcome,
      boolean hasRunFallback,
      @Nullable Value requestedParent) {}

  /** {@code transaction} is that of {@code link}, with its operations. */
  static OwnOperation create(ChainLink link, DecodedTransaction transaction, int index) {
    boolean hasDefect =
        !transaction.defects().isEmpty() && transaction.defects().containsKey(index);
    return new OwnOperation(link, index, transaction.operations().get(index), hasDefect);
  }

  DecodedOperation getOperation() {
    return operation;
  }

  /** {@code fact} is one that it named, and it is in a stored predecessor. */
  Traits getTraits(Fact fact) {
    return new Traits(
        getKind(),
        hasFailed(),
        getSubject().equals(fact.node()),
        getRequestedSubject().equals(fact.node()),
        isForwarded(),
        isForwarded() ? listForwardedNodes() : List.of(),
        isMergeWithChildren(),
        hasUnexpectedOutcome(/* isCurrent= */ false),
        hasRunFallback(),
        fact.kind() == Fact.Kind.PARENT ? findRequestedPosition(fact) : null);
  }

  /** Returns whether it failed or can be mispredicted. */
  boolean isMisleading() {
    return hasFailed() || isForwarded() || hasUnexpectedOutcome(/* isCurrent= */ false);
  }

  /** Returns whether it failed or is unpredicted. */
  boolean isDivergent() {
    return isMisleading() || isMergeWithChildren();
  }

  OperationKind getKind() {
    return getOperation().kind();
  }

  Writer getWriter() {
    return link.getWriter(index, getKind());
  }

  boolean hasFailed() {
    return link.failure != null;
  }

  boolean isForwarded() {
    return link.isForwarded(index);
  }

  boolean hasRunFallback() {
    return link.fallbackIndexes.contains(index);
  }

  boolean isMergeWithChildren() {
    return getOperation() instanceof DecodedOperation.Other other
        && other.operation().getMerge().getWithChildren();
  }

  /**
   * Returns whether its {@code otherwise} had another outcome than the view predicted, or a release
   * before 0.4.0 altered its effect. That counts only for later transactions, and so does an {@code
   * otherwise} without a prediction.
   */
  boolean hasUnexpectedOutcome(boolean isCurrent) {
    if (!isCurrent && link.alteredIndexes.contains(index)) {
      return true;
    }
    if (!(getOperation() instanceof DecodedOperation.FieldAccess access)
        || access.otherwise().isEmpty()) {
      return false;
    }
    Boolean predictsFallback = access.predictsFallback();
    return predictsFallback != null ? hasRunFallback() != predictsFallback : !isCurrent;
  }

  /** Returns the nodes that it named and that a merge forwarded. */
  List<NodeId> listForwardedNodes() {
    Map<NodeId, NodeId> redirects = link.redirects.getOrDefault(index, Map.of());
    return getOperation().listNamedNodes().stream().filter(redirects::containsKey).toList();
  }

  /** Returns the node that it created or acted on, after forwarding. */
  NodeId getSubject() {
    return getEffectiveNode(getRequestedSubject());
  }

  private NodeId getRequestedSubject() {
    return getOperation() instanceof DecodedOperation.Creation creation
        ? creation.node()
        : getOperation().listNamedNodes().getFirst();
  }

  private NodeId getEffectiveNode(NodeId requested) {
    return link.redirects.getOrDefault(index, Map.of()).getOrDefault(requested, requested);
  }

  /** Returns the facts that it was to write, both where it aimed and where it was forwarded to. */
  Set<Fact> listNamedFacts() {
    Set<Fact> facts = new LinkedHashSet<>();
    // A malformed operation of an invalid transaction was in nobody's view.
    if (hasDefect && hasFailed()) {
      return facts;
    }
    switch (getOperation()) {
      case DecodedOperation.Creation creation -> addCreation(creation, facts);
      case DecodedOperation.FieldAccess access -> addFields(access, facts);
      case DecodedOperation.Other other -> addStructure(other.operation(), facts);
    }
    return facts;
  }

  /**
   * Returns the value that it requested for a fact that it named, which is an existence, parent or
   * name. It is null if only forwarding led it to that fact.
   */
  @Nullable Value findRequestedPosition(Fact fact) {
    if (!fact.node().equals(getRequestedSubject())) {
      return null;
    }
    return switch (getOperation()) {
      case DecodedOperation.Creation creation ->
          selectPosition(fact, creation.parent(), creation.name());
      case DecodedOperation.Other(Operation other) when other.hasMove() ->
          Values.ofLiveReference(NodeId.of(other.getMove().getParent()));
      case DecodedOperation.Other(Operation other) when other.hasRename() ->
          Values.ofText(other.getRename().getName());
      default -> Values.ABSENT;
    };
  }

  private static Value selectPosition(Fact fact, NodeId parent, String name) {
    return switch (fact.kind()) {
      case PARENT -> Values.ofLiveReference(parent);
      case NAME -> Values.ofText(name);
      default -> Values.ofBoolean(true);
    };
  }

  private void addCreation(DecodedOperation.Creation creation, Set<Fact> facts) {
    facts.addAll(Fact.listPosition(creation.node()));
    facts.addAll(Fact.listPosition(getSubject()));
    addChildren(creation.parent(), facts);
    if (creation instanceof DecodedOperation.Insertion insertion) {
      for (String field : insertion.fields().listLiveReferences().keySet()) {
        facts.add(Fact.ofField(getSubject(), field));
      }
    }
  }

  private void addStructure(Operation operation, Set<Fact> facts) {
    switch (operation.getKindCase()) {
      case MOVE -> {
        addChildren(NodeId.of(operation.getMove().getParent()), facts);
        facts.add(Fact.ofParent(getRequestedSubject()));
      }
      case RENAME -> facts.add(Fact.ofName(getRequestedSubject()));
      case DELETE, MERGE -> facts.add(Fact.ofExistence(getRequestedSubject()));
      default -> {}
    }
  }

  private void addChildren(NodeId parent, Set<Fact> facts) {
    facts.add(Fact.ofChildren(parent));
    facts.add(Fact.ofChildren(getEffectiveNode(parent)));
  }

  private void addFields(DecodedOperation.FieldAccess access, Set<Fact> facts) {
    if (access.kind() != OperationKind.EXPECT) {
      facts.add(Fact.ofField(access.node(), access.field()));
      facts.add(Fact.ofField(getEffectiveNode(access.node()), access.field()));
    }
    for (DecodedOperation.FieldAccess set : access.otherwise()) {
      facts.add(Fact.ofField(set.node(), set.field()));
    }
  }

  @Override
  public int compareTo(OwnOperation other) {
    int order = Integer.compare(link.position, other.link.position);
    return order != 0 ? order : Integer.compare(index, other.index);
  }

  /** Returns the later of two operations, either of which can be null. */
  static @Nullable OwnOperation getLater(
      @Nullable OwnOperation left, @Nullable OwnOperation right) {
    return left == null || (right != null && right.compareTo(left) > 0) ? right : left;
  }
}
