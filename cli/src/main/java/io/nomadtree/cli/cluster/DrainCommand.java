package io.nomadtree.cli.cluster;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "drain",
    description = {
      "Move all replicas off a node, running or dead, and remove it from the cluster.",
      "The drain goes on if this command ends. Run it again to wait again."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class DrainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private ConnectionOptions connection;

  @Option(names = "--node", required = true, paramLabel = "ID", description = "The node.")
  private int nodeId;

  @Option(names = "--no-wait", description = "Return once the drain has begun.")
  private boolean skipsWait;

  @Option(names = "--cancel", description = "Make a draining node active again.")
  private boolean cancels;

  @Override
  public Integer call() throws IOException {
    AdminClient client = new AdminClient(connection.resolve());
    long version =
        client
            .drainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).setCancel(cancels).build())
            .getMap()
            .getVersion();
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Node %d is %s.%n",
        nodeId, cancels ? "not draining" : "draining; 'cluster status' shows the moves");
    output.flush();
    Optional<Path> directory = connection.getClusterDirectory();
    if (directory.isPresent()) {
      ClusterDirectory.open(directory.get())
          .recordActiveNodes(client.awaitStatus(status -> status.getMapVersion() >= version));
    }
    if (cancels || skipsWait) {
      return ExitCode.OK;
    }
    ClusterStatus ended =
        client.awaitStatus(
            status ->
                status.getMapVersion() >= version
                    && !status.hasNodeIn(nodeId, ClusterNode.State.DRAINING));
    if (!ended.hasNodeIn(nodeId, ClusterNode.State.REMOVED)) {
      throw new IOException("the drain of node " + nodeId + " was cancelled");
    }
    if (directory.isPresent()) {
      LocalCluster.open(directory.get()).forgetNode(nodeId);
    }
    output.printf(
        "Node %d is removed. Once it is stopped, its directory can be deleted.%n", nodeId);
    return ExitCode.OK;
  }
}
