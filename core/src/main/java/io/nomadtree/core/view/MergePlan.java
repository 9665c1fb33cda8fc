package io.nomadtree.core.view;

import io.nomadtree.core.NodeId;
import java.util.ArrayList;
import java.util.List;

/**
 * What {@code mergeWithChildren} does on one state of the tree. Apply it in this order: create the
 * destination of each copy with its source's fields, run the moves, and end each source.
 *
 * @param pairs the nodes that end, parents first, beginning with the duplicate
 * @param moves the children that move with their subtrees
 */
public record MergePlan(List<Pair> pairs, List<ChildMove> moves) {

  /**
   * A node that ends with a forwarding tombstone to {@code destination}.
   *
   * @param isCopy whether the merge ensures {@code destination}, under {@code destinationParent}.
   *     Otherwise it exists and keeps its own fields.
   */
  public record Pair(NodeId source, NodeId destination, NodeId destinationParent, boolean isCopy) {}

  public record ChildMove(NodeId child, NodeId parent) {}

  /** Plans the merge of the live {@code node}. {@code into} is outside its subtree. */
  public static MergePlan create(LiveTree tree, NodeId node, NodeId into) {
    List<Pair> pairs = new ArrayList<>();
    List<ChildMove> moves = new ArrayList<>();
    pairs.add(new Pair(node, into, into, false));
    for (int i = 0; i < pairs.size(); i++) {
      Pair pair = pairs.get(i);
      NodeId destination = pair.destination();
      boolean hasChildren = !pair.isCopy() && tree.isLive(destination);
      for (NodeId child : tree.listChildren(pair.source())) {
        String name = tree.getName(child);
        NodeId namesake = hasChildren && !name.isEmpty() ? tree.findChild(destination, name) : null;
        // The duplicate gives up its own name.
        if (namesake != null && !namesake.equals(node)) {
          pairs.add(new Pair(child, namesake, destination, false));
        } else if (child.isEnsured()) {
          pairs.add(new Pair(child, NodeId.ofEnsured(destination, name), destination, true));
        } else {
          moves.add(new ChildMove(child, destination));
        }
      }
    }
    return new MergePlan(pairs, moves);
  }
}
