package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.FaultInjector.Fault;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.SimulatedNetwork;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Stops node 1 cleanly under changing partitions, and starts it on its own disk, on an empty one,
 * or on a copy from an earlier stop. If an old disk voted, {@link CheckedReplica} would find a
 * leader that lacks entries, or two leaders of one term.
 */
class RandomRebootsTest {
  private static final int RESTART_COUNT = 12;

  @Test
  void keepsOneHistoryAndRecoversAfterTheFaultsEnd() {
    assertThat(
            RandomFaultsTest.collectRaftExceptions(
                () -> Seeds.runEach(400, seed -> new Scenario(seed).run())))
        .isEmpty();
  }

  private static final class Scenario {
    private final Simulation simulation;
    private final Random random;
    private final int replicaCount;
    private final MovingGroup group;
    private final SimulatedNode node;
    private final List<MemoryStorageEngine> copies = new ArrayList<>();

    Scenario(long seed) {
      simulation = new Simulation(seed);
      random = simulation.getRandom();
      replicaCount = random.nextInt(3) == 0 ? 5 : 3;
      group =
          new MovingGroup(
              simulation,
              replicaCount + random.nextInt(3),
              IntStream.rangeClosed(1, replicaCount).boxed().toList());
      node = simulation.getNode(1);
    }

    void run() {
      simulation.runFor(3000);
      // No other node loses data.
      Set<Fault> faults =
          random.nextBoolean()
              ? Set.of()
              : Set.of(Fault.KILL, Fault.POWER_LOSS, Fault.BAD_NETWORK, Fault.SLOW_DISK);
      FaultInjector injector = new FaultInjector(simulation, faults, () -> false);
      for (int restart = 0; restart < RESTART_COUNT; restart++) {
        runPhase();
        stopNode();
        if (random.nextInt(4) == 0) {
          runPhase();
        }
        changePartition();
        startNode();
        runLoad();
      }
      injector.stop();
      simulation.runFor(2000);
      simulation.getNodes().forEach(SimulatedNode::start);
      long deadlineMillis = simulation.getNowMillis() + SimulatedCluster.TIMEOUT_MILLIS;
      while (!group.hasConverged() && simulation.getNowMillis() < deadlineMillis) {
        simulation.runFor(100);
      }
      assertThat(group.hasConverged()).as("the group has reached %s", group.getTargets()).isTrue();
    }

    private void runPhase() {
      changePartition();
      List<Integer> peerNodeIds = shufflePeerNodeIds();
      switch (random.nextInt(8)) {
        case 0 -> {
          List<Integer> targets = new ArrayList<>(peerNodeIds.subList(0, replicaCount - 1));
          targets.add(random.nextInt(replicaCount), node.getNodeId());
          group.moveTo(targets);
        }
        case 1 -> {
          SimulatedNode peer = simulation.getNode(peerNodeIds.getFirst());
          peer.stopCleanly(
              () -> {
                peer.cutPower();
                peer.start();
              });
        }
        default -> {}
      }
      runLoad();
    }

    /** Cuts a minority of the peers off from all nodes, or only from node 1, or heals all links. */
    private void changePartition() {
      SimulatedNetwork network = simulation.getNetwork();
      network.heal();
      int kind = random.nextInt(6);
      for (int peerNodeId : shufflePeerNodeIds().subList(0, replicaCount / 2)) {
        if (kind == 1) {
          network.block(node.getNodeId(), peerNodeId);
          network.block(peerNodeId, node.getNodeId());
        } else if (kind > 1) {
          network.isolate(peerNodeId);
        }
      }
    }

    private List<Integer> shufflePeerNodeIds() {
      List<Integer> nodeIds =
          new ArrayList<>(IntStream.rangeClosed(2, simulation.getNodes().size()).boxed().toList());
      Collections.shuffle(nodeIds, random);
      return nodeIds;
    }

    private void stopNode() {
      if (random.nextInt(4) > 0) {
        node.stopCleanly(() -> {});
        simulation.runFor(1000);
      }
      node.kill();
      copies.add(node.copyDisk());
    }

    private void startNode() {
      switch (random.nextInt(8)) {
        case 0 -> node.replaceDisk(new MemoryStorageEngine());
        case 1, 2, 3 -> node.replaceDisk(copies.get(Math.max(0, copies.size() - 2)));
        case 4 -> node.replaceDisk(copies.get(random.nextInt(copies.size())));
        default -> {}
      }
      if (random.nextInt(3) > 0) {
        node.cutPower();
      }
      node.start();
    }

    private void runLoad() {
      long endMillis = simulation.getNowMillis() + random.nextInt(5000);
      while (simulation.getNowMillis() < endMillis) {
        RandomFaultsTest.submitRequests(group.getLiveReplicas(), random);
        simulation.runFor(random.nextInt(400));
      }
    }
  }
}
