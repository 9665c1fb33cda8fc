package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Subscription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is carried at and below one node: the union of some subscriptions, as tree.proto defines it.
 *
 * @param hasFields false for an excluded node and for a mere ancestor of a subscription
 * @param depth how many levels are carried through the children that are not in {@code exceptions}
 */
record ScopeTree(boolean hasFields, int depth, Map<String, ScopeTree> exceptions) {
  /** A depth that no tree reaches, also after it is decremented once for each level. */
  static final int UNLIMITED_DEPTH = Integer.MAX_VALUE;

  private static final Comparator<ModelNode> SIBLING_ORDER =
      Comparator.comparing(
              (ModelNode node) -> ByteString.copyFromUtf8(node.getPosition().name()),
              ByteString.unsignedLexicographicalComparator())
          .thenComparing(ModelNode::getId, ByteString.unsignedLexicographicalComparator());

  /** One subscription, with its paths relative to the current node. */
  private record Rule(List<String> path, int depth, List<List<String>> exclusions) {
    boolean coversNode() {
      return path.isEmpty() && !exclusions.contains(List.<String>of());
    }

    Rule descend(String name) {
      List<List<String>> below =
          exclusions.stream()
              .filter(exclusion -> exclusion.getFirst().equals(name))
              .map(exclusion -> exclusion.subList(1, exclusion.size()))
              .toList();
      return path.isEmpty()
          ? new Rule(path, depth - 1, below)
          : new Rule(path.subList(1, path.size()), depth, below);
    }
  }

  /** Returns the scope of the root. */
  static ScopeTree create(List<Subscription> subscriptions) {
    return build(
        subscriptions.stream()
            .map(
                subscription ->
                    new Rule(
                        Identifiers.splitPath(subscription.getPath()),
                        getDepth(subscription.hasDepth(), subscription.getDepth()),
                        subscription.getExcludedPathsList().stream()
                            .map(Identifiers::splitPath)
                            .toList()))
            .toList());
  }

  /** Returns the scope of the target of a read. */
  static ScopeTree create(ReadRequest request) {
    return new ScopeTree(true, getDepth(request.hasDepth(), request.getDepth()), Map.of());
  }

  /** Returns an optional, unsigned depth as a non-negative number. */
  static int getDepth(boolean isSet, int depth) {
    return isSet && depth >= 0 ? depth : UNLIMITED_DEPTH;
  }

  /**
   * Returns the digest of the carried nodes. Its cost depends on the scope, not on their number.
   */
  long computeDigest(ModelNode node) {
    long digest = node.getHeaderDigest() + node.getDescendantDigest(depth);
    if (hasFields) {
      digest += node.getFieldDigest();
    }
    for (Map.Entry<String, ScopeTree> exception : exceptions.entrySet()) {
      ModelNode child = node.findLiveChild(exception.getKey());
      if (child != null) {
        digest += exception.getValue().computeDigest(child);
        digest -= depth > 0 ? getUniformChildScope().computeDigest(child) : 0;
      }
    }
    return digest;
  }

  /** Appends the carried nodes to {@code nodes} in pre-order, siblings by name and then ID. */
  void collectNodes(ModelNode node, List<Node> nodes) {
    nodes.add(node.toMessage(hasFields));
    for (ModelNode child : node.listChildren().stream().sorted(SIBLING_ORDER).toList()) {
      ScopeTree exception = exceptions.get(child.getPosition().name());
      if (exception != null) {
        exception.collectNodes(child, nodes);
      } else if (depth > 0) {
        getUniformChildScope().collectNodes(child, nodes);
      }
    }
  }

  /** Returns whether every descendant is carried with its fields. */
  boolean coversSubtree() {
    return hasFields
        && depth > UNLIMITED_DEPTH / 2
        && exceptions.values().stream().allMatch(ScopeTree::coversSubtree);
  }

  /** Returns the scope of the node at {@code path}, or null if that node is not carried. */
  @Nullable ScopeTree findDescendant(List<String> path) {
    ScopeTree scope = this;
    for (String name : path) {
      ScopeTree exception = scope.exceptions.get(name);
      if (exception == null && scope.depth == 0) {
        return null;
      }
      scope = exception == null ? scope.getUniformChildScope() : exception;
    }
    return scope;
  }

  private ScopeTree getUniformChildScope() {
    return new ScopeTree(true, depth - 1, Map.of());
  }

  private static ScopeTree build(List<Rule> rules) {
    List<Rule> covering = rules.stream().filter(Rule::coversNode).toList();
    List<Rule> coveringChildren = covering.stream().filter(rule -> rule.depth > 0).toList();
    Map<String, List<Rule>> childRules = new HashMap<>();
    for (Rule rule : rules) {
      if (!rule.path.isEmpty()) {
        String name = rule.path.getFirst();
        childRules.computeIfAbsent(name, _ -> new ArrayList<>()).add(rule.descend(name));
      }
    }
    for (Rule rule : coveringChildren) {
      rule.exclusions.forEach(path -> childRules.putIfAbsent(path.getFirst(), new ArrayList<>()));
    }
    Map<String, ScopeTree> exceptions = new HashMap<>();
    childRules.forEach(
        (name, list) -> {
          coveringChildren.forEach(rule -> list.add(rule.descend(name)));
          exceptions.put(name, build(list));
        });
    int depth = covering.stream().mapToInt(Rule::depth).max().orElse(0);
    return new ScopeTree(!covering.isEmpty(), depth, exceptions);
  }
}
