package io.nomadtree.cli.bulk;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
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
      ReadResponse firstPage = server.readPage(request.build());
      String snapshot = Timestamps.format(firstPage.getTimestamp());
      if (firstPage.getNodesCount() == 0) {
        throw new IllegalArgumentException(
            "path " + path + " does not exist at timestamp " + snapshot);
      }
      long nodeCount;
      FileChannel file = DurableFiles.createSecretFile(outputFile);
      try (file) {
        try (Writer writer =
            createWriter(CloseShieldOutputStream.wrap(Channels.newOutputStream(file)))) {
          nodeCount = writePages(server, request, firstPage, writer);
        }
        file.force(true);
        syncOutputDirectory();
      } catch (IOException | RuntimeException e) {
        Files.delete(outputFile);
        throw e;
      }
      spec.commandLine()
          .getOut()
          .printf("Exported %s at timestamp %s (nodes: %d)%n", path, snapshot, nodeCount);
    }
    return ExitCode.OK;
  }

  private void syncOutputDirectory() throws IOException {
    try {
      DurableFiles.syncDirectory(Objects.requireNonNull(outputFile.toAbsolutePath().getParent()));
    } catch (AccessDeniedException e) {
      // A directory without read permission cannot be opened for a sync.
    }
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

  private Writer createWriter(OutputStream file) throws IOException {
    OutputStream output = InputReader.isCompressed(outputFile) ? new GZIPOutputStream(file) : file;
    return new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
  }

  /** Returns the number of nodes. */
  private long writePages(
      ServerClient server, ReadRequest.Builder request, ReadResponse firstPage, Writer writer)
      throws IOException {
    Report report = new Report(spec.commandLine().getErr());
    writer.append(ExportFormat.formatHeader(path, firstPage.getTimestamp())).append('\n');
    long nodeCount = 0;
    boolean continuesNode = false;
    ReadResponse page = firstPage;
    while (true) {
      for (Node node : page.getNodesList()) {
        for (String line :
            continuesNode
                ? ExportFormat.formatMoreFields(node)
                : ExportFormat.formatNode(node, nodeCount++ == 0)) {
          writer.append(line).append('\n');
        }
        continuesNode = node.getHasMoreFields();
      }
      if (page.getNextPageToken().isEmpty()) {
        writer.append(ExportFormat.formatTrailer(nodeCount)).append('\n');
        return nodeCount;
      }
      long writtenCount = nodeCount;
      report.reportProgress(() -> "exported " + writtenCount + " nodes");
      page = server.readPage(request.setPageToken(page.getNextPageToken()).build());
    }
  }
}
