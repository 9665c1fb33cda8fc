package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree backup}. */
@Command(
    name = "backup",
    description = "Copy a running cluster at one timestamp, with its history and verdicts.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private TransferOptions transfer;

  @Parameters(paramLabel = "DIR", description = "The directory to write. It must be new or empty.")
  private Path outputDirectory;

  @Option(
      names = "--copy-only",
      description =
          "Do not count this backup: devices keep what they would resend after a restore.")
  private boolean isCopyOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int nodeCount = connection.resolve().urls().size();
    try (BackupClient client =
            new BackupClient(EndpointConnection.createClientOptions(connection));
        TaskGroup tasks = transfer.createTaskGroup(nodeCount)) {
      createOutputDirectory();
      Manifest manifest = new BackupWriter(client, outputDirectory, tasks).writeBackup();
      if (!isCopyOnly) {
        recordBackup(client, manifest);
      }
      spec.commandLine()
          .getOut()
          .println("Backed up " + manifest.formatSummary() + ", to " + outputDirectory);
    }
    return ExitCode.OK;
  }

  /**
   * An operator deletes a failed backup, so the command fails only if the cluster has certainly not
   * counted it.
   */
  private void recordBackup(BackupClient client, Manifest manifest) throws IOException {
    try {
      client.callFirstShard(
          BackupClient.FIRST_KEY,
          BackupRequest.newBuilder()
              .setEpoch(manifest.epoch())
              .setComplete(Timestamps.parse(manifest.timestamp())));
    } catch (NomadtreeException e) {
      if (e.getCode() == ErrorCode.HISTORY_PRUNED || e.getCode() == ErrorCode.MALFORMED) {
        throw new IOException(
            "devices do not retain what "
                + outputDirectory
                + " lacks, so delete it: "
                + e.getMessage(),
            e);
      }
      spec.commandLine()
          .getErr()
          .println(
              "The backup is complete, but devices may retain its work until a later one: "
                  + e.getMessage());
    }
  }

  private void createOutputDirectory() throws IOException {
    DurableFiles.createPrivateDirectory(outputDirectory);
    try (Stream<Path> entries = Files.list(outputDirectory)) {
      if (entries.findAny().isPresent()) {
        throw new IOException(
            "directory " + outputDirectory + " is not empty; each backup needs its own");
      }
    }
  }
}
