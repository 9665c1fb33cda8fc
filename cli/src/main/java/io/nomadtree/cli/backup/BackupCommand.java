package io.nomadtree.cli.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.backup.BackupService;
import io.nomadtree.server.backup.BackupWriter;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.restore.Awaiter;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.rpc.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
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
  public Integer call() throws IOException {
    int parallelism = transfer.getParallelism(connection.resolve().urls().size());
    try (BackupDirectory directory = new BackupDirectory(outputDirectory);
        ClusterConnection cluster = new ClusterConnection(connection, parallelism)) {
      BackupClient client = cluster.createClient();
      byte[] proposedSecret = new byte[BackupService.SECRET_BYTES];
      new SecureRandom().nextBytes(proposedSecret);
      Awaiter.BLOCKING.await(
          client.callFirstShard(
              BackupClient.FIRST_KEY,
              BackupRequest.newBuilder().setBeginBackup(ByteString.copyFrom(proposedSecret))));
      BackupWriter.Snapshot snapshot =
          Awaiter.BLOCKING.await(
              new BackupWriter(client, cluster.getExecutor(), directory::appendPage)
                  .writeBackup(cluster::readCurrentTimestamp));
      List<String> losses =
          new AttachmentBackup(spec.commandLine())
              .backUp(new ClusterObjects(cluster), outputDirectory);
      Manifest header =
          Manifest.create(
              snapshot.timestamp(),
              cluster.readDate(snapshot.timestamp()),
              snapshot.horizon(),
              snapshot.epochs());
      int clusterVersion = cluster.createServer().getStatus().getMap().getActiveClusterVersion();
      Manifest manifest =
          directory.writeManifest(
              losses.isEmpty() && clusterVersion < ClusterVersion.RELEASE_0_5
                  ? header.withFormatOfRelease040()
                  : header.withAttachments(AttachmentList.write(outputDirectory, losses)),
              /* tail= */ null);

      if (!isCopyOnly) {
        recordBackup(client, manifest);
      }
      spec.commandLine()
          .getOut()
          .println("Backed up " + manifest.formatSummary() + ", to " + outputDirectory);
      if (!losses.isEmpty()) {
        throw new IOException(
            "the backup has the whole tree, which 'restore --accept-loss' loads, but it can lack attachments: "
                + RestorePlan.formatLosses(losses));
      }
    }
    return ExitCode.OK;
  }

  /**
   * An operator deletes a failed backup, so the command fails only if the cluster has certainly not
   * counted it.
   */
  private void recordBackup(BackupClient client, Manifest manifest) throws IOException {
    try {
      BackupClient.Reply reply =
          Awaiter.BLOCKING.await(
              client.callFirstShard(
                  BackupClient.FIRST_KEY,
                  BackupRequest.newBuilder()
                      .setEpoch(manifest.epoch())
                      .setComplete(Timestamps.parse(manifest.timestamp()))));
      if (reply.response().getHasArchive()) {
        spec.commandLine()
            .getOut()
            .println(
                "The cluster has an archive, so this is a copy. Devices can complete it until the"
                    + " archive has two newer base backups.");
      }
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
}
