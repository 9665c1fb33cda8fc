package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.TreeFacts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds what the overlay of a {@link WorkingTree} has touched, by parent and by node. Writes only
 * append to lists, which are indexed when a guard asks. Only references are removed when a
 * transaction fails, so the other answers can hold more than is true.
 */
final class OverlayIndex {
  private final WorkingTree tree;
  private final List<NodeId> unindexedNodes = new ArrayList<>();
  private final List<FieldState> unindexedFields = new ArrayList<>();

  /** The touched nodes and their ancestors, under each parent that they have had. */
  private final Map<NodeId, Set<NodeId>> childrenByParent = new HashMap<>();

  private final Map<NodeId, Writer> lastIndexedWriters = new HashMap<>();
  private final Map<NodeId, List<String>> fieldsByNode = new HashMap<>();
  private final Map<NodeId, List<TreeFacts.Reference>> referencesByTarget = new HashMap<>();

  OverlayIndex(WorkingTree tree) {
    this.tree = tree;
  }

  /** Makes {@code node}, whose history is known, reachable from its ancestors. */
  void addNode(NodeId node) {
    unindexedNodes.add(node);
  }

  /** Records the first write of the overlay to {@code field}. */
  void addField(FieldState field) {
    unindexedFields.add(field);
  }

  void addReference(TreeFacts.Reference reference) {
    referencesByTarget.computeIfAbsent(reference.target(), _ -> new ArrayList<>(1)).add(reference);
    addNode(reference.target());
  }

  void removeLastReference(NodeId target) {
    Objects.requireNonNull(referencesByTarget.get(target)).removeLast();
  }

  Set<NodeId> listChildren(NodeId parent) {
    update();
    return childrenByParent.getOrDefault(parent, Set.of());
  }

  List<String> listFieldNames(NodeId node) {
    update();
    return fieldsByNode.getOrDefault(node, List.of());
  }

  List<TreeFacts.Reference> listReferences(NodeId target) {
    return referencesByTarget.getOrDefault(target, List.of());
  }

  private void update() {
    for (FieldState field : unindexedFields) {
      fieldsByNode.computeIfAbsent(field.node, _ -> new ArrayList<>(2)).add(field.name);
      addNode(field.node);
    }
    unindexedFields.clear();
    for (int i = 0; i < unindexedNodes.size(); i++) {
      NodeId node = unindexedNodes.get(i);
      NodeHistory history = node.isRoot() ? null : tree.peekHistory(node);
      if (history == null || history.isEmpty()) {
        continue;
      }
      // A failed transaction has taken its headers back, so only a timestamp tells the new ones.
      Writer indexed = lastIndexedWriters.put(node, history.getLatest().writer());
      for (Header header : history.headers().reversed()) {
        if (indexed != null && indexed.isAfter(header.writer())) {
          break;
        }
        childrenByParent.computeIfAbsent(header.parent(), _ -> new LinkedHashSet<>()).add(node);
        if (!lastIndexedWriters.containsKey(header.parent())) {
          unindexedNodes.add(header.parent());
        }
      }
    }
    unindexedNodes.clear();
  }
}
