package io.nomadtree.cli.cluster;

import io.nomadtree.server.cluster.ClusterOrigin;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a new cluster that replaces another. A command includes them as a group. */
final class RestoreOptions {
  @Option(
      names = "--for-restore",
      required = true,
      description = "Serve nothing until 'nomadtree restore' has loaded a backup.")
  private boolean awaitsRestore;

  @Option(
      names = "--keys-from",
      paramLabel = "DIR",
      description =
          "Use the cluster.key, archive.key, ca.pem and ca.key in DIR, so that devices stay configured.")
  private @Nullable Path keyDirectory;

  ClusterOrigin getOrigin() {
    return new ClusterOrigin(awaitsRestore, keyDirectory);
  }
}
