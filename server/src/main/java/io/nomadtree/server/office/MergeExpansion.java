package io.nomadtree.server.office;

import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Expresses the {@link MergePlan} of a {@code mergeWithChildren} as plain operations. */
final class MergeExpansion {
  private MergeExpansion() {}

  /**
   * Returns the operations that leave the duplicate without children on {@code tree}. The list is
   * empty if the merge cannot be applied there.
   */
  static List<AppliedOperation> listSteps(DraftTree tree, Merge merge) {
    NodeId node = NodeId.of(merge.getNode());
    NodeId into = NodeId.of(merge.getInto());
    if (!tree.isLive(node) || !tree.isLive(into) || tree.isWithin(into, node)) {
      return List.of();
    }
    return listSteps(
        tree, MergePlan.create(tree, node, into), copy -> tree.getFields(copy.source()));
  }

  /** {@code fieldReader} returns the fields that a copy gets. */
  static List<AppliedOperation> listSteps(
      DraftTree tree, MergePlan plan, Function<MergePlan.Pair, Map<String, Value>> fieldReader) {
    List<AppliedOperation> steps = new ArrayList<>();
    plan.pairs().stream()
        .filter(MergePlan.Pair::isCopy)
        .forEach(copy -> addCopy(tree, copy, fieldReader.apply(copy), steps));

    plan.moves().stream()
        .sorted(Comparator.comparing(MergePlan.ChildMove::child))
        .map(
            move ->
                Move.newBuilder()
                    .setNode(move.child().toBytes())
                    .setParent(move.parent().toBytes()))
        .forEach(move -> steps.add(createStep(Operation.newBuilder().setMove(move), null)));

    for (MergePlan.Pair pair : plan.pairs().subList(1, plan.pairs().size()).reversed()) {
      Merge.Builder ending =
          Merge.newBuilder().setNode(pair.source().toBytes()).setInto(pair.destination().toBytes());
      steps.add(createStep(Operation.newBuilder().setMerge(ending), null));
    }
    return steps;
  }

  private static void addCopy(
      DraftTree tree,
      MergePlan.Pair copy,
      Map<String, Value> fields,
      List<AppliedOperation> steps) {
    Ensure.Builder ensure =
        Ensure.newBuilder()
            .setParent(copy.destinationParent().toBytes())
            .setName(tree.getName(copy.source()));
    steps.add(createStep(Operation.newBuilder().setEnsure(ensure), copy.destination()));
    new TreeMap<>(fields)
        .forEach(
            (field, value) -> {
              SetField.Builder set =
                  SetField.newBuilder()
                      .setNode(copy.destination().toBytes())
                      .setField(field)
                      .setValue(value);
              steps.add(createStep(Operation.newBuilder().setSet(set), null));
            });
  }

  private static AppliedOperation createStep(
      Operation.Builder operation, @Nullable NodeId createdNode) {
    return new AppliedOperation(operation.build(), createdNode, false);
  }
}
