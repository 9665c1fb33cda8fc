package io.nomadtree.core.rules;

import io.nomadtree.core.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rules at the paths of nodes. Not thread-safe. */
final class RuleLocator {
  /** See {@link RuleTree#findPosition}. */
  interface Positions {
    RuleTree.@Nullable Position findPosition(NodeId node);
  }

  private final PathRules root;
  private final Positions tree;

  /** Holds only parents: most nodes are checked once, and are one step from a parent. */
  private final Map<NodeId, PathRules> rulesByParent = new HashMap<>();

  RuleLocator(PathRules root, Positions tree) {
    this.root = root;
    this.tree = tree;
  }

  void clearCache() {
    rulesByParent.clear();
  }

  /** Returns null if the tree does not know the path. */
  @Nullable PathRules findRules(NodeId node) {
    if (node.isRoot()) {
      return root;
    }
    RuleTree.Position position = tree.findPosition(node);
    return position == null ? null : findChildRules(position.parent(), position.name());
  }

  @Nullable PathRules findChildRules(NodeId parent, String name) {
    PathRules rules = findParentRules(parent);
    return rules == null ? null : rules.getChild(name);
  }

  @Nullable PathRules findParentRules(NodeId parent) {
    PathRules rules = findCached(parent);
    return rules != null ? rules : resolvePath(parent);
  }

  /**
   * Returns the rules that {@code node} can have at {@code position}, if each node that {@code
   * hasAnyName} accepts can have any name. The result is empty if the path is unknown.
   */
  Set<PathRules> listPossibleRules(
      NodeId node, RuleTree.Position position, Predicate<NodeId> hasAnyName) {
    Set<NodeId> visited = new HashSet<>();
    Deque<Function<PathRules, List<PathRules>>> steps = new ArrayDeque<>();
    for (NodeId current = node; !current.isRoot(); ) {
      RuleTree.Position step = steps.isEmpty() ? position : tree.findPosition(current);
      if (step == null || !visited.add(current)) {
        return new HashSet<>();
      }
      steps.push(
          hasAnyName.test(current)
              ? PathRules::listChildren
              : rules -> List.of(rules.getChild(step.name())));
      current = step.parent();
    }
    Set<PathRules> possible = Set.of(root);
    for (Function<PathRules, List<PathRules>> step : steps) {
      Set<PathRules> children = new HashSet<>();
      possible.forEach(rules -> children.addAll(step.apply(rules)));
      possible = children;
    }
    return possible;
  }

  private @Nullable PathRules findCached(NodeId node) {
    return node.isRoot() ? root : rulesByParent.get(node);
  }

  private @Nullable PathRules resolvePath(NodeId node) {
    List<NodeId> nodes = new ArrayList<>(4);
    List<String> names = new ArrayList<>(4);
    NodeId current = node;
    PathRules rules = null;
    while (rules == null) {
      // Floyd's method detects a cycle.
      if (!nodes.isEmpty() && nodes.get(nodes.size() / 2).equals(current)) {
        return null;
      }
      RuleTree.Position position = tree.findPosition(current);
      if (position == null) {
        return null;
      }
      nodes.add(current);
      names.add(position.name());
      current = position.parent();
      rules = findCached(current);
    }
    for (int i = nodes.size() - 1; i >= 0; i--) {
      rules = rules.getChild(names.get(i));
      rulesByParent.put(nodes.get(i), rules);
    }
    return rules;
  }
}
