package io.nomadtree.server.commit;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the author of the current transaction knows: the base, with the effects of its own committed
 * operations. It also finds the unseen operations that explain a difference from the current state.
 */
final class KnownState {
  /** Equals no node's name. */
  private static final String UNKNOWN_NAME = "/";

  record Position(NodeId parent, String name) {}

  /**
   * The author's own writes that decide the value of a field.
   *
   * @param end the delete or merge that last reset the field's node, or null
   * @param start the value before {@code operations}
   */
  record OwnWrites(@Nullable OwnOperation end, Value start, Deque<OwnOperation> operations) {
    Value getResult() {
      return getResult(OwnOperation::apply);
    }

    Value getResult(BiFunction<OwnOperation, Value, Value> effect) {
      Value value = start;
      for (OwnOperation operation : operations) {
        value = effect.apply(operation, value);
      }
      return value;
    }
  }

  private final WorkingTree tree;
  private final Chain chain;

  KnownState(WorkingTree tree, Chain chain) {
    this.tree = tree;
    this.chain = chain;
  }

  static Cell getHeaderCell(NodeId node) {
    return new Cell(node, "");
  }

  Value getValue(Cell cell) {
    FieldVersion current = tree.getVersion(cell, 0);
    Writer writer = current.writer();
    boolean isOwnOverwrite =
        writer.kind() != OperationKind.ENSURE
            && !FieldRules.isRelative(writer.kind())
            && chain.isSeen(writer);
    if (writer.timestamp() <= chain.getBase() || isOwnOverwrite) {
      return current.value();
    }
    return getOwnWrites(cell, chain::isKnown).getResult();
  }

  /** Returns those own writes that are {@code included} and not overwritten by another of them. */
  OwnWrites getOwnWrites(Cell cell, Predicate<OwnOperation> included) {
    OwnOperation end = findOwnEnd(cell.node(), included);
    Deque<OwnOperation> operations = new ArrayDeque<>();
    for (OwnOperation operation : chain.getOperations(cell).reversed()) {
      if (included.test(operation) && (end == null || operation.isAfter(end))) {
        operations.addFirst(operation);
        if (!FieldRules.isRelative(operation.kind())) {
          return new OwnWrites(null, Values.ABSENT, operations);
        }
      }
    }
    return new OwnWrites(end, end != null ? Values.ABSENT : getFirstSeenValue(cell), operations);
  }

  /** Returns the value at the base, or the one that the author's own later insert gave. */
  private Value getFirstSeenValue(Cell cell) {
    Header atBase = tree.getLiveHeader(cell.node(), chain.getBase());
    if (atBase != null) {
      return tree.getValueAt(cell, chain.getBase(), atBase.creator());
    }
    OwnOperation insert =
        chain.findLast(
            getHeaderCell(cell.node()),
            own -> own.kind() == OperationKind.INSERT && chain.isKnown(own));
    if (insert == null) {
      return Values.ABSENT;
    }
    List<Field> fields =
        insert.link().transaction.getOperations(insert.index()).getInsert().getFieldsList();
    return insert.link().getEffectiveValue(insert.index(), Values.findField(fields, cell.name()));
  }

  /** Returns the last {@code included} delete or merge that reset an ensured node, or null. */
  @Nullable OwnOperation findOwnEnd(NodeId node, Predicate<OwnOperation> included) {
    OwnOperation last = null;
    for (NodeId current = node;
        current != null && current.isEnsured();
        current = findEnsuredParent(current)) {
      OwnOperation end =
          chain.findLast(getHeaderCell(current), own -> own.isEnding() && included.test(own));
      if (end != null && (last == null || end.isAfter(last))) {
        last = end;
      }
    }
    return last;
  }

  /** The node can exist in the author's view alone, because its ensure failed or was forwarded. */
  private @Nullable NodeId findEnsuredParent(NodeId node) {
    NodeHistory history = tree.getHistory(node);
    if (!history.isEmpty()) {
      return history.getLatest().parent();
    }
    OwnOperation ensure =
        chain.findLast(getHeaderCell(node), own -> own.kind() == OperationKind.ENSURE);
    return ensure == null ? null : ensure.getRequestedParent();
  }

  /**
   * Returns the known position of a node that exists now, or null if it is not known to be live.
   */
  @Nullable Position getPosition(NodeId node) {
    Header latest = tree.getHeader(node);
    if (tree.getHistory(node).headers().reversed().stream()
            .allMatch(header -> chain.isSeen(header.writer()))
        && tree.findEnd(node, NodeHistory.LATEST) == null) {
      return new Position(latest.parent(), latest.name());
    }
    return getPosition(node, chain::isKnown);
  }

