package io.nomadtree.cli.transactions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.cli.office.PartialListings;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that prints one page of matching transactions, oldest first. */
@SuppressWarnings("NullAway.Init")
abstract class ListingCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--key", paramLabel = "KEY", description = "The business key.")
  private String businessKey = "";

  @Option(
      names = "--device",
      paramLabel = "NAME",
      description = "The subject of the device's token.")
  private String author = "";

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The most transactions to print. Default: ${DEFAULT-VALUE}.")
  private int maxRecordCount = 100;

  @Option(
      names = "--after",
      paramLabel = "TIMESTAMP",
      description = "Only verdicts after this timestamp, for the next page.")
  private String afterTimestamp = Timestamps.format(0);

  @Option(names = "--json", description = "Print each whole transaction as one line of JSON.")
  private boolean printsJson;

  /** Adds the command's own conditions. */
  abstract void completeRequest(FindTransactionsRequest.Builder request);

  @Override
  public Integer call() {
    if (maxRecordCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--limit " + maxRecordCount + " is not positive");
    }
    FindTransactionsRequest.Builder request =
        FindTransactionsRequest.newBuilder()
            .setBusinessKey(businessKey)
            .setAuthor(author)
            .setMaxRecordCount(maxRecordCount)
            .setAllowsMissingShards(true)
            .setAfterTimestamp(Timestamps.parse(afterTimestamp));
    completeRequest(request);
    try (ServerClient server =
        new ServerClient(EndpointConnection.createClientOptions(connection))) {
      printPage(server.findTransactionPage(request.build()), new VerdictExplainer(server));
    }
    return ExitCode.OK;
  }

  private void printPage(FindTransactionsResponse page, VerdictExplainer explainer) {
    // JSON is UTF-8 whatever the locale.
    PrintWriter output =
        printsJson ? new PrintWriter(System.out, true, UTF_8) : spec.commandLine().getOut();
    for (TransactionRecord entry : page.getRecordsList()) {
      TransactionRecord record = Resolutions.getLatestAttempt(entry);
      output.println(
          printsJson
              ? Json.format(TransactionJson.formatRecord(record))
              : explainer.explain(record));
    }
    PartialListings.checkComplete(page.getMissingShardIdsList());
    PrintWriter notes = spec.commandLine().getErr();
    if (page.getRecordsCount() == 0) {
      notes.println("No transaction matches.");
    } else if (page.getHasMore()) {
      long lastTimestamp = page.getRecordsList().getLast().getVerdict().getTimestamp();
      notes.println("More match: continue with --after " + Timestamps.format(lastTimestamp));
    }
  }
}
