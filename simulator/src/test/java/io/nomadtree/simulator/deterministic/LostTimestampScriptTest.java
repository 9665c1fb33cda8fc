package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.shard.Epochs;
import org.junit.jupiter.api.Test;

/** Reads at timestamps between a backup and its restore. */
final class LostTimestampScriptTest extends ArchiveRestoreTestBase {
  private final SimulatedDevice rep = addDevice();

  @Test
  void rejectsTimestampsUpToTheFirstVerdictIfTheEpochHasNoFirstTimestamp() {
    long restored = commit(rep).getTimestamp();
    long firstVerdict = commit(rep).getTimestamp();
    BackupOperator.Backup backup = source.createBackup();
    EpochOrigin.Builder releasedOrigin =
        EpochOrigin.newBuilder().setEpoch(2).setParentEpoch(1).setTimestamp(restored);
    Epochs epochs = new Epochs(EpochState.newBuilder().addOrigins(releasedOrigin).build());
    BackupOperator target = createTarget().reader;

    target.restoreBackup(
        new BackupOperator.Backup(backup.timestamp(), backup.horizon(), epochs, backup.pages()));

    assertThatThrownBy(() -> target.readTree(createRead(firstVerdict - 1)))
        .hasMessageContaining("a restore has lost");
    assertThat(target.readTree(createRead(restored))).hasSize(2);
    assertThat(target.readTree(createRead(firstVerdict))).hasSize(3);
  }

  private static ReadRequest createRead(long timestamp) {
    return WHOLE_TREE.toBuilder().setTimestamp(timestamp).build();
  }
}
