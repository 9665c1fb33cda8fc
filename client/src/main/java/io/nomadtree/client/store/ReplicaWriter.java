package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A replica that a download can change. The implementing store supplies atomicity. */
interface ReplicaWriter extends Replica {
  void clear();

  /** Removes the node, if present, and its descendants. */
  void removeSubtree(NodeId id);

  /** Creates or replaces nodes, in order. */
  void putNodes(List<Node> nodes);

  /** As {@link #putNodes}, for nodes that are present with the same parents and names. */
  default void replaceFields(List<Node> nodes) {
    putNodes(nodes);
  }

  /** Applies a download. It iterates {@code chunks} twice, and decodes one chunk at a time. */
  default void applyChunks(Iterable<ByteString> chunks, boolean clearsReplica) {
    if (clearsReplica) {
      clear();
    } else {
      applyRemovals(chunks);
    }
    for (ByteString chunk : chunks) {
      Changes changes = Chunks.decode(chunk);
      putNodes(changes.getNodesList());
      applyUpdates(changes.getUpdatesList());
    }
  }

  private void applyUpdates(List<NodeUpdate> updates) {
    Map<ByteString, Node> updatedNodes = new LinkedHashMap<>();
    boolean hasOnlyFieldChanges = true;
    for (NodeUpdate update : updates) {
      Node node = updatedNodes.get(update.getId());
      updatedNodes.put(update.getId(), applyUpdate(node != null ? node : getNode(update), update));
      // The root can be absent.
      hasOnlyFieldChanges &= !update.hasName() && !NodeId.of(update.getId()).isRoot();
    }
    if (hasOnlyFieldChanges) {
      replaceFields(new ArrayList<>(updatedNodes.values()));
    } else {
      putNodes(new ArrayList<>(updatedNodes.values()));
    }
  }

  private void applyRemovals(Iterable<ByteString> chunks) {
    for (ByteString chunk : chunks) {
      for (ByteString removed : Chunks.decode(chunk).getRemovedList()) {
        NodeId id = NodeId.of(removed);
        if (id.isRoot()) {
          clear();
          return;
        }
        removeSubtree(id);
      }
    }
  }

  private Node getNode(NodeUpdate update) {
    NodeId id = NodeId.of(update.getId());
    Node node = findNode(id);
    if (node == null && !id.isRoot()) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, "download updates node " + id + ", which the replica lacks");
    }
    return node != null ? node : Node.newBuilder().setId(update.getId()).build();
  }

  private static Node applyUpdate(Node node, NodeUpdate update) {
    Map<String, Field> fields = new LinkedHashMap<>();
    node.getFieldsList().forEach(field -> fields.put(field.getName(), field));
    for (Field field : update.getFieldsList()) {
      if (Values.isAbsent(field.getValue())) {
        fields.remove(field.getName());
      } else {
        fields.put(field.getName(), field);
      }
    }
    return node.toBuilder()
        .setName(update.hasName() ? update.getName() : node.getName())
        .clearFields()
        .addAllFields(fields.values())
        .build();
  }
}