  /** Returns the position at the base after those own operations that are {@code included}. */
  @Nullable Position getPosition(NodeId node, Predicate<OwnOperation> included) {
    Header atBase = tree.getLiveHeader(node, chain.getBase());
    Position position = atBase == null ? null : new Position(atBase.parent(), atBase.name());
    OwnOperation attachment = null;
    String ownName = UNKNOWN_NAME;
    for (OwnOperation operation : chain.getOperations(getHeaderCell(node))) {
      if (included.test(operation) && operation.node().equals(node)) {
        ownName = operation.kind() == OperationKind.RENAME ? operation.name() : ownName;
        position = apply(position, operation, ownName);
        attachment = operation;
      }
    }
    OwnOperation parentEnd = position == null ? null : findOwnEnd(position.parent, included);
    return parentEnd != null && (attachment == null || parentEnd.isAfter(attachment))
        ? null
        : position;
  }

  private static @Nullable Position apply(
      @Nullable Position position, OwnOperation operation, String ownName) {
    return switch (operation.kind()) {
      case INSERT, ENSURE ->
          new Position(Objects.requireNonNull(operation.parent()), operation.name());
      case MOVE -> {
        // With an inherited base, the author can move a node that was created after the base.
        String name = position != null ? position.name : ownName;
        yield position == null && operation.link().failure != null
            ? null
            : new Position(Objects.requireNonNull(operation.parent()), name);
      }

      case RENAME -> position == null ? null : new Position(position.parent, operation.name());
      default -> null;
    };
  }

  /** Returns the version that gave {@code node} its current {@code aspect}, if that is unseen. */
  @Nullable Header findUnseenChange(NodeId node, Function<Header, Object> aspect) {
    List<Header> headers = tree.getHistory(node).headers();
    int index = headers.size() - 1;
    while (!headers.get(index).isCreation()
        && aspect.apply(headers.get(index)).equals(aspect.apply(headers.get(index - 1)))) {
      index--;
    }
    return chain.isSeen(headers.get(index).writer()) ? null : headers.get(index);
  }

  /**
   * Returns the tombstone of the validity interval that the author saw, if an unseen operation has
   * ended that interval of an ensured node.
   */
  @Nullable Header findUnseenReset(NodeId node) {
    for (Header header : tree.getHistory(node).headers().reversed()) {
      if (header.isCreation()) {
        Header end =
            tree.findEnd(node, header.writer().timestamp(), header.writer().operationIndex() - 1);
        if (end != null && !chain.isSeen(end.writer())) {
          return end;
        }
      }
    }
    return null;
  }

  /** Returns a dependent verdict if a failed predecessor has a matching operation on the header. */
  @Nullable Failure findDependency(
      GuardFailure guard, NodeId node, Predicate<OwnOperation> condition) {
    OwnOperation failed =
        chain.findLast(getHeaderCell(node), own -> chain.isFailed(own) && condition.test(own));
    return failed == null ? null : toDependency(guard, failed);
  }

  /** Returns a dependent verdict if a failed predecessor had reset the ensured {@code node}. */
  @Nullable Failure findResetDependency(GuardFailure guard, NodeId node) {
    OwnOperation failed = findOwnEnd(node, chain::isFailed);
    return failed == null ? null : toDependency(guard, failed);
  }

  /**
   * Returns a dependent verdict if a failed predecessor had ended an ancestor of {@code node}. The
   * author's view then lacked the node, also where a later own operation has moved it.
   */
  @Nullable Failure findEndedAncestorDependency(GuardFailure guard, NodeId node) {
    OwnOperation move =
        chain.findLast(
            getHeaderCell(node), own -> own.kind() == OperationKind.MOVE && chain.isKnown(own));
    if (move == null || !chain.mayHaveFailedPredecessors()) {
      return null;
    }
    Set<NodeId> visited = new HashSet<>();
    for (NodeId current = node; !current.isRoot() && visited.add(current); ) {
      Failure dependency =
          findDependency(guard, current, own -> own.isEnding() && move.isAfter(own));
      Position position = getPosition(current, own -> chain.isKnown(own) && move.isAfter(own));
      if (dependency != null || position == null) {
        return dependency;
      }
      current = position.parent;
    }
    return null;
  }

  static Failure toDependency(GuardFailure guard, OwnOperation failed) {
    return Failure.createDependent(guard, Objects.requireNonNull(failed.link().failure));
  }
}
