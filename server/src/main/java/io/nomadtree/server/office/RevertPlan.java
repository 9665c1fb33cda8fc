package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.office.SnapshotTree.Slot;
import io.nomadtree.server.tree.Cell;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends the operations that reverse one {@link NetChange} on the present tree. It changes a fact
 * only if that still has the value which the commit gave it. One step can need another, as a move
 * needs its former parent, so it repeats those that are left while any makes progress. Used once.
 */
final class RevertPlan {
  private static final int MAX_PASS_COUNT = 32;

  /** {@code attempt} appends the step's operations, or returns the obstacle and appends nothing. */
  private record Step(NodeId node, @Nullable String field, Supplier<@Nullable String> attempt) {}

  private final NetChange change;
  private final ServerDraft draft;
  private final DraftTree tree;
  private final RevertReport report;

  /**
   * What the operations in {@link #tree} have added to each field, as earlier plans of a dry run.
   */
  private final Map<Cell, BigDecimal> draftAdditions;

  /** The node that stands for each ended one. An inserted node cannot get its ID back. */
  private final Map<NodeId, NodeId> copiesByNode = new HashMap<>();

  private final Set<NodeId> deletedNodes = new HashSet<>();
  private List<Step> steps = new ArrayList<>();

  RevertPlan(
      NetChange change,
      ServerDraft draft,
      DraftTree tree,
      Map<Cell, BigDecimal> draftAdditions,
      RevertReport report) {
    this.draftAdditions = draftAdditions;
    this.change = change;
    this.draft = draft;
    this.tree = tree;
    this.report = report;
  }

  /** Returns the node that it creates for each ended one. */
  Map<NodeId, NodeId> appendOperations() {
    change.expectNodes(tree.getSnapshot());
    List<Cell> additions = new ArrayList<>();
    change.isAdditionByCell.forEach(
        (cell, isAddition) -> {
          if (wasLive(cell.node()) && isLiveAfter(cell.node())) {
            planField(cell, isAddition, additions);
          }
        });
    change.nodes.forEach(this::planNode);
    runSteps();
    revertEnsuredNodes(additions);
    // An order that stays, or that someone has cancelled, must not be refunded here.
    boolean keepsInsertedNode =
        change.nodes.stream()
            .anyMatch(node -> isCreated(node) && !node.isEnsured() && !deletedNodes.contains(node));
    for (Cell cell : additions) {
      addStep(
          cell.node(),
          cell.name(),
          () ->
              keepsInsertedNode
                  ? "it can belong to an inserted node that this revert does not delete"
                  : revertAddition(cell));
    }
    runSteps();
    return copiesByNode;
  }

  private void planField(Cell cell, boolean isAddition, List<Cell> additions) {
    Value previous = change.before.getValue(cell.node(), cell.name());
    Value written = change.after.getValue(cell.node(), cell.name());
    if (Values.areIdentical(previous, written)) {
      return;
    }
    if (isAddition) {
      additions.add(cell);
    } else {
      addStep(cell.node(), cell.name(), () -> restoreField(cell, written, previous));
    }
  }

  private void planNode(NodeId node) {
    Slot previous = change.before.findSlot(node);
    Slot written = change.after.findSlot(node);
    if (previous != null && written == null) {
      addStep(node, null, () -> recreateNode(node, previous));
    } else if (previous != null && !previous.equals(written)) {
      addStep(node, null, () -> restorePosition(node, Objects.requireNonNull(written), previous));
    } else if (previous == null && written != null && isTopInsertion(node, written)) {
      addStep(node, null, () -> deleteSubtree(node));
    }
  }

  /** An inserted node is reverted with all that the commit has created below it, or not at all. */
  private boolean isTopInsertion(NodeId node, Slot slot) {
    return !node.isEnsured() && !hasInsertedAncestor(slot);
  }

  private boolean hasInsertedAncestor(Slot slot) {
    NodeId ancestor = slot.parent();
    while (isCreated(ancestor) && ancestor.isEnsured()) {
      ancestor = Objects.requireNonNull(change.after.findSlot(ancestor)).parent();
    }
    return isCreated(ancestor);
  }

