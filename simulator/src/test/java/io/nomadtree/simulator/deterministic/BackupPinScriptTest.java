package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A device that was away for longer than the retention period returns during a backup. */
class BackupPinScriptTest extends ScriptedTestBase {
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(2), Duration.ofDays(1));
  }

  @Test
  void resendWaitsIfTheBackupHasPrunedTheBaseOfItsGrant() {
    restrictRepToWest();
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "2"));
    // The rep's grant covers the account only at the base.
    TransactionId move = commit(office, tx -> tx.move(acme, east));
    simulation.runFor(10_000);
    BackupOperator.Backup backup =
        new BackupOperator(simulation, cluster).createBackup(() -> {}, this::advancePins);
    assertCommitted(edit);
    assertThat(backup.horizon()).isGreaterThan(office.getDevice().findVerdict(move).getTimestamp());

    restoreAndSyncInOrder(backup, rep);

    assertWaits(edit, GuardFailure.GUARD_FAILURE_UNSPECIFIED);
  }

  private void advancePins() {
    for (int i = 0; i < 2; i++) {
      commit(office, tx -> tx.add(bolt, "stock", 1));
      fleet.getDevices().forEach(this::sync);
    }
    simulation.runFor(5000);
  }
}
