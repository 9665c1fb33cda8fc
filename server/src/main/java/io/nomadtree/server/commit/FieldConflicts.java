package io.nomadtree.server.commit;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds out why a guard on a field fails. The cause is an unseen write, the missing write of a
 * failed predecessor, or an own operation whose {@code otherwise} had another outcome than in the
 * author's view. Without any of these, the guard was false at the base.
 */
final class FieldConflicts {
  private final WorkingTree tree;
  private final Chain chain;
  private final KnownState known;
  private final NodeResolver resolver;
  private final UnseenWrites unseenWrites;
  private final ViewDifferences differences;
  private final OtherwiseConflicts otherwiseConflicts;

  FieldConflicts(WorkingTree tree, Chain chain, KnownState known, NodeResolver resolver) {
    this.tree = tree;
    this.chain = chain;
    this.known = known;
    this.resolver = resolver;
    unseenWrites = new UnseenWrites(tree, chain, known);
    differences = new ViewDifferences(tree, chain, known, unseenWrites);
    otherwiseConflicts = new OtherwiseConflicts(tree, chain, known, resolver, differences);
  }

  /** Throws unless the field holds the value that the author knows. */
  void requireKnownValue(Cell cell, GuardFailure guard) {
    Value current = tree.getValue(cell);
    Value knownValue = known.getValue(cell);
    if (!Values.areEqual(current, knownValue)) {
      Failure refusal = unseenWrites.findCulprit(readCurrent(cell), guard, knownValue);
      throw refusal != null ? refusal : explainWithoutCulprit(cell, guard, true);
    }
  }

  /** Returns the verdict for an add, max, min or expect that fails with {@code guard}. */
  Failure explainFailedGuard(Operation operation, Cell cell, GuardFailure guard) {
    boolean hasOtherwise = !OtherwiseConflicts.getFieldOperation(operation).otherwise().isEmpty();
    Predicate<Value> holds =
        value -> {
          GuardFailure failure = FieldRules.checkGuard(operation, value);
          return failure == null || (hasOtherwise && FieldRules.allowsFallback(failure));
        };
    // The author's view had a forwarded operation on another field, and explains nothing here.
    Header ownMerge = resolver.getUnseenMerge();
    if (ownMerge != null && operation.hasAdd() && !holds.test(known.getValue(cell))) {
      return Failure.createRefusal(guard, NodeId.ROOT, ownMerge);
    }
    Failure explanation =
        differences.explainDifference(readCurrent(cell), known.getValue(cell), guard, holds);
    if (explanation == null) {
      explanation =
          otherwiseConflicts.explainByOwnOtherwise(
              cell, guard, chain.getOperationIndex(), new HashSet<>());
    }
    if (explanation == null) {
      explanation = unseenWrites.explainByWriteAboveInheritedBase(cell, guard, holds);
    }
    if (explanation == null) {
      Header merge =
          guard == GuardFailure.PREDICATE_FALSE
              ? resolver.findMergeOfInsertedReference(cell)
              : null;
      merge =
          merge != null
              ? merge
              : resolver.findMergeOfDivertedAdd(
                  cell, getBrokenSide(operation, tree.getValue(cell)));
      explanation = merge == null ? null : Failure.createRefusal(guard, NodeId.ROOT, merge);
    }
    return explanation != null
        ? explanation
        : explainWithoutCulprit(cell, guard, !differences.failsWithoutForwardedAdds(cell, holds));
  }

  /** Returns -1 if {@code value} breaks a lower bound, 1 if an upper one, and otherwise 0. */
  private static int getBrokenSide(Operation operation, Value value) {
    Operation.Builder lowerOnly = operation.toBuilder();
    Operation.Builder upperOnly = operation.toBuilder();
    if (operation.hasAdd()) {
      lowerOnly.getAddBuilder().clearMax();
      upperOnly.getAddBuilder().clearMin();
    } else if (operation.hasExpect() && value.hasDecimal()) {
      lowerOnly.getExpectBuilder().clearMax();
      upperOnly.getExpectBuilder().clearMin();
    }
    return Boolean.compare(
        FieldRules.checkGuard(lowerOnly.build(), value) == null,
        FieldRules.checkGuard(upperOnly.build(), value) == null);
  }

  private FieldReading readCurrent(Cell cell) {
    return new FieldReading(cell, tree.getValue(cell), _ -> true);
  }

  private Failure explainWithoutCulprit(Cell cell, GuardFailure guard, boolean includesAdds) {
    if (tree.isBelowHorizon(chain.getBase())
        && tree.getVersion(cell, 0).writer().timestamp() > chain.getBase()) {
      return Failure.createHistoryPruned();
    }
    return resolver.explainWithoutCulprit(
        guard,
        List.of(cell),
        own -> includesAdds || own.kind() != OperationKind.ADD,
        "the guard on field \"" + cell.name() + "\" of node " + cell.node() + " is false");
  }
}
