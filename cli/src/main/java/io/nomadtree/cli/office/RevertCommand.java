package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nomadtree revert}. */
@Command(
    name = "revert",
    description = "Reverse a transaction, or an author's in a period, and spare later edits.")
public final class RevertCommand extends JsonLinesCommand {
  private static final int PAGE_SIZE = 1000;
  private static final Set<String> FAILED_OUTCOMES = Set.of("failed", "planChanged");

  @Parameters(arity = "0..1", paramLabel = "TRANSACTION", description = "The ID of a commit.")
  private @Nullable String transaction;

  @Option(
      names = "--author",
      paramLabel = "SUBJECT",
      description = "Revert this subject's commits.")
  private @Nullable String author;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Those after this timestamp or instant. Required with --author.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Those up to it. Default: now.")
  private @Nullable String to;

  @Option(names = "--label", paramLabel = "LABEL", description = "Only those with this label.")
  private @Nullable String label;

  @Option(names = "--dry-run", description = "Only print what would be reverted and spared.")
  private boolean isDryRun;

  @Option(
      names = "--plan",
      paramLabel = "HASH",
      description = "With TRANSACTION: commit only the operations of the dry run with this plan.")
  private @Nullable String plan;

  @Override
  void printPages(JsonClient client) throws IOException, InterruptedException {
    ObjectNode request =
        Json.createObject()
            .put("transaction", transaction)
            .put("author", author)
            .put("from", from)
            .put("to", to)
            .put("label", label)
            .put("dryRun", isDryRun)
            .put("plan", plan)
            .put("limit", PAGE_SIZE);
    long resultCount = 0;
    long failureCount = 0;
    JsonNode page;
    do {
      page = client.post("/v1/revert", request);
      printItems(page.get("results"));
      ArchiveWarning.printIfUnarchived(getSpec(), page);
      for (JsonNode result : page.get("results")) {
        resultCount++;
        failureCount += FAILED_OUTCOMES.contains(result.get("outcome").textValue()) ? 1 : 0;
      }
      request.set("to", page.get("nextTo"));
      request.set("dryRunState", page.get("dryRunState"));
    } while (page.hasNonNull("nextTo"));
    if (resultCount == 0) {
      throw new IOException("no commit of \"" + author + "\" in that period matches");
    }
    if (failureCount > 0) {
      throw new IOException(failureCount + " of " + resultCount + " commits cannot be reverted");
    }
  }
}
