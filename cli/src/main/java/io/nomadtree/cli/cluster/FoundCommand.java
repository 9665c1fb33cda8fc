package io.nomadtree.cli.cluster;

import io.nomadtree.cli.ClusterKeyOptions;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "found",
    description =
        "Make the running nodes of 'cluster init' a new, empty cluster. Run it only once.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class FoundCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private ClusterKeyOptions keyOptions;

  @Override
  public Integer call() throws IOException {
    AdminClient client = new AdminClient(connection.resolve());
    ClusterKey key = keyOptions.readKey(connection);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    ClusterStatus status = client.getClusterStatus().checkHasAnswer();
    if (status.getMapVersion() > 0) {
      spec.commandLine().getOut().println("The cluster is already founded, and is unchanged.");
      return ExitCode.OK;
    }
    for (ClusterStatus.Node node : status.nodes()) {
      // It can be the only one that knows of an earlier founding.
      if (node.error() != null) {
        throw new IOException("all nodes must answer; " + node.url() + ": " + node.error());
      }
    }
    for (ClusterStatus.Node node : status.nodes()) {
      client.foundCluster(node.url(), key);
    }
    status =
        client.awaitStatus(latest -> isFounded(latest) || System.nanoTime() - deadlineNanos > 0);
    if (!isFounded(status)) {
      throw new IOException(
          "the cluster does not serve after %d s: %s"
              .formatted(
                  TIMEOUT.toSeconds(),
                  String.join("; ", client.getClusterStatus().listProblems())));
    }
    spec.commandLine().getOut().println("Founded the cluster.");
    return ExitCode.OK;
  }

  private static boolean isFounded(ClusterStatus status) {
    return status.isHealthy() && status.getMapVersion() > 0;
  }
}
