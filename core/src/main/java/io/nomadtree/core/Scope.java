package io.nomadtree.core;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a device carries at and below one node: the union of its subscriptions, as an immutable
 * automaton over child names. Start with {@link #of} at the root and descend with {@link
 * #getChild}. A node is carried if it has a scope.
 *
 * @param carriesFields false for a mere ancestor of a subscription and for an excluded node
 * @param depth how many levels below the node are carried through children that are not in {@code
 *     namedChildren}
 * @param namedChildren the children whose scope differs from that of the others
 */
public record Scope(boolean carriesFields, int depth, SortedMap<String, Scope> namedChildren) {
  public static final int UNLIMITED_DEPTH = Integer.MAX_VALUE;

  /** The node's ID and name alone. */
  public static final Scope STUB = new Scope(false, 0, Collections.emptySortedMap());

  /** The whole subtree. */
  public static final Scope ALL = new Scope(true, UNLIMITED_DEPTH, Collections.emptySortedMap());

  /** Returns the scope of the root, or throws {@code MALFORMED} or {@code LIMIT_EXCEEDED}. */
  public static Scope of(List<Subscription> subscriptions) {
    List<Rule> rules = new ArrayList<>();
    int pathCount = 0;
    for (Subscription subscription : subscriptions) {
      pathCount = addPathCount(pathCount, subscription);
      rules.add(Rule.parse(subscription));
    }
    return build(rules, 0, -1);
  }

  /** Adds the paths of {@code subscription} to {@code pathCount}, and throws past the limit. */
  public static int addPathCount(int pathCount, Subscription subscription) {
    int totalCount = pathCount + 1 + subscription.getExcludedPathsCount();
    if (totalCount > Limits.MAX_SUBSCRIPTION_PATHS) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "subscriptions have more than " + Limits.MAX_SUBSCRIPTION_PATHS + " paths");
    }
    return totalCount;
  }

  /** Returns the scope of a subtree with {@code depth} levels below its top node. */
  public static Scope ofDepth(int depth) {
    return depth == UNLIMITED_DEPTH ? ALL : new Scope(true, depth, Collections.emptySortedMap());
  }

  /** Returns the depth of a subscription as a non-negative number. */
  public static int getDepth(Subscription subscription) {
    int depth = subscription.getDepth();
    return subscription.hasDepth() && depth >= 0 ? depth : UNLIMITED_DEPTH;
  }

  /** Returns the scope of the child called {@code name} (empty if unnamed), or null. */
  public @Nullable Scope getChild(String name) {
    Scope named = namedChildren.get(name);
    if (named != null || depth == 0) {
      return named;
    }
    return ofDepth(decrement(depth));
  }

  /** Returns whether the device knows the complete set of the node's children. */
  public boolean carriesAllChildren() {
    return depth > 0;
  }

  public boolean carriesAnyChild() {
    return depth > 0 || !namedChildren.isEmpty();
  }

  public boolean carriesWholeSubtree() {
    return depth == UNLIMITED_DEPTH && namedChildren.isEmpty();
  }

  /** The generated methods go through method handles, and iterate even over an empty map. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Scope scope
            && carriesFields == scope.carriesFields
            && depth == scope.depth
            && (namedChildren.isEmpty()
                ? scope.namedChildren.isEmpty()
                : namedChildren.equals(scope.namedChildren)));
  }

  @Override
  public int hashCode() {
    return 31 * (2 * depth + (carriesFields ? 1 : 0))
        + (namedChildren.isEmpty() ? 0 : namedChildren.hashCode());
  }

  private static int decrement(int depth) {
    return depth == UNLIMITED_DEPTH ? depth : depth - 1;
  }

  /**
   * Builds the scope of a node at {@code level}.
   *
   * @param rules those that match the node's path and still distinguish names at or below it
   * @param inheritedDepth the depth that the remaining rules give the node, or -1
   */
  private static Scope build(List<Rule> rules, int level, int inheritedDepth) {
    int uniformDepth = inheritedDepth;
    SortedMap<String, List<Rule>> rulesByName = new TreeMap<>();
    List<Rule> excludingRules = new ArrayList<>();
    for (Rule rule : rules) {
      if (rule.path.size() > level) {
        rulesByName.computeIfAbsent(rule.path.get(level), name -> new ArrayList<>()).add(rule);
      } else if (rule.exclusions.isEmpty() || rule.depth == 0) {
        uniformDepth = Math.max(uniformDepth, rule.isExcludedAt(level) ? -1 : rule.depth);
      } else if (!rule.isExcludedAt(level)) {
        excludingRules.add(rule);
      }
    }
    if (uniformDepth == UNLIMITED_DEPTH) {
      return ALL;
    }
    int depth = uniformDepth;
    List<Map<String, Rule>> childRules = new ArrayList<>();
    excludingRules.sort((left, right) -> Integer.compare(right.depth, left.depth));
    for (Rule rule : excludingRules) {
      depth = Math.max(depth, rule.depth);
      Map<String, Rule> byName = rule.splitByName(level);
      byName.forEach(
          (name, child) -> rulesByName.computeIfAbsent(name, key -> new ArrayList<>()).add(child));
      childRules.add(byName);
    }
    SortedMap<String, Scope> namedChildren = new TreeMap<>();
    for (Map.Entry<String, List<Rule>> entry : rulesByName.entrySet()) {
      int depthHere = uniformDepth;
      for (int i = 0; i < excludingRules.size(); i++) {
        if (!childRules.get(i).containsKey(entry.getKey())) {
          depthHere = Math.max(depthHere, excludingRules.get(i).depth);
          break;
        }
      }
      Scope child = build(entry.getValue(), level + 1, depthHere > 0 ? decrement(depthHere) : -1);
      if (!Objects.equals(child, depth > 0 ? ofDepth(decrement(depth)) : null)) {
        namedChildren.put(entry.getKey(), child);
      }
    }
    return new Scope(
        depth >= 0, Math.max(depth, 0), Collections.unmodifiableSortedMap(namedChildren));
  }

  /** A subscription while it descends; {@code depth} counts from the current level or its path. */
  private record Rule(List<String> path, int depth, List<List<String>> exclusions) {
    static Rule parse(Subscription subscription) {
      List<String> path = TreePaths.parse(subscription.getPath());
      List<List<String>> exclusions = new ArrayList<>();
      for (String excludedPath : subscription.getExcludedPathsList()) {
        List<String> exclusion = TreePaths.parse(excludedPath);
        if (exclusion.size() <= path.size() || !TreePaths.startsWith(exclusion, path)) {
          throw new NomadtreeException(
              ErrorCode.MALFORMED,
              "excluded path " + excludedPath + " is not below " + subscription.getPath());
        }
        exclusions.add(exclusion);
      }
      return new Rule(path, getDepth(subscription), exclusions);
    }

    boolean isExcludedAt(int level) {
      for (List<String> exclusion : exclusions) {
        if (exclusion.size() == level) {
          return true;
        }
      }
      return false;
    }

    Map<String, Rule> splitByName(int level) {
      Map<String, Rule> children = new TreeMap<>();
      for (List<String> exclusion : exclusions) {
        children
            .computeIfAbsent(
                exclusion.get(level), name -> new Rule(path, decrement(depth), new ArrayList<>()))
            .exclusions
            .add(exclusion);
      }
      return children;
    }
  }
}
