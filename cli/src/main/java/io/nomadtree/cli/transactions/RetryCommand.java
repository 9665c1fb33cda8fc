package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "retry",
    description =
        "Replay a refused transaction and its dependents, unless they overwrite unseen data.")
@SuppressWarnings("NullAway.Init")
final class RetryCommand extends ResolvingCommand {
  @Parameters(paramLabel = "ID", description = "The refused or invalid transaction.")
  private String id;

  @Option(
      names = "--redirect",
      paramLabel = "FROM=TO",
      description =
          "Use node TO wherever the transactions name node FROM. Each is an ID or a path.")
  private Map<String, String> redirects = new LinkedHashMap<>();

  @Option(
      names = "--skip",
      paramLabel = "INDEX",
      split = ",",
      description = "Leave out these operations of the transaction, counted from 0.")
  private List<Integer> skippedIndexes = new ArrayList<>();

  @Option(
      names = "--consent",
      paramLabel = "INDEX",
      split = ",",
      description = "Let these operations overwrite or discard what was listed. Needs --base.")
  private List<Integer> consentedIndexes = new ArrayList<>();

  @Option(
      names = "--base",
      paramLabel = "BASE",
      description = "As printed with the conflicts. It identifies that listing.")
  private @Nullable String base;

  @Option(names = "--dry-run", description = "Only list the conflicts.")
  private boolean isDryRun;

  @Override
  boolean resolveFailures() throws IOException, InterruptedException {
    if (base == null && !consentedIndexes.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "--consent needs the --base that was printed with the conflicts");
    }
    ObjectNode request =
        Json.createObject().put("transaction", id).put("base", base).put("dryRun", isDryRun);
    redirects.forEach(request.putObject("redirects")::put);
    skippedIndexes.forEach(request.putArray("skip")::add);
    consentedIndexes.forEach(request.putArray("consent")::add);
    JsonNode reply = postAction("retry", request);

    ConflictExplainer.explainConflicts(request, reply).forEach(getOutput()::println);
    if (isDryRun && reply.get("conflicts").isEmpty()) {
      getOutput().println("The retry has no conflict.");
    }
    return reply.get("conflicts").isEmpty() && areAllCommitted(reply);
  }
}
