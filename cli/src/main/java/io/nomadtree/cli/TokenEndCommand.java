package io.nomadtree.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.auth.TokenIdentity;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "end",
    description = "End a subject's earlier tokens, or one token, without blocking the subject.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class TokenEndCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @ArgGroup(multiplicity = "1")
  private Selection selection;

  static final class Selection {
    @Option(
        names = "--subject",
        paramLabel = "NAME",
        description = "End all tokens that this subject has now.")
    @Nullable String subject;

    @Option(
        names = "--older-than",
        paramLabel = "FILE",
        description = "End the tokens that were issued to this token's subject before it.")
    @Nullable Path replacementFile;

    @Option(names = "--only", paramLabel = "FILE", description = "End this token alone.")
    @Nullable Path tokenFile;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonClient client = new JsonClient(connection.resolve());
    ObjectNode request = createRequest();
    if (selection.subject != null) {
      // After a failover, the first copy can still arrive, and must not end a later token.
      JsonNode planned = client.post("/v1/tokens/end", request.deepCopy().put("dryRun", true));
      request.set("issuedBefore", planned.get("issuedBefore"));
    }
    JsonNode reply = client.post("/v1/tokens/end", request);
    String subject = reply.get("subject").textValue();
    spec.commandLine()
        .getOut()
        .println(
            reply.hasNonNull("issuedBefore")
                ? "Ended the tokens of %s that were issued before %s."
                    .formatted(subject, reply.get("issuedBefore").textValue())
                : "Ended one token of %s.".formatted(subject));
    ArchiveWarning.printIfUnarchived(spec, reply);
    return ExitCode.OK;
  }

  private ObjectNode createRequest() throws IOException {
    ObjectNode request = Json.createObject();
    if (selection.tokenFile != null) {
      return request.put("token", Files.readString(selection.tokenFile));
    }
    if (selection.replacementFile == null) {
      return request.put("subject", selection.subject);
    }
    TokenIdentity replacement = TokenIdentity.parse(Files.readString(selection.replacementFile));
    if (replacement.issuedMillis() == 0) {
      throw new ParameterException(
          spec.commandLine(), "the token in " + selection.replacementFile + " has no issue time");
    }
    return request
        .put("subject", replacement.subject())
        .put("issuedBefore", Instant.ofEpochMilli(replacement.issuedMillis()).toString());
  }
}
