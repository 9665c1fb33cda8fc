package io.nomadtree.cli.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.Main;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prints the items of a paged endpoint, one JSON object a line. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
abstract class JsonLinesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  abstract void printPages(JsonClient client) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    printPages(new JsonClient(connection.resolve()));
    return ExitCode.OK;
  }

  CommandSpec getSpec() {
    return spec;
  }

  void reportRetry(Exception failure) {
    spec.commandLine().getErr().println("nomadtree: still retrying: " + Failures.describe(failure));
  }

  /** Returns once {@code items} are flushed, and throws if the output is closed or full. */
  void printItems(Iterable<JsonNode> items) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    items.forEach(item -> output.println(Json.formatAscii(item)));
    Main.checkOutput(spec.commandLine());
  }

  /** As {@link #printItems(Iterable)}. */
  void printItems(SpooledPage page) throws IOException {
    page.writeLines(spec.commandLine().getOut());
    Main.checkOutput(spec.commandLine());
  }
}
