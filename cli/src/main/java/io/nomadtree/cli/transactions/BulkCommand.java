package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bulk",
    description = "Retry, skip or dismiss all entries of the inbox that match the options.")
@SuppressWarnings("NullAway.Init")
final class BulkCommand implements Callable<Integer> {
  private static final int PAGE_SIZE = 1000;

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "ACTION",
      description =
          "retry commits the work that has no conflict. skip also leaves out conflicting writes."
              + " dismiss applies nothing.")
  private String action;

  @Option(names = "--reason", paramLabel = "REASON", description = InboxCommand.REASON_DESCRIPTION)
  private @Nullable String reason;

  @Option(names = "--key", paramLabel = "KEY", description = "The business key.")
  private @Nullable String businessKey;

  @Option(
      names = "--device",
      paramLabel = "NAME",
      description = "The subject of the device's token.")
  private @Nullable String author;

  @Option(
      names = "--through",
      paramLabel = "TIMESTAMP",
      description = "Only attempts that had failed by then. A skip needs --confirm instead.")
  private @Nullable String through;

  @Option(names = "--dry-run", description = "Only print what would happen to each entry.")
  private boolean isDryRun;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "With --dry-run: save what would be resolved, for --confirm.")
  private @Nullable Path outputFile;

  @Option(
      names = "--confirm",
      paramLabel = "FILE",
      description = "Do exactly what the dry run with this --output has shown.")
  private @Nullable Path confirmationFile;

  private long resolvedCount;
  private long unresolvedCount;

  /** The exit code is 0 only if no matching entry stays unresolved. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    if (outputFile != null && !isDryRun) {
      throw new ParameterException(spec.commandLine(), "--output needs --dry-run");
    }
    if (confirmationFile != null && (isDryRun || through != null)) {
      throw new ParameterException(
          spec.commandLine(), "--confirm excludes --dry-run and --through");
    }
    if (action.equals("skip") && !isDryRun && through != null) {
      throw new ParameterException(
          spec.commandLine(),
          "--through does not tell which operations a dry run has skipped; give the dry run --output FILE, and then use --confirm FILE");
    }
    JsonClient client = new JsonClient(connection.resolve());
    if (confirmationFile != null) {
      resolveConfirmed(client, confirmationFile);
    } else {
      resolveMatches(client);
    }
    if (!isDryRun) {
      printLine("Resolved: %d. Still in the inbox: %d.".formatted(resolvedCount, unresolvedCount));
    }
    return unresolvedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Returns what a confirmation must share with its dry run. */
  private ObjectNode createSelection() {
    return Json.createObject()
        .put("action", action)
        .put("reason", reason)
        .put("author", author)
        .put("businessKey", businessKey);
  }

  private void resolveMatches(JsonClient client) throws IOException, InterruptedException {
    ObjectNode request =
        createSelection().put("through", through).put("dryRun", isDryRun).put("limit", PAGE_SIZE);
    ObjectNode confirmation = createSelection();
    ArrayNode entries = confirmation.putArray("entries");
    do {
      JsonNode page = sendPage(client, request);
      for (JsonNode result : page.get("results")) {
        if (outputFile != null && !result.hasNonNull("message")) {
          entries.add(((ObjectNode) result).retain("transaction", "skipped"));
        }
      }
      if (isDryRun || !action.equals("skip")) {
        request.set("through", page.get("through"));
      }
      request.set("after", page.get("nextAfter"));
    } while (request.hasNonNull("after"));
    if (outputFile != null) {
      Files.writeString(outputFile, Json.format(confirmation) + "\n");
    }
    if (isDryRun) {
      printLine(
          "Dry run. Would be resolved: %d. Would stay in the inbox: %d. %s"
              .formatted(
                  resolvedCount,
                  unresolvedCount,
                  describeConfirmation(request.get("through").textValue())));
    }
  }

  private String describeConfirmation(String dryRunTimestamp) {
    if (outputFile != null) {
      return "To do exactly that, use in place of --dry-run and --output: --confirm " + outputFile;
    }
    return action.equals("skip")
        ? "To get a file for --confirm, add: --output FILE"
        : "To act on the same entries, add: --through " + dryRunTimestamp;
  }

  private void resolveConfirmed(JsonClient client, Path file)
      throws IOException, InterruptedException {
    JsonNode confirmation = Json.parse(Files.readAllBytes(file));
    if (!confirmation.path("entries").isArray()
        || createSelection().properties().stream()
            .anyMatch(
                option ->
                    !option.getValue().isNull()
                        && !option.getValue().equals(confirmation.get(option.getKey())))) {
      throw new IOException(file + " is not the --output of a dry run with this action and filter");
    }
    List<JsonNode> entries = confirmation.get("entries").valueStream().toList();
    for (int index = 0; index < entries.size(); ) {
      ObjectNode request = Json.createObject().put("action", action);
      request
          .putArray("entries")
          .addAll(entries.subList(index, Math.min(entries.size(), index + PAGE_SIZE)));
      index += sendPage(client, request).get("results").size();
    }
  }

  /** Prints and counts the results. */
  private JsonNode sendPage(JsonClient client, ObjectNode request)
      throws IOException, InterruptedException {
    JsonNode page = client.post("/v1/inbox/bulk", request);
    ArchiveWarning.printIfUnarchived(spec, page);
    for (JsonNode result : page.get("results")) {
      printLine(formatResult(result));
      if (result.hasNonNull("message")) {
        unresolvedCount++;
      } else {
        resolvedCount++;
      }
    }
    return page;
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }

  /** Control characters in users' text are replaced. */
  private String formatResult(JsonNode result) {
    String outcome =
        switch (result.get("outcome").textValue()) {
          case "unresolved" -> "stays in the inbox; " + result.get("message").textValue();
          case "alreadyResolved" -> "already resolved";
          case String success -> (isDryRun ? "would be " : "") + success;
        };
    return "Transaction %s%s, from %s: %s%s."
        .formatted(
            result.get("transaction").textValue(),
            result.hasNonNull("businessKey")
                ? ", key " + Json.format(result.get("businessKey"))
                : "",
            result.get("author").textValue(),
            outcome,
            result.get("skipped").isEmpty()
                ? ""
                : " without the operations " + Json.format(result.get("skipped")))
        .replaceAll("\\p{Cc}", "?");
  }
}
