package io.nomadtree.cli.cluster;

import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.ArchiveConfiguration;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeConfiguration;
import io.nomadtree.server.runtime.Durations;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = {
      "Start a cluster on loopback, and return when every shard serves.",
      "Its archive is in DIR/archive unless --archive names another location.",
      "On an existing directory, start the nodes that are not running."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class StartCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds the cluster's configuration, keys, data and logs.")
  private Path directory;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes (default: ${DEFAULT-VALUE}).")
  private int nodeCount = LocalClusterOptions.DEFAULT_NODE_COUNT;

  @Mixin private LayoutOptions layout;

  @ArgGroup(exclusive = false)
  private @Nullable ArchiveOptions archive;

  @Option(names = "--tls", description = "Create certificates, and use TLS on all connections.")
  private boolean usesTls;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An extra JVM option for the nodes, such as --jvm-option=-Xmx1g. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--cpu-list",
      paramLabel = "LIST",
      description = "Run the nodes on these cores, such as 0-11, or each on its own: 0-3/4-7/8-11.")
  private String cpuList = "";

  @Override
  public Integer call() throws IOException {
    if (ClusterDirectory.containsCluster(directory)) {
      checkExistingCluster(ClusterDirectory.open(directory).readFirstConfiguration());
    }
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            new LocalClusterOptions(
                nodeCount,
                layout.shardCount,
                layout.replicaCount,
                layout.basePort,
                usesTls,
                layout.retention,
                new LocalClusterOptions.Launch(jvmOptions, cpuList, true)),
            archive == null
                ? layout.getOrigin()
                : layout.getOrigin().withArchive(archive.getStoreLocation()));
    PrintWriter output = spec.commandLine().getOut();
    printNodes(output, cluster, cluster.getNodeIds());
    output.printf(
        cluster.getStatus().awaitsRestore()
            ? "Load the backup with: nomadtree restore BACKUP --cluster %s%n"
            : "All shards serve. Connect with --cluster %s%n",
        directory);
    return ExitCode.OK;
  }

  static void printNodes(PrintWriter output, LocalCluster cluster, List<Integer> nodeIds)
      throws IOException {
    for (int nodeId : nodeIds) {
      output.printf(
          "node %d: %s, pid %d%n",
          nodeId, cluster.getUrl(nodeId), cluster.getPid(nodeId).orElse(0));
    }
  }

  /** Refuses an option that the existing cluster contradicts, instead of ignoring it. */
  private void checkExistingCluster(NodeConfiguration configuration) throws IOException {
    ClusterLayout existing = configuration.cluster();
    checkOption("--nodes", nodeCount, existing.nodes().size());
    checkOption("--shards", layout.shardCount, existing.shardCount());
    checkOption(
        "--replicas",
        Math.min(layout.replicaCount, existing.nodes().size()),
        existing.replicaCount());
    checkOption("--for-restore", true, configuration.awaitsRestore());
    checkOption("--tls", usesTls, configuration.tls() != null);
    checkOption(
        "--retention",
        Durations.format(layout.retention),
        Durations.format(configuration.resolveTuning().createSettings().retention().period()));
    if (archive != null) {
      checkOption(
          "--archive",
          ArchiveConfiguration.NONE.withStoreLocation(archive.getStoreLocation()).location(),
          Objects.requireNonNullElse(configuration.archive(), ArchiveConfiguration.NONE)
              .location());
    }
    if (layout.basePort != 0) {
      checkOption("--base-port", layout.basePort, existing.findMember(1).apiPort());
    }
  }

  private void checkOption(String name, Object value, Object existingValue) throws IOException {
    if (spec.commandLine().getParseResult().hasMatchedOption(name)
        && !value.equals(existingValue)) {
      throw new IOException(
          "%s=%s differs from the cluster in %s, which has %s=%s"
              .formatted(name, value, directory, name, existingValue));
    }
  }
}
