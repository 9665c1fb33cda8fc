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

/** {@code nomadtree history}. */
@Command(
    name = "history",
    description = "Print the versions of a node as JSON lines, newest first.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class HistoryCommand extends JsonLinesCommand {
  private static final int MAX_PAGE_SIZE = 1000;

  @Parameters(paramLabel = "NODE", description = "A path or a node ID.")
  private String node;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "A timestamp or an ISO 8601 instant. Default: now.")
  private @Nullable String to;

  @Option(names = "--field", paramLabel = "NAME", description = "Only changes of this field.")
  private @Nullable String field;

  @Option(names = "--author", paramLabel = "SUBJECT", description = "Only changes by this author.")
  private @Nullable String author;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The most versions to print. Default: all.")
  private int maxCount = Integer.MAX_VALUE;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    Map<String, @Nullable Object> query = new HashMap<>(Map.of("node", node));
    query.put("to", to);
    query.put("field", field);
    query.put("author", author);
    int remainingCount = maxCount;
    do {
      query.put("limit", Math.min(remainingCount, MAX_PAGE_SIZE));
      JsonNode page = client.get("/v1/history", query);
      printItems(page.get("versions"));
      remainingCount -= page.get("versions").size();
      query.put("node", page.get("node").textValue());
      query.put("to", page.get("nextTo").textValue());
    } while (remainingCount > 0 && query.get("to") != null);
  }
}
