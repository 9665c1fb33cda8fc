package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree restore}. */
@Command(
    name = "restore",
    description = "Load a backup into a new cluster that was created with --for-restore.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private TransferOptions transfer;

  @Parameters(paramLabel = "DIR", description = "The directory that 'nomadtree backup' wrote.")
  private Path inputDirectory;

  @Option(
      names = "--verify-only",
      description = "Only check that the backup is complete and intact. Needs no cluster.")
  private boolean isVerifyOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int nodeCount = isVerifyOnly ? 0 : connection.resolve().urls().size();
    try (TaskGroup tasks = transfer.createTaskGroup(nodeCount)) {
      // A cluster accepts only one backup, so a damaged one is refused before the restore begins.
      Manifest manifest = Manifest.read(inputDirectory);
      manifest.files().forEach(file -> tasks.addTask(() -> file.verifyContent(inputDirectory)));
      tasks.awaitTasks();
      PrintWriter output = spec.commandLine().getOut();
      output.println("Verified " + manifest.formatSummary());
      if (!isVerifyOnly) {
        try (BackupClient client =
            new BackupClient(EndpointConnection.createClientOptions(connection))) {
          int epoch = new BackupLoader(client, inputDirectory, manifest, tasks).loadBackup();
          output.println(
              "Restored as epoch " + epoch + ". Devices resend their later work when they sync.");
          output.println(
              "No device holds the revocations, token endings, rules, imports and JSON transactions"
                  + " since the backup. Repeat them.");
        }
      }
    }
    return ExitCode.OK;
  }
}
