package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.office.SnapshotTree.Slot;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot before or after a reverted commit, in which each node has the ID of its live copy, if
 * it has one. The methods are those of {@link SnapshotTree}. Not thread-safe.
 */
record PastTree(SnapshotTree snapshot, RevertCopies copies) {
  long getTimestamp() {
    return snapshot.getTimestamp();
  }

  void expectNodes(Collection<NodeId> nodes) {
    snapshot.expectNodes(nodes.stream().map(copies::getOriginal).toList());
  }

  void prefetchSubtree(NodeId node) {
    snapshot.prefetchSubtree(copies.getOriginal(node));
    snapshot.discardTruncatedListings();
  }

  boolean isLive(NodeId node) {
    return node.isRoot() || snapshot.findSlot(copies.getOriginal(node)) != null;
  }

  @Nullable Slot findSlot(NodeId node) {
    Slot slot = snapshot.findSlot(copies.getOriginal(node));
    return slot == null ? null : new Slot(copies.findPresentNode(slot.parent()), slot.name());
  }

  List<NodeId> listChildren(NodeId node) {
    List<NodeId> children = snapshot.listChildren(copies.getOriginal(node));
    copies.expectNodes(children);
    return children.stream().map(copies::findPresentNode).toList();
  }

  Value getValue(NodeId node, String field) {
    return followReference(snapshot.getValue(copies.getOriginal(node), field));
  }

  Map<String, Value> getFields(NodeId node) {
    Map<String, Value> fields = new HashMap<>(snapshot.getFields(copies.getOriginal(node)));
    fields.replaceAll((_, value) -> followReference(value));
    return fields;
  }

  private Value followReference(Value value) {
    return Values.isLiveReference(value)
        ? Values.ofLiveReference(copies.findPresentNode(NodeId.of(value.getReference().getNode())))
        : value;
  }
}
