package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random transactions before and after erasures, which the checker judges. */
class ErasureSimulationTest {
  @ParameterizedTest
  @MethodSource("io.nomadtree.simulator.deterministic.ErasureScriptTest#listSeeds")
  void judgesLateWorkAsRedacted(long seed) {
    CheckResult result = new Run(seed).run();

    assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
    assertThat(result.unconfirmedCount()).isZero();
  }

  @Test
  void erasesAllMarkersOfTheOwnerAndNoOthers() {
    LongAdder erasedCount = new LongAdder();
    Seeds.runEachSequentially(12, seed -> erasedCount.add(ErasureScenario.run(seed)));
    assertThat(erasedCount.sum()).isPositive();
  }

  private static final class Run {
    private final Simulation simulation;
    private final Random random;
    private final SimulatedFleet fleet;
    private final ErasureOperator operator;
    private final RandomTransactions transactions;
    private final List<Long> watermarks = new ArrayList<>();

    Run(long seed) {
      simulation = SimulatedCluster.createSimulation(seed);
      random = simulation.getRandom();
      var cluster =
          new SimulatedCluster(simulation, 3, 1 + random.nextInt(4), RetentionPolicy.DEFAULT);
      cluster.getCoverage().getDecisions().enable();
      fleet = new SimulatedFleet(simulation, cluster);
      operator = new ErasureOperator(simulation, cluster);
      transactions = new RandomTransactions(random);
    }

    CheckResult run() {
      for (int index = 0; index < 4; index++) {
        fleet
            .addDevice(Principal.createAdministrator("rep-" + index), new MemoryStore())
            .getDevice()
            .subscribe("/");
      }
      Device office = fleet.getDevices().getFirst().getDevice();
      office.transact(transactions::populate);
      fleet.drainAll();
      runWorkload();
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        fleet.drain(fleet.getDevices().subList(0, 1));
        NodeId node = office.read(transactions::pickNode);
        if (!node.equals(NodeId.ROOT)) {
          erase(node);
        }
        runWorkload();
      }
      completeErasures(office);
      return fleet.finish();
    }

    private void erase(NodeId node) {
      StoredErasure erasure =
          random.nextBoolean() ? operator.erase(node) : operator.erase(node, "count", "x");
      fleet.recordErasure(operator.readDocument(operator.awaitRewrite(erasure)));
    }

    private void completeErasures(Device office) {
      Set<TransactionId> dismissed = new HashSet<>();
      for (StoredErasure erasure : operator.listErasures()) {
        operator.awaitProgress(
            erasure,
            progress -> progress.getCompletedAt() != 0,
            () -> {
              operator.readReport(erasure).getErasure().getProgress().getKeptWorkList().stream()
                  .filter(dismissed::add)
                  .map(id -> Resolutions.createResolve(id, /* isDismissed= */ true))
                  .forEach(resolve -> office.transact(tx -> tx.append(resolve)));
              fleet.drainAll();
            });
      }
    }

    private void runWorkload() {
      List<SimulatedDevice> devices = fleet.getDevices();
      for (int step = 0; step < 50; step++) {
        SimulatedDevice device = devices.get(random.nextInt(devices.size()));
        watermarks.add(device.getDevice().getWatermark());
        switch (random.nextInt(10)) {
          case 0 -> device.startSync(0.1);
          case 1 ->
              device.startRead(
                  ReadRequest.newBuilder()
                      .setPath("/")
                      .setTimestamp(watermarks.get(random.nextInt(watermarks.size())))
                      .build());
          default -> transactions.transact(device.getDevice());
        }
        simulation.runFor(random.nextInt(50));
      }
      fleet.awaitSyncs(devices);
    }
  }
}
