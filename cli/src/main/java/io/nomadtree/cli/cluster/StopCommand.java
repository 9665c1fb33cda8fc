package io.nomadtree.cli.cluster;

import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "stop",
    description = "Stop the nodes that 'cluster start' started. Keeps the data.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class StopCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  private Path directory;

  @Option(names = "--node", paramLabel = "ID", description = "Stop only this node.")
  private @Nullable Integer nodeId;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    if (nodeId == null) {
      cluster.stop();
      cluster.checkStopped(_ -> true);
      spec.commandLine().getOut().println("All nodes are stopped.");
    } else if (cluster.getNodeIds().contains(nodeId)) {
      cluster.stopNode(nodeId);
      cluster.checkStopped(nodeId::equals);
      spec.commandLine().getOut().println("Node " + nodeId + " is stopped.");
    } else {
      throw new ParameterException(
          spec.commandLine(), "--node " + nodeId + " is not one of " + cluster.getNodeIds());
    }
    return ExitCode.OK;
  }
}
