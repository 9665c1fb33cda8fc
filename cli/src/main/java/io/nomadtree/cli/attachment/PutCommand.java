package io.nomadtree.cli.attachment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree attachments put}. */
@Command(name = "put", description = "Attach a file to a field, and print the field's value.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class PutCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(index = "0", paramLabel = "NODE", description = "A path or ID.")
  private String node;

  @Parameters(index = "1", paramLabel = "FIELD", description = "The field's name.")
  private String field;

  @Parameters(index = "2", paramLabel = "FILE", description = "The content, of up to 100 MiB.")
  private Path file;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      defaultValue = "",
      description = "A repetition with the same key continues the upload. Default: a random one.")
  private String key;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + " is not a file");
    }
    Attachment.checkSize(Files.size(file));
    ObjectNode request =
        Json.createObject()
            .put("idempotencyKey", key.isEmpty() ? UUID.randomUUID().toString() : key);
    request.putObject("metadata").put("label", "attachment");
    request
        .putArray("operations")
        .addObject()
        .put("op", "attach")
        .put("node", node)
        .put("field", field)
        .put("sha256", computeHash())
        .put("size", Files.size(file));
    JsonNode verdict = new JsonClient(connection.resolve()).post("/v1/transact", request);
    if (!verdict.path("status").asText().equals("committed")) {
      throw new IOException("the transaction has not committed: " + Json.format(verdict));
    }
    if (!verdict.at("/attachments/0").isTextual()) {
      throw new IOException("the transaction of key \"" + key + "\" is erased or pruned");
    }
    ArchiveWarning.printIfUnarchived(spec, verdict);
    Attachment attachment = Attachment.parse(verdict.at("/attachments/0").textValue());
    try (ServerClient server =
        new ServerClient(EndpointConnection.createClientOptions(connection))) {
      server
          .withTimeout(TIMEOUT)
          .uploadAttachment(
              attachment, TransactionIds.parse(verdict.get("transaction").textValue()), file);
    }
    spec.commandLine().getOut().println(attachment);
    return ExitCode.OK;
  }

  private String computeHash() throws IOException {
    MessageDigest digest = Hashes.createSha256();
    try (InputStream input = Files.newInputStream(file)) {
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
    return Attachment.formatDigest(digest);
  }
}
