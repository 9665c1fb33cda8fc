package io.nomadtree.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.ValueJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The lines of an export: a header, the nodes in pre-order, and a trailer. */
final class ExportFormat {
  static final String VERSION_PROPERTY = "nomadtreeExport";
  static final int VERSION = 1;
  static final String COUNT_PROPERTY = "nodeCount";

  /** The placement of a node that {@code ensure} created. */
  static final String ENSURED = "ensured";

  /** The only property of a line that has further fields of the node before it. */
  static final String MORE_FIELDS_PROPERTY = "moreFields";

  /** Even with six characters for each byte, a line stays within the limit of a row. */
  private static final int MAX_LINE_FIELD_BYTES = 8 << 20;

  private ExportFormat() {}

  static String formatHeader(String path, long timestamp) {
    return Json.format(
        createObject()
            .put(VERSION_PROPERTY, VERSION)
            .put("path", path)
            .put("timestamp", Timestamps.format(timestamp)));
  }

  static String formatTrailer(long nodeCount) {
    return Json.format(createObject().put(COUNT_PROPERTY, nodeCount));
  }

  /** Returns the lines of a node. The root of the exported subtree has only an ID and fields. */
  static List<String> formatNode(Node node, boolean isSubtreeRoot) {
    NodeId id = NodeId.of(node.getId());
    ObjectNode line = createObject().put("id", id.toString());
    if (!isSubtreeRoot) {
      NodeId parent = NodeId.of(node.getParent());
      line.put("parent", parent.toString())
          .put("name", node.getName())
          .put("placement", formatPlacement(id, parent));
    }
    return formatFields(line, "fields", node);
  }

  /** Returns the lines of a later part of a node. */
  static List<String> formatMoreFields(Node part) {
    return formatFields(createObject(), MORE_FIELDS_PROPERTY, part);
  }

  private static List<String> formatFields(ObjectNode firstLine, String property, Node node) {
    List<ObjectNode> lines = new ArrayList<>(List.of(firstLine));
    ObjectNode fields = firstLine.putObject(property);
    long byteCount = 0;
    for (Field field : node.getFieldsList()) {
      if (byteCount >= MAX_LINE_FIELD_BYTES) {
        lines.add(createObject());
        fields = lines.getLast().putObject(MORE_FIELDS_PROPERTY);
        byteCount = 0;
      }
      fields.set(field.getName(), formatValue(field.getValue()));
      byteCount += field.getSerializedSize();
    }
    return lines.stream().map(Json::format).toList();
  }

  private static String formatPlacement(NodeId id, NodeId parent) {
    if (id.isEnsured()) {
      return ENSURED;
    }
    // The constants go from the closest placement to SPREAD, which can produce every key.
    return Arrays.stream(Placement.values())
        .filter(
            placement ->
                placement.createKey(parent.placementKey(), id.placementKey()) == id.placementKey())
        .findFirst()
        .orElseThrow()
        .name()
        .toLowerCase(Locale.ROOT);
  }

  private static JsonNode formatValue(Value value) {
    return ValueJson.formatValue(value, ExportFormat::formatReference);
  }

  private static JsonNode formatReference(Reference reference) {
    ObjectNode object = createObject().put("ref", NodeId.of(reference.getNode()).toString());
    return reference.getPinned()
        ? object.put("pinnedAt", Timestamps.format(reference.getPinnedTimestamp()))
        : object;
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
