package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.json.NodeJson;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The fields of the live nodes of a {@link SnapshotTree}, in an LRU cache. Not thread-safe. */
final class FieldCache {
  private static final int MAX_BYTES = 32 << 20;

  /** It exceeds the effects of a transaction, so a merge that can commit copies whole nodes. */
  private static final int MAX_NODE_BYTES = 32 << 20;

  private record Entry(Map<String, Value> fields, boolean isComplete, int byteCount) {}

  private final ClusterAccess cluster;
  private final long timestamp;
  private final SequencedMap<NodeId, Entry> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long byteCount;

  FieldCache(ClusterAccess cluster, long timestamp) {
    this.cluster = cluster;
    this.timestamp = timestamp;
  }

  /** {@code isComplete} says whether {@code content} has all fields of the node. */
  void addNode(NodeId node, Node content, boolean isComplete) {
    var _ = addEntry(node, content, isComplete);
  }

  Value getValue(NodeId node, String field) {
    Entry entry = loadEntry(node);
    return entry.isComplete || entry.fields.containsKey(field)
        ? entry.fields.getOrDefault(field, Values.ABSENT)
        : readNode(node, ComparisonQuery.newBuilder().setOnlyField(field))
            .getAfter()
            .getFields(0)
            .getValue();
  }

  /** Returns a new map. Of a node above {@link #MAX_NODE_BYTES} it has only some fields. */
  Map<String, Value> getFields(NodeId node) {
    Entry entry = loadEntry(node);
    if (entry.isComplete) {
      return new HashMap<>(entry.fields);
    }
    Map<String, Value> fields = new HashMap<>();
    String afterField = "";
    long readBytes = 0;
    do {
      NodeChange part = readNode(node, ComparisonQuery.newBuilder().setAfterField(afterField));
      fields.putAll(NodeJson.getFields(part.getAfter()));
      afterField = part.getLastField();
      readBytes += part.getSerializedSize();
    } while (!afterField.isEmpty() && readBytes < MAX_NODE_BYTES);
    return fields;
  }

  private Entry loadEntry(NodeId node) {
    Entry entry = entries.get(node);
    if (entry != null) {
      return entry;
    }
    NodeChange change = readNode(node, ComparisonQuery.newBuilder());
    return addEntry(node, change.getAfter(), change.getLastField().isEmpty());
  }

  private Entry addEntry(NodeId node, Node content, boolean isComplete) {
    Entry entry =
        new Entry(Map.copyOf(NodeJson.getFields(content)), isComplete, content.getSerializedSize());
    Entry previous = entries.put(node, entry);
    byteCount += entry.byteCount - (previous == null ? 0 : previous.byteCount);
    while (byteCount > MAX_BYTES && entries.size() > 1) {
      byteCount -= entries.pollFirstEntry().getValue().byteCount;
    }
    return entry;
  }

  private NodeChange readNode(NodeId node, ComparisonQuery.Builder query) {
    query.addNodes(node.toBytes()).setTo(timestamp);
    return cluster
        .getCalls()
        .readOwner(
            node.placementKey(),
            InspectionRequest.newBuilder().setComparison(query),
            InspectionResponse::getNodeChanges)
        .getChanges(0);
  }
}
