package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.recovery.SalvagePlan;
import io.nomadtree.server.recovery.TailReplayer;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.FaultInjector.Fault;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Destroys a shard's majority under load, faults and splits, and restores the cluster from its
 * archive or from a salvage. Each order writes three partitions, whose sums reveal a part of one.
 */
class LostMajorityScenarioTest {
  private static final int PRODUCT_COUNT = 4;

  @Test
  void appliesEachOrderWholeAndOnce() {
    Seeds.runEach(40, seed -> new Scenario(seed).run());
  }

  private static final class Scenario {
    private final Random random;
    private final boolean hasArchive;
    private final List<SimulatedDevice> reps = new ArrayList<>();

    /** Order N has the amount N, and is named so. */
    private final List<TransactionId> orderIds = new ArrayList<>();

    private final Map<TransactionId, SimulatedDevice> authorsById = new LinkedHashMap<>();
    private final SimulatedFleet fleet;
    private Simulation simulation;
    private MemoryObjectStore store;
    private SimulatedCluster cluster;

    /** The orders of the last tail that need a lost node, or had committed as a retry. */
    private List<TransactionId> waitingIds;

    Scenario(long seed) {
      simulation = SimulatedCluster.createSimulation(seed);
      random = new Random(simulation.getRandom().nextLong());
      hasArchive = random.nextBoolean();
      store = new MemoryObjectStore(simulation);
      cluster = createCluster(/* isRestoreTarget= */ false);
      fleet = new SimulatedFleet(simulation, cluster);
    }

    void run() {
      populateTree();
      int lossCount = 1 + random.nextInt(2);
      Set<TransactionId> earlierWaitingIds = new HashSet<>();
      for (int lossIndex = 0; lossIndex < lossCount; lossIndex++) {
        runLoadWithFaults();
        loseMajority();
        List<TransactionId> survivorIds = restoreCluster();

        List<TransactionId> keptIds = new ArrayList<>(readWholeOrders());
        keptIds.addAll(waitingIds);
        assertThat(keptIds).containsAll(survivorIds);

        fleet.drainAll();
        List<TransactionId> finalIds = new ArrayList<>(readWholeOrders());
        for (TransactionRecord entry : listInbox()) {
          // Work that had waited after one restore needs a person if the next one loses its retry.
          assertThat(earlierWaitingIds)
              .as("%s", entry.getVerdict())
              .contains(entry.getTransaction().getId());
          assertThat(entry.getVerdict().getError().getCode())
              .isEqualTo(ErrorCode.FAILED_BEFORE_RESTORE);
          assertThat(entry.getVerdict().hasClaim()).isTrue();
          finalIds.add(entry.getTransaction().getId());
        }
        assertThat(finalIds).containsExactlyInAnyOrderElementsOf(orderIds);
        earlierWaitingIds.addAll(waitingIds);
        orderIds.stream()
            .filter(
                id ->
                    authorsById.get(id).getDevice().findVerdict(id).getStatus()
                        != VerdictStatus.COMMITTED)
            .forEach(earlierWaitingIds::add);
      }
    }

    private List<TransactionRecord> listInbox() {
      FindTransactionsRequest request =
          FindTransactionsRequest.newBuilder()
              .setUnresolvedOnly(true)
              .setMaxRecordCount(1000)
              .build();
      return cluster
          .call((node, operator) -> node.findTransactions(operator, request))
          .getRecordsList();
    }

    private SimulatedCluster createCluster(boolean isRestoreTarget) {
      return new SimulatedCluster(
          simulation,
          3 + random.nextInt(4),
          2 + random.nextInt(5),
          RetentionPolicy.DEFAULT,
          isRestoreTarget,
          hasArchive ? SimulatedCluster.archiveTo(store) : _ -> ArchiveSettings.UNCONFIGURED);
    }

    private void populateTree() {
      addDevice()
          .getDevice()
          .transact(
              tx -> {
                tx.insert(NodeId.ROOT, "orders", Map.of(), Placement.SPREAD);
                for (int product = 0; product < PRODUCT_COUNT; product++) {
                  tx.insert(
                      NodeId.ROOT,
                      "p" + product,
                      Map.of("sold", 0, "revenue", 0),
                      Placement.SPREAD);
                }
              });
      fleet.drainAll();
      for (int index = 0; index < 6; index++) {
        reps.add(addDevice());
      }
    }

    private SimulatedDevice addDevice() {
      SimulatedDevice device =
          fleet.addDevice(
              Principal.createAdministrator("rep-" + fleet.getDevices().size()), new MemoryStore());
      device.getDevice().subscribe("/");
      fleet.drain(List.of(device));
      return device;
    }

    private void runLoadWithFaults() {
      FaultInjector injector =
          new FaultInjector(
              simulation,
              Set.of(Fault.KILL, Fault.PAUSE, Fault.ISOLATION, Fault.BAD_NETWORK, Fault.SLOW_DISK),
              () -> false);
      runLoad();
      NodeCore node = cluster.findNode(cluster.getUrls().getFirst());
      if (node != null && random.nextBoolean()) {
        long splitKey = random.nextLong();
        SplitShardRequest.Builder split =
            SplitShardRequest.newBuilder()
                .setShardId(node.getShardId(splitKey))
                .setSplitKey(splitKey);
        var _ =
            node.getTopology()
                .changeCluster(ClusterChange.newBuilder().setSplitShard(split).build());
      }
      runLoad();
      injector.stop();
    }

