package io.nomadtree.server.office;

import static io.nomadtree.server.office.NodeFacts.createFact;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.OperationNodes;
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
import io.nomadtree.server.office.NetChange.FieldWrite;
import io.nomadtree.server.office.SnapshotTree.Slot;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.NodeFact.Kind;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends the operations that reverse one {@link NetChange} on the present tree. It changes a fact
 * only if no commit has changed it since. One step can need another, as a move needs its former
 * parent, so it repeats those that are left while any makes progress. Used once.
 */
final class RevertPlan {
  private static final int MAX_PASS_COUNT = 32;
  private static final String NODE_ENDED = "the node has been deleted or merged since";

  /** What an obstacle to a step means. */
  private enum Necessity {
    /** If the commit is indivisible, all its changes are spared. */
    REQUIRED,
    /** Only the step is spared. */
    SEPARABLE,
    /** Nothing is spared, because the tree is right without the step. */
    OPTIONAL
  }

  /** {@code attempt} appends the step's operations, or returns the obstacle and appends nothing. */
  private record Step(
      NodeId node,
      @Nullable String field,
      Necessity necessity,
      Supplier<@Nullable String> attempt) {}

  private final NetChange change;
  private final ErasedValues erased;
  private final ServerDraft draft;
  private final RevertBase base;
  private final ChangeDetector detector;
  private final RevertSubtrees subtrees;
  private DraftTree tree;
  private RevertReport report = new RevertReport();

  /** The node that stands for each ended one. An inserted node cannot get its ID back. */
  private final Map<NodeId, NodeId> copiesByNode = new HashMap<>();

  private final Set<NodeId> copies = new HashSet<>();
  private final Set<NodeId> deletedNodes = new HashSet<>();
  private final Set<NodeFact> unchangedFacts = new LinkedHashSet<>();
  private final List<Step> completedSteps = new ArrayList<>();
  private final Map<Step, String> obstaclesByStep = new HashMap<>();
  private List<Step> steps = new ArrayList<>();

  /** {@code draft} is on the tree of {@code base}. */
  RevertPlan(
      NetChange change, ErasedValues erased, ServerDraft draft, RevertBase base, RevertIds ids) {
    this.change = change;
    this.erased = erased;
    this.draft = draft;
    this.base = base;
    tree = base.getTree();
    detector = new ChangeDetector(ids, base, change);
    subtrees = new RevertSubtrees(change, tree, detector, this::formatPath);
  }

  /** If the result has no operation, the draft must not be uploaded. */
  RevertReport appendOperations() {
    tree.getSnapshot().expectNodes(change.listNamedNodes());
    change.nodes.forEach(detector::expectNode);
    change.writesByCell.forEach((cell, write) -> detector.expectFact(createFieldFact(cell, write)));
    if (change.hasAddition) {
      checkLaterMoves();
    }
    erased.writesByCell.forEach(this::spareErasedWrite);
    planFields(node -> wasLive(node) && isLiveAfter(node), /* areAdditions= */ false);
    change.nodes.forEach(this::planNode);
    List<NodeId> ensuredNodes = listEnsuredNodes();
    for (NodeId node : ensuredNodes.reversed()) {
      addStep(node, null, Necessity.OPTIONAL, () -> deleteEnsuredNode(node));
    }
    runSteps();
    // Others share an ensured node. So if it is in use, it only loses what the commit wrote.
    Set<NodeId> keptNodes = new HashSet<>(ensuredNodes);
    keptNodes.removeAll(deletedNodes);
    planFields(keptNodes::contains, /* areAdditions= */ false);
    planFields(
        node -> keptNodes.contains(node) || (wasLive(node) && isLiveAfter(node)),
        /* areAdditions= */ true);
    runSteps();
    reportSparedSteps();
    return report;
  }

  Map<NodeId, NodeId> getCopiesByNode() {
    return copiesByNode;
  }

  /** Returns the facts that the operations rely on, which the commit must find unchanged. */
  Set<NodeFact> getUnchangedFacts() {
    return unchangedFacts;
  }

  private void checkLaterMoves() {
    RevertMoves moves = new RevertMoves(change, tree, detector);
    unchangedFacts.addAll(moves.listFacts());
    RevertMoves.Obstacle obstacle = moves.findObstacle();
    if (obstacle != null) {
      addStep(obstacle.node(), obstacle.field(), Necessity.REQUIRED, obstacle::reason);
    }
  }

  private void planFields(Predicate<NodeId> filter, boolean areAdditions) {
    change.writesByCell.forEach(
        (cell, write) -> {
          if ((write == FieldWrite.ADDITION) == areAdditions && filter.test(cell.node())) {
            planField(cell, write);
          }
        });
  }

