package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ChangedNode;
import io.nomadtree.server.proto.SubtreeFact;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.TreeFacts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Combines the changed nodes that participants report with those of the overlay. It descends only
 * along the paths to them, so its work does not grow with the unchanged part of a subtree.
 */
final class SubtreeCollector {
  private final WorkingTree tree;
  private final OverlayIndex overlay;
  private final long since;
  private final ListSelection selection;
  private final Map<NodeId, List<String>> storedFieldsByNode = new HashMap<>();
  private final Map<NodeId, Set<String>> fieldsByMember = new LinkedHashMap<>();
  private final List<NodeId> partitionTops = new ArrayList<>();
  private final Set<TreeFacts.Reference> references = new LinkedHashSet<>();
  private @Nullable Writer newestOmitted;
  private boolean hasChanges;

  SubtreeCollector(WorkingTree tree, OverlayIndex overlay, long since, ListSelection selection) {
    this.selection = selection;
    this.tree = tree;
    this.overlay = overlay;
    this.since = since;
  }

  TreeFacts.Subtree collect(NodeId root) {
    partitionTops.add(root);
    List<NodeId> level = List.of(root);
    while (!level.isEmpty()) {
      MissingFact.forEach(level, this::addStoredSubtree);
      List<NodeId> nextLevel = new ArrayList<>();
      level.forEach(top -> descend(top, nextLevel));
      level = nextLevel;
    }
    references.removeIf(reference -> !fieldsByMember.containsKey(reference.target()));
    return new TreeFacts.Subtree(
        fieldsByMember,
        partitionTops,
        new TreeFacts.References(List.copyOf(references), newestOmitted),
        hasChanges);
  }

  private void addStoredSubtree(NodeId top) {
    SubtreeFact stored = tree.getStoredSubtree(top, since, selection);
    if (stored.getIsTruncated()) {
      throw Failure.createInvalid(
          ErrorCode.LIMIT_EXCEEDED,
          "the subtree of node "
              + top
              + " has too many facts to compare with the author's view;"
              + " sync and make the operation again, or delete the subtree in parts");
    }
    hasChanges |= !stored.getHasAllChildren();
    List<NodeId> linkedChildren = stored.getLinkedChildrenList().stream().map(NodeId::of).toList();
    tree.requireHistories(linkedChildren);
    for (NodeId child : linkedChildren) {
      // This waits for a child that its shard has yet to create. A lost one has nothing to discard.
      if (tree.findHeader(child) != null) {
        overlay.addNode(child);
      }
    }
    for (ChangedNode changed : stored.getChangedNodesList()) {
      NodeId node = NodeId.of(changed.getNode());
      storedFieldsByNode.put(node, changed.getFieldsList());
      overlay.addNode(node);
    }
    references.addAll(WorkingTree.toReferences(stored.getReferencesList()));
    if (stored.hasNewestOmittedReference()) {
      newestOmitted =
          TreeFacts.References.getLater(
              newestOmitted, Writer.of(stored.getNewestOmittedReference()));
    }
  }

  /**
   * Adds the members below {@code top}, down to the nodes that need a stored subtree of their own.
   */
  private void descend(NodeId top, List<NodeId> nextLevel) {
    Deque<NodeId> pending = new ArrayDeque<>(List.of(top));
    while (!pending.isEmpty()) {
      NodeId node = pending.removeFirst();
      Set<String> fields = new LinkedHashSet<>(storedFieldsByNode.getOrDefault(node, List.of()));
      fields.addAll(tree.listOverlayFieldNames(node));
      fieldsByMember.put(node, fields);
      hasChanges |= !fields.isEmpty() || tree.getHeader(node).writer().timestamp() > since;
      references.addAll(overlay.listReferences(node));
      for (NodeId child : overlay.listChildren(node)) {
        if (!tree.isLiveChild(child, node)) {
          hasChanges = true;
          continue;
        }
        boolean startsPartition = child.placementKey() != node.placementKey();
        if (startsPartition) {
          partitionTops.add(child);
        }
        // The store does not have a node here that the overlay has moved in or reopened.
        boolean hasArrived = tree.isInOverlay(tree.getHeader(child).writer()) && !tree.isNew(child);
        (startsPartition || hasArrived ? nextLevel : pending).add(child);
      }
    }
  }
}
