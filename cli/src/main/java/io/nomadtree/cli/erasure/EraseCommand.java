package io.nomadtree.cli.erasure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree erase}. */
@Command(
    name = "erase",
    description = "Remove a subtree, or fields of a node, from every copy. It cannot be undone.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class EraseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "NODE",
      description = "A path, or the ID of a node, which can have ended.")
  private String node;

  @Option(
      names = "--fields",
      paramLabel = "NAME,...",
      description = "Erase only these fields of the node itself (default: the whole subtree).")
  private @Nullable List<String> fieldLists;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "A ticket number. It is kept for ever, so it must have no personal data.")
  private String reason;

  @Option(names = "--dry-run", description = "Print what would be erased, and change nothing.")
  private boolean isDryRun;

  @Option(names = "--json", description = "Print the reply of the API.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode request =
        Json.createObject()
            .put("node", node)
            .put("reason", reason)
            .put("dryRun", isDryRun)
            .put("idempotencyKey", UUID.randomUUID().toString());
    if (fieldLists != null) {
      // An empty name stays, so that the server refuses an empty shell variable.
      ArrayNode fields = request.putArray("fields");
      fieldLists.stream()
          .flatMap(list -> Stream.of(list.split(",", -1)))
          .map(String::strip)
          .forEach(fields::add);
    }
    JsonNode reply = new JsonClient(connection.resolve()).post("/v1/erasures/create", request);
    new ReportPrinter(spec.commandLine().getOut(), isJson).printReport(reply);
    ArchiveWarning.printIfUnarchived(spec, reply);
    return ExitCode.OK;
  }
}
