package io.nomadtree.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.fleet.Simulation;
import io.nomadtree.simulator.fleet.SimulationOptions;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.workload.Workloads;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the check in parts with the whole check, on a real run and on forgeries of it. */
@Tag("slow")
class PartitionedCheckerTest {
  /** Stock runs out, and accounts move between the regions, so verdicts depend on other parts. */
  private static final String WORKLOAD =
      """
      {'cluster': {'nodeCount': 1, 'replicaCount': 1, 'shardCount': 2},
       'tree': {'territoryCount': 18, 'accountsPerTerritory': 6, 'productCount': 20,
                'warehouseCount': 2, 'stockedProductCount': 5, 'initialStock': 150,
                'keyAccounts': [{'repCount': 6, 'orderCount': 2, 'transactionShare': 0.3, 'arrivalSeconds': 0}]},
       'fleet': {'deviceCount': 18, 'sqliteDeviceCount': 0, 'processCount': 3, 'restoredShare': 0.2},
       'work': {'operationsPerDevice': 50, 'contestedEditShare': 0.5, 'mix': {'amendment': 2}},
       'backOffice': {'historyStepCount': 3, 'history': {'onlineOrderCount': 9, 'repricedShare': 0.3},
                      'overnight': {'reassignedShare': 0.04, 'mergedShare': 0.06, 'archivedShare': 0.04,
                                    'creditHoldShare': 0.05, 'soldOutShare': 0.2}},
       'storm': {'seconds': 1, 'defersReplies': true, 'hasFeedConsumer': true}}
      """;

  private static final int FORGERY_COUNT = 8;
  private static final List<List<HistoryEvent>> parts = new ArrayList<>();

  @TempDir private Path directory;
  private final List<String> progressLines = Collections.synchronizedList(new ArrayList<>());

  private record Location(int part, int eventIndex, int verdictIndex) {}

  @BeforeAll
  static void recordRun(@TempDir Path runDirectory) throws IOException, InterruptedException {
    Report report =
        Simulation.run(
            Workloads.parse(WORKLOAD),
            new SimulationOptions(
                null, runDirectory, null, SimulationOptions.Hooks.NONE, null, StormObserver.NONE),
            new PrintWriter(Writer.nullWriter()));
    assertThat(report.failures()).as("%s", report.check()).isEmpty();
    assertThat(report.feed().eventCount()).isPositive();
    for (String name : List.of("devices-0", "devices-1", "devices-2", "coordinator")) {
      parts.add(new ArrayList<>());
      HistoryFile.readEvents(runDirectory.resolve(name + ".history"), parts.getLast()::add);
    }
  }

  @Test
  void checksAsMuchAsTheWholeCheck() throws IOException {
    List<Path> files = writeFiles(parts);
    CheckResult result = checkInParts(files);

    assertThat(progressLines).contains("checked 4 of 4 parts");
    assertThat(result).isEqualTo(HistoryChecker.checkFiles(files));
    assertThat(result.isPassed()).isTrue();
    assertThat(List.of("fallbacks", "refusals", "replicas", "snapshotReads"))
        .allSatisfy(key -> assertThat(result.counts().get(key)).as(key).isPositive());
  }

  @Test
  void givesAPartOnlySomeOfTheOtherCommits() throws IOException {
    List<Path> files = writeFiles(parts);
    var _ = checkInParts(files);

    Map<String, Long> counts = HistoryChecker.checkFiles(files.subList(1, 2)).counts();
    assertThat(ForeignCommits.readCommits(List.of(directory.resolve("exchange/1-to-0.commits"))))
        .isNotEmpty()
        .hasSizeLessThan(Math.toIntExact(counts.get("commits")));
  }

  @Test
  void reportsAFallbackThatIsHidden() throws IOException {
    assertReportsForgedVerdicts(
        verdict -> verdict.getFallbackIndexesCount() > 0, Verdict.Builder::clearFallbackIndexes);
  }

  @Test
  void reportsACommitThatIsRefused() throws IOException {
    assertReportsForgedVerdicts(
        verdict -> verdict.getStatus() == VerdictStatus.COMMITTED,
        verdict -> verdict.setStatus(VerdictStatus.REFUSED));
  }

