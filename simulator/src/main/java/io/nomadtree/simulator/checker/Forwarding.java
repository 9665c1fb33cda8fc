package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.OperationKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the merges lead from an ended node.
 *
 * @param target null if they lead to no live node
 * @param blocker without a target, the node whose ending fails the operation
 * @param passedNodes the ended nodes on the path
 * @param counterparts those of them that stand for the start node, and not for an ancestor
 * @param searchedNodes the live nodes below which it has looked up a name, with or without a holder
 * @param lookups the names that it has resolved, with their holders
 */
record Forwarding(
    @Nullable ModelNode target,
    ModelNode blocker,
    Set<ModelNode> passedNodes,
    Set<ModelNode> counterparts,
    Set<ModelNode> searchedNodes,
    List<Lookup> lookups) {
  record Lookup(ModelNode parent, String name, ModelNode holder) {}

  /** Merges of reopened nodes can form a cycle, on which the path can grow without end. */
  private static final int MAX_STEP_COUNT = 10_000;

  static Forwarding follow(ModelNode start) {
    Set<ModelNode> passedNodes = new LinkedHashSet<>();
    Set<ModelNode> counterparts = new LinkedHashSet<>();
    Set<ModelNode> searchedNodes = new LinkedHashSet<>();
    List<Lookup> lookups = new ArrayList<>(0);
    Deque<String> names = new ArrayDeque<>();
    ModelNode node = start;
    for (int step = 0; node != null && step < MAX_STEP_COUNT; step++) {
      Position.Ending ending = node.getPosition().ending();
      if (ending == null && names.isEmpty()) {
        return new Forwarding(node, start, passedNodes, counterparts, searchedNodes, lookups);
      }
      if (ending == null) {
        ModelNode parent = node;
        String name = names.removeFirst();
        searchedNodes.add(parent);
        node = findHolder(parent, name);
        if (node != null) {
          lookups.add(new Lookup(parent, name, node));
        }
        continue;
      }
      passedNodes.add(node);
      if (names.isEmpty()) {
        counterparts.add(node);
      }
      if (ending.into() == null) {
        return new Forwarding(null, node, passedNodes, counterparts, searchedNodes, lookups);
      }
      boolean isNamed = true;
      for (; !node.equals(ending.top()); node = Objects.requireNonNull(node.getParent())) {
        names.addFirst(node.getName());
        isNamed &= !node.getName().isEmpty();
      }
      node = isNamed ? ending.into() : null;
    }
    return new Forwarding(null, start, passedNodes, counterparts, searchedNodes, lookups);
  }

  /**
   * Returns the first passed node whose merge is above {@code base}, unless an older merge then
   * leads out of the subtree that the merges above {@code base} have reached, or the target came
   * below a survivor after {@code base}.
   */
  @Nullable ModelNode findUnseenMerge(long base) {
    ModelNode first = null;
    ModelNode reached = null;
    for (ModelNode passed : passedNodes) {
      Position.Ending ending = Objects.requireNonNull(passed.getPosition().ending());
      if (ending.write().getTimestamp() > base) {
        first = first == null ? passed : first;
        reached = ending.into();
      } else if (!Stream.iterate(ending.into(), Objects::nonNull, ModelNode::getParent)
          .toList()
          .contains(reached)) {
        first = null;
      }
    }
    return isBelowSurvivorAt(base) ? first : null;
  }

  /** Returns a passed ensured node that a merge of an ensured node has ended, or null. */
  @Nullable ModelNode findMergedEnsuredNode() {
    for (ModelNode passed : passedNodes) {
      Write ending = Objects.requireNonNull(passed.getPosition().ending()).write();
      if (passed.isEnsured()
          && ending.kind() == OperationKind.MERGE
          && Identifiers.isEnsured(ending.nodeId())) {
        return passed;
      }
    }
    return null;
  }

  /** An ensured target that is no survivor counts as its parent. */
  private boolean isBelowSurvivorAt(long base) {
    List<ModelNode> survivors = listSurvivors();
    ModelNode node = target;
    while (node != null && !survivors.contains(node)) {
      Position position = node.isEnsured() ? node.getPosition() : node.findPositionAt(base);
      node = position == null ? null : position.parent();
    }
    return node != null;
  }

  /** The tombstone of a forwarded ensure stands for the merges that had forwarded its parent. */
  private List<ModelNode> listSurvivors() {
    List<ModelNode> survivors = new ArrayList<>();
    for (ModelNode passed : passedNodes) {
      if (passed.getLatestVersion().kind() == PositionVersion.Kind.FORWARD) {
        survivors.addAll(follow(Objects.requireNonNull(passed.getParent())).listSurvivors());
      } else {
        survivors.add(Objects.requireNonNull(passed.getPosition().ending()).into());
      }
    }
    return survivors;
  }

  /** Returns the live holder of the name, or the last one if it lost it by its own tombstone. */
  private static @Nullable ModelNode findHolder(ModelNode parent, String name) {
    ModelNode holder = parent.findLiveChild(name);
    if (holder != null) {
      return holder;
    }
    Write lastLoss = parent.getCreation();
    for (ModelNode child : parent.getAllChildren()) {
      for (PositionVersion version : child.streamVersions().toList()) {
        if (version.previous() != null
            && version.previous().position().holdsName(parent, name)
            && !version.position().holdsName(parent, name)
            && Write.COMMIT_ORDER.compare(version.write(), lastLoss) > 0) {
          lastLoss = version.write();
          holder = version.position().isLive() ? null : child;
        }
      }
    }
    return holder;
  }
}
