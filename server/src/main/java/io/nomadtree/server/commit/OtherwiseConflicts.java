package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Explains a failed guard on a field that one of the author's {@code otherwise} lists sets. */
record OtherwiseConflicts(
    WorkingTree tree,
    Chain chain,
    KnownState known,
    NodeResolver resolver,
    ViewDifferences differences) {
  /** Bounds the search through otherwise lists that set the fields which others guard. */
  private static final int MAX_OTHERWISE_COUNT = 256;

  /**
   * Covers a field that an own {@code otherwise} list sets. Its node is new, so the device checked
   * the guard, and the list must have had another outcome there. The refusal names the guarded
   * operation, unless that is part of the current transaction and therefore not committed.
   */
  @Nullable Failure explainByOwnOtherwise(
      Cell cell, GuardFailure guard, int readerIndex, Set<Integer> visitedIndexes) {
    Writer creator = tree.getHeader(cell.node()).creator();
    Chain.Link link = creator.timestamp() > chain.getBase() ? chain.findLink(creator) : null;
    if (link == null) {
      return null;
    }
    for (int index : listGuardedOperations(link, cell, readerIndex)) {
      FieldRules.FieldOperation guarded = getFieldOperation(link.transaction.getOperations(index));
      Cell guardedCell = new Cell(link.getEffectiveNode(index, guarded.node()), guarded.field());
      Failure explanation =
          link == chain.getCurrent()
              ? explainOutcome(index, guardedCell, guard, visitedIndexes)
              : Failure.createRefusal(guard, link.getWriter(index), guardedCell.node());
      if (explanation != null) {
        return explanation;
      }
    }
    return null;
  }

  /** Explains why the otherwise of the earlier operation {@code index} ran, or did not. */
  private @Nullable Failure explainOutcome(
      int index, Cell guardedCell, GuardFailure guard, Set<Integer> visitedIndexes) {
    if (visitedIndexes.size() == MAX_OTHERWISE_COUNT || !visitedIndexes.add(index)) {
      return null;
    }
    Chain.Link link = chain.getCurrent();
    Operation operation = link.transaction.getOperations(index);
    FieldReading reading =
        new FieldReading(
            guardedCell,
            differences.getValueBefore(guardedCell, link.getWriter(index)),
            own -> own.isBefore(link, index));
    Failure explanation =
        differences.explainDifference(
            reading,
            known.getOwnWrites(guardedCell, reading.isEarlier().and(chain::isKnown)).getResult(),
            guard,
            value ->
                (FieldRules.checkGuard(operation, value) == null)
                    == link.fallbackIndexes.contains(index));
    if (explanation == null) {
      explanation = explainByOwnOtherwise(guardedCell, guard, index, visitedIndexes);
    }
    if (explanation != null) {
      return explanation;
    }
    // A merge can have sent the guarded operation, or an add before it, to another field than the
    // one in the view.
    Predicate<NodeId> isTarget = guardedCell.node()::equals;
    Header merge = resolver.findUnseenMerge(link, index, isTarget);
    for (OwnOperation own : List.copyOf(chain.getOperations(guardedCell)).reversed()) {
      if (merge == null
          && reading.isEarlier().test(own)
          && chain.isKnown(own)
          && differences.isUnexpectedAdd(own)
          && !own.isFallback()) {
        merge = resolver.findUnseenMerge(own.link(), own.index(), isTarget);
      }
    }
    return merge == null ? null : Failure.createRefusal(guard, NodeId.ROOT, merge);
  }

  /**
   * Returns the operations whose otherwise sets {@code cell}: those that ran first, newest first.
   */
  private List<Integer> listGuardedOperations(Chain.Link link, Cell cell, int readerIndex) {
    ByteString node = cell.node().toBytes();
    int operationCount =
        link == chain.getCurrent() ? readerIndex : link.transaction.getOperationsCount();
    List<Integer> indexes = new ArrayList<>();
    for (int index = operationCount - 1; index >= 0; index--) {
      FieldRules.FieldOperation field =
          FieldRules.getFieldOperation(link.transaction.getOperations(index));
      if (field != null
          && field.otherwise().stream()
              .anyMatch(set -> set.getNode().equals(node) && set.getField().equals(cell.name()))) {
        indexes.add(index);
      }
    }
    indexes.sort(Comparator.comparing(index -> !link.fallbackIndexes.contains(index)));
    return indexes;
  }

  static FieldRules.FieldOperation getFieldOperation(Operation operation) {
    return Objects.requireNonNull(FieldRules.getFieldOperation(operation));
  }
}
