package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.simulator.checker.CheckResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * One seeded run: devices work, sync and fail while the cluster suffers faults. Then the faults
 * end, every device must drain its outbox, and the checker judges the whole history.
 */
final class Scenario {

  private static final int MAX_DEVICE_COUNT = 8;

  /** The caches of a node have a full size of about 70 MiB, and shrink to a 35th of that. */
  private static final long PRESSURE_HEAP_BYTES = 32 << 20;

  private final Simulation simulation;
  private final Random random;
  private final MemoryObjectStore archive;
  private final SimulatedCluster cluster;
  private final RandomTransactions transactions;
  private final RandomRepairs repairs;
  private final SimulatedFleet fleet;
  private final List<SimulatedDevice> devices;
  private final List<Long> watermarks = new ArrayList<>();
  private final boolean pinsCanEnd;
  private final boolean usesGrants;
  private final double dropProbability;

  /** Null in the runs whose cluster keeps its size. */
  private RandomOperator operator;

  private Scenario(long seed) {
    simulation = SimulatedCluster.createSimulation(seed);
    random = simulation.getRandom();
    pinsCanEnd = random.nextInt(6) == 0;
    usesGrants = random.nextInt(3) == 0;
    dropProbability = List.of(0.0, 0.02, 0.2).get(random.nextInt(3));
    RetentionPolicy retention =
        pinsCanEnd || random.nextInt(3) == 0
            ? new RetentionPolicy(
                Duration.ofSeconds(1), pinsCanEnd ? Duration.ofSeconds(2) : Duration.ofDays(1))
            : RetentionPolicy.DEFAULT;
    archive = new MemoryObjectStore(simulation);
    cluster =
        new SimulatedCluster(
            simulation,
            List.of(1, 3, 3, 3, 4).get(random.nextInt(5)),
            1 + random.nextInt(4),
            retention,
            /* isRestoreTarget= */ false,
            SimulatedCluster.archiveTo(archive));
    transactions = new RandomTransactions(random);
    repairs = new RandomRepairs(random, transactions);
    fleet = new SimulatedFleet(simulation, cluster);
    devices = fleet.getDevices();
  }

  static RunResult run(long seed) {
    return new Scenario(seed).runPhases();
  }

  /** Other charges come and go on each node, so its caches shrink and grow. */
  static RunResult runUnderMemoryPressure(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.cluster.setEvaluationBytes(PRESSURE_HEAP_BYTES / 8);
    scenario.cluster.restartWithMemory(
        process -> {
          Scheduler scheduler = process.createScheduler("memory");
          NodeMemory memory = new NodeMemory(PRESSURE_HEAP_BYTES, scheduler);
          scenario.varyCharge(scheduler, memory.new Charge());
          return memory;
        });
    return scenario.runPhases();
  }

  private void varyCharge(Scheduler scheduler, NodeMemory.Charge charge) {
    charge.setBytes(random.nextBoolean() ? 0 : random.nextLong(2 * PRESSURE_HEAP_BYTES));
    scheduler.schedule(() -> varyCharge(scheduler, charge), 1 + random.nextInt(200));
  }

  private RunResult runPhases() {
    populate();
    runWithFaults();
    return finish();
  }

  private void populate() {
    SimulatedDevice office = addDevice(Principal.createAdministrator("office"));
    office.getDevice().subscribe("/");
    office.getDevice().transact(transactions::populate);
    fleet.drain(devices);
    for (int i = 1 + random.nextInt(4); i > 0; i--) {
      SimulatedDevice rep = addDevice(createPrincipal("rep-" + i));
      if (random.nextBoolean()) {
        rep.getDevice().subscribe("/");
      } else {
        rep.getDevice().subscribe(transactions.createSubscriptions());
      }
    }
    fleet.drain(devices);
  }

  private Principal createPrincipal(String subject) {
    return usesGrants
        ? transactions.createPrincipal(subject)
        : Principal.createAdministrator(subject);
  }

  private SimulatedDevice addDevice(Principal principal) {
    SimulatedDevice device = fleet.addDevice(principal, new MemoryStore());
    if (pinsCanEnd) {
      device.getMonitor().allowPinLoss();
    }
    return device;
  }

  private void runWithFaults() {
    Set<FaultInjector.Fault> faults =
        random.nextInt(4) == 0 ? Set.of() : EnumSet.allOf(FaultInjector.Fault.class);
    FaultInjector injector = new FaultInjector(simulation, faults, cluster::canLoseDisk);
    operator = random.nextBoolean() ? new RandomOperator(simulation, cluster) : null;
    archive.setFailurePercent(List.of(0, 0, 5, 30).get(random.nextInt(4)));
    archive.setMaxDelayMillis(List.of(1, 5, 100).get(random.nextInt(3)));
    int maxGapMillis = 2 << random.nextInt(9);
    int syncPercent = List.of(10, 25, 50).get(random.nextInt(3));
    int uploadOnlyPercent = List.of(0, 10, 60).get(random.nextInt(3));
    for (int step = 50 + random.nextInt(250); step > 0; step--) {
      SimulatedDevice device = devices.get(random.nextInt(devices.size()));
      if (random.nextInt(100) < syncPercent) {
        device.startSync(
            random.nextInt(100) < uploadOnlyPercent
                ? SyncSession.Mode.UPLOAD_ONLY
                : SyncSession.Mode.UPLOAD_AND_DOWNLOAD,
            dropProbability);
      } else {
        act(device);
      }
      simulation.runFor(random.nextInt(maxGapMillis));
    }
    injector.stop();
    archive.setDown(false);
    archive.setFailurePercent(0);
    archive.setMaxDelayMillis(1);
    if (operator != null) {
      operator.stop();
    }
  }

