package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import org.junit.jupiter.api.Test;

/** A command of another release would write the wrong version into the manifest. */
class BackupVersionTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulation(1), 1, 1, RetentionPolicy.DEFAULT);

  @Test
  void givesPagesOnlyToACommandOfTheSameFormat() {
    assertThatThrownBy(() -> readPage(4)).hasStackTraceContaining("has backup format 4");
    assertThatThrownBy(() -> readPage(99)).hasStackTraceContaining("has backup format 99");
    assertThat(readPage(BackupFormat.VERSION).getFormatVersion()).isEqualTo(BackupFormat.VERSION);
  }

  private BackupResponse readPage(int formatVersion) {
    BackupRequest request =
        BackupRequest.newBuilder()
            .setFormatVersion(formatVersion)
            .setReadPage(ReadBackupPage.newBuilder().setSection(BackupSection.DEVICES))
            .build();
    return cluster.call((node, principal) -> node.runBackupStep(principal, request));
  }
}
