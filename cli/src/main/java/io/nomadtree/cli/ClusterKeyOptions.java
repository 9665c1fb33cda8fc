package io.nomadtree.cli;

import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The option of the commands that work while no shard serves, and so need more than a token. */
public final class ClusterKeyOptions {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "The cluster's cluster.key. Required with --url.")
  private @Nullable Path keyFile;

  public ClusterKey readKey(ConnectionOptions connection) throws IOException {
    if (keyFile != null) {
      return ClusterKey.read(keyFile);
    }
    Path directory =
        connection
            .getClusterDirectory()
            .orElseThrow(
                () -> new ParameterException(spec.commandLine(), "give --cluster or --key-file"));
    return ClusterKey.read(ClusterDirectory.open(directory).getKeyFile());
  }
}