  /** A write without effect is reversed too, so that it spares no change of an earlier commit. */
  private void planField(Cell cell, FieldWrite write) {
    Value previous = change.before.getValue(cell.node(), cell.name());
    Value written = change.after.getValue(cell.node(), cell.name());
    addStep(
        cell.node(),
        cell.name(),
        Values.areIdentical(previous, written) ? Necessity.OPTIONAL : getNecessity(write),
        () -> revertField(cell, write, previous, written));
  }

  /** A field of a node that the commit has created or ended is reverted with that node. */
  private void spareErasedWrite(Cell cell, FieldWrite write) {
    NodeId node = change.copies.findPresentNode(cell.node());
    if (isLiveAfter(node) && (wasLive(node) || node.isEnsured())) {
      addStep(node, cell.name(), getNecessity(write), () -> "an erasure has removed the value");
    }
  }

  private static Necessity getNecessity(FieldWrite write) {
    return write == FieldWrite.EXTREMUM ? Necessity.SEPARABLE : Necessity.REQUIRED;
  }

  private static NodeFact createFieldFact(Cell cell, FieldWrite write) {
    Kind kind = write == FieldWrite.ADDITION ? Kind.COUNTER_ORIGIN : Kind.FIELD;
    return createFact(kind, cell.node(), cell.name());
  }

  private void planNode(NodeId node) {
    Slot previous = change.before.findSlot(node);
    Slot written = change.after.findSlot(node);
    if (previous != null && written == null) {
      addStep(node, null, Necessity.REQUIRED, () -> recreateNode(node, previous));
    } else if (previous != null && !previous.equals(written)) {
      planPosition(node, Objects.requireNonNull(written), previous);
    } else if (previous == null && written != null && isTopInsertion(node, written)) {
      addStep(node, null, Necessity.REQUIRED, () -> deleteSubtree(node));
    }
  }

  /** The additions of a commit can be the amounts in the subtrees that it has moved. */
  private void planPosition(NodeId node, Slot written, Slot previous) {
    boolean carriesAmounts =
        change.hasAddition && !previous.parent().equals(written.parent()) && tree.isLive(node);
    String obstacle = carriesAmounts ? subtrees.findChangeOfMovedSubtree(node) : null;
    if (carriesAmounts) {
      unchangedFacts.add(createFact(Kind.SUBTREE, node));
    }
    addStep(
        node,
        null,
        Necessity.REQUIRED,
        () -> obstacle != null ? obstacle : restorePosition(node, written, previous));
  }

  /** An inserted node is reverted with all that the commit has created below it, or not at all. */
  private boolean isTopInsertion(NodeId node, Slot slot) {
    return !node.isEnsured() && !hasInsertedAncestor(slot);
  }

  private boolean hasInsertedAncestor(Slot slot) {
    NodeId ancestor = slot.parent();
    while (change.isCreated(ancestor) && ancestor.isEnsured()) {
      ancestor = Objects.requireNonNull(change.after.findSlot(ancestor)).parent();
    }
    return change.isCreated(ancestor);
  }

  /** Returns the ensured nodes that the commit has created outside its inserted subtrees. */
  private List<NodeId> listEnsuredNodes() {
    return change.nodes.stream()
        .filter(node -> node.isEnsured() && change.isCreated(node))
        .filter(node -> !hasInsertedAncestor(Objects.requireNonNull(change.after.findSlot(node))))
        .toList();
  }

  private void addStep(
      NodeId node,
      @Nullable String field,
      Necessity necessity,
      Supplier<@Nullable String> attempt) {
    steps.add(new Step(node, field, necessity, attempt));
  }

  /** Runs the steps, and those that they add. The ones that have an obstacle are left. */
  private void runSteps() {
    boolean hasProgress = true;
    for (int pass = 0; hasProgress && pass < MAX_PASS_COUNT; pass++) {
      List<Step> attempted = steps;
      steps = new ArrayList<>();
      hasProgress = false;
      for (Step step : attempted) {
        String obstacle = step.attempt.get();
        if (obstacle == null) {
          hasProgress = true;
          completedSteps.add(step);
        } else {
          obstaclesByStep.put(step, obstacle);
          steps.add(step);
        }
      }
    }
  }

  private void reportSparedSteps() {
    List<Step> spared = new ArrayList<>(steps);
    if (change.isIndivisible
        && steps.stream().anyMatch(step -> step.necessity == Necessity.REQUIRED)) {
      base.discardDraft();
      tree = base.getTree();
      report = new RevertReport();
      completedSteps.forEach(
          step -> obstaclesByStep.put(step, "it belongs with another change that is spared"));
      spared.addAll(completedSteps);
      spared.removeIf(step -> step.field != null && copies.contains(step.node));
    }
    for (Step step : spared) {
      if (step.necessity != Necessity.OPTIONAL) {
        String obstacle = obstaclesByStep.getOrDefault(step, "it depends on too many other steps");
        report.addSparedChange(step.node, () -> formatPath(step.node), step.field, obstacle);
      }
    }
  }

