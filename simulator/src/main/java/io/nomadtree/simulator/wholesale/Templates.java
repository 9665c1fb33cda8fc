package io.nomadtree.simulator.wholesale;

import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.store.CompactStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Provisions compact stores without a download of the price list for each. A template is the store
 * of a recorded device that synced once. A clone starts from its replica and cursor, and its own
 * sync then widens the scope, so the checker verifies the whole clone. Thread-safe.
 *
 * <p>The warehouse templates of a history step are clones of one price template, so all devices of
 * the step hold the same version of the price list, and can share the result of a later download.
 */
public final class Templates {
  private final DeviceFactory devices;
  private final TreeLayout layout;
  private final String name;
  private final Map<Integer, CompactStore> templatesByWarehouse = new HashMap<>();
  private CompactStore prices;
  private int currentStep = -1;
  private int templateCount;

  /** {@code name} must be unique in the run. */
  public Templates(DeviceFactory devices, TreeLayout layout, String name) {
    this.layout = layout;
    this.devices = devices;
    this.name = name;
    prices = devices.createCompactStore();
  }

  /** Returns a store with some version of the price list, which must be loaded. */
  public synchronized CompactStore createPriceStore() {
    if (templateCount == 0) {
      prices = createTemplate(layout.getPricesPath());
    }
    return prices.cloneReplica();
  }

  /** Returns a store with the price list and {@code warehouse} after {@code step} history steps. */
  public synchronized CompactStore createStore(int warehouse, int step) {
    if (step != currentStep) {
      currentStep = step;
      templatesByWarehouse.clear();
      prices = createTemplate(layout.getPricesPath());
    }
    return templatesByWarehouse
        .computeIfAbsent(
            warehouse,
            _ -> createTemplate(layout.getWarehousePath(warehouse), layout.getPricesPath()))
        .cloneReplica();
  }

  private CompactStore createTemplate(String... paths) {
    CompactStore store = prices.cloneReplica();
    try (SimulatedDevice device =
        devices.openDevice(
            name + "-" + templateCount++,
            layout.getTemplatePrincipal(),
            store,
            devices.createConnection())) {
      device.getSdk().subscribe(paths);
      device.sync();
    }
    return store;
  }
}
