package io.nomadtree.server.office;

import io.nomadtree.core.DiscardedFacts;
import io.nomadtree.core.MergePlan;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.server.tree.Cell;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the replayed deletes and merges of one retry that would end the target of a live reference
 * which that retry has not written. Not thread-safe.
 */
final class ReferenceTrial {
  private final DraftTree tree;
  private final Set<Cell> writtenFields = new HashSet<>();
  private final Set<NodeId> insertedNodes = new HashSet<>();

  ReferenceTrial(DraftTree tree) {
    this.tree = tree;
  }

  /** Call it for each operation of the retry that no merge forwards. */
  void recordOperation(Operation operation, @Nullable NodeId createdNode) {
    if (operation.hasSet() || operation.hasRepoint()) {
      SetField set = operation.hasSet() ? operation.getSet() : operation.getRepoint();
      writtenFields.add(new Cell(NodeId.of(set.getNode()), set.getField()));
    } else if (operation.hasInsert()) {
      insertedNodes.add(Objects.requireNonNull(createdNode));
    }
  }

  /** {@code operation} has passed {@link GuardTrial}. */
  boolean endsReferencedNode(Operation operation) {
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
        .filter(source -> !discardedNodes.contains(source) && !insertedNodes.contains(source))
        .anyMatch(source -> tree.isLive(source) && hasUnseenReference(source, endedNodes));
  }

  private boolean hasUnseenReference(NodeId source, Set<NodeId> targets) {
    return tree.readFields(source).entrySet().stream()
        .anyMatch(
            field ->
                Values.isLiveReference(field.getValue())
                    && targets.contains(NodeId.of(field.getValue().getReference().getNode()))
                    && !writtenFields.contains(new Cell(source, field.getKey())));
  }
}
