package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.restore.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedule and the retention of an archive's base backups. */
final class BaseBackupScriptTest extends ArchiveRestoreTestBase {
  private static final String DESCRIPTOR = ".*/bases/.*/base";

  private final SimulatedDevice rep = addDevice();

  @Test
  void takesOneBaseAtOnceAndThenWaitsForTheInterval() {
    awaitBaseThrough(1);
    commitAndArchive(rep);
    restartNodes();

    assertThat(listObjects(DESCRIPTOR)).hasSize(1);
  }

  @Test
  void letsDevicesDeleteWorkOnlyOnceTwoBasesHoldIt() {
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);
    long timestamp = commit(rep).getTimestamp();

    EpochState first = awaitBaseThrough(timestamp);
    EpochState second = awaitBaseThrough(first.getLastBackup() + 1);

    assertThat(first.getBackupHorizon()).isLessThan(timestamp);
    assertThat(second.getBackupHorizon()).isEqualTo(first.getLastBackup());
  }

  @Test
  void doesNotCountABackupOutsideTheArchive() {
    EpochState before = awaitBaseThrough(1);
    BackupRequest complete =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setComplete(commit(rep).getTimestamp())
            .build();

    cluster.call((node, operator) -> node.runBackupStep(operator, complete));

    assertThat(awaitBaseThrough(1)).isEqualTo(before);
  }

  @Test
  void repeatsABaseWhoseLeaderHasFailed() {
    configureBases(Duration.ofSeconds(30), ArchiveSettings.DEFAULT_RETENTION);
    Verdict verdict = commit(rep);
    int pageCount = listObjects(".*/pages/.*").size();
    simulation.runUntil("a page", 60_000, () -> listObjects(".*/pages/.*").size() > pageCount);
    restartNodes();
    awaitBaseThrough(verdict.getTimestamp());

    Target target = createTarget();
    assertThat(target.operator.verifyArchive(Cut.Target.LATEST).base().getTimestamp())
        .isGreaterThanOrEqualTo(verdict.getTimestamp());
    assertRestores(target, Cut.Target.LATEST);
  }

  @Test
  void takesABaseAfterADroppedQueue() {
    configureArchive(20_000, ArchiveSettings.GatePolicy.DEFAULT);
    Verdict beforeOutage = commitAndArchive(rep);
    store.setDown(true);
    Verdict last = beforeOutage;
    for (int i = 0; i < 100; i++) {
      last = commit(rep);
    }
    long lastTimestamp = last.getTimestamp();
    store.setDown(false);
    simulation.runUntil("a round", 60_000, () -> getLastManifest().getCompleteAfter() > 0);
    Target early = createTarget();
    assertThatThrownBy(() -> early.restore(Cut.Target.LATEST))
        .hasMessageContaining("no base backup with a complete log")
        .hasMessageContaining("the last good cut is");
    assertRestores(early, Cut.Target.ofTimestamp(beforeOutage.getTimestamp()));

    awaitBaseThrough(lastTimestamp);

    assertThat(listStatuses()).noneMatch(ArchiveStatus::getNeedsBase);
    assertThat(assertRestores(createTarget(), Cut.Target.LATEST).getTimestamp())
        .isGreaterThanOrEqualTo(lastTimestamp);
  }

  @Test
  void deletesOnlyWhatNoCutWithinTheRetentionNeeds() {
    configureBases(Duration.ofSeconds(10), Duration.ofSeconds(35));
    Verdict expired = commitAndArchive(rep);
    List<String> expiredObjects = listObjects(".*/(segments|manifests|bases)/.*");
    List<Verdict> verdicts = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      simulation.runFor(5000);
      verdicts.add(commitAndArchive(rep));
    }

    assertThat(store.getObjects().keySet()).doesNotContainAnyElementsOf(expiredObjects);
    assertThat(listObjects(DESCRIPTOR)).hasSizeBetween(4, 6);
    for (Verdict kept : verdicts.subList(14, 20)) {
      assertRestores(createTarget(), Cut.Target.ofTimestamp(kept.getTimestamp()));
    }
    assertThatThrownBy(() -> createTarget().restore(Cut.Target.ofTimestamp(expired.getTimestamp())))
        .hasMessageContaining("no base backup");
  }

  @Test
  void keepsTwoBasesWhateverTheRetention() {
    configureBases(Duration.ofSeconds(10), Duration.ofMillis(1));
    for (int i = 0; i < 3; i++) {
      awaitBaseThrough(commit(rep).getTimestamp());
    }
    simulation.runFor(2000);

    assertThat(listObjects(DESCRIPTOR)).hasSize(2);
    store.getObjects().remove(listObjects(DESCRIPTOR).getLast());
    assertRestores(createTarget(), Cut.Target.LATEST);
  }

  @Test
  void takesABaseOnceTheLastOneIsDeleted() {
    commitAndArchive(rep);
    awaitBaseThrough(1);
    simulation.runFor(5000);
    store.getObjects().keySet().removeIf(name -> name.contains("/bases/"));

    simulation.runFor(70_000);

    assertThat(listObjects(".*/bases/.*/base")).hasSize(1);
  }

  @Test
  void takesABaseForAnEarlierCopyThatLacksTheLastOne() {
    commitAndArchive(rep);
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    configureBases(Duration.ofSeconds(5), ArchiveSettings.DEFAULT_RETENTION);
    awaitBaseThrough(commit(rep).getTimestamp());
    configureBases(ArchiveSettings.DEFAULT_BASE_INTERVAL, ArchiveSettings.DEFAULT_RETENTION);
    replaceObjects(store, copy);
    simulation.runFor(15_000);
    commit(rep);

    assertThat(holdReply()).isTrue();

    Target target = createTarget();
    assertRestores(target, Cut.Target.LATEST);
    assertThat(target.listVerdicts()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAClusterThatReturnsAfterItsEpochHasExpired(boolean isDeletedByRelease040) {
    Target target = createExpiringTarget();
    target.simulation.runFor(55_000);
    replaceObjects(store, target.store.getObjects());
    store
        .getObjects()
        .keySet()
        .removeIf(name -> isDeletedByRelease040 && name.startsWith("epoch-1/"));

    restartNodes();

    assertThat(listStatuses())
        .hasSize(SHARD_COUNT)
        .allMatch(status -> status.getStopReason().contains("has replaced this cluster"));
  }

  private Target createExpiringTarget() {
    commitAndArchive(rep);
    Target target = createTarget();
    target.cluster.setArchive(
        process ->
            new ArchiveSettings(
                "memory",
                target.store.connect(process),
                ArchiveSettings.DEFAULT_MAX_QUEUE_BYTES,
                ArchiveSettings.GatePolicy.DEFAULT,
                Duration.ofSeconds(10),
                Duration.ofSeconds(30)));
    target.simulation.getNode(1).kill();
    target.simulation.getNode(1).start();
    target.restore(Cut.Target.LATEST);
    return target;
  }

  @Test
  void deletesAnEarlierEpochOnceItHasExpired() {
    Target target = createExpiringTarget();

    target.simulation.runFor(25_000);
    assertThat(target.store.getObjects().keySet()).containsAll(store.getObjects().keySet());
    target.simulation.runFor(30_000);
    assertThat(target.store.getObjects().keySet())
        .filteredOn(name -> name.startsWith("epoch-1/"))
        .containsExactly(
            ArchiveNames.getHeaderName(1),
            ArchiveNames.getManifestName(1, getLastManifest().getNumber() + 1));

    Target second = new Target(target.store, simulation.getNowMillis() + 100_000);
    second.restore(Cut.Target.LATEST);
    assertThat(second.listVerdicts()).isEqualTo(source.listVerdicts(Long.MAX_VALUE));
  }
}
