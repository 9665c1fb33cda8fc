package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Standby;
import io.nomadtree.server.runtime.NativeLibraries;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A command that works on a standby cluster and the archive that it follows. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
abstract class StandbyCommandBase implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private TransferOptions transfer;
  @Mixin private ArchiveSourceOptions archive;

  @Parameters(
      paramLabel = "ARCHIVE",
      description = "The archive's directory or s3://BUCKET/PREFIX.")
  private String source;

  abstract void run(ArchiveReader reader, ObjectStoreLocation location, ClusterConnection cluster)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    NativeLibraries.loadZstd();
    int parallelism = transfer.getParallelism(connection.resolve().urls().size());
    ObjectStoreLocation location = archive.createLocation(source);
    try (ObjectStore store = archive.openStore(location, connection);
        ClusterConnection cluster = new ClusterConnection(connection, parallelism)) {
      run(archive.createReader(store, parallelism), location, cluster);
    }

    return ExitCode.OK;
  }

  static Standby openStandby(ArchiveReader reader, BackupLoader loader) {
    return Standby.open(reader, loader, ArchiveRestore.DEFAULT_PAGE_BYTES, new SecureRandom());
  }

  final void printLine(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
