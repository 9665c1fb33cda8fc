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

/** {@code nomadtree diff}. */
@Command(
    name = "diff",
    description = "Print the nodes that differ between two times as JSON lines.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class DiffCommand extends JsonLinesCommand {
  private static final int PAGE_SIZE = 50_000;

  @Parameters(paramLabel = "PATH", description = "The top of the subtree.")
  private String path;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "A timestamp or an ISO 8601 instant.")
  private String from;

  @Option(names = "--to", paramLabel = "TIME", description = "The same. Default: now.")
  private @Nullable String to;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    Map<String, @Nullable Object> query =
        new HashMap<>(Map.of("path", path, "from", from, "limit", PAGE_SIZE));
    query.put("to", to);
    do {
      JsonNode page = client.get("/v1/diff", query);
      printItems(page.get("changes"));
      query.put("to", page.get("to").textValue());
      query.put("after", page.get("nextAfter").textValue());
    } while (query.get("after") != null);
  }
}
