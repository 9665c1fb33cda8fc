package io.nomadtree.server.office;

import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.tree.Ancestry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    List<Effect> effects = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      AppliedOperation applied = operations.get(index);
      Operation operation = applied.operation();
      if (applied.isFallback()) {
        for (SetField set :
            Objects.requireNonNull(FieldRules.getFieldOperation(operation)).otherwise()) {
          effects.add(new Effect(index, Operation.newBuilder().setSet(set).build(), null, true));
        }
      } else if (!operation.hasExpect()
          && !operation.hasExpectChildren()
          && !operation.hasResolve()) {
        effects.add(new Effect(index, operation, applied.createdNode(), false));
      }
    }
    return effects;
  }

  /** Leaves out each delete or merge of a node that had already ended, which changes nothing. */
  static List<Effect> removeRepeatedEndings(
      List<Effect> effects, long timestamp, Ancestry ancestry) {
    return effects.stream()
        .filter(
            effect -> {
              NodeId node = effect.isEnding() ? effect.findRestructuredNode() : null;
              return node == null || ancestry.findEnd(node, timestamp, effect.index - 1) == null;
            })
        .toList();
  }

  static boolean hasMergeWithChildren(TransactionRecord record) {
    return record.getTransaction().getOperationsList().stream()
        .anyMatch(operation -> operation.getMerge().getWithChildren());
  }

  /**
   * As {@link #listEffects}, with the steps of each {@code mergeWithChildren} before it. A commit
   * stores none of them, so they are planned again on the snapshot directly before it.
   */
  static List<Effect> listExpandedEffects(ClusterAccess cluster, TransactionRecord record) {
    SnapshotTree snapshot = new SnapshotTree(cluster, record.getVerdict().getTimestamp() - 1);
    DraftTree tree = new DraftTree(snapshot);
    List<Effect> effects = listEffects(record);
    effects.forEach(
        effect -> snapshot.expectNodes(OperationNodes.listRequiredNodes(effect.operation)));
    List<Effect> expanded = new ArrayList<>();
    for (Effect effect : effects) {
      if (effect.operation.getMerge().getWithChildren()) {
        for (AppliedOperation step : MergeExpansion.listSteps(tree, effect.operation.getMerge())) {
          expanded.add(new Effect(effect.index, step.operation(), step.createdNode(), false));
        }
      }
      expanded.add(effect);
      tree.applyOperation(effect.operation, effect.createdNode);
    }
    return expanded;
  }
}
