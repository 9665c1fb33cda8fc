package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree transactions later-writes}. */
@Command(
    name = "later-writes",
    description =
        "Print the changes of a failed transaction's fields since its base as JSON lines, newest first.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class LaterWritesCommand extends JsonLinesCommand {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "ID", description = "The refused or invalid transaction.")
  private String id;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    JsonNode reply = client.get("/v1/inbox/later-writes", new HashMap<>(Map.of("transaction", id)));
    printItems(reply.get("writes"));
    if (!reply.get("isComplete").booleanValue()) {
      spec.commandLine().getErr().println("There can be earlier changes; see `nomadtree history`.");
    }
  }
}
