package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When a device deletes a commit that it retains for a restore. */
class BackupHorizonScriptTest extends ScriptedTestBase {
  private static final Duration RESEND_PERIOD = Duration.ofMinutes(2);

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(20), Duration.ofSeconds(40), RESEND_PERIOD);
  }

  @Test
  void commitExpiresByElapsedTimeAndNotByTheClocks() {
    TransactionId order = commitOrder();
    setClockOffset(Duration.ofDays(31));
    commitOrder();
    assertThat(rep.getDevice().findVerdict(order)).isNotNull();

    simulation.runFor(RESEND_PERIOD.toMillis() + 5000);
    commitOrder();

    assertThat(rep.getDevice().findVerdict(order)).isNull();
  }

  @Test
  void overtakenBackupFails() {
    BackupOperator.Backup slow = createBackup();
    commitOrder();
    completeBackup(createBackup(), 0);

    assertThatThrownBy(() -> completeBackup(slow, 0)).hasMessageContaining("a newer backup");
  }

  @Test
  void oneShardDecidesForAllWhetherABackupCounts() {
    rep = addDeviceOnShard(3);
    TransactionId order = commitOrder();
    BackupOperator.Backup older = createBackup();
    assertThatThrownBy(() -> completeBackup(older, -1)).hasMessageContaining("first_key=0");
    completeBackup(older, 0);
    commitOrder();
    assertThat(rep.getDevice().findVerdict(order)).isNotNull();

    completeBackup(createBackup(), 0);
    commitOrder();

    assertThat(rep.getDevice().findVerdict(order)).isNull();
  }

  @Test
  void cursorOfALostEpochDoesNotAdvanceTheTimestamps() {
    BackupOperator.Backup backup = createBackup();
    setClockOffset(Duration.ofDays(31));
    long lostTimestamp = getVerdict(commitOrder()).getTimestamp();
    restoreBackup(backup);

    sync(rep);

    assertThat(getVerdict(commitOrder()).getTimestamp()).isLessThan(lostTimestamp);
  }

  private TransactionId commitOrder() {
    return commit(rep, tx -> tx.add(acme, "stock", -1));
  }

  private void setClockOffset(Duration offset) {
    simulation.getNodes().forEach(node -> node.setClockOffset(offset.toMillis()));
    simulation.runFor(10_000);
  }

  private void completeBackup(BackupOperator.Backup backup, long key) {
    BackupRequest request =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setFirstKey(key)
            .setLastKey(key)
            .setComplete(backup.timestamp())
            .build();
    cluster.call((node, operator) -> node.runBackupStep(operator, request));
  }
}