    /** A survivor of the shard, if it has one, can be behind the others. */
    private void loseMajority() {
      List<Integer> nodeIds =
          new ArrayList<>(cluster.getMap().getShards(1 + random.nextInt(2)).getVoterNodeIdsList());
      Collections.shuffle(nodeIds, random);
      if (random.nextBoolean()) {
        cluster.setRaftFilter((targetNodeId, _) -> !targetNodeId.equals(nodeIds.getLast()));
      }
      runLoad();
      boolean losesAll = simulation.getNodes().size() > 3 && random.nextInt(4) == 0;
      nodeIds.subList(0, losesAll ? 3 : 2).forEach(cluster::breakNode);
      cluster.setRaftFilter((_, _) -> true);
      runLoad();
    }

    /** Returns the acknowledged orders that the cluster must have before any device returns. */
    private List<TransactionId> restoreCluster() {
      List<TransactionId> survivorIds = new ArrayList<>(listAcknowledged());
      TailOperator.Salvaged salvaged = null;
      if (hasArchive) {
        simulation.runFor(10_000);
        survivorIds.removeIf(id -> !hasLeader(id.getHomeKey()));
      } else {
        salvaged = TailOperator.salvageCluster(cluster, /* base= */ null);
        for (SalvagePlan.Source source : salvaged.plan().sources()) {
          survivorIds.removeIf(
              id -> source.range().contains(id.getHomeKey()) && !source.hasMajority());
        }
      }
      long nowMillis = simulation.getNode(findRunningNodeId()).getProcess().getWallClockMillis();
      MemoryObjectStore archive = store;
      simulation = new Simulation(random.nextLong());
      store = new MemoryObjectStore(simulation);
      store.getObjects().putAll(archive.getObjects());
      cluster = createCluster(/* isRestoreTarget= */ true);
      long offsetMillis = nowMillis - simulation.getNode(1).getProcess().getWallClockMillis();
      simulation.getNodes().forEach(node -> node.setClockOffset(offsetMillis));
      TailOperator operator = new TailOperator(simulation, cluster, store);
      TailOperator.Salvaged source = salvaged;
      fleet.restoreCluster(
          () ->
              source == null
                  ? operator.restoreArchive(Cut.Target.LATEST, Set.of())
                  : operator.restoreSalvage(source),
          simulation,
          cluster);
      waitingIds =
          operator.getOutcomes().keySet().stream()
              .filter(id -> operator.getOutcomes().get(id) != TailReplayer.Outcome.COMMITTED)
              .toList();
      return survivorIds;
    }

    private List<TransactionId> listAcknowledged() {
      return orderIds.stream()
          .filter(id -> authorsById.get(id).getDevice().findVerdict(id) != null)
          .toList();
    }

    private boolean hasLeader(long homeKey) {
      int shardId =
          cluster.findNode(cluster.getUrls().get(findRunningNodeId() - 1)).getShardId(homeKey);
      return cluster.getReplicas().stream()
          .anyMatch(replica -> replica.getShardId() == shardId && replica.getServing());
    }

    private int findRunningNodeId() {
      return simulation.getNodes().stream()
          .filter(node -> node.isRunning())
          .findFirst()
          .orElseThrow()
          .getNodeId();
    }

    private void runLoad() {
      for (int step = random.nextInt(30); step > 0; step--) {
        SimulatedDevice rep = reps.get(random.nextInt(reps.size()));
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
          queueOrder(rep);
        }
        if (!rep.isSyncing()) {
          rep.startSync(0);
        }
        simulation.runFor(random.nextInt(1 << random.nextInt(1, 10)));
      }
    }

    private void queueOrder(SimulatedDevice rep) {
      int amount = orderIds.size();
      TransactionId id =
          rep.getDevice()
              .transact(
                  tx -> {
                    tx.insert(tx.resolve("/orders"), "" + amount, Map.of(), Placement.SPREAD);
                    tx.add(tx.resolve("/p" + random.nextInt(PRODUCT_COUNT)), "sold", 1);
                    tx.add(tx.resolve("/p" + random.nextInt(PRODUCT_COUNT)), "revenue", amount);
                  })
              .id();
      orderIds.add(id);
      authorsById.put(id, rep);
    }

    /** Returns the orders that a new device sees, and requires exactly their effects. */
    private List<TransactionId> readWholeOrders() {
      return addDevice()
          .getDevice()
          .read(
              view -> {
                if (view.findNode("/orders") == null) {
                  return List.<TransactionId>of();
                }
                List<Integer> amounts =
                    view.getChildren(view.getNode("/orders").id()).stream()
                        .map(order -> Integer.valueOf(order.name()))
                        .toList();
                List<TreeNode> products =
                    view.getChildren(NodeId.ROOT).stream()
                        .filter(node -> node.name().startsWith("p"))
                        .toList();
                assertThat(sumField(products, "sold")).isEqualTo(amounts.size());
                assertThat(sumField(products, "revenue"))
                    .isEqualTo(amounts.stream().mapToInt(Integer::intValue).sum());
                return amounts.stream().map(orderIds::get).toList();
              });
    }

    private static int sumField(List<TreeNode> nodes, String field) {
      return nodes.stream().mapToInt(node -> node.getDecimal(field).intValueExact()).sum();
    }
  }
}
