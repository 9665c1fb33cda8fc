package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.S3Options;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.node.ArchiveConfiguration;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.Awaiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How a command reads an archive. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class ArchiveSourceOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Mixin private S3Options s3;

  @Option(
      names = "--archive-key",
      paramLabel = "FILE",
      description = "The key of the archive (default: archive.key in the directory of --cluster).")
  private @Nullable Path keyFile;

  ObjectStoreLocation createLocation(String source) throws IOException {
    return s3.createLocation(source);
  }

  ObjectStore openStore(ObjectStoreLocation location, ConnectionOptions connection)
      throws IOException {
    return location.openStore(readKey(connection), Runnable::run);
  }

  /** It prints each warning once. */
  ArchiveReader createReader(ObjectStore store, int parallelism) {
    Set<String> warnings = new HashSet<>();
    return new ArchiveReader(
        store,
        Awaiter.BLOCKING,
        parallelism,
        warning -> {
          if (warnings.add(warning)) {
            spec.commandLine().getErr().println("warning: " + warning);
          }
        });
  }

  private ClusterKey readKey(ConnectionOptions connection) throws IOException {
    return ClusterKey.read(
        Optional.ofNullable(keyFile)
            .or(
                () ->
                    connection
                        .getClusterDirectory()
                        .map(directory -> directory.resolve(ArchiveConfiguration.KEY_FILE))
                        .filter(Files::exists))
            .orElseThrow(
                () ->
                    new ParameterException(
                        spec.commandLine(),
                        "the archive is encrypted; give its cluster's archive.key with"
                            + " --archive-key")));
  }
}
