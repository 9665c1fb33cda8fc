package io.nomadtree.server.office;

import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.tree.Ancestry;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists what a committed transaction applied. */
final class EffectLister {
  /**
   * One write of a commit.
   *
   * @param index of the operation that it belongs to
   * @param affectedTop the top node of the feed's subtree, if the operation ends or relocates an
   *     ancestor of it
   */
  record Effect(
      int index,
      Operation operation,
      @Nullable NodeId createdNode,
      boolean isFallback,
      @Nullable NodeId affectedTop) {
    Effect(int index, Operation operation, @Nullable NodeId createdNode, boolean isFallback) {
      this(index, operation, createdNode, isFallback, null);
    }

    boolean isEnding() {
      return operation.hasDelete() || operation.hasMerge();
    }

    /** Returns the node that the operation moves, renames or ends, or null. */
    @Nullable NodeId findRestructuredNode() {
      return isEnding() || operation.hasMove() || operation.hasRename()
          ? OperationNodes.findSubject(operation)
          : null;
    }
  }

  private EffectLister() {}

  static List<Effect> listEffects(TransactionRecord record) {
    List<AppliedOperation> operations =
        AppliedOperation.listOperations(record.getTransaction(), record.getVerdict());
    Set<Integer> supersededIndexes = Set.copyOf(record.getVerdict().getSupersededIndexesList());
    List<Effect> effects = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      AppliedOperation applied = operations.get(index);
      Operation operation = applied.operation();
      if (applied.isFallback()) {
        for (SetField set :
            Objects.requireNonNull(FieldRules.getFieldOperation(operation)).otherwise()) {
          effects.add(new Effect(index, Operation.newBuilder().setSet(set).build(), null, true));
        }
      } else if (!supersededIndexes.contains(index)
          && !operation.getIsErased()
          && !operation.hasExpect()
          && !operation.hasExpectChildren()
          && !operation.hasResolve()) {
        effects.add(new Effect(index, operation, applied.createdNode(), false));
      }
    }
    return effects;
  }

  /**
   * Gives each recomputed set of a resend the value that its field had after the commit, which
   * includes the transaction's further writes of that field. The verdict lacks the value, because
   * its author can have lost the read grant.
   */
  static List<Effect> applyRecomputedValues(
      ClusterAccess cluster, Verdict verdict, List<Effect> effects) {
    if (verdict.getRecomputedIndexesCount() == 0) {
      return effects;
    }
    Set<Integer> indexes = Set.copyOf(verdict.getRecomputedIndexesList());
    SnapshotTree snapshot = new SnapshotTree(cluster, verdict.getTimestamp());
    Set<Cell> recomputedCells = new HashSet<>();
    List<Effect> result = new ArrayList<>();
    for (Effect effect : effects) {
      FieldRules.FieldOperation write = FieldRules.getFieldOperation(effect.operation);
      if (write == null) {
        result.add(effect);
        continue;
      }
      Cell cell = new Cell(NodeId.of(write.node()), write.field());
      Value value =
          indexes.contains(effect.index) ? readRetainedValue(snapshot, cell) : Values.ABSENT;
      if (!Values.isAbsent(value) && recomputedCells.add(cell)) {
        Operation.Builder operation = effect.operation.toBuilder();
        operation.getSetBuilder().setValue(value);
        result.add(new Effect(effect.index, operation.build(), null, false));
      } else if (!recomputedCells.contains(cell)) {
        result.add(effect);
      }
    }
    return result;
  }

  /** A listing, unlike the feed, also covers commits below the horizon. */
  private static Value readRetainedValue(SnapshotTree snapshot, Cell cell) {
    try {
      return snapshot.getValue(cell.node(), cell.name());
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.HISTORY_PRUNED) {
        throw e;
      }
      return Values.ABSENT;
    }
  }

  /**
   * Leaves out each delete or merge of an ID that had ended or been forwarded, which changes
   * nothing.
   */
  static List<Effect> removeRepeatedEndings(
      List<Effect> effects, long timestamp, Ancestry ancestry) {
    return effects.stream()
        .filter(
            effect -> {
              NodeId node = effect.isEnding() ? effect.findRestructuredNode() : null;
              int index = effect.index - 1;
              return node == null
                  || (ancestry.findEnd(node, timestamp, index) == null
                      && ancestry.getHistory(node).findForwardingAt(timestamp, index) == null);
            })
        .toList();
  }

  static boolean hasMergeWithChildren(TransactionRecord record) {
    return record.getTransaction().getOperationsList().stream()
        .anyMatch(operation -> operation.getMerge().getWithChildren());
  }

  /** As {@link #listEffects}, with the steps of each {@code mergeWithChildren} before it. */
  static List<Effect> listExpandedEffects(ClusterAccess cluster, TransactionRecord record) {
    return new CommittedMerges(cluster, record.getVerdict().getTimestamp(), listEffects(record))
        .expandEffects();
  }
}
