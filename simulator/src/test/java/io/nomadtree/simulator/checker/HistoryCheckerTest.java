package io.nomadtree.simulator.checker;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Promises 1 and 5 for verdicts, incomplete histories, and history files. */
class HistoryCheckerTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void sharesNoCodeWithProduct() {
    noClasses()
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.nomadtree..")
                .and(
                    resideOutsideOfPackages(
                        "io.nomadtree.protocol", "io.nomadtree.simulator.checker")))
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackagesOf(HistoryChecker.class));
  }

  @Test
  void appliesResentTransactionOnce() {
    Scenario.Upload first = rep.commit(add(ACME, "stock", 1));
    rep.send(first.transaction).setTimestamp(first.verdict.getTimestamp()).commit();
    office.commit(expectEquals(ACME, "stock", 11));
    scenario.assertPasses();
    assertThat(scenario.check().counts())
        .containsEntry("commits", 3L)
        .containsEntry("repeatedVerdicts", 1L);
  }

  @Test
  void reportsSecondCommitOfResend() {
    rep.send(rep.commit(add(ACME, "stock", 1)).transaction).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "has two verdicts");
  }

  @Test
  void reportsSharedTimestamp() {
    Scenario.Upload concurrent = rep.send(add(ACME, "stock", 1));
    concurrent.setTimestamp(office.commit(add(BOLT, "stock", 1)).verdict.getTimestamp()).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "has the timestamp of");
  }

  @Test
  void reportsCommitBelowBase() {
    office.commit(add(BOLT, "stock", 1));
    rep.advanceBase();
    rep.send(add(ACME, "stock", 1)).setTimestamp(SETUP_TIMESTAMP + 1).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "not above its base");
  }

  @Test
  void reportsCommitBelowPredecessor() {
    rep.commit(add(BOLT, "stock", 1));
    rep.send(add(ACME, "stock", 1)).setTimestamp(SETUP_TIMESTAMP + 1).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "not above its predecessor");
  }

  @Test
  void requiresErrorForReusedId() {
    Transaction original = rep.commit(add(ACME, "stock", 1)).transaction;
    Transaction.Builder changed = original.toBuilder();
    rep.send(changed.addOperations(delete(BOLT)).build())
        .setTimestamp(0)
        .reject(ErrorCode.ID_REUSED);
    scenario.assertPasses();

    rep.send(changed.addOperations(delete(EAST)).build()).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "reuses the ID");
  }

  @Test
  void reportsReusedIdErrorForFirstContent() {
    rep.send(add(ACME, "stock", 1)).setTimestamp(0).reject(ErrorCode.ID_REUSED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "no other content");
  }

  static Stream<List<Operation>> streamNonCommutingPairs() {
    return Stream.of(
        List.of(set(ACME, "stock", 5), add(ACME, "stock", 1)),
        List.of(expectEquals(ACME, "phone", "1"), set(ACME, "phone", "2")),
        List.of(expectChildren(ACME), insert(ACME, "")),
        List.of(expectEquals(ACME, "phone", "1"), delete(ACME)));
  }

  @ParameterizedTest
  @MethodSource("streamNonCommutingPairs")
  void reportsCommitOrderedBeforeAcknowledgedOne(List<Operation> timestampOrder) {
    office.commit(timestampOrder.getLast());
    rep.send(timestampOrder.getFirst()).setTimestamp(SETUP_TIMESTAMP + 1).commit();
    scenario.assertViolates(Promise.DURABLE_ORDER, "was acknowledged before");
  }

  @Test
  void acceptsAnyOrderOfCommutingCommits() {
    office.commit(add(ACME, "stock", 1));
    rep.send(add(ACME, "stock", 1)).setTimestamp(SETUP_TIMESTAMP + 1).commit();
    scenario.assertPasses();
  }

  @Test
  void acceptsAnyOrderWithinClockUncertainty() {
    InMemoryHistory history = new InMemoryHistory();
    Scenario reordered = new Scenario(history);
    reordered.addDevice("office").commit(add(ACME, "stock", 1));
    reordered
        .addDevice("rep")
        .send(set(ACME, "stock", 5))
        .setTimestamp(SETUP_TIMESTAMP + 1)
        .commit();
    List<HistoryEvent> uncertainEvents =
        history.getEvents().stream()
            .map(event -> event.toBuilder().setUncertaintyNanos(4).build())
            .toList();
    assertThat(reordered.check().violationCount()).isOne();
    assertThat(HistoryChecker.check(uncertainEvents).violations()).isEmpty();
  }

  @Test
  void doesNotCountWhatUndecidedTransactionCouldExplain() {
    rep.send(add(ACME, "stock", 1));
    office.commit(expectEquals(ACME, "stock", 11));
    CheckResult result = scenario.check();
    assertThat(result.violations()).isEmpty();
    assertThat(result.unconfirmedCount()).isOne();
    assertThat(result.isPassed()).isFalse();
    assertThat(result.formatSummary()).contains("INCOMPLETE: 1 transactions");
  }

  @Test
  void reportsViolationBelowBaseOfUndecidedTransaction() {
    office.commit(expectEquals(ACME, "stock", 11));
    rep.advanceBase();
    rep.send(add(ACME, "stock", 1));
    scenario.assertViolates(Promise.SERIALIZABLE, "PREDICATE_FALSE");
  }

  @Test
  void joinsFilesOfRestartedDevice(@TempDir Path directory) throws IOException {
    List<Path> files = List.of(directory.resolve("second"), directory.resolve("first"));
    Verdict.Builder verdict;
    try (HistoryFile file = HistoryFile.create(files.getLast())) {
      verdict = new Scenario(file).addDevice("rep").send(add(ACME, "stock", 1)).verdict;
    }
    try (HistoryFile file = HistoryFile.create(files.getFirst())) {
      file.openDevice("rep", Credentials.getDefaultInstance())
          .recordVerdicts(
              VerdictBatch.newBuilder()
                  .addVerdicts(verdict.setStatus(VerdictStatus.COMMITTED))
                  .build());
    }
    CheckResult result = HistoryChecker.checkFiles(files);
    assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
    assertThat(result.counts()).containsEntry("commits", 2L);
  }

  @Test
  void readsFileThatIsTruncatedAtAnyByte(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("history");
    try (HistoryFile file = HistoryFile.create(path, () -> 5)) {
      new Scenario(file).addDevice("rep");
    }
    byte[] bytes = Files.readAllBytes(path);
    List<HistoryEvent> allEvents = new ArrayList<>();
    HistoryFile.readEvents(path, allEvents::add);
    assertThat(allEvents).hasSize(5);
    for (int length = 0; length < bytes.length; length++) {
      List<HistoryEvent> events = new ArrayList<>();
      HistoryFile.readEvents(Files.write(path, Arrays.copyOf(bytes, length)), events::add);
      assertThat(events).hasSizeLessThan(5).isEqualTo(allEvents.subList(0, events.size()));
    }
  }
}
