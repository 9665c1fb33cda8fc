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

  /** An operation often names the same node as the one before it, or a child of that. */
  private NodeId lastNode = NodeId.ROOT;

  private PathRules lastRules;

  RuleLocator(PathRules root, Positions tree) {
    this.root = root;
    this.tree = tree;
    lastRules = root;
  }

  void clearCache() {
    rulesByParent.clear();
    recordNode(NodeId.ROOT, root);
  }

  /** Spares the next lookup if that is for {@code node}, which is about to get {@code rules}. */
  void recordNode(NodeId node, PathRules rules) {
    lastNode = node;
    lastRules = rules;
  }

  /** Returns null if the tree does not know the path. */
  @Nullable PathRules findRules(NodeId node) {
    if (node.isRoot()) {
      return root;
    }
    if (node.equals(lastNode)) {
      return lastRules;
    }
    RuleTree.Position position = tree.findPosition(node);
    PathRules rules = position == null ? null : findChildRules(position.parent(), position.name());
    if (rules != null) {
      recordNode(node, rules);
    }
    return rules;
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
    PathRules rules = node.isRoot() ? root : rulesByParent.get(node);
    if (rules == null && node.equals(lastNode)) {
      rules = lastRules;
      rulesByParent.put(node, rules);
    }
    return rules;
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
