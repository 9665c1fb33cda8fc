package io.nomadtree.cli.office;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sets and shows the rules of docs/concepts/rules.md. */
@Command(name = "rules", description = "Set or show the rules that the server enforces.")
@SuppressWarnings("NullAway.Init") // Picocli sets the field.
public final class RulesCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "set",
      description = "Replace the rules, and wait until every shard enforces them.")
  void setRules(
      @Parameters(paramLabel = "FILE", description = "A JSON file of the form {\"rules\": [...]}.")
          Path file,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    JsonNode document = readDocument(file);
    if (document instanceof ObjectNode request) {
      // After a failover, the first copy can still arrive, even after a later command.
      request.put("idempotencyKey", UUID.randomUUID().toString());
    }
    JsonNode reply = new JsonClient(connection.resolve()).post("/v1/rules/set", document);
    spec.commandLine().getOut().println(describeVersion(reply));
    ArchiveWarning.printIfUnarchived(spec, reply);
  }

  @Command(name = "show", description = "Print the rules in the form that 'rules set' reads.")
  void showRules(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    JsonNode reply = new JsonClient(connection.resolve()).get("/v1/rules", Map.of());
    spec.commandLine()
        .getOut()
        .println(Json.createObject().set("rules", reply.get("rules")).toPrettyString());
    spec.commandLine().getErr().println(describeVersion(reply));
  }

  private static JsonNode readDocument(Path file) throws IOException {
    try {
      return Json.parse(Files.readAllBytes(file));
    } catch (JsonProcessingException e) {
      throw new IOException(
          "%s, line %d: %s"
              .formatted(
                  file,
                  e.getLocation() == null ? 1 : e.getLocation().getLineNr(),
                  e.getOriginalMessage()),
          e);
    }
  }

  private static String describeVersion(JsonNode reply) {
    if (!reply.hasNonNull("commit")) {
      return "Nobody has set rules.";
    }
    return "Version %d, which %s committed in transaction %s, is in force on %s."
        .formatted(
            reply.get("version").intValue(),
            reply.at("/commit/author").textValue(),
            reply.at("/commit/transaction").textValue(),
            reply.get("isOnAllShards").booleanValue()
                ? "every shard"
                : "some shards only; set the rules again");
  }
}
