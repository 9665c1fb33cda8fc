package io.nomadtree.server.validation;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionFormat;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An operation of the author's chain, with the outcome that it had. Ordered as in the queue. */
record OwnOperation(Chain.Link link, int index) implements Comparable<OwnOperation> {

  Operation getOperation() {
    return link.transaction.getOperations(index);
  }

  OperationKind getKind() {
    return DecodedOperation.getKind(getOperation());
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
    return getOperation().getMerge().getWithChildren();
  }

  /**
   * Returns whether its {@code otherwise} had another outcome than the view predicted. Without a
   * prediction that is assumed, except within the transaction itself.
   */
  boolean hasUnexpectedOutcome(boolean isCurrent) {
    Add add = getOperation().getAdd();
    Expect expect = getOperation().getExpect();
    if (add.getOtherwiseCount() == 0 && expect.getOtherwiseCount() == 0) {
      return false;
    }
    boolean hasPrediction = add.hasPredictsFallback() || expect.hasPredictsFallback();
    return hasPrediction
        ? hasRunFallback() != (add.getPredictsFallback() || expect.getPredictsFallback())
        : !isCurrent;
  }

  /** Returns the nodes that it named and that a merge forwarded. */
  List<NodeId> listForwardedNodes() {
    Map<NodeId, NodeId> redirects = link.redirects.getOrDefault(index, Map.of());
    return DecodedOperation.listNamedNodes(getOperation()).stream()
        .filter(redirects::containsKey)
        .toList();
  }

  /** Returns the node that it created or acted on, after forwarding. */
  NodeId getSubject() {
    return getEffectiveNode(getRequestedSubject());
  }

  private NodeId getRequestedSubject() {
    NodeId created = Operations.findCreatedNode(link.transaction.getId(), index, getOperation());
    return created != null ? created : DecodedOperation.listNamedNodes(getOperation()).getFirst();
  }

  private NodeId getEffectiveNode(NodeId requested) {
    return link.redirects.getOrDefault(index, Map.of()).getOrDefault(requested, requested);
  }

  /** Returns the facts that it was to write, both where it aimed and where it was forwarded to. */
  Set<Fact> listNamedFacts() {
    Set<Fact> facts = new LinkedHashSet<>();
    if (!isWellFormed()) {
      return facts;
    }
    Operation operation = getOperation();
    switch (operation.getKindCase()) {
      case INSERT -> {
        addCreation(operation.getInsert().getParent(), facts);
        for (Field field : operation.getInsert().getFieldsList()) {
          if (Values.isLiveReference(field.getValue())) {
            facts.add(Fact.ofField(getSubject(), field.getName()));
          }
        }
      }
      case ENSURE -> addCreation(operation.getEnsure().getParent(), facts);
      case MOVE -> {
        addChildren(operation.getMove().getParent(), facts);
        facts.add(Fact.ofParent(getRequestedSubject()));
      }
      case RENAME -> facts.add(Fact.ofName(getRequestedSubject()));
      case DELETE, MERGE -> facts.add(Fact.ofExistence(getRequestedSubject()));
      case SET, REPOINT, ADD, MAX, MIN, EXPECT ->
          addFields(Objects.requireNonNull(FieldRules.getFieldOperation(operation)), facts);
      case EXPECT_CHILDREN, RESOLVE, KIND_NOT_SET -> {}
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
    Operation operation = getOperation();
    return switch (operation.getKindCase()) {
      case INSERT ->
          selectPosition(fact, operation.getInsert().getParent(), operation.getInsert().getName());
      case ENSURE ->
          selectPosition(fact, operation.getEnsure().getParent(), operation.getEnsure().getName());
      case MOVE -> Values.ofLiveReference(NodeId.of(operation.getMove().getParent()));
      case RENAME -> Values.ofText(operation.getRename().getName());
      default -> Values.ABSENT;
    };
  }

  private static Value selectPosition(Fact fact, ByteString parent, String name) {
    return switch (fact.kind()) {
      case PARENT -> Values.ofLiveReference(NodeId.of(parent));
      case NAME -> Values.ofText(name);
      default -> Values.ofBoolean(true);
    };
  }

  /** A malformed operation of an invalid transaction was in nobody's view. */
  private boolean isWellFormed() {
    try {
      if (hasFailed()) {
        TransactionFormat.checkOperation(
            link.transaction.getId(), link.transaction.getOperationsList(), index);
      }
      return true;
    } catch (NomadtreeException _) {
      return false;
    }
  }

  private void addCreation(ByteString parent, Set<Fact> facts) {
    facts.addAll(Fact.listPosition(getRequestedSubject()));
    facts.addAll(Fact.listPosition(getSubject()));
    addChildren(parent, facts);
  }

  private void addChildren(ByteString parent, Set<Fact> facts) {
    facts.add(Fact.ofChildren(NodeId.of(parent)));
    facts.add(Fact.ofChildren(getEffectiveNode(NodeId.of(parent))));
  }

  private void addFields(FieldRules.FieldOperation operation, Set<Fact> facts) {
    if (operation.kind() != OperationKind.EXPECT) {
      facts.add(Fact.ofField(getRequestedSubject(), operation.field()));
      facts.add(Fact.ofField(getSubject(), operation.field()));
    }
    for (SetField set : operation.otherwise()) {
      facts.add(Fact.ofField(NodeId.of(set.getNode()), set.getField()));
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
