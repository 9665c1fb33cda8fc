package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code nomadtree devices list}. */
@Command(
    name = "list",
    description = "Print each device with its revocation, last sync and pins as JSON lines.")
public final class DeviceListCommand extends JsonLinesCommand {
  private static final int PAGE_SIZE = 1000;

  @Parameters(arity = "0..1", paramLabel = "SUBJECT", description = "Only this device.")
  private @Nullable String subject;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    Map<String, @Nullable Object> query =
        new HashMap<>(Map.of("limit", PAGE_SIZE, "partial", true));
    Set<Integer> missingShardIds = new TreeSet<>();
    query.put("subject", subject);
    do {
      JsonNode page = client.get("/v1/devices", query);
      printItems(page.get("devices"));
      page.get("missingShards").forEach(shardId -> missingShardIds.add(shardId.intValue()));
      query.put("after", page.get("nextAfter").textValue());
    } while (query.get("after") != null);
    PartialListings.checkComplete(missingShardIds);
  }
}
