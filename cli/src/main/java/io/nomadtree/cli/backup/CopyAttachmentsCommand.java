package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.objectstore.DirectoryObjectStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.RestorePlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree attachments copy}. */
@Command(
    name = "copy",
    description = "Add the attachments of a backup or of another archive, except erased ones.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class CopyAttachmentsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private TransferOptions transfer;
  @Mixin private ArchiveSourceOptions archive;

  @Parameters(
      paramLabel = "SOURCE",
      description = "An archive's directory or s3://BUCKET/PREFIX, or a backup's directory.")
  private String source;

  @Override
  public Integer call() throws IOException {
    ObjectStoreLocation location = archive.createLocation(source);
    boolean isArchive = location.isS3() || RestoreCommand.isArchiveDirectory(Path.of(source));
    List<String> losses =
        isArchive ? List.of() : Manifest.read(Path.of(source)).findLosses(Path.of(source));

    try (ObjectStore store =
            isArchive
                ? archive.openStore(location, connection)
                : new DirectoryObjectStore(Path.of(source));
        ClusterConnection cluster =
            new ClusterConnection(
                connection, transfer.getParallelism(connection.resolve().urls().size()))) {
      long count = new AttachmentBackup(spec.commandLine()).copy(store, cluster);
      spec.commandLine().getOut().println("Copied attachments: " + count);
    }
    if (!losses.isEmpty()) {
      throw new IOException("the backup lacks attachments: " + RestorePlan.formatLosses(losses));
    }
    return ExitCode.OK;
  }
}
