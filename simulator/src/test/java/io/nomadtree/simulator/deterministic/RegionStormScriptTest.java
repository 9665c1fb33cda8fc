package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Uploads at 125 a second of virtual time, with 80 ms between the nodes. The most popular products
 * of each warehouse sell out meanwhile, so some uploads must take turns.
 */
class RegionStormScriptTest extends ScriptedTestBase {
  private static final int WAREHOUSE_COUNT = 4;
  private static final int PRODUCT_COUNT = 200;
  private static final int LINES_PER_UPLOAD = 30;
  private static final int DEVICE_COUNT = 500;
  private static final int UPLOAD_COUNT = 1200;
  private static final int ARRIVAL_INTERVAL_MILLIS = 8;

  private final Random random = new Random(1);

  @Test
  void uploadsWaitInLineInsteadOfAborting() {
    List<List<NodeId>> warehouses = new ArrayList<>();
    while (warehouses.size() < WAREHOUSE_COUNT) {
      warehouses.add(createWarehouse(1 + warehouses.size() % 3));
    }
    Deque<SimulatedDevice> idle = new ArrayDeque<>();
    while (idle.size() < DEVICE_COUNT) {
      idle.add(addDeviceOnShard(1 + idle.size() % 3));
      idle.getLast().pinToNode(1 + (idle.size() - 1) % 3);
    }
    simulation.getNetwork().setMinLatencyMillis(40);
    for (int i = 0; i < 12; i++) {
      commit(office, tx -> warehouses.forEach(each -> tx.add(each.getLast(), "stock", 1)));
    }

    Map<SimulatedDevice, Long> arrivalsByDevice = new LinkedHashMap<>();
    List<Long> waits = new ArrayList<>();
    for (long millis = 0; waits.size() < UPLOAD_COUNT; millis += ARRIVAL_INTERVAL_MILLIS) {
      if (waits.size() + arrivalsByDevice.size() < UPLOAD_COUNT && !idle.isEmpty()) {
        SimulatedDevice device = idle.removeFirst();
        List<NodeId> products = warehouses.get(random.nextInt(WAREHOUSE_COUNT));
        device.getDevice().transact(tx -> placeOrder(tx, products));
        device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
        arrivalsByDevice.put(device, millis);
      }
      simulation.runFor(ARRIVAL_INTERVAL_MILLIS);
      for (SimulatedDevice device : List.copyOf(arrivalsByDevice.keySet())) {
        if (!device.isSyncing()) {
          waits.add(millis + ARRIVAL_INTERVAL_MILLIS - arrivalsByDevice.remove(device));
          idle.add(device);
        }
      }
    }

    waits.sort(null);
    assertThat(waits.get(UPLOAD_COUNT * 99 / 100)).as("p99 in virtual ms").isLessThan(650);
  }

  private List<NodeId> createWarehouse(int shardId) {
    NodeId warehouse = insertOnShard(shardId, east);
    List<NodeId> products = new ArrayList<>();
    commit(
        office,
        tx -> {
          while (products.size() < PRODUCT_COUNT) {
            products.add(tx.insert(warehouse, "", Map.of("stock", 2000)));
          }
        });
    return products;
  }

  private void placeOrder(TransactionBuilder tx, List<NodeId> products) {
    NodeId order = tx.insert(acme, "", Map.of());
    for (int line = 0; line < LINES_PER_UPLOAD; line++) {
      // The popularity follows Zipf's law.
      NodeId product = products.get((int) Math.pow(PRODUCT_COUNT, random.nextDouble()) - 1);
      tx.add(
          product,
          "stock",
          -1 - random.nextInt(10),
          Bounds.atLeast(0),
          new Fallback(order, "status", "backorder"));
    }
  }
}
