package io.nomadtree.cli.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.cluster.JsonClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A command that resolves failed transactions through the inbox's API. Running it again is safe,
 * because one resolution at most commits. The exit code is 0 only if everything committed.
 */
@SuppressWarnings("NullAway.Init")
abstract class ResolvingCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  private JsonClient client;
  private ServerClient server;
  private VerdictExplainer explainer;

  /** Returns whether nothing is left unresolved. */
  abstract boolean resolveFailures() throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    client = new JsonClient(connection.resolve());
    try (ServerClient opened =
        new ServerClient(EndpointConnection.createClientOptions(connection))) {
      server = opened;
      explainer = new VerdictExplainer(server);
      return resolveFailures() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  final PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  /** Posts {@code request} to {@code /v1/inbox/ACTION}, and explains the verdicts of the reply. */
  final JsonNode postAction(String action, ObjectNode request)
      throws IOException, InterruptedException {
    JsonNode reply = client.post("/v1/inbox/" + action, request);
    ArchiveWarning.printIfUnarchived(spec, reply);
    for (JsonNode verdict : reply.get("verdicts")) {
      getOutput().println(explainer.explain(loadRecord(verdict.get("transaction").textValue())));
    }
    if (reply.get("verdicts").isEmpty() && reply.hasNonNull("resolution")) {
      String id = request.get("transaction").textValue();
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND,
          "transaction %s is already resolved. %s"
              .formatted(id, explainer.explainResolution(loadFirstAttempt(id))));
    }
    return reply;
  }

  static boolean areAllCommitted(JsonNode reply) {
    return reply
        .get("verdicts")
        .valueStream()
        .allMatch(verdict -> verdict.get("status").textValue().equals("committed"));
  }

  private TransactionRecord loadFirstAttempt(String id) {
    TransactionRecord record = loadRecord(id);
    return record.getTransaction().hasFirstAttempt()
        ? loadRecord(TransactionIds.format(record.getTransaction().getFirstAttempt()))
        : record;
  }

  private TransactionRecord loadRecord(String id) {
    return server
        .findTransactions(
            FindTransactionsRequest.newBuilder().setTransaction(TransactionIds.parse(id)).build())
        .getFirst();
  }
}
