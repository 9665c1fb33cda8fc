package io.nomadtree.core.retry;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.retry.Replayer.Failure;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the replayed deletes and merges of one retry that would end the target of a live reference
 * which that retry has not written. Not thread-safe.
 */
public final class ReferenceTrial {
  /** A view that can find the sources of live references. */
  public interface View extends Observations.View {
    /** The result can have further nodes, and can be a part if the tree is large. */
    Set<NodeId> listReferenceSources(Set<NodeId> targets);

    /** As {@link #getFields}, for a caller that does not retain them. */
    default Map<String, Value> readFields(NodeId node) {
      return getFields(node);
    }
  }

  private record Cell(NodeId node, String name) {}

  private final View tree;
  private final Set<Cell> writtenFields = new HashSet<>();
  private final Set<Cell> forwardedFields = new HashSet<>();
  private final Set<NodeId> insertedNodes = new HashSet<>();

  public ReferenceTrial(View tree) {
    this.tree = tree;
  }

  /** Call it for each operation of the retry. */
  public void recordOperation(
      Operation operation, @Nullable NodeId createdNode, boolean isForwarded) {
    if (operation.hasSet() || operation.hasRepoint()) {
      SetField set = operation.hasSet() ? operation.getSet() : operation.getRepoint();
      (isForwarded ? forwardedFields : writtenFields)
          .add(new Cell(NodeId.of(set.getNode()), set.getField()));
    } else if (operation.hasInsert()) {
      insertedNodes.add(Objects.requireNonNull(createdNode));
      if (isForwarded) {
        operation.getInsert().getFieldsList().stream()
            .filter(field -> Values.isLiveReference(field.getValue()))
            .forEach(field -> forwardedFields.add(new Cell(createdNode, field.getName())));
      }
    }
  }

  /**
   * Returns a failure if {@code operation}, which has passed its other guards, ends the target of a
   * live reference that a forwarded operation has written. No consent covers that reference.
   */
  public @Nullable Failure findFailure(Operation operation) {
    return !forwardedFields.isEmpty() && endsReferenceTarget(operation, forwardedFields::contains)
        ? new Failure(
            GuardFailure.UNSEEN_CHANGE,
            "a forwarded operation of this retry writes a live reference to a node that would end")
        : null;
  }

  /** {@code operation} has passed its other guards. */
  public boolean endsReferencedNode(Operation operation) {
    return endsReferenceTarget(
        operation,
        field -> !insertedNodes.contains(field.node()) && !writtenFields.contains(field));
  }

  private boolean endsReferenceTarget(Operation operation, Predicate<Cell> isUnseen) {
    if (!operation.hasDelete() && !operation.hasMerge()) {
      return false;
    }
    Set<NodeId> endedNodes = new HashSet<>();
    Set<NodeId> discardedNodes = new HashSet<>();
    if (operation.getMerge().getWithChildren()) {
      NodeId node = NodeId.of(operation.getMerge().getNode());
      NodeId into = NodeId.of(operation.getMerge().getInto());
      for (MergePlan.Pair pair : MergePlan.create(tree, node, into).pairs()) {
        endedNodes.add(pair.source());
        if (!pair.isCopy()) {
          discardedNodes.add(pair.source());
        }
      }
    } else {
      DiscardedFacts.of(tree, operation).losses().forEach(loss -> endedNodes.add(loss.node()));
      discardedNodes.addAll(endedNodes);
    }
    return tree.listReferenceSources(endedNodes).stream()
        .filter(source -> !discardedNodes.contains(source) && tree.isLive(source))
        .anyMatch(source -> hasUnseenReference(source, endedNodes, isUnseen));
  }

  private boolean hasUnseenReference(NodeId source, Set<NodeId> targets, Predicate<Cell> isUnseen) {
    return tree.readFields(source).entrySet().stream()
        .anyMatch(
            field ->
                Values.isLiveReference(field.getValue())
                    && targets.contains(NodeId.of(field.getValue().getReference().getNode()))
                    && isUnseen.test(new Cell(source, field.getKey())));
  }
}
