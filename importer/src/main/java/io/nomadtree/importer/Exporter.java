package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/** Writes one snapshot of the subtree at {@code path} to {@code outputFile}, a page at a time. */
public record Exporter(String path, Path outputFile, PrintWriter errorOutput) {
  /** Writes the snapshot that {@code request} selects, and returns the line that reports it. */
  public String exportSnapshot(ServerClient server, ReadRequest.Builder request)
      throws IOException {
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
    return "Exported %s at timestamp %s (nodes: %d)".formatted(path, snapshot, nodeCount);
  }

  private void syncOutputDirectory() throws IOException {
    try {
      DurableFiles.syncDirectory(Objects.requireNonNull(outputFile.toAbsolutePath().getParent()));
    } catch (AccessDeniedException e) {
      // A directory without read permission cannot be opened for a sync.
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
    Report report = new Report(errorOutput);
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
