package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.wholesale.PriceOffice;
import io.nomadtree.simulator.wholesale.TreeLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The drills in which no node fails, but other work competes with the syncs. */
final class LoadDrills {
  private LoadDrills() {}

  /** All prices change in one transaction, and each later sync downloads them. */
  static final class Repricing extends Drill {
    private static final int MEASURED_SECONDS = 10;

    private final List<SimulatedDevice> devices = new ArrayList<>();

    Repricing() {
      super(Deployment.THREE_NODES, EVENT_START_SECONDS + MEASURED_SECONDS + 2);
    }

    @Override
    void prepareEvents(DrillRun run) {
      SimulatedDevice device = run.getDevices().openDevice(run.layout.getOfficePrincipal("pricer"));
      devices.add(device);
      String path = run.layout.getPricesPath();
      device.sync(List.of(TreeLayout.subscribeToSubtree(path)));
      device
          .getSdk()
          .transact(
              transaction -> {
                for (int index = 0; index < run.workload.tree().productCount(); index++) {
                  PriceOffice.raisePrice(transaction, run.layout, index);
                }
              });
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      try (SimulatedDevice device = devices.getFirst()) {
        run.sleepUntil(EVENT_START_SECONDS);
        HeavyDevices.commitOutbox(device);
      }
      run.addRow(
          "repricing",
          waits ->
              waits
                  .filterOverlapping(EVENT_START_SECONDS, EVENT_START_SECONDS + MEASURED_SECONDS)
                  .formatPercentiles());
    }
  }

  /** One token uploads on 48 connections. Later another also reads the price list on 48. */
  static final class Floods extends Drill {
    private static final String SUBJECT = "flood";
    private static final int CONNECTION_COUNT = 48;
    private static final int FLOOD_SECONDS = 7;
    private static final int INSERT_COUNT = 4000;

    private final List<SimulatedDevice> uploaders = new ArrayList<>();

    Floods() {
      super(Deployment.THREE_NODES, EVENT_START_SECONDS + 2 * FLOOD_SECONDS);
    }

    @Override
    void prepareEvents(DrillRun run) {
      HeavyDevices.openWithPartition(run, SUBJECT).close();
      String path = HeavyDevices.getPartitionPath(run, SUBJECT);
      DeviceFactory factory = run.getDevices();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        SimulatedDevice device =
            factory.openDevice(
                "uploader-" + index,
                run.layout.getOfficePrincipal(SUBJECT),
                factory.createCompactStore(),
                factory.createConnection());
        device.sync(List.of(TreeLayout.subscribeToNode(path)));
        device
            .getSdk()
            .transact(
                transaction -> {
                  NodeId parent = transaction.resolve(path);
                  for (int number = 0; number < INSERT_COUNT; number++) {
                    transaction.insert(parent, "", Map.of("number", number));
                  }
                });
        uploaders.add(device);
      }
    }

    @Override
    void runEvents(DrillRun run) throws Exception {
      // The nodes pace both floods, so each lasts at least until the storm ends.
      int readStart = EVENT_START_SECONDS + FLOOD_SECONDS;
      Parallel.runAll(
          List.of(
              () -> {
                run.sleepUntil(EVENT_START_SECONDS);
                Parallel.forEach(uploaders, CONNECTION_COUNT, HeavyDevices::commitOutbox);
              },
              () -> {
                run.sleepUntil(readStart);
                floodReads(run);
              }));
      uploaders.forEach(SimulatedDevice::close);
      run.addRow(
          "upload-flood",
          waits -> waits.filterOverlapping(EVENT_START_SECONDS, readStart).formatPercentiles());
      run.addRow(
          "read-and-upload-flood",
          waits -> waits.filterOverlapping(readStart, stormSeconds).formatPercentiles());
    }

    private static void floodReads(DrillRun run) throws InterruptedException {
      Principal principal = run.layout.getOfficePrincipal(SUBJECT + "-reader");
      ReadRequest request = ReadRequest.newBuilder().setPath(run.layout.getPricesPath()).build();
      Parallel.forEach(
          IntStream.range(0, CONNECTION_COUNT).boxed().toList(),
          CONNECTION_COUNT,
          index -> {
            try (Auditor reader = run.getDevices().openAuditor("reader-" + index, principal)) {
              reader.readDigest(request);
            }
          });
    }
  }

  /** 5,000 devices without a replica arrive within 5 s. */
  static final class NewTablets extends Drill {
    private static final int TABLET_COUNT = 5000;
    private static final int ARRIVAL_SECONDS = 5;

    NewTablets() {
      // The simulator puts the burst in the middle of the storm.
      super(Deployment.THREE_NODES, 2 * EVENT_START_SECONDS + ARRIVAL_SECONDS);
    }

    @Override
    void configureWorkload(ObjectNode settings) {
      settings
          .withObjectProperty("fleet")
          .put("firstSyncDeviceCount", TABLET_COUNT)
          .put("firstSyncArrivalSeconds", ARRIVAL_SECONDS);
    }

    @Override
    void runEvents(DrillRun run) {
      run.addRow(
          "new-tablets",
          waits -> {
            Waits tablets =
                run.getAllWaits()
                    .filterDevices(device -> device.kind() == DeviceProfile.Kind.FIRST_SYNC);
            double end = tablets.syncs().stream().mapToDouble(Waits.Sync::getEnd).max().orElse(0);
            return waits.filterOverlapping(EVENT_START_SECONDS, end).formatPercentiles()
                + " tablets_max="
                + Math.round(tablets.computePercentiles().max());
          });
    }
  }
}
