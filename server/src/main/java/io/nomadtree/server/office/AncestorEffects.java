package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.office.EffectLister.Effect;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the effects of one commit by which a feed's subtree ends, leaves or enters together with
 * one of its ancestors.
 *
 * @param positions has each node that the commit moves, renames or ends
 */
record AncestorEffects(
    ClusterAccess cluster, List<String> subtree, NodePositions positions, long timestamp) {

  /** Returns {@code effects} with their {@link Effect#affectedTop}. Most commits need no read. */
  List<Effect> markEffects(List<Effect> effects) {
    if (subtree.size() < 2 || effects.stream().noneMatch(this::changesAncestor)) {
      return effects;
    }
    DraftTree tree = new DraftTree(new SnapshotTree(cluster, timestamp - 1));
    List<Effect> marked = new ArrayList<>();
    for (Effect effect : effects) {
      boolean changesAncestor = changesAncestor(effect);
      NodeId before = changesAncestor ? findTop(tree) : null;
      tree.applyOperation(effect.operation(), effect.createdNode());
      NodeId after = changesAncestor ? findTop(tree) : null;
      // A merge's moves precede its endings, so a new top can enter before the former one ends.
      NodeId affectedTop = after == null ? before : after.equals(before) ? null : after;
      marked.add(
          new Effect(
              effect.index(),
              effect.operation(),
              effect.createdNode(),
              effect.isFallback(),
              affectedTop));
    }
    return marked;
  }

  private boolean changesAncestor(Effect effect) {
    NodeId node = effect.findRestructuredNode();
    return node != null
        && (isAncestor(node, effect.index() - 1) || isAncestor(node, effect.index()));
  }

  private boolean isAncestor(NodeId node, int operationIndex) {
    NodePath path = positions.findPath(node, timestamp, operationIndex);
    int depth = path == null ? 0 : path.getNames().size();
    return path != null && depth < subtree.size() && path.isWithin(subtree.subList(0, depth));
  }

  private @Nullable NodeId findTop(DraftTree tree) {
    NodeId node = NodeId.ROOT;
    for (int level = 0; node != null && level < subtree.size(); level++) {
      NodeId parent = node;
      node =
          tree.findChild(
              parent,
              NodeNames.selectSpelling(
                  subtree.get(level), name -> tree.findChild(parent, name) != null));
    }
    return node;
  }
}
