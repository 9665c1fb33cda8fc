package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nomadtree tree}. */
@Command(
    name = "tree",
    description = "Print a node and its descendants at one snapshot as JSON lines, in pre-order.")
public final class TreeCommand extends JsonLinesCommand {
  @Parameters(arity = "0..1", paramLabel = "NODE", description = "A path or a node ID. Default: /.")
  private String node = "/";

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "A timestamp or an ISO 8601 instant. Default: now.")
  private String at = "latest";

  @Option(
      names = "--depth",
      paramLabel = "COUNT",
      description = "The levels of descendants. Default: ${DEFAULT-VALUE}.")
  private int depth = 1;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    Map<String, @Nullable Object> query =
        new HashMap<>(Map.of("node", node, "at", at, "depth", depth));
    JsonNode page = client.get("/v1/nodes", query);
    if (page.get("nodes").isEmpty()) {
      throw new IOException(node + " does not exist at " + page.get("timestamp").textValue());
    }
    printItems(page.get("nodes"));
    while (page.hasNonNull("nextPageToken")) {
      page = client.get("/v1/nodes", Map.of("pageToken", page.get("nextPageToken").textValue()));
      printItems(page.get("nodes"));
    }
  }
}
