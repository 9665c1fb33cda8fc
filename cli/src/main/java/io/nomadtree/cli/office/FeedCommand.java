package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.protocol.SequenceRequest;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code nomadtree feed}. */
@Command(name = "feed", description = "Print the change feed as JSON lines, in commit order.")
public final class FeedCommand extends JsonLinesCommand {
  private static final int PAGE_SIZE = 1000;

  @Option(names = "--cursor", paramLabel = "CURSOR", description = "Start after this event.")
  private @Nullable String cursor;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Start at earliest (the default), latest, a timestamp or an instant.")
  private @Nullable String from;

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description = "Acknowledge each printed page. Without --cursor or --from, start where it is.")
  private @Nullable String consumer;

  @Option(names = "--path", paramLabel = "PATH", description = "Only what concerns this subtree.")
  private @Nullable String path;

  @Option(
      names = "--label",
      paramLabel = "LABEL",
      description = "Only transactions with this label.")
  private @Nullable String label;

  @Option(names = "--follow", description = "Wait for more events instead of stopping at the end.")
  private boolean isFollowing;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    Map<String, @Nullable Object> query = new HashMap<>();
    query.put("cursor", cursor);
    query.put("from", from);
    query.put("consumer", cursor == null && from == null ? consumer : null);
    query.put("path", path);
    query.put("label", label);
    query.put("limit", PAGE_SIZE);
    query.put("waitMillis", isFollowing ? ApiLimits.MAX_SILENCE_MILLIS : 0);
    JsonNode page;
    do {
      try (SpooledPage reply =
          client.get("/v1/feed", query, body -> SpooledPage.read(body, "events"))) {
        page = reply.members();
        // Only now, so that a wrong URL or authority still ends the command.
        if (isFollowing) {
          client.retryWithoutTimeout(this::reportRetry);
        }
        // The acknowledgement below clears lostAfter.
        if (page.has("lostAfter")) {
          ObjectNode notice = Json.createObject().put("lostAfter", page.get("lostAfter").asText());
          printItems(List.of(notice));
        }
        printItems(reply);
      }
      String pageCursor = page.get("cursor").textValue();
      if (consumer != null) {
        client.postWithSequence(
            "/v1/consumers/acknowledge",
            SequenceRequest.Target.CONSUMERS,
            Json.createObject().put("name", consumer).put("cursor", pageCursor));
      }
      query.keySet().removeAll(List.of("from", "consumer"));
      query.put("cursor", pageCursor);
    } while (isFollowing || page.get("hasMore").booleanValue());
  }
}
