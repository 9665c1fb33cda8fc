package io.nomadtree.simulator.workload;

import static io.nomadtree.simulator.workload.Checks.checkAtLeast;
import static io.nomadtree.simulator.workload.Checks.checkAtMost;

import java.util.List;

/**
 * The validated, immutable description of a simulation. docs/internals/simulator.md describes each
 * setting.
 */
public record Workload(
    long seed,
    ClusterSettings cluster,
    TreeSettings tree,
    FleetSettings fleet,
    WorkSettings work,
    BackOfficeSettings backOffice,
    StormSettings storm) {

  public Workload {
    checkAtMost(
        "fleet.territoriesPerDevice",
        fleet.territoriesPerDevice(),
        "tree.territoryCount",
        tree.territoryCount());
    for (TreeSettings.KeyAccount keyAccount : tree.keyAccounts()) {
      checkAtMost(
          "repCount in tree.keyAccounts",
          keyAccount.repCount(),
          "fleet.deviceCount",
          fleet.deviceCount());
      checkAtMost(
          "arrivalSeconds in tree.keyAccounts",
          keyAccount.arrivalSeconds(),
          "storm.seconds",
          storm.getShortestSeconds());
    }
    checkAtMost(
        "fleet.firstSyncArrivalSeconds",
        fleet.firstSyncArrivalSeconds(),
        "storm.seconds",
        storm.getShortestSeconds());
    for (FleetSettings.OfflineDuration duration : fleet.offline()) {
      checkAtMost(
          "hours in fleet.offline",
          duration.hours(),
          "backOffice.historyHours",
          backOffice.historyHours());
    }
    storm.checkFaultTargets(cluster.nodeCount(), cluster.shardCount());
  }

  public Workload withStorm(StormSettings settings) {
    return new Workload(seed, cluster, tree, fleet, work, backOffice, settings);
  }

  /** Returns the seed of all IDs. Runs under different roots can share a cluster. */
  public long computeIdentitySeed() {
    return seed + tree.root().substring(1).hashCode();
  }

  /**
   * The cluster that the simulator starts unless it is given one.
   *
   * @param cpuList the cores of the nodes, as for taskset; empty means all
   */
  public record ClusterSettings(
      int nodeCount,
      int shardCount,
      int replicaCount,
      boolean usesTls,
      boolean usesArchive,
      String cpuList,
      List<String> jvmOptions) {
    public ClusterSettings {
      checkAtLeast("nodeCount", nodeCount, 1);
      checkAtLeast("shardCount", shardCount, 1);
      checkAtLeast("replicaCount", replicaCount, 1);
      checkAtMost("replicaCount", replicaCount, "nodeCount", nodeCount);
    }
  }
}
