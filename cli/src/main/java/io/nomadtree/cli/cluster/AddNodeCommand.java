package io.nomadtree.cli.cluster;

import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.node.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "add-node",
    description = {
      "Add nodes to a running cluster. Replicas and leaders then move to them.",
      "Without --hosts, start them on loopback. With it, write a directory to copy to each host."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class AddNodeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = {"--cluster", "--data-dir"},
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory, with its keys.")
  private Path directory;

  @Option(
      names = {"--hosts", "--host"},
      split = ",",
      paramLabel = "HOST",
      description = "The name or IP address of each new node, as devices and peers reach it.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of nodes to start on loopback (default: 1).")
  private @Nullable Integer count;

  @Mixin private NewNodeOptions nodeOptions;

  @Override
  public Integer call() throws IOException {
    if (count != null && (!hosts.isEmpty() || count < 1 || count > Ports.MAX_NODES_PER_HOST)) {
      throw new ParameterException(
          spec.commandLine(),
          "--count=%d must be from 1 to %d, and excludes --hosts"
              .formatted(count, Ports.MAX_NODES_PER_HOST));
    }
    if (hosts.isEmpty()) {
      startLocalNodes(Objects.requireNonNullElse(count, 1));
    }
    for (String host : hosts) {
      InitCommand.printDeployment(
          spec.commandLine().getOut(),
          ClusterDirectory.open(directory),
          nodeOptions.addNode(directory, host, null).resolveMember());
    }
    return ExitCode.OK;
  }

  private void startLocalNodes(int nodeCount) throws IOException {
    String firstHost =
        ClusterDirectory.open(directory).readFirstConfiguration().resolveMember().host();
    if (!firstHost.equals(Ports.LOOPBACK_HOST)) {
      throw new ParameterException(
          spec.commandLine(),
          "--hosts is required, because the cluster runs on " + firstHost + ", not on loopback");
    }
    List<Integer> nodeIds = new ArrayList<>();
    while (nodeIds.size() < nodeCount) {
      nodeIds.add(nodeOptions.addNode(directory, firstHost, null).nodeId());
    }
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.startAddedNodes(nodeIds);
    StartCommand.printNodes(spec.commandLine().getOut(), cluster, nodeIds);
  }
}
