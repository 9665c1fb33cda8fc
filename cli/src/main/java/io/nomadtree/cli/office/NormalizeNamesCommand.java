package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nomadtree normalize-names}. */
@Command(
    name = "normalize-names",
    description = "Convert the stored names that are not in Unicode NFC, and print each.")
public final class NormalizeNamesCommand extends JsonLinesCommand {
  private static final int PAGE_SIZE = 10_000;

  /** {@code childNames} has the names that have several forms. */
  private record NodeLocation(
      String id, String name, String path, Set<String> siblingNames, Set<String> childNames) {}

  @Parameters(arity = "0..1", paramLabel = "PATH", description = "The subtree. Default: /.")
  private String path = "/";

  @Option(names = "--dry-run", description = "Only list the names.")
  private boolean isDryRun;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    int unconvertedCount = 0;
    // Children first, because the conversion of an ensured node replaces its ensured descendants.
    for (NodeLocation node : listUnnormalizedNodes(client).reversed()) {
      ObjectNode result = Json.createObject().put("path", node.path()).put("node", node.id());
      try {
        checkNoNfcSibling(node);
        result.put("outcome", new NameConversion(client, isDryRun).convertNode(node.id()));
      } catch (NomadtreeException e) {
        if (e.isTransient()) {
          throw e;
        }
        unconvertedCount++;
        result.put("outcome", "unconverted").put("message", e.getMessage());
      }
      printItems(List.of(result));
    }
    if (unconvertedCount > 0) {
      throw new IOException(unconvertedCount + " of the names cannot be converted");
    }
  }

  private static void checkNoNfcSibling(NodeLocation node) {
    if (!node.siblingNames().add(NodeNames.normalize(node.name()))) {
      throw new NomadtreeException(
          ErrorCode.GUARD_FALSE_AT_BASE, "a sibling has the NFC name; merge or rename one of them");
    }
  }

  /** Returns the nodes in pre-order. */
  private List<NodeLocation> listUnnormalizedNodes(JsonClient client)
      throws IOException, InterruptedException {
    List<NodeLocation> found = new ArrayList<>();
    Deque<NodeLocation> lineage = new ArrayDeque<>();
    JsonNode page = client.get("/v1/nodes", Map.of("node", path, "limit", PAGE_SIZE));
    if (page.get("nodes").isEmpty()) {
      throw new IOException(path + " does not exist");
    }
    while (true) {
      for (JsonNode node : page.get("nodes")) {
        if (node.has("hasMoreFields")) {
          continue;
        }
        String id = node.get("id").textValue();
        String name = node.hasNonNull("name") ? node.get("name").textValue() : "(" + id + ")";
        while (!lineage.isEmpty() && !lineage.peek().id().equals(node.get("parent").textValue())) {
          lineage.pop();
        }
        String nodePath =
            lineage.isEmpty() ? path.replaceFirst("/$", "") : lineage.peek().path() + "/" + name;
        Set<String> siblingNames =
            lineage.isEmpty() ? new HashSet<>() : lineage.peek().childNames();
        if (NodeNames.canHaveOtherSpellings(name)) {
          siblingNames.add(name);
        }
        lineage.push(new NodeLocation(id, name, nodePath, siblingNames, new HashSet<>()));
        if (!NodeNames.isNormalized(name)) {
          found.add(lineage.peek());
        }
      }
      if (!page.hasNonNull("nextPageToken")) {
        return found;
      }
      String pageToken = page.get("nextPageToken").textValue();
      page = client.get("/v1/nodes", Map.of("pageToken", pageToken, "limit", PAGE_SIZE));
    }
  }
}
