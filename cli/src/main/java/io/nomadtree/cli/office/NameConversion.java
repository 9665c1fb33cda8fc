package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The transaction that gives one node the NFC form of its name.
 *
 * <p>An ensured node cannot be renamed, and its NFC sibling cannot exist beside it. So it is merged
 * into a temporary node, and that one into the new sibling. The two merges forward queued work.
 */
final class NameConversion {
  private static final String TEMPORARY = "$temporary";

  private final JsonClient client;
  private final boolean isDryRun;
  private final ObjectNode request = Json.createObject();
  private final ArrayNode operations = request.putArray("operations");
  private String base = "latest";

  NameConversion(JsonClient client, boolean isDryRun) {
    this.client = client;
    this.isDryRun = isDryRun;
  }

  /** Returns the outcome, or throws {@link NomadtreeException} with the obstacle. */
  String convertNode(String id) throws IOException, InterruptedException {
    List<JsonNode> nodes = readNodes(id, 0);
    if (nodes.isEmpty()) {
      throw new NomadtreeException(ErrorCode.NOT_FOUND, "the node has been deleted or merged");
    }
    JsonNode node = nodes.getFirst();
    String name = NodeNames.normalize(node.path("name").asText(""));
    String parent = node.get("parent").textValue();
    boolean isEnsured = NodeId.parse(id).isEnsured();
    if (isEnsured) {
      addReplacement(node, parent, name);
    } else {
      addOperation("rename").put("node", id).put("name", name);
    }
    if (isDryRun) {
      return "convertible";
    }
    commitTransaction();
    return isEnsured ? "replaced" : "renamed";
  }

  private void addReplacement(JsonNode node, String parent, String name)
      throws IOException, InterruptedException {
    addOperation("insert").put("parent", parent).put("as", TEMPORARY.substring(1));
    addTransfer(node, TEMPORARY);
    addOperation("merge").put("node", getId(node)).put("into", TEMPORARY);
    // An ensure alone would accept a sibling that has appeared meanwhile, and overwrite its fields.
    addOperation("rename").put("node", TEMPORARY).put("name", name);
    addOperation("rename").put("node", TEMPORARY).putNull("name");
    String replacement = addEnsure(parent, name);
    addFieldCopies(node, replacement);
    addOperation("merge").put("node", TEMPORARY).put("into", replacement).put("withChildren", true);
  }

  /** Gives {@code target} the fields and children of {@code source}, copying the ensured ones. */
  private void addTransfer(JsonNode source, String target)
      throws IOException, InterruptedException {
    addFieldCopies(source, target);
    for (JsonNode child : readChildren(getId(source))) {
      if (!NodeId.parse(getId(child)).isEnsured()) {
        addOperation("move").put("node", getId(child)).put("parent", target);
      } else if (NodeNames.isNormalized(child.get("name").textValue())) {
        addTransfer(child, addEnsure(target, child.get("name").textValue()));
      } else if (!isDryRun) {
        throw new NomadtreeException(
            ErrorCode.GUARD_FALSE_AT_BASE,
            "convert the name of its ensured descendant " + getId(child) + " first");
      }
    }
  }

  private void addFieldCopies(JsonNode source, String target) {
    for (Map.Entry<String, JsonNode> field : source.get("fields").properties()) {
      if (field.getValue().path("pinned").asBoolean()) {
        throw new NomadtreeException(
            ErrorCode.GUARD_FALSE_AT_BASE,
            "a copy would change the timestamp of the pinned reference in field \"%s\" of node %s"
                .formatted(field.getKey(), getId(source)));
      }
      addOperation("set")
          .put("node", target)
          .put("field", field.getKey())
          .set("value", field.getValue());
    }
  }

  /** Returns the reference to the ensured node. */
  private String addEnsure(String parent, String name) {
    String label = "ensured" + operations.size();
    addOperation("ensure").put("parent", parent).put("name", name).put("as", label);
    return "$" + label;
  }

  private ObjectNode addOperation(String kind) {
    return operations.addObject().put("op", kind);
  }

  private void commitTransaction() throws IOException, InterruptedException {
    request.put("idempotencyKey", UUID.randomUUID().toString()).put("base", base);
    request.putObject("metadata").put("label", "normalize-names");
    JsonNode verdict = client.post("/v1/transact", request);
    if (!"committed".equals(verdict.get("status").textValue())) {
      throw new NomadtreeException(
          ErrorCode.GUARD_FALSE_AT_BASE, "the transaction failed: " + Json.format(verdict));
    }
  }

  private List<JsonNode> readChildren(String id) throws IOException, InterruptedException {
    List<JsonNode> nodes = readNodes(id, 1);
    return nodes.subList(1, nodes.size());
  }

  /** Reads at {@link #base}, which the first call sets. Joins the parts of a large node. */
  private List<JsonNode> readNodes(String id, int depth) throws IOException, InterruptedException {
    List<JsonNode> nodes = new ArrayList<>();
    JsonNode page = client.get("/v1/nodes", Map.of("node", id, "at", base, "depth", depth));
    base = page.get("timestamp").textValue();
    while (true) {
      for (JsonNode node : page.get("nodes")) {
        if (!nodes.isEmpty() && getId(nodes.getLast()).equals(getId(node))) {
          ((ObjectNode) nodes.getLast().get("fields")).setAll((ObjectNode) node.get("fields"));
        } else {
          nodes.add(node);
        }
      }
      if (!page.hasNonNull("nextPageToken")) {
        return nodes;
      }
      page = client.get("/v1/nodes", Map.of("pageToken", page.get("nextPageToken").textValue()));
    }
  }

  private static String getId(JsonNode node) {
    return node.get("id").textValue();
  }
}
