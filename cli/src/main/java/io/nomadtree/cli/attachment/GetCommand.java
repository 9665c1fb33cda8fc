package io.nomadtree.cli.attachment;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nomadtree attachments get}. */
@Command(name = "get", description = "Download an attachment, and check its hash.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class GetCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(
      index = "0",
      paramLabel = "NODE",
      description = "A path or ID; or without FIELD, a value from the history or the inbox.")
  private String node;

  @Parameters(index = "1", arity = "0..1", paramLabel = "FIELD", description = "The field's name.")
  private @Nullable String field;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "FILE",
      description = "The file to write.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    try (ServerClient server =
        new ServerClient(EndpointConnection.createClientOptions(connection))) {
      Attachment attachment = field == null ? Attachment.parse(node) : readAttachment(server);
      OutputFile.write(outputFile, output -> server.downloadAttachment(attachment, output));
    }
    return ExitCode.OK;
  }

  private Attachment readAttachment(ServerClient server) throws IOException {
    ReadRequest.Builder request = ReadRequest.newBuilder().setDepth(0);
    if (node.startsWith("/")) {
      request.setPath(node);
    } else {
      request.setNode(NodeId.parse(node).toBytes());
    }
    List<Node> nodes = server.readSubtree(request.build());
    if (nodes.isEmpty()) {
      throw new IOException("node " + node + " does not exist");
    }
    for (Field each : nodes.getFirst().getFieldsList()) {
      Attachment attachment = Attachment.find(each.getValue());
      if (attachment != null && each.getName().equals(field)) {
        return attachment;
      }
    }
    throw new IOException("field \"" + field + "\" of " + node + " holds no attachment");
  }
}