  /** Others share an ensured node. So if it is in use, it only loses what the commit wrote. */
  private void revertEnsuredNodes(List<Cell> additions) {
    Set<NodeId> keptNodes = new HashSet<>();
    for (NodeId node : List.copyOf(change.nodes).reversed()) {
      Slot slot = node.isEnsured() && isCreated(node) ? change.after.findSlot(node) : null;
      if (slot != null
          && !hasInsertedAncestor(slot)
          && tree.isLive(node)
          && (!tree.listChildren(node).isEmpty() || deleteSubtree(node) != null)) {
        keptNodes.add(node);
      }
    }
    change.isAdditionByCell.forEach(
        (cell, isAddition) -> {
          if (keptNodes.contains(cell.node())) {
            planField(cell, isAddition, additions);
          }
        });
  }

  private void addStep(NodeId node, @Nullable String field, Supplier<@Nullable String> attempt) {
    steps.add(new Step(node, field, attempt));
  }

  /** Runs the steps, and those that they add, and reports the ones that are left. */
  private void runSteps() {
    Map<Step, String> obstaclesByStep = new HashMap<>();
    boolean hasProgress = true;
    for (int pass = 0; hasProgress && pass < MAX_PASS_COUNT; pass++) {
      List<Step> attempted = steps;
      steps = new ArrayList<>();
      hasProgress = false;
      for (Step step : attempted) {
        String obstacle = step.attempt.get();
        if (obstacle == null) {
          hasProgress = true;
        } else {
          obstaclesByStep.put(step, obstacle);
          steps.add(step);
        }
      }
    }
    for (Step step : steps) {
      String obstacle = obstaclesByStep.getOrDefault(step, "it depends on too many other steps");
      report.addSparedChange(step.node, () -> formatPath(step.node), step.field, obstacle);
    }
    steps = new ArrayList<>();
  }

  private @Nullable String restoreField(Cell cell, Value written, Value previous) {
    if (!tree.isLive(cell.node())) {
      return "the node has been deleted or merged since";
    }
    Value current = getValue(cell);
    if (Values.areIdentical(current, previous)) {
      return null;
    }
    if (!Values.areIdentical(current, written)) {
      return "the field has been changed since";
    }
    Value restored = redirectReference(previous);
    if (restored == null) {
      return "the target of its former reference has been deleted or merged";
    }
    SetField.Builder set =
        SetField.newBuilder()
            .setNode(cell.node().toBytes())
            .setField(cell.name())
            .setValue(restored);
    appendOperation(cell.node(), Operation.newBuilder().setSet(set));
    return null;
  }

  private @Nullable String revertAddition(Cell cell) {
    if (!tree.isLive(cell.node())) {
      return "the node has been deleted or merged since";
    }
    Value current = getValue(cell);
    if (!current.hasDecimal()) {
      return "the field no longer holds a number";
    }
    BigDecimal written = Values.toNumber(change.after.getValue(cell.node(), cell.name()));
    BigDecimal laterChange = Values.toNumber(current).subtract(written);
    if (laterChange.signum() != 0 && laterChange.compareTo(sumLaterAdditions(cell)) != 0) {
      return "the field has been overwritten since";
    }
    BigDecimal delta =
        Values.toNumber(change.before.getValue(cell.node(), cell.name())).subtract(written);
    draftAdditions.merge(cell, delta, BigDecimal::add);
    Add.Builder add =
        Add.newBuilder()
            .setNode(cell.node().toBytes())
            .setField(cell.name())
            .setDelta(delta.toPlainString());
    appendOperation(cell.node(), Operation.newBuilder().setAdd(add));
    return null;
  }

  private BigDecimal sumLaterAdditions(Cell cell) {
    return tree.getSnapshot()
        .sumAdditions(cell.node(), cell.name(), change.after.getTimestamp())
        .add(draftAdditions.getOrDefault(cell, BigDecimal.ZERO));
  }

