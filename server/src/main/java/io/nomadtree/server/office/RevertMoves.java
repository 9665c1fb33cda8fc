package io.nomadtree.server.office;

import static io.nomadtree.server.office.NodeFacts.createFact;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.office.SnapshotTree.Slot;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.NodeFact.Kind;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the later moves, also by a reference, that spare a commit with an addition. Such an
 * addition can be a sum over a subtree, and the opposite addition keeps that sum only if the
 * commit's amounts still count there.
 */
final class RevertMoves {
  record Obstacle(NodeId node, @Nullable String field, String reason) {}

  private final DraftTree tree;
  private final ChangeDetector detector;
  private final RevertCopies copies;

  /** The live nodes whose fields or children the commit has changed. */
  private final Set<NodeId> writtenNodes = new LinkedHashSet<>();

  /** The parents of the written nodes and of their ancestors, directly after the commit. */
  private final Map<NodeId, NodeId> committedParents;

  private final Map<NodeId, NodeId> presentParents;

  /**
   * The references between those nodes directly after the commit, as from an order to its account.
   */
  private final Map<Cell, NodeId> targetsByCell = new LinkedHashMap<>();

  /** The plan must not have changed {@code tree} yet. */
  RevertMoves(NetChange change, DraftTree tree, ChangeDetector detector) {
    this.tree = tree;
    this.detector = detector;
    copies = change.copies;
    change.writesByCell.keySet().forEach(cell -> writtenNodes.add(cell.node()));
    for (NodeId node : change.nodes) {
      for (PastTree snapshot : List.of(change.before, change.after)) {
        Slot slot = snapshot.findSlot(node);
        if (slot != null) {
          writtenNodes.add(slot.parent());
        }
      }
    }
    change.after.expectNodes(writtenNodes);
    tree.getSnapshot().expectNodes(writtenNodes);
    writtenNodes.removeIf(node -> !change.after.isLive(node) || !tree.isLive(node));
    committedParents =
        mapParents(
            change.after::expectNodes,
            node -> Objects.requireNonNull(change.after.findSlot(node)).parent());
    presentParents = mapParents(tree.getSnapshot()::expectNodes, tree::getParent);
    for (NodeId node : committedParents.keySet()) {
      if (presentParents.containsKey(node)) {
        new TreeMap<>(change.after.getFields(node))
            .forEach((name, value) -> addReference(new Cell(node, name), value));
      }
    }
  }

  /** A node's own descendants count in its sums by their position, whatever it refers to. */
  private void addReference(Cell cell, Value value) {
    NodeId target = findTarget(value);
    if (target != null
        && presentParents.containsKey(target)
        && !tree.isWithin(target, cell.node())) {
      targetsByCell.put(cell, target);
    }
  }

  /** A pinned reference keeps naming the original of a copy. */
  private @Nullable NodeId findTarget(@Nullable Value value) {
    return value != null && value.hasReference()
        ? copies.findPresentNode(NodeId.of(value.getReference().getNode()))
        : null;
  }

  /** Returns the facts that {@link #findObstacle} relies on. */
  List<NodeFact> listFacts() {
    List<NodeFact> facts = new ArrayList<>();
    presentParents.keySet().forEach(node -> facts.add(createFact(Kind.PARENT, node)));
    targetsByCell
        .keySet()
        .forEach(cell -> facts.add(createFact(Kind.FIELD, cell.node(), cell.name())));
    return facts;
  }

  @Nullable Obstacle findObstacle() {
    for (Map.Entry<Cell, NodeId> reference : targetsByCell.entrySet()) {
      Cell cell = reference.getKey();
      if (!reference.getValue().equals(findTarget(tree.findValue(cell.node(), cell.name())))) {
        return new Obstacle(cell.node(), cell.name(), "the field refers to another node now");
      }
    }
    return findMove();
  }

  private @Nullable Obstacle findMove() {
    Set<NodeId> candidates = new LinkedHashSet<>(presentParents.keySet());
    candidates.addAll(committedParents.keySet());
    candidates.removeIf(
        node -> Objects.equals(committedParents.get(node), presentParents.get(node)));
    candidates.forEach(node -> detector.expectFact(createFact(Kind.PARENT, node)));
    for (NodeId node : candidates) {
      if (detector.hasWriterWithAddition(createFact(Kind.PARENT, node))) {
        return new Obstacle(
            node, null, "the node has been moved since, by a commit with an addition");
      }
    }
    // A move of amounts that sum to 0 needs no addition.
    if (mapJunctions(committedParents).equals(mapJunctions(presentParents))) {
      return null;
    }
    NodeId moved =
        candidates.stream()
            .filter(node -> committedParents.containsKey(node) && presentParents.containsKey(node))
            .findFirst()
            .orElseThrow();
    return new Obstacle(
        moved,
        null,
        "the node has been moved since, apart from other nodes that the commit has changed");
  }

  /** Reads one level of the ancestors at a time. */
  private Map<NodeId, NodeId> mapParents(
      Consumer<Collection<NodeId>> prefetcher, UnaryOperator<NodeId> getParent) {
    Map<NodeId, NodeId> parents = new LinkedHashMap<>();
    for (Collection<NodeId> level = writtenNodes; !level.isEmpty(); ) {
      prefetcher.accept(level);
      Set<NodeId> nextLevel = new LinkedHashSet<>();
      for (NodeId node : level) {
        if (!node.isRoot() && !parents.containsKey(node)) {
          nextLevel.add(parents.computeIfAbsent(node, getParent));
        }
      }
      level = nextLevel;
    }
    return parents;
  }

  /**
   * A junction is a written node, or the nearest common ancestor of two. Returns for each the
   * nearest one above it. Two trees have equal results if and only if each pair of written nodes
   * has the same nearest common ancestor in both.
   */
  private Map<NodeId, NodeId> mapJunctions(Map<NodeId, NodeId> parents) {
    Set<NodeId> junctions = new HashSet<>(writtenNodes);
    Set<NodeId> seenParents = new HashSet<>();
    for (NodeId parent : parents.values()) {
      if (!seenParents.add(parent)) {
        junctions.add(parent);
      }
    }
    Map<NodeId, NodeId> upperJunctions = new HashMap<>();
    for (NodeId junction : junctions) {
      NodeId ancestor = parents.get(junction);
      while (ancestor != null && !junctions.contains(ancestor)) {
        ancestor = parents.get(ancestor);
      }
      if (ancestor != null) {
        upperJunctions.put(junction, ancestor);
      }
    }
    return upperJunctions;
  }
}
