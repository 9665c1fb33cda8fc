package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a subtree at a snapshot, and creates its rows. None of them may exist. */
record SubtreeCopier(JsonClient client, Mapping mapping, Changes changes) {
  private static final int PAGE_SIZE = 10_000;

  /** Copies {@code node}, a path or an ID, which is at {@code names}. Returns the timestamp. */
  String copySubtree(String node, List<String> names, String at)
      throws IOException, InterruptedException, SQLException {
    int levelCount = mapping.countMappedLevels(names);
    Map<String, @Nullable Object> query =
        new HashMap<>(Map.of("node", node, "at", at, "limit", PAGE_SIZE));
    query.put("depth", levelCount == Integer.MAX_VALUE ? null : levelCount);
    Deque<Changes.Position> lineage = new ArrayDeque<>();
    JsonNode page = client.get("/v1/nodes", query);
    while (true) {
      for (JsonNode item : page.get("nodes")) {
        addNode(item, names, lineage);
      }
      if (!page.hasNonNull("nextPageToken")) {
        return page.get("timestamp").textValue();
      }
      String pageToken = page.get("nextPageToken").textValue();
      page = client.get("/v1/nodes", Map.of("pageToken", pageToken, "limit", PAGE_SIZE));
    }
  }

  private void addNode(JsonNode node, List<String> topNames, Deque<Changes.Position> lineage)
      throws SQLException {
    String id = node.get("id").textValue();
    if (!lineage.isEmpty() && lineage.peek().id().equals(id)) {
      // A further part of a large node.
      for (Map.Entry<String, JsonNode> field : node.get("fields").properties()) {
        changes.writeField(
            id,
            lineage.peek().names(),
            new Row.FieldWrite(OperationKind.SET, field.getKey(), field.getValue()));
      }
      return;
    }
    String parent = node.get("parent").textValue();
    String name = node.get("name").textValue();
    while (!lineage.isEmpty() && !lineage.peek().id().equals(parent)) {
      lineage.pop();
    }
    List<String> names = topNames;
    if (!lineage.isEmpty()) {
      names = new ArrayList<>(lineage.peek().names());
      names.add(name != null ? name : "(" + id + ")");
    }
    Changes.Position position = new Changes.Position(id, parent, name, names);
    lineage.push(position);
    changes.createNode(position, node.get("fields"));
  }
}
