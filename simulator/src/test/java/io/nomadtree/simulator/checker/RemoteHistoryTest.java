package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.createAcmeReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Subscription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of two machines' events, whose own clocks are far from the reference clock. */
@ParameterizedClass
@ValueSource(longs = {-3_600_000_000_000L, 426_000_000, 3_600_000_000_000L})
class RemoteHistoryTest {
  private static final Subscription ACME_ALONE =
      Subscription.newBuilder().setPath("/west/acme").setDepth(0).build();

  @Parameter private long offsetNanos;
  @TempDir private Path directory;
  private HistoryFile officeHistory;
  private HistoryFile repHistory;
  private Scenario.Device office;
  private Scenario.Device rep;
  private Runnable beforeReading = () -> {};
  private Runnable afterReading = () -> {};

  @BeforeEach
  void createHistories() throws Exception {
    officeHistory = HistoryFile.create(directory.resolve("office"), this::readReferenceClock);
    repHistory = HistoryFile.create(directory.resolve("rep"), this::readReferenceClock);
    Scenario scenario = new Scenario(officeHistory);
    office = scenario.addDevice("office");
    rep = scenario.addDevice("rep", repHistory);
  }

  @AfterEach
  void closeHistories() throws IOException {
    officeHistory.close();
    repHistory.close();
  }

  @Test
  void reportsStaleSyncThatReadingsOrderAfterCommit() throws Exception {
    office.commit(add(ACME, "stock", 1));
    officeHistory.measureTime();
    repHistory.measureTime();
    syncWithoutCommit();
    assertThat(listViolatedPromises()).containsExactly(Promise.WATERMARK);
  }

  @Test
  void reportsCommitBelowOneThatReadingsOrderBeforeIt() throws Exception {
    office.commit(add(ACME, "stock", 1));
    officeHistory.measureTime();
    repHistory.measureTime();
    rep.send(set(ACME, "stock", 5)).setTimestamp(SETUP_TIMESTAMP + 1).commit();
    assertThat(listViolatedPromises()).containsExactly(Promise.DURABLE_ORDER);
  }

  @Test
  void reportsStaleSyncAfterCommitDuringReading() throws Exception {
    afterReading = () -> office.commit(add(ACME, "stock", 1));
    officeHistory.measureTime();
    afterReading = () -> {};
    officeHistory.measureTime();
    repHistory.measureTime();
    syncWithoutCommit();
    assertThat(listViolatedPromises()).containsExactly(Promise.WATERMARK);
  }

  @Test
  void acceptsSyncBeforeCommitWhileReadingIsInTransit() throws Exception {
    afterReading =
        () -> {
          afterReading = () -> {};
          measureTime(repHistory);
          syncWithoutCommit();
          office.commit(add(ACME, "stock", 1));
        };
    officeHistory.measureTime();
    officeHistory.measureTime();
    assertThat(listViolatedPromises()).isEmpty();
  }

  @Test
  void acceptsSyncBeforeCommitWhileRequestIsInTransit() throws Exception {
    beforeReading =
        () -> {
          beforeReading = () -> {};
          syncWithoutCommit();
          office.commit(add(ACME, "stock", 1));
          measureTime(officeHistory);
        };
    repHistory.measureTime();
    assertThat(listViolatedPromises()).isEmpty();
  }

  @Test
  void ordersNothingAfterCommitWithoutLaterReading() throws Exception {
    repHistory.measureTime();
    syncWithoutCommit();
    office.commit(add(ACME, "stock", 1));
    assertThat(listViolatedPromises()).isEmpty();
  }

  private long readReferenceClock() {
    beforeReading.run();
    long nanos = System.nanoTime() + offsetNanos;
    afterReading.run();
    return nanos;
  }

  private static void measureTime(HistoryFile history) {
    try {
      history.measureTime();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void syncWithoutCommit() {
    rep.sync(
        ACME_ALONE,
        SETUP_TIMESTAMP,
        createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
  }

  /** Returns what both the whole check and the check in parts find. */
  private List<Promise> listViolatedPromises() throws IOException {
    List<Path> files = List.of(directory.resolve("office"), directory.resolve("rep"));
    List<Promise> promises = listPromises(HistoryChecker.checkFiles(files));
    assertThat(
            listPromises(
                PartitionedChecker.checkFiles(files, directory.resolve("exchange"), _ -> {})))
        .isEqualTo(promises);
    return promises;
  }

  private static List<Promise> listPromises(CheckResult result) {
    return result.violations().stream().map(Violation::promise).distinct().toList();
  }
}
