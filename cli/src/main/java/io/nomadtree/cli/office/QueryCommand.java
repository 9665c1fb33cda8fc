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

/** {@code nomadtree query}. */
@Command(
    name = "query",
    description = "Print the nodes that an index finds at one snapshot, as JSON lines.")
public final class QueryCommand extends JsonLinesCommand {
  private static final int PAGE_SIZE = 1000;

  @Parameters(paramLabel = "INDEX", description = "The name of the index.")
  private String index = "";

  @Option(names = "--equals", paramLabel = "VALUE", description = "The value of the field.")
  private @Nullable String expectedValue;

  @Option(names = "--prefix", paramLabel = "TEXT", description = "The start of a text.")
  private @Nullable String prefix;

  @Option(names = "--min", paramLabel = "VALUE", description = "The lowest value.")
  private @Nullable String min;

  @Option(names = "--max", paramLabel = "VALUE", description = "The highest value.")
  private @Nullable String max;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description = "text, number, boolean or reference. Default: what the value can be read as.")
  private @Nullable String type;

  @Option(names = "--path", paramLabel = "PATH", description = "Only nodes in this subtree.")
  private @Nullable String path;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "A timestamp or an ISO 8601 instant. Default: now.")
  private @Nullable String at;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    Map<String, @Nullable Object> query = new HashMap<>(Map.of("index", index, "limit", PAGE_SIZE));
    query.put("equals", expectedValue);
    query.put("prefix", prefix);
    query.put("min", min);
    query.put("max", max);
    query.put("type", type);
    query.put("path", path);
    query.put("at", at);
    JsonNode page = client.get("/v1/query", query);
    printItems(page.get("matches"));
    while (page.hasNonNull("nextPageToken")) {
      String pageToken = page.get("nextPageToken").textValue();
      page = client.get("/v1/query", Map.of("pageToken", pageToken, "limit", PAGE_SIZE));
      printItems(page.get("matches"));
    }
  }
}
