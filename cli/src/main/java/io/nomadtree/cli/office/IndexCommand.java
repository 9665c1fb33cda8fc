package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
        createRequest(name, readCatalog(client)).put("field", field).put("replace", mayReplace);
    request.putPOJO("paths", paths).putPOJO("roles", roles).putPOJO("expose", exposedFields);
    ArchiveWarning.printIfUnarchived(spec, client.post("/v1/indexes/create", request));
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
    ArchiveWarning.printIfUnarchived(
        spec, client.post("/v1/indexes/drop", createRequest(name, catalog)));
  }

  /** With the version, a copy that arrives after a failover undoes no later command. */
  private static ObjectNode createRequest(String name, JsonNode catalog) {
    return Json.createObject().put("name", name).set("version", catalog.get("version"));
  }

  private static JsonNode readCatalog(JsonClient client) throws IOException, InterruptedException {
    return client.get("/v1/indexes", Map.of());
  }

  private static JsonNode findIndex(JsonNode catalog, String name) throws IOException {
    for (JsonNode index : catalog.get("indexes")) {
      if (index.get("name").textValue().equals(name)) {
        return index;
      }
    }
    throw new IOException("index \"" + name + "\" does not exist");
  }
}
