package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bulk",
    description = "Retry, skip or dismiss all entries of the inbox that match the options.")
@SuppressWarnings("NullAway.Init")
final class BulkCommand implements Callable<Integer> {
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
      description = "Only work that had failed by then. A dry run prints it.")
  private @Nullable String through;

  @Option(names = "--dry-run", description = "Only print what would happen to each entry.")
  private boolean isDryRun;

  /** The exit code is 0 only if no matching entry stays unresolved. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonClient client = new JsonClient(connection.resolve());
    PrintWriter output = spec.commandLine().getOut();
    ObjectNode request =
        Json.createObject()
            .put("action", action)
            .put("reason", reason)
            .put("author", author)
            .put("businessKey", businessKey)
            .put("through", through)
            .put("dryRun", isDryRun);
    long resolvedCount = 0;
    long unresolvedCount = 0;
    do {
      JsonNode page = client.post("/v1/inbox/bulk", request);
      ArchiveWarning.printIfUnarchived(spec, page);
      for (JsonNode result : page.get("results")) {
        output.println(formatResult(result));
        if (result.hasNonNull("message")) {
          unresolvedCount++;
        } else {
          resolvedCount++;
        }
      }
      request.set("through", page.get("through"));
      request.set("after", page.get("nextAfter"));
    } while (request.hasNonNull("after"));

    output.println(
        isDryRun
            ? "Dry run. Would be resolved: %d. Would stay in the inbox: %d. To act on the same entries, add: --through %s"
                .formatted(resolvedCount, unresolvedCount, request.get("through").textValue())
            : "Resolved: %d. Still in the inbox: %d.".formatted(resolvedCount, unresolvedCount));
    return unresolvedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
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
