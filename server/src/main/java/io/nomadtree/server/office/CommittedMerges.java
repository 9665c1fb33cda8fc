package io.nomadtree.server.office;

import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.office.EffectLister.Effect;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the steps of a commit's merges from the headers and fields that they wrote. A new plan
 * would depend on the names and values before the commit, which an erasure can have removed. For
 * one use.
 */
final class CommittedMerges {
  private final ClusterAccess cluster;
  private final long timestamp;
  private final List<Effect> effects;
  private final SnapshotTree before;
  private final SnapshotTree after;

  /** The tree directly before the current effect. */
  private final DraftTree tree;

  /** The last operation that writes each field. */
  private final Map<Cell, Integer> lastIndexesByCell = new HashMap<>();

  /**
   * The fields of copies that a later operation writes too, so that no snapshot has the copied
   * value.
   */
  private final List<Cell> overwrittenCells = new ArrayList<>();

  CommittedMerges(ClusterAccess cluster, long timestamp, List<Effect> effects) {
    this.cluster = cluster;
    this.timestamp = timestamp;
    this.effects = effects;
    before = new SnapshotTree(cluster, timestamp - 1);
    after = new SnapshotTree(cluster, timestamp);
    tree = new DraftTree(before);
  }

  List<Effect> expandEffects() {
    for (Effect effect : effects) {
      before.expectNodes(OperationNodes.listRequiredNodes(effect.operation()));
      FieldRules.FieldOperation write = FieldRules.getFieldOperation(effect.operation());
      if (write != null) {
        lastIndexesByCell.put(new Cell(NodeId.of(write.node()), write.field()), effect.index());
      }
    }
    List<Effect> expanded = new ArrayList<>();
    for (Effect effect : effects) {
      Operation operation = effect.operation();
      if (operation.getMerge().getWithChildren()) {
        for (AppliedOperation step : listSteps(operation.getMerge(), effect.index())) {
          expanded.add(new Effect(effect.index(), step.operation(), step.createdNode(), false));
          tree.applyOperation(step.operation(), step.createdNode());
        }
        operation =
            operation.toBuilder()
                .setMerge(operation.getMerge().toBuilder().clearWithChildren())
                .build();
      }
      expanded.add(effect);
      tree.applyOperation(operation, effect.createdNode());
    }
    overwrittenCells.forEach(cell -> addCorrection(cell, expanded));
    return expanded;
  }

  private List<AppliedOperation> listSteps(Merge merge, int index) {
    NodeId node = NodeId.of(merge.getNode());
    NodeId into = NodeId.of(merge.getInto());
    if (findWrittenHeader(loadPositions(List.of(node)), node, index) == null) {
      // It has repeated an earlier merge.
      return List.of();
    }
    List<MergePlan.Pair> pairs =
        new ArrayList<>(List.of(new MergePlan.Pair(node, into, into, false)));
    List<MergePlan.ChildMove> moves = new ArrayList<>();
    for (int levelStart = 0; levelStart < pairs.size(); ) {
      List<NodeId> children =
          pairs.subList(levelStart, pairs.size()).stream()
              .flatMap(pair -> tree.listChildren(pair.source()).stream())
              .toList();
      levelStart = pairs.size();
      readLevel(children, index, pairs, moves);
    }
    after.expectNodes(
        pairs.stream().filter(MergePlan.Pair::isCopy).map(MergePlan.Pair::destination).toList());
    return MergeExpansion.listSteps(
        tree, new MergePlan(pairs, moves), copy -> readCopiedFields(copy, index));
  }

  /** Adds what the merge at {@code index} did with each of {@code children}. */
  private void readLevel(
      List<NodeId> children,
      int index,
      List<MergePlan.Pair> pairs,
      List<MergePlan.ChildMove> moves) {
    NodePositions positions = loadPositions(children);
    Map<NodeId, NodeId> destinationsBySource = new LinkedHashMap<>();
    for (NodeId child : children) {
      Header header = findWrittenHeader(positions, child, index);
      if (header != null && header.mergedInto() != null) {
        destinationsBySource.put(child, header.mergedInto());
      } else if (header != null) {
        moves.add(new MergePlan.ChildMove(child, header.parent()));
      }
    }
    NodePositions destinations = loadPositions(destinationsBySource.values());
    destinationsBySource.forEach(
        (source, destination) -> {
          Header header =
              Objects.requireNonNull(destinations.getHistory(destination).getAt(timestamp, index));
          boolean isCopy = findWrittenHeader(destinations, destination, index) != null;
          pairs.add(new MergePlan.Pair(source, destination, header.parent(), isCopy));
        });
  }

  private NodePositions loadPositions(Collection<NodeId> nodes) {
    return cluster.getPaths().loadPositions(nodes, timestamp);
  }

  private @Nullable Header findWrittenHeader(NodePositions positions, NodeId node, int index) {
    Header header = positions.getHistory(node).getAt(timestamp, index);
    return header != null && header.writer().isAfter(timestamp, index - 1) ? header : null;
  }

  /** The source counts only for what a later operation of the commit has changed or ended. */
  private Map<String, Value> readCopiedFields(MergePlan.Pair copy, int index) {
    NodeId node = copy.destination();
    if (after.findSlot(node) == null || isEnsuredAgain(node, index)) {
      return tree.getFields(copy.source());
    }
    Map<String, Value> fields = new HashMap<>(after.getFields(node));
    lastIndexesByCell.forEach(
        (cell, lastIndex) -> {
          if (lastIndex > index && cell.node().equals(node)) {
            overwrittenCells.add(cell);
            fields.put(
                cell.name(),
                tree.getFields(copy.source()).getOrDefault(cell.name(), Values.ABSENT));
          }
        });
    fields.values().removeIf(Values::isAbsent);
    return fields;
  }

  /** Returns whether the commit has ended the copy {@code node}, and then opened its ID again. */
  private boolean isEnsuredAgain(NodeId node, int index) {
    if (effects.stream().noneMatch(effect -> effect.index() > index && effect.isEnding())) {
      return false;
    }
    Header last = Objects.requireNonNull(loadPositions(List.of(node)).findHeader(node, timestamp));
    return last.creator().isAfter(timestamp, index);
  }

  /** A later addition lacks its basis if the source's value is erased. */
  private void addCorrection(Cell cell, List<Effect> expanded) {
    Value value = after.getValue(cell.node(), cell.name());
    if (!Values.areEqual(
        value, tree.getFields(cell.node()).getOrDefault(cell.name(), Values.ABSENT))) {
      SetField.Builder set =
          SetField.newBuilder()
              .setNode(cell.node().toBytes())
              .setField(cell.name())
              .setValue(value);
      expanded.add(
          new Effect(
              effects.getLast().index(), Operation.newBuilder().setSet(set).build(), null, false));
    }
  }
}
