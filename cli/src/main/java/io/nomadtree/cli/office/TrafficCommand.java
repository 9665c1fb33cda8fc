package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code nomadtree cluster traffic}. */
@Command(
    name = "traffic",
    description = "Print the sync traffic of all nodes together, one JSON line for each second.")
public final class TrafficCommand extends JsonLinesCommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Exceeds the time for which {@link JsonClient} retries, so that a failover leaves no gap. */
  private static final int FOLLOW_SECONDS = 40;

  @Option(
      names = "--seconds",
      paramLabel = "COUNT",
      description = "How far back to start, at most 900. Default: ${DEFAULT-VALUE}.")
  private int seconds = 60;

  @Option(names = "--follow", description = "Keep printing new seconds.")
  private boolean follows;

  private long lastPrintedSecond;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    printNewSamples(client, seconds);
    while (follows) {
      Thread.sleep(POLL_INTERVAL);
      printNewSamples(client, FOLLOW_SECONDS);
    }
  }

  private void printNewSamples(JsonClient client, int sampleCount)
      throws IOException, InterruptedException {
    JsonNode request = Json.createObject().put("seconds", sampleCount);
    var samples = client.post("/v1/cluster/overview", request).withArrayProperty("samples");
    samples.removeIf(sample -> sample.get("unixSecond").asLong() <= lastPrintedSecond);
    printItems(samples);
    samples.forEach(sample -> lastPrintedSecond = sample.get("unixSecond").asLong());
  }
}
