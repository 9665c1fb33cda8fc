package io.nomadtree.cli.bulk;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.importer.Exporter;
import io.nomadtree.protocol.ReadRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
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

/** {@code nomadtree export}: writes one snapshot of a subtree, a page at a time. */
@Command(name = "export", description = "Write a subtree as JSON Lines that import reads back.")
@SuppressWarnings("NullAway.Init")
public final class ExportCommand implements Callable<Integer> {
  private static final int PAGE_NODE_COUNT = 20_000;

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(index = "0", paramLabel = "PATH", description = "The root of the subtree.")
  private String path;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "The file to create. It is compressed if its name ends in .gz.")
  private Path outputFile;

  @Option(
      names = "--timestamp",
      paramLabel = "TIMESTAMP",
      description =
          "The snapshot: 16 hexadecimal digits, or an instant such as 2026-03-01T18:00:00Z"
              + " (default: now).")
  private @Nullable String timestamp;

  @Override
  public Integer call() throws IOException {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setPath(path).setMaxNodeCount(PAGE_NODE_COUNT);
    if (timestamp != null) {
      setSnapshot(request, timestamp);
    }
    try (ServerClient server =
        new ServerClient(EndpointConnection.createClientOptions(connection))) {
      Exporter exporter = new Exporter(path, outputFile, spec.commandLine().getErr());
      spec.commandLine().getOut().println(exporter.exportSnapshot(server, request));
    }
    return ExitCode.OK;
  }

  private void setSnapshot(ReadRequest.Builder request, String text) {
    try {
      if (text.contains(":")) {
        request.setUnixMillis(Instant.parse(text).toEpochMilli());
      } else {
        request.setTimestamp(Timestamps.parse(text));
      }
    } catch (DateTimeException | ArithmeticException | NomadtreeException e) {
      throw new ParameterException(
          spec.commandLine(),
          "--timestamp " + text + " is neither 16 hexadecimal digits nor an ISO 8601 instant",
          e);
    }
  }
}