  private void act(SimulatedDevice simulated) {
    Device device = simulated.getDevice();
    watermarks.add(device.getWatermark());
    int choice = random.nextInt(200);
    if (choice < 6) {
      simulated.restart();
    } else if (choice < 12 && !simulated.isSyncing()) {
      device.subscribe(transactions.createSubscriptions());
    } else if (choice == 12) {
      device.resetCache();
    } else if (choice == 13
        && devices.size() < MAX_DEVICE_COUNT
        && !simulated.getMonitor().canBeRevoked()) {
      fleet.addClone(simulated);

    } else if (choice == 14 && random.nextInt(4) == 0) {
      transactions.addRepeatedly(device);
    } else if (choice >= 15
        && choice < 18
        && !simulated.isSyncing()
        && !simulated.getPrincipal().isAdministrator()) {
      simulated.setPrincipal(createPrincipal(simulated.getPrincipal().subject()));
    } else if (choice == 15 && !simulated.isSyncing() && !simulated.getMonitor().canBeRevoked()) {
      simulated.setPrincipal(Principal.createAdministrator("successor-" + random.nextLong()));
    } else if (choice >= 18 && choice < 26) {
      simulated.startRead(createReadRequest(device));
    } else if (choice >= 26 && choice < 36) {
      SimulatedDevice owner =
          simulated.getPrincipal().isAdministrator()
              ? devices.get(random.nextInt(devices.size()))
              : simulated;
      repairs.resolveRefusal(simulated, owner);
    } else if (choice == 36 && random.nextInt(4) == 0 && simulated != devices.getFirst()) {
      revoke(simulated.getPrincipal().subject());
    } else if (choice == 37 && random.nextInt(2) == 0) {
      // Far beyond the retention period and the lifetime of a pin.
      pickNode().setClockOffset(Duration.ofDays(random.nextInt(-200, 200)).toMillis());
    } else if (choice >= 38 && choice < 42) {
      contendForCounter(device.read(transactions::pickNode));
    } else if (choice >= 42 && choice < 46 && !simulated.isSyncing()) {
      simulated.removeUnsentObservations();
    } else if (choice >= 46 && choice < 49) {
      archive.setDown(choice == 46);
    } else {
      transactions.transact(device);
    }
  }

  /**
   * Has all devices upload an addition at the same moment, so that they meet in one escrow lock.
   */
  private void contendForCounter(NodeId node) {
    for (SimulatedDevice device : devices) {
      transactions.addToCounter(device.getDevice(), node);
      device.startSync(dropProbability);
    }
  }

  private SimulatedNode pickNode() {
    return simulation.getNode(1 + random.nextInt(simulation.getNodes().size()));
  }

  /** A request that fails can leave the subject revoked on some shards only. */
  private void revoke(String subject) {
    NodeCore node = cluster.findNode(cluster.getUrls().get(pickNode().getNodeId() - 1));
    if (node == null) {
      return;
    }
    List<SimulatedDevice> affected =
        devices.stream().filter(device -> device.getPrincipal().subject().equals(subject)).toList();
    affected.forEach(device -> device.getMonitor().allowRevocation());
    cluster.allowRevocation(subject);
    devices.forEach(device -> device.allowRevocationOfFormerSubject(subject));
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder()
            .setSubject(subject)
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    Futures.onComplete(
        node.updateDevice(SimulatedCluster.OPERATOR, request),
        task -> simulation.schedule(task, 1),
        _ ->
            affected.forEach(
                device ->
                    device
                        .getMonitor()
                        .requireRevocation(device.getDevice().getPendingTransactions())),
        error -> assertThat(error.isTransient()).as(error.getMessage()).isTrue());
  }

  private ReadRequest createReadRequest(Device device) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setMaxNodeCount(1 + random.nextInt(50));
    if (random.nextBoolean()) {
      request.setPath(transactions.createPath(random.nextInt(3)));
    } else {
      request.setNode(device.read(transactions::pickNode).toBytes());
    }
    if (random.nextInt(4) > 0) {
      request.setTimestamp(watermarks.get(random.nextInt(watermarks.size())));
    }
    return (random.nextInt(4) == 0 ? request.setDepth(random.nextInt(3)) : request).build();
  }

  private RunResult finish() {
    CheckResult check = fleet.finish();
    if (operator != null) {
      operator.awaitSettled();
    }
    new ArchiveChecker(simulation, cluster, archive).checkArchive();
    return fleet.createResult(check);
  }
}
