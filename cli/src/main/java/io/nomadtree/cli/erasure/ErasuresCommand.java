package io.nomadtree.cli.erasure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.ErasureDocument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree erasures}. */
@Command(name = "erasures", description = "List erasures, or show what one still waits for.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ErasuresCommand {
  private static final int MAX_LISTED_COUNT = 100_000;
  private static final long POLL_MILLIS = 500;

  @Spec private CommandSpec spec;

  /** The arguments of the commands that print one report. */
  static final class Target {
    @Parameters(paramLabel = "ID", description = "The ID that 'nomadtree erase' has printed.")
    String id;

    @Option(names = "--json", description = "Print the reply of the API.")
    boolean isJson;

    @Mixin ConnectionOptions connection;
  }

  @Command(name = "list", description = "Print all erasures as JSON lines, newest first.")
  void listErasures(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    readList(new JsonClient(connection.resolve()))
        .forEach(erasure -> spec.commandLine().getOut().println(Json.formatAscii(erasure)));
  }

  @Command(name = "show", description = "Print the report of an erasure.")
  void showReport(
      @Mixin Target target,
      @Option(names = "--wait", description = "First wait until no copy is pending.")
          boolean shouldWait)
      throws IOException, InterruptedException {
    JsonClient client = new JsonClient(target.connection.resolve());
    JsonNode report = client.get("/v1/erasures/report", Map.of("id", target.id));
    while (shouldWait && !report.get("pending").isEmpty()) {
      Thread.sleep(POLL_MILLIS);
      report = client.get("/v1/erasures/report", Map.of("id", target.id));
    }
    new ReportPrinter(spec.commandLine().getOut(), target.isJson).printReport(report);
  }

  @Command(
      name = "expire-archive",
      description =
          "Delete all that the archive has from before an erasure. No restore can then go back that far.")
  void expireArchive(@Mixin Target target) throws IOException, InterruptedException {
    JsonNode report =
        new JsonClient(target.connection.resolve())
            .post("/v1/erasures/expire-archive", Json.createObject().put("id", target.id));
    new ReportPrinter(spec.commandLine().getOut(), target.isJson).printReport(report);
  }

  @Command(
      name = "export",
      description = "Print all erasures in the form that 'restore --erasures' reads.")
  void exportErasures(@Mixin ConnectionOptions connection)
      throws IOException, InterruptedException {
    JsonClient client = new JsonClient(connection.resolve());
    ObjectNode file = Json.createObject();
    ArrayNode erasures = file.putArray("erasures");
    for (JsonNode erasure : readList(client)) {
      erasures.add(client.get("/v1/erasures/export", Map.of("id", erasure.get("id").textValue())));
    }
    spec.commandLine().getOut().println(file.toPrettyString());
  }

  /** Reads the output of {@code erasures export}. */
  public static List<ErasureDocument> readExport(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try {
      List<ErasureDocument> documents = new ArrayList<>();
      for (JsonNode erasure : Json.parse(content).required("erasures")) {
        documents.add(
            ErasureDocument.parseFrom(
                Base64.getDecoder().decode(erasure.required("document").asText())));
      }
      return documents;
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(file + " is not the output of 'nomadtree erasures export'", e);
    }
  }

  private static JsonNode readList(JsonClient client) throws IOException, InterruptedException {
    JsonNode reply = client.get("/v1/erasures", Map.of("limit", MAX_LISTED_COUNT));
    if (reply.get("count").intValue() > MAX_LISTED_COUNT) {
      throw new IOException("the cluster has over " + MAX_LISTED_COUNT + " erasures");
    }
    return reply.get("erasures");
  }
}