  @Test
  void reportsAConflictWithAnotherTimestamp() throws IOException {
    assertReportsForgedVerdicts(
        Verdict::hasConflict,
        verdict -> verdict.getConflictBuilder().setCommitTimestamp(verdict.getTimestamp()));
  }

  @Test
  void reportsATimestampThatAnotherPartHas() throws IOException {
    long timestamp = getVerdict(listVerdicts(_ -> true).getFirst()).getTimestamp();
    Location other = listVerdicts(_ -> true).getLast();

    CheckResult result =
        checkInParts(writeForgery(other, verdict -> verdict.setTimestamp(timestamp)));

    assertThat(result.formatSummary()).contains("two verdicts have the timestamp");
  }

  @Test
  void reportsAWrongReplicaInEachRegion() throws IOException {
    for (int part = 0; part < 3; part++) {
      List<HistoryEvent> events = new ArrayList<>(parts.get(part));
      int index =
          IntStream.range(0, events.size())
              .filter(i -> events.get(i).hasReplica())
              .max()
              .orElseThrow();
      HistoryEvent.Builder event = events.get(index).toBuilder();
      event.getReplicaBuilder().setDigest(event.getReplica().getDigest() + 1);
      events.set(index, event.build());
      List<List<HistoryEvent>> forged = new ArrayList<>(parts);
      forged.set(part, events);

      assertThat(checkInParts(writeFiles(forged)).violationCount()).isOne();
    }
  }

  @Test
  void checksFilesTogetherIfTheyShareADevice() throws IOException {
    List<List<HistoryEvent>> shared = new ArrayList<>(parts);
    shared.add(parts.getFirst().subList(0, 1));

    assertThat(checkInParts(writeFiles(shared)).isPassed()).isTrue();
    assertThat(progressLines).anyMatch(line -> line.startsWith("checking all files together"));
  }

  private void assertReportsForgedVerdicts(
      Predicate<Verdict> isSelected, Consumer<Verdict.Builder> change) throws IOException {
    List<Location> locations = listVerdicts(isSelected);
    assertThat(locations).isNotEmpty();
    Collections.shuffle(locations, new Random(1));
    for (Location location : locations.stream().limit(FORGERY_COUNT).toList()) {
      CheckResult result = checkInParts(writeForgery(location, change));
      assertThat(result.violationCount()).as("%s", getVerdict(location)).isPositive();
    }
  }

  private static List<Location> listVerdicts(Predicate<Verdict> isSelected) {
    List<Location> locations = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      for (int index = 0; index < parts.get(part).size(); index++) {
        List<Verdict> verdicts = parts.get(part).get(index).getVerdicts().getVerdictsList();
        for (int verdictIndex = 0; verdictIndex < verdicts.size(); verdictIndex++) {
          if (isSelected.test(verdicts.get(verdictIndex))) {
            locations.add(new Location(part, index, verdictIndex));
          }
        }
      }
    }
    return locations;
  }

  private static Verdict getVerdict(Location location) {
    return parts
        .get(location.part)
        .get(location.eventIndex)
        .getVerdicts()
        .getVerdicts(location.verdictIndex);
  }

  private List<Path> writeForgery(Location location, Consumer<Verdict.Builder> change)
      throws IOException {
    List<HistoryEvent> events = new ArrayList<>(parts.get(location.part));
    HistoryEvent.Builder event = events.get(location.eventIndex).toBuilder();
    change.accept(event.getVerdictsBuilder().getVerdictsBuilder(location.verdictIndex));
    events.set(location.eventIndex, event.build());
    List<List<HistoryEvent>> forged = new ArrayList<>(parts);
    forged.set(location.part, events);
    return writeFiles(forged);
  }

  private List<Path> writeFiles(List<List<HistoryEvent>> eventsByPart) throws IOException {
    List<Path> files = new ArrayList<>();
    for (List<HistoryEvent> events : eventsByPart) {
      files.add(directory.resolve(files.size() + ".history"));
      try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(files.getLast()))) {
        for (HistoryEvent event : events) {
          event.writeDelimitedTo(output);
        }
      }
    }
    return files;
  }

  private CheckResult checkInParts(List<Path> files) throws IOException {
    return PartitionedChecker.checkFiles(files, directory.resolve("exchange"), progressLines::add);
  }
}
