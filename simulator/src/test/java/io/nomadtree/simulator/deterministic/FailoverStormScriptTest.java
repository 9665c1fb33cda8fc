package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each node in turn fails during 200 syncs a second of virtual time, which sell from the warehouses
 * that they download. No work takes time, so the waits are those of the protocols and their timers.
 */
class FailoverStormScriptTest extends ScriptedTestBase {
  private static final int NODE_COUNT = 3;
  private static final int DEVICE_COUNT = 180;
  private static final int ARRIVAL_INTERVAL_MILLIS = 5;
  private static final int LEAD_MILLIS = 300;
  private static final int STORM_MILLIS = 1300;

  /** A new leader holds its verdicts for up to 300 ms, until the time reaches the read ceiling. */
  private static final int MAX_WAIT_MILLIS = 350;

  private final Random random = new Random(1);
  private final Map<SimulatedDevice, NodeId> warehousesByDevice = new LinkedHashMap<>();

  @BeforeEach
  void addDevices() {
    List<NodeId> warehouses = new ArrayList<>();
    for (int shardId = 1; shardId <= NODE_COUNT; shardId++) {
      NodeId warehouse = insertOnShard(shardId, east);
      String name = "warehouse-" + warehouses.size();
      commit(office, tx -> tx.rename(warehouse, name));
      commit(office, tx -> tx.set(warehouse, "stock", 1_000_000));
      warehouses.add(warehouse);
    }
    while (warehousesByDevice.size() < DEVICE_COUNT) {
      SimulatedDevice device = addDeviceOnShard(1 + random.nextInt(NODE_COUNT));
      int index = random.nextInt(NODE_COUNT);
      device.getDevice().subscribe("/east/warehouse-" + index);
      sync(device);
      warehousesByDevice.put(device, warehouses.get(index));
    }
  }

  @Test
  void aKilledNodeCostsOnlyTheReadCeiling() {
    assertThat(measureLongestWaits(nodeId -> simulation.getNode(nodeId).kill()))
        .allMatch(millis -> millis < MAX_WAIT_MILLIS);
  }

  @Test
  void aStoppedNodeCostsOnlyTheReadCeiling() {
    assertThat(measureLongestWaits(cluster::stopNode)).allMatch(millis -> millis < MAX_WAIT_MILLIS);
  }

  private List<Long> measureLongestWaits(IntConsumer fault) {
    List<Long> longestWaits = new ArrayList<>();
    for (int round = 0; round < 2 * NODE_COUNT; round++) {
      int nodeId = 1 + round % NODE_COUNT;
      // The simulated links notice no failure of their node, unlike the SDKs' connections.
      warehousesByDevice
          .keySet()
          .forEach(device -> device.pinToNode(1 + (nodeId + random.nextInt(2)) % NODE_COUNT));
      simulation.runFor(15_000);
      simulation.schedule(() -> fault.accept(nodeId), LEAD_MILLIS + random.nextInt(100));
      longestWaits.add(runStorm());
      simulation.getNode(nodeId).kill();
      simulation.getNode(nodeId).start();
    }
    return longestWaits;
  }

  /** Returns the longest wait in milliseconds. */
  private long runStorm() {
    Deque<SimulatedDevice> idle = new ArrayDeque<>(warehousesByDevice.keySet());
    Map<SimulatedDevice, Long> arrivalsByDevice = new LinkedHashMap<>();
    long longestMillis = 0;
    long endMillis = simulation.getNowMillis() + STORM_MILLIS;
    while (simulation.getNowMillis() < endMillis || !arrivalsByDevice.isEmpty()) {
      if (simulation.getNowMillis() < endMillis && !idle.isEmpty()) {
        SimulatedDevice device = idle.removeFirst();
        device.getDevice().transact(tx -> tx.add(warehousesByDevice.get(device), "stock", -1));
        device.startSync(0);
        arrivalsByDevice.put(device, simulation.getNowMillis());
      }
      simulation.runFor(ARRIVAL_INTERVAL_MILLIS);
      for (SimulatedDevice device : List.copyOf(arrivalsByDevice.keySet())) {
        if (!device.isSyncing()) {
          assertThat(device.isUpToDate()).isTrue();
          longestMillis =
              Math.max(longestMillis, simulation.getNowMillis() - arrivalsByDevice.remove(device));
          idle.add(device);
        }
      }
    }
    return longestMillis;
  }
}
