package io.nomadtree.core.rules;

import io.nomadtree.core.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
