package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.workload.Checks.checkEqual;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A device's accounts in memory. The workload removes and renames nothing, so neither does this.
 */
final class Replica {
  private record Content(ByteString parent, String name, Map<String, Value> fields) {
    void putFields(List<Field> changedFields) {
      changedFields.forEach(field -> fields.put(field.getName(), field.getValue()));
    }
  }

  private final Map<NodeId, Content> nodes = new HashMap<>();

  void putNode(Node node) {
    Content content =
        new Content(node.getParent(), node.getName(), HashMap.newHashMap(node.getFieldsCount()));
    content.putFields(node.getFieldsList());
    nodes.put(NodeId.of(node.getId()), content);
  }

  void applyDownload(List<ByteString> chunks) {
    for (ByteString chunk : chunks) {
      Changes changes = Chunks.decode(chunk);
      checkEqual("removed nodes in a download", 0, changes.getRemovedCount());
      changes.getNodesList().forEach(this::putNode);
      for (NodeUpdate update : changes.getUpdatesList()) {
        getContent("update", NodeId.of(update.getId())).putFields(update.getFieldsList());
      }
    }
  }

  void checkEqualTo(String description, Replica expected) {
    checkEqual(description + ", node count", expected.nodes.size(), nodes.size());
    expected.nodes.forEach(
        (id, content) -> checkEqual(description, content, getContent(description, id)));
  }

  private Content getContent(String description, NodeId id) {
    Content content = nodes.get(id);
    if (content == null) {
      throw new IllegalStateException(description + ": the replica lacks node " + id);
    }
    return content;
  }
}
