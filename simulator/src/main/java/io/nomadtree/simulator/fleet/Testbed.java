package io.nomadtree.simulator.fleet;

import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.simulator.checker.HistoryRecorder;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.plan.Region;
import io.nomadtree.simulator.wholesale.RuleInstaller;
import io.nomadtree.simulator.wholesale.Templates;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.wholesale.TreeLoader;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** A running cluster, with the means to make devices for it. */
public record Testbed(LocalCluster cluster, Workload workload) {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(7);

  /** Starts the cluster of {@code workload}, which stops when {@code workspace} closes. */
  public static Testbed start(Workload workload, Workspace workspace) throws IOException {
    Workload.ClusterSettings settings = workload.cluster();
    LocalClusterOptions options =
        LocalClusterOptions.createDefault()
            .withNodeCount(settings.nodeCount())
            .withShardCount(settings.shardCount())
            .withReplicaCount(settings.replicaCount())
            .withTls(settings.usesTls())
            .withCpuList(settings.cpuList())
            .withJvmOptions(settings.jvmOptions());
    ClusterOrigin origin =
        settings.usesArchive() ? ClusterOrigin.EMPTY : ClusterOrigin.EMPTY.withArchive(null);
    LocalCluster cluster = LocalCluster.start(workspace.resolve("cluster"), options, origin);
    workspace.register(cluster::close);
    cluster.awaitWarm();
    return new Testbed(cluster, workload);
  }

  /** Uses the running cluster in {@code directory}, and leaves it running. */
  static Testbed open(Workload workload, Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    ClusterStatus status = cluster.getClient().getStatusAfterLeaderChanges();
    if (!status.isServing()) {
      throw new IOException(
          "cluster " + directory + " does not serve: " + String.join("; ", status.listProblems()));
    }
    workload
        .storm()
        .checkFaultTargets(cluster.getNodeIds().size(), cluster.getShardMap().shards().size());
    for (int nodeId : cluster.getNodeIds()) {
      if (!workload.storm().faults().isEmpty() && !cluster.isRunning(nodeId)) {
        throw new IOException(
            "storm.faults needs nodes that 'cluster start' runs on this machine; node "
                + nodeId
                + " is not one");
      }
    }
    return new Testbed(cluster, workload);
  }

  /** Returns a factory for devices in this process. */
  public DeviceFactory createDeviceFactory(HistoryRecorder history) {
    return new DeviceFactory(
        history,
        cluster.getUrls(),
        cluster.getEndpoint().caFile(),
        this::issueToken,
        workload.computeIdentitySeed());
  }

  /** Loads the whole tree in this process, with its rules if the workload has them. */
  public void loadTree(DeviceFactory devices) throws IOException, InterruptedException {
    Templates templates = new Templates(devices, new TreeLayout(workload.tree()), "template");
    TreeLoader loader = new TreeLoader(workload, devices);
    loader.loadSharedNodes(templates);
    loader.loadRegion(Region.WHOLE_TREE, templates);
    installRules(devices);
  }

  /** Installs the workload's rules, if it has any. */
  void installRules(DeviceFactory devices) throws IOException, InterruptedException {
    if (workload.tree().hasRules()) {
      RuleInstaller.addWholesaleRules(
          cluster.getEndpoint(), new TreeLayout(workload.tree()), devices);
    }
  }

  String issueToken(Principal principal) {
    return cluster.getTokenIssuer().issueToken(principal, TOKEN_LIFETIME);
  }
}
