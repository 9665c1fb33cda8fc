package io.nomadtree.server.json;

import static io.nomadtree.server.json.ValueJson.formatOptional;
import static io.nomadtree.server.json.ValueJson.formatTimestamp;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeParts;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.QueryMatch;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Value;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Nodes and snapshot reads in the JSON of docs/reference/device.md. With {@code hasDetails}, a
 * pinned reference also shows its timestamp.
 */
public final class NodeJson {
  /** A level nests two values, and common JSON libraries stop at 1,000. */
  private static final int MAX_NESTED_LEVEL_COUNT = 450;

  private record Parent(ArrayNode children, int level) {}

  private NodeJson() {}

  /** Throws {@code LIMIT_EXCEEDED} if a nested reply cannot hold a node so far below its top. */
  public static void checkNestingLevel(int level) {
    if (level > MAX_NESTED_LEVEL_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the subtree has over %d levels; set \"depth\", or read it in pages"
              .formatted(MAX_NESTED_LEVEL_COUNT));
    }
  }

  /** Nests {@code nodes}, which are in pre-order. Returns null if there are none. */
  public static @Nullable ObjectNode formatTree(List<Node> nodes, boolean hasDetails) {
    Map<ByteString, Parent> parentsById = new HashMap<>();
    ObjectNode top = null;
    for (Node node : NodeParts.joinParts(nodes)) {
      ObjectNode json = formatNode(node, hasDetails);
      Parent parent = parentsById.get(node.getParent());
      int level = parent == null ? 0 : parent.level + 1;
      checkNestingLevel(level);
      parentsById.put(node.getId(), new Parent(json.putArray("children"), level));
      if (parent != null) {
        parent.children.add(json);
      } else {
        top = json;
      }
    }
    return top;
  }

  public static ObjectNode formatPage(ReadResponse page, boolean hasDetails) {
    ObjectNode reply = Json.createObject().put("timestamp", Timestamps.format(page.getTimestamp()));
    ArrayNode nodes = reply.putArray("nodes");
    for (Node node : page.getNodesList()) {
      ObjectNode json =
          formatNode(node, hasDetails).put("parent", ValueJson.formatNode(node.getParent()));
      nodes.add(node.getHasMoreFields() ? json.put("hasMoreFields", true) : json);
    }
    String token = Base64.getUrlEncoder().encodeToString(page.getNextPageToken().toByteArray());
    return reply.put("nextPageToken", formatOptional(token));
  }

  public static ObjectNode formatMatches(QueryResponse page) {
    ObjectNode reply =
        Json.createObject()
            .put("timestamp", Timestamps.format(page.getTimestamp()))
            .put("epoch", Integer.toUnsignedString(page.getEpoch()));
    ArrayNode matches = reply.putArray("matches");
    for (QueryMatch match : page.getMatchesList()) {
      ObjectNode json = matches.addObject().put("path", match.getPath());
      json.setAll(formatNode(match.getNode(), /* hasDetails= */ true));
      json.put("parent", ValueJson.formatNode(match.getNode().getParent()))
          .put("isExposed", match.getIsExposed());
      if (match.getNode().getHasMoreFields()) {
        json.put("hasMoreFields", true);
      }
    }
    String token = Base64.getUrlEncoder().encodeToString(page.getNextPageToken().toByteArray());
    return reply.put("nextPageToken", formatOptional(token));
  }

  /** Parses the keys {@code node}, {@code at} and {@code depth}, or else {@code pageToken}. */
  public static ReadRequest.Builder parseReadRequest(Arguments request) {
    ReadRequest.Builder read =
        ReadRequest.newBuilder()
            .setMarksErasures(request.hasValue("pageToken") || !request.isLatest("at"));
    if (request.hasValue("pageToken")) {
      return read.setPageToken(parsePageToken(request.getText("pageToken")));
    }
    String target = request.getText("node");
    if (target.startsWith("/")) {
      read.setPath(TreePaths.format(TreePaths.parse(target)));
    } else {
      read.setNode(NodeId.parse(target).toBytes());
    }
    read.setCoversOnlyResult(!request.hasValue("at"));
    request.findUnixMillis("at").ifPresent(read::setUnixMillis);
    if (!read.hasUnixMillis() && !request.isLatest("at")) {
      read.setTimestamp(request.getTimestamp("at")).setEpoch(request.getEpoch());
    }
    return request.hasValue("depth") ? read.setDepth(request.getCount("depth", 0)) : read;
  }

  public static ObjectNode formatHeader(NodeId id, String name, long validFrom, long validTo) {
    return Json.createObject()
        .put("id", id.toString())
        .put("name", formatOptional(name))
        .put("validFrom", formatTimestamp(validFrom))
        .put("validTo", formatTimestamp(validTo));
  }

  public static ObjectNode formatFields(Map<String, Value> fields, boolean hasDetails) {
    ObjectNode json = Json.createObject();
    fields.forEach(
        (name, value) ->
            json.set(
                name,
                hasDetails ? ValueJson.formatDetailedValue(value) : ValueJson.formatValue(value)));
    return json;
  }

  /** Returns the fields of {@code node}, sorted by name. */
  public static SortedMap<String, Value> getFields(Node node) {
    SortedMap<String, Value> fields = new TreeMap<>();
    node.getFieldsList().forEach(field -> fields.put(field.getName(), field.getValue()));
    return fields;
  }

  private static ObjectNode formatNode(Node node, boolean hasDetails) {
    ObjectNode json =
        formatHeader(
            NodeId.of(node.getId()), node.getName(), node.getValidFrom(), node.getValidTo());
    json.set("fields", formatFields(getFields(node), hasDetails));
    node.getErasedFieldsList().forEach(name -> json.withArrayProperty("erasedFields").add(name));
    return node.getIsErased() ? json.put("erased", true) : json;
  }

  public static ByteString parsePageToken(String token) {
    try {
      return ByteString.copyFrom(Base64.getUrlDecoder().decode(token));
    } catch (IllegalArgumentException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "\"pageToken\" is not the nextPageToken of a reply", e);
    }
  }
}