  private @Nullable String restorePosition(NodeId node, Slot written, Slot previous) {
    if (!tree.isLive(node)) {
      return "the node has been deleted or merged since";
    }
    Slot current = new Slot(tree.getParent(node), tree.getName(node));
    boolean restoresParent = !previous.parent().equals(written.parent());
    boolean restoresName = !previous.name().equals(written.name());
    Slot target =
        new Slot(
            restoresParent ? findCounterpart(previous.parent()) : current.parent(),
            restoresName ? previous.name() : current.name());
    if (target.equals(current)) {
      return null;
    }
    if ((restoresParent && !current.parent().equals(written.parent()))
        || (restoresName && !current.name().equals(written.name()))) {
      return "the node has been moved or renamed since";
    }
    String obstacle = findObstacle(target, node);
    if (obstacle != null || tree.isWithin(target.parent(), node)) {
      return Objects.requireNonNullElse(obstacle, "its former parent is now below it");
    }
    if (restoresParent) {
      if (restoresName) {
        // Its present name can be taken under the former parent.
        appendRename(node, "");
      }
      Move.Builder move =
          Move.newBuilder().setNode(node.toBytes()).setParent(target.parent().toBytes());
      appendOperation(node, Operation.newBuilder().setMove(move));
    }
    if (restoresName) {
      appendRename(node, target.name());
    }
    return null;
  }

  private void appendRename(NodeId node, String name) {
    appendOperation(
        node,
        Operation.newBuilder()
            .setRename(Rename.newBuilder().setNode(node.toBytes()).setName(name)));
  }

  private @Nullable String findObstacle(Slot slot, @Nullable NodeId claimant) {
    if (!tree.isLive(slot.parent())) {
      return "its former parent has been deleted or merged";
    }
    for (String name : NodeNames.listConflictingNames(slot.name())) {
      NodeId holder = tree.findChild(slot.parent(), name);
      if (holder != null && !holder.equals(claimant)) {
        return "another node has its former name";
      }
    }
    return null;
  }

  private @Nullable String recreateNode(NodeId node, Slot previous) {
    Slot slot = new Slot(findCounterpart(previous.parent()), previous.name());
    String obstacle = findObstacle(slot, null);
    if (obstacle != null) {
      return obstacle;
    }
    Map<String, Value> fields = new TreeMap<>(change.before.getFields(node));
    Operation.Builder creation = Operation.newBuilder();
    if (node.isEnsured()) {
      creation.setEnsure(
          Ensure.newBuilder().setParent(slot.parent().toBytes()).setName(slot.name()));
    } else {
      creation.setInsert(createInsert(node, previous, slot, fields));
    }
    NodeId copy = Objects.requireNonNull(appendOperation(null, creation));
    copiesByNode.put(node, copy);
    fields.forEach(
        (name, value) ->
            addStep(copy, name, () -> restoreField(new Cell(copy, name), Values.ABSENT, value)));
    return null;
  }

  /** Removes the fields that the result has from {@code fields}. */
  private Insert.Builder createInsert(
      NodeId node, Slot previous, Slot slot, Map<String, Value> fields) {
    Insert.Builder insert =
        Insert.newBuilder().setParent(slot.parent().toBytes()).setName(slot.name());
    if (node.placementKey() != previous.parent().placementKey()) {
      insert.setPlacementKey(Placement.NEAR.createKey(node.placementKey(), draft.nextRandomLong()));
    }
    for (var entries = fields.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<String, Value> field = entries.next();
      Value value = redirectReference(field.getValue());
      if (value != null) {
        insert.addFields(Field.newBuilder().setName(field.getKey()).setValue(value));
        entries.remove();
      }
    }
    return insert;
  }

