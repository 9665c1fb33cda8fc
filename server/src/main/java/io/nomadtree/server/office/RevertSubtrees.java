package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the subtrees that a commit has created or moved with the present ones. Each check
 * returns the obstacle to their revert, or null.
 */
record RevertSubtrees(
    NetChange change,
    DraftTree tree,
    ChangeDetector detector,
    Function<NodeId, String> pathFormatter) {

  /** Returns the live {@code top}, and then its descendants. */
  List<NodeId> listPresentNodes(NodeId top) {
    tree.getSnapshot().prefetchSubtree(top);
    tree.getSnapshot().discardTruncatedListings();
    return listNodes(top, tree::listChildren, _ -> true);
  }

  /** Call it before the plan changes the tree. */
  @Nullable String findChangeOfMovedSubtree(NodeId top) {
    return findChange(listPresentNodes(top), _ -> true);
  }

  /** {@code subtree} is a result of {@link #listPresentNodes}. */
  @Nullable String findObstacleToDelete(List<NodeId> subtree) {
    String obstacle = findChange(subtree, change::isCreated);
    if (obstacle != null) {
      return obstacle;
    }
    Set<NodeId> targets = Set.copyOf(subtree);
    return tree.streamReferenceSources(targets)
        .filter(source -> !targets.contains(source) && tree.isLive(source))
        .filter(source -> refersTo(source, targets))
        .findFirst()
        .map(source -> pathFormatter.apply(source) + " refers to it")
        .orElse(null);
  }

  /** {@code filter} selects the nodes that the subtree may have, of those that the commit left. */
  private @Nullable String findChange(List<NodeId> presentNodes, Predicate<NodeId> filter) {
    change.after.prefetchSubtree(presentNodes.getFirst());
    List<NodeId> committedNodes =
        listNodes(presentNodes.getFirst(), change.after::listChildren, filter);
    committedNodes.forEach(detector::expectNode);
    for (NodeId node : committedNodes) {
      if (detector.isNodeChanged(node)) {
        return pathFormatter.apply(node) + " has been changed, moved or deleted since";
      }
    }
    Set<NodeId> committed = Set.copyOf(committedNodes);
    return presentNodes.stream()
        .filter(node -> !committed.contains(node))
        .findFirst()
        .map(node -> pathFormatter.apply(node) + " has been added since")
        .orElse(null);
  }

  private static List<NodeId> listNodes(
      NodeId top, Function<NodeId, List<NodeId>> childLister, Predicate<NodeId> filter) {
    List<NodeId> nodes = new ArrayList<>(List.of(top));
    for (int index = 0; index < nodes.size(); index++) {
      NetChange.checkNodeCount(nodes.size());
      childLister.apply(nodes.get(index)).stream().filter(filter).forEach(nodes::add);
    }
    return nodes;
  }

  private boolean refersTo(NodeId source, Set<NodeId> targets) {
    return tree.readFields(source).values().stream()
        .anyMatch(
            value ->
                Values.isLiveReference(value)
                    && targets.contains(NodeId.of(value.getReference().getNode())));
  }
}
