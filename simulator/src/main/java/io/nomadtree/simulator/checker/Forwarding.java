package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the merges from one ID that names no live node. Use an instance once. */
final class Forwarding {
  /** Ends the search where a cycle of merges makes the remaining path grow. */
  private static final int MAX_PATH_LENGTH = 12;

  /** A node on a forwarding path, with the names that remain. */
  private record Step(ModelNode node, List<String> names, boolean followsUnseenMerge) {}

  private final ModelTree tree;
  private final TreeView state;
  private final KnownView known;
  private final ByteString id;
  private final ModelTree.@Nullable Alias alias;
  private final Set<Write> merges = new LinkedHashSet<>();
  private final List<Write> obstacles = new ArrayList<>();

  /** The ended nodes that are being followed. Merges of reopened nodes can form a cycle. */
  private final Set<ModelNode> activeNodes = new HashSet<>();

  /** One merge can apply again with other names. */
  private final Set<Step> visitedSteps = new HashSet<>();

  Forwarding(ModelTree tree, TreeView state, KnownView known, ByteString id) {
    this(tree, state, known, id, null);
  }

  /** Unless {@code limit} is null, only the ensures before it count. */
  private Forwarding(
      ModelTree tree, TreeView state, KnownView known, ByteString id, @Nullable Write limit) {
    this.tree = tree;
    this.state = state;
    this.known = known;
    this.id = id;
    this.alias =
        tree.getAliases(id).reversed().stream()
            .filter(
                candidate ->
                    candidate.write().getTimestamp() > known.base()
                        && known.hasSeen(candidate.write())
                        && (limit == null || limit.isAfter(candidate.write())))
            .findFirst()
            .filter(last -> !last.target().getId().equals(id))
            .orElse(null);
    if (alias != null) {
      merges.addAll(alias.write().merges());
    }
  }

  /** Returns whether the ID is that of a forwarded ensure in the transaction's chain. */
  boolean isAlias() {
    return alias != null;
  }

  /** Returns the ID, and the parents that the forwarded ensures behind it named. */
  Stream<ByteString> streamRequestedIds() {
    return alias == null
        ? Stream.of(id)
        : Stream.concat(
            Stream.of(id),
            new Forwarding(
                    tree,
                    state,
                    new KnownView(alias.write().transaction(), 0),
                    alias.requestedParentId(),
                    alias.write())
                .streamRequestedIds());
  }

  /** Returns the merges that were followed so far. */
  Set<Write> getMerges() {
    return merges;
  }

  /** Returns those merges, and the operations that took away a node that they lead to. */
  Stream<Write> streamCauses() {
    listPossibleTargets();
    return Stream.concat(merges.stream(), obstacles.stream());
  }

  /** Returns the live node that the ID is forwarded to, or null. */
  @Nullable ModelNode findTarget() {
    for (ModelNode start : listStartNodes()) {
      ModelNode target = follow(start);
      if (target != null) {
        return target;
      }
    }
    return null;
  }

  /**
   * Returns every live node that some sequence of merges leads to, first the one through the last
   * holder of each name. docs/concepts.md does not say in which order several merges on one path
   * apply, nor whether earlier ones do.
   */
  List<ModelNode> listPossibleTargets() {
    List<ModelNode> targets = new ArrayList<>();
    visitedSteps.clear();
    // A cycle of merges makes this depth-first search too deep for recursion.
    Deque<Step> steps = new ArrayDeque<>();
    listStartNodes().forEach(start -> steps.addLast(new Step(start, List.of(), false)));
    while (!steps.isEmpty()) {
      visit(steps.removeFirst(), targets).reversed().forEach(steps::addFirst);
    }
    return targets;
  }

  private List<ModelNode> listStartNodes() {
    return Stream.of(alias == null ? null : alias.target(), tree.findNode(id))
        .filter(Objects::nonNull)
        .toList();
  }

  private @Nullable ModelNode follow(ModelNode node) {
    Position position = state.getPosition(node);
    if (position == null) {
      return null;
    }
    Position.Ending ending = position.ending();
    if (ending == null) {
      return node;
    }
    if (ending.into() == null) {
      obstacles.add(ending.write());
      return null;
    }
    merges.add(ending.write());
    List<String> names = getRelativePath(node, ending);
    if (names == null || !activeNodes.add(node)) {
      return null;
    }
    ModelNode target = follow(ending.into());
    for (String name : names) {
      target = target == null ? null : followName(target, name);
    }
    activeNodes.remove(node);
    return target;
  }

