package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SharedPriceFleet.FIRST_REP_SHARD_ID;
import static io.nomadtree.simulator.deterministic.SharedPriceFleet.PRICE_SHARD_ID;
import static io.nomadtree.simulator.deterministic.SharedPriceFleet.ROOT_SHARD_ID;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.deterministic.SharedPriceFleet.Rep;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Reps sync under leases on the root's partition and the price list, which the office changes. Some
 * reps sync rarely, so their watermarks lie between different changes. Besides the usual faults,
 * one node's time runs ahead of the others', and the nodes of one shard are cut off together.
 */
final class LeaseScenario {
  private static final int REP_COUNT = 8;
  private static final int STEP_COUNT = 240;
  private static final int STEP_MILLIS = 50;

  private final Simulation simulation;
  private final Random random;
  private final int nodeCount;
  private final SharedPriceFleet shared;
  private int nameCount;

  private LeaseScenario(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    simulation.getNetwork().setMinLatencyMillis(seed % 5 == 0 ? 10 : 0);
    nodeCount = 7 + random.nextInt(3);
    shared = new SharedPriceFleet(simulation, nodeCount, RetentionPolicy.DEFAULT);
  }

  static RunResult run(long seed) {
    LeaseScenario scenario = new LeaseScenario(seed);
    scenario.populateTree();
    scenario.runWithFaults();
    return scenario.shared.fleet.finishRun();
  }

  /** The reps have two home shards, so that they share the caches of few nodes. */
  private void populateTree() {
    shared.populateTree();
    for (int i = 0; i < REP_COUNT; i++) {
      int homeShardId = FIRST_REP_SHARD_ID + i % 2;
      Rep rep = shared.addRep(homeShardId, random.nextInt(FIRST_REP_SHARD_ID, nodeCount + 1));
      if (i < REP_COUNT - 2) {
        rep.device().pinToNode(shared.getLeaderNodeId(homeShardId));
      }
    }
  }

  private void runWithFaults() {
    SimulatedCluster cluster = shared.cluster;
    Set<FaultInjector.Fault> faults =
        random.nextBoolean() ? Set.of() : EnumSet.allOf(FaultInjector.Fault.class);
    FaultInjector injector = new FaultInjector(simulation, faults, cluster::canLoseDisk);
    RandomOperator operator =
        random.nextInt(4) == 0 ? new RandomOperator(simulation, cluster) : null;
    if (random.nextInt(4) > 0) {
      int shardId = random.nextInt(4) == 0 ? ROOT_SHARD_ID : PRICE_SHARD_ID;
      shared.shiftTimeOfNode(shared.getLeaderNodeId(shardId), 400 << random.nextInt(4));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(step);
    }
    cluster.isolateRaftOfNode(0);
    shared.reconnectClocks();
    injector.stop();
    if (operator != null) {
      operator.stop();
      operator.awaitSettled();
    }
    shared.getReps().forEach(rep -> rep.device().unpin());
  }

  private void runStep(int step) {
    if (step % 4 == 0) {
      shared.reportDemand(1 + random.nextInt(nodeCount));
    }
    if (random.nextInt(150) == 0) {
      cutOffHomeShard();
    } else if (random.nextInt(150) == 0) {
      shared.cluster.isolateRaftOfNode(
          shared.getLeaderNodeId(1 + random.nextInt(FIRST_REP_SHARD_ID + 1)));
      simulation.schedule(() -> shared.cluster.isolateRaftOfNode(0), random.nextInt(3000));
    }
    if (!shared.clerk.isSyncing() && random.nextInt(20) == 0) {
      shared.clerk.getDevice().transact(this::changePrices);
      shared.clerk.startSync(0);
    }
    if (!shared.office.isSyncing() && random.nextInt(100) == 0) {
      shared.office.getDevice().transact(this::changeTopLevel);
      shared.office.startSync(0);
    }
    List<Rep> reps = shared.getReps();
    for (int index = 0; index < reps.size(); index++) {
      Rep rep = reps.get(index);
      if (!rep.device().isSyncing() && random.nextInt(index < 2 ? 2 : 30) == 0) {
        boolean carriesPaths =
            rep.device().getDevice().read(view -> view.findNode(rep.warehouse()) != null);
        if (carriesPaths && random.nextInt(5) > 0) {
          rep.queueOrder();
        }
        rep.device().startSync(0.02);
      }
    }
    List<TrafficRecorder.Message> messages =
        shared.cluster.getTraffic().record(() -> simulation.runFor(STEP_MILLIS));
    for (TrafficRecorder.Message message : messages) {
      if (message.rpc().getRequest().getRenewPartitionLeases().getReadsList().stream()
          .anyMatch(reads -> reads.getCount() > 0 && reads.getCount() < STEP_COUNT)) {
        shared.cluster.getCoverage().count("renewalsAfterLocalScans");
      }
    }
  }

  private void cutOffHomeShard() {
    List<Integer> homeNodeIds = shared.listReplicas(FIRST_REP_SHARD_ID + random.nextInt(2));
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      for (int homeNodeId : homeNodeIds) {
        if (!homeNodeIds.contains(nodeId)) {
          simulation.getNetwork().block(nodeId, homeNodeId);
        }
      }
    }
    simulation.schedule(simulation.getNetwork()::heal, random.nextInt(3000));
  }

  private void changePrices(TransactionBuilder tx) {
    if (tx.snapshot().findNode(shared.product) == null) {
      tx.expectEquals(NodeId.ROOT, "absent", null);
      return;
    }
    List<TreeNode> others =
        tx.snapshot().getChildren(shared.prices).stream()
            .filter(child -> !child.id().equals(shared.product))
            .toList();
    NodeId other = others.isEmpty() ? null : others.get(random.nextInt(others.size())).id();
    switch (random.nextInt(other == null ? 6 : 12)) {
      case 0, 1 -> tx.insert(shared.prices, createName(), Map.of("price", 1));
      // A scan then also reads a partition without a lease.
      case 2 -> shared.insertPartition(tx, shared.prices, createName(), 1 + random.nextInt(3));
      case 6, 7, 8 -> tx.add(other, "price", 1);
      case 9 -> tx.rename(other, createName());
      case 10, 11 -> tx.delete(other);
      default -> tx.add(shared.product, "price", 1);
    }
  }

  private void changeTopLevel(TransactionBuilder tx) {
    boolean isRenamed = !tx.snapshot().getNode(shared.stock).name().equals("stock");
    if (isRenamed || random.nextBoolean()) {
      tx.rename(shared.stock, isRenamed ? "stock" : createName());
    } else {
      tx.add(shared.product, "price", 1);
    }
  }

  private String createName() {
    return "name-" + nameCount++;
  }
}
