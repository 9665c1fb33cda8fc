package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation in the form that the server plans and evaluates. {@link TransactionReader} builds it
 * from the request's bytes. The frequent kinds never become protobuf messages: evaluation comes a
 * round trip after parsing, and would miss the CPU's caches on each of a message's many objects.
 */
public sealed interface DecodedOperation {
  OperationKind kind();

  boolean isReplayed();

  /** Returns whether it is a delete or merge. */
  default boolean isEnding() {
    return this instanceof Other other && Operations.isEnding(other.operation());
  }

  /**
   * Returns the nodes that a well-formed operation needs to be live, beginning with its subject.
   */
  List<NodeId> listNamedNodes();

  /** An insert or ensure, which yields {@code node}. */
  sealed interface Creation extends DecodedOperation {
    NodeId node();

    NodeId parent();

    String name();
  }

  /** An insert. */
  record Insertion(
      NodeId node, NodeId parent, String name, InsertedFields fields, boolean isReplayed)
      implements Creation {
    @Override
    public OperationKind kind() {
      return OperationKind.INSERT;
    }

    @Override
    public List<NodeId> listNamedNodes() {
      List<NodeId> nodes = new ArrayList<>(List.of(parent));
      nodes.addAll(fields.listLiveReferences().values());
      return nodes;
    }
  }

  /** An ensure. */
  record Ensuring(NodeId node, NodeId parent, String name, boolean isReplayed) implements Creation {
    @Override
    public OperationKind kind() {
      return OperationKind.ENSURE;
    }

    @Override
    public List<NodeId> listNamedNodes() {
      return List.of(parent);
    }
  }

  /**
   * A set, repoint, add, max, min or expect.
   *
   * @param operand the new value, delta or candidate; absent for an expect
   * @param expected what a set or repoint observed, or the {@code equals} of an expect
   * @param observedHash empty unless it stands for the observed value
   * @param otherwise the sets of its fallback
   * @param predictsFallback null if the author made no prediction
   * @param validFrom 0, or the {@code valid_from} that an expect requires of its node
   * @param isErased whether its operands are placeholders, so that it writes nothing
   */
  record FieldAccess(
      OperationKind kind,
      NodeId node,
      String field,
      Value operand,
      @Nullable Value expected,
      ByteString observedHash,
      @Nullable Value min,
      @Nullable Value max,
      List<FieldAccess> otherwise,
      @Nullable Boolean predictsFallback,
      long validFrom,
      boolean isReplayed,
      boolean isErased)
      implements DecodedOperation {
    public boolean isOverwrite() {
      return kind == OperationKind.SET || kind == OperationKind.REPOINT;
    }

    public boolean testsOnlyEquality() {
      return isOverwrite() || (kind == OperationKind.EXPECT && expected != null);
    }

    /** See {@link FieldRules#checkGuard(Operation, Value)}. */
    public @Nullable GuardFailure checkGuard(Value current) {
      return isErased
          ? FieldRules.checkErasedGuard(kind, min != null || max != null)
          : FieldRules.checkGuard(kind, operand, expected, min, max, current);
    }

    /** Returns whether a set or repoint observed {@code value}. */
    public boolean hasObserved(Value value) {
      return Observations.hasObserved(expected, observedHash, value);
    }

    @Override
    public List<NodeId> listNamedNodes() {
      return Values.isLiveReference(operand)
          ? List.of(node, NodeId.of(operand.getReference().getNode()))
          : List.of(node);
    }
  }

  /** A move, rename, delete, merge, expectChildren or resolve, or an operation without a kind. */
  record Other(Operation operation) implements DecodedOperation {
    @Override
    public OperationKind kind() {
      return OperationKind.forNumber(operation.getKindCase().getNumber());
    }

    @Override
    public boolean isReplayed() {
      return operation.getIsReplayed();
    }

    @Override
    public List<NodeId> listNamedNodes() {
      return switch (operation.getKindCase()) {
        case MOVE ->
            List.of(
                NodeId.of(operation.getMove().getNode()),
                NodeId.of(operation.getMove().getParent()));
        case RENAME -> List.of(NodeId.of(operation.getRename().getNode()));
        case DELETE -> List.of(NodeId.of(operation.getDelete().getNode()));
        case MERGE ->
            List.of(
                NodeId.of(operation.getMerge().getNode()),
                NodeId.of(operation.getMerge().getInto()));
        case EXPECT_CHILDREN -> List.of(NodeId.of(operation.getExpectChildren().getNode()));
        default -> List.of();
      };
    }
  }
}
