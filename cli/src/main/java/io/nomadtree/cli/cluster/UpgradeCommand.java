package io.nomadtree.cli.cluster;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.topology.ClusterVersions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "upgrade",
    description = "Show or finalize a rolling upgrade.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class UpgradeCommand {
  @Command(name = "status", description = "Print the cluster version, and what each node supports.")
  static final class Status implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Mixin private ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
      ClusterMap map = new AdminClient(connection.resolve()).getClusterStatus().checkHasMap();
      PrintWriter output = spec.commandLine().getOut();
      printVersion(map, output);
      for (ClusterNode node : ClusterVersions.listMembers(map)) {
        output.printf("Node %d supports version %d.%n", node.getId(), node.getMaxClusterVersion());
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "finalize",
      description =
          "Turn on the formats of the nodes' release. No node can be rolled back afterwards.")
  static final class Finalize implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Mixin private ConnectionOptions connection;

    @Override
    public Integer call() throws IOException {
      AdminClient client = new AdminClient(connection.resolve());
      // With the highest version, the refusal names a node that is not upgraded.
      int version =
          ClusterVersions.listMembers(client.getClusterStatus().checkHasMap()).stream()
              .mapToInt(ClusterNode::getMaxClusterVersion)
              .max()
              .orElse(0);
      ClusterSettings request = ClusterSettings.newBuilder().setClusterVersion(version).build();
      printVersion(client.configureCluster(request).getMap(), spec.commandLine().getOut());
      return ExitCode.OK;
    }
  }

  private static void printVersion(ClusterMap map, PrintWriter output) {
    int finalVersion = map.getSettings().getClusterVersion();
    output.printf("Cluster version %d is active.%n", map.getActiveClusterVersion());
    if (finalVersion > map.getActiveClusterVersion()) {
      output.printf("Version %d follows once every node has saved it.%n", finalVersion);
    }
  }
}
