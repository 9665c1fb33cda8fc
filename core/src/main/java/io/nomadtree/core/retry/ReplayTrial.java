package io.nomadtree.core.retry;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict.Current;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.core.view.Observations;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replayed operations of one retry with a view. An operation passes if the view
 * displays what its author observed, or if the retry itself has written that fact without
 * forwarding. Where the view does not carry the fact, the commit decides.
 */
final class ReplayTrial {
  /**
   * The result for an operation that overwrites, discards or validates what its author observed.
   *
   * @param failure the verdict's guard failure if it does not pass
   */
  record Comparison(boolean passes, GuardFailure failure, Current current) {}

  /** A field, or with a name that no field can have, the parent or the name of a node. */
  private record Fact(NodeId node, String aspect) {}

  private static final String PARENT = "\0parent";
  private static final String NAME = "\0name";

  private final Observations.View view;

  private final Set<NodeId> insertedNodes = new HashSet<>();
  private final Set<Fact> writtenFacts = new HashSet<>();
  private final Set<Fact> forwardedFacts = new HashSet<>();

  ReplayTrial(Observations.View view) {
    this.view = view;
  }

  /** Records an operation that the retry has accepted, and the node that it created. */
  void recordOperation(Operation operation, @Nullable NodeId createdNode, boolean isForwarded) {
    Fact fact = findOverwrittenFact(operation);
    if (fact != null) {
      (isForwarded ? forwardedFacts : writtenFacts).add(fact);
    } else if (operation.hasInsert() && createdNode != null) {
      insertedNodes.add(createdNode);
      if (isForwarded) {
        forwardedFacts.add(new Fact(createdNode, PARENT));
        forwardedFacts.add(new Fact(createdNode, NAME));
        operation.getInsert().getFieldsList().stream()
            .filter(field -> Values.isLiveReference(field.getValue()))
            .forEach(field -> forwardedFacts.add(new Fact(createdNode, field.getName())));
      }
    }
  }

  /** Returns null for the kinds of operation that observe nothing. */
  @Nullable Comparison compareOperation(Operation operation) {
    Fact fact = findOverwrittenFact(operation);
    if (fact != null) {
      return compareEdit(operation, fact);
    }
    return switch (operation.getKindCase()) {
      case EXPECT_CHILDREN -> compareChildren(operation);
      case DELETE ->
          compareEnding(
              operation, operation.getDelete().getNode(), operation.getDelete().getObservedHash());
      case MERGE ->
          compareEnding(
              operation, operation.getMerge().getNode(), operation.getMerge().getObservedHash());
      default -> null;
    };
  }

  private Comparison compareEdit(Operation operation, Fact fact) {
    boolean isOwn =
        (insertedNodes.contains(fact.node) || writtenFacts.contains(fact))
            && !forwardedFacts.contains(fact);
    if (operation.hasMove()) {
      ByteString observed = operation.getMove().getObservedParent();
      NodeId parent = view.isLive(fact.node) ? view.getParent(fact.node) : null;
      return new Comparison(
          isOwn || (parent == null ? !observed.isEmpty() : parent.toBytes().equals(observed)),
          GuardFailure.POSITION_CHANGED,
          new Current(null, parent, null, null, null));
    }
    if (operation.hasRename()) {
      String name = view.isLive(fact.node) ? view.getName(fact.node) : null;
      return new Comparison(
          isOwn
              || (operation.getRename().hasObservedName()
                  && (name == null || name.equals(operation.getRename().getObservedName()))),
          GuardFailure.POSITION_CHANGED,
          new Current(null, null, name, null, null));
    }
    SetField set = operation.hasSet() ? operation.getSet() : operation.getRepoint();
    Value value = view.findValue(fact.node, fact.aspect);
    return new Comparison(
        isOwn
            || (value == null
                ? set.hasObserved() || set.hasObservedHash()
                : Observations.hasObserved(set, value)),
        GuardFailure.VALUE_CHANGED,
        new Current(value, null, null, null, null));
  }

  private Comparison compareChildren(Operation operation) {
    NodeId node = NodeId.of(operation.getExpectChildren().getNode());
    ByteString observed = operation.getExpectChildren().getObservedHash();
    if (!view.isLive(node)) {
      return new Comparison(!observed.isEmpty(), GuardFailure.CHILDREN_CHANGED, Current.NONE);
    }
    List<NodeId> children = new ArrayList<>(view.listChildren(node));
    Collections.sort(children);
    return new Comparison(
        observed.isEmpty()
            ? insertedNodes.contains(node)
            : ObservedHash.ofChildren(children).equals(observed),
        GuardFailure.CHILDREN_CHANGED,
        new Current(null, null, null, children, null));
  }

  private Comparison compareEnding(Operation operation, ByteString node, ByteString observed) {
    if (!view.isLive(NodeId.of(node))) {
      return new Comparison(!observed.isEmpty(), GuardFailure.UNSEEN_CHANGE, Current.NONE);
    }
    DiscardedFacts facts = DiscardedFacts.of(view, operation);
    return new Comparison(
        facts.computeHash().equals(observed),
        GuardFailure.UNSEEN_CHANGE,
        new Current(null, null, null, null, facts.losses()));
  }

  private static @Nullable Fact findOverwrittenFact(Operation operation) {
    return switch (operation.getKindCase()) {
      case SET -> new Fact(NodeId.of(operation.getSet().getNode()), operation.getSet().getField());
      case REPOINT ->
          new Fact(NodeId.of(operation.getRepoint().getNode()), operation.getRepoint().getField());
      case MOVE -> new Fact(NodeId.of(operation.getMove().getNode()), PARENT);
      case RENAME -> new Fact(NodeId.of(operation.getRename().getNode()), NAME);
      default -> null;
    };
  }
}