  /** Returns the child called {@code name}, or where a later merge sent the last one. */
  private @Nullable ModelNode followName(ModelNode parent, String name) {
    ModelNode liveChild = state.findChild(parent, name);
    if (liveChild != null) {
      return liveChild;
    }
    ModelNode lastEnded = null;
    int firstObstacleIndex = obstacles.size();
    long lastTimestamp = merges.stream().mapToLong(Write::getTimestamp).max().orElseThrow();
    for (ModelNode child : parent.getAllChildren()) {
      addObstacles(child, parent, name);
      Position position = state.getPosition(child);
      if (position != null
          && position.ending() != null
          && isNamed(position, parent, name)
          && position.ending().write().getTimestamp() > lastTimestamp
          && position.ending().write().isAfter(parent.getCreation())) {
        lastEnded = child;
        lastTimestamp = position.ending().write().getTimestamp();
      }
    }
    if (lastEnded == null) {
      return null;
    }
    Write end =
        Objects.requireNonNull(Objects.requireNonNull(state.getPosition(lastEnded)).ending())
            .write();
    boolean hadLaterHolder =
        obstacles.stream().skip(firstObstacleIndex).anyMatch(write -> write.isAfter(end));
    return hadLaterHolder ? null : follow(lastEnded);
  }

  /** Adds the node to {@code targets} if the path ends there, and returns the next steps. */
  private List<Step> visit(Step step, List<ModelNode> targets) {
    ModelNode node = step.node;
    List<String> names = step.names;
    Position position = state.getPosition(node);
    if (position == null) {
      return List.of();
    }
    Position.Ending ending = position.ending();
    List<Step> nextSteps = new ArrayList<>();
    if (ending != null) {
      List<String> prefix = getRelativePath(node, ending);
      if (ending.into() == null || prefix == null) {
        // After an unseen merge, the refusal names that merge.
        if (!step.followsUnseenMerge) {
          obstacles.add(ending.write());
        }
      } else if (names.size() < MAX_PATH_LENGTH && visitedSteps.add(step)) {
        merges.add(ending.write());
        nextSteps.add(
            new Step(
                ending.into(),
                Stream.concat(prefix.stream(), names.stream()).toList(),
                step.followsUnseenMerge || !known.hasSeen(ending.write())));
      }
    } else if (names.isEmpty()) {
      targets.add(node);
    }
    for (ModelNode child : names.isEmpty() ? List.<ModelNode>of() : listLastEndedFirst(node)) {
      addObstacles(child, node, names.getFirst());
      if (isNamed(state.getPosition(child), node, names.getFirst())) {
        nextSteps.add(new Step(child, names.subList(1, names.size()), step.followsUnseenMerge));
      }
    }
    return nextSteps;
  }

  /** Returns all children: the live ones, and then the others from the last that ended. */
  private List<ModelNode> listLastEndedFirst(ModelNode parent) {
    Function<ModelNode, @Nullable Write> getEnd =
        child -> {
          Position position = state.getPosition(child);
          return position == null || position.ending() == null ? null : position.ending().write();
        };
    Comparator<Write> byAge =
        Comparator.comparingLong(Write::getTimestamp)
            .thenComparingInt(Write::operationIndex)
            .reversed();
    return parent.getAllChildren().reversed().stream()
        .sorted(Comparator.comparing(getEnd, Comparator.nullsFirst(byAge)))
        .toList();
  }

  /** Adds the operations that took {@code child} away from that name under {@code parent}. */
  private void addObstacles(ModelNode child, ModelNode parent, String name) {
    child
        .streamWrites(
            version ->
                version.previous() != null && isNamed(version.previous().actual(), parent, name))
        .forEach(obstacles::add);
  }

  /** Returns the names from the merged node down to {@code node}, or null if one is missing. */
  private @Nullable List<String> getRelativePath(ModelNode node, Position.Ending ending) {
    List<ModelNode> lineage = state.getLineage(node);
    int depth = lineage.indexOf(ending.top());
    if (depth < 0) {
      return null;
    }
    List<String> names = lineage.subList(0, depth).reversed().stream().map(state::getName).toList();
    return names.contains("") ? null : names;
  }

  private static boolean isNamed(@Nullable Position position, ModelNode parent, String name) {
    return position != null && parent.equals(position.parent()) && name.equals(position.name());
  }
}
