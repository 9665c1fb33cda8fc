package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of an erasure at a later timestamp, at which an ensure can have opened some again.
 *
 * @param nodes has each member
 */
record MemberTree(Redaction redaction, Map<NodeId, InspectedNode> nodes) {
  void forEachLiveTargetNode(BiConsumer<NodeId, InspectedNode> action) {
    nodes.forEach(
        (node, result) -> {
          if (result.getIsLive() && isInTarget(node)) {
            action.accept(node, result);
          }
        });
  }

  /** Returns the erasure without the predecessors that are live, and without their descendants. */
  ErasureDocument createSealedDocument(long through) {
    List<NodeId> reopened =
        nodes.keySet().stream().filter(node -> isLive(node) && !isInTarget(node)).toList();
    Set<NodeId> excluded = Set.copyOf(reopened);
    List<NodeId> members =
        nodes.keySet().stream()
            .filter(node -> excluded.isEmpty() || listLineage(node).noneMatch(excluded::contains))
            .toList();
    StoredErasure.Builder sealed =
        redaction.getErasure().toBuilder().setThrough(through).setNodeCount(members.size());
    // A merge since the removal can have copied the value of late work.
    Stream<NodeId> survivors =
        nodes.values().stream()
            .map(InspectedNode::getMergedInto)
            .filter(survivor -> !survivor.isEmpty())
            .map(NodeId::of)
            .filter(survivor -> !nodes.containsKey(survivor));
    Set<ByteString> listed = Set.copyOf(sealed.getExclusions().getMovedNodesList());
    Stream.concat(reopened.stream(), survivors)
        .distinct()
        .filter(node -> !listed.contains(node.toBytes()))
        .limit(MemberCollector.MAX_EXCLUSION_COUNT)
        .forEach(node -> sealed.getExclusionsBuilder().addMovedNodes(node.toBytes()));
    return ErasureDocument.newBuilder()
        .setErasure(sealed)
        .setNodes(Redaction.encodeNodes(members))
        .build();
  }

  private boolean isLive(NodeId node) {
    return Objects.requireNonNull(nodes.get(node)).getIsLive();
  }

  private boolean isInTarget(NodeId node) {
    return listLineage(node).anyMatch(NodeId.of(redaction.getErasure().getNode())::equals);
  }

  /** Returns {@code node}, and in an erasure of a subtree its ancestors among the members. */
  private Stream<NodeId> listLineage(NodeId node) {
    return Stream.iterate(node, Objects::nonNull, this::findParent)
        .limit(redaction.isWhole() ? nodes.size() : 1);
  }

  private @Nullable NodeId findParent(NodeId node) {
    ByteString parent = Objects.requireNonNull(nodes.get(node)).getParent();
    return !parent.isEmpty() && nodes.containsKey(NodeId.of(parent)) ? NodeId.of(parent) : null;
  }
}
