package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.ClusterVersion;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A device deletes the attachments that were confirmed above the gap, up to the backup horizon. */
final class AttachmentGapScriptTest extends ArchiveRestoreTestBase {
  private static final Duration RESEND_PERIOD = Duration.ofMinutes(1);

  @Test
  void backupsWithoutTheArchiveReleaseNoAttachment() {
    long timestamp = commitAfterFirstBase();
    turnArchiveOff();

    for (int i = 0; i < 2; i++) {
      commit(addDevice());
      long backup = new BackupOperator(simulation, cluster).createBackup().timestamp();
      runBackupStep(BackupRequest.newBuilder().setComplete(backup));
    }

    assertReleasesNoAttachment(timestamp);
  }

  @Test
  void resendPeriodReleasesNoAttachmentWhileTheArchiveIsOff() {
    long timestamp = commitAfterFirstBase();
    turnArchiveOff();

    exceedResendPeriod();

    assertReleasesNoAttachment(timestamp);
  }

  @Test
  void resendPeriodReleasesNoAttachmentWhileTheStoreIsDown() {
    SimulatedDevice rep = addDevice();
    long timestamp = commitAfterFirstBase();
    store.setDown(true);
    commit(rep);

    exceedResendPeriod();

    assertReleasesNoAttachment(timestamp);
  }

  @Test
  void resendPeriodReleasesAttachmentsThatAWorkingArchiveHas() {
    long timestamp = commitAfterFirstBase();

    exceedResendPeriod();

    assertThat(readState().getBackupHorizon()).isGreaterThan(timestamp);
    assertThat(readState().getAttachmentGap()).isZero();
  }

  @Test
  void recordsAGapFromBeforeTheFinalization() {
    cluster.foundAtVersionZero();
    awaitBaseThrough(1);
    cluster.setMaxClusterVersion(ClusterVersion.RELEASE_0_5);
    restartNodes();
    long timestamp = commitAfterFirstBase();
    store.getObjects().clear();
    assertThat(awaitBaseThrough(commit(addDevice()).getTimestamp()).getAttachmentGap()).isZero();

    cluster.change(
        ClusterChange.newBuilder()
            .setConfigure(
                ClusterSettings.newBuilder().setClusterVersion(ClusterVersion.RELEASE_0_5)));
    simulation.runFor(30_000);

    EpochState state = readState();
    assertThat(state.getAttachmentGap()).isGreaterThan(timestamp);
    simulation.runFor(30_000);
    assertThat(readState()).as("the state without a further base").isEqualTo(state);
  }

  private long commitAfterFirstBase() {
    SimulatedDevice rep = addDevice();
    awaitBaseThrough(1);
    return commitAndArchive(rep).getTimestamp();
  }

  private void turnArchiveOff() {
    cluster.setArchive(
        _ -> ArchiveSettings.createDefault(ArchiveSettings.NO_LOCATION, /* store= */ null));
    restartNodes();
  }

  private void exceedResendPeriod() {
    cluster.setRetention(
        new RetentionPolicy(Duration.ofSeconds(20), Duration.ofSeconds(40), RESEND_PERIOD));
    restartNodes();
    simulation.runFor(RESEND_PERIOD.toMillis() + 10_000);
  }

  private void assertReleasesNoAttachment(long confirmedAt) {
    EpochState state = readState();
    assertThat(state.getBackupHorizon()).isGreaterThan(confirmedAt);
    assertThat(state.getAttachmentGap()).isGreaterThanOrEqualTo(state.getBackupHorizon());
  }

  private EpochState readState() {
    return runBackupStep(BackupRequest.newBuilder().setReadState(true));
  }

  private EpochState runBackupStep(BackupRequest.Builder step) {
    BackupRequest request = step.setFormatVersion(BackupFormat.VERSION).build();
    return cluster.call((node, operator) -> node.runBackupStep(operator, request)).getEpochState();
  }
}
