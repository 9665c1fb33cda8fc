package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Declares the indexes of docs/office/indexes.md. */
@Command(name = "index", description = "Create, list or drop the indexes that 'query' reads.")
@SuppressWarnings("NullAway.Init") // Picocli sets the field.
public final class IndexCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_ATTEMPT_COUNT = 100;

  @Spec private CommandSpec spec;

  @Command(name = "create", description = "Declare an index, and wait until it is built.")
  void createIndex(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--path",
              required = true,
              paramLabel = "PATTERN",
              description = "The nodes, such as '/territories/*/*'. Repeatable.")
          List<String> paths,
      @Option(names = "--on", required = true, paramLabel = "FIELD", description = "The field.")
          String field,
      @Option(
              names = "--role",
              split = ",",
              paramLabel = "ROLE",
              description = "May look up a value also in nodes that it has no read grant on.")
          @Nullable List<String> roles,
      @Option(
              names = "--expose",
              split = ",",
              paramLabel = "FIELD",
              description = "The fields that those roles then see, besides the path.")
          @Nullable List<String> exposedFields,
      @Option(names = "--replace", description = "Replace another index with this name.")
          boolean mayReplace,
      @Option(names = "--no-wait", description = "Return while the index is being built.")
          boolean returnsEarly,
      @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    JsonClient client = new JsonClient(connection.resolve());
    ObjectNode request =
        Json.createObject().put("name", name).put("field", field).put("replace", mayReplace);
    request.putPOJO("paths", paths).putPOJO("roles", roles).putPOJO("expose", exposedFields);
    sendChange(client, "/v1/indexes/create", request, readCatalog(client));
    JsonNode index = findIndex(readCatalog(client), name);
    while (!returnsEarly && !index.get("state").textValue().equals("ready")) {
      Thread.sleep(POLL_INTERVAL);
      index = findIndex(readCatalog(client), name);
    }
    spec.commandLine().getOut().println(Json.formatAscii(index));
  }

  @Command(name = "list", description = "Print each index and its state as a JSON line.")
  void listIndexes(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    for (JsonNode index : readCatalog(new JsonClient(connection.resolve())).get("indexes")) {
      spec.commandLine().getOut().println(Json.formatAscii(index));
    }
  }

  @Command(name = "drop", description = "Delete an index.")
  void dropIndex(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    JsonClient client = new JsonClient(connection.resolve());
    JsonNode catalog = readCatalog(client);
    findIndex(catalog, name);
    sendChange(client, "/v1/indexes/drop", Json.createObject().put("name", name), catalog);
  }

  /**
   * With the version, a copy that arrives after a failover undoes no later command. If only other
   * indexes have changed since {@code catalog}, it repeats the request with their version.
   */
  private void sendChange(JsonClient client, String route, ObjectNode request, JsonNode catalog)
      throws IOException, InterruptedException {
    String name = request.get("name").textValue();
    JsonNode current = catalog;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        request.set("version", current.get("version"));
        ArchiveWarning.printIfUnarchived(spec, client.post(route, request));
        return;
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.GUARD_FALSE_AT_BASE || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        current = readCatalog(client);
        if (!findDefinition(current, name).equals(findDefinition(catalog, name))) {
          throw new IOException("another request has just changed index \"" + name + '"', e);
        }
      }
    }
  }

  private static Optional<JsonNode> findDefinition(JsonNode catalog, String name) {
    return findEntry(catalog, name)
        .map(index -> index.<ObjectNode>deepCopy().remove(List.of("state", "readyShardCount")));
  }

  private static JsonNode readCatalog(JsonClient client) throws IOException, InterruptedException {
    return client.get("/v1/indexes", Map.of());
  }

  private static JsonNode findIndex(JsonNode catalog, String name) throws IOException {
    return findEntry(catalog, name)
        .orElseThrow(() -> new IOException("index \"" + name + "\" does not exist"));
  }

  private static Optional<JsonNode> findEntry(JsonNode catalog, String name) {
    for (JsonNode index : catalog.get("indexes")) {
      if (index.get("name").textValue().equals(name)) {
        return Optional.of(index);
      }
    }
    return Optional.empty();
  }
}
