package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a well-formed operation names, by their role. */
public final class OperationNodes {
  private OperationNodes() {}

  /** Returns the existing node that {@code operation} acts on, or null. */
  public static @Nullable NodeId findSubject(Operation operation) {
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    return toNode(
        switch (operation.getKindCase()) {
          case MOVE -> operation.getMove().getNode();
          case RENAME -> operation.getRename().getNode();
          case DELETE -> operation.getDelete().getNode();
          case EXPECT_CHILDREN -> operation.getExpectChildren().getNode();
          case MERGE -> operation.getMerge().getNode();
          default -> field == null ? ByteString.EMPTY : field.node();
        });
  }

  /** Returns the new parent, the target of a merge, or null. */
  public static @Nullable NodeId findDestination(Operation operation) {
    return toNode(
        switch (operation.getKindCase()) {
          case INSERT -> operation.getInsert().getParent();
          case ENSURE -> operation.getEnsure().getParent();
          case MOVE -> operation.getMove().getParent();
          case MERGE -> operation.getMerge().getInto();
          default -> ByteString.EMPTY;
        });
  }

  /** Returns the subject, the destination, and the targets of the new live references. */
  public static List<NodeId> listRequiredNodes(Operation operation) {
    Stream<NodeId> targets =
        streamWrittenValues(operation)
            .filter(Values::isLiveReference)
            .map(value -> NodeId.of(value.getReference().getNode()));
    return Stream.concat(
            Stream.of(findSubject(operation), findDestination(operation)).filter(Objects::nonNull),
            targets)
        .collect(Collectors.toList());
  }

  /** Returns the targets of the new pinned references. */
  public static List<NodeId> listPinnedNodes(Operation operation) {
    return streamWrittenValues(operation)
        .filter(value -> value.getReference().getPinned() && !value.getReference().getIsCopy())
        .map(value -> NodeId.of(value.getReference().getNode()))
        .collect(Collectors.toList());
  }

  private static Stream<Value> streamWrittenValues(Operation operation) {
    return Stream.concat(
        operation.getInsert().getFieldsList().stream().map(Field::getValue),
        Stream.of(operation.getSet().getValue(), operation.getRepoint().getValue()));
  }

  /** Returns whether a merge forwards {@code node}, one of {@link #listRequiredNodes}. */
  public static boolean isForwardable(Operation operation, NodeId node) {
    return node.equals(findSubject(operation))
        ? operation.hasAdd() || operation.getExpect().getOtherwiseCount() > 0
        : !operation.hasMerge();
  }

  private static @Nullable NodeId toNode(ByteString bytes) {
    return bytes.isEmpty() ? null : NodeId.of(bytes);
  }
}
