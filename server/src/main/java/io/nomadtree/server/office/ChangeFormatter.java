package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.NodeJson;
import io.nomadtree.server.json.ValueJson;
import io.nomadtree.server.proto.NodeChange;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Formats how a node differs between two timestamps, as the changes of docs/office/back-office.md.
 *
 * @param isVisible whether the caller may see the state that a node has while it is at a path
 */
record ChangeFormatter(NodePositions positions, Predicate<NodePath> isVisible) {

  /** Returns null if the node is visible at neither timestamp. */
  @Nullable ObjectNode formatChange(NodeId node, NodeChange change, long from, long to) {
    NodePath lastPath = findVisiblePath(node, to);
    NodePath path = change.hasAfter() ? lastPath : null;
    NodePath previousPath = change.hasBefore() ? findVisiblePath(node, from) : null;
    if (path == null && previousPath == null) {
      return null;
    }
    String kind;
    if (previousPath == null) {
      kind = change.hasBefore() ? "entered" : "created";
    } else if (path == null) {
      kind = lastPath == null ? "left" : "deleted";
    } else {
      kind = "updated";
    }
    return Json.createObject()
        .put("node", node.toString())
        .put("change", kind)
        .put("path", path == null ? null : path.format())
        .put("previousPath", previousPath == null ? null : previousPath.format())
        .set(
            "fields",
            formatFields(
                previousPath == null ? Map.of() : NodeJson.getFields(change.getBefore()),
                path == null ? Map.of() : NodeJson.getFields(change.getAfter())));
  }

  @Nullable NodePath findVisiblePath(NodeId node, long timestamp) {
    NodePath path = positions.findPath(node, timestamp);
    return path != null && isVisible.test(path) ? path : null;
  }

  /** Returns the length of the paths in a result of {@link #formatChange}. */
  static int countPathChars(ObjectNode change) {
    return change.get("path").asText("").length() + change.get("previousPath").asText("").length();
  }

  private static ObjectNode formatFields(Map<String, Value> before, Map<String, Value> after) {
    Set<String> names = new TreeSet<>(before.keySet());
    names.addAll(after.keySet());
    ObjectNode fields = Json.createObject();
    for (String name : names) {
      Value oldValue = before.getOrDefault(name, Values.ABSENT);
      Value newValue = after.getOrDefault(name, Values.ABSENT);
      if (!Values.areIdentical(oldValue, newValue)) {
        ObjectNode field = fields.putObject(name);
        field.set("before", ValueJson.formatDetailedValue(oldValue));
        field.set("after", ValueJson.formatDetailedValue(newValue));
      }
    }
    return fields;
  }
}
