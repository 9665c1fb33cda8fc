package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.HistoryEvent;
import io.nomadtree.simulator.checker.PartitionedChecker;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the check in parts with the whole check, on random work with one part per device. */
class PartitionedSimulationTest {
  private static final int FORGERY_COUNT = 4;

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithTheWholeCheck(long seed) throws IOException {
    List<HistoryEvent> events = recordHistory(seed);
    assertThat(checkInParts(events)).isEqualTo(HistoryChecker.check(events));

    List<Verdict> verdicts =
        events.stream().flatMap(event -> event.getVerdicts().getVerdictsList().stream()).toList();
    Random random = new Random(seed);
    for (int count = 0; count < FORGERY_COUNT; count++) {
      Verdict target = verdicts.get(random.nextInt(verdicts.size()));
      Verdict.Builder forgery = target.toBuilder();
      if (target.getStatus() == VerdictStatus.COMMITTED) {
        forgery.setTimestamp(verdicts.get(random.nextInt(verdicts.size())).getTimestamp() + 1);
      } else {
        forgery
            .clear()
            .setTransaction(target.getTransaction())
            .setTimestamp(target.getTimestamp())
            .setEpoch(target.getEpoch())
            .setStatus(VerdictStatus.COMMITTED);
      }
      List<HistoryEvent> forged =
          events.stream().map(createVerdictReplacer(forgery.build())).toList();

      assertThat(checkInParts(forged).isPassed())
          .as("%s", forgery)
          .isEqualTo(HistoryChecker.check(forged).isPassed());
    }
  }

  /** Odd seeds omit the replicas and reads, so that each part has the smallest model. */
  private static List<HistoryEvent> recordHistory(long seed) {
    Simulation simulation = new Simulation(seed);
    Random random = simulation.getRandom();
    SimulatedFleet fleet =
        new SimulatedFleet(
            simulation, new SimulatedCluster(simulation, 1, 2, RetentionPolicy.DEFAULT));
    RandomTransactions transactions = new RandomTransactions(random);
    for (int index = 0; index < 12; index++) {
      fleet
          .addDevice(Principal.createAdministrator("rep-" + index), new MemoryStore())
          .getDevice()
          .subscribe("/");
    }
    List<SimulatedDevice> devices = fleet.getDevices();
    devices.getFirst().getDevice().transact(transactions::populate);
    fleet.drainAll();
    for (int step = 10 + random.nextInt(40); step > 0; step--) {
      SimulatedDevice device = devices.get(random.nextInt(devices.size()));
      transactions.transact(device.getDevice());
      if (random.nextInt(3) == 0) {
        fleet.drain(List.of(device));
      }
    }
    return fleet.finishRun().events().stream()
        .filter(event -> !event.hasView() && !event.hasDownload())
        .filter(
            event ->
                seed % 2 == 0 || !(event.hasSyncStart() || event.hasReplica() || event.hasRead()))
        .toList();
  }

  private static UnaryOperator<HistoryEvent> createVerdictReplacer(Verdict replacement) {
    return event -> {
      HistoryEvent.Builder copy = event.toBuilder();
      for (int index = 0; index < event.getVerdicts().getVerdictsCount(); index++) {
        Verdict verdict = event.getVerdicts().getVerdicts(index);
        if (verdict.getTransaction().equals(replacement.getTransaction())) {
          copy.getVerdictsBuilder().setVerdicts(index, replacement);
        }
      }
      return copy.build();
    };
  }

  private CheckResult checkInParts(List<HistoryEvent> events) throws IOException {
    List<Path> files = new ArrayList<>();
    for (List<HistoryEvent> part :
        events.stream().collect(Collectors.groupingBy(HistoryEvent::getDevice)).values()) {
      files.add(directory.resolve(files.size() + ".history"));
      try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(files.getLast()))) {
        for (HistoryEvent event : part) {
          event.writeDelimitedTo(output);
        }
      }
    }
    Queue<String> progressLines = new ConcurrentLinkedQueue<>();
    CheckResult result =
        PartitionedChecker.checkFiles(files, directory.resolve("exchange"), progressLines::add);
    assertThat(progressLines).noneMatch(line -> line.startsWith("checking all files together"));
    return result;
  }
}
