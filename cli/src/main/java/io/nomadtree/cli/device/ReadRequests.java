package io.nomadtree.cli.device;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.NodeJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests {@code read}, {@code readPage} and {@code locate}. */
final class ReadRequests {
  private final Device device;

  ReadRequests(Device device) {
    this.device = device;
  }

  ObjectNode read(Arguments request) {
    request.allowKeys("command", "node", "at", "depth", "details", "timeoutMillis");
    boolean hasDetails = request.getFlag("details");
    if (request.hasValue("at")) {
      List<Node> nodes = getServer(request).readSubtree(NodeJson.parseReadRequest(request).build());
      return Json.createObject().set("node", NodeJson.formatTree(nodes, hasDetails));
    }
    String target = request.getText("node");
    int depth = request.getCount("depth", Scope.UNLIMITED_DEPTH);
    return device.read(
        reader -> {
          TreeNode node = findLocalNode(reader, target);
          return Json.createObject()
              .set(
                  "node",
                  node == null ? null : formatLocalTree(reader, node, 0, depth, hasDetails));
        });
  }

  ObjectNode readPage(Arguments request) {
    request.allowKeys(
        "command", "node", "at", "depth", "details", "pageSize", "pageToken", "timeoutMillis");
    ReadRequest.Builder readRequest =
        NodeJson.parseReadRequest(request).setMaxNodeCount(request.getCount("pageSize", 0));
    boolean hasDetails = request.getFlag("details");
    return NodeJson.formatPage(getServer(request).readPage(readRequest.build()), hasDetails);
  }

  ObjectNode locate(Arguments request) {
    request.allowKeys("command", "node", "timeoutMillis");
    ServerClient server = getServer(request);
    int shardId = server.locate(resolveNode(request.getText("node"), server));
    return Json.createObject().put("shard", Integer.toString(shardId));
  }

  /** Resolves a path in the local view, or else on the server. */
  private NodeId resolveNode(String target, ServerClient server) {
    if (!target.startsWith("/")) {
      return NodeId.parse(target);
    }
    TreeNode node = device.<@Nullable TreeNode>read(reader -> reader.findNode(target));
    return node != null ? node.id() : server.resolvePath(target);
  }

  private ServerClient getServer(Arguments request) {
    return device.getServer().withTimeout(DeviceRequests.getTimeout(request));
  }

  private static @Nullable TreeNode findLocalNode(TreeReader reader, String target) {
    return target.startsWith("/") ? reader.findNode(target) : reader.findNode(NodeId.parse(target));
  }

  private static ObjectNode formatLocalTree(
      TreeReader reader, TreeNode node, int level, int depth, boolean hasDetails) {
    NodeJson.checkNestingLevel(level);
    ObjectNode json = NodeJson.formatHeader(node.id(), node.name(), node.validFrom(), 0);
    json.set("fields", NodeJson.formatFields(node.fields(), hasDetails));
    if (hasDetails) {
      json.put("carriesFields", node.carriesFields())
          .put("carriesAllChildren", node.carriesAllChildren());
    }
    ArrayNode children = json.putArray("children");
    if (level < depth) {
      for (TreeNode child : reader.getChildren(node.id())) {
        children.add(formatLocalTree(reader, child, level + 1, depth, hasDetails));
      }
    }
    return json;
  }
}
