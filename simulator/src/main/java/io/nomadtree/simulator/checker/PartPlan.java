package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.PartSummary.getUnit;

import com.google.protobuf.ByteString;
import io.nomadtree.simulator.checker.PartSummary.Boundary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which nodes the model of each part of a history has. It joins {@link PartSummary units}
 * into <i>components</i>, so that a guard reads only the components of the nodes that its
 * transaction names, their ancestors, and the inserts of their direct children:
 *
 * <ul>
 *   <li>A move, a merge and a live reference join the units of their nodes.
 *   <li>A move, rename, delete or merge of a unit's top node joins the unit of its parent.
 *   <li>A component with any of those four operations includes all units below it.
 * </ul>
 *
 * <p>So the edges between components never change, and a path crosses them by their inserted names.
 * Thread-safe once it is constructed.
 */
final class PartPlan {
  private record NamedEdge(ByteString parent, String name) {}

  private static final BitSet NO_PARTS = new BitSet();

  /** A forest, whose roots name the components. A unit without an entry is a root. */
  private final Map<Integer, Integer> representatives = new HashMap<>();

  private final Set<Integer> restructuredComponents = new HashSet<>();
  private final Map<NamedEdge, List<ByteString>> topsByEdge = new HashMap<>();
  private final Map<Integer, Set<Integer>> childComponents = new HashMap<>();
  private final Map<Integer, Set<Integer>> parentComponents = new HashMap<>();
  private final Map<Integer, BitSet> partsByComponent = new HashMap<>();

  PartPlan(List<PartSummary> parts) {
    List<Boundary> boundaries = parts.stream().flatMap(part -> part.boundaries.stream()).toList();
    Set<ByteString> restructuredNodes = new HashSet<>();
    for (PartSummary part : parts) {
      restructuredNodes.addAll(part.restructuredNodes);
      part.links.forEach(link -> joinUnits(link.left(), link.right()));
    }
    joinRestructuredUnits(boundaries, restructuredNodes);
    representatives.replaceAll((unit, _) -> findComponent(unit));
    boundaries.forEach(this::addBoundary);
    for (int index = 0; index < parts.size(); index++) {
      for (int component : collectComponents(parts.get(index))) {
        partsByComponent.computeIfAbsent(component, _ -> new BitSet()).set(index);
      }
    }
  }

  /** Returns the indexes of the parts whose models have {@code nodeId}. Do not modify it. */
  BitSet getParts(ByteString nodeId) {
    return partsByComponent.getOrDefault(findComponent(getUnit(nodeId)), NO_PARTS);
  }

  private void joinRestructuredUnits(List<Boundary> boundaries, Set<ByteString> nodes) {
    boolean hasJoined = true;
    while (hasJoined) {
      hasJoined = false;
      restructuredComponents.clear();
      nodes.forEach(node -> restructuredComponents.add(findComponent(getUnit(node))));
      for (Boundary boundary : boundaries) {
        int parentUnit = getUnit(boundary.parent());
        if (nodes.contains(boundary.child())
            || restructuredComponents.contains(findComponent(parentUnit))) {
          hasJoined |= joinUnits(parentUnit, getUnit(boundary.child()));
        }
      }
    }
  }

  /** Returns whether the units were in different components. */
  private boolean joinUnits(int left, int right) {
    int leftRoot = findComponent(left);
    int rightRoot = findComponent(right);
    if (leftRoot != rightRoot) {
      // The units are random, so the lower root keeps the trees shallow.
      representatives.put(Math.max(leftRoot, rightRoot), Math.min(leftRoot, rightRoot));
    }
    return leftRoot != rightRoot;
  }

  private int findComponent(int unit) {
    int root = unit;
    for (Integer next = representatives.get(root); next != null; next = representatives.get(root)) {
      root = next;
    }
    return root;
  }

  private void addBoundary(Boundary boundary) {
    int parent = findComponent(getUnit(boundary.parent()));
    int child = findComponent(getUnit(boundary.child()));
    topsByEdge
        .computeIfAbsent(new NamedEdge(boundary.parent(), boundary.name()), _ -> new ArrayList<>(1))
        .add(boundary.child());
    childComponents.computeIfAbsent(parent, _ -> new HashSet<>()).add(child);
    parentComponents.computeIfAbsent(child, _ -> new HashSet<>(2)).add(parent);
  }

  private Set<Integer> collectComponents(PartSummary part) {
    Set<Integer> components = new HashSet<>();
    part.namedUnits.forEach(unit -> components.add(findComponent(unit)));
    part.scopes.forEach(scope -> addScope(scope.start(), scope.path(), scope.depth(), components));
    return collectReachable(components, parentComponents, ScopeTree.UNLIMITED_DEPTH);
  }

  /** Where the path leaves the known edges, its target can be anywhere below {@code node}. */
  private void addScope(ByteString node, List<String> path, int depth, Set<Integer> components) {
    int component = findComponent(getUnit(node));
    List<ByteString> tops =
        path.isEmpty() || restructuredComponents.contains(component)
            ? List.of()
            : topsByEdge.getOrDefault(new NamedEdge(node, path.getFirst()), List.of());
    if (tops.isEmpty()) {
      int levelCount = path.isEmpty() ? depth : ScopeTree.UNLIMITED_DEPTH;
      components.addAll(collectReachable(List.of(component), childComponents, levelCount));
    }
    tops.forEach(top -> addScope(top, path.subList(1, path.size()), depth, components));
  }

  /** Returns {@code starts}, and all that up to {@code maxStepCount} edges lead to. */
  private static Set<Integer> collectReachable(
      Collection<Integer> starts, Map<Integer, Set<Integer>> edges, int maxStepCount) {
    Set<Integer> reached = new HashSet<>(starts);
    Deque<Integer> queue = new ArrayDeque<>(starts);
    for (int step = 0; step < maxStepCount && !queue.isEmpty(); step++) {
      for (int remainingCount = queue.size(); remainingCount > 0; remainingCount--) {
        edges.getOrDefault(queue.removeFirst(), Set.of()).stream()
            .filter(reached::add)
            .forEach(queue::addLast);
      }
    }
    return reached;
  }
}
