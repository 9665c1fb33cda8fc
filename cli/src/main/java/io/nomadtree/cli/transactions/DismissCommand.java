package io.nomadtree.cli.transactions;

import io.nomadtree.server.json.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "dismiss", description = "Resolve a refusal without applying it.")
@SuppressWarnings("NullAway.Init")
final class DismissCommand extends ResolvingCommand {
  @Parameters(paramLabel = "ID", description = "The refused or invalid transaction.")
  private String id;

  @Override
  boolean resolveFailures() throws IOException, InterruptedException {
    return areAllCommitted(postAction("dismiss", Json.createObject().put("transaction", id)));
  }
}