  private @Nullable String revertField(Cell cell, FieldWrite write, Value previous, Value written) {
    if (deletedNodes.contains(cell.node())) {
      return null;
    }
    if (!tree.isLive(cell.node())) {
      return NODE_ENDED;
    }
    if (detector.isChanged(createFieldFact(cell, write))) {
      return write == FieldWrite.ADDITION
          ? "the field has been overwritten since"
          : "the field has been changed since";
    }
    if (write != FieldWrite.ADDITION) {
      return restoreField(cell, previous);
    }
    Add.Builder add =
        Add.newBuilder()
            .setNode(cell.node().toBytes())
            .setField(cell.name())
            .setDelta(Values.toNumber(previous).subtract(Values.toNumber(written)).toPlainString());
    appendOperation(cell.node(), Operation.newBuilder().setAdd(add));
    return null;
  }

  private @Nullable String restoreField(Cell cell, Value previous) {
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

  private @Nullable String restorePosition(NodeId node, Slot written, Slot previous) {
    if (!tree.isLive(node)) {
      return NODE_ENDED;
    }
    Slot current = new Slot(tree.getParent(node), tree.getName(node));
    boolean restoresParent = !previous.parent().equals(written.parent());
    boolean restoresName = !previous.name().equals(written.name());
    Slot target =
        new Slot(
            restoresParent ? findCounterpart(previous.parent()) : current.parent(),
            restoresName ? previous.name() : current.name());
    if ((restoresParent && detector.isChanged(createFact(Kind.PARENT, node)))
        || (restoresName && detector.isChanged(createFact(Kind.NAME, node)))) {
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
    if (erased.endedNodes.contains(node) && change.isIndivisible) {
      return "an erasure has removed the node, or a value that the commit can have carried over";
    }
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
            addStep(
                copy,
                name,
                Values.isLiveReference(value) ? Necessity.SEPARABLE : Necessity.REQUIRED,
                () -> restoreField(new Cell(copy, name), value)));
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

  private @Nullable String deleteEnsuredNode(NodeId node) {
    return tree.isLive(node) && !tree.listChildren(node).isEmpty()
        ? "it has children"
        : deleteSubtree(node);
  }

  private @Nullable String deleteSubtree(NodeId top) {
    if (!tree.isLive(top)) {
      return NODE_ENDED;
    }
    List<NodeId> subtree = subtrees.listPresentNodes(top);
    String obstacle = subtrees.findObstacleToDelete(subtree);
    if (obstacle == null) {
      appendOperation(
          top, Operation.newBuilder().setDelete(Delete.newBuilder().setNode(top.toBytes())));
      deletedNodes.addAll(subtree);
    }
    return obstacle;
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

  private boolean wasLive(NodeId node) {
    return change.before.isLive(node);
  }

  private boolean isLiveAfter(NodeId node) {
    return change.after.isLive(node);
  }

  /** Returns the created node. {@code node} is null for an operation that creates one. */
  private @Nullable NodeId appendOperation(@Nullable NodeId node, Operation.Builder builder) {
    Operation operation = builder.build();
    boolean isListed = report.listsOperation();
    String previousPath = isListed && node != null ? formatPath(node) : "";
    NodeId createdNode = draft.appendWithPins(operation);
    recordUnchangedFacts(operation, createdNode);
    String path =
        isListed && !operation.hasDelete()
            ? formatPath(Objects.requireNonNullElse(createdNode, node))
            : previousPath;
    report.addOperation(operation, createdNode, previousPath, path);
    return createdNode;
  }

  /** The guards of {@code operation} itself accept equal values, ended nodes and forwarding. */
  private void recordUnchangedFacts(Operation operation, @Nullable NodeId createdNode) {
    NodeFact reversed = NodeFacts.getReversedFact(operation, createdNode);
    // Only an ensured node can have existed before under the ID of its copy.
    if (createdNode != null
        ? change.nodes.contains(createdNode)
        : !copies.contains(NodeId.of(reversed.getNode()))) {
      unchangedFacts.add(reversed);
    }
    if (createdNode != null) {
      copies.add(createdNode);
    }
    OperationNodes.listRequiredNodes(operation).stream()
        .filter(node -> !copies.contains(node) && !node.isRoot())
        .forEach(node -> unchangedFacts.add(createFact(Kind.EXISTENCE, node)));
  }

  /** Returns the present path of {@code node}, or else the last one that the commit has seen. */
  private String formatPath(NodeId node) {
    PastTree former = isLiveAfter(node) ? change.after : change.before;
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
