package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The position of a node at one moment. Immutable.
 *
 * @param parent null for the root
 * @param name empty for the root and for an unnamed node
 */
public record NodePath(@Nullable NodePath parent, NodeId node, String name) {
  public static final NodePath ROOT = new NodePath(null, NodeId.ROOT, "");

  /** Returns the names from the root down, in a new list. */
  public List<String> getNames() {
    return listNodes().stream()
        .map(NodePath::name)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns whether the node is at or below the path with the given names. */
  public boolean isWithin(List<String> subtree) {
    List<String> names = subtree.isEmpty() ? subtree : getNames();
    return names.size() >= subtree.size()
        && IntStream.range(0, subtree.size())
            .allMatch(level -> NodeNames.selectsName(subtree.get(level), names.get(level)));
  }

  /** Returns the path with "(ID)" in place of each missing name. */
  public String format() {
    return listNodes().stream().map(NodePath::formatName).collect(Collectors.joining("/", "/", ""));
  }

  /** Returns the last element of {@link #format}. */
  public String formatName() {
    return name.isEmpty() ? "(" + node + ")" : name;
  }

  /** Does not recurse, because a path through several partitions has no depth limit. */
  private List<NodePath> listNodes() {
    List<NodePath> steps = new ArrayList<>();
    for (NodePath step = this; step.parent != null; step = step.parent) {
      steps.add(step);
    }
    return steps.reversed();
  }
}