  private @Nullable String deleteSubtree(NodeId top) {
    if (!tree.isLive(top)) {
      return "the node has been deleted or merged since";
    }
    change.after.prefetchSubtree(top);
    change.after.discardTruncatedListings();
    tree.getSnapshot().prefetchSubtree(top);
    tree.getSnapshot().discardTruncatedListings();
    List<NodeId> subtree = new ArrayList<>(List.of(top));
    for (int index = 0; index < subtree.size(); index++) {
      NodeId node = subtree.get(index);
      if (!isCreated(node) || !isUnchanged(node)) {
        return "%s has been changed or added since".formatted(formatPath(node));
      }
      subtree.addAll(tree.listChildren(node));
    }
    Set<NodeId> targets = Set.copyOf(subtree);
    for (NodeId node : subtree) {
      for (NodeId child : change.after.listChildren(node)) {
        if (isCreated(child) && !targets.contains(child) && !deletedNodes.contains(child)) {
          return "%s has been deleted or moved since".formatted(formatPath(child));
        }
      }
    }
    for (NodeId source : tree.listReferenceSources(targets)) {
      if (!targets.contains(source) && tree.isLive(source) && refersTo(source, targets)) {
        return formatPath(source) + " refers to it";
      }
    }
    appendOperation(
        top, Operation.newBuilder().setDelete(Delete.newBuilder().setNode(top.toBytes())));
    deletedNodes.addAll(subtree);
    return null;
  }

  private boolean isUnchanged(NodeId node) {
    Map<String, Value> written = change.after.getFields(node);
    Map<String, Value> current = tree.readFields(node);
    return new Slot(tree.getParent(node), tree.getName(node)).equals(change.after.findSlot(node))
        && written.keySet().equals(current.keySet())
        && written.entrySet().stream()
            .allMatch(
                field ->
                    Values.areIdentical(
                        field.getValue(), getValue(new Cell(node, field.getKey()))));
  }

  private boolean refersTo(NodeId source, Set<NodeId> targets) {
    return tree.readFields(source).values().stream()
        .anyMatch(
            value ->
                Values.isLiveReference(value)
                    && targets.contains(NodeId.of(value.getReference().getNode())));
  }

  /** Returns null if {@code value} is a live reference without a live target. */
  private @Nullable Value redirectReference(Value value) {
    if (!Values.isLiveReference(value)) {
      return value;
    }
    NodeId target = findCounterpart(NodeId.of(value.getReference().getNode()));
    return tree.isLive(target) ? Values.ofLiveReference(target) : null;
  }

  private NodeId findCounterpart(NodeId node) {
    return copiesByNode.getOrDefault(node, node);
  }

  private Value getValue(Cell cell) {
    return Objects.requireNonNullElse(tree.findValue(cell.node(), cell.name()), Values.ABSENT);
  }

  private boolean wasLive(NodeId node) {
    return NetChange.isLive(change.before, node);
  }

  private boolean isLiveAfter(NodeId node) {
    return NetChange.isLive(change.after, node);
  }

  private boolean isCreated(NodeId node) {
    return change.nodes.contains(node) && !wasLive(node) && isLiveAfter(node);
  }

  /** Returns the created node. {@code node} is null for an operation that creates one. */
  private @Nullable NodeId appendOperation(@Nullable NodeId node, Operation.Builder builder) {
    Operation operation = builder.build();
    boolean isListed = report.listsOperation();
    String previousPath = isListed && node != null ? formatPath(node) : "";
    NodeId createdNode = draft.appendWithPins(operation);
    String path =
        isListed && !operation.hasDelete()
            ? formatPath(Objects.requireNonNullElse(createdNode, node))
            : previousPath;
    report.addOperation(operation, createdNode, previousPath, path);
    return createdNode;
  }

  /** Returns the present path of {@code node}, or else the last one that the commit has seen. */
  private String formatPath(NodeId node) {
    SnapshotTree former = isLiveAfter(node) ? change.after : change.before;
    boolean isPresent = tree.isLive(node);
    List<String> names = new ArrayList<>();
    for (NodeId current = node; !current.isRoot(); ) {
      Slot slot =
          isPresent
              ? new Slot(tree.getParent(current), tree.getName(current))
              : Objects.requireNonNull(former.findSlot(current));
      names.add(slot.name().isEmpty() ? "(" + current + ")" : slot.name());
      current = slot.parent();
    }
    return "/" + String.join("/", names.reversed());
  }
}
